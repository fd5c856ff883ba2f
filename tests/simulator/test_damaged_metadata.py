"""Damage to a value that every call depends on is repaired from what else is stored."""

import asyncio

import pytest

from hearthline.claims.homes import HOMES_PATH
from hearthline.store import keys
from hearthline.store.interface import Transaction
from tests.support.journal_simulation import restore_database, run_script
from tests.support.simulator import METRO, create_cluster, submit_request


@pytest.mark.parametrize("has_archive", [True, False])
def test_corrupt_identity_is_recorded_again_only_for_the_journals_own_store(has_archive):
    cluster = create_cluster()
    database, objects = cluster.journals[METRO].database, cluster.object_service.database

    async def run_steps():
        await submit_request(cluster, next(iter(cluster.routers)))
        await asyncio.sleep(5)
        value = database.entries[keys.OBJECT_STORE].value
        for router_id in cluster.routers:
            await cluster.kill("router", router_id)
        database.apply_transaction(Transaction(puts=[(keys.OBJECT_STORE, b"corrupt")]))
        for path in [] if has_archive else [e for e in objects.objects if e.startswith("log/")]:
            objects.delete_object(path)
        for router_id in cluster.routers:
            await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(10)
        assert database.entries[keys.OBJECT_STORE].value == (value if has_archive else b"corrupt")

    run_script(cluster, run_steps)


def test_damaged_key_homes_are_repaired_for_a_restored_journal():
    cluster = create_cluster()
    database, objects = cluster.journals[METRO].database, cluster.object_service.database.objects
    router_id = next(iter(cluster.routers))

    async def run_steps():
        first = await submit_request(cluster, router_id, idempotency_key="first")
        await asyncio.sleep(5)
        intact = objects[HOMES_PATH]
        objects[HOMES_PATH] = intact._replace(data=b"damaged")
        restore_database(database, dict(database.entries))
        await asyncio.sleep(20)
        assert objects[HOMES_PATH].data == intact.data
        repeat = await submit_request(cluster, router_id, idempotency_key="first")
        assert repeat.request_id == first.request_id
        assert (await submit_request(cluster, router_id, idempotency_key="second")).request_id

    run_script(cluster, run_steps)
