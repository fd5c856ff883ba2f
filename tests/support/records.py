"""Requests for tests of the journal's record logic, on SQLite."""

import contextlib

from hearthline.journal import keys
from hearthline.journal.config import JournalConfig
from hearthline.journal.records import Mode, Outcome, Prompt, Record, RequestInfo, UsageRecord, Work
from hearthline.journal.store import Transaction, select_prefix
from hearthline.journal.stores import open_store

RECORD = Record("a", 1, "home-1")
RECEIPTS = select_prefix(keys.RECEIPT, 250)


@contextlib.asynccontextmanager
async def open_store_with_sessions(directory):
    store = await open_store(JournalConfig(sqlite_path=directory / "journal.db"))
    await store.transact(Transaction(puts=[(keys.SESSION + name, b"") for name in (b"a", b"b")]))
    yield store
    await store.close()


def build_work(request_id="r1", idempotency_hash=b""):
    info = RequestInfo(
        request_id, "acme", "m", 100.0, 800, Mode.STREAMING, idempotency_hash=idempotency_hash
    )
    return Work(info, Prompt(b"the prompt", 3, []))


def build_ending(work, text="answer", finished_at=200.0):
    info = work.info
    usage = UsageRecord(info.request_id, "acme", "m", "home-1", finished_at, "completed", 3, 1)
    return Outcome(info, 1, "home-1", finished_at, events=[text]), usage


async def list_keys(store, prefix):
    result = await store.transact(Transaction(reads=[select_prefix(prefix, 1000)]))
    return [entry.key for entry in result.entries]


async def finish_request(journal, work, finished_at=200.0):
    current = await journal.create(work, RECORD, b"body")
    await journal.finalize(current, *build_ending(work, finished_at=finished_at))
