"""The consecutively numbered batches in which usage is exported and outcomes expire.

Batches are deleted oldest first, so those of each kind are one interval of numbers. No read spans
that interval, for the reason given in `scans.py`.
"""

import zlib
from collections.abc import Sequence
from typing import Any

from hearthline.billing.usage import UsageRecord
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, KeyRange, Store, Transaction, select_prefix
from hearthline.store.scans import read_pages
from hearthline.store.values import Stored, encode_value

WINDOW_SIZE = 256
"""The most batch numbers that one search reads or one transaction deletes."""
CHECKSUM_MODULUS = 10**6

_REPAIR_PAGE_SIZE = 32


class BatchPosition(Stored, frozen=True):
    number: int
    checksum: int = 0
    """Of all earlier batches, so it differs after a restore of the journal."""
    cluster_id: int = 0
    """Of the store when the previous batch was written."""


class UsageBatch(Stored, frozen=True):
    records: list[UsageRecord]
    checksum: int = 0
    cluster_id: int = 0
    """Like `checksum`, that of the batch's `BatchPosition`."""


class ExpiryBatch(Stored, frozen=True):
    expiring_keys: list[bytes]
    created_journal_s: float
    """No outcome of the batch committed later."""
    bucket_keys: Sequence[bytes] = ()
    """The claim buckets that were written with the batch."""
    margin_s: float = 0.0
    """Added to the retention, if an outcome of the batch has a `history`."""


_POSITION_TYPES: Any = BatchPosition | int
_USAGE_BATCH_TYPES: Any = UsageBatch | list[UsageRecord]


def get_batch_key(prefix: bytes, batch_number: int) -> bytes:
    return b"%b%016d" % (prefix, batch_number)


def parse_batch_number(entry: Entry) -> int:
    return int(entry.key.rpartition(b"/")[2])


def decode_position(entry: Entry | None) -> BatchPosition | None:
    """Decode the `NEXT_BATCH` key. Return None if it is corrupt."""
    value = decode_entry(entry, _POSITION_TYPES) if entry else 0
    return BatchPosition(value) if isinstance(value, int) else value


def decode_usage_batch(entry: Entry) -> UsageBatch | None:
    value = decode_entry(entry, _USAGE_BATCH_TYPES)
    return UsageBatch(value) if isinstance(value, list) else value


def encode_usage_batch(
    position: BatchPosition, records: list[UsageRecord], cluster_id: int
) -> list[tuple[bytes, bytes]]:
    """Return the puts of the batch and of the position after it."""
    key = get_batch_key(keys.USAGE_BATCH, position.number)
    value = encode_value(UsageBatch(records, position.checksum, position.cluster_id))
    checksum = 1 + zlib.crc32(value) % (CHECKSUM_MODULUS - 1)
    next_position = BatchPosition(position.number + 1, checksum, cluster_id)
    return [(key, value), (keys.NEXT_BATCH, encode_value(next_position))]


async def read_next_position(store: Store) -> BatchPosition:
    """Return the position of the next batch. Repair it first if it is corrupt."""
    while True:
        result = await store.transact(Transaction(reads=[keys.NEXT_BATCH]))
        if position := decode_position(result.find_entry(keys.NEXT_BATCH)):
            return position
        number = 0
        for prefix in (keys.EXPIRY_BATCH, keys.USAGE_BATCH):
            later = select_prefix(prefix, _REPAIR_PAGE_SIZE, get_batch_key(prefix, number - 1))
            async for page in read_pages(store, later):
                number = parse_batch_number(page[-1]) + 1 if page else number
        conditions = [(keys.NEXT_BATCH, result.entries[0].revision)]
        puts = [(keys.NEXT_BATCH, encode_value(number))]
        await store.transact(Transaction(conditions, puts, is_quota_exempt=True))


async def find_first_batch(store: Store, prefix: bytes) -> tuple[Entry | None, int]:
    """Return the oldest batch of `prefix`, and a later number that was next to be written.

    This is an exponential search from the newest batch. No batch below `low` exists, which
    concurrent deletes keep true.
    """
    end = (await read_next_position(store)).number
    low, high, step = 0, end, WINDOW_SIZE
    while high - low > WINDOW_SIZE:
        number = max(high - step, (low + high) // 2)
        if await read_batches(store, prefix, number, 1, limit=1):
            high, step = number, 2 * step
        else:
            low = number + 1
    for number in range(low, end, WINDOW_SIZE):
        count = min(WINDOW_SIZE, end - number)
        if entries := await read_batches(store, prefix, number, count, limit=1):
            return entries[0], end
    return None, end


async def read_batches(
    store: Store, prefix: bytes, first_number: int, count: int, limit: int
) -> Sequence[Entry]:
    start, end = (get_batch_key(prefix, number) for number in (first_number, first_number + count))
    read = Transaction(reads=[KeyRange(start, end, limit)], is_bulk=True)
    return (await store.transact(read)).entries
