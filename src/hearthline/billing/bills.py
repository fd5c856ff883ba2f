"""When a request's usage is written: one first record, and adjustments for later deliveries.

A bill is open from its outcome's commit until no delivery can raise it, or until its timeout. If
its text outlasts the timeout, the archive keeps the closed bill, and a delivery still raises it.
"""

import math
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hearthline.billing.spend import OpenCost, SpendChange, get_period
from hearthline.billing.totals import HOUR_S
from hearthline.billing.usage import (
    NEVER_FETCHED_STATUS,
    Delivery,
    OutcomeSummary,
    PayableWork,
    UsageRecord,
    compute_usage,
)

RESUME_HOLD_S = 30.0
"""How long a partial first record waits, so that a resumed stream needs no adjustment."""

_MAX_DELIVERY_DELAY_S = 2.0


class Bill(msgspec.Struct, frozen=True, omit_defaults=True):
    summary: OutcomeSummary
    closes_journal_s: float
    """When the bill leaves the journal."""
    delivery: Delivery = Delivery()
    first_record: UsageRecord | None = None
    """None until it is written. In a closed bill, it includes the adjustments."""
    hold_ends_journal_s: float | None = None
    """When a partial first record is written. None while there is nothing to write."""
    payable_s: float = 0.0
    """The time after the outcome for which its text can be delivered."""
    outlasts_journal: bool = False
    """Whether `payable_s` ends after `closes_journal_s`. Otherwise a later delivery is free."""

    @property
    def due_journal_s(self) -> float:
        """When `advance_bill` has to be called, even without a delivery."""
        hold_ends_s = None if self.first_record else self.hold_ends_journal_s
        return min(self.closes_journal_s, math.inf if hold_ends_s is None else hold_ends_s)


class BillStep(NamedTuple):
    bill: Bill | None
    """None once it is closed."""
    record: UsageRecord | None = None
    closed_bill: Bill | None = None
    """The new state for the archive, if the bill is closed and `outlasts_journal`."""


class Payment(msgspec.Struct, frozen=True, array_like=True):
    """The tokens that one usage record adds to a home's pay."""

    node_id: str
    model: str
    finished_at: float
    work: PayableWork


def advance_bill(
    bill: Bill, delivery: Delivery, time_s: float, *, is_archived: bool = False
) -> BillStep:
    """Add `delivery` to `bill`, and return the record that is due at the journal time `time_s`.

    `is_archived` is for an earlier step's `closed_bill`.
    """
    summary, delivery = bill.summary, bill.delivery.merge(delivery)
    is_newly_erased = delivery.is_erased and not bill.delivery.is_erased
    if delivery.summary:
        summary, delivery = delivery.summary, replace(delivery, summary=None)
    bill, usage = (
        replace(bill, summary=summary, delivery=delivery),
        compute_usage(summary, delivery),
    )
    is_paid = usage is not None and usage.completion_tokens >= summary.max_tokens
    is_paid &= summary.claimed_cost is None
    if is_paid or is_archived or time_s >= bill.closes_journal_s:
        build_record = _build_adjustment if bill.first_record else _build_first_record
        record = build_record(bill, usage)
        if (record or is_newly_erased) if is_archived else bill.outlasts_journal and not is_paid:
            billed = usage or bill.first_record or record
            return BillStep(None, record, replace(bill, first_record=billed))
        return BillStep(None, record)
    if bill.first_record:
        return BillStep(bill)
    if time_s >= bill.due_journal_s:
        record = _build_first_record(bill, usage)
        if record.has_counts:  # A tenant may already have read the costs of the time before.
            record = replace(record, finished_at=record.finished_at + RESUME_HOLD_S)
        return BillStep(replace(bill, first_record=record), record)
    if bill.hold_ends_journal_s is None and (usage or not summary.is_completion):
        bill = replace(bill, hold_ends_journal_s=time_s + RESUME_HOLD_S)
    return BillStep(bill)


def compute_spend_change(bill: Bill, step: BillStep, *, is_new: bool) -> SpendChange | None:
    """Return what `step`, the result of `advance_bill` for `bill`, changes for spend limits."""
    summary, total = bill.summary, bill.summary.total
    if not summary.reserved_period:
        return None
    open_cost = _compute_open_cost(step.bill or step.closed_bill)
    open_cost -= 0 if is_new else _compute_open_cost(bill)
    if not (is_new or step.record or open_cost):
        return None
    end_hour = math.ceil((total.finished_at + bill.payable_s) / HOUR_S)
    return SpendChange(
        total.request_id,
        summary.reserved_period,
        step.record.cost_nano_usd if step.record else 0,
        OpenCost(total.tenant, total.key_id, total.project_id, end_hour, open_cost),
        summary.compute_excess_cost() if is_new else 0,
        get_period(total.finished_at),
    )


def compute_payment(
    bill: Bill, record: UsageRecord, late_summary: OutcomeSummary | None = None
) -> Payment | None:
    """Return the pay for `record`, which `advance_bill` has returned for `bill`.

    A home is paid only for billed tokens. Otherwise its owner could order an answer, leave it
    unread or have the home claim no tokens, and be paid for it.
    """
    if not ((work := (late_summary or bill.summary).work) and record.node_id):
        return None
    counts, paid_work = [], bill.summary.work or work
    for name in "prompt_tokens", "completion_tokens":
        billed_count = getattr(bill.first_record, name, 0)
        due_count = min(getattr(work, name), billed_count + getattr(record, name))
        counts.append(max(0, due_count - min(getattr(paid_work, name), billed_count)))
    if not any(counts):
        return None
    work = PayableWork(work.metro, work.gpu_index, *counts)
    return Payment(record.node_id, record.model, record.finished_at, work)


def _is_held(bill: Bill) -> bool:
    """Return whether spend limits count the whole answer, so that it can always be fetched.

    A failure's tokens cannot be fetched.
    """
    summary = bill.summary
    return summary.is_completion and bool(summary.ordered_tokens or not bill.delivery.is_erased)


def _compute_delivered_cost(bill: Bill) -> int:
    usage = compute_usage(bill.summary, bill.delivery)
    return usage.cost_nano_usd if usage else 0


def _compute_open_cost(bill: Bill | None) -> int:
    if not bill:
        return 0
    cost = bill.summary.compute_max_cost() if _is_held(bill) else _compute_delivered_cost(bill)
    return max(0, cost - (bill.first_record.cost_nano_usd if bill.first_record else 0))


def _build_first_record(bill: Bill, usage: UsageRecord | None) -> UsageRecord:
    """Return the request's first usage record.

    A late record has its delivery's time, because the outcome's billing period may be closed.
    """
    total, delivered_at = bill.summary.total, bill.delivery.delivered_at
    if not usage:
        return total.clear_counts(
            NEVER_FETCHED_STATUS if bill.summary.is_completion else total.status
        )
    is_late = delivered_at > usage.finished_at + _MAX_DELIVERY_DELAY_S
    return replace(usage, finished_at=delivered_at) if is_late else usage


def _build_adjustment(bill: Bill, usage: UsageRecord | None) -> UsageRecord | None:
    if not (usage and bill.first_record):
        return None
    increment = usage.add_counts(bill.first_record, sign=-1)
    if not increment.has_counts:
        return None
    finished_at = max(usage.finished_at, bill.delivery.delivered_at)
    return replace(increment, finished_at=finished_at, is_adjustment=True)
