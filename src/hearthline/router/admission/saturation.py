"""Limits new work to what the router's core and its journal can take, fairly among tenants."""

import itertools
import math
from collections.abc import Callable

from hearthline.protocol import parameters
from hearthline.router.admission.refusals import Shedding
from hearthline.router.decay import DecayingSum, DecayingSums

_IGNORED_WRITE_COUNT = 4
"""The oldest pending writes, which may be slow only because they are large."""
_RATE_TIME_CONSTANT_S = 1.0
_UPDATE_INTERVAL_S = 0.05
_BODY_TIMEOUT_S = 0.5
"""Exceeds the iterations of a lagging loop between a valid call's headers and its admission."""
_MIN_LAG_RATIO = 0.6
"""Bounds the limit's growth, which otherwise overshoots before the lag shows it."""
_START_LAG_RATIO = 5 / 3
"""A limit begins only beyond this, because a nearly saturated core often passes its target."""
_MAX_STEP_S = 0.25
_MIN_FLOOR_SCALE = 0.25
_SATURATED_LAG_RATIO = 4
"""A core that only shares its machine, or accepts many links, seldom lags this much for long."""
_FLOOR_DECAY_PER_S = 3.0
_FLOOR_GROWTH_PER_S = 0.25
"""Relative changes of the floors, while the loop's lag is above that ratio and otherwise."""
_SATURATED_CORE_FRACTION = 0.85
_IDLE_LAG_RATIO = 0.2
_IDLE_CORE_FRACTION = 0.6
"""A core below both has only stalled, and its floors return as fast as they fell."""


def _compute_floor_gain_per_s(loop_lag_ratio: float, core_fraction: float) -> float:
    if loop_lag_ratio > _SATURATED_LAG_RATIO:
        return -_FLOOR_DECAY_PER_S
    if loop_lag_ratio > _START_LAG_RATIO and core_fraction > _SATURATED_CORE_FRACTION:
        # At a longer lag, a keyed request's commit and votes outlast its forwarder's timeout.
        ratio, max_ratio = (
            loop_lag_ratio / _START_LAG_RATIO,
            _SATURATED_LAG_RATIO / _START_LAG_RATIO,
        )
        return -_FLOOR_DECAY_PER_S * math.log(ratio, max_ratio)
    is_idle = loop_lag_ratio < _IDLE_LAG_RATIO and core_fraction < _IDLE_CORE_FRACTION
    return _FLOOR_DECAY_PER_S if is_idle else _FLOOR_GROWTH_PER_S


class CommitLag:
    """How long the writes of records wait for the journal, with their retries."""

    def __init__(self) -> None:
        self._started_at_by_id: dict[str, float] = {}
        self._last_duration_s = 0.0
        self._newest_start_at = -math.inf
        """The latest start of a write that has had a result."""
        self._committed_at = -math.inf

    def start_write(self, request_id: str, now: float) -> None:
        self._started_at_by_id[request_id] = now

    def record_try(self, request_id: str, now: float) -> None:
        """Note that a try has committed or timed out."""
        started_at = self._started_at_by_id[request_id]
        self._last_duration_s = now - started_at
        self._newest_start_at = max(self._newest_start_at, started_at)

    def finish_write(self, request_id: str) -> None:
        del self._started_at_by_id[request_id]

    def record_commit(self, now: float) -> None:
        self._committed_at = now

    def measure_silence_s(self, now: float) -> float:
        """Return how long several writes have been pending without any commit."""
        start_times = itertools.islice(self._started_at_by_id.values(), _IGNORED_WRITE_COUNT, None)
        return now - max(next(start_times, now), self._committed_at)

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
    """Limits the work between admission and answer, which is counted in small requests.

    Like a congestion window, that limit lets in work only as fast as earlier work ends. It falls
    while the lag is above its target, and rises otherwise until it is out of reach.

    A tenant's limit is inversely proportional to its rate per unit of weight, so the largest are
    refused first until they are level. That is weighted max-min fairness, in constant time.
    """

    def __init__(
        self,
        get_lag_ratios: Callable[[float], tuple[float, float]],
        get_cpu_time: Callable[[], float] = float,
    ) -> None:
        """`get_lag_ratios` returns the loop's and the commits' lags, divided by their targets."""
        self.is_lagging = False
        """True from a lag above `_START_LAG_RATIO` until the limit is out of reach again."""
        self._unparsed_work = 0
        """Admitted by its headers. Bodies may never arrive, so every update forgets it."""
        self._pending_work: dict[str, tuple[int, float]] = {}
        """The same by tenant, with its weight."""
        self._overdue_work: dict[str, tuple[int, float]] = {}
        """Earlier pending work, which is recorded as its tenant's work at `_overdue_at`.

        Bodies that are refused before admission can saturate the core too.
        """
        self._overdue_at = -math.inf
        self.shedding = Shedding()
        self._is_active = False
        self._limit = math.inf
        self._peak_work = 0
        """The most work since the last update.

        Commits come in batches, so it may now be far less.
        """
        self._floor_scale = 1.0
        """The factor on `MIN_STARTING_WORK` and `MIN_WORK_RATE`, which a slow core may not reach.
        """
        self._get_lag_ratios = get_lag_ratios
        self._get_cpu_time = get_cpu_time
        self._updated_cpu_s = 0.0
        self._levels = DecayingSums(_RATE_TIME_CONSTANT_S)
        """Each tenant's rate of work per unit of weight."""
        self._mean_level = 0.0
        """Weighted by recent work."""
        self._total_rate = DecayingSum(_RATE_TIME_CONSTANT_S)
        self._updated_at = -math.inf

    def is_limited(self, tenant: str, weight: float, starting_work: int, now: float) -> bool:
        """Return whether `tenant` may start no more work.

        `starting_work` is that of all tenants.
        """
        if starting_work > self._peak_work:
            self._peak_work = starting_work
        if now >= self._updated_at + _UPDATE_INTERVAL_S:
            self._update_limit(now)
        work = starting_work + self._unparsed_work
        min_limit = self._floor_scale * parameters.MIN_STARTING_WORK
        limit = self._limit if self._is_active and work >= min_limit else math.inf
        # Before any lag shows, many tenants together may start little more than one alone.
        if 2 * starting_work > parameters.MAX_STARTING_WORK:
            limit = min(limit, parameters.MAX_STARTING_WORK / 2)
        elif limit == math.inf:
            return False
        return work * self.get_level(tenant, weight, now) >= limit * self._mean_level

    def get_level(self, tenant: str, weight: float, now: float) -> float:
        """Return the tenant's rate of work per unit of weight, with one more small request."""
        return self._levels.get_value(tenant, now) + 1 / weight

    def record_headers(self, tenant: str, work: int, weight: float) -> None:
        """Note a call that its headers have admitted."""
        self._unparsed_work += work
        self._pending_work[tenant] = self._pending_work.get(tenant, (0, 0))[0] + work, weight

    def record_body(self, tenant: str) -> None:
        """Note that a call has reached admission. One iteration parses its bodies together."""
        self._unparsed_work = 0
        self._pending_work.pop(tenant, None)
        self._overdue_work.pop(tenant, None)

    def record_work(self, tenant: str, work: float, weight: float, now: float) -> None:
        level = self._levels.add_amount(tenant, work / weight, now)
        fraction = work / self._total_rate.add_amount(work, now)
        self._mean_level += fraction * (level - self._mean_level)

    def _update_limit(self, now: float) -> None:
        elapsed_s, cpu_s = now - self._updated_at, self._get_cpu_time()
        step_s, core_fraction = (
            min(elapsed_s, _MAX_STEP_S),
            (cpu_s - self._updated_cpu_s) / elapsed_s,
        )
        self._updated_at, self._updated_cpu_s = now, cpu_s
        lag_ratio = max(lag_ratios := self._get_lag_ratios(now))
        gain = _compute_floor_gain_per_s(lag_ratios[0], core_fraction)
        scale = self._floor_scale * math.exp(gain * step_s)
        self._floor_scale = scale = min(max(_MIN_FLOOR_SCALE, scale), 1.0)
        is_counted = self.is_lagging or lag_ratio > _START_LAG_RATIO
        error = -math.log(max(is_counted * lag_ratio, _MIN_LAG_RATIO))
        limit = self._limit
        if error < 0:
            # A slight lag refuses nothing at first. At twice the target, the work stops growing.
            limit = min(limit, self._peak_work * max(1.0, 2 * math.exp(error)) ** 2)
        limit *= math.exp(parameters.LAG_GAIN_PER_S * error * step_s)
        self.is_lagging = error < 0 or limit <= parameters.MAX_STARTING_WORK
        limit = max(limit, scale * parameters.MIN_STARTING_WORK)
        self._limit = limit if self.is_lagging else math.inf
        # Little work does not saturate a core, so refusing some would not reduce the lag.
        if now >= self._overdue_at:
            for tenant, (work, weight) in self._overdue_work.items():
                self.record_work(tenant, work, weight, now)
            self._overdue_work, self._pending_work = self._pending_work, {}
            self._overdue_at = now + _BODY_TIMEOUT_S
        is_busy = self._total_rate.get_value(now) > scale * parameters.MIN_WORK_RATE
        self._is_active = self.is_lagging and is_busy
        self._unparsed_work = self._peak_work = 0
