"""Only the router that has recorded a delivery can repeat its erasure after a restore."""

import asyncio

from tests.support.journal_simulation import fetch_result, replace_machine, restore_database
from tests.support.simulation.requests import expect_failure
from tests.support.simulation.restores import restore_erased_texts, submit_unstored
from tests.support.simulator import METRO, create_cluster, make_call


@expect_failure("K478: a delivery is in the log of one router")
def test_erasure_of_unstored_text_outlasts_the_loss_of_its_router(monkeypatch):
    results, _ = restore_erased_texts(monkeypatch, replace_machine)
    assert results == ["request_deleted", "request_deleted", "completed"]


@expect_failure("K509: a delivered text's minute starts again with its router")
def test_erased_text_is_not_served_after_its_routers_late_restart(monkeypatch):
    cluster = create_cluster()
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def fetch_after_restore():
        await cluster.wait_until_ready()
        record = await submit_unstored(monkeypatch, cluster, router_id, is_delivered=False)
        backup = dict(database.entries)
        await make_call(cluster, record, "fetch", router_id, 1)
        await asyncio.sleep(3)
        cluster.routers[router_id].kill()
        await asyncio.sleep(100)
        cluster.routers[router_id].start()
        restore_database(database, backup)
        await asyncio.sleep(8)
        return await fetch_result(cluster, other_id, record.request_id)

    assert cluster.scheduler.run(fetch_after_restore()) == "request_deleted"
