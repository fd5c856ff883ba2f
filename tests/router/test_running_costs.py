"""What a spend limit knows of its running requests."""

import math

import pytest

from hearthline.router.limits.leases import Lease, Settlement
from hearthline.router.limits.quotas import Quota, Unit
from hearthline.router.limits.spend_holding import SpendHolding


@pytest.mark.parametrize("is_finished", [True, False])
def test_holding_waits_for_the_output_of_a_request_that_outlasts_its_settlement(is_finished):
    """K2385."""
    holding = SpendHolding(Quota("tenant", Unit.NANO_USD_PER_MONTH), 1, 1, math.inf)
    holding.prepare_offer(1000, 1, 0, now=0.0)
    holding.add_reservation(period=1, reservation_id=7, cost=10)
    if is_finished:
        holding.set_cost(1, 7, 10)
    holding.take_report(60.0)
    holding.set_lease(Lease(100, 0, 0, 10, 0, (0, 0), 0, 0, False, Settlement(1, 3, 10)), 60.0)
    assert holding.is_dispensable(60.0) is is_finished
