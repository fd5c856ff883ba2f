"""Deletion of archived outcomes and unstored texts. It puts nothing, so a full disk allows it."""

import asyncio
import math
from collections.abc import Sequence

from hearthline.journal.archive_position import read_journal_view
from hearthline.journal.clock import ExpiryTime
from hearthline.journal.epochs import end_older_epochs
from hearthline.journal.generation import predates_restore
from hearthline.journal.queue import BULK_KEY_COUNT, Put, format_time_key, parse_time_s
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    TARGET_JOURNAL_BYTES,
    Entry,
    KeyRange,
    Store,
    Transaction,
    select_prefix,
)
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import Stored, encode_value

EARLY_REMOVAL_S = 90.0
"""How much sooner archived outcomes leave a journal that exceeds `TARGET_JOURNAL_BYTES`."""

_LARGE_PAGE_SIZE = 16
"""The page size for values of up to megabytes."""


class ExpiringKeys(Stored, frozen=True):
    keys: list[bytes]
    due_journal_s: float


def get_archived_key(entry_number: int) -> bytes:
    return b"%b%016d" % (keys.ARCHIVED, entry_number)


async def remove_archived_outcomes(store: Store, time: ExpiryTime) -> None:
    """Delete the outcomes of the oldest indexed log entries, up to the first that is not due."""
    view = await read_journal_view(store)
    if not (view.position and view.is_current):
        return
    advance_s = EARLY_REMOVAL_S * ((await store.get_status()).used_bytes > TARGET_JOURNAL_BYTES)
    indexed = KeyRange(keys.ARCHIVED, get_archived_key(view.position.indexed_number), 1)
    while entries := (await store.transact(Transaction(reads=[indexed], is_bulk=True))).entries:
        expiring = decode_entry(entries[0], ExpiringKeys) or ExpiringKeys([], 0.0)
        if not time.is_due(expiring.due_journal_s - advance_s, entries[0].revision):
            return
        if not await end_older_epochs(store, entries[0].revision, time.unwritten_s):
            return
        await _delete_keys(store, entries[0], expiring.keys)


def encode_expiry(expiring_keys: Sequence[bytes], due_journal_s: float, name: str) -> Put:
    """Return the put that has `expiring_keys` deleted at `due_journal_s`. `name` must be unique."""
    key = format_time_key(keys.TEXT_EXPIRY, math.ceil(due_journal_s), name)
    return key, encode_value(expiring_keys)


async def expire_texts(store: Store, time: ExpiryTime) -> None:
    """Delete the texts of `store: false` requests that are due, which uncovers their tombstones."""
    end = format_time_key(keys.TEXT_EXPIRY, math.floor(time.latest_s) + 1)
    async for page in read_pages(store, KeyRange(keys.TEXT_EXPIRY, end, PAGE_SIZE)):
        await asyncio.gather(
            *(
                _delete_keys(store, entry, decode_entry(entry, list[bytes]) or ())
                for entry in page
                if time.is_due(parse_time_s(entry), entry.revision)
            )
        )


async def drop_restored_texts(store: Store) -> None:
    """Delete the `store: false` texts of a backup, whose deliveries may have been lost.

    Their IDs sort before the later ones, so this ends at the first page without any.
    """
    while True:
        reads: list[bytes | KeyRange] = [
            select_prefix(keys.TEXT, _LARGE_PAGE_SIZE),
            keys.GENERATION,
        ]
        result = await store.transact(Transaction(reads=reads, is_bulk=True))
        texts = [each for each in result.entries if each.key != keys.GENERATION]
        if not (deletes := [each.key for each in texts if predates_restore(each, result)]):
            return
        await store.transact(Transaction(deletes=deletes, is_bulk=True))


async def _delete_keys(store: Store, holder: Entry, listed_keys: Sequence[bytes]) -> None:
    """Delete `listed_keys`, and then the `holder` of that list."""
    deletes = [*listed_keys, holder.key]
    for index in range(0, len(deletes), BULK_KEY_COUNT):
        page = deletes[index : index + BULK_KEY_COUNT]
        await store.transact(Transaction(deletes=page, is_bulk=True))
