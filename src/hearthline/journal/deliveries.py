"""What a `Receipt` adds to a request's bill.

Usage that depends on a delivery stays in the outcome, as `Outcome.adjustment`. A receipt moves all
or a part of it to the request's `PendingUsage`, by one compare-and-swap on both. If that is already
in a batch, only a complete delivery is billed, as a second usage record.
"""

from typing import TypeAlias

from msgspec.structs import replace

from hearthline.journal import keys
from hearthline.journal.records import (
    Hold,
    Mode,
    Outcome,
    PendingUsage,
    Receipt,
    TextState,
    UsageRecord,
    encode_value,
)

_PROMPT_RECEIPT_S = 30.0
"""A later receipt does not end a hold. That would prolong the retention, which starts then."""
_PROMPT_COMPLETION_S = 5.0
"""Replaces it for a whole completion, which a separate record can bill without any loss."""

Puts: TypeAlias = list[tuple[bytes, bytes]]


def reduce_usage(total: UsageRecord, outcome: Outcome, receipt: Receipt) -> UsageRecord | None:
    """Return the part of `total` that the client has received or ordered, or None for nothing."""
    mode, is_completion = outcome.info.mode, not outcome.failure
    if mode is Mode.BACKGROUND or (receipt.is_complete and is_completion):
        return total
    is_same_attempt = receipt.attempt in (None, outcome.attempt)
    if is_completion and not (is_same_attempt and (receipt.token_count or mode is Mode.STREAMING)):
        return None
    token_count = min(receipt.token_count, total.completion_tokens) if is_same_attempt else 0
    gpu_ms = total.gpu_ms * token_count // max(1, total.completion_tokens)
    return replace(total, completion_tokens=token_count, gpu_ms=gpu_ms)


def apply_receipt(
    stored: Outcome, pending: PendingUsage | None, receipt: Receipt, wall_time: float, time_s: float
) -> tuple[Outcome, Puts]:
    """Return the changed outcome and the puts of its usage. `time_s` is the journal time.

    The record gets `wall_time`, because the outcome's time may be in a closed billing period.
    """
    if not stored.adjustment:
        return stored, []
    adjustment = replace(stored.adjustment, finished_at=wall_time)
    if pending and pending.awaits_delivery and _is_prompt(stored, pending, receipt, time_s):
        total = replace(adjustment.add_counts(pending.usage), is_adjustment=False)
        return _raise_pending_usage(stored, pending, total, receipt, time_s)
    if not receipt.is_complete:
        return stored, []
    delivery = PendingUsage(
        adjustment.clear_counts(adjustment.status) if stored.failure else adjustment,
        written_journal_s=time_s,
        text_state=TextState.STORED if stored.info.is_stored else TextState.DELIVERED,
        is_delivery=True,
    )
    return replace(stored, adjustment=None), _encode_delivery(delivery, pending)


def encode_pending_usage(pending: PendingUsage) -> tuple[bytes, bytes]:
    key = keys.PENDING_USAGE + pending.usage.request_id.encode()
    return key + b"/delivery" * pending.is_delivery, encode_value(pending, version=2)


def _is_prompt(stored: Outcome, pending: PendingUsage, receipt: Receipt, time_s: float) -> bool:
    is_whole = receipt.is_complete and not stored.failure and pending.hold is Hold.RETENTION
    limit_s = _PROMPT_COMPLETION_S if is_whole else _PROMPT_RECEIPT_S
    return time_s < pending.written_journal_s + limit_s


def _raise_pending_usage(
    stored: Outcome, pending: PendingUsage, total: UsageRecord, receipt: Receipt, time_s: float
) -> tuple[Outcome, Puts]:
    usage = reduce_usage(total, stored, receipt)
    if not usage or usage.completion_tokens < pending.usage.completion_tokens:
        if not receipt.is_complete:
            return stored, []
        usage = pending.usage
    if receipt.is_complete:
        text_state = TextState.STORED if stored.info.is_stored else TextState.DELIVERED
        pending = replace(pending, hold=Hold.NONE, text_state=text_state, written_journal_s=time_s)
        adjustment = None
    elif usage == total and stored.info.is_stored:
        pending, adjustment = replace(pending, hold=Hold.NONE), None
    else:
        pending = replace(pending, hold=Hold.RESUME)
        adjustment = replace(total.add_counts(usage, sign=-1), is_adjustment=True)
    puts = [encode_pending_usage(replace(pending, usage=usage))]
    return replace(stored, adjustment=adjustment), puts


def _encode_delivery(delivery: PendingUsage, original: PendingUsage | None) -> Puts:
    """An unbatched `original` gives its counts to `delivery`, and remains only for the expiry."""
    if not original:
        return [encode_pending_usage(delivery)]
    emptied = replace(original, usage=delivery.usage.clear_counts(original.usage.status))
    total = replace(delivery.usage.add_counts(original.usage), is_adjustment=False)
    return [encode_pending_usage(emptied), encode_pending_usage(replace(delivery, usage=total))]
