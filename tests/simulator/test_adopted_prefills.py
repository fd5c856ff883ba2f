"""A stream without `attempt` follows a request that moves after its adoption."""

import asyncio

import pytest

from hearthline.node.attempts import RETENTION_S
from tests.support.expected_failures import expect_failure
from tests.support.simulation.bills import count_received_tokens, submit
from tests.support.simulation.failover import follow_moved_prefill
from tests.support.simulator import create_cluster, make_call


def test_stream_carries_the_next_attempt_if_an_adopted_one_had_no_token():
    assert follow_moved_prefill(is_home_lost=False).result == "completed"


def test_stream_does_not_carry_the_next_attempt_if_an_earlier_owner_relayed_tokens():
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def follow_request():
        await cluster.wait_until_ready()
        record = await submit(cluster, owner.host.name, timeout_s=1.5)
        assert count_received_tokens(record)
        (request,) = owner.router.requests.by_id.values()
        home = cluster.homes[request.state.record.node_id]
        owner.kill()
        home.panel.set_budget(0)
        await asyncio.sleep(1)
        return await make_call(cluster, record, "resume", other.host.name, None, 0)

    assert cluster.scheduler.run(follow_request()).error_code == "attempt_abandoned"


@pytest.mark.parametrize("fault", ["restart", "forget"])
def test_resume_without_attempt_is_refused_if_the_home_no_longer_knows_the_attempt(fault):
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def resume_request():
        await cluster.wait_until_ready()
        record = await submit(cluster, owner.host.name, 600, timeout_s=1.5, idempotency_key="k")
        (request,) = owner.router.requests.by_id.values()
        node_id, (span,) = request.state.record.node_id, record.calls[0].events
        if fault == "restart":
            owner.kill()
            await cluster.restart("agent", node_id, "intact")
        else:
            for router in cluster.routers.values():
                router.kill()
            await asyncio.sleep(RETENTION_S + 20)
            other.start()
        await asyncio.sleep(15)
        return await make_call(cluster, record, "resume", other.host.name, None, span.event_count)

    call = cluster.scheduler.run(resume_request())
    assert (call.error_code, call.text) == ("attempt_abandoned", [])


@expect_failure("K521: only the home can tell an adopter that an attempt had no token")
def test_stream_carries_the_next_attempt_if_the_home_of_an_adopted_prefill_is_lost():
    assert follow_moved_prefill(is_home_lost=True).result == "completed"
