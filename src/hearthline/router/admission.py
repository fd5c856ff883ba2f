"""Refusal without probing: tenants' rate limits, and fair shares of an overloaded fleet.

While placements fail, each tenant is held to a common rate per unit of weight. That level is set
so that the total matches what the fleet has just been able to take, and a tenant below it is
never refused. The level keeps rising between failures, so a recovery is always noticed.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

_WINDOW_S = 0.25
_RATE_TIME_CONSTANT_S = 1.0
_OVERLOAD_FAILURE_SHARE = 0.03
_MIN_FAILURE_COUNT = 2
_BACKOFF = 0.95
_GROWTH_PER_S = 1.2
_RELEASE_AFTER_S = 1.0
_MIN_LEVEL = 2.0
_BURST_S = 0.5


class TokenBucket:
    """Starts full. The rate and capacity may differ from one call to the next."""

    __slots__ = ("_debt", "_updated_at")

    def __init__(self) -> None:
        self._debt = 0.0
        self._updated_at = 0.0

    def take_token(self, rate_per_s: float, capacity: float, now: float) -> bool:
        self._debt = max(0.0, min(self._debt, capacity) - (now - self._updated_at) * rate_per_s)
        self._updated_at = now
        if self._debt + 1 > capacity:
            return False
        self._debt += 1
        return True


@dataclass(slots=True)
class _TenantLoad:
    weight: float
    offered_count: int = 0
    offered_per_s: float = 0.0
    bucket: TokenBucket = field(default_factory=TokenBucket)


class OverloadControl:
    """One router's view of one model's fleet."""

    def __init__(self, now: float) -> None:
        self._level = math.inf
        self._tenants: dict[str, _TenantLoad] = {}
        self._window_started_at = now
        self._pressure_at = now
        self._placed_count = 0
        self._failed_count = 0
        self._placed_per_s = 0.0

    def admit(self, tenant: str, weight: float, now: float) -> bool:
        """Return whether to try to place a request."""
        if now - self._window_started_at >= _WINDOW_S:
            self._close_window(now)
        load = self._tenants.get(tenant) or self._tenants.setdefault(tenant, _TenantLoad(weight))
        load.offered_count += 1
        if self._level == math.inf:
            return True
        rate_per_s = self._level * weight
        if load.bucket.take_token(rate_per_s, 2 + rate_per_s * _BURST_S, now):
            return True
        self._pressure_at = now
        return False

    def record_placement(self, *, is_placed: bool) -> None:
        self._placed_count += is_placed
        self._failed_count += not is_placed

    def _close_window(self, now: float) -> None:
        elapsed_s = now - self._window_started_at
        gain = 1 - math.exp(-elapsed_s / _RATE_TIME_CONSTANT_S)
        self._placed_per_s += gain * (self._placed_count / elapsed_s - self._placed_per_s)
        for load in self._tenants.values():
            load.offered_per_s += gain * (load.offered_count / elapsed_s - load.offered_per_s)
            load.offered_count = 0
        self._tenants = {n: load for n, load in self._tenants.items() if load.offered_per_s > 0.01}
        tolerated_count = max(_MIN_FAILURE_COUNT, _OVERLOAD_FAILURE_SHARE * self._placed_count)
        if self._failed_count >= tolerated_count and elapsed_s < _RELEASE_AFTER_S:
            demands = [(load.offered_per_s, load.weight) for load in self._tenants.values()]
            level = compute_fair_level(demands, _BACKOFF * self._placed_per_s)
            self._level, self._pressure_at = max(level, _MIN_LEVEL), now
        elif now - self._pressure_at > _RELEASE_AFTER_S:
            self._level = math.inf
        else:
            self._level *= _GROWTH_PER_S**elapsed_s
        self._window_started_at, self._placed_count, self._failed_count = now, 0, 0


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


class HedgeBudget:
    """Limits attempts that are replaced on mere suspicion to a share of accepted requests."""

    _SHARE = 0.05
    _MAX_BALANCE = 10.0

    def __init__(self) -> None:
        self._balance = 1.0

    def record_acceptance(self) -> None:
        self._balance = min(self._balance + self._SHARE, self._MAX_BALANCE)

    def take_hedge(self) -> bool:
        if self._balance < 1:
            return False
        self._balance -= 1
        return True
