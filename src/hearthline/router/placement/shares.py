"""The slots of one model that each tenant holds through all routers of the metro.

A request counts from its admission until its end, also while it searches or waits to move.
`AdmissionPermit.record_wait` has the exception.
"""

import heapq
import math
from collections.abc import Callable, Mapping

from hearthline.protocol import parameters
from hearthline.router.decay import DecayingSum

MAX_SHARED_TENANT_COUNT = 128
"""A router names its largest tenants to the others. The rest count only in its total."""

_LEVELS_LIFETIME_S = 0.2
_OVERLOAD_LEVELS_LIFETIME_S = 0.02


def compute_headroom_scale(slot_count: int) -> float:
    """Return the factor on the fractions of free slots. Load varies by its square root."""
    return min(1.0, math.sqrt(parameters.SMALL_METRO_SLOT_COUNT / max(1, slot_count)))


def compute_slot_limit(slot_count: int) -> float:
    """Return the slots that admission divides among the tenants."""
    return slot_count * (1 - (1 - parameters.TARGET_OCCUPANCY) * compute_headroom_scale(slot_count))


class SlotShares:
    """No method's work grows with the number of tenants that hold a single slot."""

    def __init__(self) -> None:
        self.local_total = 0
        self.remote_scale = 1.0
        """Above 1 if this router hears from only a sample of the others."""
        self._local_counts: dict[str, int] = {}
        self._large_counts: dict[str, int] = {}
        """The part of `_local_counts` that is above 1."""
        self._remote_counts: dict[str, int] = {}
        self._remote_total = 0
        self._levels: list[tuple[float, float, str]] = []
        """Slots per unit of weight, weight and name of each large tenant, in descending order."""
        self._levels_at = -math.inf
        self._withheld_fraction = DecayingSum(parameters.LOAD_TIME_CONSTANT_S)

    def record_failed_search(self, slot_limit: float, now: float) -> None:
        """Lower the slot limit of a nearly full metro, whose free slots have proved unusable.

        Its largest tenants are then refused at once, instead of any tenant after a whole search.
        """
        max_fraction = parameters.MAX_RESERVE_FRACTION
        if self.get_total() > (1 - max_fraction) * slot_limit:
            room = max_fraction - self._withheld_fraction.get_value(now)
            self._withheld_fraction.add_amount(parameters.FAILED_SEARCH_GAIN * room, now)

    def get_total(self) -> float:
        return self.local_total + self.remote_scale * self._remote_total

    def get_count(self, tenant: str) -> float:
        remote_count = self.remote_scale * self._remote_counts.get(tenant, 0)
        return self._local_counts.get(tenant, 0) + remote_count

    def add_local_slots(self, tenant: str, change: int) -> None:
        self.local_total += change
        if count := self._local_counts.pop(tenant, 0) + change:
            self._local_counts[tenant] = count
        if count > 1:
            self._large_counts[tenant] = count
        else:
            self._large_counts.pop(tenant, None)

    def add_remote_slots(self, total: int, counts: Mapping[str, int], sign: int) -> None:
        """Add another router's report with `sign` 1, or withdraw it with -1."""
        self._remote_total += sign * total
        for tenant, change in counts.items():
            if count := self._remote_counts.pop(tenant, 0) + sign * change:
                self._remote_counts[tenant] = count

    def list_largest_counts(self) -> dict[str, int]:
        counts = self._large_counts
        largest = heapq.nlargest(MAX_SHARED_TENANT_COUNT, counts, key=counts.__getitem__)
        return {tenant: counts[tenant] for tenant in largest}

    def is_above_share(
        self, tenant: str, slot_limit: float, get_weight: Callable[[str], float], now: float
    ) -> bool:
        """Return whether weighted max-min fairness over `slot_limit` denies `tenant` another slot.

        That is so if the slots are all taken even when no tenant counts with more than `tenant`
        would then have, per unit of weight.
        """
        overrun = self.get_total() - slot_limit * (1 - self._withheld_fraction.get_value(now))
        if overrun < 0:
            return False
        if now >= self._levels_at + _OVERLOAD_LEVELS_LIFETIME_S:
            self._update_levels(get_weight, now)
        own_level = (self.get_count(tenant) + 1) / get_weight(tenant)
        for level, weight, name in self._levels:
            if level <= own_level or overrun < 0:
                break
            if name != tenant:
                overrun -= (level - own_level) * weight
        return overrun >= 0

    def compare_with_largest(
        self, tenant: str, get_weight: Callable[[str], float], now: float
    ) -> float:
        """Return the tenant's slots as a fraction of the largest tenant's, per unit of weight."""
        if now >= self._levels_at + _LEVELS_LIFETIME_S:
            self._update_levels(get_weight, now)
        if not self._levels or self._levels[0][2] == tenant:
            return 1.0
        return min(1.0, self.get_count(tenant) / get_weight(tenant) / self._levels[0][0])

    def _update_levels(self, get_weight: Callable[[str], float], now: float) -> None:
        self._levels, self._levels_at = [], now
        for name in self._large_counts | self._remote_counts:
            weight = get_weight(name)
            self._levels.append((self.get_count(name) / weight, weight, name))
        self._levels.sort(reverse=True)
