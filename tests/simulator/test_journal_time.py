"""No wall clock and no outage decides when an outcome or an idempotency key expires."""

import asyncio
import logging
import math

import pytest

from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.journal_simulation import fetch_result, run_script
from tests.support.simulator import METRO, create_cluster, submit_request

RETENTION_S = 20


def set_clock_offset(cluster, router_id, offset_s):
    runtime = cluster.routers[router_id].process.runtime
    runtime.get_wall_time = lambda: cluster.runtime.get_wall_time() + offset_s


@pytest.mark.parametrize("offset_s", [-7200, 7200])
@pytest.mark.parametrize("skewed_index", [0, 1])
@pytest.mark.parametrize("is_corrected", [False, True])
def test_retention_is_independent_of_a_routers_clock(offset_s, skewed_index, is_corrected):
    """Router 0 maintains the journal, and router 1 accepts the request."""
    cluster = create_cluster(
        journal=Journal(retention_s=RETENTION_S, stored_retention_s=RETENTION_S)
    )
    router_ids = list(cluster.routers)

    async def submit_with_key():
        options = {"idempotency_key": "key", "is_background": True}
        return (await submit_request(cluster, router_ids[1], **options)).request_id

    async def check_retention():
        set_clock_offset(cluster, router_ids[skewed_index], offset_s * is_corrected)
        request_id = await submit_with_key()
        set_clock_offset(cluster, router_ids[skewed_index], offset_s * (not is_corrected))
        assert await fetch_result(cluster, router_ids[2], request_id) == "completed"
        await asyncio.sleep(RETENTION_S - 0.5)
        assert await fetch_result(cluster, router_ids[2], request_id) == "completed"
        assert await submit_with_key() == request_id
        await asyncio.sleep(RETENTION_S)
        assert await fetch_result(cluster, router_ids[2], request_id) == "request_expired"
        assert await submit_with_key() not in (request_id, None)

    run_script(cluster, check_retention)


def test_journal_outage_consumes_no_retention():
    cluster = create_cluster(
        journal=Journal(retention_s=RETENTION_S, stored_retention_s=RETENTION_S)
    )
    router_id, replicas = next(iter(cluster.routers)), cluster.journals[METRO].replicas.values()

    async def check_retention():
        finished = await submit_request(cluster, router_id)
        await asyncio.sleep(4)
        running = await submit_request(cluster, router_id, is_background=True)
        for is_partitioned, duration_s in ((True, 2 * RETENTION_S), (False, RETENTION_S - 6)):
            for replica in replicas:
                replica.host.is_partitioned = is_partitioned
            await asyncio.sleep(duration_s)
        for record in (finished, running):
            assert await fetch_result(cluster, router_id, record.request_id) == "completed"

    run_script(cluster, check_retention)


def test_journal_time_keeps_pace_although_commits_are_slow():
    cluster = create_cluster()

    async def measure_time():
        cluster.journals[METRO].commit_delay_s = 0.05
        state = next(iter(cluster.routers.values())).router.membership.journal_state
        await asyncio.sleep(5)
        start_s = state.time_s
        await asyncio.sleep(100)
        assert 98 < state.time_s - start_s < 101

    run_script(cluster, measure_time)


def test_outcomes_expire_while_a_full_disk_refuses_every_put():
    cluster = create_cluster(
        journal=Journal(retention_s=RETENTION_S, stored_retention_s=RETENTION_S)
    )
    router_id, database = next(iter(cluster.routers)), cluster.journals[METRO].database

    async def check_retention():
        request_id = (await submit_request(cluster, router_id)).request_id
        await asyncio.sleep(4)
        database.is_quota_hard, database.quota_bytes = True, 1
        await asyncio.sleep(RETENTION_S - 5)
        assert await fetch_result(cluster, router_id, request_id) == "completed"
        await asyncio.sleep(8)
        assert await fetch_result(cluster, router_id, request_id) == "request_expired"

    run_script(cluster, check_retention)


def test_request_of_a_router_with_a_slow_clock_does_not_time_out_at_its_adopter():
    cluster = create_cluster()
    survivor_id, owner_id, _ = cluster.routers

    async def check_adoption():
        set_clock_offset(cluster, owner_id, -7200)
        request_id = (await submit_request(cluster, owner_id, is_background=True)).request_id
        cluster.routers[owner_id].kill()
        assert await fetch_result(cluster, survivor_id, request_id) == "completed"

    run_script(cluster, check_adoption)


def test_journal_time_goes_on_while_the_first_router_stalls():
    cluster = create_cluster()
    first, second, _ = cluster.routers.values()

    async def stall_repeatedly():
        started_s = second.router.membership.journal_state.time_s
        for _ in range(5):
            first.pause()
            await asyncio.sleep(3)
            first.resume()
            await asyncio.sleep(3)
        assert 24 < second.router.membership.journal_state.time_s - started_s < 31

    run_script(cluster, stall_repeatedly)


def test_infinite_retention_keeps_outcomes_and_writes_their_usage(caplog):
    cluster = create_cluster(journal=Journal(retention_s=math.inf))
    first_id, second_id, _ = cluster.routers

    async def check_service():
        request_id = (await submit_request(cluster, first_id, idempotency_key="key")).request_id
        await asyncio.sleep(300)
        assert await fetch_result(cluster, second_id, request_id) == "completed"
        repeated = await submit_request(cluster, second_id, idempotency_key="key")
        assert repeated.request_id == request_id
        assert list_written_usage(cluster, METRO)

    run_script(cluster, check_service)
    assert not [each for each in caplog.records if each.levelno >= logging.ERROR]
