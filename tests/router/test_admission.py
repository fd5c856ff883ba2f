import math
import random
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.router.admission import (
    Admission,
    HedgeBudget,
    OverloadControl,
    TokenBucket,
    compute_fair_level,
)

CAPACITY_PER_S = 100


class Fleet:
    """Places `CAPACITY_PER_S` requests a second, behind one `OverloadControl`."""

    def __init__(self, seed):
        self.control = OverloadControl(0.0)
        self.slots = TokenBucket()
        self.rng = random.Random(seed)
        self.now = 0.0

    def offer_load(self, rates, duration_s, weights=None):
        counts = Counter()
        end = self.now + duration_s
        while self.now < end:
            self.now += self.rng.expovariate(sum(rates.values()))
            (tenant,) = self.rng.choices(list(rates), list(rates.values()))
            admission = self.control.admit(tenant, (weights or {}).get(tenant, 1.0), self.now)
            counts[tenant, admission] += 1
            if admission is not Admission.REFUSED:
                is_placed = self.slots.take_token(CAPACITY_PER_S, 30, self.now)
                self.control.record_placement(is_placed=is_placed)
                counts[tenant, "placed"] += is_placed
        return counts


@pytest.mark.parametrize("seed", range(5))
def test_only_the_tenant_above_its_share_is_shed_and_goodput_holds(seed):
    fleet, rates = Fleet(seed), {"hot": 280, "quiet": 20}
    fleet.offer_load(rates, 3)
    counts = fleet.offer_load(rates, 20)
    assert counts["quiet", Admission.REFUSED] == 0
    assert counts["hot", Admission.REFUSED] > 0.6 * 280 * 20
    assert counts["hot", "placed"] + counts["quiet", "placed"] > 0.95 * CAPACITY_PER_S * 20


@pytest.mark.parametrize("seed", range(5))
def test_tenants_just_below_the_level_are_not_taken_to_be_above_it(seed):
    fleet, rates = Fleet(seed), {"hot": 200, **{f"quiet-{index}": 8 for index in range(10)}}
    fleet.offer_load(rates, 3)
    counts = fleet.offer_load(rates, 30)
    for tenant in rates.keys() - {"hot"}:
        assert counts[tenant, Admission.REFUSED] == counts[tenant, Admission.ABOVE_SHARE] == 0


def test_weights_divide_an_overloaded_fleet():
    fleet, rates, weights = Fleet(1), {"large": 200, "small": 200}, {"large": 3.0}
    fleet.offer_load(rates, 3, weights)
    counts = fleet.offer_load(rates, 20, weights)
    assert counts["large", "placed"] / counts["small", "placed"] == pytest.approx(3, rel=0.15)


def test_new_weight_applies_to_a_tenant_that_is_already_sending():
    fleet, rates, weights = Fleet(0), {"promoted": 80, "hot": 300}, {"promoted": 10.0}
    fleet.offer_load(rates, 3)
    fleet.offer_load(rates, 3, weights)
    counts = fleet.offer_load(rates, 20, weights)
    assert counts["promoted", Admission.ABOVE_SHARE] == counts["promoted", Admission.REFUSED] == 0


@pytest.mark.parametrize("seed", range(5))
def test_shedding_ends_within_two_seconds_of_the_overload(seed):
    fleet = Fleet(seed)
    fleet.offer_load({"hot": 300}, 10)
    fleet.offer_load({"hot": 60}, 2)
    counts = fleet.offer_load({"hot": 60}, 5)
    assert counts["hot", Admission.REFUSED] == counts["hot", Admission.ABOVE_SHARE] == 0


def test_request_after_a_refused_burst_and_a_pause_is_admitted():
    control = OverloadControl(0.0)
    for _ in range(400):
        control.admit("a", 1.0, 0.0)
        control.record_placement(is_placed=False)
    assert control.admit("a", 1.0, 1.0) is Admission.WITHIN_SHARE


@settings(derandomize=True, max_examples=100)
@given(
    st.lists(st.tuples(st.floats(0, 1000), st.floats(0.1, 10)), min_size=1, max_size=8),
    st.floats(0, 3000),
)
def test_fair_level_fills_the_capacity_exactly_or_covers_all_demand(demands, capacity):
    level = compute_fair_level(demands, capacity)
    served = sum(min(rate, level * weight) for rate, weight in demands)
    expected = sum(rate for rate, _ in demands) if level == math.inf else capacity
    assert served == pytest.approx(expected, abs=1e-6)
    assert served <= capacity + 1e-6


def test_hedges_are_limited_to_five_percent_of_accepted_requests():
    budget, hedge_count = HedgeBudget(), 0
    for _ in range(1000):
        budget.record_acceptance()
        hedge_count += budget.take_hedge()
    assert 50 <= hedge_count <= 51
