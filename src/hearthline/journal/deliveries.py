"""What a `Receipt` adds to a request's bill.

Usage that depends on a delivery stays in the outcome, as `Outcome.adjustment` of a completion or
`Outcome.open_bill` of a failure. A receipt moves all or a part of it to a `PendingUsage`, by one
compare-and-swap on both. Once the request's first record is in a batch, further receipts accumulate
in one held adjustment, until the bill is complete or the retention ends.
"""

from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from hearthline.journal.records import (
    Hold,
    Mode,
    Outcome,
    PendingUsage,
    Receipt,
    TextState,
    UsageRecord,
)
from hearthline.protocol.events import decode_usage
from hearthline.store import keys
from hearthline.store.values import encode_value

_PROMPT_RECEIPT_S = 30.0
"""A later receipt does not end a hold. That would prolong the retention, which starts then."""
_PROMPT_COMPLETION_S = 5.0
"""Replaces it for a whole completion, which a separate record can bill without any loss."""
_LATE_SUFFIX = b"/late"
_DELIVERY_SUFFIX = b"/delivery"
"""Release 0.7.0 overwrites this key at a fetch, so it must not hold a part of a bill."""

Puts: TypeAlias = list[tuple[bytes, bytes]]


class PendingValues(NamedTuple):
    """The values of `get_pending_keys`, unless they are in a batch."""

    original: PendingUsage | None
    late: PendingUsage | None


def get_pending_keys(request_id: str) -> tuple[bytes, bytes]:
    key = keys.PENDING_USAGE + request_id.encode()
    return key, key + _LATE_SUFFIX


def reduce_usage(total: UsageRecord, outcome: Outcome, receipt: Receipt) -> UsageRecord | None:
    """Return the part of a completion's `total` that was received or ordered, or else None."""
    mode = outcome.info.mode
    if mode is Mode.BACKGROUND or receipt.is_complete:
        return total
    # A move breaks an open stream, so an earlier attempt's receipt is from a client that closed.
    was_closed_earlier = (receipt.attempt or 0) < outcome.attempt and not receipt.is_presumed
    is_known_attempt = was_closed_earlier or receipt.attempt in (None, outcome.attempt)
    if not (is_known_attempt and (receipt.token_count or mode is Mode.STREAMING)):
        return None
    return total.limit_tokens(receipt.token_count)


def raise_open_bill(outcome: Outcome, receipt: Receipt) -> UsageRecord | None:
    """Return the failure's whole usage with `receipt`, or None if that adds nothing."""
    bill = outcome.open_bill
    if not bill or (receipt.is_complete and not receipt.token_count):  # It got only the error.
        return None
    usage = bill.compute_usage(receipt.get_token_count(outcome.attempt))
    is_higher = bill.billed_tokens is None or usage.completion_tokens > bill.billed_tokens
    return usage if is_higher else None


def apply_receipt(
    stored: Outcome, pending: PendingValues, receipt: Receipt, wall_time: float, time_s: float
) -> tuple[Outcome, Puts]:
    """Return the changed outcome and the puts of its usage. `time_s` is the journal time.

    The record gets `wall_time`, because the outcome's time may be in a closed billing period.
    """
    if stored.failure or stored.open_bill:
        return _apply_to_failure(stored, pending, receipt, wall_time, time_s)
    if not stored.adjustment:
        return stored, []
    adjustment, original = replace(stored.adjustment, finished_at=wall_time), pending.original
    if original and original.is_open and _is_prompt(original, receipt, time_s):
        total = replace(adjustment.add_counts(original.usage), is_adjustment=False)
        return _raise_pending_usage(stored, original, total, receipt, time_s)
    if receipt.is_complete:
        text_state = TextState.STORED if stored.info.is_stored else TextState.DELIVERED
        stored = replace(stored, adjustment=None)
        return stored, _add_late_usage(stored, pending, adjustment, time_s, text_state)
    billed_count = decode_usage(stored.usage).completion_tokens - adjustment.completion_tokens
    receipt = replace(receipt, token_count=max(0, receipt.token_count - billed_count))
    increment = reduce_usage(adjustment, stored, receipt)
    if not (increment and increment.has_counts):
        return stored, []
    is_final = increment == adjustment and stored.info.is_stored
    stored = replace(stored, adjustment=None if is_final else adjustment.add_counts(increment, -1))
    return stored, _add_late_usage(stored, pending, increment, time_s)


def encode_pending_usage(pending: PendingUsage, suffix: bytes = b"") -> tuple[bytes, bytes]:
    key = keys.PENDING_USAGE + pending.usage.request_id.encode()
    return key + suffix, encode_value(pending, version=2)


def _apply_to_failure(
    stored: Outcome, pending: PendingValues, receipt: Receipt, wall_time: float, time_s: float
) -> tuple[Outcome, Puts]:
    """A complete receipt does not close the bill, because another stream's may still follow."""
    puts: Puts = []
    if (bill := stored.open_bill) and (usage := raise_open_bill(stored, receipt)):
        increment = replace(usage, finished_at=wall_time, is_adjustment=True)
        if bill.billed_tokens is not None:
            increment = increment.add_counts(bill.compute_usage(bill.billed_tokens), -1)
        stored = replace(stored, open_bill=bill.deduct_tokens(usage.completion_tokens))
        puts += _add_late_usage(stored, pending, increment, time_s)
    if stored.adjustment and receipt.is_complete:  # It only marks an undelivered text.
        delivery = PendingUsage(
            stored.adjustment.clear_counts(stored.adjustment.status),
            written_journal_s=time_s,
            text_state=TextState.STORED if stored.info.is_stored else TextState.DELIVERED,
            is_delivery=True,
        )
        puts.append(encode_pending_usage(delivery, _DELIVERY_SUFFIX))
        stored = replace(stored, adjustment=None)
    return stored, puts


def _is_prompt(pending: PendingUsage, receipt: Receipt, time_s: float) -> bool:
    is_whole = receipt.is_complete and pending.hold is Hold.RETENTION
    limit_s = _PROMPT_COMPLETION_S if is_whole else _PROMPT_RECEIPT_S
    return time_s < pending.written_journal_s + limit_s


def _raise_pending_usage(
    stored: Outcome, pending: PendingUsage, total: UsageRecord, receipt: Receipt, time_s: float
) -> tuple[Outcome, Puts]:
    usage = reduce_usage(total, stored, receipt)
    if not usage or usage.completion_tokens < pending.usage.completion_tokens:
        return stored, []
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


def _add_late_usage(
    outcome: Outcome,
    pending: PendingValues,
    increment: UsageRecord,
    time_s: float,
    text_state: TextState = TextState.STORED,
) -> Puts:
    """`outcome` is without `increment`. An open original then remains only for the expiry."""
    (original, late), puts, usage = pending, [], increment
    if original and original.is_open:
        emptied = replace(original, usage=increment.clear_counts(original.usage.status))
        puts.append(encode_pending_usage(emptied))
        late = replace(original, written_journal_s=time_s)
    if late:
        usage = replace(increment.add_counts(late.usage), is_adjustment=late.usage.is_adjustment)
    hold = Hold.NONE
    if outcome.open_bill or (outcome.adjustment and not outcome.failure):
        hold = Hold.RETENTION if usage.is_adjustment else Hold.RESUME
        time_s = late.written_journal_s if late else time_s
    value = PendingUsage(
        usage,
        written_journal_s=time_s,
        hold=hold,
        text_state=text_state,
        is_delivery=True,
        has_history=bool(outcome.history),
    )
    return [*puts, encode_pending_usage(value, _LATE_SUFFIX)]
