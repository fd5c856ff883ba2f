"""An SQLite journal whose files are lost or damaged, or whose disk is full."""

import contextlib
import os
import random
import re
import shutil
import sqlite3

import pytest

from hearthline.config import ConfigError
from hearthline.replica.backups import back_up_sqlite, restore_sqlite
from hearthline.store.checksums import UNVERIFIED_PREFIX
from hearthline.store.interface import (
    ABSENT,
    StoreFullError,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.store.sqlite.store import SqliteStore
from hearthline.store.values import encode_value
from tests.support.expected_failures import expect_failure, expect_failure_if
from tests.support.receipts import COMPLETION, finish_request
from tests.support.records import archive_outcomes, create_journal, open_store_with_sessions
from tests.support.sqlite_journal import QUOTA_BYTES, open_journal, run_on_small_disk

PAGE_BYTES = 4096
ENTRIES = {b"key/%04d" % i: encode_value(b"%04d" % i * 200 + os.urandom(300)) for i in range(600)}
LOST_VALUE = UNVERIFIED_PREFIX
FULL_DISK_SCRIPT = """
import asyncio, contextlib, itertools, os, pathlib, sys
from hearthline.store.sqlite.store import SqliteStore
from hearthline.store.interface import StoreFullError, Transaction

async def fill_and_free():
    store = await SqliteStore.open(pathlib.Path(sys.argv[1]) / "journal.db", 1 << 30)
    for _ in range(2):
        with contextlib.suppress(StoreFullError):
            for count in itertools.count():
                puts = [(b"%d" % count, os.urandom(20_000))]
                await store.transact(Transaction(puts=puts, is_quota_exempt=True))
        status = await store.get_status()
        assert count > 100 and status.used_bytes > 0.9 * status.quota_bytes, (count, status)
        for start in range(0, count, 50):
            await store.transact(Transaction(deletes=[b"%d" % i for i in range(start, start + 50)]))
    await store.close()

asyncio.run(fill_and_free())
"""
SHARED_DISK_SCRIPT = """
import asyncio, contextlib, os, pathlib, sys
from hearthline.store.sqlite.store import SqliteStore
from hearthline.store.interface import StoreUnavailableError, Transaction

async def delete_on_full_disk():
    directory = pathlib.Path(sys.argv[1])
    store = await SqliteStore.open(directory / "journal.db", 1 << 30)
    keys = [b"%d" % index for index in range(50)]
    for key in keys:
        await store.transact(Transaction(puts=[(key, os.urandom(20_000))]))
    with contextlib.suppress(OSError):
        (directory / "other-program").write_bytes(bytes(8 << 20))
    try:
        for key in keys:
            await store.transact(Transaction(deletes=[key]))
            with contextlib.suppress(OSError), (directory / "other-program").open("ab") as file:
                file.write(bytes(8 << 20))
    except StoreUnavailableError as error:
        print(error, end="")
    await store.close()

asyncio.run(delete_on_full_disk())
"""
EAGER_PROGRAM_SCRIPT = """
import contextlib, pathlib, sys
from hearthline.store.sqlite.file import DiskReserve

def delete_and_refill(reserve, delete_file=DiskReserve.delete_file):
    delete_file(reserve)
    with contextlib.suppress(OSError), pathlib.Path(sys.argv[1], "eager").open("ab") as file:
        file.write(bytes(8 << 20))

DiskReserve.delete_file = delete_and_refill
"""
FULL_OBJECT_STORE_SCRIPT = """
import asyncio, contextlib, itertools, os, pathlib, sys
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.sqlite import SqliteObjectStore

async def fill_and_free():
    objects = SqliteObjectStore(pathlib.Path(sys.argv[1]) / "objects.db")
    for size_bytes in (1_500_000, 20_000, 100_000):
        with contextlib.suppress(ObjectStoreUnavailableError):
            for count in itertools.count():
                await objects.create_object(f"segments/{count}", os.urandom(size_bytes))
        assert count * size_bytes > 2_500_000, (count, size_bytes)
        for index in range(count):
            await objects.delete_object(f"segments/{index}")
    await objects.close()

asyncio.run(fill_and_free())
"""


async def retry_transaction(store, transaction):
    """A rebuild can outlast the timeout of the call that started it."""
    for _ in range(10):
        with contextlib.suppress(StoreUnavailableError):
            return await store.transact(transaction)
    return await store.transact(transaction)


async def read_values(store):
    result = await retry_transaction(store, Transaction(reads=[select_prefix(b"key/", 1000)]))
    return {entry.key: entry.value for entry in result.entries}


@pytest.fixture
async def path(tmp_path):
    """A closed journal with `ENTRIES`, and its backup beside it."""
    async with open_journal(tmp_path / "journal.db") as store:
        await store.transact(Transaction(puts=list(ENTRIES.items())))
    back_up_sqlite(tmp_path / "journal.db", tmp_path / "backup")
    return tmp_path / "journal.db"


@pytest.mark.parametrize("suffixes", [("", "-wal", "-shm"), ("",), ("-wal",), ("-wal", "-shm")])
async def test_no_write_is_acknowledged_into_a_removed_file(path, suffixes):
    write = Transaction(puts=[(b"key/new", b"value")])
    async with open_journal(path) as store, open_journal(path) as idle_store:
        await store.transact(Transaction(puts=[(b"key/lost", b"value")]))
        for suffix in suffixes:
            path.with_name(path.name + suffix).unlink()
        with pytest.raises(StoreUnavailableError, match="removed"):
            await store.transact(write)
        restore_sqlite(path.with_name("backup"), path, may_replace=True)
        await store.transact(write)
        assert await read_values(idle_store) == ENTRIES | {b"key/new": b"value"}
    async with open_journal(path) as store:
        assert await read_values(store) == ENTRIES | {b"key/new": b"value"}


async def test_restore_replaces_a_journal_with_a_damaged_header(path):
    path.write_bytes(bytes(PAGE_BYTES) + path.read_bytes()[PAGE_BYTES:])
    restore_sqlite(path.with_name("backup"), path, may_replace=True)
    async with open_journal(path) as store:
        assert await read_values(store) == ENTRIES


@expect_failure("K96: a rebuild needs the table or its index", raises=StoreUnavailableError)
async def test_journal_serves_after_damage_to_its_table_and_its_index(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        query = "SELECT rootpage FROM sqlite_schema WHERE tbl_name = 'entries'"
        page_numbers = [number for (number,) in database.execute(query)]
    with path.open("r+b") as file:
        for number in page_numbers:
            os.pwrite(file.fileno(), bytes(PAGE_BYTES), (number - 1) * PAGE_BYTES)
    async with open_journal(path) as store:
        await retry_transaction(store, Transaction(puts=[(b"key/new", b"value")]))


async def test_restore_refuses_any_flipped_bit_or_truncation(path):
    content, rng = path.with_name("backup").read_bytes(), random.Random(0)
    copies = [content[:-count] for count in (1, 32, 1000, PAGE_BYTES, PAGE_BYTES + 32)]
    for index in (*range(16, 100, 4), -1, *rng.sample(range(len(content)), 30)):
        copies.append(bytearray(content))
        copies[-1][index] ^= 1 << rng.randrange(8)
    before = path.read_bytes()
    for damaged in copies:
        path.with_name("copy").write_bytes(damaged)
        with pytest.raises(ConfigError, match="not a usable SQLite journal"):
            restore_sqlite(path.with_name("copy"), path, may_replace=True)
    assert path.read_bytes() == before


async def test_backup_without_a_digest_may_hold_a_plain_value_with_a_checksum(path):
    async with open_journal(path) as store:
        await store.transact(Transaction(puts=[(b"verified-cluster", b"7")]))
    (copy_path := path.with_name("copy")).write_bytes(path.read_bytes())
    restore_sqlite(copy_path, path, may_replace=True)
    async with open_journal(path) as store:
        result = await store.transact(Transaction(reads=[b"verified-cluster"]))
    assert result.entries[0].value == b"7"


async def test_backup_without_a_digest_is_checked_by_its_values(path):
    content, copy_path = path.read_bytes(), path.with_name("copy")
    value = ENTRIES[b"key/0300"]
    for damaged in (content[:-1000], content.replace(value, value[:-9] + bytes(9))):
        copy_path.write_bytes(damaged)
        with pytest.raises(ConfigError, match="not a usable SQLite journal"):
            restore_sqlite(copy_path, path, may_replace=True)
    copy_path.write_bytes(content)
    restore_sqlite(copy_path, path, may_replace=True)
    async with open_journal(path) as store:
        assert await read_values(store) == ENTRIES


@pytest.mark.parametrize("is_index", [False, True])
async def test_damaged_page_loses_only_its_own_values(path, is_index):
    content = bytearray(path.read_bytes())
    page_type = 0x0A if is_index else 0x0D  # The first byte of a leaf page.
    start = next(
        offset
        for offset in range(PAGE_BYTES, len(content), PAGE_BYTES)
        if content[offset] == page_type and b"key/0300" in content[offset : offset + PAGE_BYTES]
    )
    page = content[start : start + PAGE_BYTES]
    lost_values = {} if is_index else {key: LOST_VALUE for key in ENTRIES if ENTRIES[key] in page}
    content[start : start + PAGE_BYTES] = bytes(PAGE_BYTES)
    path.write_bytes(content)
    async with open_journal(path) as store, open_journal(path) as other_store:
        assert await read_values(store) == ENTRIES | lost_values
        await retry_transaction(other_store, Transaction(deletes=list(ENTRIES)))
        assert await read_values(store) == {}
    with contextlib.closing(sqlite3.connect(path)) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


@pytest.mark.parametrize("copy_index", range(3))
@pytest.mark.parametrize("damage", ["key", "revision or row ID", "cell count"])
@pytest.mark.parametrize("first_call", ["read", "claim", "delete"])
async def test_damaged_copy_of_a_key_gives_no_wrong_result(path, copy_index, damage, first_call):
    """The table and each index have one copy. SQLite reports none of this damage in a lookup."""
    key, content = b"key/0300", bytearray(path.read_bytes())
    leaf_offsets = [
        match.start()
        for match in re.finditer(key, content)
        if content[match.start() // PAGE_BYTES * PAGE_BYTES] in (0x0A, 0x0D)
    ]
    offset = leaf_offsets[copy_index - len(leaf_offsets)]
    page_start, expected = offset // PAGE_BYTES * PAGE_BYTES, dict(ENTRIES)
    if damage != "cell count":
        content[offset + (1 if damage == "key" else len(key))] ^= 1
    else:
        if content[page_start] == 0x0D:
            page = content[page_start : page_start + PAGE_BYTES]
            expected |= dict.fromkeys([each for each in ENTRIES if each in page][1:], LOST_VALUE)
        content[page_start + 3 : page_start + 5] = b"\0\1"
    path.write_bytes(content)
    async with open_journal(path) as store:
        if first_call == "claim":
            claim = Transaction([(key, ABSENT)], [(key, b"second")])
            assert not (await retry_transaction(store, claim)).is_applied
        elif first_call == "delete":
            await retry_transaction(store, Transaction(deletes=[key]))
            del expected[key]
        for entry in (await retry_transaction(store, Transaction(reads=[key]))).entries:
            assert (await store.transact(Transaction([(key, entry.revision)]))).is_applied
        assert await read_values(store) == expected


@pytest.mark.parametrize("repeat_count", [1, 10_000])
async def test_deleted_or_replaced_text_is_in_no_file(path, repeat_count):
    def list_files_with_text():
        return [each.name for each in path.parent.iterdir() if b"secret" in each.read_bytes()]

    async with open_journal(path) as store, open_journal(path) as other_store:
        puts = [(key, b"secret" * repeat_count) for key in (b"deleted", b"replaced")]
        await store.transact(Transaction(puts=puts))
        await other_store.reclaim_space()
        assert list_files_with_text() == [path.name]
        await store.transact(Transaction(puts=[(b"logged", b"secret")]))
        await store.transact(
            Transaction(puts=[(b"replaced", b"")], deletes=[b"deleted", b"logged"])
        )
        await store.reclaim_space()
        assert list_files_with_text() == []


def test_journal_that_fills_its_disk_can_still_delete(tmp_path):
    assert run_on_small_disk(tmp_path, FULL_DISK_SCRIPT) == ""


@expect_failure_if("takes_reserve", "K97: the reserve is free until the checkpoint uses it")
def test_sqlite_journal_deletes_on_a_disk_that_another_program_has_filled(tmp_path, takes_reserve):
    script = (EAGER_PROGRAM_SCRIPT if takes_reserve else "") + SHARED_DISK_SCRIPT
    assert run_on_small_disk(tmp_path, script) == ""


@pytest.mark.parametrize("free_bytes", [1 << 20, 20 << 20])
async def test_small_updates_get_a_bounded_part_of_the_reserved_space(
    tmp_path, monkeypatch, free_bytes
):
    async def count_writes(*, is_quota_exempt):
        for count in range(1000):
            puts = [(os.urandom(8), bytes(1000))]
            try:
                await store.transact(Transaction(puts=puts, is_quota_exempt=is_quota_exempt))
            except StoreFullError:
                return count
        pytest.fail("the database grows without a limit")

    usage = shutil.disk_usage(tmp_path)._replace(total=QUOTA_BYTES, free=free_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    store = await SqliteStore.open(tmp_path / "journal.db", QUOTA_BYTES)
    try:
        assert await count_writes(is_quota_exempt=False) < 10
        assert (await count_writes(is_quota_exempt=True) > 50) == (free_bytes > 8 << 20)
    finally:
        await store.close()


def test_embedded_object_store_deletes_after_it_has_filled_the_disk(tmp_path):
    assert run_on_small_disk(tmp_path, FULL_OBJECT_STORE_SCRIPT) == ""


@expect_failure_if("is_disk_lost", "K8: SQLite has one copy")
async def test_completion_outlasts_a_restart_on_sqlite(tmp_path, is_disk_lost):
    async with open_store_with_sessions(tmp_path) as store:
        outcome = await finish_request(create_journal(store), 0, COMPLETION)
    if is_disk_lost:
        shutil.rmtree(tmp_path)
        tmp_path.mkdir()
    async with open_store_with_sessions(tmp_path) as store:
        await archive_outcomes(store)
        assert await create_journal(store).read_outcome(outcome.info.request_id, "acme")
