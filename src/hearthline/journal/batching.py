"""Moves due usage into numbered batches, and claims into buckets.

A batch number is an export cursor that neither skips nor repeats a record. Each batch is one
compare-and-swap on the batch counter, so it is safe for several routers to run this at once.
"""

import itertools

from hearthline.journal.batches import (
    BatchPosition,
    ExpiryBatch,
    decode_position,
    encode_usage_batch,
    get_batch_key,
    read_next_position,
)
from hearthline.journal.claims import BucketPut, plan_bucket_puts
from hearthline.journal.clock import MAX_STEP_S, decode_reading
from hearthline.journal.queue import (
    BillPlan,
    find_queue_start,
    list_update_writes,
    plan_bill_update,
    read_queue_page,
)
from hearthline.journal.records import HISTORY_MARGIN_FRACTION
from hearthline.store import keys
from hearthline.store.interface import MAX_TRANSACTION_BYTES, Result, Store, Transaction
from hearthline.store.scans import PAGE_SIZE
from hearthline.store.values import encode_value

_MAX_BUCKET_BYTES = MAX_TRANSACTION_BYTES - (1 << 20)
"""The rest is for the usage records and the keys of one page."""


class UsageBatcher:
    def __init__(self, store: Store, retention_s: float) -> None:
        self._store = store
        self._retention_s = retention_s

    async def batch_usage(self) -> None:
        """Turn each page of the queue's due entries into a batch, until a conflict."""
        store, start_s = self._store, None
        while True:
            result = await store.transact(Transaction(reads=[keys.NEXT_BATCH, keys.CLOCK]))
            position = decode_position(result.find_entry(keys.NEXT_BATCH))
            clock = decode_reading(result.find_entry(keys.CLOCK))
            if not position or not clock:
                await read_next_position(store)
                return
            if start_s is None and (start_s := await find_queue_start(store, clock.time_s)) is None:
                return
            page = await read_queue_page(store, start_s, clock.time_s, PAGE_SIZE)
            plan = await plan_bill_update(store, page)
            write = await self._plan_batch(plan, position, result)
            if not (await store.transact(write)).is_applied or page.next_start_s is None:
                return
            start_s = page.next_start_s

    async def _plan_batch(
        self, plan: BillPlan, position: BatchPosition, read: Result
    ) -> Transaction:
        clock = await self._store.transact(Transaction(reads=[keys.CLOCK]))
        reading = decode_reading(clock.find_entry(keys.CLOCK))
        time_s, outcomes = reading.time_s if reading else 0.0, plan.new_outcomes
        hashes = [each.idempotency_hash for each in outcomes.values() if each.idempotency_hash]
        bucket_puts = await plan_bucket_puts(
            self._store, hashes, position.number, time_s, MAX_STEP_S + self._retention_s
        )
        bucket_puts = _select_fitting(bucket_puts, _MAX_BUCKET_BYTES)
        moved_keys = {keys.IDEMPOTENCY + h: None for put in bucket_puts for h in put.hashes}
        has_history = any(each.has_history for each in outcomes.values())
        expiry = ExpiryBatch(
            [keys.OUTCOME + each.encode() for each in outcomes]
            + [keys.TEXT + name.encode() for name, each in outcomes.items() if each.has_text_key]
            + [key for each in hashes if (key := keys.IDEMPOTENCY + each) not in moved_keys],
            time_s + MAX_STEP_S,
            [put.key for put in bucket_puts],
            HISTORY_MARGIN_FRACTION * self._retention_s if has_history else 0.0,
        )
        puts, deletes = list_update_writes(plan.update, str(position.number))
        return Transaction(
            conditions=[(keys.NEXT_BATCH, read.get_revision(keys.NEXT_BATCH))],
            puts=[
                *puts,
                *encode_usage_batch(position, plan.update.usage, read.cluster_id),
                (get_batch_key(keys.EXPIRY_BATCH, position.number), encode_value(expiry)),
                *((put.key, put.value) for put in bucket_puts),
            ],
            deletes=[*deletes, *moved_keys],
            is_quota_exempt=True,
            is_bulk=True,
        )


def _select_fitting(puts: list[BucketPut], max_bytes: int) -> list[BucketPut]:
    totals = itertools.accumulate(len(put.value) for put in puts)
    return [put for put, total_bytes in zip(puts, totals, strict=True) if total_bytes <= max_bytes]
