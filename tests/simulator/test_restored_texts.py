"""A restore returns no erased `store: false` text, and erases none early."""

import asyncio
import functools
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from hearthline.journal.delivery_log import DeliveryLog
from hearthline.store import keys
from tests.support.journal_simulation import fetch_result, restore_database, run_script
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


async def submit_unstored(monkeypatch, cluster, router_id, *, is_delivered):
    service = cluster.routers[router_id].router.service
    submit = service.submit
    with monkeypatch.context() as patch:
        patch.setattr(service, "submit", lambda each: submit(replace(each, is_stored=False)))
        record = await submit_request(cluster, router_id, 5, is_background=not is_delivered)
    await asyncio.sleep(3)
    return record


def restore_erased_texts(monkeypatch, disturb_router=lambda simulated: None):
    """Return the results for texts delivered before a backup, after it and never, and the keys."""
    cluster, results = create_cluster(), []
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers
    submit = functools.partial(submit_unstored, monkeypatch, cluster, router_id)

    async def run_steps():
        records = [await submit(is_delivered=each) for each in (True, False, False)]
        backup = dict(database.entries)
        assert (await make_call(cluster, records[1], "fetch", router_id, 1)).http_status == 200
        await asyncio.sleep(100)
        assert not cluster.routers[router_id].erasure_logs.own.entries
        disturb_router(cluster.routers[router_id])
        restore_database(database, backup)
        await asyncio.sleep(8)
        results.extend([await fetch_result(cluster, other_id, r.request_id) for r in records])

    run_script(cluster, run_steps)
    return results, [key for key in database.entries if key.startswith(keys.TEXT)]


@pytest.mark.parametrize("is_erasure_pending", [False, True])
@pytest.mark.parametrize("should_restart", [False, True])
def test_restore_returns_only_undelivered_text(monkeypatch, should_restart, is_erasure_pending):
    def restart_router(simulated):
        if should_restart:
            simulated.kill()
            simulated.start()

    if is_erasure_pending:
        monkeypatch.setattr(DeliveryLog, "erase_restored_texts", AsyncMock())
    results, text_keys = restore_erased_texts(monkeypatch, restart_router)
    assert results == ["request_deleted", "request_deleted", "completed"]
    assert len(text_keys) == (3 if is_erasure_pending else 1)


@pytest.mark.parametrize("should_restart", [False, True])
def test_restore_leaves_a_delivered_text_its_minute(monkeypatch, should_restart):
    cluster = create_cluster()
    database, (router_id, *_) = cluster.journals[METRO].database, cluster.routers

    async def run_steps():
        record = await submit_unstored(monkeypatch, cluster, router_id, is_delivered=False)
        backup, text_key = dict(database.entries), keys.TEXT + record.request_id.encode()
        await make_call(cluster, record, "fetch", router_id, 1)
        await asyncio.sleep(3)
        if should_restart:
            cluster.routers[router_id].kill()
            cluster.routers[router_id].start()
        restore_database(database, backup)
        await asyncio.sleep(50)
        assert text_key in database.entries
        await asyncio.sleep(15)
        assert text_key not in database.entries

    run_script(cluster, run_steps)
