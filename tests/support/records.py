"""Requests for tests of the journal's record logic, on SQLite."""

import contextlib

from hearthline.billing.usage import BillingCondition, OutcomeSummary, UsageRecord
from hearthline.journal.archive_position import open_usage_export
from hearthline.journal.archiver import Archiver
from hearthline.journal.clock import ClockReading
from hearthline.journal.config import JournalConfig, Retention
from hearthline.journal.records import Mode, Outcome, Prompt, Record, RequestInfo, Work
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Member
from hearthline.journal.state import JournalState
from hearthline.journal.stores import open_store
from hearthline.protocol.request_ids import format_request_id
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import KeyRange, Transaction, select_prefix
from hearthline.store.values import encode_value
from hearthline.testbed.simulator.objects import MemoryObjectStore

RETENTION_S = 3600.0
RETENTION = Retention(RETENTION_S, 10 * RETENTION_S)
RECORD = Record("a", 1, "home-1")
NOW = 1_800_000_000.0


def build_id(index):
    """Request `index` is created that many milliseconds after `NOW`."""
    return format_request_id("denver", NOW + index / 1000, index.to_bytes(16), "acme")


class DelayingStore:
    """Lets a random number of other transactions go first."""

    def __init__(self, store, rng):
        self._store, self._rng, self.objects = store, rng, get_objects(store)
        self.get_status, self.call_before_batch = store.get_status, store.call_before_batch

    async def transact(self, transaction):
        for _ in range(self._rng.randrange(4)):
            await self._store.transact(Transaction())
        return await self._store.transact(transaction)


def get_objects(store):
    """Return the object store that belongs to the journal `store`."""
    return vars(store).setdefault("objects", MemoryObjectStore())


def create_journal(store):
    return RequestJournal(store, get_objects(store), JournalState(), RETENTION, lambda: NOW)


async def archive_outcomes(store):
    runtime = Runtime(get_wall_time=lambda: NOW)
    await Archiver("denver", runtime, store, get_objects(store), RETENTION).archive_outcomes()


async def set_journal_time(store, time_s, *journals):
    puts = [(keys.CLOCK, encode_value(ClockReading(time_s)))]
    await store.transact(Transaction(puts=puts, is_quota_exempt=True))
    for journal in journals:
        journal.state.time_s = time_s


async def read_usage(store, cursor=None):
    export, _ = await open_usage_export(store, get_objects(store))
    reader, records = await export.open_reader(cursor), []
    while reader.has_more:
        records += await reader.read_records()
    return records, reader.cursor


@contextlib.asynccontextmanager
async def open_store_with_sessions(directory):
    store = await open_store(JournalConfig(sqlite_path=directory / "journal.db"))
    member = encode_value(Member("router", ""))
    await store.transact(Transaction(puts=[(keys.SESSION + name, member) for name in (b"a", b"b")]))
    yield store
    await store.close()


def build_work(request_id="r1", idempotency_hash=b"", **fields):
    info = RequestInfo(
        request_id,
        "acme",
        "m",
        100.0,
        800,
        Mode.STREAMING,
        idempotency_hash=idempotency_hash,
        **fields,
    )
    return Work(info, Prompt(b"the prompt", 3, []))


def build_ending(work, text="answer", finished_at=200.0):
    """The request is billed in full without a delivery."""
    info = work.info
    usage = UsageRecord(info.request_id, "acme", "m", "home-1", finished_at, "completed", 3, 1)
    summary = OutcomeSummary(usage, 1, BillingCondition.NONE, ordered_tokens=1, max_tokens=1)
    return Outcome(info, 1, "home-1", finished_at, events=[text]), summary


async def list_keys(store, prefix):
    result = await store.transact(Transaction(reads=[select_prefix(prefix, 1000)]))
    return [entry.key for entry in result.entries]


async def finish_request(journal, work, finished_at=200.0):
    current = await journal.create_request(work, RECORD)
    await journal.finalize_request(current, *build_ending(work, finished_at=finished_at))


async def read_all_entries(store):
    return (await store.transact(Transaction(reads=[KeyRange(b"\0", b"\xff", 2000)]))).entries
