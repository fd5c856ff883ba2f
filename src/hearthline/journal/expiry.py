"""Deletion of outcomes after their retention. It puts nothing, so a full store allows it."""

import asyncio
import math
from typing import NamedTuple

from hearthline.journal.batches import (
    ExpiryBatch,
    find_first_batch,
    get_batch_key,
    parse_batch_number,
)
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import KeyRange, Store, Transaction
from hearthline.store.scans import PAGE_SIZE, read_pages


class ExpiryBound(NamedTuple):
    journal_time_s: float
    """Values that committed before this have expired."""
    format_1_wall_time: float = -math.inf
    """The bound on `finished_at` for values of release 0.6.0, which have no journal time."""
    max_batch_revision: float = math.inf
    margin_s: float = 0.0
    """Of the present retention. New turns rely on it, also if a batch stored a shorter one."""

    def has_expired(self, journal_time_s: float | None, finished_at: float) -> bool:
        if journal_time_s is None:
            return finished_at < self.format_1_wall_time
        return journal_time_s <= self.journal_time_s


async def expire_batches(store: Store, bound: ExpiryBound) -> None:
    """Delete the outcomes and claims of the oldest batches, up to the first that is not due."""
    entry, _ = await find_first_batch(store, keys.EXPIRY_BATCH)
    while entry and entry.revision <= bound.max_batch_revision:
        batch = decode_entry(entry, ExpiryBatch) or ExpiryBatch(0.0, [], -math.inf)
        margin_s = batch.margin_s and max(batch.margin_s, bound.margin_s)
        batch_bound = bound._replace(journal_time_s=bound.journal_time_s - margin_s)
        if not batch_bound.has_expired(batch.created_journal_s, batch.last_finished_at):
            return
        # A bucket that still has the batch's revision holds no claim of a later batch.
        bucket_deletes = [
            Transaction([(key, entry.revision)], deletes=[key], is_bulk=True)
            for key in batch.bucket_keys
        ]
        await asyncio.gather(*map(store.transact, bucket_deletes))
        result = await store.transact(
            Transaction(
                conditions=[(entry.key, entry.revision)],
                deletes=[entry.key, *batch.expiring_keys],
                reads=[get_batch_key(keys.EXPIRY_BATCH, parse_batch_number(entry) + 1)],
                is_bulk=True,
            )
        )
        entry = next(iter(result.entries), None)


async def expire_texts(store: Store, journal_time_s: float) -> None:
    """Delete the texts of `store: false` requests that are due, which uncovers their tombstones."""
    end = get_batch_key(keys.TEXT_EXPIRY, math.floor(journal_time_s) + 1)
    async for page in read_pages(store, KeyRange(keys.TEXT_EXPIRY, end, PAGE_SIZE)):
        deletes = [
            Transaction(deletes=[e.key, *(decode_entry(e, list[bytes]) or ())], is_bulk=True)
            for e in page
        ]
        await asyncio.gather(*map(store.transact, deletes))
