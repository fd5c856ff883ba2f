"""What each event of a scenario cost the clients, in seconds of offered traffic."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History, RequestRecord
from hearthline.testbed.outcomes import find_first_response, is_clean_800
from hearthline.testbed.plan import Plan
from hearthline.testbed.report.samples import divide
from hearthline.testbed.scenario import Event

_LEAD_S = 1.0
"""A fault also affects the requests that arrived this long before it."""
_RECOVERY_S = 20.0
"""The time allowed after a fault is undone.

A restarted replica can take most of it to vote again.
"""
_INTERVAL_S = 10
_OUTLIER_DEVIATIONS = 3
"""The standard deviations of a Poisson count beyond which a second is an outlier."""


@dataclass(frozen=True, slots=True)
class _Stream:
    affected_s: float
    """When a cut stream fell silent, or when any other arrived."""
    defect: str | None
    """None is a clean stream."""
    is_keyed: bool
    has_sdk_error: bool
    silence_s: float
    """The longest wait after a chunk, for the next one or for the response's end."""
    silence_start_s: float


@dataclass(frozen=True, slots=True)
class _Period:
    start_s: float
    end_s: float

    def __contains__(self, time_s: float) -> bool:
        return self.start_s <= time_s < self.end_s


def measure_lost_traffic(plan: Plan, history: History) -> list[dict[str, Any]]:
    """Return the figures of each event, in the order of the scenario."""
    scenario = plan.scenario
    if not scenario.events:
        return []
    streams = [
        _create_stream(record, history.started_at)
        for record in history.requests
        if record.is_interactive_stream
        and record.scheduled_at - history.started_at >= scenario.warmup_s
    ]
    periods = [_find_period(plan, event) for event in scenario.events]
    # An event that lasts for all of the scored time is a condition of the run, and no fault.
    fault_periods = [p for p in periods if p.start_s >= scenario.warmup_s or p.end_s < math.inf]
    unaffected = [s for s in streams if not any(s.affected_s in each for each in fault_periods)]
    baseline_share = _measure_baseline(unaffected)
    rate = len(streams) / (scenario.duration_s - scenario.warmup_s)
    return [_measure_period(streams, period, baseline_share, rate) for period in periods]


def _measure_baseline(streams: Sequence[_Stream]) -> float:
    """Return the usual unclean share of `streams`.

    Seconds of a spike or a stall are left out, because they would hide an event's cost.
    """
    seconds = group_by(streams, lambda stream: int(stream.affected_s)).values()
    counts = [(sum(bool(stream.defect) for stream in each), len(each)) for each in seconds]
    median = statistics.median([unclean for unclean, _ in counts] or [0])
    limit = median + _OUTLIER_DEVIATIONS * math.sqrt(median + 1)
    usual = [each for each in counts if each[0] <= limit]
    return divide(sum(unclean for unclean, _ in usual), sum(total for _, total in usual)) or 0.0


def _find_period(plan: Plan, event: Event) -> _Period:
    """Return the period that `event` affects.

    The recovery from an event ends early if another event starts.
    """
    faults = (fault for fault in plan.faults if fault.event is event)
    undone_s = max((math.inf if f.end_s is None else f.end_s for f in faults), default=event.at_s)
    later_starts_s = (e.at_s - _LEAD_S for e in plan.scenario.events if e.at_s >= undone_s)
    return _Period(event.at_s - _LEAD_S, min([undone_s + _RECOVERY_S, *later_starts_s]))


def _measure_period(
    streams: Sequence[_Stream], period: _Period, baseline_share: float, rate: float
) -> dict[str, Any]:
    affected = [stream for stream in streams if stream.affected_s in period]
    defects = Counter(f"{'keyed_' * s.is_keyed}{s.defect}" for s in affected if s.defect)
    silences_s = (stream.silence_s for stream in streams if stream.silence_start_s in period)
    return {
        "lost_traffic_s": divide(max(0.0, defects.total() - baseline_share * len(affected)), rate),
        "baseline_unclean_share": baseline_share,
        "unclean_streams": dict(sorted(defects.items())),
        "sdk_errors": sum(stream.has_sdk_error for stream in affected),
        "silence_max_s": round(max(silences_s, default=0.0), 2),
        "lowest_10_s_clean_800_share": _find_lowest_clean_share(affected),
    }


def _find_lowest_clean_share(streams: Sequence[_Stream]) -> float | None:
    """Return the lowest share of any `_INTERVAL_S` whole seconds, or of all if there are fewer."""
    offered = Counter(int(stream.affected_s) for stream in streams)
    clean = Counter(int(stream.affected_s) for stream in streams if not stream.defect)
    if not offered:
        return None
    starts = range(min(offered), max(min(offered), max(offered) + 1 - _INTERVAL_S) + 1)
    intervals = (range(start, start + _INTERVAL_S) for start in starts)
    shares = (divide(sum(clean[s] for s in i), sum(offered[s] for s in i)) for i in intervals)
    return min(share for share in shares if share is not None)


def _create_stream(record: RequestRecord, started_at: float) -> _Stream:
    response, first_status = find_first_response(record), record.calls[0].http_status
    affected_at = silence_start_at = record.scheduled_at
    silence_s, defect = 0.0, None
    if response and response.first_token_at and response.last_token_at:
        chunk_at = response.first_token_at
        end_wait_ms = 1000 * (response.ended_at - response.last_token_at)
        for gap_ms in (*response.chunk_gaps_ms, end_wait_ms):
            if gap_ms / 1000 > silence_s:
                silence_s, silence_start_at = gap_ms / 1000, chunk_at
            chunk_at += gap_ms / 1000
    if response and response.result != "completed":
        affected_at, defect = response.last_token_at or affected_at, "cut"
    elif not is_clean_800(record):
        defects: dict[int, str] = {HTTPStatus.OK: "late", HTTPStatus.TOO_MANY_REQUESTS: "busy"}
        defect = defects.get(first_status, "unavailable")
    return _Stream(
        affected_s=affected_at - started_at,
        defect=defect,
        is_keyed=record.has_idempotency_key,
        has_sdk_error=response is None or defect == "cut",
        silence_s=silence_s,
        silence_start_s=silence_start_at - started_at,
    )
