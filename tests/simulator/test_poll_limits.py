"""A fetch or a poll keeps its time limit while the request's owner is silent."""

import asyncio

import pytest

from hearthline.journal.records import RequestInfo
from hearthline.journal.requests import RequestJournal
from hearthline.testbed.simulator.network import cut_routes
from tests.support.expected_failures import expect_failure
from tests.support.simulation.bills import ENTRY_ROUTER, create_fleet, submit
from tests.support.simulator import METRO, create_cluster, make_call, submit_request

OWNER_ID, OTHER_ID = f"{METRO}-router-0", f"{METRO}-router-1"


async def submit_and_partition(cluster):
    await cluster.wait_until_ready()
    record = await submit_request(cluster, OWNER_ID, 300, is_background=True)
    cluster.hosts[OWNER_ID].is_partitioned = True
    return record


def test_fetch_returns_within_its_wait_while_the_owner_is_silent():
    cluster, wait_s = create_cluster(), 0.2

    async def fetch_from_silent_owner():
        record = await submit_and_partition(cluster)
        return await make_call(cluster, record, "fetch", OTHER_ID, wait_s)

    call = cluster.scheduler.run(fetch_from_silent_owner())
    assert call.http_status == 409
    assert call.ended_at - call.started_at <= wait_s + 0.1


def test_every_poll_returns_at_once_until_the_adopter_has_the_outcome():
    cluster = create_cluster()
    other = cluster.routers[OTHER_ID]

    async def poll_until_finished():
        record = await submit_and_partition(cluster)
        for _ in range(600):
            poll = other.router.service.describe("tenant", record.request_id, is_poll=True)
            task = other.process.start_task(poll)
            await asyncio.sleep(0.15)  # The timeout for the owner, and two reads of the journal.
            if not isinstance(task.result(), RequestInfo):
                break
        return task.result()

    assert cluster.scheduler.run(poll_until_finished()).failure is None


@pytest.mark.parametrize("is_poll", [False, True])
def test_polls_keep_a_request_whose_owner_only_their_router_cannot_reach(is_poll):
    cluster = create_cluster()
    other = cluster.routers[OTHER_ID]
    service = other.router.service

    async def poll_behind_partition():
        await cluster.wait_until_ready()
        record = await submit(cluster, OWNER_ID, timeout_s=1, token_count=3000)
        with cut_routes(cluster.hosts[OWNER_ID], [other.host]):
            for _ in range(40):
                if is_poll:
                    other.process.start_task(
                        service.describe("tenant", record.request_id, is_poll=True)
                    )
                else:
                    await make_call(cluster, record, "fetch", OTHER_ID, 0)
                await asyncio.sleep(1)
        return await make_call(cluster, record, "fetch", OTHER_ID, 120)

    assert cluster.scheduler.run(poll_behind_partition()).result == "completed"


def test_polls_read_a_bounded_amount_of_prompts_at_once(monkeypatch):
    cluster, in_flight_bytes, read_info = create_cluster(), [0], RequestJournal.read_info
    other = cluster.routers[OTHER_ID]

    async def read_and_measure(journal, current, *arguments):
        in_flight_bytes.append(in_flight_bytes[-1] + current.record.large_work_bytes)
        info = await read_info(journal, current, *arguments)
        in_flight_bytes.append(in_flight_bytes[-1] - current.record.large_work_bytes)
        return info

    async def poll_large_request():
        await cluster.wait_until_ready()
        options = {"is_background": True, "is_flex": True, "prompt_tokens": 20_000}
        request_id = (await submit(cluster, OWNER_ID, token_count=3000, **options)).request_id
        cluster.hosts[OWNER_ID].is_partitioned = True
        describe = other.router.service.describe
        polls = [
            other.process.start_task(describe("tenant", request_id, is_poll=True))
            for _ in range(100)
        ]
        await asyncio.sleep(7)
        return {type(poll.result()) for poll in polls}

    monkeypatch.setattr(RequestJournal, "read_info", read_and_measure)
    assert cluster.scheduler.run(poll_large_request()) == {RequestInfo}
    assert 0 < max(in_flight_bytes) <= 512 << 10


@expect_failure("K129: a fetch waits for the timeouts of another metro's silent routers")
def test_fetch_from_a_silent_metro_returns_within_its_wait():
    cluster, wait_s = create_fleet(), 0.2

    async def fetch_from_silent_metro():
        await cluster.wait_until_ready()
        record = await submit(cluster, ENTRY_ROUTER, is_background=True)
        for router_id in cluster.plan.metros[METRO].router_ids:
            cluster.hosts[router_id].is_partitioned = True
        return await make_call(cluster, record, "fetch", ENTRY_ROUTER, wait_s)

    call = cluster.scheduler.run(fetch_from_silent_metro())
    assert call.ended_at - call.started_at <= wait_s + 0.5
