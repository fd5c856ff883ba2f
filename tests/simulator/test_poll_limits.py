"""A fetch or a poll keeps its time limit while the request's owner is silent."""

import asyncio

from hearthline.journal.records import RequestInfo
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
