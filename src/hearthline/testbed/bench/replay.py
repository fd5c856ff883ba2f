"""Replays a scenario's load and faults against a running cluster, and collects the records."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass

import click

from hearthline.testbed.bench.cores import isolate_cores
from hearthline.testbed.bench.resources import ResourceUsage, measure_resources
from hearthline.testbed.cluster.injector import ClusterInjector
from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.settings import MODEL
from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.history import BudgetChange, EngineRun, History
from hearthline.testbed.links import Links, LinkStatistics
from hearthline.testbed.load.generator import LoadGenerator
from hearthline.testbed.load.http import Target
from hearthline.testbed.logs import read_engine_log, read_panel_log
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
    cluster: Cluster, links: Links, requests: Sequence[Request]
) -> Observations:
    plan, unexpected_exits = cluster.layout.plan, []
    faults = FaultRunner(plan, ClusterInjector(cluster, links), time.time)

    async def report_exits() -> None:
        async for message in cluster.watch_exits():
            unexpected_exits.append(message)
            click.echo(message, err=True)

    async with (
        LoadGenerator(requests, _build_target(cluster, requests)) as load,
        asyncio.TaskGroup() as group,
    ):
        home_core_count = isolate_cores(cluster)
        links.reset_statistics()
        started_at = time.time() + _START_DELAY_S
        background_tasks = [
            group.create_task(faults.run(started_at)),
            group.create_task(report_exits()),
        ]
        replay = group.create_task(load.replay(started_at, print_progress))
        resources = await measure_resources(
            cluster.table,
            started_at + plan.scenario.warmup_s,
            started_at + plan.scenario.duration_s,
        )
        await replay
        link_statistics = links.get_statistics()
        records = await load.fetch_again()
        for task in background_tasks:
            task.cancel()

    routers = resources.roles.get("router")
    history = History(
        started_at=started_at,
        requests=records,
        engine_runs=_read_engine_runs(cluster),
        budget_changes=_read_budget_changes(cluster),
        faults=faults.records,
        router_cpu_s=routers.cpu_s if routers else None,
    )
    return Observations(history, resources, home_core_count, link_statistics, unexpected_exits)


def _build_target(cluster: Cluster, requests: Sequence[Request]) -> Target:
    return Target(
        model=MODEL,
        api_keys=dict(zip(list_tenants(requests), cluster.configs.api_keys, strict=True)),
        routers={
            name: {router.router_id: router.url for router in metro.routers}
            for name, metro in cluster.layout.metros.items()
        },
        has_request_ids=not cluster.settings.uses_proxies,
    )


def _read_engine_runs(cluster: Cluster) -> list[EngineRun]:
    return [
        run
        for node_id, home in cluster.layout.plan.homes.items()
        for index in range(len(home.gpus))
        for run in read_engine_log(
            cluster.state.get_engine_log_path(node_id, index), node_id, index
        )
    ]


def _read_budget_changes(cluster: Cluster) -> list[BudgetChange]:
    return [
        change
        for metro in cluster.layout.metros.values()
        for site in metro.sites
        for change in read_panel_log(cluster.state.get_panel_log_path(site.panel_id))
    ]
