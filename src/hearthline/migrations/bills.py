"""Converts what formats 1 and 2 stored about a finished request's usage to one `Bill`.

They kept the part that was not yet billed in the outcome, or in format 1 in a `DeferredUsage`, and
the part that was billed but not yet in a usage batch in up to three `PendingUsage` values.
"""

import functools
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.billing.bills import Bill
from hearthline.billing.usage import (
    UNKNOWN_ATTEMPT,
    BillingCondition,
    Delivery,
    OutcomeSummary,
    UsageRecord,
    compute_usage,
)
from hearthline.journal.records import Mode, Outcome
from hearthline.migrations.old_values import OldValue
from hearthline.protocol.events import decode_usage


class OpenBill(OldValue, frozen=True):
    """How far receipts could still raise the bill of a failed request."""

    total: UsageRecord
    max_tokens: int
    billed_tokens: int | None = None
    """None if not even the prompt is billed."""
    is_deferred: bool = False
    """Format 1: the `DeferredUsage` has the current state."""


class UnbilledUsage(OldValue, frozen=True):
    """The fields of an old outcome that `Outcome` lacks."""

    adjustment: UsageRecord | None = None
    """What a complete delivery would add. It also marks an undelivered `store: false` text."""
    open_bill: OpenBill | None = None
    open_bill_copy: OpenBill | None = None
    """Set in the tombstone of a `store: false` request, if release 0.7.0 dropped `open_bill`."""


class PendingUsage(OldValue, frozen=True):
    usage: UsageRecord


class DeferredUsage(OldValue, frozen=True):
    usage: UsageRecord
    is_billed: bool = False
    received_usage: UsageRecord | None = None
    open_bill: OpenBill | None = None


class _OpenUsage(NamedTuple):
    summary: OutcomeSummary
    billed_tokens: int | None
    """None if not even the prompt is billed."""


def convert_bill(
    outcome: Outcome,
    unbilled: UnbilledUsage,
    pending: Sequence[UsageRecord],
    deferred: DeferredUsage | None,
    time_s: float,
    retention_s: float,
) -> Bill:
    """Return a bill that yields the `pending` usage at once, and the rest as deliveries arrive."""
    is_deferred = deferred is not None and not deferred.is_billed
    has_first_record = not is_deferred and all(each.is_adjustment for each in pending)
    info = outcome.info
    empty = UsageRecord(info.request_id, info.tenant, info.model, None, outcome.finished_at, "")
    pending = pending or [replace(empty, is_adjustment=True)]
    unbatched = _sum_records(pending)
    if deferred and is_deferred:
        open_usage: _OpenUsage | None = _convert_deferred_usage(outcome, deferred)
    else:
        open_usage = _convert_unbilled_usage(outcome, unbilled, unbatched)
    if not open_usage:
        return build_paid_bill(pending, time_s + retention_s)
    summary, billed_tokens = open_usage
    delivery = Delivery({} if billed_tokens is None else {UNKNOWN_ATTEMPT: billed_tokens})
    billed = compute_usage(summary, delivery)
    first_record = (billed or unbatched).add_counts(unbatched, -1) if has_first_record else None
    hold_ends_s = time_s if billed or not summary.is_completion else None
    return Bill(summary, time_s + retention_s, delivery, first_record, hold_ends_s)


def build_paid_bill(pending: Sequence[UsageRecord], closes_journal_s: float) -> Bill:
    """Return a bill that yields the sum of `pending`, as a first record or as an adjustment.

    It does so at once. `closes_journal_s` only dates the erasure of an undelivered text.
    """
    usage = _sum_records(pending)
    has_first_record, token_count = usage.is_adjustment, usage.completion_tokens
    usage = replace(usage, is_adjustment=False)
    summary = OutcomeSummary(usage, ordered_tokens=token_count, max_tokens=token_count)
    first_record = usage.clear_counts(usage.status) if has_first_record else None
    return Bill(summary, closes_journal_s, first_record=first_record)


def _sum_records(records: Sequence[UsageRecord]) -> UsageRecord:
    """Add the counts of `records`.

    Other fields are those of the request's first record, if present.
    """
    ranked = sorted(records, key=lambda each: (each.is_adjustment, not each.has_counts))
    return functools.reduce(UsageRecord.add_counts, ranked)


def _convert_unbilled_usage(
    outcome: Outcome, unbilled: UnbilledUsage, unbatched: UsageRecord
) -> _OpenUsage | None:
    if (bill := unbilled.open_bill) and not bill.is_deferred:
        return _OpenUsage(_summarize_failure(outcome, bill), bill.billed_tokens)
    if not (rest := unbilled.adjustment) or not rest.has_counts or outcome.failure:
        return None
    # The GPU time in earlier batches is unknown, and no later record depends on it.
    counts = decode_usage(outcome.usage)
    total = replace(
        rest.add_counts(unbatched),
        prompt_tokens=counts.prompt_tokens,
        completion_tokens=counts.completion_tokens,
        cached_tokens=counts.cached_tokens,
        is_adjustment=False,
    )
    billed = total.add_counts(rest, -1)
    billed_tokens = billed.completion_tokens if billed.has_counts else None
    return _OpenUsage(_summarize_completion(outcome, total), billed_tokens)


def _convert_deferred_usage(outcome: Outcome, deferred: DeferredUsage) -> _OpenUsage:
    received = deferred.received_usage
    billed_tokens = received.completion_tokens if received and received.has_counts else None
    if deferred.open_bill:
        return _OpenUsage(_summarize_failure(outcome, deferred.open_bill), billed_tokens)
    return _OpenUsage(_summarize_completion(outcome, deferred.usage), billed_tokens)


def _summarize_failure(outcome: Outcome, bill: OpenBill) -> OutcomeSummary:
    return OutcomeSummary(bill.total, outcome.attempt, BillingCondition.CALL, 0, bill.max_tokens)


def _summarize_completion(outcome: Outcome, total: UsageRecord) -> OutcomeSummary:
    mode, token_count = outcome.info.mode, total.completion_tokens
    ordered_tokens = token_count if mode is Mode.BACKGROUND else 0
    return OutcomeSummary(
        total, outcome.attempt, BillingCondition.CALL, ordered_tokens, token_count
    )
