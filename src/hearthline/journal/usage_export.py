"""Reading and deleting usage batches, by cursors that are valid in only one history of a journal.

After a restore or a new bootstrap, the batch numbers repeat with other records. So a caller passes
the journal ID, which is the store's cluster ID, with its cursor. In format 2 the cursor also has a
checksum of the batches before it, which protects a caller that passes none.
"""

import asyncio
import contextlib
from typing import NamedTuple

from hearthline.billing.usage import UsageRecord
from hearthline.journal.batches import (
    CHECKSUM_MODULUS,
    WINDOW_SIZE,
    BatchPosition,
    ExpiryBatch,
    decode_position,
    decode_usage_batch,
    find_first_batch,
    get_batch_key,
    parse_batch_number,
    read_batches,
)
from hearthline.journal.clock import MAX_STEP_S, decode_reading
from hearthline.journal.generation import is_restored
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Result, Store, StoreFullError, Transaction
from hearthline.store.values import CorruptValueError, encode_value

_AGE_SAMPLE_SIZE = 16
_FORMAT_2_CURSOR_OFFSET = 10**15
"""A lower cursor is a batch number of format 1. Cursors stay below 2**53 for JSON parsers."""


class CursorDeletedError(Exception):
    """The records at the cursor were acknowledged and deleted."""


class CursorMismatchError(Exception):
    """The cursor is not a position in this history of the journal."""


class UsageBacklog(NamedTuple):
    """The batches that are not deleted: `start_number` up to, but not including, `end_number`."""

    start_number: int
    end_number: int
    oldest_finished_at: float | None


class UsageReader:
    """Reads consecutive batches, a few at a time."""

    def __init__(self, store: Store, number: int, journal_id: str) -> None:
        self.journal_id = journal_id
        self.has_more = True
        self.corrupt_batch_count = 0
        self.was_restored = False
        """After `read_cursor`: whether no usage has been acknowledged since a restore."""
        self._cluster_ids: set[int] = set()
        self._store = store
        self._number = number

    @classmethod
    async def open(cls, store: Store, cursor: int | None, journal_id: str = "") -> "UsageReader":
        """Start at `cursor`, or with None at the oldest batch."""
        if cursor is None:
            result = await _read_position(store, 0, journal_id)
            number = (await read_usage_backlog(store)).start_number
        else:
            number, result = await _validate_cursor(store, cursor, journal_id)
        return cls(store, number, _format_journal_id(result))

    async def read_records(self, batch_count: int = 8) -> list[UsageRecord]:
        store, count, records = self._store, batch_count, []
        entries = await read_batches(store, keys.USAGE_BATCH, self._number, count, count)
        if entries and parse_batch_number(entries[0]) != self._number:
            raise _describe_deleted_batch(self._number)
        for entry in entries:
            await asyncio.sleep(0)  # Lets streams proceed between two decodings.
            if batch := decode_usage_batch(entry):
                records += batch.records
                self._cluster_ids.add(batch.cluster_id)
            else:
                self.corrupt_batch_count += 1
                copy = keys.CORRUPT + entry.key, entry.value
                await store.transact(Transaction(puts=[copy], is_quota_exempt=True))
        self._number += len(entries)
        self.has_more = len(entries) == count
        return records

    async def read_cursor(self) -> int:
        """Return the cursor that follows the records read so far."""
        result = await _read_position(self._store, self._number, self.journal_id)
        if exported_id := _find_exported_cluster(result):
            self.was_restored = exported_id != result.cluster_id
        elif is_restored(result):
            self.was_restored = True
        else:
            self.was_restored = not self._cluster_ids <= {0, result.cluster_id}
        checksum = _find_checksum(result, self._number)
        if not checksum:
            return self._number
        return _FORMAT_2_CURSOR_OFFSET + self._number * CHECKSUM_MODULUS + checksum


async def read_usage_backlog(store: Store) -> UsageBacklog:
    entry, end_number = await find_first_batch(store, keys.USAGE_BATCH)
    if not entry:
        return UsageBacklog(end_number, end_number, None)
    batch = decode_usage_batch(entry)
    finished_at = min((r.finished_at for r in batch.records), default=None) if batch else None
    return UsageBacklog(parse_batch_number(entry), end_number, finished_at)


async def read_backlog_age_s(store: Store, backlog: UsageBacklog, wall_time: float) -> float:
    """Return how long the first batch has been exportable. Its records can be older, or absent."""
    if backlog.start_number == backlog.end_number:
        return 0.0
    key = get_batch_key(keys.EXPIRY_BATCH, backlog.start_number)
    result = await store.transact(Transaction(reads=[keys.CLOCK, key]))
    clock, entry = decode_reading(result.find_entry(keys.CLOCK)), result.find_entry(key)
    expiry = decode_entry(entry, ExpiryBatch) if entry else None
    if clock and expiry:
        return max(0.0, clock.time_s - expiry.created_journal_s + MAX_STEP_S)
    if backlog.oldest_finished_at is not None:
        return wall_time - backlog.oldest_finished_at
    entries = await read_batches(
        store, keys.USAGE_BATCH, backlog.start_number, WINDOW_SIZE, _AGE_SAMPLE_SIZE
    )
    batches = filter(None, map(decode_usage_batch, entries))
    return max((wall_time - r.finished_at for each in batches for r in each.records), default=0.0)


async def discard_usage(store: Store, cursor: int, journal_id: str = "") -> None:
    """Delete the usage records before `cursor`, which the caller has stored elsewhere."""
    try:
        end_number, result = await _validate_cursor(store, cursor, journal_id)
    except CursorDeletedError:
        return
    conditions = [(keys.GENERATION, result.get_revision(keys.GENERATION))]
    numbers = range((await read_usage_backlog(store)).start_number, end_number)
    for index in range(0, len(numbers), WINDOW_SIZE):
        window = numbers[index : index + WINDOW_SIZE]
        deletes = [get_batch_key(keys.USAGE_BATCH, number) for number in window]
        await store.transact(Transaction(conditions, deletes=deletes, is_bulk=True))
    if _find_exported_cluster(result) != result.cluster_id:
        puts = [(keys.EXPORTED_CLUSTER, encode_value(result.cluster_id))]
        with contextlib.suppress(StoreFullError):
            await store.transact(Transaction(conditions, puts, is_quota_exempt=True))


def parse_cursor(cursor: int) -> BatchPosition:
    if cursor < _FORMAT_2_CURSOR_OFFSET:
        return BatchPosition(cursor)
    return BatchPosition(*divmod(cursor - _FORMAT_2_CURSOR_OFFSET, CHECKSUM_MODULUS))


async def _validate_cursor(store: Store, cursor: int, journal_id: str) -> tuple[int, Result]:
    """Return the batch number of `cursor`, and the result of `_read_position`."""
    position = parse_cursor(cursor)
    result = await _read_position(store, position.number, journal_id)
    if _find_checksum(result, position.number) not in (position.checksum, None):
        raise CursorMismatchError(
            f"cursor {cursor} follows other records than this journal's batch {position.number}"
        )
    return position.number, result


async def _read_position(store: Store, number: int, journal_id: str) -> Result:
    batch_key = get_batch_key(keys.USAGE_BATCH, number)
    reads = [batch_key, keys.NEXT_BATCH, keys.GENERATION, keys.EXPORTED_CLUSTER]
    result = await store.transact(Transaction(reads=reads, is_bulk=True))
    if journal_id not in ("", current_id := _format_journal_id(result)):
        raise CursorMismatchError(
            f"journal_id is {journal_id}, but a restore or a bootstrap changed it to {current_id}"
        )
    return result


def _format_journal_id(result: Result) -> str:
    return f"{result.cluster_id:x}"


def _find_exported_cluster(result: Result) -> int | None:
    entry = result.find_entry(keys.EXPORTED_CLUSTER)
    return decode_entry(entry, int) if entry else None


def _find_checksum(result: Result, number: int) -> int | None:
    """Return the checksum at the position `number`, or None if its batch is corrupt."""
    if entry := result.find_entry(get_batch_key(keys.USAGE_BATCH, number)):
        batch = decode_usage_batch(entry)
        return batch.checksum if batch else None
    end = decode_position(result.find_entry(keys.NEXT_BATCH))
    if not end:
        raise CorruptValueError("the batch counter is corrupt and is being repaired")
    if number < end.number:
        raise _describe_deleted_batch(number)
    if number > end.number:
        raise CursorMismatchError(
            f"cursor is at batch {number}, but this journal ends at {end.number}"
        )
    return end.checksum


def _describe_deleted_batch(number: int) -> CursorDeletedError:
    return CursorDeletedError(
        f"cursor is at batch {number}, whose records were acknowledged and deleted; "
        "is another exporter running?"
    )
