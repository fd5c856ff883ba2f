"""Completions that are billed only once a client asks for them.

A router that adopts a request cannot know whether its first owner acknowledged it or refused it.
It completes the request, and commits a `DeferredUsage` instead of a receipt. A query by ID or by
key proves that the request has a client, and writes the receipt. Otherwise the expiry writes one
without tokens. Both are a compare-and-swap on the same key, so there is exactly one receipt.

Batches expire in the order of their receipts, so such an outcome expires here and is never packed.
"""

import asyncio

from msgspec.structs import replace

from hearthline.journal import keys
from hearthline.journal.records import (
    DeferredUsage,
    Receipt,
    UsageRecord,
    decode_value,
    encode_value,
)
from hearthline.journal.scans import read_pages
from hearthline.journal.store import Entry, KeyRange, Store, Transaction

NEVER_FETCHED_STATUS = "never_fetched"


async def bill_deferred_usage(store: Store, request_id: str, now: float) -> bool:
    """Write the receipt unless it was written before. Return False if the outcome has expired."""
    key = keys.DEFERRED_USAGE + request_id.encode()
    entries = (await store.transact(Transaction(reads=[key]))).entries
    if entries and not (deferred := decode_value(entries[0].value, DeferredUsage)).is_billed:
        marker = key, encode_value(replace(deferred, is_billed=True))
        result = await store.transact(
            Transaction(
                [(key, entries[0].revision)],
                [marker, _encode_receipt(deferred.usage, now)],
                conflict_reads=[key],
                is_quota_exempt=True,
            )
        )
        return result.is_applied or bool(result.entries)
    return bool(entries)


async def expire_deferred_usage(
    store: Store, key_range: KeyRange, finished_before: float, now: float
) -> None:
    """Delete the outcomes of the `DeferredUsage` in `key_range` that are past their retention."""
    async for page in read_pages(store, key_range):
        await asyncio.gather(*(_expire_entry(store, entry, finished_before, now) for entry in page))


async def _expire_entry(store: Store, entry: Entry, finished_before: float, now: float) -> None:
    deferred = decode_value(entry.value, DeferredUsage)
    if deferred.usage.finished_at >= finished_before:
        return
    deletes = [entry.key, keys.OUTCOME + deferred.usage.request_id.encode()]
    if deferred.idempotency_hash:
        deletes.append(keys.IDEMPOTENCY + deferred.idempotency_hash)
    unbilled = replace(
        deferred.usage,
        status=NEVER_FETCHED_STATUS,
        prompt_tokens=0,
        completion_tokens=0,
        is_estimated=False,
    )
    puts = [] if deferred.is_billed else [_encode_receipt(unbilled, now)]
    conditions = [(entry.key, entry.revision)]
    await store.transact(Transaction(conditions, puts, deletes, is_quota_exempt=True, is_bulk=True))


def _encode_receipt(usage: UsageRecord, now: float) -> tuple[bytes, bytes]:
    """With the outcome's own time, the record could fall into a billing period that is closed."""
    receipt = Receipt(replace(usage, finished_at=now))
    return keys.RECEIPT + usage.request_id.encode(), encode_value(receipt)
