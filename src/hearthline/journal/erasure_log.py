"""A router's latest deletes, kept outside the journal to repeat them after a restore."""

from collections import OrderedDict
from collections.abc import Sequence
from typing import NamedTuple

MAX_REMEMBERED_ERASURES = 100_000


class Erasure(NamedTuple):
    request_id: str
    tenant: str
    cluster_id: int
    """Of the store that has committed the erasure."""


class ErasureLog:
    def __init__(self) -> None:
        self.entries: OrderedDict[str, Erasure] = OrderedDict()
        """By request ID, oldest first."""

    async def record_erasures(self, erasures: Sequence[Erasure]) -> None:
        self.entries.update((each.request_id, each) for each in erasures)
        while len(self.entries) > MAX_REMEMBERED_ERASURES:
            self.entries.popitem(last=False)
