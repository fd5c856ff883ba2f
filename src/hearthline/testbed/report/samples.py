"""One scored sample for each request, and the figures of any group of samples."""

import math
from collections import Counter
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any

import msgspec

from hearthline.testbed.fake_engine.gpu import compute_prefill_work
from hearthline.testbed.history import RequestRecord
from hearthline.testbed.outcomes import (
    ABANDONED_CODE,
    TTFT_TARGET_MS,
    RequestStatus,
    compute_deadline_ms,
    find_first_response,
    get_deadline_ms,
    get_last_call,
    get_status,
    get_ttft_ms,
    is_clean_800,
    reports_outcome,
)
from hearthline.testbed.report.engine_work import EngineWork
from hearthline.testbed.scenario import Engines

_FEASIBLE_PREFILL_S = 0.7
_LONG_FOLLOW_UP_MIN_TOKENS = 7000
_LONG_FOLLOW_UP_MAX_NEW_TOKENS = 2000


class Sample(msgspec.Struct, gc=False):
    tenant: str
    metro: str
    """The owner if it is recorded, and otherwise `entry_metro`."""
    entry_metro: str
    arrival_s: float
    status: RequestStatus
    failure_code: str | None
    is_interactive_stream: bool
    is_flex: bool
    is_clean_800: bool
    is_cut: bool
    """The first accepted response ended without its completion, so a stock SDK raised."""
    cut_s: float | None
    """When that response ended, on the scale of `arrival_s`."""
    has_sdk_error: bool
    """No submission was accepted, or the first accepted response was cut."""
    chunk_gaps_ms: Sequence[int]
    """The gaps between the chunks of the same response."""
    is_accepted: bool
    is_on_time: bool
    meets_own_deadline: bool
    """Like `is_on_time`, but by the deadline that the router gave at admission."""
    is_restarted: bool
    is_resumed: bool
    is_verified: bool
    """A later fetch by ID returned an outcome."""
    is_infeasible: bool
    """No GPU's nominal rate prefills the whole prompt within the target."""
    is_feasible: bool
    """An idle GPU of the fastest class, with `reusable_tokens` cached, starts it in 700 ms."""
    ttft_ms: float
    """Infinite if no token arrived."""
    tpot_ms: float | None
    busy_ms: float | None
    lag_ms: float
    prompt_tokens: int
    previous_prompt_tokens: int
    reusable_tokens: int
    """The previous turn's prompt, or else the shared system message."""
    output_tokens: int
    submission_count: int
    work: EngineWork

    @property
    def is_long_follow_up(self) -> bool:
        max_tokens = self.previous_prompt_tokens + _LONG_FOLLOW_UP_MAX_NEW_TOKENS
        return _LONG_FOLLOW_UP_MIN_TOKENS < self.prompt_tokens < max_tokens


def create_sample(
    record: RequestRecord,
    started_at: float,
    best_prefill_tokens_per_s: float,
    engines: Engines,
    work: EngineWork,
) -> Sample:
    status, last_call = get_status(record), get_last_call(record)
    ttft_ms = get_ttft_ms(record)
    ttft_ms = math.inf if ttft_ms is None else ttft_ms
    start_ms = ttft_ms if record.is_interactive_stream else 0
    deadline_ms = compute_deadline_ms(record.prompt_tokens)
    is_completed = status == "completed"
    response = find_first_response(record)
    cached_tokens = max(record.previous_prompt_tokens, record.prefix_tokens)
    best_prefill_s = cached_tokens * engines.cache_restore_s_per_1k_tokens / 1000 + (
        compute_prefill_work(
            record.prompt_tokens, cached_tokens, engines.prefill_slowdown_per_1k_tokens
        )
        / best_prefill_tokens_per_s
    )
    is_restarted = is_resumed = is_verified = False
    for call in record.calls:
        is_restarted |= call.error_code == ABANDONED_CODE and record.is_streaming
        is_resumed |= call.kind == "resume"
        is_verified |= call.kind == "check" and reports_outcome(call)
    return Sample(
        tenant=record.tenant,
        metro=record.owner or record.metro,
        entry_metro=record.metro,
        # Rounded, because subtracting wall times can put an arrival just before its second.
        arrival_s=round(record.scheduled_at - started_at, 5),
        status=status,
        failure_code=(last_call.error_code or last_call.result) if status == "failed" else None,
        is_interactive_stream=record.is_interactive_stream,
        is_flex=record.is_flex,
        is_clean_800=is_clean_800(record),
        is_cut=(is_cut := response is not None and response.result != "completed"),
        cut_s=response.ended_at - started_at if response and is_cut else None,
        has_sdk_error=is_cut or response is None,
        chunk_gaps_ms=response.chunk_gaps_ms if response else (),
        is_accepted=record.request_id is not None or last_call.http_status == HTTPStatus.OK,
        is_on_time=is_completed and start_ms <= deadline_ms,
        meets_own_deadline=is_completed and start_ms <= get_deadline_ms(record),
        is_restarted=is_restarted,
        is_resumed=is_resumed,
        is_verified=is_verified,
        is_infeasible=record.prompt_tokens * 1000 > best_prefill_tokens_per_s * TTFT_TARGET_MS,
        is_feasible=best_prefill_s <= _FEASIBLE_PREFILL_S,
        ttft_ms=ttft_ms,
        tpot_ms=_compute_tpot_ms(record) if is_completed and record.is_streaming else None,
        busy_ms=_compute_busy_ms(record) if status == "busy" else None,
        lag_ms=max(0.0, record.sent_at - record.scheduled_at) * 1000,
        prompt_tokens=record.prompt_tokens,
        previous_prompt_tokens=record.previous_prompt_tokens,
        reusable_tokens=cached_tokens,
        output_tokens=record.output_tokens,
        submission_count=sum(call.kind == "submit" for call in record.calls),
        work=work,
    )


def summarize_samples(samples: Sequence[Sample], duration_s: float) -> dict[str, Any]:
    """Return the figures of `samples`, which arrived over `duration_s`."""
    statuses = Counter(sample.status for sample in samples)
    accepted = [sample for sample in samples if sample.is_accepted]
    on_time = [sample for sample in samples if sample.is_on_time]
    busy_times_ms = sorted(sample.busy_ms for sample in samples if sample.busy_ms is not None)
    prompt_tokens = sum(sample.prompt_tokens for sample in accepted)
    return {
        "offered": len(samples),
        "completed": statuses["completed"],
        "failed": statuses["failed"],
        "busy": statuses["busy"],
        "accepted": len(accepted),
        "refused_share": divide(len(samples) - len(accepted), len(samples)),
        "sdk_errors": sum(sample.has_sdk_error for sample in samples),
        **_summarize_streams([sample for sample in samples if sample.is_interactive_stream]),
        "on_time_share": divide(len(on_time), len(samples)),
        "accepted_on_time_share": divide(
            sum(sample.meets_own_deadline for sample in accepted), len(accepted)
        ),
        "goodput_per_s": divide(len(on_time), duration_s),
        "goodput_tokens_per_s": divide(sum(sample.output_tokens for sample in on_time), duration_s),
        "busy_p99_ms": get_quantile(busy_times_ms, 0.99),
        "submissions_per_request": divide(sum(s.submission_count for s in samples), len(samples)),
        "moved": sum(sample.work.is_moved for sample in samples),
        "attempts_per_request": divide(
            sum(sample.work.attempt_count for sample in samples), len(accepted)
        ),
        "duplicate_generations": sum(sample.work.duplicate_count for sample in samples),
        "reachable_duplicate_generations": sum(s.work.reachable_duplicate_count for s in samples),
        "resubmitted_prefills": sum(sample.work.resubmission_count for sample in samples),
        "cached_prompt_share": divide(sum(s.work.cached_tokens for s in accepted), prompt_tokens),
        "reusable_prompt_share": divide(sum(s.reusable_tokens for s in accepted), prompt_tokens),
        "fetched_again": sum(sample.is_verified for sample in samples),
        "load_generator_lag_p99_ms": get_quantile(sorted(s.lag_ms for s in samples), 0.99),
        "infeasible_share": divide(sum(sample.is_infeasible for sample in samples), len(samples)),
    }


def _summarize_streams(streams: Sequence[Sample]) -> dict[str, Any]:
    ttfts_ms = sorted(sample.ttft_ms for sample in streams)
    served_ttfts_ms = [ttft_ms for ttft_ms in ttfts_ms if ttft_ms < math.inf]
    tpots_ms = sorted(sample.tpot_ms for sample in streams if sample.tpot_ms is not None)
    in_target_count = sum(s.status == "completed" and s.ttft_ms <= TTFT_TARGET_MS for s in streams)
    follow_ups = [sample.is_clean_800 for sample in streams if sample.is_long_follow_up]
    cut_count = sum(sample.is_cut for sample in streams)
    restarted_count = sum(sample.is_restarted for sample in streams)
    return {
        "clean_800_share": divide(sum(sample.is_clean_800 for sample in streams), len(streams)),
        "ttft_800_share": divide(in_target_count, len(streams)),
        "feasible_share": divide(sum(sample.is_feasible for sample in streams), len(streams)),
        "long_follow_up_800_share": divide(sum(follow_ups), len(follow_ups)),
        "ttft_p50_ms": get_quantile(ttfts_ms, 0.5),
        "ttft_p99_ms": get_quantile(ttfts_ms, 0.99),
        "served_ttft_mean_ms": divide(sum(served_ttfts_ms), len(served_ttfts_ms)),
        "served_ttft_p50_ms": get_quantile(served_ttfts_ms, 0.5),
        "served_ttft_p99_ms": get_quantile(served_ttfts_ms, 0.99),
        "tpot_p99_ms": get_quantile(tpots_ms, 0.99),
        "chunk_gap_p99_ms": get_quantile(sorted(g for s in streams for g in s.chunk_gaps_ms), 0.99),
        "cut_streams": cut_count,
        "cut_stream_share": divide(cut_count, len(streams)),
        "restarted_streams": restarted_count,
        "restarted_stream_share": divide(restarted_count, len(streams)),
        "resumed_streams": sum(sample.is_resumed for sample in streams),
    }


def get_quantile(sorted_values: Sequence[float], level: float) -> float | None:
    """Return the nearest-rank quantile, or None if there is none or it is infinite."""
    if not sorted_values:
        return None
    value = sorted_values[max(0, math.ceil(round(level * len(sorted_values), 6)) - 1)]
    return round(value, 2) if value < math.inf else None


def divide(numerator: float, denominator: float) -> float | None:
    return round(numerator / denominator, 6) if denominator else None


def _compute_busy_ms(record: RequestRecord) -> float:
    """Return the time to the first busy reply, which excludes the delays before any retries."""
    call = next(c for c in record.calls if c.http_status == HTTPStatus.TOO_MANY_REQUESTS)
    return (call.ended_at - record.scheduled_at) * 1000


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
