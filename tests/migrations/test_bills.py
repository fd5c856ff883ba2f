"""Old and new records together bill a request exactly once, whatever was billed before."""

import random

import pytest
from msgspec.structs import replace

from hearthline.billing.bills import advance_bill
from hearthline.billing.usage import Delivery, UsageRecord
from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.migrations.bills import DeferredUsage, OpenBill, UnbilledUsage, convert_bill
from hearthline.protocol.errors import Failure

PROMPT_TOKENS, OUTPUT_TOKENS, RETENTION_S = 30, 100, 3600
INFO = RequestInfo("req", "acme", "model", 0.0, 800, Mode.STREAMING)
USAGE_JSON = b'{"prompt_tokens":%d,"completion_tokens":%d}' % (PROMPT_TOKENS, OUTPUT_TOKENS)


def build_usage(status, token_count):
    """`token_count` is None if not even the prompt is billed."""
    counts = (0, 0) if token_count is None else (PROMPT_TOKENS, token_count)
    return UsageRecord("req", "acme", "model", "home", 1.0, status, *counts)


def subtract_usage(later, earlier):
    return replace(later.add_counts(earlier, -1), is_adjustment=True)


@pytest.mark.parametrize("storage", ["pending", "batched", "deferred"])
@pytest.mark.parametrize("status", ["completed", "request_cancelled"])
def test_records_sum_to_the_furthest_delivery(status, storage):
    """The old release has billed up to two deliveries, and a third may follow the migration."""
    rng, total = random.Random(f"{status} {storage}"), build_usage(status, OUTPUT_TOKENS)
    for _ in range(200):
        first_count, old_count = sorted(
            rng.choices([None, 0, 1, 40, 99], k=2), key=lambda each: -1 if each is None else each
        )
        first, billed = build_usage(status, first_count), build_usage(status, old_count)
        open_bill = OpenBill(total, OUTPUT_TOKENS, old_count) if status != "completed" else None
        failure = Failure(409, status, "") if open_bill else None
        outcome = Outcome(INFO, 1, "home", 1.0, usage=USAGE_JSON, failure=failure)
        unbilled = UnbilledUsage(None if open_bill else subtract_usage(total, billed), open_bill)
        records, pending, deferred = [], [first, subtract_usage(billed, first)], None
        if storage == "batched":
            records.append(pending.pop(0))
        elif storage == "deferred":
            pending, deferred = [], DeferredUsage(total, False, billed, open_bill)

        bill = convert_bill(outcome, unbilled, pending, deferred, 0.0, RETENTION_S)
        new_count = rng.choice([None, 0, 20, 70, OUTPUT_TOKENS])
        delivery = Delivery({} if new_count is None else {1: new_count})
        for each, time_s in (Delivery(), 0), (delivery, 60), (Delivery(), RETENTION_S):
            if bill:
                bill, record, _ = advance_bill(bill, each, time_s)
                records += filter(None, [record])

        counts = [each for each in (old_count, new_count) if each is not None]
        expected = build_usage(status, max(counts, default=None))
        assert bill is None
        assert [each.is_adjustment for each in records] in ([False], [False, True])
        assert sum(each.prompt_tokens for each in records) == expected.prompt_tokens
        assert sum(each.completion_tokens for each in records) == expected.completion_tokens
