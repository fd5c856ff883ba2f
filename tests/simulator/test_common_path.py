"""What a plain stream may cost its router."""

import asyncio
from collections import Counter
from unittest.mock import patch

from tests.support.journal_simulation import run_script
from tests.support.simulation.limits import create_metro
from tests.support.simulator import submit_request

STREAM_COUNT = 100


def test_stream_spawns_no_task():
    """Besides the call's handler and the store's transactions, only periodic work has tasks."""
    cluster = create_metro(16, 1)
    ((router_id, router),) = cluster.routers.items()

    async def submit_after_delay(index):
        await asyncio.sleep(0.005 * index)
        return await submit_request(cluster, router_id, 30)

    async def run_steps():
        with patch.object(router.process, "create_task", wraps=router.process.create_task) as spy:
            records = await asyncio.gather(*map(submit_after_delay, range(STREAM_COUNT)))
            await asyncio.sleep(1)
        assert {record.calls[0].result for record in records} == {"completed"}
        counts = Counter(call.args[0].__qualname__ for call in spy.call_args_list)
        del counts["SimulatedStore.transact"]
        assert counts.pop("RouterTransport._call_router.<locals>.handle_call") == STREAM_COUNT
        assert counts.total() < STREAM_COUNT / 2, counts

    run_script(cluster, run_steps)
