"""One search during a burst, against scripted homes in virtual time."""

import asyncio

import pytest

from hearthline.journal.records import Prompt
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.messages import (
    Decline,
    GpuInfo,
    GpuState,
    Hello,
    Ping,
    Priority,
    Pull,
    Report,
    Reserve,
)
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.search import Placer
from tests.support.node import run_in_virtual_time

RTT_S = 0.02


class ScriptedLink:
    """A home that looks idle until it is asked."""

    def __init__(self, metro, prefill_rate):
        self.peer = Identity(Role.NODE, f"home-{len(metro.fleet.nodes)}", "denver")
        self._metro = metro
        self._prefill_rate = prefill_rate
        self._node = metro.fleet.accept_link(self)
        self._node.handle_message(Hello(1, 1, [GpuInfo("model", 8192, 8)], self._build_states(0)))

    def send(self, message):
        call_later, metro = asyncio.get_running_loop().call_later, self._metro
        if isinstance(message, Ping):
            report = Report(message.ping_id, self._build_states(0))
            call_later(RTT_S, self._node.handle_message, report)
        elif isinstance(message, Reserve):
            metro.asked_rates.append(self._prefill_rate)
            metro.time_limits_ms.append(message.time_left_ms)
            call_later(
                RTT_S + metro.reply_lag_s, self._node.handle_message, self._build_reply(message)
            )

    def _build_reply(self, reserve):
        backlog_ms = self._metro.get_backlog_ms()
        first_token_ms = backlog_ms + 1000 * reserve.prompt_tokens // self._prefill_rate
        if first_token_ms > reserve.time_left_ms:
            return Decline(reserve.handle, False, self._build_states(backlog_ms))
        return Pull(reserve.handle, first_token_ms, 0, self._build_states(backlog_ms))

    def _build_states(self, backlog_ms):
        return [GpuState(int(backlog_ms > 0), 8, backlog_ms, self._prefill_rate, 1000)]


class ScriptedMetro:
    def __init__(self, runtime):
        self.fleet = Fleet("denver", runtime, prefix_affinity=False)
        self.asked_rates = []
        self.time_limits_ms = []
        self.reply_lag_s = 0.0
        self.get_backlog_ms = lambda: 0
        self._runtime = runtime
        self._placer = Placer(self.fleet, runtime)

    async def add_homes(self, prefill_rates):
        for prefill_rate in prefill_rates:
            ScriptedLink(self, prefill_rate)
        await asyncio.sleep(1)

    async def measure_search_s(self, prompt_tokens, deadline_s=0.8, **fields):
        """Return how long the search took, or None if it found no offer."""
        now, prompt = self._runtime.get_time(), Prompt(b"", prompt_tokens, [])
        demand = Demand(
            "tenant", "model", prompt, now, now + deadline_s, Priority.NEW, True, **fields
        )
        offer = await self._placer.find_offer(demand)
        return offer and self._runtime.get_time() - now


async def create_metro(runtime):
    return ScriptedMetro(runtime)


with_metro = run_in_virtual_time(create_metro)


@with_metro
async def test_burst_spreads_to_slower_gpus_and_not_to_faster_ones(metro):
    await metro.add_homes([3000, 3800, 3800, 10_000] * 20)
    slow_counts = []
    for is_in_burst in (False, True):
        metro.asked_rates.clear()
        for _ in range(50):
            await metro.measure_search_s(1000, is_in_burst=is_in_burst)
            await asyncio.sleep(2)
        assert 10_000 not in metro.asked_rates
        slow_counts.append(metro.asked_rates.count(3000))
    assert slow_counts[1] > 2 * slow_counts[0]


@pytest.mark.parametrize("is_in_burst", [False, True])
@with_metro
async def test_timely_offer_ends_the_search_only_in_a_burst(metro, is_in_burst):
    await metro.add_homes([10_000] * 40)
    metro.get_backlog_ms = lambda: 500
    duration_s = await metro.measure_search_s(1000, is_in_burst=is_in_burst)
    assert (duration_s < 2 * RTT_S) == is_in_burst


@pytest.mark.parametrize(("waited_s", "reply_lag_s"), [(0.11, 0), (0, 0.06)])
@with_metro
async def test_search_leaves_time_for_socket_wait_and_reply_lag(metro, waited_s, reply_lag_s):
    await metro.add_homes([1600, 10_000])
    metro.reply_lag_s = reply_lag_s
    metro.fleet.nodes["home-1"].link.send = lambda message: None
    duration_s = await metro.measure_search_s(1000, waited_s=waited_s)
    assert waited_s + duration_s + reply_lag_s + RTT_S + 1000 / 1600 < 0.8


@with_metro
async def test_search_goes_on_if_a_burst_has_backlogged_the_asked_gpus(metro):
    await metro.add_homes([3800] * 100)
    metro.get_backlog_ms = lambda: 700 if len(metro.asked_rates) <= 20 else 0
    assert await metro.measure_search_s(1000) is not None


@with_metro
async def test_first_search_joins_a_burst_that_a_later_request_reveals(metro):
    await metro.add_homes([10_000] * 40)
    metro.get_backlog_ms = lambda: 500
    searches = metro.measure_search_s(1000), metro.measure_search_s(1000, is_in_burst=True)
    assert max(await asyncio.gather(*searches)) < 2 * RTT_S


@with_metro
async def test_burst_asks_for_the_target_first_and_for_the_deadline_before_a_refusal(metro):
    await metro.add_homes([10_000] * 40)
    metro.get_backlog_ms, metro.reply_lag_s = lambda: 250, 0.02
    assert await metro.measure_search_s(6000, deadline_s=2, is_in_burst=True) is not None
    assert metro.time_limits_ms[0] < 800 < metro.time_limits_ms[-1]
