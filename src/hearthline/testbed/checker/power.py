"""P3: a home stays within its slots, and within its power budget from 3 s after a cut."""

import itertools
import math
from collections.abc import Iterator, Sequence

from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.checker.violation import Violation
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import BudgetChange, EngineRun, History
from hearthline.testbed.plan import Home, Plan

NOTICE_S = 3.0
THAW_ALLOWANCE_S = 0.5

_WATTS_TOLERANCE = 1e-6


def check_power(plan: Plan, history: History, outages: Outages) -> Iterator[Violation]:
    # A plain proxy leaves queueing to the engines. That draws no power, and P4 judges the wait.
    is_proxy = history.requests and not any(record.request_id for record in history.requests)
    runs_by_node = group_by(history.engine_runs, lambda run: run.node_id)
    changes_by_node = group_by(
        sorted(history.budget_changes, key=lambda change: change.changed_at),
        lambda change: change.node_id,
    )

    for node_id, runs in runs_by_node.items():
        home = plan.homes[node_id]
        freezes = [(start, end + THAW_ALLOWANCE_S) for start, end in outages.list_freezes(node_id)]
        if not is_proxy:
            yield from _check_slots(home, runs, freezes)
        for start, end, watts in _list_limits(home, changes_by_node[node_id]):
            for checked_start, checked_end in _subtract_intervals(start, end, freezes):
                yield from _check_draw(home, runs, checked_start, checked_end, watts)


def _check_slots(
    home: Home, runs: Sequence[EngineRun], freezes: Sequence[tuple[float, float]]
) -> Iterator[Violation]:
    queued_runs = [
        run
        for run in runs
        if run.was_queued and not any(start <= run.started_at <= end for start, end in freezes)
    ]
    if queued_runs:
        first = min(queued_runs, key=lambda run: run.started_at)
        evidence = (
            f"{home.node_id}: {len(queued_runs)} runs reached an engine with no free slot, first "
            f"{first.run} on GPU {first.gpu_index}, which has {home.gpus[first.gpu_index].slots}"
        )
        yield Violation("P3", "over_slots", evidence, first.started_at, node_id=home.node_id)


def _list_limits(
    home: Home, changes: Sequence[BudgetChange]
) -> Iterator[tuple[float, float, float]]:
    """Yield start, end and watts of each period whose limit is below the full draw.

    The limit is the highest budget of the last `NOTICE_S`.
    """
    starts = [-math.inf, *(change.changed_at for change in changes)]
    ends = [*(change.changed_at + NOTICE_S for change in changes), math.inf]
    budgets_watts = [home.full_draw_watts, *(change.budget_watts for change in changes)]
    times = sorted({*starts, *ends})
    for start, end in itertools.pairwise(times):
        limit_watts = max(
            watts
            for since, until, watts in zip(starts, ends, budgets_watts, strict=True)
            if since <= start < until
        )
        if limit_watts < home.full_draw_watts - _WATTS_TOLERANCE:
            yield start, end, limit_watts


def _subtract_intervals(
    start: float, end: float, excluded: Sequence[tuple[float, float]]
) -> Iterator[tuple[float, float]]:
    """Yield the parts of a range outside `excluded`, which is sorted by start."""
    for excluded_start, excluded_end in [*excluded, (end, end)]:
        if start < min(end, excluded_start):
            yield start, min(end, excluded_start)
        start = max(start, excluded_end)


def _check_draw(
    home: Home, runs: Sequence[EngineRun], start: float, end: float, limit_watts: float
) -> Iterator[Violation]:
    """Yield the first moment of the range at which work takes the draw above `limit_watts`."""
    for since, _, draw_watts in list_excess_draws(home, runs, start, end, limit_watts):
        evidence = (
            f"{home.node_id}: its runs drew at least {draw_watts:g} W, and the highest budget "
            f"of the last {NOTICE_S:g} s was {limit_watts:g} W"
        )
        yield Violation("P3", "over_budget", evidence, since, node_id=home.node_id)
        return


def list_excess_draws(
    home: Home, runs: Sequence[EngineRun], start: float, end: float, limit_watts: float
) -> Iterator[tuple[float, float, float]]:
    """Yield start, end and watts of each part of the range with work above `limit_watts`."""
    # At equal times a stop sorts before a start.
    steps = sorted(
        step
        for run in runs
        for since, until in run.intervals
        if max(since, start) < min(until, end)
        for step in ((max(since, start), 1, run.gpu_index), (min(until, end), -1, run.gpu_index))
    )
    active_counts = [0] * len(home.gpus)
    for (since, change, gpu_index), (until, _, _) in itertools.pairwise(steps):
        active_counts[gpu_index] += change
        draw_watts = sum(
            gpu.compute_draw_watts(count)
            for gpu, count in zip(home.gpus, active_counts, strict=True)
        )
        if any(active_counts) and draw_watts > limit_watts + _WATTS_TOLERANCE:
            yield since, until, draw_watts
