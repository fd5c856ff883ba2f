"""Scans of the keys that end in a request ID, in slices of creation time.

etcd visits every key of a range whatever the limit, deleted keys too until the next compaction, and
commits nothing meanwhile. In a store of millions of keys, compactions are minutes and over 100,000
deleted records apart, so no read may span them all. See journal/retention.md.
"""

import asyncio
import itertools
import math
from collections.abc import AsyncIterator, Sequence

from hearthline.protocol.request_ids import format_id_prefix
from hearthline.store import keys
from hearthline.store.interface import Entry, KeyRange, Store, Transaction, select_prefix

PAGE_SIZE = 250
"""Larger transactions delay the commits of new requests."""

SLICE_DURATION_S = 8.0
_SLICE_COUNT = 24
"""Together, the slices span more than the longest time between two compactions."""
_SLOW_READ_S = 0.4
"""If a read takes this long anyway, visiting the deleted keys costs less than 23 more reads."""


def split_prefix(prefix: bytes, metro: str, now: float) -> list[KeyRange]:
    """Return disjoint ranges, newest first, that cover `prefix` whatever `metro` and `now` are."""
    times = (now - index * SLICE_DURATION_S for index in range(1, _SLICE_COUNT))
    bounds = [math.inf, *times, -math.inf]
    return [select_created(prefix, metro, start, end) for end, start in itertools.pairwise(bounds)]


def select_created(prefix: bytes, metro: str, start_at: float, end_at: float) -> KeyRange:
    """Return the keys of the requests created between two wall times, rounded down to seconds.

    An infinite time also takes in the IDs of other metro names on that side.
    """
    whole = select_prefix(prefix, PAGE_SIZE)

    def get_bound(at: float) -> bytes:
        if math.isinf(at):
            return whole.end if at > 0 else whole.start
        return prefix + format_id_prefix(metro, max(0, int(at))).encode()

    return KeyRange(get_bound(start_at), get_bound(end_at), PAGE_SIZE)


def select_after(page: KeyRange, key: bytes) -> KeyRange:
    return KeyRange(key + b"\0", page.end, page.limit)


async def has_any_request(store: Store) -> bool:
    """Return whether the store has a record or an outcome.

    Each read spans a whole prefix, so use this only on a nearly empty store.
    """
    reads = [select_prefix(prefix, 1) for prefix in (keys.RECORD, keys.OUTCOME)]
    return bool((await store.transact(Transaction(reads=reads, is_bulk=True))).entries)


async def read_pages(store: Store, key_range: KeyRange) -> AsyncIterator[Sequence[Entry]]:
    page: KeyRange | None = key_range
    while page:
        entries = (await store.transact(Transaction(reads=[page]))).entries
        page = select_after(page, entries[-1].key) if len(entries) == page.limit else None
        yield entries


async def read_slices(store: Store, slices: Sequence[KeyRange]) -> AsyncIterator[Sequence[Entry]]:
    """Read the result of `split_prefix`. A slow store gets the remaining slices as one range."""
    get_time, slow_count = asyncio.get_running_loop().time, 0
    for key_range in slices:
        # One slow read may be an election.
        if is_merged := slow_count >= 2:
            key_range = KeyRange(slices[-1].start, key_range.end, key_range.limit)
        started_at, page_count = get_time(), 0
        async for entries in read_pages(store, key_range):
            page_count += 1
            yield entries
        if is_merged:
            return
        slow_count = slow_count + 1 if get_time() - started_at > page_count * _SLOW_READ_S else 0
