"""An owner loses the journal, but keeps its clients."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.journal.requests import RequestJournal
from hearthline.node import agent
from hearthline.node.unclaimed import assign_unclaimed
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S
from hearthline.router.admission.control import AdmissionControl
from hearthline.testbed.simulator.network import cut_routes
from tests.support.simulation.failover import (
    LONG_OUTPUT_TOKENS,
    count_runs_after_partition,
    create_slow_cluster,
    cut_journal_routes,
    list_busy_homes,
    measure_overlap_s,
    poll_queued_request_in_partition,
    start_long_request,
)
from tests.support.simulation.forwarding import create_fleet, create_requests, submit_once
from tests.support.simulation.submitter_handles import start_fleet
from tests.support.simulator import METRO, create_cluster, create_request, make_call, submit_request


def create_blocking_request():
    request = create_request(output_tokens=LONG_OUTPUT_TOKENS)
    return replace(request, row=replace(request.row, is_streaming=False))


def test_blocking_call_ends_before_the_adopter_cancels_its_request(monkeypatch):
    cluster = create_slow_cluster()
    owner_id, adopter_id = cluster.routers

    async def fetch_after_error():
        await cluster.wait_until_ready()
        call = asyncio.create_task(submit_once(cluster, create_blocking_request(), owner_id))
        await asyncio.sleep(2)
        cut_journal_routes(monkeypatch, [cluster.hosts[owner_id]])
        record = await call
        await asyncio.sleep(10)
        return await make_call(cluster, record, "fetch", adopter_id, 300)

    assert cluster.scheduler.run(fetch_after_error()).result == "completed"


def test_blocking_call_survives_a_short_loss_of_the_journal(monkeypatch):
    cluster = create_slow_cluster()
    owner_id, _ = cluster.routers

    async def isolate_owner():
        await cluster.wait_until_ready()
        call = asyncio.create_task(submit_once(cluster, create_blocking_request(), owner_id))
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:
            cut_journal_routes(patch, [cluster.hosts[owner_id]])
            await asyncio.sleep(6)
        return (await call).calls[0]

    assert cluster.scheduler.run(isolate_owner()).result == "completed"


def test_queued_flex_stream_completes_after_its_owner_regains_the_journal(monkeypatch):
    cluster = create_slow_cluster()
    owner_id, adopter_id = cluster.routers

    async def isolate_owner():
        await start_long_request(cluster, adopter_id)
        request = replace(create_request(1), is_flex=True)
        call = asyncio.create_task(submit_once(cluster, request, owner_id))
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:
            cut_journal_routes(patch, [cluster.hosts[owner_id]])
            await asyncio.sleep(8)
            adopted = cluster.routers[adopter_id].router.requests.by_id.values()
            next(each for each in adopted if each.info.is_flex).register_client()  # A poll.
            await asyncio.sleep(32)
        return (await call).calls[0]

    assert cluster.scheduler.run(isolate_owner()).result == "completed"


@pytest.mark.parametrize("seed", range(6))
def test_attempt_stops_if_its_client_leaves_just_after_a_partition(monkeypatch, seed):
    cluster = create_cluster(seed=seed)
    owner_id = next(iter(cluster.routers))

    async def partition_network():
        await cluster.wait_until_ready()
        call = asyncio.create_task(submit_once(cluster, create_blocking_request(), owner_id))
        await asyncio.sleep(2)
        (home,) = list_busy_homes(cluster)
        minority = [home.host, cluster.hosts[owner_id]]
        majority = [host for host in cluster.hosts.values() if host not in minority]
        cut_journal_routes(monkeypatch, minority)
        assert call.cancel()
        await asyncio.sleep(0.2)
        with cut_routes(minority[0], majority), cut_routes(minority[1], majority):
            overlap = asyncio.create_task(measure_overlap_s(cluster, 30))
            await asyncio.sleep(UNCLAIMED_TIMEOUT_S + 1)
            assert home not in list_busy_homes(cluster)
            assert await overlap == 0

    cluster.scheduler.run(partition_network())


@pytest.mark.parametrize("is_at_entry", [False, True])
def test_stream_at_another_router_continues_at_the_adopter(monkeypatch, is_at_entry):
    cluster, request = create_fleet(), create_requests(2, output_tokens=LONG_OUTPUT_TOKENS)[1]

    async def isolate_owner():
        await asyncio.sleep(3)
        (owner_id,) = (key for key, each in cluster.routers.items() if each.router.requests.by_id)
        cut_journal_routes(monkeypatch, [cluster.hosts[owner_id]])

    async def read_stream():
        if is_at_entry:
            return (await submit_once(cluster, request)).calls[0]
        record = await submit_once(cluster, request, "east-router-0", is_background=True)
        return await make_call(cluster, record, "resume", "east-router-1", 1, -1)

    async def run_script():
        await start_fleet(cluster)
        return (await asyncio.gather(read_stream(), isolate_owner()))[0]

    assert cluster.scheduler.run(run_script()).result == "completed"


def test_silent_journal_is_not_reported_as_a_stall_of_the_router():
    cluster = create_slow_cluster()
    router_id, _ = cluster.routers

    async def collect_refusal_codes():
        await cluster.wait_until_ready()
        cluster.journals[METRO].reply_delay_s_by_host.update(dict.fromkeys(cluster.routers, 2.5))
        readiness, codes = cluster.routers[router_id].router.readiness, set()
        for _ in range(100):
            await asyncio.sleep(0.1)
            if failure := readiness.find_refusal(
                cluster.routers[router_id].router.runtime.get_time()
            ):
                codes.add(failure.code)
        return codes

    assert cluster.scheduler.run(collect_refusal_codes()) == {"journal_unavailable"}


def test_blocking_call_ends_in_time_if_its_owner_is_cut_off_with_another_home(monkeypatch):
    cluster = create_cluster()
    owner_id, adopter_id, _ = cluster.routers

    async def fetch_after_error():
        await cluster.wait_until_ready()
        call = asyncio.create_task(submit_once(cluster, create_blocking_request(), owner_id))
        await asyncio.sleep(2)
        home = next(each for each in cluster.homes.values() if each not in list_busy_homes(cluster))
        minority = [home.host, cluster.hosts[owner_id]]
        majority = [host for host in cluster.hosts.values() if host not in minority]
        cut_journal_routes(monkeypatch, minority)
        with cut_routes(minority[0], majority), cut_routes(minority[1], majority):
            record = await call
            await asyncio.sleep(5)
            return await make_call(cluster, record, "fetch", adopter_id, 300)

    assert cluster.scheduler.run(fetch_after_error()).result == "completed"


@pytest.mark.parametrize("wait_s", [0, 1])
def test_short_fetches_keep_a_queued_flex_request_whose_owner_they_cannot_reach(wait_s):
    assert poll_queued_request_in_partition(wait_s).result == "completed"


def test_attempt_that_finishes_while_its_owner_is_cut_off_is_adopted():
    assert count_runs_after_partition(150) == 1


def test_finished_attempt_of_a_live_owner_is_not_reported(monkeypatch):
    cluster, reports = create_cluster(), []
    monkeypatch.setattr(
        agent, "assign_unclaimed", lambda *a: reports.extend(assign_unclaimed(*a)) or {}
    )

    async def submit_requests():
        await cluster.wait_until_ready()
        for _ in range(5):
            assert (await submit_request(cluster, next(iter(cluster.routers)), 60)).request_id
            await asyncio.sleep(12)

    cluster.scheduler.run(submit_requests())
    assert not reports


def test_finished_attempt_is_not_reported_while_its_owner_waits_for_a_commit(monkeypatch):
    cluster, reports, finalize_request = create_cluster(), [], RequestJournal.finalize_request
    monkeypatch.setattr(
        agent, "assign_unclaimed", lambda *a: reports.extend(assign_unclaimed(*a)) or {}
    )

    async def finalize_late(*arguments):
        await asyncio.sleep(8)
        return await finalize_request(*arguments)

    async def complete_request():
        await cluster.wait_until_ready()
        record = await submit_request(cluster, next(iter(cluster.routers)), 60)
        assert record.calls[0].result == "completed"
        await asyncio.sleep(12)

    monkeypatch.setattr(RequestJournal, "finalize_request", finalize_late)
    cluster.scheduler.run(complete_request())
    assert not reports


def test_attempt_that_finishes_right_after_the_partition_is_adopted():
    assert count_runs_after_partition(60) == 1


def test_polls_through_a_full_router_keep_a_queued_flex_request(monkeypatch):
    monkeypatch.setattr(AdmissionControl, "can_adopt_flex", lambda _: False)
    assert poll_queued_request_in_partition(wait_s=1).error_code != "request_cancelled"
