"""Open bugs of the journal's storage."""

import asyncio
import contextlib
import sys

import pytest

from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.sqlite.store import SqliteStore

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K27: a paused router holds SQLite's write lock"
)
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
