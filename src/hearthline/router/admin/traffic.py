"""A metro's recent request rates, derived from its routers' counters."""

import collections
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import TypeAlias, TypeVar

from hearthline.router.admin.clean_share import summarize_results
from hearthline.router.admin.schema import Traffic
from hearthline.router.metrics import FIRST_TOKEN_BUCKETS_S, StreamResult

INTERVAL_S = 5.0
_INTERVAL_COUNT = 120
_RECENT_INTERVAL_COUNT = 12

Counts: TypeAlias = dict[str, float]
"""Counts by the names of `Monitor.read_totals`. A missing name is 0."""

_Number = TypeVar("_Number", int, float)


@dataclass(slots=True)
class _Interval:
    duration_s: float = 0.0
    counts: Counts = field(default_factory=dict)


class TrafficHistory:
    """Records a metro's rates from its routers' totals.

    Every router has one, so the counts of a dead router are kept.
    """

    def __init__(self, now: float) -> None:
        self._intervals: dict[int, _Interval] = {}
        self._started_at = self._recorded_at = now
        self._baselines: dict[str, tuple[str, float, Counts]] = {}
        """Each router's instance ID, uptime and totals."""

    def record_totals(
        self, router_id: str, instance_id: str, uptime_s: float, totals: Counts, now: float
    ) -> None:
        """Add a router's increase since its previous totals. `now` must not decrease."""
        index = int(now // INTERVAL_S)
        if index not in self._intervals:
            first_index = index - _INTERVAL_COUNT
            self._intervals = {i: each for i, each in self._intervals.items() if i >= first_index}
        interval = self._intervals.setdefault(index, _Interval())
        if now - self._recorded_at < 3 * INTERVAL_S:
            interval.duration_s += now - self._recorded_at
        self._recorded_at = now
        known_id, known_uptime_s, baseline = self._baselines.get(router_id, ("", 0.0, {}))
        if known_id != instance_id:
            known_uptime_s, baseline = 0.0, {}
        if uptime_s < known_uptime_s:
            return  # A reply of a concurrent poll has overtaken this one.
        self._baselines[router_id] = instance_id, uptime_s, totals
        # The increase of a longer time would look like a peak of this interval.
        if uptime_s - known_uptime_s < min(3 * INTERVAL_S, now - self._started_at + 1):
            for name, total in totals.items():
                if increase := total - baseline.get(name, 0):
                    interval.counts[name] = interval.counts.get(name, 0) + increase

    def fill_gaps(self, history: list[Counts | None], now: float) -> None:
        """Take the intervals that this router lacks from another router's `list_rates`."""
        for age, rates in enumerate(history):
            if rates is not None:
                counts = {name: rate * INTERVAL_S for name, rate in rates.items()}
                index = int(now // INTERVAL_S) - 1 - age
                self._intervals.setdefault(index, _Interval(INTERVAL_S, counts))

    def compute_recent_rates(self, now: float) -> Counts:
        index = int(now // INTERVAL_S)
        return self._compute_rates(range(index - _RECENT_INTERVAL_COUNT, index + 1)) or {}

    def list_rates(self, now: float) -> list[Counts | None]:
        """Return the rates of each finished interval, newest first, or None if it has no sample."""
        index = int(now // INTERVAL_S)
        return [self._compute_rates([index - 1 - age]) for age in range(_INTERVAL_COUNT)]

    def _compute_rates(self, indices: Iterable[int]) -> Counts | None:
        intervals = [self._intervals[index] for index in indices if index in self._intervals]
        if not (duration_s := sum(interval.duration_s for interval in intervals)):
            return None
        counts = sum_counts(interval.counts for interval in intervals)
        return {name: count / duration_s for name, count in counts.items()}


def sum_counts(mappings: Iterable[Mapping[str, _Number]]) -> dict[str, _Number]:
    sums: dict[str, _Number] = collections.defaultdict(int)
    for mapping in mappings:
        for name, count in mapping.items():
            sums[name] += count
    return dict(sums)


def summarize_rates(rates: Counts, *, is_fleet: bool) -> Traffic:
    """Return the `Traffic` of `rates`.

    For the fleet, a request that one metro refused and another accepted is not refused.
    """
    accepted = rates.get("accepted", 0.0)
    refused = rates.get("client_refusals" if is_fleet else "capacity_refusals", 0.0)
    started = rates.get("first_token:+Inf", 0.0)
    return Traffic(
        accepted,
        refused,
        sum(rate for name, rate in rates.items() if name.startswith("moves:")),
        rates.get("unauthorized:api", 0.0),
        refused / (accepted + refused) if accepted or refused else None,
        1 - rates.get("late_first_tokens", 0.0) / started if started else None,
        _estimate_first_token_ms(rates, 0.5 * started) if started else None,
        _estimate_first_token_ms(rates, 0.99 * started) if started else None,
        summarize_results(
            {each.value: rates.get(f"stream_results:{each}", 0.0) for each in StreamResult}
        ),
    )


def _estimate_first_token_ms(rates: Counts, rank: float) -> float:
    """Interpolate inside a bucket, as Prometheus's `histogram_quantile` does."""
    lower_s = lower_rank = 0.0
    for upper_s in FIRST_TOKEN_BUCKETS_S:
        if (upper_rank := rates.get(f"first_token:{upper_s}", 0.0)) >= rank:
            share = (rank - lower_rank) / (upper_rank - lower_rank)
            return math.ceil(1000 * (lower_s + share * (upper_s - lower_s)))
        lower_s, lower_rank = upper_s, upper_rank
    return 1000 * lower_s
