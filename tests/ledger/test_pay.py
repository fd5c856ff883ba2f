"""Statements, as a function of a month's totals and of the operator's rates."""

from decimal import Decimal

import msgspec
import pytest

from hearthline.ledger.pay import Schedule, TermsChange, build_statements
from hearthline.ledger.records import TICKS_PER_HOUR

COUNTS = {
    "prompt_tokens:small": 2_000_000,
    "completion_tokens:small": 1_000_000,
    "completion_tokens:large": 1_000_000,
    "paid_ticks": 10 * TICKS_PER_HOUR,
}


@pytest.fixture
def schedule():
    schedule = Schedule()
    change = TermsChange(None, Decimal("0.05"), "", Decimal("0.01"), Decimal("0.1"))
    schedule.apply_change(change, "2027-01")
    schedule.apply_change(TermsChange(model="large", completion_million=Decimal(1)), "2027-01")
    return schedule


def compute_pay(schedule, *gpus, month="2027-01"):
    totals = {("home", index): counts for index, counts in enumerate(gpus)}
    return build_statements(month, "denver", totals, schedule.find_terms(month))[0].pay_usd


def test_pay_is_for_tokens_and_verified_availability(schedule):
    assert compute_pay(schedule, COUNTS) == "1.620000"
    claims = {"busy_ticks": 10**7, "available_ticks": 10**7, "energy_j": 10**12}
    assert compute_pay(schedule, COUNTS | claims) == "1.620000"


def test_only_the_operator_adds_paid_gpus(schedule):
    further_gpus = [{"paid_ticks": 10 * TICKS_PER_HOUR}] * 15
    assert compute_pay(schedule, COUNTS, *further_gpus) == "1.620000"
    schedule.apply_change(TermsChange(gpu_counts={"home": 2}), "2027-01")
    assert compute_pay(schedule, COUNTS, *further_gpus) == "2.120000"
    assert compute_pay(schedule, COUNTS) == "1.620000"


def test_change_applies_from_its_month_on(schedule):
    schedule.apply_change(TermsChange(available_hour=Decimal(1)), "2027-04")
    schedule.apply_change(TermsChange(prompt_million=Decimal(0)), "2027-03")
    months = "2026-12", "2027-02", "2027-03", "2028-01"
    amounts = [compute_pay(schedule, COUNTS, month=month) for month in months]
    assert amounts == ["", "1.620000", "1.600000", "11.100000"]


@pytest.mark.parametrize("rate", ["-1", "NaN", "Infinity", "1e9", "$1", ""])
def test_invalid_rate_is_refused(rate):
    with pytest.raises(msgspec.ValidationError, match="available_hour"):
        msgspec.convert({"available_hour": rate}, TermsChange)


def test_gpu_count_alone_sets_no_rates():
    """K1296."""

    def get_pay():
        terms = schedule.find_terms("2027-01")
        return build_statements("2027-01", "denver", {("home", 0): COUNTS}, terms)[0].pay_usd

    (schedule := Schedule()).apply_change(TermsChange(gpu_counts={"home": 2}), "2027-01")
    assert get_pay() == ""
    schedule.apply_change(TermsChange(available_hour=Decimal(1)), "2026-12")
    assert get_pay() == "10.000000"
