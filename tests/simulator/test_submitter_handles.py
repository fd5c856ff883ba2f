"""A submitter's call behaves the same through any router, and after a change of owner."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.journal.records import Outcome
from tests.support.simulation.failover import LONG_OUTPUT_TOKENS, list_busy_homes
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    submit_once,
)
from tests.support.simulation.submitter_handles import start_fleet


@pytest.mark.parametrize("router_id", [ENTRY_ROUTER, "east-router-0"])
@pytest.mark.parametrize("idempotency_key", [None, "key"])
def test_closed_blocking_call_is_cancelled_after_an_adoption_unless_keyed(
    router_id, idempotency_key
):
    cluster = create_fleet()
    request = create_requests(2, output_tokens=LONG_OUTPUT_TOKENS)[1]
    request = replace(request, row=replace(request.row, is_streaming=False))

    async def close_call_after_adoption():
        await start_fleet(cluster)
        call = asyncio.create_task(
            submit_once(cluster, request, router_id, idempotency_key=idempotency_key)
        )
        await asyncio.sleep(2)
        (owner_id,) = (key for key, each in cluster.routers.items() if each.router.requests.by_id)
        await cluster.pause("router", owner_id)
        await asyncio.sleep(4)
        await cluster.resume("router", owner_id)
        await asyncio.sleep(7)
        assert list_busy_homes(cluster)
        assert not cluster.routers[owner_id].router.requests.by_id
        assert call.cancel()
        await asyncio.sleep(1)
        assert bool(list_busy_homes(cluster)) == bool(idempotency_key)

    cluster.scheduler.run(close_call_after_adoption())


def test_forwarded_repeat_of_a_finished_background_request_gets_its_outcome(monkeypatch):
    cluster, request, states = create_fleet(), create_requests(2)[1], []

    async def repeat_request():
        await start_fleet(cluster)
        service = cluster.routers[ENTRY_ROUTER].router.service
        submit = service.submit

        async def record_state(submission):
            states.append((handle := await submit(submission)).state)
            return handle

        monkeypatch.setattr(service, "submit", record_state)
        for _ in range(2):
            await submit_once(cluster, request, idempotency_key="key", is_background=True)
            await asyncio.sleep(5)

    cluster.scheduler.run(repeat_request())
    assert [isinstance(state, Outcome) for state in states] == [False, True]
