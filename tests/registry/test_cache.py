"""The registry's copy in a journal, while entries arrive and several routers write it."""

import asyncio
import contextlib
import random

import pytest

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry import cache as cache_module
from hearthline.registry.cache import CacheDamagedError, RegistryCache
from hearthline.registry.changes import AddKey, CreateTenant, DeleteTenant, SetModel
from hearthline.registry.log import RegistryLog
from hearthline.registry.models import Canary, Model
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.testbed.simulator.database import MemoryDatabase
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.registry import append_changes, dump_tables, read_log, start_log
from tests.support.simulator import MemoryStore


class FaultyStore(MemoryStore):
    def __init__(self, database, rng):
        super().__init__(database)
        self._rng = rng

    async def transact(self, transaction):
        for _ in range(self._rng.randrange(6)):
            await asyncio.sleep(0)
        result = await super().transact(transaction)
        if self._rng.random() < 0.01:
            raise StoreUnavailableError("the reply was lost")
        return result


async def load_cache(database):
    """Return the copy of a router that starts without the object store."""
    log = RegistryLog(MemoryObjectStore(), Runtime())
    cache = RegistryCache(MemoryStore(database), log)
    head = (await cache.read_state()).head
    await cache.load_snapshot(head.snapshot)
    await cache.load_tail(head)
    assert log.position == head.position
    return log


@pytest.mark.parametrize("seed", range(6))
async def test_cache_always_equals_the_log_at_its_position(monkeypatch, seed):
    monkeypatch.setattr(cache_module, "_ROWS_PER_PAGE", 3)
    rng, objects, database = random.Random(seed), MemoryObjectStore(), MemoryDatabase(1 << 30)
    log = await start_log(objects)
    tables_by_number = {0: dump_tables(RegistryLog(objects, Runtime()).current)}
    tables_by_number[1] = dump_tables(log.current)
    snapshot_numbers = set()

    async def change_registry():
        for index in range(60):
            name = f"{rng.randrange(1000)}-{index}"
            changes = [CreateTenant(name), AddKey(name, hash_secret(name))]
            if log.current.tenants and rng.random() < 0.6:
                changes.append(DeleteTenant(rng.choice([*log.current.tenants])))
            await append_changes(log, *changes)
            tables_by_number[log.position.number] = dump_tables(log.current)
            for _ in range(rng.randrange(100)):
                await asyncio.sleep(0)

    async def write_cache(reader, snapshot_share):
        cache = RegistryCache(FaultyStore(database, rng), reader)
        while not changing.done():
            with contextlib.suppress(StoreUnavailableError):
                await reader.refresh()
                if rng.random() < snapshot_share:
                    await cache.write_snapshot()
                await cache.write_tail(state := await cache.read_state(), is_trusted=True)
                snapshot_numbers.add(state.head.snapshot.position.number)

    async def check_cache():
        while not changing.done():
            (copy := MemoryDatabase(1 << 30)).apply_transaction(
                Transaction(puts=[(key, entry.value) for key, entry in database.entries.items()])
            )
            loaded = await load_cache(copy)
            assert dump_tables(loaded.current) == tables_by_number[loaded.position.number]

    changing = asyncio.create_task(change_registry())
    writers = write_cache(log, 0.3), write_cache(await read_log(objects), 0.01)
    await asyncio.gather(changing, check_cache(), *writers)
    assert len(snapshot_numbers) > 3


async def test_snapshots_hold_large_entries_and_replace_the_earlier_keys():
    rng, database, log = random.Random(1), MemoryDatabase(1 << 30), await start_log()
    cache = RegistryCache(MemoryStore(database), log)
    for index in range(20):
        canaries = tuple(Canary(rng.randbytes(10_000).hex(), ("a",)) for _ in range(25))
        await append_changes(log, SetModel(f"m{index}", Model(canaries=canaries)))
        state = await cache.write_tail(await cache.read_state(), is_trusted=True)
    assert state.head.needs_snapshot
    for _ in range(2):
        await cache.write_snapshot()
    state = await cache.read_state()
    assert state.is_trusted and not state.head.needs_snapshot
    assert len(database.entries) == state.head.snapshot.page_count + 2
    assert dump_tables((await load_cache(database)).current) == dump_tables(log.current)

    page_key = max(key for key in database.entries if key.startswith(keys.REGISTRY_SNAPSHOT))
    database.apply_transaction(Transaction(deletes=[page_key]))
    with pytest.raises(CacheDamagedError):
        await load_cache(database)
