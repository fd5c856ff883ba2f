"""Small simulations of the speed goals that the benchmarks miss."""

import asyncio
import statistics
from pathlib import Path

from msgspec.structs import replace

from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.outcomes import is_clean_800
from hearthline.testbed.scenario import Event, GpuClass, Links, Metro, load_scenario
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario
from tests.support.expected_failures import check_setup, expect_failure, expect_failure_if
from tests.support.simulation.forwarding import create_requests
from tests.support.simulator import METRO, create_cluster, create_request

SLOW = GpuClass("slow", 0.9, 4, 2000, 100, 0.05, 50, 40)
FAST = replace(SLOW, name="fast", share=0.1, prefill_tokens_per_s=10_000)


def replay_requests(cluster, requests, run_script=lambda: asyncio.sleep(0)):
    async def replay():
        started_at = await cluster.wait_until_ready()
        client = cluster.create_client()
        return (await asyncio.gather(client.replay(requests, started_at), run_script()))[0]

    return cluster.scheduler.run(replay())


def compute_clean_share(records):
    return statistics.mean(map(is_clean_800, records))


@expect_failure_if("has_stalls", "K56: a long prompt has no slack for a stall during its search")
def test_long_prompts_start_within_800_ms(has_stalls):
    cluster = create_cluster(metros=(Metro(METRO, nodes=20, routers=1),), gpu_classes=(SLOW, FAST))
    (router_id,) = cluster.routers

    async def stall_router():
        """A hypervisor withholds 6% of the time, in pauses that each meet a search."""
        for _ in range(5 * has_stalls):
            await asyncio.sleep(0.01)
            await cluster.pause("router", router_id)
            await asyncio.sleep(0.24)
            await cluster.resume("router", router_id)
            await asyncio.sleep(3.75)

    requests = [create_request(index, 2000 * index, 5, 5700) for index in range(10)]
    assert compute_clean_share(replay_requests(cluster, requests, stall_router)) >= 0.995


@expect_failure("K57: no GPU can compute a quarter of the prompts in time")
def test_conversations_start_within_800_ms():
    scenario = load_scenario(Path(__file__).parents[2] / "scenarios/conversations-sized.toml")
    metros = (replace(scenario.metros[0], nodes=30, routers=1),)
    scenario = replace(scenario, duration_s=20, warmup_s=0, metros=metros, events=())
    report = simulate_scenario(scenario, SimulationSettings(), load_factor=0.05)
    check_setup(not report["violations"], "no violation")
    assert report["clean_800_share"] >= 0.99


@expect_failure_if("are_links_down", "K62: a metro searches its silent homes before it refuses")
def test_entry_starts_requests_in_time_while_one_metro_has_no_links(are_links_down):
    metros = Metro("entry", nodes=0, routers=1), Metro("east", nodes=30), Metro("west", nodes=30)
    cluster = create_cluster(
        metros=metros,
        forwarding=True,
        gpu_classes=(replace(FAST, share=1.0),),
        events=(Event(1, "partition", metro="east", share=1, for_s=3),),
    )

    async def run_faults():
        if are_links_down:
            wall_time = cluster.runtime.get_wall_time
            await FaultRunner(cluster.plan, cluster, wall_time).run(wall_time())

    requests = create_requests(40, interval_ms=100, output_tokens=2)
    requests = [replace(each, row=replace(each.row, prompt_tokens=5000)) for each in requests]
    assert compute_clean_share(replay_requests(cluster, requests, run_faults)) >= 0.99


@expect_failure("K79: no tenant is known to exceed its share yet, so each search takes its rounds")
def test_busy_replies_meet_their_target_as_an_overload_begins():
    metros, links = (Metro(METRO, nodes=12, routers=2),), Links(rtt_ms=(80, 80))
    cluster = create_cluster(metros=metros, links=links, gpu_classes=(replace(FAST, share=1.0),))
    requests = [create_request(index, 5 * index) for index in range(200)]
    requests = [replace(r, row=replace(r.row, tenant=f"t{i % 50}")) for i, r in enumerate(requests)]
    calls = [record.calls[0] for record in replay_requests(cluster, requests)]
    durations_s = [call.ended_at - call.started_at for call in calls if call.http_status == 429]
    check_setup(len(durations_s) >= 100, "100 busy replies")
    assert statistics.quantiles(durations_s, n=100)[-1] <= 0.15


@expect_failure("K2193: a search spends its rounds while other searches hold the free fast GPUs")
def test_burst_with_one_long_prompt_for_each_fast_gpu_starts_in_time():
    """About one burst in four fails."""
    metros = (Metro(METRO, nodes=40, routers=6),)
    gpu_classes = replace(SLOW, share=0.7), replace(FAST, share=0.3)
    requests = [create_request(index, 0, 5, 5000) for index in range(12)]
    for seed in range(40):
        cluster = create_cluster(metros=metros, gpu_classes=gpu_classes, seed=seed)
        assert compute_clean_share(replay_requests(cluster, requests)) == 1
