"""Deletion of archived outcomes and unstored texts. A full disk allows it."""

import asyncio
import contextlib
import math
from collections.abc import Sequence

from hearthline.archive.encoding import DamagedObjectError
from hearthline.archive.log import Log
from hearthline.archive.segments import Segment
from hearthline.journal.archive_position import read_journal_view
from hearthline.journal.clock import ExpiryTime
from hearthline.journal.epochs import end_older_epochs
from hearthline.journal.queue import BULK_KEY_COUNT, Put, StoredBill, format_time_key, parse_time_s
from hearthline.journal.space import ADMISSION_QUOTA_FRACTION
from hearthline.objects.interface import ObjectStore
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
    layout: list[tuple[str, list[int]]] = []
    """The name of each segment and the sizes of its records, in the order of `keys`."""

    @classmethod
    def from_segments(cls, segments: Sequence[Segment], due_journal_s: float) -> "ExpiringKeys":
        outcome_keys = [keys.OUTCOME + key.encode() for each in segments for key in each.sizes]
        layout = [(each.name, list(each.sizes.values())) for each in segments]
        return cls(outcome_keys, due_journal_s, layout)

    def list_segments(self) -> list[Segment]:
        request_ids = (each.removeprefix(keys.OUTCOME).decode() for each in self.keys)
        return [Segment(name, {next(request_ids): e for e in sizes}) for name, sizes in self.layout]


def get_archived_key(entry_number: int) -> bytes:
    return b"%b%016d" % (keys.ARCHIVED, entry_number)


async def remove_archived_outcomes(store: Store, objects: ObjectStore, time: ExpiryTime) -> None:
    """Delete the outcomes of the oldest indexed log entries, up to the first that is not due."""
    view = await read_journal_view(store)
    if not (view.position and view.is_current):
        return
    status = await store.get_status()
    advance_s = EARLY_REMOVAL_S * (status.used_bytes > TARGET_JOURNAL_BYTES)
    if status.used_bytes > ADMISSION_QUOTA_FRACTION * status.quota_bytes:
        advance_s = math.inf
    indexed = KeyRange(keys.ARCHIVED, get_archived_key(view.position.indexed_number), 1)
    while entries := (await store.transact(Transaction(reads=[indexed], is_bulk=True))).entries:
        if not (expiring := decode_entry(entries[0], ExpiringKeys)):
            number, segments = int(entries[0].key.removeprefix(keys.ARCHIVED)), []
            with contextlib.suppress(DamagedObjectError):
                segments = (
                    await Log(objects, view.position.archive_name).read_entry(number)
                ).segments
            expiring = ExpiringKeys.from_segments(segments, 0.0)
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
        due_entries = [each for each in page if time.is_due(parse_time_s(each), each.revision)]
        lists = [decode_entry(each, list[bytes]) for each in due_entries]
        await asyncio.gather(
            *(
                _delete_keys(store, e, names)
                for e, names in zip(due_entries, lists, strict=True)
                if names is not None
            )
        )
        if corrupt_keys := [
            e.key for e, names in zip(due_entries, lists, strict=True) if names is None
        ]:
            await _expire_unlisted_texts(store)
            await store.transact(Transaction(deletes=corrupt_keys, is_bulk=True))


async def _expire_unlisted_texts(store: Store) -> None:
    """Delete or schedule each text that no intact expiry lists.

    A bill stays open until its text is delivered or due, and an expiry precedes its closing.
    """
    unbilled_keys: dict[bytes, None] = {}
    async for page in read_pages(store, select_prefix(keys.TEXT, _LARGE_PAGE_SIZE)):
        bill_keys = [keys.BILL + each.key.removeprefix(keys.TEXT) for each in page]
        result = await store.transact(Transaction(reads=bill_keys, is_bulk=True))
        puts = []
        for entry, bill_key in zip(page, bill_keys, strict=True):
            if not (bill := result.find_entry(bill_key)):
                unbilled_keys[entry.key] = None
            elif stored := decode_entry(bill, StoredBill):
                name = entry.key.removeprefix(keys.TEXT).decode()
                puts.append(encode_expiry([entry.key], stored.bill.closes_journal_s, name))
        if puts:
            await store.transact(Transaction(puts=puts, is_quota_exempt=True, is_bulk=True))
    async for page in read_pages(store, select_prefix(keys.TEXT_EXPIRY, PAGE_SIZE)):
        for key in (key for each in page for key in decode_entry(each, list[bytes]) or ()):
            unbilled_keys.pop(key, None)
    await _delete_keys(store, None, list(unbilled_keys))


async def _delete_keys(store: Store, holder: Entry | None, listed_keys: Sequence[bytes]) -> None:
    """Delete `listed_keys`, and then the `holder` of that list."""
    deletes = [*listed_keys, holder.key] if holder else listed_keys
    for index in range(0, len(deletes), BULK_KEY_COUNT):
        page = deletes[index : index + BULK_KEY_COUNT]
        await store.transact(Transaction(deletes=page, is_bulk=True))
