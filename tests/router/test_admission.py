"""Overload control in front of a model of a fleet, and the hedge budget."""

import heapq
import math
import random
import statistics
from collections import Counter
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.protocol.messages import GpuState
from hearthline.router.admission.fair_shares import FairShares, Shedding, compute_fair_level
from hearthline.router.admission.overload import Admission, Load, OverloadControl, measure_occupancy
from hearthline.router.admission.rate_limits import HedgeBudget, TokenBucket

CAPACITY_PER_S = 100
SERVICE_S = 4

each_bottleneck = pytest.mark.parametrize("bottleneck", ["slots", "prefill"])
each_seed = pytest.mark.parametrize("seed", range(5))


class Fleet:
    """Serves about `CAPACITY_PER_S` requests a second, behind one `OverloadControl`."""

    def __init__(self, seed, bottleneck="slots", slot_count=CAPACITY_PER_S * SERVICE_S):
        self.control = OverloadControl()
        self.slot_count = slot_count if bottleneck == "slots" else 3 * slot_count
        self.prefills = TokenBucket() if bottleneck == "prefill" else None
        self.lag_shed_share = self.loop_lag_s = 0.0
        self.end_times = []
        self.rng = random.Random(seed)
        self.now = 0.0

    def offer_load(self, rates, duration_s, weights=None):
        counts = Counter()
        end = self.now + duration_s
        while self.now < end:
            self.now += self.rng.expovariate(sum(rates.values()))
            (tenant,) = self.rng.choices(list(rates), list(rates.values()))
            admission, is_placed = self.submit_request(tenant, (weights or {}).get(tenant, 1.0))
            counts[tenant, admission] += 1
            counts[tenant, "placed" if is_placed else "busy"] += 1
        return counts

    def submit_request(self, tenant, weight=1.0):
        while self.end_times and self.end_times[0] < self.now:
            heapq.heappop(self.end_times)
        count = len(self.end_times)
        if self.now >= self.control.update_at:
            # Like a real fleet's, this occupancy is a little ahead of the failures.
            occupancy = min(1.0, 1.04 * count / self.slot_count)
            load = Load(occupancy, self.slot_count, count, self.lag_shed_share, self.loop_lag_s)
            self.control.update_load(load, self.now)
        admission = self.control.admit_request(tenant, weight, count, self.now)
        if admission is Admission.REFUSED:
            return admission, False
        is_placed = count < self.slot_count
        if self.prefills:
            is_placed = self.prefills.take_token(CAPACITY_PER_S, 30, self.now)
        self.control.record_placement(tenant, is_placed=is_placed)
        if is_placed:
            # A GPU's streams share it, so they run faster while it has free slots.
            slowdown = 0.4 + 0.6 * count / self.slot_count
            heapq.heappush(
                self.end_times, self.now + self.rng.expovariate(1 / SERVICE_S) * slowdown
            )
        return admission, is_placed


@each_seed
@each_bottleneck
def test_only_the_tenant_above_its_share_is_shed_and_goodput_holds(seed, bottleneck):
    fleet, rates = Fleet(seed, bottleneck), {"hot": 280, "quiet": 20}
    fleet.offer_load(rates, 3)
    counts = fleet.offer_load(rates, 40)
    assert counts["quiet", Admission.REFUSED] == 0
    assert counts["hot", Admission.REFUSED] > 0.6 * 280 * 40
    assert counts["hot", "placed"] + counts["quiet", "placed"] > 0.95 * CAPACITY_PER_S * 40


@each_seed
def test_quiet_tenant_loses_nothing_at_the_onset_and_no_search_fails(seed):
    fleet = Fleet(seed)
    fleet.offer_load({"hot": 20, "quiet": 20}, 10)
    counts = fleet.offer_load({"hot": 130, "quiet": 20}, 20)
    assert counts["quiet", "busy"] == 0
    assert counts["hot", "busy"] == counts["hot", Admission.REFUSED] > 0


@each_seed
@each_bottleneck
def test_tenants_just_below_the_level_are_not_taken_to_be_above_it(seed, bottleneck):
    fleet = Fleet(seed, bottleneck)
    rates = {"hot": 200, **{f"quiet-{index}": 8 for index in range(10)}}
    fleet.offer_load(rates, 3)
    counts = fleet.offer_load(rates, 30)
    for tenant in rates.keys() - {"hot"}:
        assert counts[tenant, Admission.REFUSED] == counts[tenant, Admission.SHORT_SEARCH] == 0


@each_seed
def test_many_equal_tenants_are_shed_before_the_fleet_fills(seed):
    fleet, rates = Fleet(seed), {f"tenant-{index}": 1.5 for index in range(100)}
    fleet.offer_load(rates, 10)
    counts = fleet.offer_load(rates, 10)
    assert sum(counts[tenant, "busy"] - counts[tenant, Admission.REFUSED] for tenant in rates) == 0


@each_bottleneck
def test_weights_divide_an_overloaded_fleet(bottleneck):
    fleet, rates, weights = Fleet(1, bottleneck), {"large": 200, "small": 200}, {"large": 3.0}
    fleet.offer_load(rates, 3, weights)
    counts = fleet.offer_load(rates, 20, weights)
    assert counts["large", "placed"] / counts["small", "placed"] == pytest.approx(3, rel=0.15)


def test_new_weight_applies_to_a_tenant_that_is_already_sending():
    fleet, rates, weights = Fleet(0), {"promoted": 80, "hot": 300}, {"promoted": 10.0}
    fleet.offer_load(rates, 3)
    fleet.offer_load(rates, 3, weights)
    assert fleet.offer_load(rates, 20, weights)["promoted", "busy"] == 0


@each_seed
@each_bottleneck
def test_shedding_ends_within_two_seconds_of_the_overload(seed, bottleneck):
    fleet = Fleet(seed, bottleneck)
    fleet.offer_load({"hot": 300}, 10)
    fleet.offer_load({"hot": 60}, 2)
    counts = fleet.offer_load({"hot": 60}, 5)
    assert counts["hot", Admission.REFUSED] == counts["hot", Admission.SHORT_SEARCH] == 0


@each_seed
def test_load_that_rises_slowly_to_the_capacity_is_not_shed(seed):
    fleet, counts = Fleet(seed, slot_count=1600), Counter()
    for rate in range(100, 196, 2):
        counts += fleet.offer_load({"a": rate, "b": rate}, 0.5)
    assert counts["a", Admission.REFUSED] == counts["b", Admission.REFUSED] == 0


@pytest.mark.parametrize(("added_request_count", "is_shed"), [(0, False), (5, True)])
def test_rising_occupancy_sheds_only_if_the_routers_own_requests_rise(added_request_count, is_shed):
    control, admissions = OverloadControl(), set()
    for index in range(220):
        now, ramp_index = 0.05 * index, max(0, index - 200)
        load = Load(0.8 + 0.007 * ramp_index, 800, 150 + added_request_count * ramp_index)
        control.update_load(load, now)
        admissions |= {control.admit_request(t, 1.0, load.request_count, now) for t in "aaab"}
    assert (Admission.REFUSED in admissions) == is_shed


@pytest.mark.parametrize(("slot_count", "tenants"), [(4, "ab"), (80, "ab"), (400, "a")])
def test_burst_may_fill_a_small_fleet_or_that_of_a_single_tenant(slot_count, tenants):
    fleet = Fleet(0, slot_count=slot_count)
    for index in range(slot_count):
        fleet.now += 0.5 / slot_count
        assert fleet.submit_request(tenants[index % len(tenants)]) == (Admission.FULL_SEARCH, True)


@pytest.mark.parametrize(
    ("pause_s", "request_count", "expected"),
    [(0.6, 4, Admission.FULL_SEARCH), (0.1, 0, Admission.SHORT_SEARCH)],
)
def test_stale_reports_of_a_full_fleet_refuse_nothing(pause_s, request_count, expected):
    control = OverloadControl()
    control.update_load(Load(1.0, 4, 4), 0.0)
    for _ in range(400):
        control.admit_request("a", 1.0, 4, 0.0)
        control.record_placement("a", is_placed=False)
    control.update_load(Load(1.0, 4, request_count), pause_s)
    assert control.admit_request("a", 1.0, request_count, pause_s) is expected


@pytest.mark.parametrize(
    ("bottleneck", "rate_per_s", "is_long"),
    [("slots", 150, True), ("slots", 80, False), ("prefill", 150, False)],
)
def test_search_is_long_only_while_shedding_keeps_slots_free(bottleneck, rate_per_s, is_long):
    fleet = Fleet(0, bottleneck)
    fleet.offer_load({"a": rate_per_s}, 10)
    counts = fleet.offer_load({"a": rate_per_s}, 10)
    assert (counts["a", Admission.LONG_SEARCH] > counts["a", "placed"] / 2) == is_long


@pytest.mark.parametrize(
    ("occupancy", "failure_interval", "is_long"),
    [(0.99, 1000, True), (0.96, 20, True), (0.85, 1000, True), (0.96, 5, False), (0.7, 20, False)],
)
def test_search_stays_long_at_a_peak_or_after_a_few_failures(occupancy, failure_interval, is_long):
    control = OverloadControl()
    for index in range(1, 201):
        now = 0.01 * index
        control.admit_request("hot", 1.0, 200, now)
        control.record_peer_counts("hot", 1.0, 1, 1)
        control.record_placement("hot", is_placed=index % failure_interval > 0)
        control.update_load(Load(occupancy, 800, 200), now)
    assert (control.admit_request("quiet", 1.0, 200, now) is Admission.LONG_SEARCH) == is_long


@pytest.mark.parametrize(
    ("slot_count", "rtt_s", "expected"),
    [(900, 0.03, 0.05), (900, 0.06, 0.08), (3600, 0.03, 0.045), (100, 0.03, 0.13), (0, 0, 0.13)],
)
def test_headroom_grows_with_the_round_trip_and_in_a_small_fleet(slot_count, rtt_s, expected):
    assert Load(1.0, slot_count, 0, typical_rtt_s=rtt_s).headroom == pytest.approx(expected)


@each_seed
def test_occupancy_reaches_its_sustained_level_within_the_onset(seed):
    fleet = Fleet(seed, slot_count=800)
    fleet.offer_load({"hot": 40, "quiet": 40}, 8)
    used_slots = []
    for _ in range(100):
        fleet.offer_load({"hot": 220, "quiet": 40}, 0.25)
        used_slots.append(len(fleet.end_times))
    assert statistics.mean(used_slots[36:52]) > 0.95 * statistics.mean(used_slots[80:])


def test_lagging_router_keeps_more_slots_free_but_only_in_an_overload():
    def count_placed(rate_per_s, loop_lag_s):
        fleet = Fleet(0)
        fleet.loop_lag_s = loop_lag_s
        return fleet.offer_load({"a": rate_per_s}, 60)["a", "placed"]

    assert count_placed(80, 0.015) == count_placed(80, 0)
    assert 0.95 < count_placed(150, 0.015) / count_placed(150, 0) < 1


def test_saturated_router_sheds_its_largest_tenant():
    fleet, rates = Fleet(0), {"hot": 50, "quiet": 10}
    fleet.offer_load(rates, 3)
    fleet.lag_shed_share = 0.3
    counts = fleet.offer_load(rates, 20)
    assert counts["quiet", "busy"] == 0
    assert counts["hot", "busy"] == pytest.approx(0.3 * 60 * 20, rel=0.15)


def create_pool(local_slots, neighbour_slots=()):
    def create_stratum(slot_pairs):
        states = (GpuState(used, allowed, 0, 1, 1) for used, allowed in slot_pairs)
        return SimpleNamespace(gpus=[SimpleNamespace(state=state) for state in states])

    return SimpleNamespace(
        primary=create_stratum(local_slots), neighbours=create_stratum(neighbour_slots)
    )


def test_occupancy_counts_each_powered_gpu_once_and_the_room_of_neighbours():
    assert measure_occupancy(create_pool([(256, 256), (0, 4), (3, 0)])) == (0.5, 260)
    pool = create_pool([(4, 4), (6, 4)], [(3, 10), (10, 10), (0, 0)])
    assert measure_occupancy(pool) == pytest.approx((0.75, 8))


def test_neighbours_with_less_than_a_tenth_of_their_slots_free_have_no_room():
    assert measure_occupancy(create_pool([(2, 4)], [(6, 8), (8, 8), (8, 8)])) == (0.5, 4)


def test_idle_tenant_is_forgotten():
    shares = FairShares()
    shares.admit_request("a", 1.0)
    shares.update_level(Shedding(0.5, 0.5, 0.5), 60)
    assert shares.count_tenants() == 0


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
