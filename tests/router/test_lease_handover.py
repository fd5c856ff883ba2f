"""A new coordinator's count of a quota, from the reports of the holders."""

import pytest

from hearthline.router.limits.leases import (
    HOLDER_TIMEOUT_S,
    Ledger,
    Report,
    Settlement,
    SpendReport,
)
from hearthline.router.limits.quotas import Quota, Unit
from hearthline.router.limits.spend_ledger import SpendLedger, SpendState

LIMIT = 1000


def add_report(ledger, holder_name, used, known_used, now):
    """Return the fleet's use by the holder's new lease."""
    report = Report(Quota("tenant", ledger.unit), used, needs_lease=True, known_used=known_used)
    report.known_expiry_s = 40.0, 50.0
    ledger.add_report(holder_name, report, LIMIT, now)
    return ledger.grant_lease(holder_name, LIMIT, 2, 0.5, now).used


def test_use_at_the_old_and_the_new_coordinator_counts_once():
    ledger = Ledger(Unit.TOKENS_PER_MINUTE, 0.0)
    assert add_report(ledger, "first", 30, 400, 0.0) == pytest.approx(430)
    # The old coordinator has counted 20 more of the second holder.
    assert add_report(ledger, "second", 5, 420, 1.0) == pytest.approx(455)
    ledger.remove_silent_holders(now := 2 + HOLDER_TIMEOUT_S)
    assert add_report(ledger, "second", 0, 455, now) == pytest.approx(455)


def test_spending_at_the_old_and_the_new_coordinator_counts_once():
    ledger = SpendLedger(SpendState(Settlement(1)), 0, 0.0)

    def renew_lease(name, held_cost, new_cost, known_used):
        spend = SpendReport(costs={200: held_cost}, settlement=Settlement(1, 190, 300))
        quota = Quota("tenant", Unit.NANO_USD_PER_MONTH)
        report = Report(quota, new_cost, needs_lease=True, known_used=known_used, spend=spend)
        return ledger.renew_lease(name, report, LIMIT, 0, 0.0, 1000.0).used

    assert renew_lease("first", 50, 30, 400) == 430
    assert renew_lease("second", 45, 5, 400) == 435
    assert renew_lease("second", 55, 10, 435) == 445


def test_leases_of_idle_holders_do_not_overlap():
    """K1267."""
    ledger, amounts = Ledger(Unit.TOKENS_PER_MINUTE, 0.0), {}
    for now in range(0, 110, 2):
        for name in "abc":
            report = Report(Quota("tenant", ledger.unit), offered=not now, needs_lease=True)
            ledger.add_report(name, report, LIMIT, now)
            amounts[name] = ledger.grant_lease(name, LIMIT, 3, 0.5, now).amount
    assert sum(amounts.values()) == pytest.approx(LIMIT)
