"""What is particular to one SQLite file that several processes share."""

import asyncio
import contextlib
import sqlite3
import stat
import sys

import pytest

from hearthline.config import ConfigError
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.sqlite.store import SqliteStore
from tests.support.expected_failures import expect_failure

INCREMENT_SCRIPT = """
import asyncio, contextlib, pathlib, sys
from hearthline.store.sqlite.store import SqliteStore
from hearthline.store.interface import StoreUnavailableError, Transaction

async def increment_counter():
    store = await SqliteStore.open(pathlib.Path(sys.argv[1]), 1 << 30)
    count = revision = 0
    while True:
        put = (b"count", b"%d" % (count + 1))
        transaction = Transaction([(b"count", revision)], [put], (), [b"count"], [b"count"])
        with contextlib.suppress(StoreUnavailableError):
            result = await store.transact(transaction)
            count, revision = int(result.entries[0].value), result.entries[0].revision
            if result.is_applied:
                print(count, flush=True)
        await asyncio.sleep(0.002)

asyncio.run(increment_counter())
"""
PAUSED_WRITER_SCRIPT = """
import asyncio, pathlib, signal, sys
from hearthline.store.sqlite.store import SqliteStore
from hearthline.store.interface import Transaction

def pause_process(*arguments):
    print(flush=True)
    signal.raise_signal(signal.SIGSTOP)  # Unlike a signal to the process, it stops this thread now.

async def write_key():
    store = await SqliteStore.open(pathlib.Path(sys.argv[1]), 1 << 30)
    store._apply_transaction = pause_process
    await store.transact(Transaction(puts=[(b"key", b"")]))

asyncio.run(write_key())
"""


async def test_killed_processes_neither_repeat_nor_lose_an_increment(tmp_path):
    path = tmp_path / "journal.db"

    async def read_increments():
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", INCREMENT_SCRIPT, path, stdout=asyncio.subprocess.PIPE
        )
        try:
            return [int(await process.stdout.readline()) for _ in range(20)]
        finally:
            process.kill()
            await process.communicate()

    outputs = await asyncio.gather(*(read_increments() for _ in range(3)))
    counts = [count for output in outputs for count in output]
    store = await SqliteStore.open(path, 1 << 30)
    result = await store.transact(Transaction(reads=[b"count"]))
    await store.close()
    assert int(result.entries[0].value) >= max(counts) >= len(set(counts)) == 60
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


async def test_held_write_lock_fails_writes_only_while_it_is_held(tmp_path):
    store = await SqliteStore.open(tmp_path / "journal.db", 1 << 30)
    write = Transaction(puts=[(b"key", b"value")])
    with contextlib.closing(sqlite3.connect(tmp_path / "journal.db")) as other:
        other.execute("BEGIN IMMEDIATE")
        assert (await store.transact(Transaction(reads=[b"key"]))).entries == []
        with pytest.raises(StoreUnavailableError):
            await store.transact(write)
    assert (await store.transact(write)).is_applied
    await store.close()


async def test_file_that_is_not_a_database_is_a_config_error(tmp_path):
    (tmp_path / "notes.txt").write_text("not a database, " * 100)
    with pytest.raises(ConfigError, match=r"notes\.txt: file is not a database"):
        await SqliteStore.open(tmp_path / "notes.txt", 1 << 30)


@expect_failure("K27: a paused router holds SQLite's write lock")
async def test_router_that_is_paused_in_a_commit_blocks_no_other(tmp_path):
    store, results = await SqliteStore.open(path := tmp_path / "journal.db", 1 << 30), []
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", PAUSED_WRITER_SCRIPT, path, stdout=asyncio.subprocess.PIPE
    )
    try:
        await process.stdout.readexactly(1)
        for _ in range(3):
            with contextlib.suppress(StoreUnavailableError):
                results.append(await store.transact(Transaction(puts=[(b"other", b"")])))
    finally:
        process.kill()
        await process.communicate()
        await store.close()
    assert results
