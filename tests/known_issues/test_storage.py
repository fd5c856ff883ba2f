"""Open bugs of the journal's storage."""

import asyncio
import contextlib
import functools
import sys

import openai
import pytest

from hearthline.journal import keys
from hearthline.journal.records import encode_value
from hearthline.journal.registry import Registry
from hearthline.journal.sqlite_store import SqliteStore
from hearthline.journal.store import StoreUnavailableError, Transaction
from hearthline.router.api.responses.conversations import MAX_SOURCE_COUNT
from hearthline.router.requests.interfaces import Submission
from hearthline.testbed.simulator import api
from tests.support import simulator
from tests.support.journal_simulation import delete_and_restore, fetch_result, run_script
from tests.support.sdk import MODEL
from tests.support.simulator import METRO, submit_request

PAUSED_WRITER_SCRIPT = """
import asyncio, os, pathlib, signal, sys
from hearthline.journal.sqlite_store import SqliteStore
from hearthline.journal.store import Transaction

def pause_process(*arguments):
    print(flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)

async def write_key():
    store = await SqliteStore.open(pathlib.Path(sys.argv[1]), 1 << 30)
    store._apply_transaction = pause_process
    await store.transact(Transaction(puts=[(b"key", b"")]))

asyncio.run(write_key())
"""


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K91: a restore undoes a delete whose router has restarted since",
)
def test_restore_does_not_undo_a_delete():
    assert delete_and_restore(should_restart=True) == "request_deleted"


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K18: format 1 ignores store: false")
def test_unstored_text_is_erased_in_format_1(monkeypatch):
    monkeypatch.setattr(api, "Submission", functools.partial(Submission, is_stored=False))
    cluster = simulator.create_cluster()
    registry = keys.FORMAT_1_REGISTRY, encode_value(Registry())
    cluster.journals[METRO].database.apply_transaction(Transaction(puts=[registry]))
    router_id, results = next(iter(cluster.routers)), []

    async def fetch_twice():
        request_id = (await submit_request(cluster, router_id)).request_id
        for delay_s in (55, 20):
            await asyncio.sleep(delay_s)
            results.append(await fetch_result(cluster, router_id, request_id))

    run_script(cluster, fetch_twice)
    assert results == ["completed", "request_deleted"]
