"""The slots of one model that each tenant holds through all routers of the metro.

A request counts from its admission until its end, also while it searches or waits to move.
`AdmissionPermit.record_wait` and `check_home` have the exceptions.
"""

import heapq
import math
from collections.abc import Callable, Mapping

from hearthline.protocol import parameters
from hearthline.router.decay import DecayingSum, DecayingSums

MAX_SHARED_TENANT_COUNT = 128
"""A router names its largest tenants to the others. The rest count only in its total."""

_LEVELS_LIFETIME_S = 0.2
_OVERLOAD_LEVELS_LIFETIME_S = 0.02
_LEVELS_LIFETIME_PER_TENANT_S = 0.0003
"""Keeps the updates of the levels within about 1% of a core."""
_WITHHOLDING_TIME_CONSTANT_S = 5.0
_RISE_TIME_CONSTANT_S = 1.0
_MAX_RISE_FRACTION = 0.3
_OUTCOME_TIME_CONSTANT_S = 2.0
_MAX_STEADY_REFUSED_FRACTION = 0.1
_STEADY_RISE_FRACTIONS = 0.02, 0.04
"""Between these rises of the load, as fractions of the slots, the slack falls to 0."""
_LENT_HEADROOM_FRACTION = 0.6
_REFUSAL_TIME_CONSTANT_S = 10.0
_MARGIN_DEVIATIONS = 3.5
"""A tenant's margin, in standard deviations.

With Poisson arrivals, the standard deviation of its slots is their square root.
"""
_HALF_MARGIN_REFUSAL_COUNT = 8.0
_MIN_LISTED_REFUSAL_COUNT = 4.0
_MAX_REQUIRED_EXCESS_FRACTION = 0.8
"""Even in a full metro, a tenant is admitted if this part of `_excess_total` is above it."""


def compute_headroom_scale(slot_count: int) -> float:
    """Return the factor on the fractions of free slots. Load varies by its square root."""
    return min(1.0, math.sqrt(parameters.SMALL_METRO_SLOT_COUNT / max(1, slot_count)))


def compute_slot_limit(slot_count: int) -> float:
    """Return the slots that admission divides among the tenants."""
    return slot_count * (1 - (1 - parameters.TARGET_OCCUPANCY) * compute_headroom_scale(slot_count))


class SlotShares:
    """Counts each tenant's slots of one model, and decides who is above the fair share.

    No method's work grows with the number of tenants that hold a single slot.
    """

    def __init__(self) -> None:
        self.local_total = 0
        self.local_moving_count = 0
        """The part of `local_total` that waits to move."""
        self.remote_scale = 1.0
        """The factor on remote counts.

        Above 1 if this router hears from only a sample of the others.
        """
        self._local_counts: dict[str, int] = {}
        self._large_counts: dict[str, int] = {}
        """The part of `_local_counts` that is above 1."""
        self._remote_counts: dict[str, int] = {}
        self._remote_total = 0
        self._levels: list[tuple[float, float, str]] = []
        """Slots and margin per unit of weight, weight and name of each large tenant, descending."""
        self._excess_total = 0.0
        """The slots and margins in `_levels`, beyond one for each tenant."""
        self._largest = 0.0, ""
        """The most slots that a tenant holds per unit of weight, and its name."""
        self._levels_expire_at = self._averaged_at = -math.inf
        self._mean_total = 0.0
        self._withheld_fraction = DecayingSum(_WITHHOLDING_TIME_CONSTANT_S)
        self._recent_refusals = DecayingSum(_OUTCOME_TIME_CONSTANT_S)
        self._recent_placements = DecayingSum(_OUTCOME_TIME_CONSTANT_S)
        self._refusal_counts = DecayingSums(_REFUSAL_TIME_CONSTANT_S)
        self._refused_tenants: dict[str, int] = {}
        """The tenants whose margins give them a level, however few slots they hold.

        Values are 0.
        """

    def record_search(self, now: float, *, is_placed: bool) -> None:
        (self._recent_placements if is_placed else self._recent_refusals).add_amount(1, now)

    def measure_slack(self, slot_count: int, now: float) -> float:
        """Return how little the metro needs its headroom and reserves now, from 0 to 1.

        They protect small tenants from a flood, which shows as rising load or as many refusals.
        Without one, they would only refuse the random peaks of a load that the GPUs can serve.
        A small metro fills too quickly for that, and has no slack.
        """
        size_factor = min(1.0, 2 * (1 - compute_headroom_scale(slot_count)))
        if not size_factor:
            return 0.0
        # A few placements without a refusal show nothing.
        refusal_count = 1 + self._recent_refusals.get_value(now)
        refused_fraction = refusal_count / (1 + self._recent_placements.get_value(now))
        low, high = _STEADY_RISE_FRACTIONS
        rise_fraction = self._measure_rise(self.get_total(), now) / slot_count
        pressure = max(
            refused_fraction / _MAX_STEADY_REFUSED_FRACTION, (rise_fraction - low) / (high - low)
        )
        return size_factor * max(0.0, 1 - pressure)

    def record_failed_search(self, slot_limit: float, now: float) -> None:
        """Lower the slot limit of a nearly full metro, whose free slots have proved unusable.

        Its largest tenants are then refused at once, instead of any tenant after a whole search.
        """
        max_fraction = parameters.MAX_RESERVE_FRACTION
        if self.get_total() > (1 - max_fraction) * slot_limit:
            free_fraction = max_fraction - self._withheld_fraction.get_value(now)
            self._withheld_fraction.add_amount(parameters.FAILED_SEARCH_GAIN * free_fraction, now)

    def record_refusal(self, tenant: str, now: float) -> None:
        """Note that `is_above_share` has denied a request."""
        self._recent_refusals.add_amount(1, now)
        if self._refusal_counts.add_amount(tenant, 1, now) > _MIN_LISTED_REFUSAL_COUNT:
            self._refused_tenants[tenant] = 0

    def is_saturating(self, tenant: str, slot_count: int, now: float) -> bool:
        """Return whether `tenant` keeps exceeding its share of a nearly full metro."""
        return (
            tenant in self._refused_tenants
            and self._refusal_counts.get_value(tenant, now) > _MIN_LISTED_REFUSAL_COUNT
            and self.get_total()
            > (1 - parameters.MAX_RESERVE_FRACTION) * compute_slot_limit(slot_count)
        )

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
        self,
        tenant: str,
        slot_count: int,
        get_weight: Callable[[str], float],
        now: float,
        limit_factor: float = 1.0,
    ) -> bool:
        """Return whether weighted max-min fairness denies `tenant` another of `slot_count` slots.

        That is so if the slots up to the limit are all taken even when no tenant counts with more
        than `tenant` would then have, per unit of weight. A running stream cannot give its slot
        back, so the further the slots beyond the limit fill, the smaller a tenant must be.
        """
        total, withheld_fraction = self.get_total(), self._withheld_fraction.get_value(now)
        slot_limit, slack = compute_slot_limit(slot_count), self.measure_slack(slot_count, now)
        slot_limit += slack * _LENT_HEADROOM_FRACTION * (slot_count - slot_limit)
        slot_limit *= limit_factor * (1 - withheld_fraction * (1 - slack))
        # A large metro's small headroom suits a steady load, but a spike would overrun it.
        rise_count = min(self._measure_rise(total, now), _MAX_RISE_FRACTION * slot_count)
        slot_limit -= rise_count * (1 - compute_headroom_scale(slot_count)) * (1 - slack)
        if total < slot_limit:
            return False
        if now >= self._levels_expire_at:
            self._update_levels(get_weight, now)
        running_count = total * (1 - self.local_moving_count / max(1, self.local_total))
        filled_fraction = max(0.0, running_count - slot_limit) / max(1.0, slot_count - slot_limit)
        required_fraction = min(filled_fraction**4, _MAX_REQUIRED_EXCESS_FRACTION)
        overrun = max(total - slot_limit, required_fraction * self._excess_total)
        count = self.get_count(tenant)
        own_level = (count + 1 + self._compute_margin(tenant, count, now)) / get_weight(tenant)
        for level, weight, name in self._levels:
            if level <= own_level or overrun < 0:
                break
            if name != tenant:
                overrun -= (level - own_level) * weight
        return overrun >= 0

    def _measure_rise(self, total: float, now: float) -> float:
        """Return by how much `total` exceeds its moving average, or 0."""
        decay = math.exp((self._averaged_at - now) / _RISE_TIME_CONSTANT_S)
        self._mean_total, self._averaged_at = total + decay * (self._mean_total - total), now
        return max(0.0, total - self._mean_total)

    def compare_with_largest(
        self, tenant: str, get_weight: Callable[[str], float], now: float
    ) -> float:
        """Return the tenant's slots as a fraction of the largest tenant's, per unit of weight."""
        if now >= self._levels_expire_at + _LEVELS_LIFETIME_S:
            self._update_levels(get_weight, now)
        largest_level, largest_name = self._largest
        if not largest_level or largest_name == tenant:
            return 1.0
        return min(1.0, self.get_count(tenant) / get_weight(tenant) / largest_level)

    def _compute_margin(self, tenant: str, count: float, now: float) -> float:
        """Return the slots that a tenant counts with beyond `count`, if it is often refused.

        The slots of a tenant whose mean demand is within its share can then vary by that margin.
        """
        refusal_count = self._refusal_counts.get_value(tenant, now)
        fraction = refusal_count / (refusal_count + _HALF_MARGIN_REFUSAL_COUNT)
        return fraction * _MARGIN_DEVIATIONS * math.sqrt(count + 1)

    def _update_levels(self, get_weight: Callable[[str], float], now: float) -> None:
        self._levels, self._largest, self._excess_total = [], (0.0, ""), 0.0
        for name in self._large_counts | self._remote_counts | self._refused_tenants:
            weight, count = get_weight(name), self.get_count(name)
            if count > 1:
                self._largest = max(self._largest, (count / weight, name))
            if (count := count + self._compute_margin(name, count, now)) > 1:
                self._levels.append((count / weight, weight, name))
                self._excess_total += count - 1
            else:
                self._refused_tenants.pop(name, None)
        self._levels.sort(reverse=True)
        lifetime_s = max(
            _OVERLOAD_LEVELS_LIFETIME_S, _LEVELS_LIFETIME_PER_TENANT_S * len(self._levels)
        )
        self._levels_expire_at = now + lifetime_s
