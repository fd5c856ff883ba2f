import asyncio
import itertools

import pytest

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.messages import Events, Ping
from hearthline.testbed.simulator.network import Fabric, Host, SimulatedNetwork
from hearthline.testbed.simulator.scheduler import Process, Scheduler

ADDRESS = "router:1"


class Recorder:
    def __init__(self):
        self.messages = []
        self.arrival_times = []
        self.close_reasons = []

    def accept_link(self, link):
        self.link = link
        return self

    def handle_message(self, message):
        self.messages.append(message)
        self.arrival_times.append(asyncio.get_running_loop().time())

    def handle_close(self, reason):
        self.close_reasons.append(reason)


class Pair:
    """A home that runs in the main process, and a router."""

    def __init__(self, **link_fields):
        self.scheduler = Scheduler(seed=1)
        fabric = Fabric(self.scheduler, {}, uses_codec=True)
        self.host = Host("home", "metro", **link_fields)
        identity = Identity(Role.NODE, "home", "metro")
        self.network = SimulatedNetwork(fabric, self.host, self.scheduler.main_process, identity)
        self.router_process = Process(self.scheduler, "router")
        self.home, self.router = Recorder(), Recorder()
        SimulatedNetwork(
            fabric,
            Host("router", "metro"),
            self.router_process,
            Identity(Role.ROUTER, "r", "metro"),
        ).listen(ADDRESS, self.router.accept_link)

    def run_connected(self, script):
        async def main():
            await self.network.dial(ADDRESS, self.home.accept_link)
            await asyncio.sleep(5)
            started_at = self.scheduler.now
            await script()
            await asyncio.sleep(60)
            return [time - started_at for time in self.router.arrival_times]

        return self.scheduler.run(main())


def test_message_takes_serialization_time_and_half_the_rtt():
    pair = Pair(rtt_s=0.04, uplink_bytes_per_s=1e6)

    async def script():
        pair.home.link.send(Events(1, 0, ["x" * 100_000]))
        pair.home.link.send(Ping(1))

    assert pair.run_connected(script) == pytest.approx([0.12, 0.12], abs=0.001)


def test_loss_delays_messages_but_keeps_all_of_them_in_order():
    pair = Pair(rtt_s=0.3)

    async def script():
        pair.host.loss = 0.03
        for index in range(500):
            (pair.home.link.send if index % 3 else pair.home.link.defer)(Ping(index))
            await asyncio.sleep(0.01)

    arrival_times = pair.run_connected(script)
    assert pair.router.messages == [Ping(index) for index in range(500)]
    assert max(later - earlier for earlier, later in itertools.pairwise(arrival_times)) > 0.4


def test_partition_is_silent_and_delivery_resumes_with_backoff():
    pair = Pair()

    async def script():
        pair.host.is_partitioned = True
        pair.home.link.send(Ping(1))
        await asyncio.sleep(4)
        pair.host.is_partitioned = False
        pair.home.link.send(Ping(2))

    assert pair.run_connected(script) == pytest.approx([6.2, 6.2], abs=0.05)
    assert pair.router.messages == [Ping(1), Ping(2)]
    assert pair.home.close_reasons == pair.router.close_reasons == []


def test_peer_of_a_killed_process_gets_its_data_and_then_one_close():
    pair = Pair(rtt_s=0.1)

    async def script():
        pair.router.link.send(Ping(1))
        pair.router_process.kill()

    pair.run_connected(script)
    assert pair.home.messages == [Ping(1)]
    assert len(pair.home.close_reasons) == 1
    assert pair.router.close_reasons == []


def test_reset_loses_data_in_flight_and_closes_both_ends():
    pair = Pair(rtt_s=0.1)

    async def script():
        pair.home.link.send(Ping(1))
        pair.home.link.reset()

    assert pair.run_connected(script) == []
    assert pair.home.close_reasons == pair.router.close_reasons == ["connection lost: reset"]


@pytest.mark.parametrize(
    ("action", "expected_error"), [("kill", ConnectionRefusedError), ("pause", TimeoutError)]
)
def test_dial_to_a_stopped_process_fails(action, expected_error):
    pair = Pair()
    getattr(pair.router_process, action)()
    with pytest.raises(expected_error):
        pair.scheduler.run(pair.network.dial(ADDRESS, pair.home.accept_link))
