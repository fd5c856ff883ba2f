"""The roster, the history of rates and the metrics' bounds, without a cluster."""

import random

import pytest

from hearthline.journal.roster import Roster
from hearthline.router import failures
from hearthline.router.admin.traffic import TrafficHistory, summarize_rates
from hearthline.router.metrics import MAX_TENANT_MODEL_PAIRS, Metrics


@pytest.mark.parametrize("seed", range(20))
def test_rosters_expect_exactly_the_routers_that_did_not_announce_a_stop(seed):
    rng, running, expected_ids = random.Random(seed), {"a": Roster("a", "a:1")}, {"a"}

    def exchange_rosters():
        for _ in range(3):
            for caller in rng.sample(list(running.values()), len(running)):
                for callee in running.values():
                    callee.merge_entries(dict(caller.entries))

    for router_id in rng.choices("abcd", k=30):
        if router_id not in running:
            running[router_id] = Roster(router_id, f"{router_id}:{rng.randrange(3)}")
            expected_ids.add(router_id)
        elif len(running) > 1:
            if rng.random() < 0.5:
                running[router_id].remove_router(router_id)
                expected_ids.remove(router_id)
                exchange_rosters()
            del running[router_id]
        exchange_rosters()
        assert all(each.resolve_addresses([]).keys() == expected_ids for each in running.values())


def test_history_has_no_peak_from_old_totals_a_restart_or_a_late_reply():
    history = TrafficHistory(0.0)
    for now in range(1000):
        instance_id, uptime_s = ("old", now + 5000) if now <= 970 else ("new", now - 970)
        history.record_totals("a", instance_id, uptime_s, {"accepted": 10 * uptime_s}, now)
        history.record_totals("a", instance_id, uptime_s - 1, {"accepted": 10 * uptime_s - 10}, now)
    assert history.list_rates(1000) == [{"accepted": 10}] * 120
    assert history.compute_recent_rates(1000) == {"accepted": 10}
    assert history.list_rates(1100)[:20] == [None] * 20
    assert history.compute_recent_rates(1100) == {}


def test_request_that_a_second_metro_accepts_is_not_refused_by_the_fleet():
    rates = {"accepted": 3, "capacity_refusals": 1}
    assert summarize_rates(rates, is_fleet=False).refused_share == 0.25
    assert summarize_rates(rates, is_fleet=True).refused_share == 0


def test_tenant_series_are_bounded_and_lose_no_count():
    metrics = Metrics()
    for index in range(2000):
        metrics.record_refusal(failures.RATE_LIMITED, f"tenant-{index}")
    samples = next(metrics.tenants.collect()).samples
    assert len(samples) == MAX_TENANT_MODEL_PAIRS + 1
    assert sum(sample.value for sample in samples) == 2000
    metrics.record_refusal(failures.JOURNAL_UNAVAILABLE)
    assert metrics.registry.get_sample_value("hearthline_capacity_refusals_total") == 1
