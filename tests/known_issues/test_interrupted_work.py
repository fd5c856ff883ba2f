"""Two faults together restart or cancel a request that either alone would not."""

import asyncio

from hearthline.router.admission.control import AdmissionControl
from tests.support.simulation.failover import (
    poll_queued_request_in_partition,
    run_on_slow_journal,
    start_long_request,
)
from tests.support.simulation.requests import expect_failure
from tests.support.simulator import METRO, create_cluster


@expect_failure("K457: an attempt's lease expires between two heartbeats")
def test_commits_of_7_s_restart_no_attempt_while_homes_miss_a_router():
    run_count, _ = run_on_slow_journal([7] * 4, "cut")
    assert run_count == 1


@expect_failure("K118: the home stops the attempt before the adopter's claim commits")
def test_attempt_is_adopted_while_commits_take_5_s():
    cluster = create_cluster()
    owner_id = next(iter(cluster.routers))

    async def kill_owner():
        await start_long_request(cluster, owner_id)
        cluster.journals[METRO].commit_delay_s = 5
        await asyncio.sleep(20)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(20)
        cluster.journals[METRO].commit_delay_s = 0.002
        await asyncio.sleep(30)

    cluster.scheduler.run(kill_owner())
    assert len(cluster.collect_history(0, [], []).engine_runs) == 1


@expect_failure("K472: a router without memory for flex work cannot adopt the request")
def test_polls_through_a_full_router_keep_a_queued_flex_request(monkeypatch):
    monkeypatch.setattr(AdmissionControl, "can_adopt_flex", lambda _: False)
    assert poll_queued_request_in_partition(wait_s=1).error_code != "request_cancelled"
