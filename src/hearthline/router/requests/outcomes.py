"""The outcome of a request, and the summary from which its usage is computed."""

import math
from collections.abc import Sequence

import msgspec

from hearthline.billing.usage import COMPLETED_STATUS, BillingCondition, OutcomeSummary, UsageRecord
from hearthline.journal.records import (
    FirstTokenTiming,
    Mode,
    Outcome,
    Prompt,
    Record,
    Work,
)
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import MAX_OUTPUT_BYTES, Chunk, Event, TokenCounts, encode_usage
from hearthline.router import failures
from hearthline.router.placement.demand import Demand
from hearthline.router.requests.events import Completed
from hearthline.router.requests.token_estimates import estimate_billed_tokens

_TEMPLATE_TOKENS = 1024
"""Allowance for what a chat template adds to a prompt."""
_MEDIA_TOKENS = 16_384
"""Allowance for each image or audio clip, however small its encoding."""
_SPECIAL_TOKENS = 64
"""Allowance for generated tokens that have no text."""
_MAX_REASONING_TOKENS_PER_S = 1000
"""Allowance for reasoning tokens that an engine declares but does not send."""
_EMPTY_ANSWER = Chunk(
    b'{"choices":[{"index":0,"delta":{"role":"assistant","content":""},"finish_reason":"stop"}]}'
)
_BILLABLE_FAILURES = (
    failures.CANCELLED,
    failures.CLIENT_GONE,
    failures.CONVERSATION_DELETED,
    failures.OUTPUT_TOO_LARGE,
)


class Progress(msgspec.Struct, frozen=True, gc=False):
    """What the router has seen of the last attempt."""

    token_count: int = 0
    relayed_token_count: int = 0
    """Sent toward a client, which need not have received them."""
    output_bytes: int = 0
    gpu_ms: int = 0
    """The time for which it held its slot."""
    relayed_events: Sequence[Event] = ()
    gpu_share: float = 1.0
    reused_tokens: int | None = None
    """The part of `Prompt.token_count` that may have been cached, or None if that is unknown."""

    @property
    def shared_gpu_ms(self) -> int:
        """The attempt's part of the GPU's busy time, which concurrent attempts divide equally."""
        return math.ceil(self.gpu_ms * self.gpu_share)


class FinalResult(msgspec.Struct, frozen=True, gc=False):
    outcome: Outcome
    summary: OutcomeSummary


def was_refused(outcome: Outcome) -> bool:
    """Return whether `outcome` only settles a record whose client got a refusal."""
    return outcome.failure is not None and outcome.failure.code == failures.NEVER_ACKNOWLEDGED.code


def measure_first_token(
    demand: Demand, first_event: tuple[float, float, float] | None, acknowledged_at: float | None
) -> FirstTokenTiming | None:
    """Split the time until the first token into its parts.

    `first_event` has the times of the grant and of its arrival, and the round-trip time.
    """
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


def build_final_result(
    work: Work,
    record: Record,
    result: Completed | Failure,
    progress: Progress,
    finished_at: float,
    *,
    has_reader: bool,
    is_adopted: bool = False,
    timing: FirstTokenTiming | None = None,
) -> FinalResult:
    info, abandoned = work.info, record.abandoned_attempts
    is_refused = isinstance(result, Failure) and result.code == failures.NEVER_ACKNOWLEDGED.code
    if record.is_held or is_refused:  # Whoever could erase its instructions may not know its ID.
        info = msgspec.structs.replace(info, api_context=b"")
    common = (info, record.attempt, record.node_id, finished_at, record.was_restarted)
    if work.prompt.features.is_prewarm:
        result = _discard_output(result)
        progress = Progress(gpu_ms=progress.gpu_ms, gpu_share=progress.gpu_share)
    billed = (info.request_id, info.tenant, info.model, record.node_id, finished_at)
    if isinstance(result, Failure):
        failure = msgspec.structs.replace(
            result, request_id=info.request_id, attempt=record.attempt
        )
        outcome = Outcome(
            *common,
            # A later turn may refer to the part of a stopped answer that its user saw.
            events=list(progress.relayed_events) if work.conversation_state else [],
            failure=failure,
            abandoned_attempts=abandoned,
            conversation_state=b""
            if failure.code == failures.NEVER_ACKNOWLEDGED.code
            else work.conversation_state,
            prompt_tokens=work.prompt.token_count,
            timing=timing,
        )
        usage = UsageRecord(
            *billed,
            failure.code,
            key_id=info.key_id,
            project_id=info.project_id,
            batch_id=info.batch_id,
            is_flex=info.is_flex,
        )
        condition = _find_failure_condition(
            result, info.mode, progress, has_reader=has_reader, is_adopted=is_adopted
        )
        if condition is None or info.batch_id:
            return FinalResult(outcome, OutcomeSummary(usage, record.attempt))
        total = msgspec.structs.replace(
            set_prompt_tokens(usage, estimate_billed_tokens(work.prompt), work.prompt, progress),
            completion_tokens=work.prompt.features.limit_tokens(progress.token_count),
            is_estimated=True,
            gpu_ms=progress.shared_gpu_ms,
        )
        is_ordered = info.mode is Mode.BACKGROUND and result in _BILLABLE_FAILURES
        ordered_tokens = total.completion_tokens if is_ordered else 0
        # An adopter does not know how much its predecessor relayed.
        relayed_count = MAX_OUTPUT_BYTES if is_adopted else progress.relayed_token_count
        max_tokens = work.prompt.features.limit_tokens(max(ordered_tokens, relayed_count))
        summary = OutcomeSummary(
            total, record.attempt, condition, ordered_tokens, max_tokens, info.rates
        )
        return FinalResult(outcome, summary)
    counts = _correct_counts(result.counts, work.prompt, progress)
    is_estimated = counts is not result.counts
    usage = UsageRecord(
        *billed,
        COMPLETED_STATUS,
        counts.prompt_tokens,
        counts.completion_tokens,
        is_estimated,
        key_id=info.key_id,
        cached_tokens=counts.cached_tokens,
        gpu_ms=progress.shared_gpu_ms,
        project_id=info.project_id,
        batch_id=info.batch_id,
        is_flex=info.is_flex,
    )
    outcome = Outcome(
        *common,
        result.events,
        encode_usage(counts),
        abandoned_attempts=abandoned,
        conversation_state=work.conversation_state,
        timing=timing,
    )
    condition = BillingCondition.TOKENS if info.mode is Mode.BLOCKING else BillingCondition.CALL
    token_count = counts.completion_tokens
    ordered_tokens = token_count if info.mode is Mode.BACKGROUND else 0
    summary = OutcomeSummary(
        usage, record.attempt, condition, ordered_tokens, token_count, info.rates
    )
    return FinalResult(outcome, summary)


def set_prompt_tokens(
    usage: UsageRecord, token_count: int, prompt: Prompt, progress: Progress
) -> UsageRecord:
    """Return the `usage` of a stopped attempt, for which no engine has reported its cached tokens.

    All that may have been cached counts as cached, so that a completion would have cost no less.
    """
    cached_tokens = count_cached_tokens(token_count, prompt, progress.reused_tokens)
    return msgspec.structs.replace(usage, prompt_tokens=token_count, cached_tokens=cached_tokens)


def count_cached_tokens(token_count: int, prompt: Prompt, reused_tokens: int | None) -> int:
    """Scale `Progress.reused_tokens` to a prompt of `token_count` tokens."""
    reused_tokens = prompt.token_count if reused_tokens is None else reused_tokens
    return min(token_count, token_count * reused_tokens // max(1, prompt.token_count))


def _discard_output(result: Completed | Failure) -> Completed | Failure:
    if isinstance(result, Failure):
        return result
    counts = TokenCounts(result.counts.prompt_tokens, 0, result.counts.cached_tokens)
    return Completed([_EMPTY_ANSWER], counts)


def _find_failure_condition(
    failure: Failure, mode: Mode, progress: Progress, *, has_reader: bool, is_adopted: bool
) -> BillingCondition | None:
    """Return None for a failure that is never billed."""
    if failure in failures.SPEND_LIMIT_STOPS.values():
        return BillingCondition.TOKENS
    if failure not in _BILLABLE_FAILURES:
        return None
    if not (progress.token_count or progress.gpu_ms):
        may_have_streamed = is_adopted and mode is not Mode.BLOCKING
        return BillingCondition.TOKENS if may_have_streamed else None
    if failure is failures.CANCELLED or (failure is failures.OUTPUT_TOO_LARGE and has_reader):
        return BillingCondition.NONE
    return BillingCondition.CALL


def _correct_counts(claimed: TokenCounts, prompt: Prompt, progress: Progress) -> TokenCounts:
    """Return `claimed` itself if it is possible. A token of text stands for at least one byte."""
    prompt_tokens, completion_tokens = claimed.prompt_tokens, claimed.completion_tokens
    excess_tokens = prompt_tokens - len(prompt.body) - _TEMPLATE_TOKENS
    if excess_tokens > 0 and excess_tokens > _MEDIA_TOKENS * prompt.features.media_count:
        prompt_tokens = estimate_billed_tokens(prompt)
    max_unsent_tokens = _MAX_REASONING_TOKENS_PER_S * (1 + progress.gpu_ms // 1000)
    unsent_tokens = _SPECIAL_TOKENS + min(claimed.reasoning_tokens, max_unsent_tokens)
    if completion_tokens > progress.output_bytes + unsent_tokens:
        completion_tokens = progress.token_count
    completion_tokens = prompt.features.limit_tokens(completion_tokens)
    if (prompt_tokens, completion_tokens) == (claimed.prompt_tokens, claimed.completion_tokens):
        return claimed
    return TokenCounts(prompt_tokens, completion_tokens, min(claimed.cached_tokens, prompt_tokens))
