"""Where the slowest streams spent the time to their first token."""

import statistics
from collections.abc import Iterable
from typing import Any, NamedTuple

from hearthline.testbed.fake_engine.gpu import compute_prefill_work
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import EngineRun, History, RequestRecord
from hearthline.testbed.outcomes import get_ttft_ms
from hearthline.testbed.plan import Plan
from hearthline.testbed.report.engine_work import group_attempts

_SLOWEST_SHARE = 0.01


class _Stages(NamedTuple):
    ttft_ms: float
    placement_ms: float
    """Until the engine has the prompt. It includes earlier attempts and the agent's queue."""
    own_prefill_ms: float
    """At the GPU's configured rate."""
    commit_wait_ms: float
    """By how much the acknowledgement came later than the end of an undelayed prefill."""
    other_ms: float
    """Other requests' prefills, the first decode step and the way back."""


def summarize_slowest(plan: Plan, history: History, warmup_s: float) -> dict[str, Any]:
    """Return the mean of each stage over the slowest 1% of the scored streams that got a token."""
    runs_by_label = group_by(history.engine_runs, lambda run: run.request_label)
    streams = [
        (ttft_ms, record)
        for record in history.requests
        if record.scheduled_at >= history.started_at + warmup_s
        and record.is_interactive_stream
        and (ttft_ms := get_ttft_ms(record)) is not None
    ]
    streams.sort(key=lambda stream: -stream[0])
    slowest = streams[: max(1, round(_SLOWEST_SHARE * len(streams)))]
    rows = [
        stages
        for ttft_ms, record in slowest
        if (stages := _split_time(plan, record, ttft_ms, runs_by_label[record.label]))
    ]
    means = (round(statistics.fmean(column), 1) for column in zip(*rows, strict=True))
    return {"count": len(rows), **dict(zip(_Stages._fields, means, strict=False))}


def _split_time(
    plan: Plan, record: RequestRecord, ttft_ms: float, runs: Iterable[EngineRun]
) -> _Stages | None:
    def get_elapsed_ms(wall_time: float) -> float:
        return 1000 * (wall_time - record.scheduled_at)

    first_runs = (attempt[0] for attempt in group_attempts(runs))
    earlier_runs = (run for run in first_runs if get_elapsed_ms(run.started_at) < ttft_ms)
    run = max(earlier_runs, key=lambda run: run.started_at, default=None)
    if run is None:
        return None
    gpu = plan.homes[run.node_id].gpus[run.gpu_index]
    rate = gpu.prefill_tokens_per_s * plan.scenario.engines.speed_factor
    placement_ms = get_elapsed_ms(run.started_at)
    slowdown = plan.scenario.engines.prefill_slowdown_per_1k_tokens
    prefill_ms = (
        1000 * compute_prefill_work(record.prompt_tokens, run.cached_tokens, slowdown) / rate
    )
    remaining_ms = ttft_ms - placement_ms - prefill_ms
    acknowledged_ms = get_elapsed_ms(record.acknowledged_at or record.scheduled_at)
    commit_wait_ms = max(0.0, min(remaining_ms, acknowledged_ms - placement_ms - prefill_ms))
    return _Stages(ttft_ms, placement_ms, prefill_ms, commit_wait_ms, remaining_ms - commit_wait_ms)
