"""Deletes through another router than the writer, and deletes that are interrupted."""

import asyncio

import pytest

from hearthline.archive.markers import request_erasure
from hearthline.journal.outcomes import OutcomeStore
from hearthline.protocol.errors import RequestError
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.testbed.scenario import GpuClass, Journal, Metro
from tests.support.journal_simulation import call_router, fetch_result, restore_database, run_script
from tests.support.simulation.limits import QUOTA_BYTES
from tests.support.simulator import METRO, create_cluster, submit_request


def test_deletes_through_another_router_lower_the_writers_count(monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 2, 8000, 1000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=2),),
        journal=Journal(quota_bytes=QUOTA_BYTES),
    )
    (writer_id, deleter_id), database = cluster.routers, cluster.journals[METRO].database

    async def submit_and_delete():
        database.apply_transaction(Transaction(puts=[(b"other", bytes(QUOTA_BYTES * 2 // 3))]))
        for _ in range(40):
            record = await submit_request(cluster, writer_id, 4000, is_background=True)
            assert record.calls[0].error_code is None
            request_id = record.request_id
            assert await fetch_result(cluster, writer_id, request_id) == "completed"
            await call_router(
                cluster, deleter_id, lambda r, each=request_id: r.service.delete("tenant", each)
            )

    run_script(cluster, submit_and_delete)


@pytest.mark.parametrize("is_committed", [True, False])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_delete_whose_commit_is_unconfirmed_is_completed(monkeypatch, is_committed, is_cancelled):
    cluster, complete_erasure = create_cluster(), OutcomeStore.complete_erasure
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def lose_reply(journal, request_id, outcome):
        monkeypatch.undo()
        if is_committed:
            await complete_erasure(journal, request_id, outcome)
        else:
            await request_erasure(cluster.routers[router_id].router.objects, request_id)
        await asyncio.sleep(1)
        raise StoreUnavailableError("no response in 1 s")

    async def abandon_delete(router, request_id):
        with pytest.raises(TimeoutError if is_cancelled else RequestError):
            async with asyncio.timeout(0.5 if is_cancelled else 1.5):
                await router.service.delete("tenant", request_id)

    async def run_steps():
        request_id = (await submit_request(cluster, router_id)).request_id
        backup = dict(database.entries)
        monkeypatch.setattr(OutcomeStore, "complete_erasure", lose_reply)
        await call_router(cluster, router_id, lambda router: abandon_delete(router, request_id))
        await asyncio.sleep(5)
        assert await fetch_result(cluster, other_id, request_id) == "request_deleted"
        cluster.routers[router_id].kill()
        restore_database(database, backup)
        await asyncio.sleep(8)
        assert await fetch_result(cluster, other_id, request_id) == "request_deleted"

    run_script(cluster, run_steps)


@pytest.mark.parametrize("has_marker", [True, False])
@pytest.mark.parametrize("router_index", range(3))
def test_delete_whose_router_dies_is_completed_or_has_no_effect(
    monkeypatch, has_marker, router_index
):
    cluster = create_cluster()
    database, other_ids = cluster.journals[METRO].database, list(cluster.routers)
    deleter = cluster.routers[other_ids.pop(router_index)]

    async def hang_before_tombstone(objects, request_id):
        monkeypatch.undo()
        if has_marker:
            await request_erasure(objects, request_id)
        await asyncio.Event().wait()

    async def run_steps():
        request_id = (await submit_request(cluster, other_ids[0])).request_id
        backup = dict(database.entries)
        monkeypatch.setattr("hearthline.journal.outcomes.request_erasure", hang_before_tombstone)
        deleter.process.start_task(deleter.router.service.delete("tenant", request_id))
        await asyncio.sleep(0.5)
        deleter.kill()
        await asyncio.sleep(5)
        expected = "request_deleted" if has_marker else "completed"
        assert await fetch_result(cluster, other_ids[0], request_id) == expected
        await asyncio.sleep(0 if has_marker else 65)
        assert not any(key.startswith(keys.ERASURE) for key in database.entries)
        restore_database(database, backup)
        await asyncio.sleep(8)
        assert await fetch_result(cluster, other_ids[0], request_id) == expected

    run_script(cluster, run_steps)
