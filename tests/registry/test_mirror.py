"""A router's mirror of the log, and the return of its entries to the object store."""

import asyncio

import pytest

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.registry import mirror
from hearthline.registry.changes import CreateTenant
from hearthline.registry.mirror import LogMirror
from hearthline.registry.segments import get_entry_path
from hearthline.registry.state import RegistryError
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.registry import append_changes, dump_tables, read_log, start_log


async def create_log(objects):
    log = await start_log(objects)
    for name in "abcd":
        await append_changes(log, CreateTenant(name))
    log.recent_entries.clear()  # As after a start from a snapshot.
    return log


async def test_restarted_router_restores_the_log_from_its_end(monkeypatch):
    monkeypatch.setattr(mirror, "_RESTORE_BATCH_COUNT", 3)
    log = await create_log(objects := MemoryObjectStore())
    copies = MemoryObjectStore()
    assert await LogMirror(log, objects, copies).copy_entries() == 5
    await append_changes(log, CreateTenant("uncopied"))
    for number in (0, 1, 3, 5):
        await objects.delete_object(get_entry_path(number))
    restarted = LogMirror(log, objects, copies)
    assert await restarted.restore_entries(6) == (3, 2)
    assert await restarted.restore_entries(3) == (0, 2)
    assert dump_tables((await read_log(objects)).current) == dump_tables(log.current)


async def test_restore_replaces_no_entry():
    log = await create_log(objects := MemoryObjectStore())
    await (log_mirror := LogMirror(log, objects, MemoryObjectStore())).copy_entries()
    await objects.delete_object(path := get_entry_path(2))
    await objects.create_object(path, b"forged")
    with pytest.raises(RegistryError, match=f"{path} has changed"):
        await log_mirror.restore_entries(5)


async def test_incomplete_or_wrong_mirror_restores_nothing():
    log = await create_log(objects := MemoryObjectStore())
    log_mirror = LogMirror(log, objects, MemoryObjectStore())
    await objects.delete_object(path := get_entry_path(2))
    with pytest.raises(ObjectStoreUnavailableError, match="was lost before"):
        await log_mirror.restore_entries(5)
    await objects.create_object(path, b"forged")
    with pytest.raises(RegistryError, match="mirror differs"):
        await log_mirror.restore_entries(5)


async def test_restore_writes_concurrently_and_the_lowest_entry_last():
    """K1547."""
    log = await create_log(objects := MemoryObjectStore())
    await (log_mirror := LogMirror(log, objects, MemoryObjectStore())).copy_entries()
    for number in range(5):
        await objects.delete_object(get_entry_path(number))
    stored_counts, create_object = [], objects.create_object

    async def create_slowly(path, data):
        stored_counts.append(len(objects.database.objects))
        await asyncio.sleep(0)
        return await create_object(path, data)

    objects.create_object = create_slowly
    await log_mirror.restore_entries(5)
    assert stored_counts == [0, 0, 0, 0, 4]
