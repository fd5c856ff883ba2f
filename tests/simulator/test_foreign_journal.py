"""Routers whose journal is replaced by another metro's backup, and then by their own."""

import asyncio

import pytest

from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.generation import encode_generation
from hearthline.journal.state import JournalState
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, RevokeKey
from hearthline.store import keys
from hearthline.store.interface import Entry, StoreUnavailableError, Transaction
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.journal_simulation import run_script
from tests.support.simulation.restores import (
    KEY_HASH,
    check_key,
    commit_change,
    replace_entries,
)
from tests.support.simulator import METRO, MemoryStore, create_cluster

FOREIGN_KEY = "hl-staging"
FOREIGN_GENERATION = Entry(*encode_generation(99, metro="staging"), 1)


def create_foreign_backup():
    """It has a key of its own, and revokes that of the tested metro."""
    cluster = create_cluster()
    router_id = next(iter(cluster.routers))

    async def change_keys():
        await commit_change(cluster, router_id, AddKey("tenant", hash_secret(FOREIGN_KEY)))
        await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        await commit_change(cluster, router_id, RevokeKey(KEY_HASH))

    run_script(cluster, change_keys)
    entries = cluster.journals[METRO].database.entries | {keys.GENERATION: FOREIGN_GENERATION}
    return [entry for key, entry in entries.items() if not key.startswith(keys.SESSION)]


def list_data_entries(database):
    session_prefixes = keys.SESSION, keys.EPOCH
    return [each for each in database.entries.values() if not each.key.startswith(session_prefixes)]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_refused_backup_is_neither_merged_nor_changed(is_restarted):
    foreign_backup, cluster = create_foreign_backup(), create_cluster()
    router_id, database = next(iter(cluster.routers)), cluster.journals[METRO].database

    async def restore_backups():
        await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        own_backup = list(database.entries.values())
        replace_entries(database, foreign_backup)
        restored_entries = list_data_entries(database)
        if is_restarted:
            await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(10)
        assert check_key(cluster, router_id, FOREIGN_KEY) != 200
        assert list_data_entries(database) == restored_entries
        replace_entries(database, own_backup)
        await asyncio.sleep(10)
        for each in cluster.routers:
            assert (check_key(cluster, each), check_key(cluster, each, FOREIGN_KEY)) == (200, 401)

    run_script(cluster, restore_backups)


async def test_check_of_the_next_journal_does_not_pass_a_result_of_the_foreign_one():
    database = MemoryDatabase(1 << 20)
    replace_entries(database, [FOREIGN_GENERATION, Entry(keys.ROSTER, b"foreign", 1)])
    store = MemoryStore(database)
    transact = store.transact

    async def restore_after_read(transaction):
        result = await transact(transaction)
        store.transact = transact
        replace_entries(database, [])
        return result

    store.transact = restore_after_read
    checked_store = CheckedStore(store, JournalState(metro=METRO))
    with pytest.raises(StoreUnavailableError, match="replaced"):
        await checked_store.transact(Transaction(reads=[keys.ROSTER]))
    assert not (await checked_store.transact(Transaction(reads=[keys.ROSTER]))).entries
