"""A restore returns no erased `store: false` text, and erases none early."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hearthline.journal.delivery_log import DeliveryLog
from hearthline.store import keys
from tests.support.journal_simulation import restore_database, run_script
from tests.support.simulation.restores import restore_erased_texts, submit_unstored
from tests.support.simulator import METRO, create_cluster, make_call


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
