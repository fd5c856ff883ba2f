"""A busy reply is due after 800 ms, also if several metros could be asked."""

import asyncio

import pytest

from hearthline.protocol.errors import RequestError
from hearthline.router.failures import JOURNAL_UNAVAILABLE, ROUTER_STALLED
from hearthline.testbed.scenario import Metro
from tests.support.simulation.forwarding import (
    create_requests,
    submit_once,
    submit_to_busy_metros,
)
from tests.support.simulator import create_cluster


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("rtt_ms", "expected_count"), [(0, 2), (250, 2), (400, 1), (535, 1), (550, 1)]
)
def test_second_metro_is_asked_only_if_it_can_answer_in_time(rtt_ms, expected_count, seed):
    """The metros are 60 ms apart. A router counts as silent after 600 to 800 ms, by its ticks."""
    [call], refusal_count = submit_to_busy_metros(rtt_ms, seed=seed)
    assert call.http_status == 429 or (60 + rtt_ms >= 600 and call.http_status == 503)
    assert refusal_count == expected_count
    assert call.ended_at - call.started_at <= 0.8


@pytest.mark.parametrize("remote_failure", [None, JOURNAL_UNAVAILABLE])
def test_local_stall_does_not_hide_that_another_metro_may_run_the_request(remote_failure):
    metros = (Metro("east", nodes=2, routers=1), Metro("west", nodes=2, routers=1))
    cluster, remote_count = create_cluster(metros=metros, forwarding=True), 0

    async def refuse_locally(submission, *arguments, **options):
        raise RequestError(ROUTER_STALLED)

    async def fail_remotely(submission, *arguments, **options):
        nonlocal remote_count
        remote_count += 1
        if not remote_failure:
            await asyncio.sleep(60)
        raise RequestError(JOURNAL_UNAVAILABLE)

    async def submit_requests():
        await cluster.wait_until_ready()
        cluster.routers["east-router-0"].router.local_submitter.submit = refuse_locally
        cluster.routers["west-router-0"].router.local_submitter.submit = fail_remotely
        codes = set()
        for request in create_requests(8):
            await asyncio.sleep(3)  # A poll makes the other metro's router ready again.
            codes.add((await submit_once(cluster, request, "east-router-0")).calls[0].error_code)
        return codes

    expected_code = remote_failure.code if remote_failure else "metro_unavailable"
    assert cluster.scheduler.run(submit_requests()) == {expected_code}
    assert remote_count == 8
