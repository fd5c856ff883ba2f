"""Format 1's deferred usage, which routers of release 0.6.0 share with this one during an upgrade.

An undelivered completion has a `DeferredUsage` instead of a `PendingUsage`. Its first delivery
writes the usage record, and otherwise its expiry writes one for the part that a closed stream had
received. Both are a compare-and-swap on the same key, so there is exactly one record.

So has a failure with an `OpenBill`. Its `usage` is only what receipts have shown, and the end of a
stream counts as its delivery.

A `store: false` outcome has no tombstone in format 1. It stays out of packs, and is deleted whole.
"""

import asyncio
import math
from collections.abc import Sequence

from msgspec.structs import replace

from hearthline.journal.batches import get_batch_key
from hearthline.journal.batching import TEXT_RETENTION_S
from hearthline.journal.clock import MAX_STEP_S
from hearthline.journal.deliveries import raise_open_bill, reduce_usage
from hearthline.journal.expiry import ExpiryBound
from hearthline.journal.records import (
    NEVER_FETCHED_STATUS,
    OpenBill,
    Outcome,
    PendingUsage,
    Receipt,
    RequestInfo,
    UsageRecord,
)
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, Store, Transaction, select_prefix
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import Stored, encode_value


class DeferredUsage(Stored, frozen=True):
    usage: UsageRecord
    idempotency_hash: bytes = b""
    is_billed: bool = False
    written_journal_s: float | None = None
    """None if release 0.6.0 wrote the value."""
    received_usage: UsageRecord | None = None
    """The part of `usage` that a closed stream received. Release 0.6.0 ignores it."""
    open_bill: OpenBill | None = None
    """A copy of the outcome's, which a delete by release 0.7.0 or earlier drops."""


async def read_deferred_usage(store: Store, request_id: str) -> DeferredUsage | None:
    key = keys.FORMAT_1_DEFERRED_USAGE + request_id.encode()
    entry = (await store.transact(Transaction(reads=[key]))).find_entry(key)
    return decode_entry(entry, DeferredUsage) if entry else None


def schedule_deletion(info: RequestInfo, time_s: float) -> list[tuple[bytes, bytes]]:
    """Return the puts that accompany a delivery at the journal time `time_s`."""
    if info.is_stored:
        return []
    due_s = math.ceil(time_s + MAX_STEP_S + SESSION_TIMEOUT_S + TEXT_RETENTION_S)
    name = info.request_id.encode()
    key = b"%b/%b" % (get_batch_key(keys.TEXT_EXPIRY, due_s), name)
    return [(key, encode_value([keys.OUTCOME + name]))]


async def bill_deferred_usage(
    store: Store, request_id: str, now: float, puts: Sequence[tuple[bytes, bytes]] = ()
) -> bool:
    """Write the usage record unless it was written before. Return False if it has expired."""
    key = keys.FORMAT_1_DEFERRED_USAGE + request_id.encode()
    entry = (await store.transact(Transaction(reads=[key]))).find_entry(key)
    deferred = decode_entry(entry, DeferredUsage) if entry else None
    if entry and deferred and not deferred.is_billed:
        marker = key, encode_value(replace(deferred, is_billed=True))
        result = await store.transact(
            Transaction(
                [(key, entry.revision)],
                [marker, _encode_pending_usage(deferred.usage, now), *puts],
                conflict_reads=[key],
                is_quota_exempt=True,
            )
        )
        return result.is_applied or bool(result.entries)
    return bool(entry)


async def record_partial_delivery(store: Store, outcome: Outcome, receipt: Receipt) -> None:
    """Raise `DeferredUsage.received_usage` to what `receipt` shows."""
    key = keys.FORMAT_1_DEFERRED_USAGE + outcome.info.request_id.encode()
    while entry := (await store.transact(Transaction(reads=[key]))).find_entry(key):
        deferred = decode_entry(entry, DeferredUsage)
        if not deferred or deferred.is_billed:
            return
        if outcome.open_bill:
            usage = raise_open_bill(outcome, receipt)
            deferred = replace(deferred, usage=usage or deferred.usage)
        else:
            usage = reduce_usage(deferred.usage, outcome, receipt)
        previous = deferred.received_usage
        if not usage or (previous and _count_tokens(usage) <= _count_tokens(previous)):
            return
        puts = [(key, encode_value(replace(deferred, received_usage=usage)))]
        write = Transaction([(key, entry.revision)], puts, is_quota_exempt=True)
        if (await store.transact(write)).is_applied:
            return


async def expire_deferred_usage(store: Store, bound: ExpiryBound, now: float) -> None:
    async for page in read_pages(store, select_prefix(keys.FORMAT_1_DEFERRED_USAGE, PAGE_SIZE)):
        await asyncio.gather(*(_expire_entry(store, entry, bound, now) for entry in page))


async def _expire_entry(store: Store, entry: Entry, bound: ExpiryBound, now: float) -> None:
    deferred = decode_entry(entry, DeferredUsage)
    if not (deferred and bound.has_expired(deferred.written_journal_s, deferred.usage.finished_at)):
        return
    deletes = [entry.key, keys.OUTCOME + deferred.usage.request_id.encode()]
    if deferred.idempotency_hash:
        deletes.append(keys.IDEMPOTENCY + deferred.idempotency_hash)
    usage = deferred.received_usage or deferred.usage.clear_counts(NEVER_FETCHED_STATUS)
    puts = [] if deferred.is_billed else [_encode_pending_usage(usage, now)]
    conditions = [(entry.key, entry.revision)]
    await store.transact(Transaction(conditions, puts, deletes, is_quota_exempt=True, is_bulk=True))


def _count_tokens(usage: UsageRecord) -> int:
    return usage.prompt_tokens + usage.completion_tokens


def _encode_pending_usage(usage: UsageRecord, now: float) -> tuple[bytes, bytes]:
    pending = PendingUsage(replace(usage, finished_at=now))
    return keys.PENDING_USAGE + usage.request_id.encode(), encode_value(pending)
