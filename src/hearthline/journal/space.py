"""Which tenants may add to the journal: a dynamic threshold, as for a switch's shared buffer.

A tenant may hold at most `FREE_SPACE_MULTIPLE` times the space that is still free. So one tenant
can use most of an empty journal, and the smaller ones always find room. Each router applies this
to its own writes and to an equal part of the free space, which needs no exchange between routers.
"""

import math

from hearthline.journal.state import JournalState
from hearthline.journal.store import StoreStatus

ADMISSION_QUOTA_FRACTION = 0.8
"""All new requests are refused above this fraction. The rest is for accepted requests' outcomes."""
FREE_SPACE_MULTIPLE = 4

_DECAY_STEP_COUNT = 20
"""The counts decay this many times in one retention period."""
_MIN_COUNTED_BYTES = 256


class JournalSpace:
    def __init__(self, state: JournalState, retention_s: float) -> None:
        self._state = state
        self._retention_s = retention_s
        self._limit_bytes = math.inf
        self._bytes_by_tenant: dict[str, float] = {}
        """Prompts and outcomes. Exponential decay over `retention_s` stands for their expiry."""
        self._decayed_journal_s = 0.0

    def has_space(self, tenant: str) -> bool:
        return self._bytes_by_tenant.get(tenant, 0.0) < self._limit_bytes

    def has_spare_space(self, tenant: str) -> bool:
        """Return whether the tenant holds less than is free, and so may store optional data."""
        return FREE_SPACE_MULTIPLE * self._bytes_by_tenant.get(tenant, 0.0) < self._limit_bytes

    def add_bytes(self, tenant: str, size_bytes: float) -> None:
        total_bytes = self._bytes_by_tenant.get(tenant, 0.0) + size_bytes
        self._bytes_by_tenant[tenant] = max(0.0, total_bytes)

    def compute_decay(self, since_journal_s: float) -> float:
        return math.exp(min(0.0, since_journal_s - self._decayed_journal_s) / self._retention_s)

    def update_limit(self, status: StoreStatus, router_count: int) -> None:
        free_bytes = ADMISSION_QUOTA_FRACTION * status.quota_bytes - status.used_bytes
        self._limit_bytes = FREE_SPACE_MULTIPLE * free_bytes / max(1, router_count)
        previous_s = self._decayed_journal_s
        if abs(self._state.time_s - previous_s) >= self._retention_s / _DECAY_STEP_COUNT:
            self._decayed_journal_s = self._state.time_s
            decay = self.compute_decay(previous_s)
            self._bytes_by_tenant = {
                tenant: decay * size_bytes
                for tenant, size_bytes in self._bytes_by_tenant.items()
                if size_bytes >= _MIN_COUNTED_BYTES
            }
