"""Overloads from many tenants whose SDKs retry, also on routers whose work takes CPU time."""

import asyncio
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from hearthline.protocol.messages import Pull
from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.outcomes import get_status, is_clean_800
from hearthline.testbed.plan import build_plan
from hearthline.testbed.scenario import (
    Event,
    GpuClass,
    Links,
    Metro,
    Scenario,
    Workload,
    load_scenario,
)
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario
from tests.support.expected_failures import expect_failure
from tests.support.simulation.forwarding import set_weights
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

FAST_GPUS = (GpuClass("fast", 1, 64, 1_000_000, 100, 0.0, 50, 1),)
SLOW_GPUS = (GpuClass("slow", 1, 8, 8000, 40, 0.05, 50, 40),)


def create_spike(rate_per_s, duration_s, *, max_retries=2, **sizes):
    """Return the requests of 1,800 tenants whose rates follow Zipf's law."""
    rng, ranks = random.Random(1), range(1, 1801)
    tenants = rng.choices(ranks, [1 / rank for rank in ranks], k=rate_per_s * duration_s)
    requests = [create_request(i, 1000 * i / rate_per_s, **sizes) for i in range(len(tenants))]
    return [
        replace(each, row=replace(each.row, tenant=f"t{rank}"), max_retries=max_retries)
        for each, rank in zip(requests, tenants, strict=True)
    ]


def replay_requests(requests, settings, prepare=None, **scenario_fields):
    """Return the records of each second's requests."""
    scenario = Scenario(duration_s=30, links=Links(rtt_ms=20), **scenario_fields)
    cluster = SimulatedCluster(build_plan(scenario), settings, {r.row.tenant: 0 for r in requests})

    async def replay():
        await cluster.wait_until_ready()
        if prepare:
            await prepare(cluster)
        started_at = cluster.runtime.get_wall_time()
        faults = FaultRunner(cluster.plan, cluster, cluster.runtime.get_wall_time)
        replaying = cluster.create_client().replay(requests, started_at)
        return started_at, (await asyncio.gather(replaying, faults.run(started_at)))[0]

    started_at, records = cluster.scheduler.run(replay())
    seconds = [[] for _ in range(30)]
    for record in records:
        seconds[int(record.scheduled_at - started_at)].append(record)
    return seconds


def compute_goodput_per_s(seconds):
    return sum(is_clean_800(record) for records in seconds for record in records) / len(seconds)


@pytest.mark.parametrize("role", ["journal", "router"])
def test_saturated_router_recovers_from_a_pause(role):
    """K1404. The core could serve about 80 requests a second, or parse 200."""
    seconds = replay_requests(
        create_spike(200, 14, output_tokens=5, prompt_tokens=7000),
        SimulationSettings(router_cpu_speed=0.2),
        gpu_classes=FAST_GPUS,
        metros=(Metro(METRO, nodes=4, routers=1),),
        events=(Event(2, "pause", role=role, share=1, for_s=5),),
    )
    assert compute_goodput_per_s(seconds[10:14]) >= 30


def test_slow_agents_get_no_more_reservations_than_they_can_answer():
    """K1021. The GPUs could serve about 130 requests a second."""
    scenario = load_scenario(Path(__file__).parents[2] / "scenarios/realistic.toml", seed=1)
    scenario = replace(
        scenario,
        duration_s=16,
        warmup_s=8,
        events=(),
        metros=(replace(scenario.metros[0], nodes=80, routers=1),),
        workload=Workload(requests_per_s=180, tenants=1800),
    )
    report = simulate_scenario(scenario, SimulationSettings(agent_cpu_speed=0.008))
    assert report["violations"] == []
    assert report["goodput_per_s"] >= 115


def test_retries_of_many_small_tenants_displace_few_first_attempts():
    def measure_goodput_per_s(max_retries):
        seconds = replay_requests(
            create_spike(200, 12, max_retries=max_retries, output_tokens=60, prompt_tokens=50),
            SimulationSettings(),
            gpu_classes=SLOW_GPUS,
            metros=(Metro(METRO, nodes=12, routers=2),),
        )
        return compute_goodput_per_s(seconds[4:12])

    assert measure_goodput_per_s(max_retries=2) >= 0.9 * measure_goodput_per_s(max_retries=0)


def test_tenant_above_its_share_can_still_queue_flex_work():
    """K1902. Headers show neither a request's model nor its tier."""
    flood = [create_request(i, 10 * i, output_tokens=100, prompt_tokens=50) for i in range(600)]
    flex = replace(create_request("flex", 5005, 1, prompt_tokens=10_000), is_flex=True)
    seconds = replay_requests(
        [*flood[:501], flex, *flood[501:]],
        SimulationSettings(),
        gpu_classes=SLOW_GPUS,
        metros=(Metro(METRO, nodes=2, routers=1),),
    )
    assert [get_status(record) for record in seconds[5] if record.is_flex] == ["completed"]


def test_pause_of_an_idle_router_refuses_no_flex_work():
    """K1903. The requests arrive during the pause, and their deadline is far away."""
    requests = [replace(create_request(i, 1100 + i, 1, 50), is_flex=True) for i in range(250)]
    seconds = replay_requests(
        [replace(each, row=replace(each.row, tenant=each.label)) for each in requests],
        SimulationSettings(),
        gpu_classes=FAST_GPUS,
        metros=(Metro(METRO, nodes=2, routers=1),),
        events=(Event(1, "pause", role="router", share=1, for_s=1.2),),
    )
    assert {record.calls[0].error_code for record in seconds[1]} == {None}


def test_router_without_its_journal_forwards_every_request():
    """K1564. The writes that wait for the journal made it limit the forwarded work too."""

    async def use_both_metros(cluster):
        await set_weights(cluster, **{METRO: 1.0, "east": 1.0})
        await asyncio.sleep(3)

    requests = [create_request(i, 5 * i, output_tokens=100) for i in range(1400)]
    seconds = replay_requests(
        requests,
        SimulationSettings(),
        use_both_metros,
        gpu_classes=FAST_GPUS,
        metros=(
            Metro(METRO, nodes=6, routers=1),
            Metro("east", nodes=6, routers=1, backbone_rtt_ms=150),
        ),
        forwarding=True,
        events=(Event(2, "kill", metro=METRO, role="journal", share=1, for_s=6),),
    )
    assert {get_status(record) for records in seconds[5:7] for record in records} == {"completed"}


@pytest.mark.parametrize(("rtt_ms", "pause_s"), [(30, 0.92), (200, 1.5)])
def test_agent_that_reads_late_starts_no_attempt_late(rtt_ms, pause_s):
    """K1900. The agent is paused before it reads the reservation, and again before the grant."""
    metros, links = (Metro(METRO, nodes=1, routers=1),), Links(rtt_ms=rtt_ms)
    cluster = create_cluster(gpu_classes=FAST_GPUS, metros=metros, links=links)
    (agent,), has_pulled = cluster.agents.values(), asyncio.Event()
    cluster.fabric.observers.append(lambda _, message: type(message) is Pull and has_pulled.set())

    async def pause_agent_twice():
        agent.pause()
        await asyncio.sleep(0.13)
        agent.resume()
        await has_pulled.wait()
        agent.pause()
        await asyncio.sleep(pause_s)
        agent.resume()

    run = run_requests(cluster, [create_request()], pause_agent_twice)
    assert (run.violations, run.leaks) == ([], {})
    assert get_status(run.history.requests[0]) == "completed"


@pytest.fixture(scope="module")
def keyed_seconds():
    """Each owner could serve about 45 requests a second, and gets 80."""
    requests = create_spike(160, 8, max_retries=0, output_tokens=100)
    owners = (Metro(name, nodes=8, routers=1, backbone_rtt_ms=80) for name in ("east", "west"))
    return replay_requests(
        [replace(each, idempotency_key=each.label) for each in requests],
        SimulationSettings(router_cpu_speed=0.15),
        lambda _: asyncio.sleep(3),
        gpu_classes=FAST_GPUS,
        metros=(Metro(METRO, nodes=0, routers=3), *owners),
        forwarding=True,
    )


def test_saturated_owners_refuse_keyed_calls_before_their_entry_gives_up(keyed_seconds):
    codes = [record.calls[0].error_code for records in keyed_seconds[2:8] for record in records]
    assert codes.count("metro_unavailable") <= 0.01 * codes.count(None)
    assert compute_goodput_per_s(keyed_seconds[2:8]) >= 50


@expect_failure("K1083: the limit follows the lag, which follows the admissions")
def test_no_entry_gives_up_a_keyed_call_as_an_overload_begins(keyed_seconds):
    codes = [record.calls[0].error_code for records in keyed_seconds[:2] for record in records]
    assert "metro_unavailable" not in codes
