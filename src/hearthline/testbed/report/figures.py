"""The JSON report of a run. docs/testbed.md defines its keys."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import msgspec

from hearthline.testbed.checker import Violation, check_history
from hearthline.testbed.checker.duplicates import find_duplicates
from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History
from hearthline.testbed.plan import Plan
from hearthline.testbed.report.bursts import measure_bursts
from hearthline.testbed.report.events import measure_events
from hearthline.testbed.report.samples import (
    EngineWork,
    Sample,
    create_sample,
    divide,
    summarize_samples,
)
from hearthline.testbed.report.stages import summarize_slowest

Report: TypeAlias = dict[str, Any]

MAX_LAG_P99_MS = 50.0
MAX_LISTED_VIOLATIONS = 25
"""For each kind. `violation_counts` has the totals."""

_DISTRIBUTION_BOUNDS_MS = (*range(0, 2000, 20), *range(2000, 10_001, 200))


@dataclass(frozen=True, slots=True)
class Window:
    """A part of a run that gets figures of its own, by second of arrival."""

    start_s: float
    end_s: float
    excluded_metros: Collection[str] = ()

    def contains(self, metro: str, time_s: float) -> bool:
        return self.start_s <= time_s < self.end_s and metro not in self.excluded_metros


def build_report(
    plan: Plan,
    history: History,
    run_details: Mapping[str, Any] | None = None,
    invalid_reasons: Iterable[str] = (),
    windows: Iterable[Window] = (),
) -> Report:
    """Check `history` and compute its figures. `run_details` become top-level keys."""
    scenario = plan.scenario
    scored_s = scenario.duration_s - scenario.warmup_s
    samples = [s for s in _create_samples(plan, history) if s.arrival_s >= scenario.warmup_s]
    figures = summarize_samples(samples, scored_s)
    invalid_reasons = list(invalid_reasons)
    if not samples:
        invalid_reasons.append("no request arrived after the warm-up")
    elif (lag_ms := figures["load_generator_lag_p99_ms"]) > MAX_LAG_P99_MS:
        invalid_reasons.append(
            f"the load generator's p99 lag is {lag_ms:g} ms, the limit is {MAX_LAG_P99_MS:g} ms"
        )
    cpu_s = history.router_cpu_s
    by_second = group_by(samples, lambda sample: int(sample.arrival_s))
    return {
        "scenario": scenario.name,
        "seed": scenario.seed,
        "duration_s": scenario.duration_s,
        "warmup_s": scenario.warmup_s,
        **(run_details or {}),
        "valid": not invalid_reasons,
        "invalid_reasons": invalid_reasons,
        **figures,
        "router_cpu_ms_per_request": None if cpu_s is None else divide(cpu_s * 1000, len(samples)),
        "failure_codes": dict(Counter(s.failure_code for s in samples if s.failure_code)),
        **_list_violations(check_history(plan, history), history.started_at),
        "events": [
            {
                key: value
                for key, value in msgspec.structs.asdict(event).items()
                if value is not None
            }
            for event in scenario.events
        ],
        "per_tenant": _summarize_groups(samples, lambda sample: sample.tenant, scored_s),
        "per_metro": _summarize_groups(samples, lambda sample: sample.metro, scored_s),
        "per_event": measure_events(plan, history, samples),
        "per_burst": measure_bursts(scenario.workload.bursts if scenario.workload else (), samples),
        "per_window": [_summarize_window(samples, window) for window in windows],
        "slowest_percent": summarize_slowest(plan, history, scenario.warmup_s),
        "per_second": [
            {"second": second, **summarize_samples(by_second[second], 1)}
            for second in range(int(scenario.warmup_s), math.ceil(scenario.duration_s))
        ],
        "ttft_distribution": _compute_distribution(samples),
    }


def _create_samples(plan: Plan, history: History) -> list[Sample]:
    work_by_label: defaultdict[str, EngineWork] = defaultdict(EngineWork)
    seen_labels: set[str] = set()
    for run in sorted(history.engine_runs, key=lambda run: run.started_at):
        work = work_by_label[run.request_label]
        work.start_count += 1
        work.is_moved |= run.label in seen_labels
        work.cached_tokens = run.cached_tokens
        seen_labels.add(run.label)
    for duplicate in find_duplicates(plan, history.engine_runs, Outages(plan, history.faults)):
        work = work_by_label[duplicate.request_label]
        work.duplicate_count += 1
        work.reachable_duplicate_count += duplicate.was_reachable
    best_rate = plan.scenario.engines.speed_factor * max(
        gpu.prefill_tokens_per_s for home in plan.homes.values() for gpu in home.gpus
    )
    return [
        create_sample(record, history.started_at, best_rate, work_by_label[record.label])
        for record in history.requests
    ]


def _summarize_window(samples: Iterable[Sample], window: Window) -> dict[str, Any]:
    selected = [sample for sample in samples if window.contains(sample.metro, sample.arrival_s)]
    duration_s = window.end_s - window.start_s
    return {
        "start_s": window.start_s,
        "end_s": window.end_s,
        "excluded_metros": sorted(window.excluded_metros),
        **summarize_samples(selected, duration_s),
        "per_metro": _summarize_groups(selected, lambda sample: sample.metro, duration_s),
    }


def _summarize_groups(
    samples: Iterable[Sample], get_name: Callable[[Sample], str], duration_s: float
) -> dict[str, Any]:
    groups = sorted(group_by(samples, get_name).items())
    return {name: summarize_samples(group, duration_s) for name, group in groups}


def _list_violations(violations: Sequence[Violation], started_at: float) -> dict[str, Any]:
    counts: Counter[str] = Counter()
    listed = []
    for violation in violations:
        key = f"{violation.promise} {violation.kind}"
        counts[key] += 1
        if counts[key] <= MAX_LISTED_VIOLATIONS:
            listed.append(
                {
                    "promise": violation.promise,
                    "kind": violation.kind,
                    "at_s": round(violation.observed_at - started_at, 3),
                    "evidence": violation.evidence,
                    "node_id": violation.node_id,
                    "request": msgspec.to_builtins(violation.request),
                }
            )
    return {"violation_counts": dict(counts), "violations": listed}


def _compute_distribution(samples: Sequence[Sample]) -> list[tuple[int, float | None]]:
    """Return, for each bound, the share of streams that began within it and completed."""
    streams = [sample for sample in samples if sample.is_streaming]
    ttfts_ms = sorted(sample.ttft_ms for sample in streams if sample.status == "completed")
    return [
        (bound_ms, divide(bisect.bisect(ttfts_ms, bound_ms), len(streams)))
        for bound_ms in _DISTRIBUTION_BOUNDS_MS
    ]
