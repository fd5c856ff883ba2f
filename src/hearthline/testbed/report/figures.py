"""The JSON report of a run. The package's docstring defines its keys."""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import msgspec

from hearthline.testbed.checker import Violation, check_history
from hearthline.testbed.checker.power import NOTICE_S
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History
from hearthline.testbed.plan import Plan
from hearthline.testbed.report.bursts import measure_bursts
from hearthline.testbed.report.engine_work import EngineWork, collect_engine_work
from hearthline.testbed.report.events import measure_events
from hearthline.testbed.report.phases import PhaseTable
from hearthline.testbed.report.samples import (
    Sample,
    create_sample,
    divide,
    summarize_samples,
)
from hearthline.testbed.report.stalls import Stalls
from hearthline.testbed.report.usage import FleetUsage, compute_joules

Report: TypeAlias = dict[str, Any]

MAX_LAG_P99_MS = 50.0
MAX_LISTED_VIOLATIONS = 25
"""The limit for each kind. `violation_counts` has the totals."""

_DISTRIBUTION_BOUNDS_MS = (*range(0, 2000, 20), *range(2000, 10_001, 200))


@dataclass(frozen=True, slots=True)
class Window:
    """A part of a run that gets figures of its own, by second of arrival."""

    start_s: float
    end_s: float
    excluded_metros: Collection[str] = ()

    def contains(self, sample: Sample) -> bool:
        return (
            self.start_s <= sample.arrival_s < self.end_s
            and sample.metro not in self.excluded_metros
            and sample.entry_metro not in self.excluded_metros
        )


def build_report(
    plan: Plan,
    history: History,
    run_details: Mapping[str, Any] | None = None,
    invalid_reasons: Iterable[str] = (),
    windows: Iterable[Window] = (),
    *,
    are_stalls_listed: bool = False,
) -> Report:
    """Check `history` and compute its figures. `run_details` become top-level keys.

    With `are_stalls_listed`, `invalid_reasons` already has the history's stalls.
    """
    scenario = plan.scenario
    scored_s = scenario.duration_s - scenario.warmup_s
    work_by_label = collect_engine_work(plan, history)
    samples = _create_samples(plan, history, work_by_label)
    usage = FleetUsage(plan, history, work_by_label)
    figures = summarize_samples(samples, scored_s)
    stalls = Stalls(history, scenario.duration_s)
    stall_reasons = () if are_stalls_listed else stalls.list_invalid_reasons()
    invalid_reasons = [*invalid_reasons, *_check_load(figures), *stall_reasons]
    cpu_s = history.router_cpu_s
    by_second = group_by(samples, lambda sample: int(sample.arrival_s))
    phases = PhaseTable(plan, history)
    return {
        "scenario": scenario.name,
        "seed": scenario.seed,
        "duration_s": scenario.duration_s,
        "warmup_s": scenario.warmup_s,
        **(run_details or {}),
        "valid": not invalid_reasons,
        "invalid_reasons": invalid_reasons,
        **figures,
        **usage.summarize_all(),
        "joules_per_request": divide(compute_joules(plan, history), figures["completed"]),
        **_summarize_reclaim(plan, samples, figures["clean_800_share"]),
        "router_cpu_ms_per_request": None if cpu_s is None else divide(cpu_s * 1000, len(samples)),
        **_summarize_server_cpu(history.server_cpu_s, len(samples)),
        "failure_codes": dict(Counter(s.failure_code for s in samples if s.failure_code)),
        **_list_violations(check_history(plan, history), history.started_at, stalls),
        "stalls": stalls.summarize_sources(),
        "events": [
            {
                key: value
                for key, value in msgspec.structs.asdict(event).items()
                if value is not None
            }
            for event in scenario.events
        ],
        "configured_tenants": [tenant.name for tenant in scenario.tenants],
        **_summarize_subsets(samples, usage, scored_s),
        "per_event": measure_events(plan, history, samples),
        "per_burst": measure_bursts(scenario.workload.bursts if scenario.workload else (), samples),
        "per_window": [
            _summarize_window(samples, window)
            | {"phases": phases.summarize_period(window.start_s, window.end_s)}
            for window in windows
        ],
        "phases": phases.summarize_period(scenario.warmup_s, scenario.duration_s),
        "per_second": [
            {"second": second, **summarize_samples(by_second[second], 1)}
            for second in range(int(scenario.warmup_s), math.ceil(scenario.duration_s))
        ],
        "ttft_distribution": _compute_distribution(samples),
    }


def _summarize_server_cpu(cpu_s: Mapping[str, float], request_count: int) -> Report:
    total_ms = divide(1000 * sum(cpu_s.values()), request_count) if cpu_s else None
    parts_ms = {part: divide(1000 * cpu_s[part], request_count) for part in sorted(cpu_s)}
    return {"server_cpu_ms_per_request": total_ms, "server_cpu_parts_ms": parts_ms}


def _check_load(figures: Report) -> Iterator[str]:
    if not figures["offered"]:
        yield "no request arrived after the warm-up"
    elif (lag_ms := figures["load_generator_lag_p99_ms"]) > MAX_LAG_P99_MS:
        yield f"the load generator's p99 lag is {lag_ms:g} ms, the limit is {MAX_LAG_P99_MS:g} ms"


def _create_samples(
    plan: Plan, history: History, work_by_label: Mapping[str, EngineWork]
) -> list[Sample]:
    """Return the samples of the requests that arrived after the warm-up."""
    best_rate = plan.scenario.engines.speed_factor * max(
        gpu.prefill_tokens_per_s for home in plan.homes.values() for gpu in home.gpus
    )
    engines = plan.scenario.engines
    samples = (
        create_sample(record, history.started_at, best_rate, engines, work_by_label[record.label])
        for record in history.requests
    )
    return [sample for sample in samples if sample.arrival_s >= plan.scenario.warmup_s]


def _summarize_reclaim(plan: Plan, samples: Sequence[Sample], clean_share: float | None) -> Report:
    """Score the arrivals from the first notice until the last one's end, and the later ones."""
    scenario = plan.scenario
    times_s = [fault.start_s for fault in plan.faults if fault.event.action == "reclaim"]
    phases: dict[str, Any] = {"during_reclaim": None, "after_reclaim": None}
    if times_s:
        bounds_s = (min(times_s), max(times_s) + NOTICE_S, scenario.duration_s)
        clamped_s = (min(max(t, scenario.warmup_s), scenario.duration_s) for t in bounds_s)
        for name, (start_s, end_s) in zip(phases, itertools.pairwise(clamped_s), strict=True):
            phases[name] = _summarize_window(samples, Window(start_s, end_s))
    shares = [clean_share, *(phase["clean_800_share"] for phase in phases.values() if phase)]
    lowest_share = min((share for share in shares if share is not None), default=None)
    return {"lowest_clean_800_share": lowest_share, **phases}


def _summarize_subsets(samples: Sequence[Sample], usage: FleetUsage, scored_s: float) -> Report:
    per_tenant = _summarize_groups(samples, lambda sample: sample.tenant, scored_s)
    for name, figures in per_tenant.items():
        figures.update(usage.summarize_tenant(name))
    flex_samples = [sample for sample in samples if sample.is_flex]
    flex_usage = usage.summarize_flex()
    return {
        "flex": flex_usage and summarize_samples(flex_samples, scored_s) | flex_usage,
        "per_tenant": per_tenant,
        "per_metro": _summarize_groups(samples, lambda sample: sample.metro, scored_s),
    }


def _summarize_window(samples: Iterable[Sample], window: Window) -> dict[str, Any]:
    selected = [sample for sample in samples if window.contains(sample)]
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


def _list_violations(violations: Sequence[Violation], started_at: float, stalls: Stalls) -> Report:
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
                    "stalls": stalls.find_concurrent(violation),
                }
            )
    return {
        "violation_counts": dict(counts),
        "violations_outside_stalls": stalls.count_unrelated(violations),
        "violations": listed,
    }


def _compute_distribution(samples: Sequence[Sample]) -> list[tuple[int, float | None]]:
    """Return, for each bound, the share of streams that began within it and completed."""
    streams = [sample for sample in samples if sample.is_interactive_stream]
    ttfts_ms = sorted(sample.ttft_ms for sample in streams if sample.status == "completed")
    return [
        (bound_ms, divide(bisect.bisect(ttfts_ms, bound_ms), len(streams)))
        for bound_ms in _DISTRIBUTION_BOUNDS_MS
    ]
