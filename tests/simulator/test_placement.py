"""Where production placement sends requests, in virtual time."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from hearthline.protocol.messages import Decline, Pull, Reserve
from hearthline.router.placement.external_costs import compute_energy_weight
from hearthline.router.placement.prompts import build_prompt
from hearthline.testbed.outcomes import get_status, get_ttft_ms, is_clean_800
from hearthline.testbed.report.phases import PhaseTable
from hearthline.testbed.report.usage import compute_joules
from hearthline.testbed.scenario import Engines, Event, GpuClass, Metro
from hearthline.testbed.workload.bodies import Request, plan_requests
from hearthline.testbed.workload.trace import TraceRow
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)

SLOW = GpuClass(
    name="slow",
    share=0.9,
    slots=4,
    prefill_tokens_per_s=2000,
    decode_tokens_per_s=100,
    decode_slowdown_per_stream=0.05,
    idle_watts=50,
    watts_per_slot=40,
)
FAST = replace(SLOW, name="fast", share=0.1, prefill_tokens_per_s=10_000)


def create_metro(node_count, gpu_classes=(SLOW, FAST), **fields):
    metros = (Metro(METRO, nodes=node_count, routers=3),)
    return create_cluster(metros=metros, gpu_classes=gpu_classes, **fields)


def create_turns(conversation_count, turn_count, gap_ms=200):
    """With a small `gap_ms`, another conversation's hold on a GPU may outweigh its cache."""
    rows = [
        TraceRow(2000 * turn + gap_ms * index, METRO, "t", f"c{index}", 1000 + 100 * turn, 20, True)
        for turn in range(turn_count)
        for index in range(conversation_count)
    ]
    return plan_requests(rows, seed=1)


def pause_first_reserving_router(cluster, duration_s):
    """Return the script that resumes that router, `duration_s` after the start."""
    lagging_routers = []

    def pause_first_sender(link, message):
        if isinstance(message, Reserve) and not lagging_routers:
            lagging_routers.append(cluster.routers[link.peer.name])
            lagging_routers[0].pause()

    async def resume_router():
        await asyncio.sleep(duration_s)
        lagging_routers[0].resume()

    cluster.fabric.observers.append(pause_first_sender)
    return resume_router


def test_long_prompts_find_the_few_fast_gpus():
    cluster = create_metro(40)
    requests = [create_request(i, 400 * i, prompt_tokens=5000, output_tokens=5) for i in range(20)]
    run = run_requests(cluster, requests)
    assert max(map(get_ttft_ms, run.history.requests)) < 800
    slowest = PhaseTable(cluster.plan, run.history).summarize_period(0, 60)["slowest_percent"]
    assert slowest["own_prefill_ms"] == 500
    assert 0 < slowest["placement_ms"] < slowest["ttft_ms"] - 500
    parts = "placement_ms", "own_prefill_ms", "gpu_wait_ms", "commit_wait_ms", "return_ms"
    assert abs(sum(slowest[part] for part in parts) - slowest["ttft_ms"]) < 0.5
    assert slowest["ttft_limit_ms"] == 500 + slowest["home_rtt_ms"]


def test_short_prompt_on_an_idle_fleet_reserves_on_one_gpu():
    cluster = create_metro(40)
    messages = []
    cluster.fabric.observers.append(lambda link, message: messages.append(message))
    run_requests(cluster, [create_request(i, 500 * i, prompt_tokens=100) for i in range(10)])
    assert sum(isinstance(message, Reserve) for message in messages) == 10


@pytest.mark.parametrize("seed", range(3))
def test_long_prompts_of_a_burst_each_get_a_fast_gpu(seed):
    cluster = create_metro(60, seed=seed)
    requests = [
        create_request(i, prompt_tokens=5000 if i % 8 == 7 else 400, output_tokens=5)
        for i in range(40)
    ]
    assert max(map(get_ttft_ms, run_requests(cluster, requests).history.requests)) < 800


def test_prompt_that_no_gpu_can_start_in_800_ms_is_served_and_not_busy():
    cluster = create_metro(4, (replace(SLOW, share=1.0),))
    (record,) = run_requests(cluster, [create_request(prompt_tokens=16_000)]).history.requests
    assert get_status(record) == "completed"
    assert 8000 < get_ttft_ms(record) < record.deadline_ms


def test_burst_that_fits_is_not_refused_because_of_its_own_holds():
    cluster = create_metro(4, (replace(FAST, share=1.0),))
    run = run_requests(cluster, [create_request(i, prompt_tokens=50) for i in range(8)])
    assert [get_status(record) for record in run.history.requests] == ["completed"] * 8


def test_request_keeps_its_slot_while_its_router_lags_before_the_grant():
    metros = (Metro(METRO, nodes=1, routers=2),)
    cluster = create_cluster(metros=metros, gpu_classes=(replace(FAST, share=1.0, slots=1),))
    resume_router = pause_first_reserving_router(cluster, 0.6)
    requests = [create_request(i, 450 * i, output_tokens=500, prompt_tokens=50) for i in range(2)]
    run = run_requests(cluster, requests, resume_router)
    assert [get_status(record) for record in run.history.requests] == ["completed", "busy"]
    assert get_ttft_ms(run.history.requests[0]) < 800


def test_follow_up_turns_reach_their_cache_through_any_router():
    def count_cache_hits(prefix_affinity):
        cluster = create_metro(40, (replace(SLOW, share=1.0),), prefix_affinity=prefix_affinity)
        run = run_requests(cluster, create_turns(conversation_count=5, turn_count=3))
        return sum(engine_run.cached_tokens > 900 for engine_run in run.history.engine_runs)

    assert count_cache_hits(prefix_affinity=True) == 10
    assert count_cache_hits(prefix_affinity=False) < 10


@pytest.mark.parametrize("seed", range(4))
def test_request_reaches_the_home_that_a_prewarm_has_filled(monkeypatch, seed):
    def build_prewarm_first(tenant, fields, body):
        prompt = build_prompt(tenant, fields, body)
        is_prewarm = fields["fake_label"] == requests[0].label
        return replace(prompt, features=replace(prompt.features, is_prewarm=is_prewarm))

    monkeypatch.setattr("hearthline.testbed.simulator.api.build_prompt", build_prewarm_first)
    cluster = create_metro(40, (replace(SLOW, share=1.0),), seed=seed)
    requests = create_turns(conversation_count=1, turn_count=2)
    history = run_requests(cluster, requests).history
    assert [bool(record.calls[0].text) for record in history.requests] == [False, True]
    assert sorted(each.cached_tokens > 900 for each in history.engine_runs) == [False, True]


@pytest.mark.parametrize("seed", [0, 1, 3])
def test_simultaneous_turns_miss_their_cache_only_behind_another_hold(seed):
    cluster = create_metro(40, (replace(SLOW, share=1.0),), seed=seed)
    reservation_counts = Counter()

    def observe_message(link, message):
        if isinstance(message, Pull | Decline):
            turn = int((cluster.runtime.get_wall_time() - started_at) // 2)
            reservation_counts[turn, link.peer.name] += 1

    async def start_observer():
        nonlocal started_at
        started_at = cluster.runtime.get_wall_time()
        cluster.fabric.observers.append(observe_message)

    started_at = 0.0
    requests = create_turns(conversation_count=5, turn_count=3, gap_ms=0)
    run = run_requests(cluster, requests, start_observer)
    runs_by_label = {each.label: each for each in run.history.engine_runs}
    runs = [runs_by_label[request.label] for request in requests]
    for index, (previous, current) in enumerate(zip(runs, runs[5:], strict=False), start=5):
        assert current.cached_tokens > 900 or reservation_counts[index // 5, previous.node_id] > 1


def test_hot_prefix_spreads_instead_of_overloading_its_gpu():
    cluster = create_metro(40)
    row = TraceRow(0, METRO, "tenant", "c", 1000, 200, True)
    requests = [Request(f"r{i}", replace(row, arrival_ms=50 * i), "hot") for i in range(60)]
    run = run_requests(cluster, requests)
    assert run.violations == []
    assert max(map(get_ttft_ms, run.history.requests)) < 800
    assert len({engine_run.node_id for engine_run in run.history.engine_runs}) >= 8


def run_burst_beside_lagging_router(seed, request_count):
    """Return the count of each status, and the duration of the slowest refusal."""
    gpu_classes = (replace(FAST, share=1.0, slots=8),)
    metros = (Metro(METRO, nodes=2, routers=2),)
    cluster = create_cluster(seed=seed, metros=metros, gpu_classes=gpu_classes)
    resume_router = pause_first_reserving_router(cluster, 0.2)
    requests = [create_request(i, prompt_tokens=50) for i in range(request_count)]
    records = run_requests(cluster, requests, resume_router).history.requests
    refusals = [record.calls[0] for record in records if get_status(record) == "busy"]
    refusal_s = max((call.ended_at - call.started_at for call in refusals), default=0)
    return Counter(map(get_status, records)), refusal_s


@pytest.mark.parametrize("request_count", [16, 24])
def test_burst_fills_the_unreserved_slots_although_a_lagging_router_keeps_its_holds(request_count):
    refusals_s = []
    for seed in range(3):
        statuses, refusal_s = run_burst_beside_lagging_router(seed, request_count)
        assert request_count - statuses["busy"] == statuses["completed"] >= 12
        refusals_s.append(refusal_s)
    assert max(refusals_s) < 0.42
    assert sum(each >= 0.4 for each in refusals_s) <= (request_count == 16)  # See K1043.


def test_no_refusal_of_a_burst_waits_for_a_round_of_full_gpus():
    for seed in range(100, 180):  # K1043. Two of these runs had such a round.
        assert run_burst_beside_lagging_router(seed, 16)[1] < 0.4


@pytest.mark.parametrize(("seed", "request_count"), [(0, 96), (1, 96), (2, 96), (3, 120)])
def test_burst_finds_the_unreserved_slots_of_a_fleet_that_was_idle(seed, request_count):
    cluster = create_metro(12, (replace(FAST, share=1.0, slots=8),), seed=seed)
    requests = [create_request(i, 0.3 * i, prompt_tokens=10) for i in range(request_count)]
    records = run_requests(cluster, requests).history.requests
    statuses = Counter(map(get_status, records))
    assert request_count - statuses["busy"] == statuses["completed"] >= 80
    refusals = [record.calls[0] for record in records if get_status(record) == "busy"]
    assert all(call.ended_at - call.started_at < 0.4 for call in refusals)


@pytest.mark.parametrize("seed", range(3))
def test_shared_system_prompt_is_used_on_every_gpu_that_holds_it(seed):
    """One GPU cannot serve this load, and an uncached prompt takes over a second."""
    cluster = create_metro(60, (GpuClass("gpu", 1.0, 2, 4000, 50, 0.05, 50, 40),), seed=seed)
    rows = [TraceRow(100 * i, METRO, "t", "", 5200, 100, True, "p", 5000) for i in range(250)]
    run = run_requests(cluster, plan_requests(rows, seed))
    runs = [each for each in run.history.engine_runs if each.label]  # A copy has no label.
    late_runs = sorted(runs, key=lambda each: each.started_at)[-100:]
    assert sum(each.cached_tokens > 4900 for each in late_runs) >= 98


@pytest.mark.parametrize(
    "event",
    [Event(3, "kill", role="router", share=1, for_s=0.5), Event(3, "partition", share=1, for_s=10)],
    ids=["routers restart", "links close"],
)
def test_conversations_find_their_caches_over_new_links(event):
    cluster = create_metro(40, (replace(SLOW, share=1.0),), events=(event,))
    interval_ms = 12_000 if event.action == "kill" else 28_000
    rows = [
        TraceRow(
            interval_ms * turn + 200 * index, METRO, "t", f"c{index}", 1000 + 100 * turn, 20, True
        )
        for turn in range(2)
        for index in range(5)
    ]
    run = run_requests(cluster, plan_requests(rows, seed=1))
    assert sum(engine_run.cached_tokens > 900 for engine_run in run.history.engine_runs) == 5


@pytest.mark.parametrize("seed", range(3))
def test_long_prompts_leave_the_gpus_of_quick_conversations_alone(seed):
    """Those GPUs are the fastest, and a prompt of 12,000 tokens would block a turn for a second."""
    gpu_classes = (
        GpuClass("fast", 0.25, 8, 10_000, 100, 0.05, 50, 40),
        GpuClass("other", 0.75, 8, 7000, 100, 0.05, 50, 40),
    )
    rows = [
        TraceRow(1000 * turn + 300 * i, METRO, f"t{i}", f"c{i}", 6000 + 400 * turn, 20, True)
        for turn in range(40)
        for i in range(2)
    ]
    rows += [TraceRow(15_000 + 1500 * i, METRO, "long", "", 12_000, 20, True) for i in range(15)]
    rows.sort(key=lambda row: row.arrival_ms)
    cluster = create_metro(8, gpu_classes, seed=seed)
    run = run_requests(cluster, plan_requests(rows, seed))
    long_labels = {record.label for record in run.history.requests if record.tenant == "long"}
    later_runs = [r for r in run.history.engine_runs if r.started_at > run.history.started_at + 10]
    long_node_ids = {each.node_id for each in later_runs if each.label in long_labels}
    turn_runs = [each for each in later_runs if each.label not in long_labels]
    assert all(each.cached_tokens > 5900 for each in turn_runs)
    assert long_node_ids.isdisjoint(each.node_id for each in turn_runs)


@pytest.mark.parametrize("seed", range(2))
def test_save_energy_halves_the_energy_of_a_light_load_and_delays_no_stream(seed):
    def measure_joules(save_energy):
        gpu_classes = (GpuClass("gpu", 1.0, 8, 7500, 100, 0.05, 50, 50),)
        cluster = create_metro(20, gpu_classes, seed=seed, save_energy=save_energy)
        run = run_requests(cluster, [create_request(i, 150 * i, 200) for i in range(150)])
        assert all(map(is_clean_800, run.history.requests))
        return compute_joules(cluster.plan, run.history)

    assert measure_joules(True) < 0.5 * measure_joules(False)


def test_energy_has_a_price_during_a_reclaim_and_none_while_budgets_flap():
    steady, reclaim, flapping = (compute_energy_weight(500, 0.5, cuts) for cuts in (0, 0.025, 0.5))
    assert steady > reclaim > 0.9 * steady > flapping == 0


def test_document_with_a_changing_question_in_one_message_finds_its_cache():
    row = TraceRow(0, METRO, "tenant", "", 5000, 5, True)
    requests = [
        Request(f"r{i}", replace(row, arrival_ms=2000 * i, prompt_tokens=5000 + 7 * i), "document")
        for i in range(11)
    ]
    run = run_requests(create_metro(40), requests)
    assert sum(engine_run.cached_tokens > 4900 for engine_run in run.history.engine_runs) == 10


def test_homes_whose_power_flaps_get_no_long_streams_after_their_first_cut():
    flapping = Event(8, "reclaim", share=0.4, for_s=3, every_s=6)
    cluster = create_metro(10, (replace(FAST, share=1.0, slots=8),), events=(flapping,))
    run = run_requests(cluster, [create_request(i, 400 * i, output_tokens=500) for i in range(70)])
    flapping_ids = {fault.target_id for fault in cluster.plan.faults}
    start_times_s = [
        each.started_at - run.history.started_at
        for each in run.history.engine_runs
        if each.node_id in flapping_ids
    ]
    assert 0 < max(start_times_s) < 9


def test_unexpected_cache_miss_is_not_moved_as_a_stall():
    """A prefix that the agent expects in the cache, but that the engine has evicted."""
    gpu_class = GpuClass("uniform", 1, 4, 3000, 60, 0.05, 50, 40)
    cluster = create_cluster(gpu_classes=(gpu_class,), engines=Engines(cache_tokens=16))
    rows = [TraceRow(8000 * i, METRO, "tenant", "c", 12_000 + 100 * i, 20, True) for i in range(2)]
    run = run_requests(cluster, plan_requests(rows, seed=1))
    first, second = run.history.engine_runs
    assert (first.node_id, run.violations) == (second.node_id, [])


def test_every_router_learns_that_work_has_stopped_after_a_power_cut():
    """What routers know of a home's slots, which the dashboard shows."""
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=5),))
    (node_id,) = cluster.homes

    async def count_used_slots():
        await cluster.wait_until_ready()
        await submit_request(cluster, f"{METRO}-router-0", 3000, is_background=True)
        await asyncio.sleep(1)
        await cluster.set_budget(node_id, 0)
        await asyncio.sleep(3)
        nodes = [each.router.fleet.nodes[node_id] for each in cluster.routers.values()]
        return sum(gpu.state.used_slots for node in nodes for gpu in node.gpus)

    assert cluster.scheduler.run(count_used_slots()) == 0
