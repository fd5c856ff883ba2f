"""Refusal without probing: which share of new requests a router sheds.

In an overload it holds the fleet's occupancy below a headroom, so that an admitted request almost
always finds a slot, and a refused one waits for no search. All routers read the occupancy from the
same reports, and no decision waits for another. Outside an overload the fleet may fill completely.

A fleet that runs out of prefill time has free slots. There the failed placements set the share.
journal/fair-shares.md has the effect of each constant.
"""

import enum
import math
from dataclasses import dataclass

from hearthline.router.admission.fair_shares import FairShares, Shedding
from hearthline.router.fleet.pools import Pool, Stratum

_UPDATE_INTERVAL_S = 0.05
_LIGHT_LOAD_UPDATE_INTERVAL_S = 0.2
_LIGHT_LOAD_OCCUPANCY = 0.6

_MIN_HOLD_HEADROOM = 0.03
_HOLD_HEADROOM_PER_S = 1.0
"""Of the round trip, for which each pull holds a free slot that other searches then miss."""
_HEADROOM_SLOT_COUNT = 18
"""Beyond the held slots, for the occupancy's fluctuation and for prompts that need a fast GPU."""
_MIN_HEADROOM = 0.045
_MAX_HEADROOM = 0.13
_TOLERATED_HEADROOM_SHARE = 0.4
"""Searches begin to fail when a peak of the occupancy uses more of the headroom than this."""
_OVERSHOOT_GAIN = 2.5
_NEIGHBOUR_HEADROOM = 0.1
"""This share of the neighbours' slots is not counted as room, so that this metro sheds first."""
_LAG_HEADROOM_PER_S = 4.0
"""Added for a router's loop lag, which keeps free slots held and delays its refusals."""
_MAX_LAG_HEADROOM = 0.05
_LAG_HEADROOM_REFUSAL_SHARE = 0.1
_LONG_SEARCH_OCCUPANCY_RANGE = 0.15
"""Further below the target, a search fails for lack of prefill time, and not because of holds."""
_LONG_SEARCH_MAX_FAILURE_SHARE = 0.1
"""Ending the long searches causes more failures, so a few must not end them."""
_TREND_S = 3.0
"""The occupancy is extrapolated this far, which is about as long as a request holds its slot."""
_IGNORED_TREND = 0.06
"""After a ramp, where the whole trend would keep the fleet below its target for about 15 s."""
_MAX_TREND = 0.3
_SLOPE_MEMORY_S = 0.7
_MIN_RAMP_SLOPE_PER_S = 0.07
_MIN_RAMP_FLUCTUATIONS_PER_S = 2.0
_RAMP_HORIZON_S = 1.4
"""A rise that is levelling off does not reach the target within this time, and sheds nothing."""
_MIN_RAMP_SLOT_COUNT = 128
"""In a smaller fleet, one burst that fits would look like the start of an overload."""
_MIN_RAMP_GROWTH = 1.15
"""Of the router's own requests over their mean, because a neighbour's work is not its overload."""
_REQUEST_COUNT_MEMORY_S = 2.5

_OVERLOAD_REFUSAL_SHARE = 0.1
"""A smaller excess is left to fail in placement, because the headroom would cost as much."""
_IGNORED_REFUSAL_COUNT = 3
_OVERLOAD_HOLD_S = 8.0
"""Outlasts a dip of a slight overload. Nothing is shed while the occupancy is below its target."""
_MAX_PROBE_INTERVAL_S = 0.5

_REFUSAL_MEMORY_S = 2.5
_REFUSAL_GAIN = 0.9
"""Below 1, so that routers which see the same occupancy converge on the same share."""
_OCCUPANCY_GAIN = 6.0
_REQUIRED_SHED_RATIO = 0.4
"""The headroom absorbs the rest of a peak of the share to shed, so no protected tenant must."""
_FAILURE_MEMORY_S = 0.5
_FAILURE_GAIN = 10.0
_IGNORED_FAILURE_SHARE = 0.03
_EARLY_FAILURE_GAIN = 4.0
"""For unprotected tenants, who need not wait for the mean refusal share to rise."""
_MAX_EARLY_SHED_SHARE = 0.5


class Admission(enum.Enum):
    LONG_SEARCH = enum.auto()
    FULL_SEARCH = enum.auto()
    SHORT_SEARCH = enum.auto()
    REFUSED = enum.auto()


@dataclass(frozen=True, slots=True)
class Load:
    """What a router sees of one model's fleet, and of itself."""

    occupancy: float
    slot_count: int
    request_count: int
    """The router's own requests in progress."""
    lag_shed_share: float = 0.0
    """The share to shed because the router's core or the journal is saturated."""
    loop_lag_s: float = 0.0
    neighbour_gpu_ratio: float = 0.0
    """Linked GPUs of other metros for each of this metro. Their changes add to `occupancy`."""
    typical_rtt_s: float = 0.0

    @property
    def fluctuation(self) -> float:
        """The standard deviation of the occupancy under a steady load."""
        return 1 / math.sqrt(self.slot_count + 1)

    @property
    def headroom(self) -> float:
        """The share of slots to keep free."""
        held_share = max(_MIN_HOLD_HEADROOM, _HOLD_HEADROOM_PER_S * self.typical_rtt_s)
        spare_share = _HEADROOM_SLOT_COUNT / max(1, self.slot_count)
        return min(max(_MIN_HEADROOM, held_share + spare_share), _MAX_HEADROOM)


@dataclass(slots=True)
class _RecentRefusals:
    """Exponentially decaying counts."""

    memory_s: float
    ignored_count: int = 0
    request_count: float = 0.0
    refusal_count: float = 0.0

    def update_share(self, elapsed_s: float) -> float:
        decay = math.exp(-elapsed_s / self.memory_s)
        self.request_count *= decay
        self.refusal_count *= decay
        return max(0.0, self.refusal_count - self.ignored_count) / max(1.0, self.request_count)


class OverloadControl:
    """One router's control of one model's fleet. Call `update_load` once `update_at` is reached."""

    def __init__(self) -> None:
        self.update_at = -math.inf
        self._shares = FairShares()
        """Of the fleet, by the requests to all routers."""
        self._router_shares = FairShares()
        """Of this router's core and its writes, by its own requests."""
        self._refusals = _RecentRefusals(_REFUSAL_MEMORY_S, _IGNORED_REFUSAL_COUNT)
        """Of all routers' requests, whether they were shed or failed in placement."""
        self._failures = _RecentRefusals(_FAILURE_MEMORY_S)
        """Of the requests that were given a search."""
        self._mean_occupancy = self._recent_occupancy = self._mean_request_count = 0.0
        self._shortens_searches = self._has_room = False
        self._updated_at = self._overloaded_at = self._searched_at = -math.inf
        self._request_count_at_search = 0

    def update_load(self, load: Load, now: float) -> None:
        elapsed_s, self._updated_at = now - self._updated_at, now
        refusal_share = self._refusals.update_share(elapsed_s)
        failure_share = self._failures.update_share(elapsed_s)
        excess_occupancy, is_ramp = self._predict_excess_occupancy(load, elapsed_s)
        excess_occupancy += _compute_lag_headroom(load.loop_lag_s, refusal_share)
        if is_ramp or refusal_share > _OVERLOAD_REFUSAL_SHARE:
            self._overloaded_at = now
        is_overloaded = now - self._overloaded_at < _OVERLOAD_HOLD_S
        by_occupancy = by_failures = by_early_failures = 0.0
        # A router that has not searched lately asks the nodes instead of trusting their reports.
        if is_overloaded and now - self._searched_at < _MAX_PROBE_INTERVAL_S:
            by_occupancy = _REFUSAL_GAIN * refusal_share + _OCCUPANCY_GAIN * excess_occupancy
            if by_occupancy > 0:  # Otherwise a slight overload would fill the fleet periodically.
                self._overloaded_at = now
            excess_failure_share = failure_share - _IGNORED_FAILURE_SHARE
            by_failures = min(refusal_share, _FAILURE_GAIN * excess_failure_share)
            by_early_failures = min(
                _MAX_EARLY_SHED_SHARE, _EARLY_FAILURE_GAIN * excess_failure_share
            )
        self._shortens_searches = by_failures > max(by_occupancy, 0)
        self._has_room = (
            is_overloaded
            and excess_occupancy > -_LONG_SEARCH_OCCUPANCY_RANGE
            and failure_share < _LONG_SEARCH_MAX_FAILURE_SHARE
        )
        required_share = max(_REQUIRED_SHED_RATIO * by_occupancy, by_failures)
        target_share = max(by_occupancy, by_failures, by_early_failures)
        self._shares.update_level(Shedding(target_share, required_share, refusal_share), elapsed_s)
        lag_share = load.lag_shed_share
        self._router_shares.update_level(Shedding(lag_share, lag_share, lag_share / 2), elapsed_s)
        is_light = not (is_overloaded or lag_share) and load.occupancy < _LIGHT_LOAD_OCCUPANCY
        self.update_at = now + (_LIGHT_LOAD_UPDATE_INTERVAL_S if is_light else _UPDATE_INTERVAL_S)

    def admit_request(
        self, tenant: str, weight: float, request_count: int, now: float
    ) -> Admission:
        self._refusals.request_count += 1
        has_router_capacity = self._router_shares.admit_request(tenant, weight)
        if not (self._shares.admit_request(tenant, weight) and has_router_capacity):
            self._refusals.refusal_count += 1
            return Admission.REFUSED
        self._searched_at, self._request_count_at_search = now, request_count
        if self._shortens_searches and self._shares.is_above_share(tenant):
            return Admission.SHORT_SEARCH
        return Admission.LONG_SEARCH if self._has_room else Admission.FULL_SEARCH

    def record_placement(self, tenant: str, *, is_placed: bool) -> None:
        self._failures.request_count += 1
        if not is_placed:
            self._failures.refusal_count += 1
            self._refusals.refusal_count += 1

    def record_peer_counts(
        self, tenant: str, weight: float, request_count: int, refusal_count: int
    ) -> None:
        self._shares.record_requests(tenant, weight, request_count)
        self._refusals.request_count += request_count
        self._refusals.refusal_count += refusal_count

    def _predict_excess_occupancy(self, load: Load, elapsed_s: float) -> tuple[float, bool]:
        """Return how far the occupancy will be above its target, and whether a ramp causes that."""

        def update_mean(mean: float, value: float, memory_s: float) -> float:
            return value + (mean - value) * math.exp(-elapsed_s / memory_s)

        self._mean_occupancy = update_mean(self._mean_occupancy, load.occupancy, _TREND_S)
        self._recent_occupancy = update_mean(
            self._recent_occupancy, load.occupancy, _SLOPE_MEMORY_S
        )
        self._mean_request_count = update_mean(
            self._mean_request_count, load.request_count, _REQUEST_COUNT_MEMORY_S
        )
        slope_per_s = (load.occupancy - self._recent_occupancy) / _SLOPE_MEMORY_S
        slope_per_s /= 1 + load.neighbour_gpu_ratio
        trend = load.occupancy - self._mean_occupancy
        # Requests that ended since the last search freed slots that no report shows yet.
        remaining_share = min(1.0, (load.request_count + 1) / (self._request_count_at_search + 1))
        target = 1 - load.headroom
        occupancy = load.occupancy * remaining_share
        is_ramp = (
            self._mean_occupancy < target < occupancy + min(trend, _MAX_TREND)
            and slope_per_s > _MIN_RAMP_SLOPE_PER_S
            and slope_per_s > _MIN_RAMP_FLUCTUATIONS_PER_S * load.fluctuation
            and load.occupancy + _RAMP_HORIZON_S * slope_per_s > target
            and load.request_count >= _MIN_RAMP_GROWTH * self._mean_request_count
            and load.slot_count >= _MIN_RAMP_SLOT_COUNT
            and self._shares.count_tenants() > 1  # Otherwise the headroom would protect nobody.
        )
        if trend > 0 and not is_ramp:
            trend = _MAX_TREND * max(0.0, trend - _IGNORED_TREND) / (_MAX_TREND - _IGNORED_TREND)
        overshoot = max(0.0, occupancy - target - _TOLERATED_HEADROOM_SHARE * load.headroom)
        return occupancy + min(trend, _MAX_TREND) + _OVERSHOOT_GAIN * overshoot - target, is_ramp


def _compute_lag_headroom(loop_lag_s: float, refusal_share: float) -> float:
    # A slight excess must not pay for all of it.
    weight = min(1.0, max(0.0, refusal_share / _LAG_HEADROOM_REFUSAL_SHARE - 1))
    return weight * min(_LAG_HEADROOM_PER_S * loop_lag_s, _MAX_LAG_HEADROOM)


def measure_occupancy(pool: Pool) -> tuple[float, int]:
    """Return the mean occupancy of the metro's GPUs, less the neighbours' room, and its slots.

    Each GPU counts once, so that a home that claims many slots cannot cause refusals.
    """
    free_shares = _list_free_shares(pool.primary)
    room = sum(share - _NEIGHBOUR_HEADROOM for share in _list_free_shares(pool.neighbours))
    free_gpu_count = sum(free_shares) + max(0.0, room)
    occupancy = max(0.0, 1 - free_gpu_count / max(1, len(free_shares)))
    return occupancy, sum(gpu.state.allowed_slots for gpu in pool.primary.gpus)


def _list_free_shares(stratum: Stratum) -> list[float]:
    states = (gpu.state for gpu in stratum.gpus)
    return [max(0.0, 1 - s.used_slots / s.allowed_slots) for s in states if s.allowed_slots]
