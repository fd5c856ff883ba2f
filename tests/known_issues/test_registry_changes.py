"""An earlier change of the registry undoes a later one."""

from hearthline.journal.state import JournalState
from hearthline.registry.changes import AddKey, CreateTenant, Registry, Tenant, UpdateTenant
from hearthline.registry.client import RegistryClient
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.journal_simulation import restore_database
from tests.support.registry_merges import LATER_HASH, ROTATED_HASH
from tests.support.simulation.requests import expect_failure
from tests.support.simulator import MemoryStore


@expect_failure("K402: a skewed clock could have dated the later key")
def test_repeated_rotation_spares_a_key_of_the_next_minute():
    registry = Registry()
    CreateTenant("acme").apply(registry, 1000.0)
    AddKey("acme", LATER_HASH).apply(registry, 2060.0)
    AddKey("acme", ROTATED_HASH, True, 2000.0).apply(registry, 4000.0)
    assert not registry.api_keys[LATER_HASH].is_revoked


@expect_failure("K100: format 1 stores no version of a setting")
async def test_paused_router_keeps_a_weight_that_was_set_after_a_restore_in_format_1():
    store = MemoryStore(database := MemoryDatabase(1 << 30))
    await store.transact(Transaction(puts=[(keys.FORMAT_1_REGISTRY, encode_value(Registry()))]))
    paused, running = (RegistryClient(store, JournalState(), Runtime()) for _ in range(2))

    async def commit_change(client, change):
        await client.update(lambda registry: change.apply(registry, 1.0))

    await commit_change(paused, CreateTenant("acme"))
    backup, revision = dict(database.entries), database._revision
    for weight in (2.0, 3.0, 4.0):
        await commit_change(paused, UpdateTenant("acme", weight))
    restore_database(database, backup)
    database._revision = revision
    await commit_change(running, UpdateTenant("acme", 5.0))
    await paused.refresh()
    await paused.write_missing_entries()
    await running.refresh()
    assert running.current.tenants == {"acme": Tenant(5.0)}
