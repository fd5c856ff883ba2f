"""Any order and repetition of deliveries gives one bill, of no more than was delivered."""

import csv
import functools
import io
import json
import math
import random

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from hearthline.billing.bills import RESUME_HOLD_S, Bill, advance_bill, compute_payment
from hearthline.billing.usage import (
    REFUSED_STATUS,
    BillingCondition,
    Delivery,
    OutcomeSummary,
    PayableWork,
    UsageRecord,
    compute_usage,
)
from hearthline.cli.usage import command
from hearthline.journal.queue import QueuedRequest, QueuePage, StoredBill, plan_bill_update

TOTAL = UsageRecord("r", "acme", "m", "home", 1000.0, "completed", 30, 100, gpu_ms=700)
STREAM = OutcomeSummary(TOTAL, 2, BillingCondition.CALL, max_tokens=100)
CLOSES_S = 3600.0


def draw_summary(rng):
    token_count = rng.choice([0, 1, 100])
    total = replace(TOTAL, completion_tokens=token_count, cached_tokens=rng.randrange(30))
    condition, max_tokens = rng.choice(list(BillingCondition)), token_count
    if rng.random() < 0.5:
        total = replace(total, status="request_cancelled", is_estimated=True)
        max_tokens += rng.choice([0, 50])
    return OutcomeSummary(total, 2, condition, rng.choice([0, token_count]), max_tokens)


def draw_delivery(rng):
    token_counts = {rng.randrange(3): rng.choice([0, rng.randrange(200)])}
    is_complete = rng.random() < 0.15
    return Delivery({} if is_complete and rng.random() < 0.5 else token_counts, is_complete)


def sum_counts(records):
    names = ("prompt_tokens", "completion_tokens", "cached_tokens", "gpu_ms")
    return [sum(getattr(record, name) for record in records if record) for name in names]


def run_bill(summary, timed_deliveries):
    bill, records = Bill(summary, CLOSES_S), []
    for time_s, delivery in [(0.0, Delivery()), *timed_deliveries, (math.inf, Delivery())]:
        while bill and bill.due_journal_s < time_s:
            bill, record, _ = advance_bill(bill, Delivery(), bill.due_journal_s)
            records.append(record)
        if bill:
            bill, record, _ = advance_bill(bill, delivery, time_s)
            records.append(record)
    assert bill is None
    return [record for record in records if record]


def test_pay_is_the_lower_of_the_bill_and_the_work():
    rng = random.Random(1)
    for _ in range(2000):
        work = PayableWork("denver", 0, rng.randrange(60), rng.randrange(200))
        bill = Bill(replace(draw_summary(rng), work=work), CLOSES_S)
        records, payments = [], []
        for time_s in (*sorted(rng.sample([0, 29, 31, 70, 3000], rng.randrange(5))), CLOSES_S):
            if bill:
                next_bill, record, _ = advance_bill(bill, draw_delivery(rng), time_s)
                records.append(record)
                payments += filter(None, [record and compute_payment(bill, record)])
                bill = next_bill
        prompt_count, completion_count, *_ = sum_counts(records)
        assert sum(p.work.prompt_tokens for p in payments) == min(prompt_count, work.prompt_tokens)
        paid_count = sum(p.work.completion_tokens for p in payments)
        assert paid_count == min(completion_count, work.completion_tokens)


@pytest.mark.parametrize("seed", range(4))
def test_order_and_repetition_of_deliveries_do_not_change_the_bill(seed):
    rng = random.Random(seed)
    for _ in range(500):
        summary, deliveries = (
            draw_summary(rng),
            [draw_delivery(rng) for _ in range(rng.randrange(5))],
        )
        expected = compute_usage(summary, functools.reduce(Delivery.merge, deliveries, Delivery()))
        for _ in range(3):
            repeated = deliveries + rng.choices(deliveries, k=len(deliveries))
            rng.shuffle(repeated)
            times = sorted(rng.choice([1, 29, 31, 70, 3000]) for _ in repeated)
            records = run_bill(summary, zip(times, repeated, strict=True))
            assert sum_counts(records) == sum_counts([expected]), (summary, repeated)
            assert [record.is_adjustment for record in records] in ([False], [False, True])


@pytest.mark.parametrize("seed", range(4))
def test_usage_only_grows_and_never_exceeds_what_was_delivered_or_ordered(seed):
    rng = random.Random(seed)
    for _ in range(1000):
        summary, delivery, earlier_counts = draw_summary(rng), Delivery(), [0] * 4
        for _ in range(4):
            counts = sum_counts([compute_usage(summary, delivery)])
            assert all(a <= b for a, b in zip(earlier_counts, counts, strict=True))
            delivered = max([summary.ordered_tokens, *delivery.token_counts.values()])
            if delivery.is_complete and summary.is_completion:
                delivered = summary.total.completion_tokens
            assert counts[1] <= min(delivered, summary.max_tokens)
            assert counts[0] in (0, 30) and counts[3] <= 700
            if delivery.is_empty and summary.condition is not BillingCondition.NONE:
                assert not any(counts)
            delivery, earlier_counts = delivery.merge(draw_delivery(rng)), counts


@pytest.mark.parametrize(
    ("fetched_s", "expected"),
    [
        (None, [(25, False)]),
        (RESUME_HOLD_S, [(100, False)]),
        (RESUME_HOLD_S + 2, [(25, False), (75, True)]),
        (CLOSES_S + 1, [(25, False)]),
    ],
)
def test_closed_stream_is_billed_up_to_its_close_unless_fetched(fetched_s, expected):
    fetches = [(fetched_s, Delivery(is_complete=True))] if fetched_s else []
    records = run_bill(STREAM, [(1.0, Delivery({2: 25})), *fetches])
    assert [(each.completion_tokens, each.is_adjustment) for each in records] == expected


def test_completion_without_a_delivery_is_never_fetched():
    assert run_bill(STREAM, []) == [TOTAL.clear_counts("never_fetched")]


def test_late_record_has_the_time_of_its_delivery():
    for delivered_at, expected_at in ((1001.0, 1000.0), (2000.0, 2000.0)):
        (record,) = run_bill(STREAM, [(1.0, Delivery({}, True, delivered_at))])
        assert record == replace(TOTAL, finished_at=expected_at)


def test_report_totals_a_period_and_keeps_names_as_text(tmp_path):
    def format_row(finished_at, completion_tokens, **fields):
        row = {"request_id": "r", "tenant": "007", "model": "=1+1", "node_id": "home"}
        row |= {"status": "completed", "finished_at": finished_at}
        return json.dumps(row | {"completion_tokens": completion_tokens} | fields)

    path = tmp_path / "usage.jsonl"
    rows = [
        format_row(86_399, 1),
        format_row(86_400, 25, cost_nano_usd=7),
        format_row(172_800, 1000),
    ]
    rows += [format_row(90_000, 75, is_adjustment=True), "", ""]
    path.write_text("\r\n".join(rows), encoding="utf-8-sig")
    arguments = ["report", str(path), "--from", "1970-01-02", "--to", "1970-01-03T02:00+02:00"]
    table = CliRunner().invoke(command, arguments).stdout.splitlines()
    assert [line.split() for line in table[1:]] == [
        [group, name, "1", "0", "0", "100", "0", "7"]
        for group, name in (("tenant", "007"), ("home", "home"))
    ]
    output = CliRunner().invoke(command, [*arguments, "--csv", "--by=tenant", "--by=model"]).stdout
    assert [row["name"] for row in csv.DictReader(io.StringIO(output))] == ["'007", "'=1+1"]
    path.write_text(format_row(0, 1) + '\n{"request_id')
    assert "line 2" in str(CliRunner().invoke(command, ["report", str(path)]).exception)


def run_report(tmp_path, tenants, *arguments):
    row = {"request_id": "r", "model": "m", "node_id": "n", "status": "completed", "finished_at": 5}
    path = tmp_path / "usage.jsonl"
    path.write_text("".join(json.dumps(row | {"tenant": each}) + "\n" for each in tenants))
    result = CliRunner().invoke(command, ["report", str(path), "--csv", *arguments])
    return result.exit_code, [row["name"] for row in csv.DictReader(io.StringIO(result.stdout))]


def test_report_changes_only_names_that_read_as_numbers(tmp_path):
    """K1300."""
    names = ["'1-2", "'1e5", "3d-render", "5be1a07c93d2"]
    assert run_report(tmp_path, [each.lstrip("'") for each in names], "--by=tenant") == (0, names)


def test_report_keeps_default_projects_apart(tmp_path):
    """K1301."""
    _, names = run_report(tmp_path, ["acme", "globex"], "--by=project")
    assert [each[:5] for each in names] == ["proj_"] * 2


def test_report_refuses_a_reversed_period(tmp_path):
    """K1303."""
    assert run_report(tmp_path, ["acme"], "--from=2027-02-01", "--to=2027-01-01")[0] == 2


async def test_refused_request_has_no_record():
    """K1297."""
    summary = OutcomeSummary(UsageRecord("r", "acme", "m", None, 0.0, REFUSED_STATUS))
    request = QueuedRequest(StoredBill(Bill(summary, CLOSES_S)), 1, None, False)
    plan = await plan_bill_update(QueuePage([], {"r": Delivery()}, 0), {"r": request}, [])
    assert (plan.usage, plan.update.bills) == ([], {"r": None})
