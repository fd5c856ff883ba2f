"""How the system responded to each event of a scenario, as clients and engines saw it.

Times count from the moment at which the harness began to apply a fault, or to undo it.
"""

import math
import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

from hearthline.testbed.checker.power import list_excess_draws
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History, RequestRecord
from hearthline.testbed.load.client import SILENCE_TIMEOUT_S
from hearthline.testbed.outcomes import TTFT_TARGET_MS, find_first_response, get_status, get_ttft_ms
from hearthline.testbed.plan import Fault, Plan
from hearthline.testbed.report.engine_work import group_attempts, is_moved
from hearthline.testbed.report.lost_traffic import measure_lost_traffic
from hearthline.testbed.report.samples import Sample, divide, get_quantile, summarize_samples
from hearthline.testbed.scenario import Event

WINDOW_S = 10.0

_CLOCK_TOLERANCE_S = 0.01
_FAILOVER_S = 2.0
"""The time after which a request without an idempotency key should avoid a failed metro."""


@dataclass(frozen=True, slots=True)
class _AppliedFault:
    metro: str
    target_id: str | None
    started_at: float
    ended_at: float


def measure_events(plan: Plan, history: History, samples: Sequence[Sample]) -> list[dict[str, Any]]:
    """Return the figures of each event, in the order of the scenario."""
    observer = _Observer(plan, history)
    figures = []
    for event, cost in zip(plan.scenario.events, measure_lost_traffic(plan, history), strict=True):
        faults = [observer.locate_fault(fault) for fault in plan.faults if fault.event is event]
        metros = {fault.metro for fault in faults}
        end_s = event.at_s + event.over_s + WINDOW_S
        window = [s for s in samples if s.metro in metros and event.at_s <= s.arrival_s < end_s]
        forwarding = observer.measure_forwarding(faults) if plan.scenario.forwarding else {}
        figures.append(
            {
                "target_count": len(faults),
                **cost,
                **observer.measure_response(event, faults),
                **forwarding,
                "window": summarize_samples(window, end_s - event.at_s)
                | _count_cuts(plan, event, [s for s in samples if s.metro in metros], end_s),
            }
        )
    return figures


def _count_cuts(
    plan: Plan, event: Event, samples: Sequence[Sample], end_s: float
) -> dict[str, Any]:
    """Count the streams that `event` has cut.

    A cut belongs to the latest event before it, whenever its stream arrived.
    """
    later_times_s = [
        other.at_s
        for other in plan.scenario.events
        if other.at_s > event.at_s + event.over_s
        and other.metro in (None, event.metro or other.metro)
    ]
    cut_end_s, cut_count, stream_count = min(end_s, *later_times_s, math.inf), 0, 0
    for sample in samples:
        if sample.is_interactive_stream:
            is_cut = sample.cut_s is not None and event.at_s <= sample.cut_s < cut_end_s
            cut_count += is_cut
            stream_count += is_cut or event.at_s <= sample.arrival_s < end_s
    return {"cut_streams": cut_count, "cut_stream_share": divide(cut_count, stream_count)}


class _Observer:
    """Finds a fault in a run's history, and measures how clients and engines saw the response."""

    def __init__(self, plan: Plan, history: History) -> None:
        self._plan = plan
        self._history = history
        self._runs_by_node = group_by(history.engine_runs, lambda run: run.node_id)
        self._runs_by_label = group_by(history.engine_runs, lambda run: run.request_label)
        self._faults_by_target = group_by(history.faults, lambda record: record.target_id)

    def locate_fault(self, fault: Fault) -> _AppliedFault:
        def find_time(planned_s: float | None) -> float:
            if planned_s is None:
                return math.inf
            planned_at = self._history.started_at + planned_s
            target_id = fault.target_id
            times = (
                record.started_at
                for record in (
                    self._faults_by_target[target_id] if target_id else self._history.faults
                )
                if record.started_at >= planned_at - _CLOCK_TOLERANCE_S
            )
            return min(times, default=math.inf)

        started_at, ended_at = find_time(fault.start_s), find_time(fault.end_s)
        return _AppliedFault(fault.metro, fault.target_id, started_at, ended_at)

    def measure_response(self, event: Event, faults: Sequence[_AppliedFault]) -> dict[str, Any]:
        if event.role in ("router", "standby"):
            return self._measure_takeover(faults)
        if event.role == "site":
            return self._measure_takeover(faults) | self._measure_refusals(faults)
        if event.role in ("journal", "journal_leader", "object_store"):
            return self._measure_refusals(faults)
        figures = self._measure_use(event, faults)
        if event.action in ("reclaim", "silence_panel"):
            times_s = [self._measure_stop_s(fault, event.budget_fraction or 0) for fault in faults]
            figures["stop_max_s"] = _get_maximum(times_s)
        return figures

    def measure_forwarding(self, faults: Sequence[_AppliedFault]) -> dict[str, Any]:
        """Measure the clients of every metro, until `WINDOW_S` after the faults were undone."""
        started_at = min((fault.started_at for fault in faults), default=math.inf)
        ended_at = max((fault.ended_at for fault in faults), default=math.inf)
        streams = [each for each in self._history.requests if each.is_interactive_stream]
        new = [each for each in streams if started_at <= each.scheduled_at < ended_at + WINDOW_S]
        calls = [call for record in new for call in record.calls if call.kind == "submit"]
        diverted = [
            (get_ttft_ms(record) or math.inf) <= TTFT_TARGET_MS
            for record in new
            if not record.has_idempotency_key and record.scheduled_at >= started_at + _FAILOVER_S
        ]
        responses = filter(None, map(find_first_response, streams))
        silences_s = [
            call.ended_at - (call.last_token_at or call.started_at)
            if call.result == "broken" and not self._plan.scenario.clients.stock_sdk
            else 0
            for call in responses
            if call.result != "completed" and started_at <= call.ended_at < ended_at + WINDOW_S
        ]
        # The load generator closes a silent stream, which a stock SDK would go on reading.
        paused_count = sum(each > SILENCE_TIMEOUT_S - _CLOCK_TOLERANCE_S for each in silences_s)
        return {
            "unkeyed_ttft_800_share": round(statistics.fmean(diverted), 6) if diverted else None,
            "cut_streams": len(silences_s) - paused_count,
            "paused_streams": paused_count,
            "unserved_requests": sum(get_status(record) != "completed" for record in new),
            "refusal_count": sum(call.http_status != HTTPStatus.OK for call in calls),
            "answer_max_s": _get_maximum(map(_measure_longest_answer_s, new)),
        }

    def _measure_stop_s(self, fault: _AppliedFault, budget_fraction: float) -> float:
        home = self._plan.homes[fault.target_id or ""]
        excesses = list_excess_draws(
            home,
            self._runs_by_node.get(home.node_id, ()),
            fault.started_at,
            fault.ended_at,
            budget_fraction * home.full_draw_watts,
        )
        return max((until - fault.started_at for _, until, _ in excesses), default=0.0)

    def _measure_use(self, event: Event, faults: Sequence[_AppliedFault]) -> dict[str, Any]:
        """Measure when homes stopped getting work, and when they got it again."""
        during_s: list[float] = []
        after_s: list[float] = []
        unreturned_count = 0
        for fault in faults:
            times = [run.started_at for run in self._runs_by_node.get(fault.target_id or "", ())]
            during_s += [
                t - fault.started_at for t in times if fault.started_at <= t < fault.ended_at
            ]
            is_gray = self._plan.homes[fault.target_id or ""].is_gray
            if event.action == "degrade_link" and is_gray:
                continue  # Its link stays gray after the undo.
            later_times_s = (t - fault.ended_at for t in times if t >= fault.ended_at)
            after_s.append(min(later_times_s, default=math.inf))
            is_unused = math.isfinite(fault.ended_at) and math.isinf(after_s[-1])
            unreturned_count += is_unused and not is_gray  # A gray home may get no work anyway.
        return {
            "start_count": len(during_s),
            "unreturned_count": unreturned_count,
            "last_start_s": _get_maximum(during_s),
            **_summarize_times("return", after_s),
        }

    def _measure_takeover(self, faults: Sequence[_AppliedFault]) -> dict[str, Any]:
        """Measure the streams that a router had acknowledged and did not finish."""
        resume_times_s, adoption_times_s, regenerated_count = [], [], 0
        for record in self._history.requests:
            submit = next(
                (call for call in record.calls if call.http_status == HTTPStatus.OK), None
            )
            if not (submit and record.is_streaming) or submit.result == "completed":
                continue
            for fault in faults:
                is_open = (
                    (record.acknowledged_at or math.inf) <= fault.started_at <= submit.ended_at
                )
                if is_open and submit.router_id == fault.target_id:
                    silent_at = max(fault.started_at, submit.last_token_at or 0)
                    resume_times_s.append(_find_resume_time(record) - silent_at)
                    if is_moved(group_attempts(self._runs_by_label[record.label])):
                        regenerated_count += 1
                    elif get_status(record) == "completed":
                        adoption_times_s.append(resume_times_s[-1])
        return {
            "interrupted_streams": len(resume_times_s),
            "regenerated_streams": regenerated_count,
            **_summarize_times("resume", resume_times_s),
            "adoption_count": len(adoption_times_s),
            **_summarize_times("adoption", adoption_times_s),
        }

    def _measure_refusals(self, faults: Sequence[_AppliedFault]) -> dict[str, Any]:
        """Measure the 503s from the fault's start until `WINDOW_S` after it was undone."""
        metros = {fault.metro for fault in faults}
        started_at = min((fault.started_at for fault in faults), default=math.inf)
        ended_at = max((fault.ended_at for fault in faults), default=math.inf)
        refusals = [
            call
            for record in self._history.requests
            for call in record.calls
            if (call.kind, call.http_status) == ("submit", HTTPStatus.SERVICE_UNAVAILABLE)
            and (record.metro in metros or self._plan.scenario.forwarding)
            and started_at <= call.ended_at < ended_at + WINDOW_S
        ]
        times_ms = sorted(1000 * (call.ended_at - call.started_at) for call in refusals)
        return {
            "refusal_count": len(refusals),
            "refusal_p50_ms": get_quantile(times_ms, 0.5),
            "refusal_max_ms": get_quantile(times_ms, 1),
            "recovery_s": _get_maximum(max(0.0, call.ended_at - ended_at) for call in refusals),
        }


def _measure_longest_answer_s(record: RequestRecord) -> float:
    """Return the longest wait of a submission for its acknowledgement or refusal."""
    return max(
        min(call.ended_at, record.acknowledged_at or math.inf) - call.started_at
        for call in record.calls
        if call.kind == "submit"
    )


def _find_resume_time(record: RequestRecord) -> float:
    """Return when a resumed stream first gave its client a token or its end."""
    for call in record.calls:
        if call.kind == "resume" and (call.first_token_at or call.result == "completed"):
            return call.first_token_at or call.ended_at
    return math.inf


def _summarize_times(name: str, times_s: Sequence[float]) -> dict[str, float | None]:
    return {
        f"{name}_p50_s": get_quantile(sorted(times_s), 0.5),
        f"{name}_max_s": _get_maximum(times_s),
    }


def _get_maximum(values: Iterable[float]) -> float | None:
    return get_quantile(sorted(values), 1)
