"""Open bugs of the journal's storage."""

import asyncio
import contextlib
import sys

import openai
import pytest

from hearthline.router.api.responses.conversations import MAX_SOURCE_COUNT
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.sqlite.store import SqliteStore
from tests.support.sdk import MODEL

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K34: a later turn's snapshot keeps a deleted turn"
)
def test_deleted_turn_does_not_reach_the_engine_again(create_cluster):
    with create_cluster(node_count=1, router_count=1).create_client() as client:

        def add_turn(text, previous_id):
            fields = {"input": text, "previous_response_id": previous_id, "max_output_tokens": 16}
            headers = {"Hearthline-Deadline-Ms": "60000"}
            return client.responses.create(model=MODEL, extra_headers=headers, **fields)

        first = last = add_turn("secret " * 1000, None)
        for _ in range(MAX_SOURCE_COUNT + 1):
            last = add_turn("next", last.id)
        client.responses.delete(first.id)
        with contextlib.suppress(openai.BadRequestError):
            assert add_turn("next", last.id).usage.input_tokens < first.usage.input_tokens
