"""A busy reply is due after 800 ms, also if several metros could be asked."""

import asyncio

import pytest

from hearthline.protocol.errors import RequestError
from hearthline.router.failures import FLEET_BUSY
from hearthline.testbed.plan import LinkState
from tests.simulator.test_forwarding import ENTRY_ROUTER, create_fleet, create_requests, submit_once


def submit_to_busy_metros(rtt_ms, request_count=1):
    """Return the client's calls, and how many submissions the metros refused."""
    cluster, submissions = create_fleet(), []

    async def refuse(submission, *arguments, **options):
        submissions.append(submission)
        raise RequestError(FLEET_BUSY)

    async def submit_later(index, request):
        await asyncio.sleep(5 + 0.1 * index)
        return (await submit_once(cluster, request)).calls[0]

    async def submit_over_slow_links():
        await cluster.wait_until_ready()
        for router_id in sorted(cluster.routers.keys() - {ENTRY_ROUTER}):
            cluster.routers[router_id].router.service.submit_locally = refuse
            await cluster.set_link(router_id, LinkState(rtt_ms=rtt_ms))
        requests = enumerate(create_requests(request_count))
        return await asyncio.gather(*(submit_later(*each) for each in requests))

    return cluster.scheduler.run(submit_over_slow_links()), len(submissions)


@pytest.mark.parametrize(("rtt_ms", "expected_count"), [(0, 2), (250, 2), (400, 1), (550, 1)])
def test_second_metro_is_asked_only_if_it_can_answer_in_time(rtt_ms, expected_count):
    [call], refusal_count = submit_to_busy_metros(rtt_ms)
    assert (call.http_status, refusal_count) == (429, expected_count)
    assert call.ended_at - call.started_at <= 0.8
