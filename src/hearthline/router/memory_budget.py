"""The one limit on what a router holds for tenants: calls, requests, outputs and batch lines."""

from hearthline.budget import DynamicThreshold, SharedBudget

LIMIT_FACTOR = 2.5
"""The whole limit, as a multiple of `api_memory_limit_mib`, which limits open calls alone."""

_QUEUED_SHARE = 0.7
"""Queued work can stay for hours, so it leaves the rest of the limit to calls and streams."""
_MAX_EXCESS_SHARE = 0.25
"""How far running answers may grow beyond the limit. The default then stays under 1 GiB."""
_THRESHOLD = DynamicThreshold(1)


class MemoryBudget:
    def __init__(self, api_limit_bytes: int) -> None:
        self.limit_bytes = self.free_bytes = round(LIMIT_FACTOR * api_limit_bytes)

    def create_part(self, limit_bytes: int = 0, *, is_queued: bool = False) -> "MemoryPart":
        """Return the budget of one kind of data, which may have a lower limit of its own."""
        reserved_bytes = round((1 - _QUEUED_SHARE) * self.limit_bytes) if is_queued else 0
        return MemoryPart(self, limit_bytes or self.limit_bytes, reserved_bytes)


class MemoryPart(SharedBudget):
    """A `SharedBudget` of which a tenant may also hold only as much as the router has free.

    Its amounts of other kinds do not count, so a tenant's queue does not refuse its streams.
    """

    __slots__ = ("_reserved_bytes", "_whole")

    def __init__(self, whole: MemoryBudget, limit_bytes: int, reserved_bytes: int) -> None:
        super().__init__(limit_bytes)
        self._whole = whole
        self._reserved_bytes = reserved_bytes

    @property
    def has_free_bytes(self) -> bool:
        return self._whole.free_bytes > self._reserved_bytes

    def is_exhausted_by(self, tenant: str) -> bool:
        """Return whether the whole limit is far exceeded, and `tenant` holds much of this part."""
        whole = self._whole
        if whole.free_bytes >= -_MAX_EXCESS_SHARE * whole.limit_bytes:
            return False
        tenant_bytes, part_bytes = self.amounts.get(tenant, 0), sum(self.amounts.values())
        is_large_part = 4 * part_bytes >= whole.limit_bytes
        return is_large_part and 2 * tenant_bytes >= max(self.amounts.values())

    def has_capacity(self, tenant: str, amount: int) -> bool:
        free_bytes = self._whole.free_bytes - self._reserved_bytes
        is_within_whole = self.amounts.get(tenant, 0) + amount <= free_bytes
        return is_within_whole and super().has_capacity(tenant, amount)

    def compute_headroom(self, tenant: str) -> float:
        free_bytes = self._whole.free_bytes - self._reserved_bytes
        headroom = _THRESHOLD.compute_headroom(self.amounts.get(tenant, 0), free_bytes)
        return min(headroom, super().compute_headroom(tenant))

    def add_amount(self, tenant: str, change: int, *, is_adopted: bool = False) -> None:
        self._whole.free_bytes -= change
        super().add_amount(tenant, change, is_adopted=is_adopted)
