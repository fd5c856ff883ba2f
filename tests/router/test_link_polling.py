"""Which input waits for a poll, and what a polled ping measures."""

import asyncio
from unittest.mock import Mock

import pytest

from hearthline.protocol.messages import Events, Ping, Report
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.polling import MIN_REQUEST_COUNT, STEP_S
from hearthline.router.placement.reservations import Reservation
from hearthline.router.requests.attempt import Attempt
from hearthline.runtime import Runtime
from tests.support.mock_node import IDLE_STATES
from tests.support.router_parts import connect_node

RTT_S = 0.02


class Router:
    """One link in virtual time. Its home answers each ping after `rtt_s`."""

    def __init__(self, monkeypatch):
        self.now, self.rtt_s, self._replies = 100.0, RTT_S, []
        self.fleet = Fleet("denver", Runtime(get_time=lambda: self.now), prefix_affinity=True)
        self.node = connect_node(self.fleet)
        self.node.link.set_polled = Mock()
        self.node.link.send = self._answer_ping
        self._answer_ping(self.node.link.last_message)
        monkeypatch.setattr(asyncio, "sleep", self._sleep)

    async def run_ticks(self, duration_s, request_count=MIN_REQUEST_COUNT):
        end_at = self.now + duration_s
        while self.now < end_at:
            await self.fleet.poller.wait_for_tick(request_count, self._read_replies)
            self.fleet.handle_tick(self.now)

    def _answer_ping(self, message):
        if isinstance(message, Ping):
            self._replies.append((self.now + self.rtt_s, Report(message.ping_id, IDLE_STATES)))

    def _read_replies(self):
        while self._replies and self._replies[0][0] <= self.now:
            self.node.handle_message(self._replies.pop(0)[1])

    async def _sleep(self, delay_s):
        end_at = self.now + delay_s
        while not self.node.is_polled and self._replies and self._replies[0][0] <= end_at:
            self.now = max(self.now, self._replies[0][0])
            self._read_replies()
        self.now = end_at


@pytest.fixture
def router(monkeypatch):
    return Router(monkeypatch)


async def test_link_is_polled_only_while_the_router_has_many_requests(router):
    for request_count, is_polled in ((31, False), (32, True), (16, True), (15, False)):
        await router.run_ticks(1, request_count)
        assert router.node.is_polled is is_polled
    assert [call.args for call in router.node.link.set_polled.mock_calls] == [(True,), (False,)]


async def test_link_is_not_polled_from_a_reservation_until_the_first_event(router):
    node = router.node
    await router.run_ticks(1)
    reservation = Reservation(Mock(), node.gpus[0], router.now + 1, router.now)
    assert not node.is_polled
    node.handle_message(Report(reservation.handle, IDLE_STATES))
    await router.run_ticks(1)
    assert not node.is_polled
    Attempt(node, reservation.handle, Mock(), lambda: router.now, router.now, router.now + 1)
    await router.run_ticks(1)
    assert not node.is_polled
    node.handle_message(Events(reservation.handle, 0, ["Hello"], 1))
    await router.run_ticks(STEP_S)
    assert node.is_polled


async def test_polled_pings_do_not_raise_the_round_trip_time(router):
    await router.run_ticks(30)
    assert router.node.health.sampled_at > router.now - 6
    assert router.node.health.rtt_s == pytest.approx(RTT_S)


@pytest.mark.parametrize("rtt_s", [0.09, 0.16, 0.31, 0.9])
async def test_slow_link_is_measured_as_without_polling(monkeypatch, rtt_s):
    results = []
    for request_count in (0, MIN_REQUEST_COUNT):
        router = Router(monkeypatch)
        await router.run_ticks(2, request_count)
        router.rtt_s = rtt_s
        await router.run_ticks(6, request_count)
        results.append((round(router.node.health.rtt_s, 6), router.node.health.is_gray))
    assert results[0] == results[1] == (rtt_s, rtt_s > 0.15)
