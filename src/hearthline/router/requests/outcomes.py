"""The outcome of a request, and what its tenant pays.

A tenant pays for the prompt and the tokens that it received or ordered for later, and for nothing
that we broke. The `usage` of a reply always has the counts of the usage record.
"""

import msgspec

from hearthline.journal.records import (
    FirstTokenTiming,
    Mode,
    Outcome,
    Prompt,
    Record,
    UsageRecord,
    Work,
)
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import TokenCounts, encode_usage
from hearthline.router import failures
from hearthline.router.placement.demand import Demand
from hearthline.router.requests.events import Completed

_TEMPLATE_TOKENS = 1024
"""Allowance for what a chat template adds to a prompt."""
_MEDIA_TOKENS = 16_384
"""Allowance for each image or audio clip, however small its encoding."""
_SPECIAL_TOKENS = 64
"""Allowance for generated tokens that have no text."""
_MAX_REASONING_TOKENS_PER_S = 1000
"""Allowance for reasoning tokens that an engine declares but does not send."""
_BILLED_FAILURE_CODES = (failures.CANCELLED.code, failures.OUTPUT_TOO_LARGE.code)


class Progress(msgspec.Struct, frozen=True, gc=False):
    """What the router has seen of the last attempt."""

    token_count: int = 0
    relayed_token_count: int = 0
    output_bytes: int = 0
    gpu_ms: int = 0


class Settlement(msgspec.Struct, frozen=True, gc=False):
    outcome: Outcome
    usage: UsageRecord | None
    """Billed with the outcome."""
    deferred_usage: UsageRecord | None = None
    """The total that applies once a client fetches or resumes the completion."""


class _Limits(msgspec.Struct, gc=False):
    max_tokens: int | None = None
    max_completion_tokens: int | None = None


_decode_limits = msgspec.json.Decoder(_Limits).decode


def was_refused(outcome: Outcome) -> bool:
    """Return whether `outcome` only settles a record whose client got a refusal."""
    return outcome.failure is not None and outcome.failure.code == failures.NEVER_ACKNOWLEDGED.code


def measure_first_token(
    demand: Demand, first_event: tuple[float, float, float] | None, acknowledged_at: float | None
) -> FirstTokenTiming | None:
    """`first_event` has the times of the grant and of its arrival, and the round-trip time."""
    if not first_event or acknowledged_at is None:
        return None
    granted_at, arrived_at, rtt_s = first_event
    network_s = min(rtt_s, arrived_at - granted_at)
    return FirstTokenTiming(
        round(1000 * demand.waited_s),
        round(1000 * (granted_at - demand.started_at)),
        round(1000 * network_s),
        round(1000 * (arrived_at - granted_at - network_s)),
        round(1000 * max(0.0, acknowledged_at - arrived_at)),
    )


def settle_request(
    work: Work,
    record: Record,
    result: Completed | Failure,
    progress: Progress,
    finished_at: float,
    *,
    has_reader: bool,
    has_known_client: bool,
    timing: FirstTokenTiming | None = None,
) -> Settlement:
    """Without `has_known_client`, a dead owner may have refused the request or cut its stream."""
    info, abandoned = work.info, record.abandoned_attempts
    common = (info, record.attempt, record.node_id, finished_at, record.was_restarted)
    billed = (info.request_id, info.tenant, info.model, record.node_id, finished_at)
    is_ordered = has_known_client and info.mode is Mode.BACKGROUND
    if isinstance(result, Failure):
        failure = msgspec.structs.replace(
            result, request_id=info.request_id, attempt=record.attempt
        )
        usage = UsageRecord(*billed, failure.code, key_id=info.key_id)
        token_count = progress.token_count if is_ordered else progress.relayed_token_count
        if has_known_client and progress.token_count and failure.code in _BILLED_FAILURE_CODES:
            usage = msgspec.structs.replace(
                usage,
                prompt_tokens=work.prompt.token_count,
                completion_tokens=_limit_output(token_count, work.prompt),
                is_estimated=True,
                gpu_ms=progress.gpu_ms * token_count // progress.token_count,
            )
        outcome = Outcome(
            *common,
            failure=failure,
            abandoned_attempts=abandoned,
            prompt_tokens=work.prompt.token_count,
            timing=timing,
        )
        return Settlement(outcome, usage)
    counts = _correct_counts(result.counts, work.prompt, progress)
    is_estimated = counts is not result.counts
    usage = UsageRecord(
        *billed,
        "completed",
        counts.prompt_tokens,
        counts.completion_tokens,
        is_estimated,
        key_id=info.key_id,
        cached_tokens=counts.cached_tokens,
        gpu_ms=progress.gpu_ms,
    )
    outcome = Outcome(
        *common,
        result.events,
        encode_usage(counts),
        abandoned_attempts=abandoned,
        history=work.history,
        timing=timing,
    )
    if has_reader or is_ordered:
        return Settlement(outcome, usage)
    return Settlement(outcome, _reduce_usage(usage, progress), usage)


def _reduce_usage(usage: UsageRecord, progress: Progress) -> UsageRecord | None:
    """Return the part of a completion's usage that was relayed before its last reader left."""
    relayed_count, token_count = progress.relayed_token_count, progress.token_count
    if not relayed_count:
        return None
    return msgspec.structs.replace(
        usage,
        completion_tokens=usage.completion_tokens * relayed_count // token_count,
        gpu_ms=usage.gpu_ms * relayed_count // token_count,
    )


def _correct_counts(claimed: TokenCounts, prompt: Prompt, progress: Progress) -> TokenCounts:
    """Return `claimed` itself if it is possible. A token of text stands for at least one byte."""
    prompt_tokens, completion_tokens = claimed.prompt_tokens, claimed.completion_tokens
    excess_tokens = prompt_tokens - len(prompt.body) - _TEMPLATE_TOKENS
    if excess_tokens > 0 and excess_tokens > _MEDIA_TOKENS * _count_media(prompt.body):
        prompt_tokens = prompt.token_count
    max_unsent_tokens = _MAX_REASONING_TOKENS_PER_S * (1 + progress.gpu_ms // 1000)
    unsent_tokens = _SPECIAL_TOKENS + min(claimed.reasoning_tokens, max_unsent_tokens)
    if completion_tokens > progress.output_bytes + unsent_tokens:
        completion_tokens = progress.token_count
    completion_tokens = _limit_output(completion_tokens, prompt)
    if (prompt_tokens, completion_tokens) == (claimed.prompt_tokens, claimed.completion_tokens):
        return claimed
    return TokenCounts(prompt_tokens, completion_tokens, min(claimed.cached_tokens, prompt_tokens))


def _limit_output(token_count: int, prompt: Prompt) -> int:
    limits = _decode_limits(prompt.body)
    max_tokens = max(limits.max_tokens or 0, limits.max_completion_tokens or 0)
    return min(token_count, max_tokens) if max_tokens > 0 else token_count


def _count_media(body: bytes) -> int:
    """Inside a JSON string the quotes would be escaped, so text cannot match."""
    return body.count(b'"image_url":') + body.count(b'"input_audio":')
