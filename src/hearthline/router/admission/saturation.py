"""Limits new work to what the router's core and its journal can take, fairly among tenants."""

import itertools
import math
from collections.abc import Callable

from hearthline.protocol import parameters
from hearthline.router.decay import DecayingSum, DecayingSums

_IGNORED_WRITE_COUNT = 4
"""The oldest pending writes, which may be slow only because they are large."""
_RATE_TIME_CONSTANT_S = 1.0
_RATE_RATIO = 4
_UPDATE_INTERVAL_S = 0.01
_NEGLIGIBLE_LAG_RATIO = 0.05
_MAX_STEP_S = 0.25


class CommitLag:
    """How long the writes of records wait for the journal, with their retries."""

    def __init__(self) -> None:
        self._started_at_by_id: dict[str, float] = {}
        self._last_duration_s = 0.0
        self._newest_start_at = -math.inf
        """Of the writes that have had a result."""

    def start_write(self, request_id: str, now: float) -> None:
        self._started_at_by_id[request_id] = now

    def record_try(self, request_id: str, now: float) -> None:
        """Note that a try has committed or timed out."""
        started_at = self._started_at_by_id[request_id]
        self._last_duration_s = now - started_at
        self._newest_start_at = max(self._newest_start_at, started_at)

    def finish_write(self, request_id: str) -> None:
        del self._started_at_by_id[request_id]

    def get_lag_s(self, now: float) -> float:
        """Count a wait only while writes are pending, and the latest try was as slow.

        An election shows only one of the two at a time, and refusals cannot shorten it.
        """
        start_times = itertools.islice(self._started_at_by_id.values(), _IGNORED_WRITE_COUNT, None)
        return min(now - next(start_times, now), self._last_duration_s)

    def is_stalled(self, timeout_s: float, now: float) -> bool:
        """Return whether all writes take over `timeout_s`, and not only one tenant's large ones."""
        return now - self._newest_start_at > timeout_s and self.get_lag_s(now) > timeout_s


class WorkLimiter:
    """Limits the router's rate of work, which is counted in small requests.

    The limit falls while the lag is above its target, and rises otherwise until it is out of reach.
    Each tenant's rate per unit of weight is capped in proportion to the unused part of the limit.
    That is weighted max-min fairness, in constant time.
    """

    def __init__(self, get_lag_ratio: Callable[[float], float]) -> None:
        """`get_lag_ratio` returns the lag at a time, divided by its target."""
        self._limit = math.inf
        self._get_lag_ratio = get_lag_ratio
        self._rates = DecayingSums(_RATE_TIME_CONSTANT_S)
        self._total_rate = DecayingSum(_RATE_TIME_CONSTANT_S)
        self._mean_weight = self._mean_rate = 1.0
        """Of the tenants, weighted by their recent work."""
        self._updated_at = -math.inf

    @property
    def is_active(self) -> bool:
        return self._limit < math.inf

    def is_limited(self, tenant: str, weight: float, now: float) -> bool:
        if now >= self._updated_at + _UPDATE_INTERVAL_S:
            self._update_limit(now)
        if self._limit == math.inf:
            return False
        unused_rate = self._limit - self._total_rate.get_value(now)
        # Beyond the limit, a tenant that is far smaller than those who caused it goes on.
        max_rate = max(_RATE_RATIO * unused_rate, self._mean_rate / _RATE_RATIO - 1)
        return self._rates.get_value(tenant, now) >= max_rate * weight / self._mean_weight

    def record_work(self, tenant: str, work: float, weight: float, now: float) -> None:
        fraction = work / self._total_rate.add_amount(work, now)
        self._mean_weight += fraction * (weight - self._mean_weight)
        self._mean_rate += fraction * (self._rates.add_amount(tenant, work, now) - self._mean_rate)

    def _update_limit(self, now: float) -> None:
        step_s, self._updated_at = min(now - self._updated_at, _MAX_STEP_S), now
        error = -math.log(max(self._get_lag_ratio(now), _NEGLIGIBLE_LAG_RATIO))
        if error >= 0 and self._limit == math.inf:
            return
        # From this limit, a short stall refuses nothing and lasting lag soon has an effect.
        distant_limit = 2 * self._total_rate.get_value(now)
        limit = min(self._limit, distant_limit) if error < 0 else self._limit
        limit *= math.exp(parameters.LAG_GAIN_PER_S * error * step_s)
        # Little work does not saturate a core, so refusing some would not reduce the lag.
        limit = max(limit, parameters.MIN_WORK_RATE)
        self._limit = math.inf if limit > distant_limit and error > 0 else limit
