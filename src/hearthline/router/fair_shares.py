"""Which tenants lose requests when a router sheds load.

The fair level is the weighted max-min fair rate: the rate per unit of weight at which the tenants
together fill what is not shed. A tenant is refused in proportion to its excess over that level.

The share to shed changes within tenths of a second, and a peak of it must not reach the tenants
that are within their share on average. So a second, protected level follows the mean share.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

_SHORT_MEMORY_S = 2.5
_LONG_MEMORY_S = 8.0
_FORGOTTEN_RATE_PER_S = 0.01
_MAX_EXCESS_MULTIPLE = 2.0
"""A tenant loses at most this multiple of its excess over the protected level."""
_MAX_UNPROTECTED_SHARE = 0.95
_TOLERATED_ERROR_COUNT = 2
"""Standard errors of a rate by which a tenant may exceed the protected level."""
_MAX_CREDIT_COUNT = 5
"""Refusals that a tenant is spared after time below the level, as its rate is only an estimate."""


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

    def update_level(
        self, shed_share: float, mean_shed_share: float, elapsed_s: float, *, may_shed_less: bool
    ) -> None:
        """Aim to refuse `shed_share` of the next requests. Shedding less spares doubtful cases."""
        short_decay = math.exp(-elapsed_s / _SHORT_MEMORY_S)
        long_decay = math.exp(-elapsed_s / _LONG_MEMORY_S)
        for tenant, load in list(self._loads.items()):
            load.update_rate(short_decay, long_decay)
            if load.rate_per_s < _FORGOTTEN_RATE_PER_S:
                del self._loads[tenant]
        self._level = self._protected_level = math.inf
        if shed_share > 0:
            demands = [(load.rate_per_s, load.weight) for load in self._loads.values()]
            offered_per_s = sum(rate for rate, _ in demands)
            self._level = compute_fair_level(demands, max(0.0, 1 - shed_share) * offered_per_s)
            # The mean lags at the onset.
            unprotected_share = min(max(mean_shed_share, shed_share / 2), _MAX_UNPROTECTED_SHARE)
            protected_per_s = (1 - unprotected_share) * offered_per_s
            self._protected_level = compute_fair_level(demands, protected_per_s)
            if may_shed_less:
                self._add_error_margin(unprotected_share * offered_per_s)

    def admit_request(self, tenant: str, weight: float) -> bool:
        load = self._loads.get(tenant) or self._loads.setdefault(tenant, _TenantLoad(weight))
        load.weight = weight
        load.recent_count += 1
        load.rate_per_s += 1 / _LONG_MEMORY_S
        if self._level == math.inf:
            return True
        rate_per_weight = load.rate_per_s / weight
        refused_share = min(
            1 - self._level / rate_per_weight,
            _MAX_EXCESS_MULTIPLE * (1 - self._protected_level / rate_per_weight),
        )
        debt = max(load.refusal_debt + refused_share, -_MAX_CREDIT_COUNT)
        load.refusal_debt = debt if debt < 1 else debt - 1
        return debt < 1

    def is_above_share(self, tenant: str) -> bool:
        """Judge a tenant whose request has just been admitted."""
        load = self._loads[tenant]
        return load.refusal_debt > -1 and load.rate_per_s > self._protected_level * load.weight

    def _add_error_margin(self, shed_per_s: float) -> None:
        """Raise the protected level, if the tenants clearly above it can lose `shed_per_s`."""
        error_per_s = math.sqrt(self._protected_level / (2 * _LONG_MEMORY_S))
        level = self._protected_level + _TOLERATED_ERROR_COUNT * error_per_s
        sheddable_per_s = sum(
            min(load.rate_per_s, _MAX_EXCESS_MULTIPLE * excess_per_s)
            for load in self._loads.values()
            if (excess_per_s := load.rate_per_s - level * load.weight) > 0
        )
        if sheddable_per_s >= shed_per_s:
            self._protected_level = level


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
