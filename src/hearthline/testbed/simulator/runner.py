"""Runs one scenario in virtual time and builds its report."""

import asyncio
import time
from collections.abc import Callable, Sequence

from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.history import History
from hearthline.testbed.plan import build_plan
from hearthline.testbed.report.figures import Report, build_report
from hearthline.testbed.scenario import Scenario
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.schedule import build_requests, list_tenants

_HOMES_PER_CHECKER = 50
_MAX_CHECK_COUNT = 40_000
"""The approximate limit on how many requests that needed only one call are fetched again."""


def simulate_scenario(
    scenario: Scenario,
    settings: SimulationSettings,
    load_factor: float = 1.0,
    handle_progress: Callable[[], None] = lambda: None,
) -> Report:
    """Simulate `scenario`, and return its report.

    Raises `SimulationError` if simulated code fails. `handle_progress` runs each second.
    """
    started_cpu_s = time.process_time()
    plan = build_plan(scenario)
    requests = build_requests(scenario, load_factor)
    cluster = SimulatedCluster(plan, settings, list_tenants(requests))
    history = cluster.scheduler.run(replay_scenario(cluster, requests, handle_progress))
    details = {
        "policy": settings.policy,
        "load_factor": load_factor,
        "links": "simulated",
        "token_interval_ms": 1000 * settings.token_interval_s,
        "simulator_cpu_s": round(time.process_time() - started_cpu_s, 1),
    }
    return build_report(plan, history, details)


async def replay_scenario(
    cluster: SimulatedCluster, requests: Sequence[Request], handle_progress: Callable[[], None]
) -> History:
    async def report_progress() -> None:
        for _ in range(int(cluster.plan.scenario.duration_s)):
            await asyncio.sleep(1)
            handle_progress()

    started_at = await cluster.wait_until_ready()
    faults = FaultRunner(cluster.plan, cluster, cluster.runtime.get_wall_time)
    cluster.runtime.spawn_task(faults.run(started_at))
    cluster.runtime.spawn_task(report_progress())
    client = cluster.create_client()
    records = await client.replay(requests, started_at)
    stride = len(records) // _MAX_CHECK_COUNT + 1
    checked = [each for i, each in enumerate(records) if i % stride == 0 or len(each.calls) > 1]
    # An idle fleet costs time too, so the checks of a large one run with more concurrency.
    part_count = len(cluster.plan.homes) // _HOMES_PER_CHECKER + 1
    parts = (checked[index::part_count] for index in range(part_count))
    await asyncio.gather(*map(client.fetch_again, parts))
    return cluster.collect_history(started_at, records, faults.records)
