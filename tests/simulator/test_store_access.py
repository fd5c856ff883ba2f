"""The metro's jobs run on a router that can use the object store."""

import asyncio

import pytest

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.testbed.simulator.objects import SimulatedObjectStore
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.journal_simulation import call_router, run_script
from tests.support.simulator import create_cluster, submit_request


def list_first_members(cluster):
    return [name for name, e in cluster.routers.items() if e.router.membership.is_first_member]


def block_calls(monkeypatch, is_blocked):
    run_call = SimulatedObjectStore._run_call

    async def run_or_fail(self, operation, path, apply):
        if is_blocked(self._process.name, operation):
            await asyncio.sleep(0.05)
            raise ObjectStoreUnavailableError("blocked")
        return await run_call(self, operation, path, apply)

    monkeypatch.setattr(SimulatedObjectStore, "_run_call", run_or_fail)


@pytest.mark.parametrize("operations", [("write",), ("write", "get", "list", "delete")])
def test_erasure_continues_while_the_first_router_lacks_the_store(monkeypatch, operations):
    cluster = create_cluster()
    objects = cluster.object_service.database.objects

    async def run_steps():
        (first_id,) = list_first_members(cluster)
        other_id = next(each for each in cluster.routers if each != first_id)
        blocked_ids = [first_id]
        block_calls(monkeypatch, lambda name, call: name in blocked_ids and call in operations)
        request_id = (await submit_request(cluster, other_id)).request_id
        await asyncio.sleep(25)
        assert list_first_members(cluster) == [other_id]
        await call_router(cluster, other_id, lambda each: each.service.delete("tenant", request_id))
        await asyncio.sleep(60)
        segments = [each.data for path, each in objects.items() if path.startswith("outcomes/")]
        assert segments and not any(request_id.encode() in each for each in segments)
        assert max(map(len, segments)) < 32
        blocked_ids.clear()
        await asyncio.sleep(5)
        assert list_first_members(cluster) == [first_id]

    run_script(cluster, run_steps)


@pytest.mark.parametrize("fault", [ProcessState.DEAD, ProcessState.PAUSED, "writes"])
def test_outage_of_the_store_itself_moves_no_job(monkeypatch, fault):
    cluster = create_cluster()

    async def run_steps():
        first_ids, blocked_calls = list_first_members(cluster), []
        block_calls(monkeypatch, lambda _, call: call in blocked_calls)
        if fault == "writes":
            blocked_calls.append("write")
        else:
            cluster.object_service.state = fault
        await submit_request(cluster, first_ids[0])
        for second in range(60):
            if second == 40:
                blocked_calls.clear()
                cluster.object_service.state = ProcessState.RUNNING
            await asyncio.sleep(1)
            assert list_first_members(cluster) == first_ids

    run_script(cluster, run_steps)
