"""The scan of a database file that a real etcd has written."""

import asyncio
import os
import random
import struct
import zlib
from unittest import mock

import pytest

from hearthline.replica import database_file, snapshots
from hearthline.replica.database_file import find_damage
from hearthline.replica.database_scan import scan_member
from hearthline.replica.group import Group
from hearthline.store.etcd.maintenance import call_method, compact_history
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import Transaction
from tests.support.journal import BLOCK_BYTES, corrupt_value
from tests.support.replica_damage import store_value
from tests.support.waiting import wait_for_result

KEYS = [b"KEY/%03d" % index for index in range(200)]


async def write_random_history(group, store, rng):
    """Leave a tree of two levels, with overflow pages, deletions and a compaction."""
    for round_index in range(60):
        keys = rng.sample(KEYS, 12)
        puts = [(key, rng.randbytes(rng.choice((0, 20, 20, 200, 5000)))) for key in keys[:8]]
        write = Transaction(puts=puts, deletes=keys[8:])
        result = await wait_for_result(lambda write=write: store.transact(write))
        if round_index == 40:
            async with Group(group.config) as client:
                await compact_history(client.get_endpoint("a"), result.revision, 10)


def read_current_entries(file):
    """Return the key, revision and value of what etcd would serve."""
    tree, entries = database_file._Tree(file.fileno()), {}
    bucket = dict(tree.list_items(tree.read_page(tree.root_id)))[b"key"]
    for revision, record in tree.list_bucket(bucket):
        key = record[2 : 2 + record[1]]
        header = database_file._VALUE_HEADER.match(record, 2 + record[1])
        entries[key] = len(revision) == 17 and (header[1], record[header.end() :])
    return {key: entry for key, entry in entries.items() if entry and key.startswith(b"KEY/")}


def clear_free_pages(file, used_page_ids):
    """A damaged page ID can name an earlier copy of its page, which only a later revision shows."""
    for page_id in set(range(2, os.fstat(file.fileno()).st_size // BLOCK_BYTES)) - used_page_ids:
        if os.pread(file.fileno(), 8, page_id * BLOCK_BYTES) == struct.pack("=Q", page_id):
            os.pwrite(file.fileno(), bytes(8), page_id * BLOCK_BYTES)


async def test_flipped_bit_is_found_or_changes_no_entry(start_group, monkeypatch):
    (group, load), rng = await start_group(1), random.Random(0)
    await load.close()
    load.resume(store := await group.open_store())
    await write_random_history(group, store, rng)
    await load.wait_for_writes(100)
    group.kill("a")
    with (group.directory / "a/etcd/member/snap/db").open("r+b", buffering=0) as file:
        read_page, page_ids = database_file._Tree.read_page, set()
        with monkeypatch.context() as patch:
            patch.setattr(
                database_file._Tree, "read_page", lambda t, i: page_ids.add(i) or read_page(t, i)
            )
            assert not find_damage(file)
            expected, found_count = read_current_entries(file), 0
        assert len(expected) > 50
        clear_free_pages(file, page_ids)
        for _ in range(600):
            offset = rng.choice(sorted(page_ids)) * BLOCK_BYTES
            offset += rng.randrange(rng.choice((16, 100, 500, BLOCK_BYTES)))
            (byte,) = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), struct.pack("B", byte ^ 1 << rng.randrange(8)), offset)
            if find_damage(file):
                found_count += 1
            else:
                assert read_current_entries(file) == expected, offset
            os.pwrite(file.fileno(), struct.pack("B", byte), offset)
        assert found_count > 200
        file.truncate(max(page_ids) * BLOCK_BYTES)
        assert find_damage(file).structure_error


@pytest.mark.parametrize("is_other_key_stored", [False, True])
async def test_flipped_bit_in_the_key_of_a_deletion_is_found(start_group, is_other_key_stored):
    group, load = await start_group(1)
    puts = [(b"KEY/0", b"value"), *[(b"KEY/1", b"value")] * is_other_key_stored]
    for write in (Transaction(puts=puts), Transaction(deletes=[b"KEY/0"])):
        await wait_for_result(lambda write=write: load.store.transact(write))
    path, deletion = group.directory / "a/etcd/member/snap/db", b"t\x0a\x05KEY/0"
    await wait_for_result(lambda: deletion in path.read_bytes())
    await load.wait_for_writes(100)
    group.kill("a")
    path.write_bytes(path.read_bytes().replace(deletion, deletion[:-1] + b"1"))
    with path.open("rb") as file:
        assert find_damage(file)


async def test_damage_to_a_replaced_version_is_found(start_group):
    group, load = await start_group(1)
    value, path = await store_value(group, load, "a")
    await wait_for_result(lambda: load.store.transact(Transaction(puts=[(b"KEY", b"new value")])))
    await wait_for_result(lambda: b"new value" in path.read_bytes())
    await load.wait_for_writes(100)
    group.kill("a")
    corrupt_value(path, value)
    with path.open("rb") as file:
        damage = find_damage(file)
    assert (bool(damage), damage.first_key, damage.entries) == (True, b"KEY", {})


async def test_missing_revision_is_found(start_group, monkeypatch):
    group, load = await start_group(1)
    await store_value(group, load, "a")
    group.kill("a")
    list_bucket = database_file._Tree.list_bucket
    monkeypatch.setattr(
        database_file._Tree,
        "list_bucket",
        lambda *arguments: (e for e in list_bucket(*arguments) if e[0][:8] != (3).to_bytes(8)),
    )
    with (group.directory / "a/etcd/member/snap/db").open("rb") as file:
        assert "is missing" in find_damage(file).structure_error


async def test_only_keys_of_earlier_formats_need_no_checksum(start_group):
    group, load = await start_group(1)
    async with Group(group.config) as client:
        for key in (b"record/1", b"\0compacted-at", b"3:record/1", b"s:record/1", b"3zrecord/1"):
            parameters = {"key": key, "value": b"value"}
            await call_method(client.get_endpoint("a"), Method.PUT, parameters, object)
    _, path = await store_value(group, load, "a")  # Waits until the file has the earlier writes.
    group.kill("a")
    with path.open("rb") as file:
        assert find_damage(file).entries.keys() == {b"3:record/1", b"s:record/1", b"3zrecord/1"}


async def test_running_member_is_scanned_without_a_copy(start_group, monkeypatch):
    """Compactions free every page that the scan has yet to read, and later writes need pages."""
    (group, load), loop = await start_group(1, has_tls=True), asyncio.get_running_loop()
    list_bucket, save_snapshot = database_file._Tree.list_bucket, mock.AsyncMock()

    async def replace_values():
        for _ in range(3):
            write = Transaction(puts=[(key, os.urandom(5000)) for key in KEYS])
            result = await wait_for_result(lambda write=write: load.store.transact(write))
            await compact_history(client.get_endpoint("a"), result.revision, 10)

    def list_bucket_after_writes(*arguments):
        asyncio.run_coroutine_threadsafe(replace_values(), loop).result()
        return list_bucket(*arguments)

    monkeypatch.setattr(database_file._Tree, "list_bucket", list_bucket_after_writes)
    monkeypatch.setattr(snapshots, "save_snapshot", save_snapshot)
    async with Group(group.config) as client:
        await replace_values()
        assert not await scan_member(group.config, client.get_endpoint("a"))
    save_snapshot.assert_not_called()


async def test_hash_of_a_file_depends_only_on_its_entries_up_to_the_revision(start_group):
    (group, load), rng = await start_group(1), random.Random(0)
    await write_random_history(group, load.store, rng)
    await load.wait_for_writes(100)
    group.kill("a")
    with (path := group.directory / "a/etcd/member/snap/db").open("rb") as file:
        tree = database_file._Tree(file.fileno())
        items = list(tree.list_bucket(dict(tree.list_items(tree.read_page(tree.root_id)))[b"key"]))
    for revision in (int.from_bytes(key[:8]) for key, _ in [*rng.sample(items, 20), items[-1]]):
        data = b"".join(key + value for key, value in items if int.from_bytes(key[:8]) <= revision)
        assert database_file.compute_hash(path, b"", revision)[0] == zlib.crc32(data)
