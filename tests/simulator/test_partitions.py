"""Single routes fail, and the request stays with a router that can serve it."""

import asyncio

import pytest

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.store import keys
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import Engines, Event, Metro
from hearthline.testbed.simulator.network import cut_routes
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)

NEIGHBOURS = (Metro(METRO, nodes=1, routers=3), Metro("boulder", nodes=4, routers=1))
NO_LOCAL_POWER = Event(0, "reclaim", metro=METRO, share=1)


def create_long_requests(count=6, output_tokens=900):
    return [create_request(index, 1000 + 200 * index, output_tokens) for index in range(count)]


def find_busiest_router(cluster):
    return max(cluster.routers.values(), key=lambda program: len(program.router.requests))


def assert_no_regeneration(run):
    assert (run.violations, run.leaks) == ([], {})
    assert {get_status(record) for record in run.history.requests} == {"completed"}
    assert len(run.history.engine_runs) == len(run.history.requests)


def count_owner_changes(run):
    traces = run.audit.traces.values()
    return sum(len({record.owner for _, record in trace.records}) - 1 for trace in traces)


def test_stream_continues_when_only_its_owner_loses_the_home():
    cluster = create_cluster()

    async def cut_owner_from_homes():
        await asyncio.sleep(3)
        homes = [home.host for home in cluster.homes.values()]
        with cut_routes(find_busiest_router(cluster).host, homes):
            await asyncio.sleep(40)

    run = run_requests(cluster, create_long_requests(), cut_owner_from_homes)
    assert_no_regeneration(run)
    assert count_owner_changes(run) > 0


def test_router_that_reaches_only_the_journal_gives_up_its_requests():
    cluster, is_healed = create_cluster(), []

    async def isolate_owner():
        router_id = next(iter(cluster.routers))
        record = await submit_request(cluster, router_id, is_background=True)
        others = [cluster.hosts[name] for name in (*cluster.homes, *list(cluster.routers)[1:])]
        with cut_routes(cluster.hosts[router_id], others):
            await asyncio.sleep(25)
            record_key = keys.RECORD + record.request_id.encode()
            is_healed.append(record_key not in cluster.journals[METRO].database.entries)

    run = run_requests(cluster, [], isolate_owner)
    (trace,) = run.audit.traces.values()
    assert (is_healed, trace.outcome.failure, run.violations) == ([True], None, [])


def test_no_session_ends_when_all_home_links_are_dark_for_3_s():
    cluster = create_cluster(events=(Event(3, "partition", share=1, for_s=3),))
    entries, session_keys = cluster.journals[METRO].database.entries, set()
    cluster.journals[METRO].observers.append(
        lambda *_: session_keys.update(key for key in entries if key.startswith(keys.SESSION))
    )
    assert_no_regeneration(run_requests(cluster, create_long_requests()))
    assert len(session_keys) == len(cluster.routers)


@pytest.mark.parametrize("router_count", [1, 3])
@pytest.mark.parametrize("outage_s", [4, 5, 6.5])
def test_no_stream_is_cut_when_40_percent_of_the_homes_lose_their_links(outage_s, router_count):
    cluster = create_cluster(
        metros=(Metro(METRO, nodes=20, routers=router_count),),
        events=(Event(5, "partition", share=0.4, for_s=outage_s),),
    )
    run = run_requests(cluster, create_long_requests(20))
    assert_no_regeneration(run)
    assert not any(call.error_code for each in run.history.requests for call in each.calls)


@pytest.mark.parametrize("action", ["kill", "pause", "drain"])
def test_work_on_a_neighbour_s_homes_is_adopted(action):
    cluster = create_cluster(metros=NEIGHBOURS, events=(NO_LOCAL_POWER,), drain_timeout_s=0.5)

    async def fail_owner():
        await asyncio.sleep(3)
        owner = find_busiest_router(cluster)
        getattr(owner, action)()
        await asyncio.sleep(3.3)
        owner.start() if owner.process.has_exited else owner.resume()

    run = run_requests(cluster, create_long_requests(), fail_owner)
    assert_no_regeneration(run)
    assert count_owner_changes(run) > 0


def test_every_router_spills_after_a_rolling_restart():
    cluster, records = create_cluster(metros=NEIGHBOURS, events=(NO_LOCAL_POWER,)), []

    async def restart_and_submit():
        router_ids = cluster.plan.metros[METRO].router_ids
        for router_id in router_ids:
            cluster.routers[router_id].drain()
            await asyncio.sleep(2)
            cluster.routers[router_id].start()
            await asyncio.sleep(5)
        for router_id in router_ids:
            records.append(await submit_request(cluster, router_id))

    run_requests(cluster, [], restart_and_submit)
    assert [record.calls[0].result for record in records] == ["completed"] * 3


def call_across_partition(method_name, *, reaches_homes=True):
    """Call a router that cannot reach the owner. Return the result, its duration and the run."""
    cluster, results = create_cluster(engines=Engines(context_tokens=16_384)), []

    async def call_other_router():
        await asyncio.sleep(2)
        owner = find_busiest_router(cluster)
        (request_id,) = owner.router.requests.by_id
        other = next(program for program in cluster.routers.values() if program is not owner)
        homes = [] if reaches_homes else [home.host for home in cluster.homes.values()]

        async def make_call():
            started_at = cluster.scheduler.now
            try:
                result = await getattr(other.router.service, method_name)("tenant", request_id)
            except RequestError as error:
                result = error.failure
            results.extend((result, cluster.scheduler.now - started_at))

        with cut_routes(other.host, [owner.host, *homes]):
            other.process.start_task(make_call())
            await asyncio.sleep(20)

    run = run_requests(cluster, create_long_requests(1, 2500), call_other_router)
    assert run.leaks == {}
    return *results, run


@pytest.mark.parametrize("method_name", ["cancel", "delete"])
def test_cancel_goes_through_the_journal_when_the_owner_is_unreachable(method_name):
    result, duration_s, run = call_across_partition(method_name)
    (trace,), (engine_run,) = run.audit.traces.values(), run.history.engine_runs
    assert isinstance(result, Outcome | None)
    assert (trace.outcome.failure.code, duration_s < 6) == ("request_cancelled", True)
    assert engine_run.intervals[-1][1] - trace.finished_at < 0.2


def test_poll_is_answered_when_the_owner_is_unreachable():
    info, duration_s, run = call_across_partition("describe")
    assert (info.tenant, duration_s < 6) == ("tenant", True)
    assert_no_regeneration(run)


def test_router_without_owner_or_home_says_so_in_bounded_time():
    failure, duration_s, run = call_across_partition("describe", reaches_homes=False)
    assert (failure.code, duration_s < 15) == ("owner_unreachable", True)
    assert_no_regeneration(run)


@pytest.mark.parametrize("is_killed", [False, True])
def test_wrong_wall_clock_times_no_request_out(is_killed):
    cluster = create_cluster()
    owner = next(iter(cluster.routers.values()))
    owner.clock_offset_s = -7200

    async def submit_and_correct():
        await submit_request(cluster, owner.host.name, is_background=True)
        owner.clock_offset_s = 0
        if is_killed:
            owner.kill()
            owner.start()

    run = run_requests(cluster, [], submit_and_correct)
    (trace,) = run.audit.traces.values()
    assert (trace.outcome.failure, trace.outcome.attempt, run.leaks) == (None, 1, {})
