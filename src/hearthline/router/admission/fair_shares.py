"""Which tenants lose requests when a router sheds load.

The fair level is the weighted max-min fair rate: the rate per unit of weight at which the tenants
together fill what is not shed. A tenant is refused in proportion to its excess over that level.

The share to shed changes within tenths of a second, and a peak of it must not reach the tenants
that are within their share on average. So only tenants above a protected level, which follows the
mean share, are refused. journal/fair-shares.md has the effect of each constant.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

_SHORT_MEMORY_S = 2.5
_LONG_MEMORY_S = 8.0
_FORGOTTEN_RATE_PER_S = 0.01
_PROTECTED_LEVEL_RATIO = 1.2
"""To the mean fair level. A tenant within its share exceeds that level about this much at times."""
_MAX_REQUIRED_SHARE = 0.95
_MAX_CREDIT_COUNT = 8
"""Refusals that a tenant is spared after time below the level, as its rate is only an estimate."""
_CREDIT_GAIN = 4


@dataclass(frozen=True, slots=True)
class Shedding:
    """Shares of all requests."""

    target_share: float
    """To refuse now, as far as the tenants above the protected level send that much."""
    required_share: float
    """To refuse now, even if the largest protected tenants must contribute."""
    mean_share: float
    """Refused on average, which gives the fair level."""


@dataclass(slots=True)
class _TenantLoad:
    weight: float
    recent_count: float = 0.0
    rate_per_s: float = 0.0
    refusal_debt: float = 0.0

    def update_rate(self, short_decay: float, long_decay: float) -> None:
        """Keep a long average within two standard errors of a short one.

        A router sees a few requests a second of most tenants, so a steady rate needs the long
        average, and a tenant that has just become hot the short one.
        """
        self.recent_count = count = self.recent_count * short_decay
        error_count = math.sqrt(2 * count)
        lowest, highest = count - error_count, count + error_count + 1
        self.rate_per_s = min(
            max(self.rate_per_s * long_decay, lowest / _SHORT_MEMORY_S), highest / _SHORT_MEMORY_S
        )


class FairShares:
    """Holds one entry for each tenant that has sent a request in about the last minute."""

    def __init__(self) -> None:
        self._loads: dict[str, _TenantLoad] = {}
        self._level = self._protected_level = math.inf

    def count_tenants(self) -> int:
        return len(self._loads)

    def update_level(self, shedding: Shedding, elapsed_s: float) -> None:
        short_decay = math.exp(-elapsed_s / _SHORT_MEMORY_S)
        long_decay = math.exp(-elapsed_s / _LONG_MEMORY_S)
        for tenant, load in list(self._loads.items()):
            load.update_rate(short_decay, long_decay)
            if load.rate_per_s < _FORGOTTEN_RATE_PER_S:
                del self._loads[tenant]
        self._level = self._protected_level = math.inf
        if shedding.target_share > 0:
            self._compute_levels(shedding)

    def record_requests(self, tenant: str, weight: float, count: int) -> None:
        load = self._loads.get(tenant) or self._loads.setdefault(tenant, _TenantLoad(weight))
        load.weight = weight
        load.recent_count += count
        load.rate_per_s += count / _LONG_MEMORY_S

    def admit_request(self, tenant: str, weight: float) -> bool:
        self.record_requests(tenant, weight, 1)
        if self._level == math.inf:
            return True
        load = self._loads[tenant]
        rate_per_weight = load.rate_per_s / weight
        if rate_per_weight < self._protected_level:
            added_debt = _CREDIT_GAIN * (1 - self._protected_level / rate_per_weight)
        else:
            added_debt = 1 - self._level / rate_per_weight
        debt = max(load.refusal_debt + added_debt, -_MAX_CREDIT_COUNT)
        load.refusal_debt = debt if debt < 1 else debt - 1
        return debt < 1

    def is_above_share(self, tenant: str) -> bool:
        """Judge a tenant whose request has just been admitted."""
        load = self._loads[tenant]
        return load.refusal_debt > -1 and load.rate_per_s >= self._protected_level * load.weight

    def _compute_levels(self, shedding: Shedding) -> None:
        demands = [(load.rate_per_s, load.weight) for load in self._loads.values()]
        demands.sort(key=lambda demand: demand[0] / demand[1], reverse=True)
        offered_per_s = sum(rate for rate, _ in demands)
        mean_level = compute_fair_level(demands, (1 - shedding.mean_share) * offered_per_s)
        protected_level = _PROTECTED_LEVEL_RATIO * mean_level
        required_per_s = min(shedding.required_share, _MAX_REQUIRED_SHARE) * offered_per_s
        unprotected: list[tuple[float, float]] = []
        unprotected_per_s = 0.0
        for rate, weight in demands:
            # A protected tenant is added only if that comes closer to `required_per_s`.
            is_required = not unprotected or unprotected_per_s + rate / 2 < required_per_s
            if rate / weight < protected_level and not is_required:
                break
            protected_level = min(protected_level, rate / weight)
            unprotected.append((rate, weight))
            unprotected_per_s += rate
        self._protected_level = protected_level
        admitted_per_s = max(0.0, unprotected_per_s - shedding.target_share * offered_per_s)
        self._level = compute_fair_level(unprotected, admitted_per_s)


def compute_fair_level(demands: Iterable[tuple[float, float]], capacity: float) -> float:
    """Return the weighted max-min fair rate per unit of weight, for (rate, weight) pairs.

    It is infinite if `capacity` covers every demand.
    """
    ordered = sorted(demands, key=lambda demand: demand[0] / demand[1])
    remaining_weight = sum(weight for _, weight in ordered)
    for rate, weight in ordered:
        if rate / weight * remaining_weight > capacity:
            return capacity / remaining_weight
        capacity -= rate
        remaining_weight -= weight
    return math.inf
