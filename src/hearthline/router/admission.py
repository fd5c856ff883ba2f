"""Refusal without probing: tenants' rate limits, and fair shares of an overloaded fleet.

The fleet counts as overloaded once a large share of placements fail. The router then computes a
fair level: the rate, per unit of weight, at which all tenants together would fill what the fleet
has just been taking. A tenant below it is served as usual. A tenant above it is held to that
level, and its requests get one short search, so that its busy replies are prompt. The level is
always a little too high, and rises while nothing fails, so a recovery is noticed.

Who is above the level is judged separately from how much is admitted. It goes by each tenant's
accumulated excess, which the noise in one router's sample of its traffic hardly moves, and against
a level that stays below the largest tenant's rate even while the fleet briefly takes everything.
"""

import enum
import math
from collections.abc import Iterable
from dataclasses import dataclass, field

_WINDOW_S = 0.2
_RATE_TIME_CONSTANT_S = 1.0
_ONSET_FAILURE_RATIO = 0.12
_MIN_ONSET_FAILURES_PER_S = 4.0
_HYSTERESIS = 0.25
"""This share of the onset's failures keeps an overload going. Otherwise a router would leave it
while the others still shed load for it."""
_OVERSUBSCRIPTION_GAIN = 0.15
"""The admitted rate exceeds the placed rate by this much of the share that is not placed.

More raises goodput, and fails tenants within their share. A router that refuses more than the
others oversubscribes more, which keeps their shares of the fleet together.
"""
_GROWTH_PER_S = 1.3
_RELEASE_AFTER_S = 0.6
_PROTECTION_S = 3.0
_MAX_PROTECTED_SHARE = 0.85
_TOLERATED_EXCESS_COUNT = 10
_MIN_LEVEL = 2.0
_BURST_S = 0.25
_FORGOTTEN_RATE_PER_S = 0.01


class Admission(enum.Enum):
    WITHIN_SHARE = enum.auto()
    ABOVE_SHARE = enum.auto()
    REFUSED = enum.auto()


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
    excess_count: float = 0.0
    requested_at: float = 0.0
    bucket: TokenBucket = field(default_factory=TokenBucket)

    def record_request(self, protected_level: float, now: float) -> None:
        self.offered_count += 1
        excess_count = 0.0
        if protected_level < math.inf:
            allowance = (now - self.requested_at) * protected_level * self.weight
            excess_count = max(0.0, self.excess_count - allowance) + 1
        self.excess_count, self.requested_at = min(excess_count, 2 * _TOLERATED_EXCESS_COUNT), now


class OverloadControl:
    """One router's view of one model's fleet."""

    def __init__(self, now: float) -> None:
        self._capacity_per_s = math.inf
        self._level = math.inf
        self._protected_per_s = math.inf
        self._protected_level = math.inf
        self._tenants: dict[str, _TenantLoad] = {}
        self._window_started_at = now
        self._overloaded_at = -math.inf
        self._placed_count = 0
        self._failed_count = 0
        self._placed_per_s = 0.0
        self._failed_per_s = 0.0

    def admit(self, tenant: str, weight: float, now: float) -> Admission:
        if now - self._window_started_at >= _WINDOW_S:
            self._close_window(now)
        load = self._tenants.get(tenant) or self._tenants.setdefault(tenant, _TenantLoad(weight))
        load.weight = weight
        load.record_request(self._protected_level, now)
        is_overloaded = now - self._overloaded_at <= _PROTECTION_S
        if not is_overloaded or load.excess_count <= _TOLERATED_EXCESS_COUNT:
            return Admission.WITHIN_SHARE
        share_per_s = self._level * weight
        burst_count = 2 + share_per_s * _BURST_S
        if share_per_s == math.inf or load.bucket.take_token(share_per_s, burst_count, now):
            return Admission.ABOVE_SHARE
        self._overloaded_at = now
        return Admission.REFUSED

    def record_placement(self, *, is_placed: bool) -> None:
        self._placed_count += is_placed
        self._failed_count += not is_placed

    def _close_window(self, now: float) -> None:
        elapsed_s = now - self._window_started_at
        self._update_rates(elapsed_s)
        demands = [(load.offered_per_s, load.weight) for load in self._tenants.values()]
        offered_per_s = sum(rate for rate, _ in demands)
        onset_per_s = max(_MIN_ONSET_FAILURES_PER_S, _ONSET_FAILURE_RATIO * self._placed_per_s)
        if now - self._overloaded_at <= _PROTECTION_S:
            onset_per_s *= _HYSTERESIS
        if self._failed_count and self._failed_per_s >= onset_per_s:
            self._overloaded_at = self._window_started_at + _WINDOW_S
        if now - self._overloaded_at > _RELEASE_AFTER_S:
            self._capacity_per_s = math.inf
        elif self._failed_count:
            lost_share = 1 - self._placed_per_s / max(offered_per_s, self._placed_per_s, 1)
            self._capacity_per_s = (1 + _OVERSUBSCRIPTION_GAIN * lost_share) * self._placed_per_s
        else:
            self._capacity_per_s *= _GROWTH_PER_S**elapsed_s
        self._level = max(compute_fair_level(demands, self._capacity_per_s), _MIN_LEVEL)
        # Between the release and the end of the protection, a load that falls is protected whole.
        if not _RELEASE_AFTER_S < now - self._overloaded_at <= _PROTECTION_S:
            self._protected_per_s = _MAX_PROTECTED_SHARE * offered_per_s
        protected_level = max(compute_fair_level(demands, self._protected_per_s), _MIN_LEVEL)
        self._protected_level = min(self._level, protected_level)
        self._window_started_at, self._placed_count, self._failed_count = now, 0, 0

    def _update_rates(self, elapsed_s: float) -> None:
        gain = 1 - math.exp(-elapsed_s / _RATE_TIME_CONSTANT_S)
        self._placed_per_s += gain * (self._placed_count / elapsed_s - self._placed_per_s)
        self._failed_per_s += gain * (self._failed_count / elapsed_s - self._failed_per_s)
        for name, load in list(self._tenants.items()):
            load.offered_per_s += gain * (load.offered_count / elapsed_s - load.offered_per_s)
            load.offered_count = 0
            if load.offered_per_s < _FORGOTTEN_RATE_PER_S:
                del self._tenants[name]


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
