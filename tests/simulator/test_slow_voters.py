"""A keyed request depends little on one slow voter, and wastes no prefill if two are slow."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.messages import Grant
from hearthline.protocol.request_ids import parse_metro
from hearthline.router.rpc.peers import Peers
from hearthline.testbed.plan import LinkState
from hearthline.testbed.scenario import Links, Metro
from hearthline.testbed.simulator.audit import Audit
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_requests,
    set_weights,
    submit_once,
)
from tests.support.simulator import create_cluster

VOTERS = ("north", "west", "south")


class Fleet:
    """East runs every request. The others have two routers each."""

    def __init__(self):
        metros = (Metro("entry", nodes=0, routers=1), Metro("east", nodes=8, routers=1))
        self.cluster = create_cluster(
            metros=(*metros, *(Metro(name, nodes=1, routers=2) for name in VOTERS)),
            forwarding=True,
            links=Links(rtt_ms=20, inter_metro_rtt_ms=40),
        )
        self.audit, self.grant_count = Audit(self.cluster), 0
        self._requests = iter(create_requests(500, output_tokens=2))
        self.cluster.fabric.observers.append(self._count_grant)

    def run(self, script):
        async def run_script():
            await self.cluster.wait_until_ready()
            await self.send_all_to("east")
            await script()

        self.cluster.scheduler.run(run_script())
        assert self.audit.violations == []

    async def send_all_to(self, metro):
        await set_weights(self.cluster, **dict.fromkeys(("east", *VOTERS), 0.0) | {metro: 1.0})
        await asyncio.sleep(8)

    async def submit_requests(self, count, *, is_keyed=True):
        """Submit 20 new requests a second, and return their calls."""

        async def submit_later(index):
            await asyncio.sleep(index / 20)
            request = next(self._requests)
            key = request.label if is_keyed else None
            return (await submit_once(self.cluster, request, idempotency_key=key)).calls[0]

        return await asyncio.gather(*map(submit_later, range(count)))

    def delay_journal_replies(self, delay_s, metros, router_indexes=(0, 1)):
        for metro in metros:
            delays_s = {f"{metro}-router-{index}": delay_s for index in router_indexes}
            self.cluster.journals[metro].reply_delay_s_by_host = delays_s

    def _count_grant(self, link, message):
        self.grant_count += isinstance(message, Grant)


@pytest.mark.parametrize(
    ("metros", "router_indexes"), [(VOTERS, [0]), (VOTERS, [1]), (VOTERS[:1], [0, 1])]
)
def test_votes_avoid_slow_routers_without_a_dial(monkeypatch, metros, router_indexes):
    fleet, dial, dialled_addresses = Fleet(), Peers._dial, []

    def record_dial(peers, address):
        dialled_addresses.extend([address] * (peers._metro == "east"))
        return dial(peers, address)

    async def submit_beside_slow_routers():
        monkeypatch.setattr(Peers, "_dial", record_dial)
        fleet.delay_journal_replies(0.3, metros, router_indexes)
        await fleet.submit_requests(30)
        calls = await fleet.submit_requests(40)
        assert {call.result for call in calls} == {"completed"}
        assert sum(call.first_token_at - call.started_at > 0.35 for call in calls) <= 2
        assert [address for address in dialled_addresses if "entry" not in address] == []

    fleet.run(submit_beside_slow_routers)


def test_request_whose_votes_would_be_late_is_refused_at_once_and_uses_no_gpu():
    fleet = Fleet()

    async def submit_beside_slow_voters():
        fleet.delay_journal_replies(0.7, ("entry", *VOTERS))
        await fleet.submit_requests(40)
        fleet.grant_count = 0
        calls = await fleet.submit_requests(60)
        refusals = [call for call in calls if call.error_code == "fleet_busy"]
        assert len(refusals) >= 40
        assert max(call.ended_at - call.started_at for call in refusals) < 0.15
        assert fleet.grant_count <= len(calls) - len(refusals)
        assert not any(call.error_code for call in await fleet.submit_requests(5, is_keyed=False))
        fleet.delay_journal_replies(0, ("entry", *VOTERS))
        await asyncio.sleep(3)
        assert not any(call.error_code for call in await fleet.submit_requests(20))

    fleet.run(submit_beside_slow_voters)


def test_marked_retry_in_another_metro_starts_no_second_prefill():
    fleet, requests = Fleet(), create_requests(10, output_tokens=2)

    async def submit_all(retry_count):
        retries = (replace(request, retry_count=retry_count) for request in requests)
        records = [await submit_once(fleet.cluster, r, idempotency_key=r.label) for r in retries]
        return [record.request_id for record in records]

    async def retry_elsewhere():
        first_ids = await submit_all(0)
        assert set(map(parse_metro, first_ids)) == {"east"}
        await fleet.send_all_to("north")
        assert await submit_all(1) == first_ids

    fleet.run(retry_elsewhere)
    assert fleet.grant_count == len(fleet.audit.traces) == len(requests)


def test_marked_retry_beside_slow_voters_starts_no_second_prefill():
    """K1964. The retry's lookup of the votes times out."""
    fleet, requests = Fleet(), create_requests(10, output_tokens=2)

    async def retry_elsewhere():
        for request in requests:
            await submit_once(fleet.cluster, request, idempotency_key=request.label)
        await fleet.send_all_to("north")
        fleet.delay_journal_replies(0.25, ("entry", "east", "west", "south"))
        for request in requests:
            retry = replace(request, retry_count=1)
            await submit_once(fleet.cluster, retry, idempotency_key=request.label)
            await asyncio.sleep(2)

    fleet.run(retry_elsewhere)
    assert fleet.grant_count == len(requests)


@pytest.mark.parametrize("link_rtt_ms", [0, 60])
def test_early_grant_stops_when_its_forwarded_call_gets_503(link_rtt_ms):
    """The entry's timeout and the owner's overdue commit come at about the same time."""
    fleet = Fleet()
    (request,) = create_requests(1, output_tokens=1000)
    request = replace(request, row=replace(request.row, prompt_tokens=1500))

    async def submit_beside_slow_journal():
        await fleet.cluster.set_link(ENTRY_ROUTER, LinkState(rtt_ms=link_rtt_ms))
        await asyncio.sleep(5)
        fleet.cluster.journals["east"].commit_delay_s = 2.0
        (call,) = (await submit_once(fleet.cluster, request, idempotency_key="key")).calls
        assert call.http_status == 503
        await asyncio.sleep(5)
        (run,) = fleet.cluster.collect_history(0, [], []).engine_runs
        assert run.is_cancelled
        assert run.intervals[-1][1] < call.ended_at + 0.1

    fleet.run(submit_beside_slow_journal)


def test_owner_does_not_poll_the_fleet_after_a_repeat_of_another_metros_key():
    fleet, pollers = Fleet(), set()
    cluster, (request,) = fleet.cluster, create_requests(1, output_tokens=2)

    async def repeat_in_another_metro():
        first = await submit_once(cluster, request, idempotency_key="key")
        await set_weights(cluster, east=0.0, north=1.0, west=1.0, south=1.0)
        await asyncio.sleep(8)
        repeat = await submit_once(cluster, request, idempotency_key="key")
        assert repeat.request_id == first.request_id
        await asyncio.sleep(3)
        for name, simulated in cluster.routers.items():
            remote = simulated.router.ingress.metros._routers
            if any(each.is_polled for routers in remote.values() for each in routers.values()):
                pollers.add(name)

    fleet.run(repeat_in_another_metro)
    assert not [name for name in pollers if name.startswith(VOTERS)]
    assert ENTRY_ROUTER in pollers


def test_polls_of_a_large_fleet_start_gradually_and_with_each_metro():
    metros = [Metro(f"metro-{index}", nodes=1, routers=4) for index in range(12)]
    cluster = create_cluster(metros=tuple(metros), forwarding=True)

    async def count_polled_routers():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        remote = cluster.routers["metro-0-router-0"].router.ingress.metros
        remote.used_at, counts = cluster.runtime.get_time(), []
        for _ in range(5):
            await asyncio.sleep(0.25)
            groups = [routers.values() for routers in remote._routers.values()]
            counts.append([sum(each.is_polled for each in group) for group in groups if group])
        return counts

    first, *_, last = cluster.scheduler.run(count_polled_routers())
    assert (min(first), sum(first), last) == (1, 12, [4] * 11)


def test_third_voter_is_asked_as_soon_as_a_vote_is_later_than_usual():
    fleet = Fleet()

    async def slow_down_each_voter_for_a_moment():
        await fleet.submit_requests(120)
        calls = []
        for metro in VOTERS * 3:
            fleet.delay_journal_replies(0.3, [metro])
            calls += await fleet.submit_requests(2)
            fleet.delay_journal_replies(0, [metro])
            await fleet.submit_requests(15)
        assert max(call.first_token_at - call.started_at for call in calls) < 0.28

    fleet.run(slow_down_each_voter_for_a_moment)


def test_paused_registrar_of_a_key_does_not_hold_its_commit():
    """K1961."""
    cluster = create_cluster(links=Links(rtt_ms=20))

    async def submit_beside_paused_router():
        await cluster.wait_until_ready()
        owner_id, paused_id, _ = cluster.routers
        calls = []
        for request in create_requests(12, output_tokens=2):
            cluster.routers[paused_id].pause()
            record = await submit_once(cluster, request, owner_id, idempotency_key=request.label)
            calls += record.calls
            cluster.routers[paused_id].resume()
            await asyncio.sleep(1)
        assert max(call.first_token_at - call.started_at for call in calls) < 0.2

    cluster.scheduler.run(submit_beside_paused_router())
