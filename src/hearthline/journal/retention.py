"""What follows an outcome: its usage is exported, and its text expires.

Receipts commit in no useful key order, so they are moved into consecutively numbered batches. A
batch number is then an export cursor that neither skips nor repeats a record. Every step is a
compare-and-swap, so it is safe for several routers to run it at once. Sealing a batch also moves
its outcomes into packs, which expire with it.

Batches are deleted oldest first, so those of each kind are one interval of numbers. No read spans
that interval, for the reason given in `scans.py`.
"""

from collections.abc import Sequence
from typing import NamedTuple

from hearthline.journal import keys
from hearthline.journal.packs import Packing, get_pack_key, plan_packing
from hearthline.journal.records import Receipt, Stored, UsageRecord, decode_value, encode_value
from hearthline.journal.scans import select_after
from hearthline.journal.store import ABSENT, Entry, KeyRange, Store, Transaction

_WINDOW_SIZE = 256
"""The most batch numbers that one search reads or one transaction deletes."""


class ExpiryBatch(Stored, frozen=True):
    last_finished_at: float
    expiring_keys: list[bytes]


class UsageBacklog(NamedTuple):
    """The batches that are not discarded: `start_cursor` up to, but not including, `end_cursor`."""

    start_cursor: int
    end_cursor: int
    oldest_finished_at: float | None


async def seal_receipts(store: Store, key_range: KeyRange, *, should_pack: bool = True) -> None:
    """Move each page of the receipts in `key_range` into a new batch, until a conflict."""
    # Each page is read with the counter, so an unchanged counter proves that it is still there.
    result = await store.transact(Transaction(reads=[keys.NEXT_BATCH, key_range]))
    while True:
        entries = list(result.entries)
        counter = entries.pop(0) if entries and entries[0].key == keys.NEXT_BATCH else None
        if not entries:
            return
        next_reads: list[bytes | KeyRange] = []
        if len(entries) == key_range.limit:
            entries = _drop_last_pack(entries) or entries
            next_reads = [keys.NEXT_BATCH, select_after(key_range, entries[-1].key)]
        number = decode_value(counter.value, int) if counter else 0
        receipts = [decode_value(entry.value, Receipt) for entry in entries]
        packing = await plan_packing(store, receipts) if should_pack else Packing()
        counter_condition = keys.NEXT_BATCH, counter.revision if counter else ABSENT
        counter_put = keys.NEXT_BATCH, encode_value(number + 1)
        result = await store.transact(
            Transaction(
                conditions=[counter_condition, *packing.outcome_revisions],
                puts=[counter_put, *encode_batch(number, receipts, packing), *packing.puts],
                deletes=[entry.key for entry in entries]
                + [key for key, _ in packing.outcome_revisions],
                reads=next_reads,
                is_quota_exempt=True,
                is_bulk=True,
            )
        )


def encode_batch(
    number: int, receipts: Sequence[Receipt], packing: Packing
) -> list[tuple[bytes, bytes]]:
    """Return the key and value of the usage batch, then those of the expiry batch."""
    outcome_keys = (keys.OUTCOME + receipt.usage.request_id.encode() for receipt in receipts)
    packed_keys = dict(packing.outcome_revisions)
    expiry = ExpiryBatch(
        max(receipt.usage.finished_at for receipt in receipts),
        [key for key, _ in packing.puts]
        + [key for key in outcome_keys if key not in packed_keys]
        + [keys.IDEMPOTENCY + r.idempotency_hash for r in receipts if r.idempotency_hash],
    )
    return [
        (_get_key(keys.USAGE_BATCH, number), encode_value([r.usage for r in receipts])),
        (_get_key(keys.EXPIRY_BATCH, number), encode_value(expiry)),
    ]


async def expire_batches(store: Store, finished_before: float) -> None:
    """Delete the outcomes of the oldest batches, up to the first that has a later outcome.

    This puts nothing, so it also works on a full store.
    """
    entry, _ = await _find_first_batch(store, keys.EXPIRY_BATCH)
    while entry:
        batch = decode_value(entry.value, ExpiryBatch)
        if batch.last_finished_at >= finished_before:
            return
        result = await store.transact(
            Transaction(
                conditions=[(entry.key, entry.revision)],
                deletes=[entry.key, *batch.expiring_keys],
                reads=[_get_key(keys.EXPIRY_BATCH, _parse_number(entry) + 1)],
                is_bulk=True,
            )
        )
        entry = next(iter(result.entries), None)


async def read_usage(store: Store, cursor: int, batch_limit: int) -> tuple[list[UsageRecord], int]:
    """Return the records of `batch_limit` batch numbers from `cursor` on, and the next cursor."""
    entries = await _read_batches(store, keys.USAGE_BATCH, cursor, batch_limit, batch_limit)
    records = [usage for e in entries for usage in decode_value(e.value, list[UsageRecord])]
    return records, _parse_number(entries[-1]) + 1 if entries else cursor


async def read_usage_backlog(store: Store) -> UsageBacklog:
    entry, end_cursor = await _find_first_batch(store, keys.USAGE_BATCH)
    if not entry:
        return UsageBacklog(end_cursor, end_cursor, None)
    finished_at = min(r.finished_at for r in decode_value(entry.value, list[UsageRecord]))
    return UsageBacklog(_parse_number(entry), end_cursor, finished_at)


async def discard_usage(store: Store, cursor: int) -> None:
    """Delete the usage records before `cursor`, which the caller has stored elsewhere."""
    backlog = await read_usage_backlog(store)
    numbers = range(backlog.start_cursor, min(cursor, backlog.end_cursor))
    for index in range(0, len(numbers), _WINDOW_SIZE):
        window = numbers[index : index + _WINDOW_SIZE]
        await store.transact(Transaction(deletes=[_get_key(keys.USAGE_BATCH, n) for n in window]))


def _drop_last_pack(receipts: Sequence[Entry]) -> list[Entry]:
    """Leave out the receipts of the last pack in a full page, because it may have more."""
    pack_keys = [get_pack_key(e.key.removeprefix(keys.RECEIPT).decode()) for e in receipts]
    return list(receipts[: pack_keys.index(pack_keys[-1])])


async def _find_first_batch(store: Store, prefix: bytes) -> tuple[Entry | None, int]:
    """Return the oldest batch of `prefix`, and a later number that was next to be sealed.

    This is an exponential search from the newest batch. No batch below `low` exists, which
    concurrent deletes keep true.
    """
    counters = (await store.transact(Transaction(reads=[keys.NEXT_BATCH]))).entries
    end = decode_value(counters[0].value, int) if counters else 0
    low, high, step = 0, end, _WINDOW_SIZE
    while high - low > _WINDOW_SIZE:
        number = max(high - step, (low + high) // 2)
        if await _read_batches(store, prefix, number, 1, limit=1):
            high, step = number, 2 * step
        else:
            low = number + 1
    for number in range(low, end, _WINDOW_SIZE):
        count = min(_WINDOW_SIZE, end - number)
        if entries := await _read_batches(store, prefix, number, count, limit=1):
            return entries[0], end
    return None, end


async def _read_batches(
    store: Store, prefix: bytes, first_number: int, count: int, limit: int
) -> Sequence[Entry]:
    page = KeyRange(_get_key(prefix, first_number), _get_key(prefix, first_number + count), limit)
    return (await store.transact(Transaction(reads=[page]))).entries


def _get_key(prefix: bytes, batch_number: int) -> bytes:
    return b"%b%016d" % (prefix, batch_number)


def _parse_number(entry: Entry) -> int:
    return int(entry.key.rpartition(b"/")[2])
