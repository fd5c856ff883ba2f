"""Faults under load: endless quarantine, herding, slow and hung homes, and orphaned calls."""

import asyncio
from collections import Counter, defaultdict

import msgspec
import pytest

from hearthline.protocol.messages import IDLE_PING_INTERVAL_S, Pull
from hearthline.router.placement.cost import CostModel
from hearthline.testbed.history import FaultRecord
from hearthline.testbed.outcomes import get_status, get_ttft_ms
from hearthline.testbed.scenario import Event, GpuClass, Links, Metro
from tests.support.expected_failures import expect_failure
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

UNIFORM_GPUS = (GpuClass("uniform", 1, 4, 4000, 60, 0.05, 50, 40),)


def create_steady_requests(duration_s):
    return [create_request(i, 250 * i, output_tokens=40) for i in range(4 * duration_s)]


def assert_all_completed(run):
    assert (run.violations, run.leaks) == ([], {})
    assert {get_status(record) for record in run.history.requests} == {"completed"}


def simulate_gray_home(seed):
    """Return the run, the gray home's ID, and the times of its pulls and replies by link."""
    cluster = create_cluster(
        gpu_classes=UNIFORM_GPUS,
        seed=seed,
        links=Links(rtt_ms=20),
        events=(Event(4, "degrade_link", for_s=18),),
    )
    gray_id = cluster.plan.faults[0].target_id
    pull_times, reply_times = defaultdict(list), defaultdict(list)

    def observe_message(link, message):
        is_pull = isinstance(message, Pull)
        if link.peer.name == gray_id and (is_pull or getattr(message, "ping_id", 0)):
            reply_times[link].append(cluster.runtime.get_wall_time())
            if is_pull:
                pull_times[link].append(cluster.runtime.get_wall_time())

    cluster.fabric.observers.append(observe_message)
    return run_requests(cluster, create_steady_requests(30)), gray_id, pull_times, reply_times


@expect_failure("K82: a speed goal; an idle link is probed every 5 s")
def test_gray_home_stops_pulling_within_2_s():
    """About half of all seeds miss the goal."""
    for seed in range(1, 11):
        run, _, pull_times, _ = simulate_gray_home(seed)
        for times in pull_times.values():
            assert not any(4 + 2 < time - run.history.started_at < 22 for time in times)


@pytest.mark.parametrize("seed", [1, 2, 3, 12, 32])
def test_gray_home_gets_no_work_and_serves_again_after_it_heals(monkeypatch, seed):
    """Its slow pulls would lose anyway, so only their absence shows that it was judged gray.

    After a failed round, or if the others are nearly full, a search may ask it behind two others.
    """
    choose_gpus, fallback_counts = CostModel.choose_gpus, Counter()

    def record_fallbacks(costs, excluded, round_number, now, rng):
        gpus = choose_gpus(costs, excluded, round_number, now, rng)
        fallback_counts.update(gpu.node.link for gpu in [*gpus][2:] if gpu.node.health.is_gray)
        return gpus

    monkeypatch.setattr(CostModel, "choose_gpus", record_fallbacks)
    run, gray_id, pull_times, reply_times = simulate_gray_home(seed)
    assert_all_completed(run)
    start_times = [each.started_at for each in run.history.engine_runs if each.node_id == gray_id]
    gray_at, healed_at = run.history.started_at + 4, run.history.started_at + 22
    assert min(start_times) < gray_at < healed_at < max(start_times)
    assert not any(gray_at + 2 < time < healed_at for time in start_times)
    for link, times in pull_times.items():
        # A router learns of the fault from its first probe, at the latest from an idle link's ping.
        probed_at = min(time for time in reply_times[link] if time > gray_at + 0.3)
        assert probed_at < gray_at + IDLE_PING_INTERVAL_S + 1
        late_count = sum(probed_at + 1 < time < healed_at for time in times)
        assert late_count <= min(2, fallback_counts[link])


@pytest.mark.parametrize("events", [(), (Event(0, "kill", role="router", share=1, for_s=0.1),)])
def test_burst_on_one_stale_snapshot_overfills_no_home(events):
    metros = (Metro(METRO, nodes=100, routers=3),)
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros, events=events)
    requests = [create_request(index, 2500, prompt_tokens=300) for index in range(400)]
    run = run_requests(cluster, requests)
    assert (run.violations, run.leaks) == ([], {})
    statuses = [get_status(record) for record in run.history.requests]
    assert "failed" not in statuses
    assert statuses.count("completed") > len(requests) / 2


def test_requests_complete_when_every_link_is_slow():
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, links=Links(rtt_ms=300))
    run = run_requests(cluster, create_steady_requests(10))
    assert_all_completed(run)
    assert len(run.history.engine_runs) == len(run.history.requests)


def test_frozen_home_delays_only_its_own_requests_which_move():
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS)

    async def freeze_busy_home():
        await asyncio.sleep(3)
        node_id = next(name for name, home in cluster.homes.items() if home.engines[0].outputs)
        records = []
        for action, delay_s in (("pause", 20), ("resume", 0)):
            now = cluster.runtime.get_wall_time()
            records.append(FaultRecord(action, "node", node_id, now, now))
            await getattr(cluster, action)("node", node_id)
            await asyncio.sleep(delay_s)
        return records

    run = run_requests(cluster, create_steady_requests(12), freeze_busy_home)
    assert_all_completed(run)
    frozen_id = run.history.faults[0].target_id
    moved_count = 0
    for record in run.history.requests:
        trace = run.audit.traces[record.request_id]
        if trace.records[0][1].node_id == frozen_id:
            moved_count += trace.outcome.node_id != frozen_id
        else:
            assert get_ttft_ms(record) < 800
    assert moved_count


def test_restarted_agent_charges_the_calls_of_its_predecessor():
    """The budget covers 4 of 8 slots, and the killed agent's calls go on using them."""
    events = (
        Event(0, "reclaim", budget_fraction=0.62),
        Event(6, "kill", role="agent", for_s=0.1),
    )
    metros = (Metro(METRO, nodes=1, dual_gpu_share=1),)
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros, events=events)
    for engine in cluster.homes[f"{METRO}-node-0"].engines:
        engine.config = msgspec.structs.replace(engine.config, ignore_cancels=True)
    requests = [create_request(0, 4000, 600), *(create_request(i, 9000, 600) for i in (1, 2, 3))]
    run = run_requests(cluster, requests)
    assert (run.violations, run.leaks) == ([], {})
    assert len(run.history.engine_runs) > 3


def test_thaw_of_a_home_does_not_release_an_engine_that_the_watchdog_stopped():
    events = (
        Event(1, "pause", role="agent", for_s=20),
        Event(1, "reclaim", for_s=20),
        Event(6, "pause", for_s=1),
    )
    cluster = create_cluster(metros=(Metro(METRO, nodes=1),), events=events)
    run = run_requests(cluster, [create_request(output_tokens=600)])
    assert (run.violations, run.leaks) == ([], {})
