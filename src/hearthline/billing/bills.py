"""When a request's usage is written: one first record, and at most one adjustment.

A bill is open from its outcome's commit until no delivery can raise it, or until its timeout.
All times are journal times.
"""

import math
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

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


class Bill(msgspec.Struct, frozen=True, omit_defaults=True):
    summary: OutcomeSummary
    closes_journal_s: float
    """A later delivery is free."""
    delivery: Delivery = Delivery()
    first_record: UsageRecord | None = None
    """None until it is written."""
    hold_ends_journal_s: float | None = None
    """When a partial first record is written. None while there is nothing to write."""

    @property
    def due_journal_s(self) -> float:
        """When `advance_bill` has to be called, even without a delivery."""
        hold_ends_s = None if self.first_record else self.hold_ends_journal_s
        return min(self.closes_journal_s, math.inf if hold_ends_s is None else hold_ends_s)


class BillStep(NamedTuple):
    bill: Bill | None
    """None once it is closed."""
    record: UsageRecord | None = None


class Payment(msgspec.Struct, frozen=True, array_like=True):
    """The tokens that one usage record adds to a home's pay."""

    node_id: str
    model: str
    finished_at: float
    work: PayableWork


def advance_bill(bill: Bill, delivery: Delivery, time_s: float) -> BillStep:
    """Add `delivery` to `bill`, and return the record that is due at `time_s`."""
    summary, bill = bill.summary, replace(bill, delivery=bill.delivery.merge(delivery))
    usage = compute_usage(summary, bill.delivery)
    is_paid = usage is not None and usage.completion_tokens >= summary.max_tokens
    is_closed = is_paid or time_s >= bill.closes_journal_s
    if bill.first_record:
        return BillStep(None, _build_adjustment(bill, usage)) if is_closed else BillStep(bill)
    if is_closed or time_s >= bill.due_journal_s:
        record = _build_first_record(bill, usage)
        return BillStep(None if is_closed else replace(bill, first_record=record), record)
    if bill.hold_ends_journal_s is None and (usage or not summary.is_completion):
        bill = replace(bill, hold_ends_journal_s=time_s + RESUME_HOLD_S)
    return BillStep(bill)


def compute_payment(bill: Bill, record: UsageRecord) -> Payment | None:
    """Return the pay for `record`, which `advance_bill` has returned for `bill`.

    A home is paid only for billed tokens. Otherwise its owner could order an answer, leave it
    unread or have the home claim no tokens, and be paid for it.
    """
    if not ((work := bill.summary.work) and record.node_id):
        return None
    prompt_tokens, completion_tokens = work.prompt_tokens, work.completion_tokens
    if first_record := bill.first_record:
        prompt_tokens = max(0, prompt_tokens - first_record.prompt_tokens)
        completion_tokens = max(0, completion_tokens - first_record.completion_tokens)
    prompt_tokens = min(prompt_tokens, record.prompt_tokens)
    completion_tokens = min(completion_tokens, record.completion_tokens)
    if not (prompt_tokens or completion_tokens):
        return None
    work = PayableWork(work.metro, work.gpu_index, prompt_tokens, completion_tokens)
    return Payment(record.node_id, record.model, record.finished_at, work)


def _build_first_record(bill: Bill, usage: UsageRecord | None) -> UsageRecord:
    """Return the request's first usage record.

    A late record has its delivery's time, because the outcome's billing period may be closed.
    """
    total, delivered_at = bill.summary.total, bill.delivery.delivered_at
    if not usage:
        return total.clear_counts(
            NEVER_FETCHED_STATUS if bill.summary.is_completion else total.status
        )
    is_late = delivered_at > usage.finished_at + RESUME_HOLD_S
    return replace(usage, finished_at=delivered_at) if is_late else usage


def _build_adjustment(bill: Bill, usage: UsageRecord | None) -> UsageRecord | None:
    if not (usage and bill.first_record):
        return None
    increment = usage.add_counts(bill.first_record, sign=-1)
    if not increment.has_counts:
        return None
    finished_at = max(usage.finished_at, bill.delivery.delivered_at)
    return replace(increment, finished_at=finished_at, is_adjustment=True)
