"""Which streams a reclaim cuts, and that they still complete."""

import asyncio

import pytest

from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import Event, Metro
from tests.support.expected_failures import expect_failure_if
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)

ROUTER_ID = f"{METRO}-router-0"


@pytest.mark.parametrize(("announce_s", "has_cut_streams"), [(None, True), (12, False)])
def test_announced_reclaim_cuts_no_stream(announce_s, has_cut_streams):
    event = Event(14, "reclaim", share=0.5, announce_s=announce_s)
    cluster = create_cluster(events=(event,), metros=(Metro(METRO, nodes=14),))
    requests = [create_request(index, 1000 * index, output_tokens=500) for index in range(15)]
    run = run_requests(cluster, requests)
    assert (run.violations, set(map(get_status, run.history.requests))) == ([], {"completed"})
    assert (len(run.history.engine_runs) > len(requests)) == has_cut_streams


@expect_failure_if("is_reclaimed", "K55: another home cannot continue a generation")
def test_stream_completes_in_one_response(is_reclaimed):
    cluster = create_cluster()

    async def reclaim_during_stream():
        await cluster.wait_until_ready()
        stream = asyncio.ensure_future(submit_request(cluster, ROUTER_ID, 2000))
        await asyncio.sleep(2)
        (home,) = (h for h in cluster.homes.values() if any(e.outputs for e in h.engines))
        if is_reclaimed:
            home.panel.set_budget(0)
        return await stream

    (call,) = cluster.scheduler.run(reclaim_during_stream()).calls
    assert (call.error_code, call.result) == (None, "completed")
