"""The fairness rules and budgets of admission, without any node."""

import math
import random
from collections import Counter, deque
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.budget import SharedBudget
from hearthline.journal.records import Prompt
from hearthline.protocol import parameters
from hearthline.protocol.capabilities import Capability, PromptFeatures
from hearthline.protocol.messages import Priority
from hearthline.router.admission.flex import MAX_CONCURRENT_COMMITS, CommitTurns
from hearthline.router.admission.permits import AdmissionPermit, TenantAllocations
from hearthline.router.admission.rate_limits import HedgeBudget
from hearthline.router.admission.refusals import (
    MAX_RETRY_AFTER_S,
    RefusalHistory,
    SearchThrottle,
    Shedding,
)
from hearthline.router.admission.saturation import WorkLimiter
from hearthline.router.api.calls import CALL_COST_S
from hearthline.router.api.organization.calls import AccountCall
from hearthline.router.decay import DecayingSums
from hearthline.router.fleet.pools import Pool
from hearthline.router.memory_budget import MemoryBudget
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.shares import (
    MAX_SHARED_TENANT_COUNT,
    SlotShares,
    compute_slot_limit,
)
from hearthline.router.submission.key_lookup import LookupBudget
from hearthline.runtime import Runtime


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("is_running", [False, True])
def test_share_rule_equals_weighted_max_min_fairness(seed, is_running):
    """Running requests cannot give slots back, so the headroom is kept for the smallest tenants.

    As it fills, a tenant needs up to 80% of all slots beyond one per tenant to be above its level.
    """
    rng, shares = random.Random(seed), SlotShares()
    weights = {f"t{index}": rng.choice([0.1, 1, 3]) for index in range(rng.randint(1, 30))}
    counts = Counter()
    for tenant in weights:
        local_count, remote_count = rng.randint(2, 60), rng.randint(2, 60)
        shares.add_local_slots(tenant, local_count)
        shares.add_remote_slots(remote_count, {tenant: remote_count}, 1)
        counts[tenant] = local_count + remote_count
    slot_count = round(rng.uniform(0.35, 1.25) * counts.total())
    shares.local_moving_count = 0 if is_running else shares.local_total
    total, slot_limit = counts.total(), compute_slot_limit(slot_count)
    filled_fraction = is_running * max(0, total - slot_limit) / max(1, slot_count - slot_limit)
    min_excess_count = min(filled_fraction**4, 0.8) * (total - len(counts))
    weights["new"] = 1
    for tenant, weight in weights.items():
        level = (counts[tenant] + 1) / weight
        capped_total = sum(min(count, level * weights[name]) for name, count in counts.items())
        is_denied = capped_total >= slot_limit or (
            total >= slot_limit and total - capped_total <= min_excess_count
        )
        assert shares.is_above_share(tenant, slot_count, weights.get, 0.0) == is_denied


def test_last_slots_of_a_metro_go_to_ever_smaller_tenants():
    def list_admitted(slot_count):
        shares, counts = SlotShares(), {"large": 300, "medium": 150, "small": 40, "tiny": 10}
        for tenant, count in counts.items():
            shares.add_local_slots(tenant, count)
        return [
            each for each in counts if not shares.is_above_share(each, slot_count, lambda _: 1, 0)
        ]

    assert list_admitted(600) == ["large", "medium", "small", "tiny"]
    assert list_admitted(560) == ["medium", "small", "tiny"]
    assert list_admitted(510) == ["small", "tiny"]


def test_tenant_that_is_seldom_refused_may_briefly_exceed_the_level_of_a_flood():
    shares = SlotShares()
    shares.add_local_slots("flood", 42)
    shares.add_local_slots("steady", 46)
    for _ in range(50):
        shares.record_refusal("flood", 0.0)
    assert shares.is_above_share("flood", 100, lambda _: 1, 0.0)
    assert not shares.is_above_share("steady", 100, lambda _: 1, 0.0)
    for _ in range(50):
        shares.record_refusal("steady", 1.0)
    assert shares.is_above_share("steady", 100, lambda _: 1, 1.0)
    assert not shares.is_above_share("flood", 100, lambda _: 1, 1.0)


def fill_metro(slot_count, occupancy):
    """Return the shares of one tenant whose searches have kept `occupancy` for ten seconds."""
    shares = SlotShares()
    shares.add_local_slots("large", round(occupancy * slot_count))
    for index in range(1001):
        shares.record_search(index / 100, is_placed=True)
        shares.is_above_share("large", slot_count, lambda _: 1, index / 100)
    return shares


@pytest.mark.parametrize(("slot_count", "is_refused"), [(700, True), (2800, False)])
def test_only_a_large_metro_lends_its_headroom_to_a_steady_load(slot_count, is_refused):
    shares = fill_metro(slot_count, 0.96)
    assert shares.is_above_share("large", slot_count, lambda _: 1, 10.0) is is_refused


@pytest.mark.parametrize("cause", ["refusals", "failed_searches", "rise"])
def test_signs_of_a_flood_restore_the_headroom_and_the_reserves(cause):
    shares = fill_metro(2800, 0.9 if cause == "rise" else 0.96)
    assert shares.measure_slack(2800, 10.0) > 0.9
    for _ in range(25):
        if cause == "refusals":
            shares.record_refusal("large", 10.0)
        elif cause == "failed_searches":
            shares.record_search(10.0, is_placed=False)
        else:
            shares.add_local_slots("large", 6)
    assert shares.measure_slack(2800, 10.0) == 0
    assert shares.is_above_share("large", 2800, lambda _: 1, 10.0)


def test_tenants_with_one_slot_are_neither_visited_nor_sent():
    shares, lookups = SlotShares(), []
    for index in range(15_000):
        shares.add_local_slots(f"small{index}", 1)
    assert shares.is_above_share("new", 10_000, lambda tenant: lookups.append(tenant) or 1.0, 0.0)
    assert (lookups, shares.list_largest_counts()) == (["new"], {})
    for count in range(2, 1000):
        shares.add_local_slots(f"large{count}", count)
    assert min(shares.list_largest_counts().values()) == 1000 - MAX_SHARED_TENANT_COUNT


@pytest.mark.parametrize("tenant_count", [1, 3, 9])
def test_greedy_tenants_share_a_budget_equally_and_leave_one_part_free(tenant_count):
    budget = SharedBudget(1000)
    for index in range(5000):
        if budget.has_capacity(tenant := f"t{index % tenant_count}", 1):
            budget.add_amount(tenant, 1)
    assert set(budget.amounts.values()) == {budget.free_amount} == {1000 // (tenant_count + 1)}
    for tenant, amount in list(budget.amounts.items()):
        budget.add_amount(tenant, -amount)
    assert (budget.amounts, budget.free_amount) == ({}, 1000)


def run_limiter(rates_per_s, duration_s, capacity_per_s=500, flood_s=math.inf, delay_s=0.05):
    """Feed a queue through the limiter. Return the last half's admitted rates and longest lag.

    Work commits `delay_s` after it has left the queue. The tenant "large" has the weight 3.
    """
    rng, admitted, busy_until, max_lag_s = random.Random(1), Counter(), 0.0, 0.0
    limiter = WorkLimiter(lambda now: (max(0.0, busy_until - now) / 0.03, 0.0))
    commit_times = deque()
    for step in range(200 * duration_s):
        now = step / 200
        while commit_times and commit_times[0] <= now:
            commit_times.popleft()
        for name, rate_per_s in rates_per_s.items():
            for _ in range(int(rng.random() + (rate_per_s if now < flood_s else 200) / 200)):
                tenant = f"{name}{rng.randrange(15_000)}" if name == "many" else name
                weight = 3 if name == "large" else 1
                if not limiter.is_limited(tenant, weight, len(commit_times), now):
                    limiter.record_work(tenant, 1, weight, now)
                    busy_until = max(busy_until, now) + 1 / capacity_per_s
                    commit_times.append(busy_until + delay_s)
                    admitted[name] += (2 * now >= duration_s) * 2 / duration_s
        max_lag_s = max(max_lag_s, (2 * now >= duration_s) * (busy_until - now))
    return admitted, max_lag_s


@pytest.mark.parametrize("delay_s", [0.01, 0.05, 0.3])
@pytest.mark.parametrize("flood_per_s", [2000, 5000])
def test_limiter_fills_the_core_and_refuses_only_the_flood(flood_per_s, delay_s):
    admitted, max_lag_s = run_limiter({"flood": flood_per_s, "light": 200}, 10, delay_s=delay_s)
    assert admitted["light"] == pytest.approx(200)
    assert admitted.total() > 475
    assert max_lag_s < 0.1


def test_limiter_sheds_a_flood_of_tenants_that_each_send_little():
    admitted, max_lag_s = run_limiter({"many": 2000}, 10)
    assert admitted["many"] > 400
    assert max_lag_s < 0.2


def test_limiter_divides_the_core_by_weight_however_much_is_offered():
    admitted, _ = run_limiter({"small": 4000, "large": 1000}, 10)
    assert admitted["large"] / admitted["small"] == pytest.approx(3, rel=0.1)


def test_limiter_admits_everything_soon_after_a_flood():
    assert run_limiter({"flood": 5000}, 10, flood_s=2)[0]["flood"] == pytest.approx(200)


def test_small_tenant_passes_while_a_burst_exceeds_the_limit():
    limiter = WorkLimiter(lambda now: (100.0, 0.0))
    limiter.record_work("burst", 1000, 1, 0.0)
    limiter.record_work("light", 5, 1, 0.0)
    assert not any(limiter.is_limited("light", 1, 225, step / 10) for step in range(12))
    assert limiter.is_limited("burst", 1, 225, 1.2)


def test_slight_lag_refuses_nothing_of_unequal_tenants():
    rng, tenants = random.Random(1), [f"t{rank}" for rank in range(1, 21)]
    limiter = WorkLimiter(lambda now: (1.5 if 3 < now < 3.15 else 0.2, 0.0))
    for step in range(2000):
        (tenant,) = rng.choices(tenants, [1 / rank for rank in range(1, 21)])
        assert not limiter.is_limited(tenant, 1, 40, step / 400)
        limiter.record_work(tenant, 1, 1, step / 400)


def test_burst_of_many_tenants_is_bounded_before_any_lag():
    limiter, starting_work = WorkLimiter(lambda now: (0.0, 0.0)), 0
    for index in range(1000):
        if not limiter.is_limited(tenant := f"t{index % 20}", 1, starting_work, 0.0):
            limiter.record_work(tenant, 1, 1, 0.0)
            starting_work += 1
    assert starting_work == parameters.MAX_STARTING_WORK // 2 + 1
    assert not limiter.is_limited("light", 1, starting_work, 0.0)


@pytest.mark.parametrize(("lag_ratios", "rate_per_s"), [((0.0, 100.0), 50), ((100.0, 0.0), 12)])
def test_lag_limits_no_tenant_of_a_router_with_little_work(lag_ratios, rate_per_s):
    limiter = WorkLimiter(lambda now: lag_ratios)
    for step in range(10 * rate_per_s):
        assert not limiter.is_limited("tenant", 1, 225, step / rate_per_s)
        limiter.record_work("tenant", 1, 1, step / rate_per_s)


def test_limiter_bounds_the_lag_of_a_core_that_is_too_slow_for_the_usual_floors():
    """`MIN_STARTING_WORK` alone would queue 0.64 s of work."""
    admitted, max_lag_s = run_limiter({"flood": 200}, 10, capacity_per_s=50)
    assert admitted["flood"] == pytest.approx(50, rel=0.1)
    assert max_lag_s < 0.2


def test_retry_delay_grows_with_the_overload_and_starts_anew_after_it():
    history, delays_s = RefusalHistory(), []
    for now in [*(step / 10 for step in range(300)), 40.0]:
        history.record_refusal("tenant", now)
        delays_s.append(history.get_retry_after_s("tenant", now))
    assert delays_s[-1] == delays_s[0] < delays_s[50] < delays_s[-2] == MAX_RETRY_AFTER_S


@pytest.mark.parametrize(("tenant_count", "is_excluded"), [(1, False), (4, False), (50, True)])
def test_only_the_refusals_of_many_tenants_exclude_a_retry(tenant_count, is_excluded):
    shedding = Shedding()
    for index in range(200):
        shedding.record_refusal(f"t{index % tenant_count}", 30.0, index / 100)
    assert shedding.is_retry_displacing(11.0, 2.0) == is_excluded
    assert not shedding.is_retry_displacing(5.0, 2.0)
    assert not shedding.is_retry_displacing(11.0, 2.5)


def test_flex_commits_are_few_at_a_time_and_alternate_between_tenants():
    turns, started = CommitTurns(), []
    for key in [*(("a", index) for index in range(2000)), ("b", 0), ("b", 1)]:
        turns.request_turn(key[0], key, lambda key=key: started.append(key))
    assert len(started) == MAX_CONCURRENT_COMMITS
    turns.finish_turn("b", ("b", 1))
    for key in started:
        turns.finish_turn(key[0], key)
    assert started.index(("b", 0)) <= MAX_CONCURRENT_COMMITS + 1
    assert (len(started), ("b", 1) in started) == (2001, False)


def test_decayed_keys_are_dropped():
    sums = DecayingSums(1.0)
    for second in range(1000):
        sums.add_amount(f"key{second}", 1, second)
    assert list(sums.collect_values(999)) == [f"key{second}" for second in range(995, 1000)]


def test_hedges_are_limited_to_five_percent_of_accepted_requests():
    budget, hedge_count = HedgeBudget(), 0
    for _ in range(1000):
        budget.record_acceptance()
        hedge_count += budget.take_hedge()
    assert 50 <= hedge_count <= 51


@pytest.mark.parametrize(("rate_per_s", "expected_count"), [(200, 50), (1000, 10)])
def test_few_bodies_are_read_for_their_keys_in_a_flood_of_many_tenants(rate_per_s, expected_count):
    now, read_count = 0.0, 0
    budget = LookupBudget(Runtime(get_time=lambda: now))
    for index in range(5 * rate_per_s):
        now = index / rate_per_s
        read_count += budget.take_reading_budget(f"t{index}", 100, is_retry=True) and now >= 4
    assert read_count == pytest.approx(expected_count, abs=1)


def test_flood_of_keyed_requests_leaves_lookups_for_retries_and_other_tenants():
    now, read_count = 0.0, 0
    budget = LookupBudget(Runtime(get_time=lambda: now))
    for index in range(3000):
        now = index / 1000
        read_count += budget.take_reading_budget("flood", 100, is_retry=False) and now > 1
    assert read_count == 0
    for _ in range(20):
        assert budget.take_reading_budget("flood", 100, is_retry=True)
        assert budget.take_reading_budget("light", 100, is_retry=False)


async def test_change_without_an_effect_is_charged_for_its_call_to_each_metro():
    """What a call with an admin key costs its tenant."""
    router, request = Mock(), Mock()
    router.config.metros, router.ingress.account_writer = [Mock()] * 59, AsyncMock()
    request.call.head.headers = {b"authorization": b"Bearer key"}
    await AccountCall(router, request).apply_changes()
    charges = request.call.account.queries.charge_time.call_args_list
    assert sum(each.args[0] for each in charges) == pytest.approx(60 * CALL_COST_S)


@pytest.mark.parametrize(
    ("deadline_s", "failed_at", "is_lowered"),
    [(0.8, 0.16, True), (0.8, 0.75, False), (0.05, 0.0, False)],
    ids=["declines", "timeout", "short deadline"],
)
def test_only_declines_lower_the_slot_limit_and_it_recovers(deadline_s, failed_at, is_lowered):
    """Which failed searches lower the limit on a metro's slots."""
    allocations, shares, pool = (
        TenantAllocations(lambda: 0.0, MemoryBudget(256 << 20)),
        SlotShares(),
        Pool(),
    )
    pool.local.slot_count = 100
    shares.add_local_slots("large", 82)
    prompt = Prompt(body=b"", token_count=10, prefixes=[])
    demand = Demand("small", "model", prompt, 0.0, deadline_s, Priority.NEW, True)
    for _ in range(10):
        permit = AdmissionPermit(allocations, shares, pool, demand, 100)
        permit.record_offer(None, failed_at)
        permit.release()
    assert shares.is_above_share("large", 100, lambda _: 1, 1.0) == is_lowered
    assert not shares.is_above_share("large", 100, lambda _: 1, 15.0)


@pytest.mark.parametrize(("mean_tokens", "is_refused"), [(40, False), (2000, True)])
def test_logprobs_reserve_memory_for_the_usual_answer(mean_tokens, is_refused):
    allocations, pool = TenantAllocations(lambda: 0.0, MemoryBudget(256 << 20)), Pool()
    pool.record_output(10, mean_tokens)
    features = PromptFeatures(capabilities=(Capability.LOGPROBS,), top_logprobs=20)
    prompt = Prompt(body=b"", token_count=10, prefixes=[], features=features)
    demand = Demand("tenant", "model", prompt, 0.0, 0.8, Priority.NEW, True)
    for _ in range(200):
        AdmissionPermit(allocations, SlotShares(), pool, demand, 100).record_offer(Mock(), 0.0)
    assert allocations.has_memory("tenant", 100, is_flex=False) != is_refused


@pytest.mark.parametrize(
    ("tenant_count", "failure_interval", "priority", "is_expected"),
    [
        (1000, 2, Priority.NEW, True),
        (1000, 5, Priority.NEW, False),
        (1000, 1, Priority.ACCEPTED, False),
        (4, 1, Priority.NEW, False),
    ],
)
def test_only_frequent_failures_of_many_tenants_congest_a_model(
    tenant_count, failure_interval, priority, is_expected
):
    throttle, results = SearchThrottle(), []
    for index in range(600):
        now, tenant = index / 200, f"t{index % tenant_count}"
        prompt = Prompt(body=b"", token_count=1 << index % 15, prefixes=[])
        demand = Demand(tenant, "model", prompt, now, now + 0.8, priority, True)
        throttle.record_search(demand, now, is_placed=index % failure_interval > 0)
        results.append(throttle.is_congested("model", now))
    assert any(results) == all(results[100:]) == is_expected
    assert not throttle.is_congested("other-model", 3.0)
    assert not throttle.is_congested("model", 4.0)
