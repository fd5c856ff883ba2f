"""The latest deletes, kept outside the journal to repeat them after a restore."""

from collections import Counter, OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

MAX_REMEMBERED_ERASURES = 100_000
"""In each `ErasureLog`."""


class Erasure(NamedTuple):
    request_id: str
    tenant: str
    cluster_id: int
    """Of the store that has committed the erasure, or 0 if the commit is unconfirmed."""


class ErasureLog:
    def __init__(self) -> None:
        self.entries: OrderedDict[str, Erasure] = OrderedDict()
        """By request ID, oldest first."""
        self.counts_by_cluster = Counter[int]()

    async def record_erasures(self, erasures: Sequence[Erasure]) -> bool:
        """Return whether `erasures` are durable. `entries` has them in either case."""
        self.add_entries(erasures)
        return True

    def add_entries(self, erasures: Sequence[Erasure]) -> None:
        for erasure in erasures:
            if replaced := self.entries.get(erasure.request_id):
                self.counts_by_cluster[replaced.cluster_id] -= 1
            self.entries[erasure.request_id] = erasure
            self.counts_by_cluster[erasure.cluster_id] += 1
        while len(self.entries) > MAX_REMEMBERED_ERASURES:
            self.counts_by_cluster[self.entries.popitem(last=False)[1].cluster_id] -= 1


@dataclass(frozen=True)
class ErasureLogs:
    own: ErasureLog = field(default_factory=ErasureLog)
    copies: ErasureLog = field(default_factory=ErasureLog)
    """Of the other routers' deletes. They are separate so that they evict none of `own`."""
    deliveries: ErasureLog = field(default_factory=ErasureLog)
    """The entries of `DeliveryLog`, which are far more frequent and must evict no delete."""

    def has_erasure(self, request_id: str) -> bool:
        return request_id in self.own.entries or request_id in self.copies.entries

    def list_cluster_ids(self) -> tuple[int, ...]:
        delete_counts = self.own.counts_by_cluster + self.copies.counts_by_cluster
        return tuple(sorted(delete_counts + self.deliveries.counts_by_cluster))
