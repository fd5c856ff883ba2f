import asyncio
import contextlib
import shutil
import sqlite3
import types
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.sqlite import SqliteObjectStore


@pytest.fixture
async def store(tmp_path):
    store = SqliteObjectStore(tmp_path / "objects.sqlite")
    yield store
    await store.close()


def create_numbers(path, writer):
    async def run_writes():
        store = SqliteObjectStore(path)
        return [n for n in range(30) if await store.create_object(f"log/{n}", writer)]

    return asyncio.run(run_writes())


def test_processes_that_start_together_share_one_file(tmp_path):
    with ProcessPoolExecutor(3, get_context("fork")) as pool:
        results = pool.map(create_numbers, [tmp_path / "objects.sqlite"] * 3, [b"a", b"b", b"c"])
    assert sorted(number for numbers in results for number in numbers) == list(range(30))
    assert (tmp_path / "objects.sqlite").stat().st_mode & 0o077 == 0


async def test_deleted_and_replaced_data_leaves_every_file(store, tmp_path):
    def count_copies():
        return sum(path.read_bytes().count(b"secret") for path in tmp_path.iterdir())

    for path in ("deleted", "replaced"):
        await store.create_object(path, b"secret" * 5000)
    assert count_copies()
    await store.delete_object("deleted")
    await store.replace_object("replaced", b"", (await store.get_object("replaced")).version)
    assert count_copies() == 0


async def test_reads_do_not_wait_for_a_paused_writer(store, tmp_path):
    await store.create_object("a", b"data")
    with contextlib.closing(sqlite3.connect(tmp_path / "objects.sqlite")) as other:
        other.execute("BEGIN IMMEDIATE")
        write = asyncio.create_task(store.create_object("b", b"data"))
        assert await store.get_range("a", 1, 3) == b"at"
        assert not write.done()
    assert await write


async def test_damaged_file_is_unavailable(tmp_path):
    (path := tmp_path / "objects.sqlite").write_bytes(b"not a database" * 100)
    with pytest.raises(ObjectStoreUnavailableError, match="not a database"):
        await SqliteObjectStore(path).get_object("a")


async def test_delete_during_a_backup_leaves_the_files_once_that_has_ended(tmp_path, monkeypatch):
    monkeypatch.setattr("hearthline.objects.sqlite._TRUNCATION_INTERVAL_S", 0.05)
    store = SqliteObjectStore(path := tmp_path / "objects.db")

    def has_text():
        return any(b"erased text" in each.read_bytes() for each in tmp_path.iterdir())

    await store.create_object("a", b"erased text")
    with contextlib.closing(sqlite3.connect(path)) as backup:
        backup.executescript("BEGIN; SELECT count(*) FROM objects")
        await store.delete_object("a")
    async with asyncio.timeout(20):
        while has_text():
            await asyncio.sleep(0.05)
    await store.close()


async def test_tenants_data_leaves_space_for_the_journal_and_the_archive(store, monkeypatch):
    usage = types.SimpleNamespace(total=400 << 20, free=150 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    for path in "batches/metro/data/tenant/key/0-0", "conversations/metro/tenant/name":
        with pytest.raises(ObjectStoreUnavailableError, match="no room"):
            await store.create_object(path, bytes(1 << 20))
    assert await store.create_object("outcomes/metro/segment", bytes(1 << 20))


async def test_deletes_return_their_space_to_the_disk(store, tmp_path):
    for index in range(30):
        await store.create_object(f"log/{index}", bytes(1 << 20))
    for index in range(30):
        await store.delete_object(f"log/{index}")
    assert (tmp_path / "objects.sqlite").stat().st_size < 10 << 20
