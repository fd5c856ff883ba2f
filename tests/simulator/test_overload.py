"""Admission on a simulated fleet: a hot tenant, and a router that stalls."""

import asyncio
import statistics
from pathlib import Path

import msgspec
import pytest

from hearthline.router.placement.placer import Placer
from hearthline.testbed.checker.tolerances import SIMULATED_TOLERANCES
from hearthline.testbed.load.client import RetryingClient
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import (
    Burst,
    Event,
    GpuClass,
    Links,
    Metro,
    Workload,
    load_scenario,
)
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario
from tests.support.expected_failures import expect_failure
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

SEEDS = 1, 2, 3
UNIFORM_GPUS = (GpuClass("uniform", 1, 8, 8000, 40, 0.05, 50, 40),)


def create_tenant_requests(tenant, rate_per_s, start_s, end_s):
    requests = []
    for index in range(rate_per_s * (end_s - start_s)):
        request = create_request(f"{tenant}{index}", 1000 * (start_s + index / rate_per_s))
        row = msgspec.structs.replace(request.row, tenant=tenant)
        requests.append(msgspec.structs.replace(request, row=row))
    return requests


def test_hot_tenant_is_refused_at_once_and_costs_the_quiet_one_nothing():
    metros = (Metro(METRO, nodes=30, routers=2),)
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros)
    requests = create_tenant_requests("quiet", 15, 0, 14) + create_tenant_requests("hot", 90, 2, 12)
    run = run_requests(cluster, sorted(requests, key=lambda request: request.row.arrival_ms))
    assert (run.violations, run.leaks) == ([], {})
    refused = [record for record in run.history.requests if get_status(record) != "completed"]
    assert {record.tenant for record in refused} == {"hot"}
    durations_s = sorted(record.calls[0].ended_at - record.sent_at for record in refused)
    assert durations_s[int(0.9 * len(durations_s))] < 0.01
    assert durations_s[int(0.99 * len(durations_s))] < 0.15


def test_failing_searches_of_many_small_tenants_end_after_one_round():
    """K1021. Prompts exhaust the prefill time while slots are free. No tenant sends twice."""
    metros, links = (Metro(METRO, nodes=30, routers=1),), Links(rtt_ms=(80, 80))
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros, links=links)
    requests = []
    for index in range(450):
        request = create_request(index, index / 0.15, output_tokens=1, prompt_tokens=3500)
        row = msgspec.structs.replace(request.row, tenant=f"t{index}")
        requests.append(msgspec.structs.replace(request, row=row))
    run = run_requests(cluster, requests)
    assert (run.violations, run.leaks) == ([], {})
    calls = (record.calls[0] for record in run.history.requests)
    durations_s = [call.ended_at - call.started_at for call in calls if call.http_status == 429]
    assert len(durations_s) > 100
    assert statistics.median(durations_s) <= 0.15


def simulate_overload(seed):
    """Return the figures of three times the peak load on 60 homes with slow links."""
    scenario = load_scenario(Path(__file__).parents[2] / "scenarios/quarter/overload.toml", seed)
    scenario = msgspec.structs.replace(
        scenario,
        duration_s=24,
        metros=(msgspec.structs.replace(scenario.metros[0], nodes=60),),
        links=msgspec.structs.replace(scenario.links, rtt_ms=(35, 80)),
        workload=Workload(requests_per_s=45, bursts=(Burst(at_s=3, count=1620, over_s=18),)),
    )
    report = simulate_scenario(scenario, SimulationSettings(token_interval_s=2.0))
    assert report["violations"] == []
    return report["per_burst"][0]


@pytest.fixture(scope="module")
def runs():
    return [simulate_overload(seed) for seed in SEEDS]


@pytest.mark.parametrize("phase", ["onset", "sustained"])
def test_overload_serves_99_percent_of_the_requests_within_a_share(runs, phase):
    """A run has about 600 such requests in each phase, so 99% is required of all runs together."""
    shares = [figures[phase]["within_share_on_time_share"] for figures in runs]
    assert statistics.mean(shares) >= 0.99 and min(shares) >= 0.97


@pytest.mark.parametrize("index", range(len(SEEDS)))
def test_sustained_overload_keeps_goodput_and_deadlines(runs, index):
    figures = runs[index]
    sustained = figures["sustained"]
    assert sustained["goodput_per_s"] >= 90
    assert sustained["busy_p99_ms"] <= 150
    # A tenant within its share is refused only after three round trips, of up to 80 ms here.
    assert figures["onset"]["busy_p99_ms"] <= 300
    assert sustained["accepted_on_time_share"] >= 0.99
    assert figures["recovery_s"] <= 2


@expect_failure("K59: it takes three round trips")
def test_tenant_within_its_share_gets_a_busy_reply_within_the_target():
    """Such replies are the slowest of an overload's onset, and are its p99 for some seeds."""
    links = Links(rtt_ms=(80, 80))
    metros = (Metro(METRO, nodes=12, routers=2),)
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros, links=links)
    requests = create_tenant_requests("hot", 150, 0, 2)
    for index in range(20):
        requests += create_tenant_requests(f"quiet{index}-", 10, 0, 2)
    run = run_requests(cluster, sorted(requests, key=lambda request: request.row.arrival_ms))
    calls = (record.calls[0] for record in run.history.requests if record.tenant != "hot")
    assert max(call.ended_at - call.started_at for call in calls if call.http_status == 429) <= 0.15


def test_sustained_overload_keeps_92_percent_of_the_peak_goodput(runs, monkeypatch):
    monkeypatch.setattr(Placer, "sheds_load", False)
    goodputs_per_s, peaks_per_s = (
        [figures["sustained"]["goodput_per_s"] for figures in each]
        for each in (runs, map(simulate_overload, SEEDS))
    )
    assert goodputs_per_s[0] >= 0.92 * peaks_per_s[0] >= 90
    assert statistics.mean(goodputs_per_s) >= 0.92 * statistics.mean(peaks_per_s) >= 90


@pytest.mark.parametrize("seed", range(2))
def test_streams_on_silent_homes_do_not_keep_the_other_homes_idle(seed):
    """Half of the homes vanish at 5 s. Their requests cannot move before 20 s."""
    metros, events = (Metro(METRO, nodes=12, routers=2),), (Event(5, "partition", share=0.5),)
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros, events=events, seed=seed)
    run = run_requests(cluster, create_tenant_requests("hot", 40, 0, 15))
    starts_s = [each.started_at - run.history.started_at for each in run.history.engine_runs]
    # 42 usable slots, each for about 3.3 s.
    assert sum(9 <= start_s < 15 for start_s in starts_s) >= 60


@pytest.mark.parametrize("stall_s", [0.3, 0.7, 0.9, 1.5])
def test_stalled_router_starts_no_request_late(stall_s):
    """The checker is not told of the stall, so it reports each refusal that the stall delays."""
    metros = (Metro(METRO, nodes=10, routers=2),)
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=metros)
    router_id, resume_times = next(iter(cluster.routers)), []

    async def stall_router():
        await asyncio.sleep(2.01)
        await cluster.pause("router", router_id)
        await asyncio.sleep(stall_s)
        await cluster.resume("router", router_id)
        resume_times.append(cluster.runtime.get_wall_time())

    requests = [create_request(index, 20 * index, output_tokens=10) for index in range(250)]
    run = run_requests(cluster, requests, stall_router)
    kinds = {violation.partition(":")[0] for violation in run.violations}
    assert (kinds, run.leaks) == ({"late_busy"} if stall_s > 0.8 else set(), {})
    for call in (call for record in run.history.requests for call in record.calls):
        due_at = max(call.started_at + 0.8, resume_times[0] + SIMULATED_TOLERANCES.reply_s)
        assert call.http_status == 200 or call.ended_at <= due_at
    assert "failed" not in map(get_status, run.history.requests)
    codes = {record.calls[0].error_code for record in run.history.requests}
    assert ("router_stalled" in codes) == (stall_s > 0.8)


def test_tenant_that_uses_one_router_is_judged_against_the_whole_metro():
    """It is the largest tenant of that router, and within its share of the fleet."""
    cluster = create_cluster(gpu_classes=UNIFORM_GPUS, metros=(Metro(METRO, nodes=20, routers=4),))
    router_ids = {METRO: cluster.plan.metros[METRO].router_ids[:1]}
    records = []

    async def send_to_one_router():
        client = RetryingClient(cluster.transport, router_ids, cluster.runtime)
        requests = create_tenant_requests("quiet", 11, 0, 12)
        records.extend(await client.replay(requests, cluster.runtime.get_wall_time()))

    run = run_requests(cluster, create_tenant_requests("hot", 36, 0, 12), send_to_one_router)
    assert {get_status(record) for record in run.history.requests} == {"completed", "busy"}
    assert {get_status(record) for record in records} == {"completed"}
