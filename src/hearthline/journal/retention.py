"""What follows an outcome: its usage is exported, and its text expires.

Receipts commit in no useful key order, so they are moved into consecutively numbered batches. A
batch number is then an export cursor that neither skips nor repeats a record. Every step is a
compare-and-swap, so it is safe for several routers to run it at once.
"""

from collections.abc import Sequence
from typing import NamedTuple

from hearthline.journal import keys
from hearthline.journal.records import Receipt, Stored, UsageRecord, decode_value, encode_value
from hearthline.journal.store import ABSENT, Store, Transaction, select_prefix

BATCH_SIZE = 250
"""Larger transactions delay the commits of new requests."""

_DELETE_PAGE_SIZE = 100


class ExpiryBatch(Stored, frozen=True):
    last_finished_at: float
    expiring_keys: list[bytes]


class UsageBacklog(NamedTuple):
    """The batches that are not discarded: `start_cursor` up to, but not including, `end_cursor`."""

    start_cursor: int
    end_cursor: int
    oldest_finished_at: float | None


async def seal_batch(store: Store) -> bool:
    """Move up to `BATCH_SIZE` receipts into a new batch. Return whether more may be waiting."""
    page = select_prefix(keys.RECEIPT, BATCH_SIZE)
    entries = list((await store.transact(Transaction(reads=[keys.NEXT_BATCH, page]))).entries)
    counter = entries.pop(0) if entries and entries[0].key == keys.NEXT_BATCH else None
    if not entries:
        return False
    number = decode_value(counter.value, int) if counter else 0
    receipts = [decode_value(entry.value, Receipt) for entry in entries]
    await store.transact(
        Transaction(
            conditions=[(keys.NEXT_BATCH, counter.revision if counter else ABSENT)],
            puts=[(keys.NEXT_BATCH, encode_value(number + 1)), *encode_batch(number, receipts)],
            deletes=[entry.key for entry in entries],
        )
    )
    return len(entries) == BATCH_SIZE


def encode_batch(number: int, receipts: Sequence[Receipt]) -> list[tuple[bytes, bytes]]:
    """Return the key and value of the usage batch, then those of the expiry batch."""
    expiry = ExpiryBatch(
        max(receipt.usage.finished_at for receipt in receipts),
        [keys.OUTCOME + receipt.usage.request_id.encode() for receipt in receipts]
        + [keys.IDEMPOTENCY + r.idempotency_hash for r in receipts if r.idempotency_hash],
    )
    return [
        (_get_key(keys.USAGE_BATCH, number), encode_value([r.usage for r in receipts])),
        (_get_key(keys.EXPIRY_BATCH, number), encode_value(expiry)),
    ]


async def expire_batch(store: Store, finished_before: float) -> bool:
    """Delete the oldest batch's outcomes if all are old enough, and return whether they were.

    This puts nothing, so it also works on a full store.
    """
    result = await store.transact(Transaction(reads=[select_prefix(keys.EXPIRY_BATCH, 1)]))
    if not result.entries:
        return False
    (entry,) = result.entries
    batch = decode_value(entry.value, ExpiryBatch)
    if batch.last_finished_at >= finished_before:
        return False
    deletes = [entry.key, *batch.expiring_keys]
    await store.transact(Transaction([(entry.key, entry.revision)], deletes=deletes))
    return True


async def read_usage(store: Store, cursor: int, batch_limit: int) -> tuple[list[UsageRecord], int]:
    """Return the usage records from `cursor` on, and the cursor that follows them."""
    after = _get_key(keys.USAGE_BATCH, cursor - 1) if cursor else None
    page = select_prefix(keys.USAGE_BATCH, batch_limit, after)
    entries = (await store.transact(Transaction(reads=[page]))).entries
    records = [usage for e in entries for usage in decode_value(e.value, list[UsageRecord])]
    return records, int(entries[-1].key.removeprefix(keys.USAGE_BATCH)) + 1 if entries else cursor


async def read_usage_backlog(store: Store) -> UsageBacklog:
    reads = Transaction(reads=[keys.NEXT_BATCH, select_prefix(keys.USAGE_BATCH, 1)])
    entries = (await store.transact(reads)).entries
    end_cursor = decode_value(entries[0].value, int) if entries else 0
    if len(entries) < 2:
        return UsageBacklog(end_cursor, end_cursor, None)
    finished_at = min(r.finished_at for r in decode_value(entries[1].value, list[UsageRecord]))
    return UsageBacklog(int(entries[1].key.removeprefix(keys.USAGE_BATCH)), end_cursor, finished_at)


async def discard_usage(store: Store, cursor: int) -> None:
    """Delete the usage records before `cursor`, which the caller has stored elsewhere."""
    page = select_prefix(keys.USAGE_BATCH, _DELETE_PAGE_SIZE)
    end_key = _get_key(keys.USAGE_BATCH, cursor)
    while True:
        entries = (await store.transact(Transaction(reads=[page]))).entries
        exported_keys = [entry.key for entry in entries if entry.key < end_key]
        if not exported_keys:
            return
        await store.transact(Transaction(deletes=exported_keys))


def _get_key(prefix: bytes, batch_number: int) -> bytes:
    return b"%b%016d" % (prefix, batch_number)
