"""Deletion of outcomes after their retention. It puts nothing, so a full store allows it."""

import asyncio
import math
from collections.abc import Sequence
from typing import NamedTuple

from hearthline.journal.batches import (
    ExpiryBatch,
    find_first_batch,
    get_batch_key,
    parse_batch_number,
)
from hearthline.journal.generation import predates_restore
from hearthline.journal.queue import Put, format_time_key
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import KeyRange, Store, Transaction, select_prefix
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import encode_value

_TEXT_PAGE_SIZE = 16
"""A text can have megabytes."""


class ExpiryBound(NamedTuple):
    journal_time_s: float
    """Values that committed before this have expired."""
    max_batch_revision: float = math.inf
    margin_s: float = 0.0
    """Of the present retention. New turns rely on it, also if a batch stored a shorter one."""


async def expire_batches(store: Store, bound: ExpiryBound) -> None:
    """Delete the outcomes and claims of the oldest batches, up to the first that is not due."""
    entry, _ = await find_first_batch(store, keys.EXPIRY_BATCH)
    while entry and entry.revision <= bound.max_batch_revision:
        batch = decode_entry(entry, ExpiryBatch) or ExpiryBatch([], -math.inf)
        margin_s = batch.margin_s and max(batch.margin_s, bound.margin_s)
        if batch.created_journal_s > bound.journal_time_s - margin_s:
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


def encode_expiry(expiring_keys: Sequence[bytes], due_journal_s: float, name: str) -> Put:
    """Return the put that has `expiring_keys` deleted at `due_journal_s`. `name` must be unique."""
    key = format_time_key(keys.TEXT_EXPIRY, math.ceil(due_journal_s), name)
    return key, encode_value(expiring_keys)


async def expire_texts(store: Store, journal_time_s: float) -> None:
    """Delete the texts of `store: false` requests that are due, which uncovers their tombstones."""
    end = format_time_key(keys.TEXT_EXPIRY, math.floor(journal_time_s) + 1)
    async for page in read_pages(store, KeyRange(keys.TEXT_EXPIRY, end, PAGE_SIZE)):
        deletes = [
            Transaction(deletes=[e.key, *(decode_entry(e, list[bytes]) or ())], is_bulk=True)
            for e in page
        ]
        await asyncio.gather(*map(store.transact, deletes))


async def drop_restored_texts(store: Store) -> None:
    """Delete the `store: false` texts of a backup, whose deliveries may have been lost.

    Their IDs sort before the later ones, so this ends at the first page without any.
    """
    while True:
        reads: list[bytes | KeyRange] = [select_prefix(keys.TEXT, _TEXT_PAGE_SIZE), keys.GENERATION]
        result = await store.transact(Transaction(reads=reads, is_bulk=True))
        texts = [each for each in result.entries if each.key != keys.GENERATION]
        if not (deletes := [each.key for each in texts if predates_restore(each, result)]):
            return
        await store.transact(Transaction(deletes=deletes, is_bulk=True))
