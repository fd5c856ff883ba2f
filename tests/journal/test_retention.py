"""Scans and archiving at sizes where one read must not span a whole prefix."""

import itertools
import random
from types import SimpleNamespace

import pytest

from hearthline.billing.bills import Bill
from hearthline.journal.clock import JournalClock
from hearthline.journal.config import JournalConfig
from hearthline.journal.expiry import expire_texts
from hearthline.journal.outcomes import encode_outcome
from hearthline.journal.records import Record
from hearthline.journal.stores import open_store
from hearthline.protocol.request_ids import format_request_id
from hearthline.store import keys
from hearthline.store.interface import KeyRange, Transaction, select_prefix
from hearthline.store.values import encode_value
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.receipts import UNSTORED_RECEIPT, send_receipt
from tests.support.records import (
    NOW,
    RETENTION_S,
    build_ending,
    build_work,
    create_journal,
    finish_request,
    read_usage,
)
from tests.support.retention import run_maintenance
from tests.support.simulator import MemoryStore


class ObservedStore:
    """Records the most keys that one range has spanned, counting deleted keys as etcd does."""

    def __init__(self, store):
        self.visited_counts = []
        self.get_status, self.call_before_batch = store.get_status, store.call_before_batch
        self._store = store
        self._keys = set()

    async def transact(self, transaction):
        self._keys.update(key for key, _ in transaction.puts)
        for read in transaction.reads:
            if isinstance(read, KeyRange):
                visited_count = sum(read.start <= key < read.end for key in self._keys)
                self.visited_counts.append(visited_count)
        return await self._store.transact(transaction)

    async def put_all(self, puts):
        for start in range(0, len(puts), 2000):
            await self.transact(Transaction(puts=puts[start : start + 2000]))

    async def count_keys(self, prefix):
        scan = Transaction(reads=[select_prefix(prefix, 10**6)])
        return len((await self._store.transact(scan)).entries)


@pytest.fixture
async def store(tmp_path):
    store = await open_store(JournalConfig(sqlite_path=tmp_path / "journal.db"))
    yield ObservedStore(store)
    await store.close()


def build_request_ids():
    """Return three minutes of IDs, and some from other clocks and another metro name."""
    rng = random.Random(1)
    origins = [("denver", NOW - index * 0.03) for index in range(6000)]
    origins += [("denver", NOW - 86_400), ("denver", NOW + 600), ("austin", NOW), ("tulsa", NOW)]
    return [format_request_id(*origin, rng.randbytes(16), "acme") for origin in origins]


@pytest.mark.parametrize("now", [NOW, NOW - 100, 0.0])
async def test_scan_yields_each_record_once_whatever_the_clock(store, now):
    request_ids, value = build_request_ids(), encode_value(Record("a", 1, None))
    await store.put_all([(keys.RECORD + name.encode(), value) for name in request_ids])
    pages = create_journal(store).scan_records("denver", now)
    assert sorted([r.request_id async for page in pages for r in page]) == sorted(request_ids)
    if now == NOW:
        assert max(store.visited_counts) < 300


async def test_backlog_is_archived_with_short_reads(store):
    request_ids, puts = build_request_ids()[:6000], []
    for index, request_id in enumerate(request_ids):
        outcome, summary = build_ending(build_work(request_id))
        puts += encode_outcome(outcome, Bill(summary, 0.0), RETENTION_S, index / 30)
    await store.put_all(puts)
    await run_maintenance(store, 200)
    assert max(store.visited_counts) < 300
    assert sorted(each.request_id for each in (await read_usage(store))[0]) == sorted(request_ids)
    await run_maintenance(store, 400)
    for prefix in (keys.OUTCOME, keys.BILL, keys.QUEUE, keys.ARCHIVED):
        assert await store.count_keys(prefix) == 0


async def test_only_an_older_text_expires_by_the_time_of_a_space_alarm():
    """Time in which a full store refused the clock's writes ages only what is older."""
    store = await MemoryStore.open(database := MemoryDatabase(0), 1 << 30)
    await store.transact(Transaction(puts=[(keys.SESSION + b"a", b"")]))
    journal, runtime = create_journal(store), SimpleNamespace(get_time=itertools.count().__next__)
    clock = JournalClock(store, journal.state, runtime)

    async def deliver_text(request_id):
        await finish_request(journal, build_work(request_id, is_stored=False))
        await send_receipt(journal, request_id, UNSTORED_RECEIPT)

    await deliver_text("older")
    await clock.advance_time()
    database.is_quota_hard, database.quota_bytes = True, 1
    for _ in range(100):
        await clock.advance_time()
    database.quota_bytes = 1 << 30
    await deliver_text("newer")
    await expire_texts(store, await clock.read_expiry_time())
    outcomes = [await journal.read_outcome(each, "acme") for each in ("older", "newer")]
    assert [outcome.is_deleted for outcome in outcomes] == [True, False]
