"""Scans of the keys that end in a request ID, in slices of creation time.

etcd visits every key of a range whatever the limit, deleted keys too until the next compaction, and
commits nothing meanwhile. A busy metro deletes over 100,000 records and as many receipts between
two compactions, so no read may span them all. See journal/retention.md.
"""

import itertools
from collections.abc import Sequence

from hearthline.journal.store import Entry, KeyRange, select_prefix
from hearthline.protocol.request_ids import format_id_prefix

PAGE_SIZE = 250
"""Larger transactions delay the commits of new requests."""

_SLICE_DURATION_S = 8.0
_SLICE_COUNT = 24
"""Together, the slices span more than the time between two compactions."""


def split_prefix(prefix: bytes, metro: str, now: float) -> list[KeyRange]:
    """Return disjoint ranges, newest first, that cover `prefix` whatever `metro` and `now` are."""
    whole = select_prefix(prefix, PAGE_SIZE)
    times = (max(0.0, now - index * _SLICE_DURATION_S) for index in range(1, _SLICE_COUNT))
    bounds = [whole.end, *(prefix + format_id_prefix(metro, at).encode() for at in times), prefix]
    return [KeyRange(start, end, PAGE_SIZE) for end, start in itertools.pairwise(bounds)]


def select_next_page(page: KeyRange, entries: Sequence[Entry]) -> KeyRange | None:
    """Return the rest of `page` after its `entries`, or None if they were all."""
    if len(entries) < page.limit:
        return None
    return KeyRange(entries[-1].key + b"\0", page.end, page.limit)
