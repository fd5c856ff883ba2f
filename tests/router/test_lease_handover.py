"""A new coordinator's count of a quota, from the reports of the holders."""

import pytest

from hearthline.router.limits.counters import MonthlySpend
from hearthline.router.limits.leases import HOLDER_TIMEOUT_S, Ledger, Report
from hearthline.router.limits.quotas import Quota, Unit

LIMIT = 1000


def add_report(ledger, holder_name, used, known_used, now):
    """Return the fleet's use by the holder's new lease."""
    report = Report(Quota("tenant", ledger.unit), used, needs_lease=True, known_used=known_used)
    report.known_expiry_s = 40.0, 50.0
    ledger.add_report(holder_name, report, LIMIT, now)
    return ledger.grant_lease(holder_name, LIMIT, 2, 0.5, now).used


@pytest.mark.parametrize("unit", [Unit.TOKENS_PER_MINUTE, Unit.NANO_USD_PER_MONTH])
def test_use_at_the_old_and_the_new_coordinator_counts_once(unit):
    ledger = Ledger(unit, 0, 0, 0.0)
    assert add_report(ledger, "first", 30, 400, 0.0) == pytest.approx(430)
    # The old coordinator has counted 20 more of the second holder.
    assert add_report(ledger, "second", 5, 420, 1.0) == pytest.approx(455)
    ledger.remove_silent_holders(now := 2 + HOLDER_TIMEOUT_S)
    assert add_report(ledger, "second", 0, 455, now) == pytest.approx(455)


@pytest.mark.parametrize("polled_cost", [400, 500])
def test_reservation_that_a_late_first_poll_has_counts_once(polled_cost):
    spend = MonthlySpend(400, 0.0)
    spend.add_amount(100, LIMIT, 0.0)
    spend.record_bills({"denver": polled_cost}, None, 1.0)
    assert spend.get_used(LIMIT, 1.0) == 500
