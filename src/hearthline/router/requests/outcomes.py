"""How an attempt ends, and the outcome and usage record that follow from it."""

from typing import TypeAlias

import msgspec

from hearthline.journal.records import Outcome, Record, UsageRecord, Work
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import MAX_OUTPUT_BYTES, Event, TokenCounts
from hearthline.protocol.messages import BYTES_PER_TOKEN, StopReason
from hearthline.router import failures

_TEMPLATE_TOKENS = 2048
"""Allowance for what a chat template adds to a prompt."""
_SPECIAL_TOKENS = 64
"""Allowance for generated tokens that have no text."""


class Completion(msgspec.Struct, frozen=True):
    events: list[Event]
    output_bytes: int
    usage: bytes
    counts: TokenCounts


class Loss(msgspec.Struct, frozen=True):
    """The attempt will not complete, and the request has to move."""

    cause: str
    """A short label for metrics and logs."""
    message: str = ""
    stop_reason: StopReason | None = None
    """Set if the node itself reported the end."""


Ending: TypeAlias = Completion | Loss | Failure


def find_final_failure(loss: Loss) -> Failure | None:
    """Return the failure that `loss` stands for, if another node would do no better."""
    match loss.stop_reason:
        case StopReason.INVALID_REQUEST:
            return Failure(400, "invalid_request", f"The engine refused it: {loss.message}")
        case StopReason.CONTEXT_OVERFLOW:
            return failures.describe_context_overflow(f"The prompt is too long: {loss.message}")
        case StopReason.OUTPUT_TOO_LARGE:
            message = f"The output exceeds {MAX_OUTPUT_BYTES} bytes. Lower max_tokens."
            return Failure(400, "output_too_large", message)
        case _:
            return None


def was_refused(outcome: Outcome) -> bool:
    """Return whether `outcome` only settles a record whose client got a refusal."""
    return outcome.failure is not None and outcome.failure.code == failures.NEVER_ACKNOWLEDGED.code


def build_outcome(
    work: Work,
    record: Record,
    ending: Completion | Failure,
    finished_at: float,
    *,
    has_known_client: bool,
) -> tuple[Outcome, UsageRecord]:
    """Only a completion is billed, and only for the attempt that completed."""
    info = work.info
    common = (info, record.attempt, record.node_id, finished_at, record.was_restarted)
    billed = (info.request_id, info.tenant, info.model, record.node_id, finished_at)
    history = record.abandoned_attempts
    if isinstance(ending, Failure):
        failure = msgspec.structs.replace(
            ending, request_id=info.request_id, attempt=record.attempt
        )
        outcome = Outcome(*common, failure=failure, abandoned_attempts=history)
        return outcome, UsageRecord(*billed, failure.code)
    counts = ending.counts
    # A token stands for at least one byte, so a home that claims more is inflating its usage.
    is_plausible = (
        counts.prompt_tokens <= len(work.prompt.body) + _TEMPLATE_TOKENS
        and counts.completion_tokens <= ending.output_bytes + _SPECIAL_TOKENS
    )
    usage = UsageRecord(
        *billed,
        "completed",
        counts.prompt_tokens if is_plausible else work.prompt.token_count,
        counts.completion_tokens if is_plausible else ending.output_bytes // BYTES_PER_TOKEN,
        is_estimated=not is_plausible,
    )
    outcome = Outcome(
        *common,
        ending.events,
        ending.usage,
        abandoned_attempts=history,
        is_usage_deferred=not has_known_client,
    )
    return outcome, usage
