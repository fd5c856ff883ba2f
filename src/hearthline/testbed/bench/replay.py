"""Replays a scenario's load and faults against a running cluster, and collects the records."""

import asyncio
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import click

from hearthline.testbed.bench.cores import isolate_cores
from hearthline.testbed.bench.resources import ResourceUsage, measure_resources
from hearthline.testbed.bench.stalls import read_stalls, record_stalls
from hearthline.testbed.cluster.injector import ClusterInjector
from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.records import (
    read_budget_changes,
    read_engine_runs,
)
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.history import History
from hearthline.testbed.links import Links, LinkStatistics
from hearthline.testbed.load.generator import LoadGenerator, Progress
from hearthline.testbed.load.http import Target
from hearthline.testbed.report.terminal import print_progress
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.schedule import list_tenants

_START_DELAY_S = 0.25


@dataclass(frozen=True, slots=True)
class Observations:
    history: History
    resources: ResourceUsage
    home_core_count: int
    link_statistics: LinkStatistics
    unexpected_exits: list[str]


async def replay_scenario(
    cluster: Cluster,
    links: Links,
    requests: Sequence[Request],
    on_progress: Callable[[Progress], object] = print_progress,
    fetch_every: int = 1,
) -> Observations:
    """The final fetches read one request in `fetch_every`."""
    target = build_target(cluster, list_tenants(requests))
    plan, unexpected_exits = cluster.layout.plan, []
    faults = FaultRunner(plan, ClusterInjector(cluster, links), time.time)

    async def report_exits() -> None:
        async for message in cluster.watch_exits():
            unexpected_exits.append(message)
            click.echo(message, err=True)

    async with (
        LoadGenerator(requests, target, fetch_every=fetch_every) as load,
        asyncio.TaskGroup() as group,
    ):
        core_groups = isolate_cores(cluster, load.list_worker_pids())
        links.reset_statistics()
        started_at = time.time() + _START_DELAY_S
        background_tasks = [
            group.create_task(faults.run(started_at)),
            group.create_task(report_exits()),
        ]
        replay = group.create_task(load.replay(started_at, on_progress))
        with record_stalls(cluster.state):  # `isolate_cores` would move the ticker's threads.
            resources = await measure_resources(
                cluster.table,
                started_at + plan.scenario.warmup_s,
                started_at + plan.scenario.duration_s,
                [each for m in plan.metros.values() if not m.homes for each in m.router_ids],
                core_groups,
            )
            await replay
        link_statistics = links.get_statistics()
        await faults.wait_for_due_faults()
        records = await load.fetch_again()
        for task in background_tasks:
            task.cancel()

    routers = resources.roles.get("router")
    history = History(
        started_at=started_at,
        requests=records,
        engine_runs=read_engine_runs(cluster.state, plan.homes.values()),
        budget_changes=read_budget_changes(cluster.state),
        faults=faults.records,
        router_cpu_s=routers.cpu_s if routers else None,
        stalls=read_stalls(cluster.state),
        server_cpu_s=resources.server_cpu_s,
    )
    home_core_count = len(core_groups.get("homes", ()))
    return Observations(history, resources, home_core_count, link_statistics, unexpected_exits)


def build_target(cluster: Cluster, tenants: Sequence[str]) -> Target:
    routers = {
        name: {router.router_id: router.url for router in metro.routers}
        for name, metro in cluster.layout.metros.items()
    }
    for name, spec in cluster.load_balancers.items():
        routers[name] = {spec.member_id: f"https://{spec.listen_addresses[0]}"}
    return Target(
        model=MODEL,
        api_keys=dict(zip(tenants, cluster.configs.api_keys, strict=True)),
        routers=routers,
        has_request_ids=not cluster.settings.uses_proxies,
        authority_pem=cluster.state.authority.certificate_pem.decode(),
    )
