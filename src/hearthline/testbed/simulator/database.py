"""The journal's content in memory, with the semantics of `journal.store.Store`."""

import bisect
from collections.abc import Sequence

from hearthline.store.commit_queue import validate_transaction
from hearthline.store.interface import (
    ABSENT,
    PRESENT,
    Entry,
    KeyRange,
    Result,
    StoreFullError,
    StoreStatus,
    Transaction,
)


class MemoryDatabase:
    """Applies transactions at once. It keeps no history, so a delete frees its space."""

    def __init__(self, quota_bytes: int) -> None:
        self.quota_bytes = quota_bytes
        self.is_quota_hard = False
        """Whether the quota models a full disk, which refuses exempt puts too."""
        self.cluster_id = 1
        self.entries: dict[bytes, Entry] = {}
        self._sorted_keys: list[bytes] = []
        self._revision = 1
        self._used_bytes = 0

    def get_status(self) -> StoreStatus:
        return StoreStatus(self._used_bytes, self.quota_bytes)

    def apply_transaction(self, transaction: Transaction) -> Result:
        validate_transaction(transaction)
        needs_space = transaction.puts if self.is_quota_hard else transaction.needs_quota
        if needs_space and self._used_bytes >= self.quota_bytes:
            raise StoreFullError(f"the quota of {self.quota_bytes} bytes is exhausted")
        if not all(self._check_condition(*condition) for condition in transaction.conditions):
            entries = self.read_entries(transaction.conflict_reads)
            return Result(False, self._revision, entries, self.cluster_id)
        if transaction.puts or transaction.deletes:
            self._revision += 1
        for key in transaction.deletes:
            if entry := self.entries.pop(key, None):
                self._used_bytes -= len(key) + len(entry.value)
                del self._sorted_keys[bisect.bisect_left(self._sorted_keys, key)]
        for key, value in transaction.puts:
            if entry := self.entries.get(key):
                self._used_bytes -= len(key) + len(entry.value)
            else:
                bisect.insort(self._sorted_keys, key)
            self.entries[key] = Entry(key, value, self._revision)
            self._used_bytes += len(key) + len(value)
        return Result(True, self._revision, self.read_entries(transaction.reads), self.cluster_id)

    def read_entries(self, reads: Sequence[bytes | KeyRange]) -> list[Entry]:
        keys: list[bytes] = []
        for read in reads:
            if isinstance(read, KeyRange):
                start = bisect.bisect_left(self._sorted_keys, read.start)
                end = bisect.bisect_left(self._sorted_keys, read.end)
                keys += self._sorted_keys[start : min(end, start + read.limit)]
            elif read in self.entries:
                keys.append(read)
        return [self.entries[key] for key in keys]

    def _check_condition(self, key: bytes, revision: int) -> bool:
        entry = self.entries.get(key)
        return revision in (PRESENT, entry.revision) if entry else revision == ABSENT
