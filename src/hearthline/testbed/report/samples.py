"""One scored sample for each request, and the figures of any group of samples."""

import math
from collections import Counter
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any

import msgspec

from hearthline.testbed.history import RequestRecord
from hearthline.testbed.outcomes import (
    ABANDONED_CODE,
    TTFT_TARGET_MS,
    RequestStatus,
    compute_deadline_ms,
    get_last_call,
    get_status,
    get_ttft_ms,
    reports_outcome,
)


class EngineWork(msgspec.Struct, gc=False):
    """What the engines did for one request, over all of its submissions."""

    start_count: int = 0
    is_moved: bool = False
    """One submission was started more than once."""
    cached_tokens: int = 0
    """Of the last run."""
    duplicate_count: int = 0
    reachable_duplicate_count: int = 0


class Sample(msgspec.Struct, gc=False):
    tenant: str
    metro: str
    arrival_s: float
    status: RequestStatus
    failure_code: str | None
    is_streaming: bool
    is_accepted: bool
    is_on_time: bool
    meets_own_deadline: bool
    """As `is_on_time`, but by the deadline that the router gave at admission."""
    is_restarted: bool
    is_resumed: bool
    is_verified: bool
    """A later fetch by ID returned an outcome."""
    is_infeasible: bool
    ttft_ms: float
    """Infinite if no token arrived."""
    tpot_ms: float | None
    busy_ms: float | None
    lag_ms: float
    prompt_tokens: int
    output_tokens: int
    work: EngineWork


def create_sample(
    record: RequestRecord,
    started_at: float,
    best_prefill_tokens_per_s: float,
    work: EngineWork,
) -> Sample:
    status, last_call = get_status(record), get_last_call(record)
    ttft_ms = get_ttft_ms(record)
    ttft_ms = math.inf if ttft_ms is None else ttft_ms
    start_ms = ttft_ms if record.is_streaming else 0
    deadline_ms = compute_deadline_ms(record.prompt_tokens)
    is_completed = status == "completed"
    is_restarted = is_resumed = is_verified = False
    for call in record.calls:
        is_restarted |= call.error_code == ABANDONED_CODE and record.is_streaming
        is_resumed |= call.kind == "resume"
        is_verified |= call.kind == "check" and reports_outcome(call)
    return Sample(
        tenant=record.tenant,
        metro=record.metro,
        # Rounded, because subtracting wall times can put an arrival just before its second.
        arrival_s=round(record.scheduled_at - started_at, 5),
        status=status,
        failure_code=(last_call.error_code or last_call.result) if status == "failed" else None,
        is_streaming=record.is_streaming,
        is_accepted=record.request_id is not None or last_call.http_status == HTTPStatus.OK,
        is_on_time=is_completed and start_ms <= deadline_ms,
        meets_own_deadline=is_completed and start_ms <= (record.deadline_ms or deadline_ms),
        is_restarted=is_restarted,
        is_resumed=is_resumed,
        is_verified=is_verified,
        is_infeasible=record.prompt_tokens * 1000 > best_prefill_tokens_per_s * TTFT_TARGET_MS,
        ttft_ms=ttft_ms,
        tpot_ms=_compute_tpot_ms(record) if is_completed and record.is_streaming else None,
        busy_ms=(last_call.ended_at - record.scheduled_at) * 1000 if status == "busy" else None,
        lag_ms=max(0.0, record.sent_at - record.scheduled_at) * 1000,
        prompt_tokens=record.prompt_tokens,
        output_tokens=record.output_tokens,
        work=work,
    )


def summarize_samples(samples: Sequence[Sample], duration_s: float) -> dict[str, Any]:
    """Return the figures of `samples`, which arrived over `duration_s`."""
    statuses = Counter(sample.status for sample in samples)
    streams = [sample for sample in samples if sample.is_streaming]
    accepted = [sample for sample in samples if sample.is_accepted]
    on_time = [sample for sample in samples if sample.is_on_time]
    ttfts_ms = sorted(sample.ttft_ms for sample in streams)
    tpots_ms = sorted(sample.tpot_ms for sample in streams if sample.tpot_ms is not None)
    busy_times_ms = sorted(sample.busy_ms for sample in samples if sample.busy_ms is not None)
    in_target_count = sum(s.status == "completed" and s.ttft_ms <= TTFT_TARGET_MS for s in streams)
    restarted_count = sum(sample.is_restarted for sample in streams)
    return {
        "offered": len(samples),
        "completed": statuses["completed"],
        "failed": statuses["failed"],
        "busy": statuses["busy"],
        "accepted": len(accepted),
        "ttft_800_share": divide(in_target_count, len(streams)),
        "on_time_share": divide(len(on_time), len(samples)),
        "accepted_on_time_share": divide(
            sum(sample.meets_own_deadline for sample in accepted), len(accepted)
        ),
        "goodput_per_s": divide(len(on_time), duration_s),
        "goodput_tokens_per_s": divide(sum(sample.output_tokens for sample in on_time), duration_s),
        "ttft_p50_ms": get_quantile(ttfts_ms, 0.5),
        "ttft_p99_ms": get_quantile(ttfts_ms, 0.99),
        "served_ttft_p99_ms": get_quantile([ms for ms in ttfts_ms if ms < math.inf], 0.99),
        "tpot_p99_ms": get_quantile(tpots_ms, 0.99),
        "busy_p99_ms": get_quantile(busy_times_ms, 0.99),
        "restarted_streams": restarted_count,
        "restarted_stream_share": divide(restarted_count, len(streams)),
        "resumed_streams": sum(sample.is_resumed for sample in streams),
        "moved": sum(sample.work.is_moved for sample in samples),
        "attempts_per_request": divide(
            sum(sample.work.start_count for sample in samples), len(accepted)
        ),
        "duplicate_generations": sum(sample.work.duplicate_count for sample in samples),
        "reachable_duplicate_generations": sum(s.work.reachable_duplicate_count for s in samples),
        "cached_prompt_share": divide(
            sum(sample.work.cached_tokens for sample in accepted),
            sum(sample.prompt_tokens for sample in accepted),
        ),
        "fetched_again": sum(sample.is_verified for sample in samples),
        "load_generator_lag_p99_ms": get_quantile(sorted(s.lag_ms for s in samples), 0.99),
        "infeasible_share": divide(sum(sample.is_infeasible for sample in samples), len(samples)),
    }


def get_quantile(sorted_values: Sequence[float], level: float) -> float | None:
    """Return the nearest-rank quantile, or None if there is none or it is infinite."""
    if not sorted_values:
        return None
    value = sorted_values[max(0, math.ceil(round(level * len(sorted_values), 6)) - 1)]
    return round(value, 2) if value < math.inf else None


def divide(numerator: float, denominator: float) -> float | None:
    return round(numerator / denominator, 6) if denominator else None


def _compute_tpot_ms(record: RequestRecord) -> float | None:
    """Return the mean time per token of the completed attempt, pauses for a resume included."""
    first_token_at = last_token_at = None
    for call in record.calls:
        if call.kind != "check" and call.text:
            if not call.requested_sequence:
                first_token_at = call.first_token_at
            last_token_at = call.last_token_at
    if first_token_at is None or last_token_at is None or record.output_tokens < 2:
        return None
    return (last_token_at - first_token_at) * 1000 / (record.output_tokens - 1)
