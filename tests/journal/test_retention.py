"""Scans, batches and expiry at sizes where one read must not span a whole prefix."""

import asyncio
import random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.billing.usage import UsageRecord
from hearthline.journal.batches import ExpiryBatch, get_batch_key
from hearthline.journal.config import JournalConfig
from hearthline.journal.expiry import ExpiryBound, expire_batches
from hearthline.journal.records import HISTORY_MARGIN_FRACTION, Record
from hearthline.journal.state import JournalState
from hearthline.journal.stores import open_store
from hearthline.journal.usage_export import (
    UsageReader,
    discard_usage,
    read_usage_backlog,
)
from hearthline.protocol.request_ids import format_request_id
from hearthline.router.maintenance import JournalMaintenance
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import KeyRange, Transaction, select_prefix
from hearthline.store.values import encode_value
from tests.support.records import (
    NOW,
    RECORD,
    RETENTION_S,
    batch_usage,
    build_ending,
    build_work,
    create_journal,
    open_store_with_sessions,
    set_journal_time,
)
from tests.support.retention import sample_backlog_age_s


class ObservedStore:
    """Records the most keys that one range has spanned, counting deleted keys as etcd does."""

    def __init__(self, store):
        self.max_visited_count = 0
        self._store = store
        self._keys = set()

    async def transact(self, transaction):
        self._keys.update(key for key, _ in transaction.puts)
        for read in transaction.reads:
            if isinstance(read, KeyRange):
                visited_count = sum(read.start <= key < read.end for key in self._keys)
                self.max_visited_count = max(self.max_visited_count, visited_count)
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


async def put_batches(store, numbers):
    """Batch `n` has one outcome, which finished at time `n`."""
    puts = [(keys.NEXT_BATCH, encode_value(numbers.stop))]
    for number in numbers:
        usage = [UsageRecord(f"r{number}", "acme", "m", None, number, "completed")]
        expiry = ExpiryBatch([keys.OUTCOME + b"r%d" % number], number + 0.5)
        puts.append((get_batch_key(keys.USAGE_BATCH, number), encode_value(usage)))
        puts.append((get_batch_key(keys.EXPIRY_BATCH, number), encode_value(expiry)))
        puts.append((keys.OUTCOME + b"r%d" % number, b""))
    await store.put_all(puts)


@pytest.mark.parametrize("now", [NOW, NOW - 100, 0.0])
async def test_scan_yields_each_record_once_whatever_the_clock(store, now):
    request_ids, value = build_request_ids(), encode_value(Record("a", 1, None))
    await store.put_all([(keys.RECORD + name.encode(), value) for name in request_ids])
    pages = create_journal(store).scan_records("denver", now)
    assert sorted([r.request_id async for page in pages for r in page]) == sorted(request_ids)
    if now == NOW:
        assert store.max_visited_count < 300


@pytest.mark.parametrize("batch_count", [0, 1, 255, 256, 257, 513, 3000])
@pytest.mark.parametrize("start_cursor", [0, 10**9])
async def test_backlog_is_found_with_short_reads(store, start_cursor, batch_count):
    end_cursor = start_cursor + batch_count
    await put_batches(store, range(start_cursor, end_cursor))
    oldest_finished_at = start_cursor if batch_count else None
    backlog = await read_usage_backlog(store)
    assert backlog == (start_cursor, end_cursor, oldest_finished_at)

    cursor = start_cursor + batch_count * 2 // 3
    await discard_usage(store, cursor)
    assert (await read_usage_backlog(store)).start_number == cursor
    assert await store.count_keys(keys.USAGE_BATCH) == end_cursor - cursor
    records = await (await UsageReader.open(store, cursor)).read_records()
    assert [usage.finished_at for usage in records] == list(range(cursor, end_cursor)[:8])
    assert store.max_visited_count <= 256


async def test_competing_routers_expire_only_what_is_due(store):
    await put_batches(store, range(5000, 7000))
    await asyncio.gather(*(expire_batches(store, ExpiryBound(at)) for at in (5100, 5300, 5300)))
    await expire_batches(store, ExpiryBound(5300))
    assert await store.count_keys(keys.OUTCOME) == 1700
    assert await store.count_keys(keys.EXPIRY_BATCH) == 1700
    assert store.max_visited_count <= 256


@pytest.mark.parametrize(("history", "expected_counts"), [(b"", [0, 0]), (b"input", [1, 0])])
async def test_history_outlasts_the_turns_that_need_it(tmp_path, history, expected_counts):
    async with open_store_with_sessions(tmp_path) as store:
        journal, work = create_journal(store), build_work()
        outcome, usage = build_ending(work)
        await journal.finalize_request(
            await journal.create_request(work, RECORD, b""),
            replace(outcome, history=history),
            usage,
        )
        await batch_usage(store)
        counts = []
        for offset_s in (0, 10):
            age_s = HISTORY_MARGIN_FRACTION * RETENTION_S + offset_s
            await set_journal_time(store, RETENTION_S + age_s)
            await batch_usage(store)
            await expire_batches(store, ExpiryBound(age_s))
            counts.append(bool(await journal.read_outcome("r1", "acme")))
    assert counts == expected_counts


async def test_history_gets_the_margin_of_a_raised_retention(tmp_path):
    async with open_store_with_sessions(tmp_path) as store:
        journal, work = create_journal(store), build_work()
        outcome, usage = build_ending(work)
        current = await journal.create_request(work, RECORD, b"")
        await journal.finalize_request(current, replace(outcome, history=b"[]"), usage)
        await batch_usage(store)
        for age_s, is_expected in ((RETENTION_S / 2, True), (2 * RETENTION_S, False)):
            await expire_batches(store, ExpiryBound(age_s, margin_s=RETENTION_S))
            assert bool(await journal.read_outcome("r1", "acme")) == is_expected


async def test_maintenance_applies_the_margin_of_its_present_retention(tmp_path):
    retention_s = 10 * RETENTION_S
    async with open_store_with_sessions(tmp_path) as store:
        journal, work = create_journal(store), build_work()
        outcome, usage = build_ending(work)
        current = await journal.create_request(work, RECORD, b"")
        await journal.finalize_request(current, replace(outcome, history=b"[]"), usage)
        await batch_usage(store)
        membership = Mock(journal_state=JournalState(), members={})
        for fraction, is_expected in ((0.5, True), (2, False)):
            await set_journal_time(store, retention_s * (1 + fraction * HISTORY_MARGIN_FRACTION))
            maintenance = JournalMaintenance(Runtime(), membership, Mock(), store, retention_s)
            await maintenance._expire_outcomes()
            assert bool(await journal.read_outcome("r1", "acme")) == is_expected


@pytest.mark.parametrize("is_first_empty", [False, True])
async def test_backlog_ages_from_the_creation_of_its_first_batch(tmp_path, is_first_empty):
    async with open_store_with_sessions(tmp_path) as store:
        journal = create_journal(store)
        for work in (build_work("r1"), build_work("r2")):
            outcome, usage = build_ending(work)
            current = await journal.create_request(work, RECORD, b"")
            await journal.finalize_request(current, outcome, usage)
            await batch_usage(store)
        if is_first_empty:
            key = get_batch_key(keys.USAGE_BATCH, 0)
            await store.transact(Transaction(puts=[(key, encode_value([]))]))
        wall_time = usage.total.finished_at + 10_000
        await set_journal_time(store, 30)
        assert await sample_backlog_age_s(store, wall_time) == 30
        await expire_batches(store, ExpiryBound(30))
        assert await sample_backlog_age_s(store, wall_time) == 10_000
