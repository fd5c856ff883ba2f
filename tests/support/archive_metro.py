"""One metro's journal and archive in memory, with calls that can fail."""

import asyncio
import copy
import itertools
import math
import random

import pytest
from msgspec.structs import replace

from hearthline.archive import janitor
from hearthline.archive.archive import Archive
from hearthline.archive.usage import UsageExport
from hearthline.billing.usage import BillingCondition, Delivery, PayableWork
from hearthline.journal.archive_position import read_journal_view
from hearthline.journal.archiver import Archiver
from hearthline.journal.clock import ClockReading, ExpiryTime
from hearthline.journal.expiry import expire_texts, remove_archived_outcomes
from hearthline.journal.generation import encode_generation
from hearthline.journal.records import Outcome
from hearthline.journal.requests import OwnershipLostError, RequestJournal
from hearthline.journal.state import JournalState
from hearthline.ledger.records import format_month, sum_labels
from hearthline.ledger.store import LedgerStore
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.simulator.database import MemoryDatabase
from hearthline.testbed.simulator.objects import MemoryObjectStore, ObjectDatabase
from tests.support.records import NOW, RECORD, RETENTION, build_ending, build_id, build_work

OUTAGES = (StoreUnavailableError, ObjectStoreUnavailableError)
TOKEN_COUNT = 100


class Client(MemoryObjectStore):
    """One process's connection to both stores. A call can fail before, or after, it is applied."""

    def __init__(self, metro, fault_probability=0.0, database=None):
        super().__init__(metro.objects)
        self._metro, self._fault_probability, self._database = metro, fault_probability, database

    def call_before_batch(self, callback, max_delay_s):
        callback()

    async def transact(self, transaction):
        def apply():
            return (self._database or self._metro.database).apply_transaction(transaction)

        return await self._call_store(apply, StoreUnavailableError)

    async def get_status(self):
        return self._metro.database.get_status()

    async def _run_call(self, operation, path, apply):
        return await self._call_store(apply, ObjectStoreUnavailableError)

    async def _call_store(self, apply, error_type):
        rng = self._metro.rng
        for _ in range(rng.choice([1, 1, 3, 30])):
            await asyncio.sleep(0)
        if rng.random() >= self._fault_probability:
            return apply()
        self._metro.late_calls += rng.choice([[], [apply], [apply]])
        if rng.random() < 0.5:
            self._metro.apply_late_calls()
        raise error_type("injected")


class Metro:
    def __init__(self, seed=0):
        self.rng, self.late_calls = random.Random(seed), []
        self.wall_time, self.time_s = NOW, 0.0
        self.objects = ObjectDatabase(lambda: self.wall_time)
        self.runtime = Runtime(get_wall_time=lambda: self.wall_time)
        self.client = Client(self)
        self.journal = self.create_journal(self.client)
        self._counter = itertools.count()
        self._cluster_ids = itertools.count(1)
        self.recover_journal(None, is_restored=False)

    def create_journal(self, client):
        return RequestJournal(client, client, JournalState(), RETENTION, self.runtime.get_wall_time)

    def create_archiver(self, *arguments):
        client = Client(self, *arguments)
        return Archiver("denver", self.runtime, client, client, RETENTION)

    def apply_late_calls(self):
        while self.late_calls:
            self.late_calls.pop()()

    def advance_time(self, duration_s):
        self.wall_time, self.time_s = self.wall_time + duration_s, self.time_s + duration_s
        self.journal.state.time_s = self.time_s
        put = keys.CLOCK, encode_value(ClockReading(self.time_s))
        self.database.apply_transaction(Transaction(puts=[put]))

    def back_up_journal(self):
        return copy.deepcopy(self.database), self.time_s

    def recover_journal(self, backup, *, is_restored=True):
        """Restore `backup`, or with None bootstrap an empty journal."""
        self.database, self.time_s = copy.deepcopy(backup) or (MemoryDatabase(1 << 30), 0.0)
        self.database.cluster_id = cluster_id = next(self._cluster_ids)
        generation = encode_generation(cluster_id, is_restored=is_restored and bool(backup))
        self.database.apply_transaction(Transaction(puts=[generation, (keys.SESSION + b"a", b"")]))
        self.advance_time(0)

    async def start_request(self, **fields):
        index = round(1000 * (self.wall_time - NOW)) + next(self._counter) % 1000
        work = build_work(build_id(index))
        work = replace(work, info=replace(work.info, **fields))
        return work, await self.journal.create_request(work, RECORD)

    async def finish_request(self, work, current, **fields):
        """Its text is not compressed, so that a search of the stores finds it."""
        outcome, summary = build_ending(work, f"text of {work.info.request_id}")
        total = replace(summary.total, completion_tokens=TOKEN_COUNT)
        summary = replace(summary, total=total, condition=BillingCondition.CALL)
        payable_work = PayableWork("denver", 0, 0, TOKEN_COUNT)
        summary = replace(summary, ordered_tokens=0, max_tokens=TOKEN_COUNT, work=payable_work)
        await self.journal.finalize_request(current, replace(outcome, **fields), summary)
        return work.info.request_id

    async def add_outcome(self, conversation_state=b"", **fields):
        return await self.finish_request(
            *await self.start_request(**fields), conversation_state=conversation_state
        )

    async def deliver_tokens(self, request_id, token_count, *, is_unstored=False):
        deliveries = {request_id: Delivery({1: token_count}, is_complete=is_unstored)}
        unstored_ids = [request_id] if is_unstored else []
        await self.journal.append_deliveries(deliveries, unstored_ids, str(next(self._counter)))

    async def delete_request(self, request_id):
        await self.journal.erase_request(request_id, await self.read_outcome(request_id))

    async def read_outcome(self, request_id):
        return await self.journal.read_request(request_id, "acme")

    async def read_result(self, request_id):
        outcome = await self.read_outcome(request_id)
        if not isinstance(outcome, Outcome):
            return "running" if outcome else "request_expired"
        if outcome.failure or outcome.is_deleted:
            return outcome.failure.code if outcome.failure else "request_deleted"
        assert outcome.events == [f"text of {request_id}"]
        return "completed"

    async def end_orphans(self):
        async for page in self.journal.scan_records("denver", self.wall_time):
            for orphan in page:
                with pytest.raises(OwnershipLostError):
                    claimed = await self.journal.claim_request(orphan, "a")
                    await self.journal.read_claimed_work(claimed, self.wall_time)

    async def clean_stores(self, client):
        await expire_texts(client, ExpiryTime(self.time_s))
        await remove_archived_outcomes(client, client, ExpiryTime(self.time_s))
        view, archive = await read_journal_view(client), Archive(client, "denver")
        await janitor.delete_expired_segments(archive, view.convert_to_archive_time(view.time_s))
        await archive.repair_index()
        # As if the wall clock were far ahead, which must drop no erasure.
        await janitor.erase_deleted_outcomes(archive, "denver", math.inf, self.journal.has_request)

    async def run_maintenance(self, *durations_s):
        for duration_s in durations_s:
            self.advance_time(duration_s)
            await self.create_archiver().archive_outcomes()
            await self.clean_stores(self.client)

    async def read_usage(self):
        reader = await UsageExport(Archive(self.client, "denver"), "1").open_reader(None)
        records = []
        while reader.has_more:
            records += await reader.read_records()
        assert not reader.damaged_entry_count
        return records

    async def count_paid_tokens(self):
        store = LedgerStore(self.client, "denver", self.runtime.generate_secret)
        await store.merge_deltas()
        months = [await store.read_month(format_month(each)) for each in {0.0, NOW}]
        return sum(sum_labels(c, "completion_tokens") for m in months for c in m.gpus.values())

    def has_text(self, request_id):
        values = [each.data for each in self.objects.objects.values()]
        values += [each.value for each in self.database.entries.values()]
        return any(f"text of {request_id}".encode() in value for value in values)

    def list_request_keys(self):
        prefixes = keys.OUTCOME, keys.TEXT, keys.BILL, keys.QUEUE, keys.ARCHIVED, keys.TEXT_EXPIRY
        return [key for key in self.database.entries if key.startswith(prefixes)]
