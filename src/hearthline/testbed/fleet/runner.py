"""One machine's part of a run. Machines coordinate through nothing but the agreed start time.

The same command may be given again after a kill or a power loss. It then restarts the machine's
members from their disks, and continues the load and the events at the current second.
"""

import asyncio
import dataclasses
import itertools
import math
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import click

from hearthline.config import ConfigError
from hearthline.process import run_until_signal
from hearthline.testbed.bench.replay import build_target
from hearthline.testbed.bench.resources import measure_resources
from hearthline.testbed.bench.stalls import record_stalls
from hearthline.testbed.cluster import readiness
from hearthline.testbed.cluster.deployment import Deployment
from hearthline.testbed.cluster.injector import ClusterInjector
from hearthline.testbed.cluster.launcher import Cluster, run_processes
from hearthline.testbed.cluster.layout import Layout
from hearthline.testbed.cluster.object_store import prepare_server
from hearthline.testbed.cluster.processes import ProcessSpec
from hearthline.testbed.cluster.settings import ClusterSettings
from hearthline.testbed.cluster.state import StateDirectory, open_state_directory
from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.fleet import records
from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.machines import Assignment
from hearthline.testbed.fleet.network import open_machine_network
from hearthline.testbed.links import Backend, Links
from hearthline.testbed.load.generator import LoadGenerator
from hearthline.testbed.record_file import open_record_writer
from hearthline.testbed.report.terminal import print_progress
from hearthline.testbed.workload.schedule import get_tenant_weights

USAGE_INTERVAL_S = 5.0
_ROUTERS_PER_STORE_PROCESS = 64
"""One process answers about 1,200 calls a second, which a start of 315 routers exceeds."""


@dataclass(frozen=True, slots=True)
class MachineRun:
    bundle: Bundle
    assignment: Assignment
    started_at: float
    state_directory: Path
    data_directory: Path | None
    backend: Backend | None
    homes_per_process: int
    fetch_every: int


def run_machine(run: MachineRun) -> None:
    """Serve until SIGINT or SIGTERM. Call this before any thread starts."""
    with open_machine_network(run.bundle, run.assignment, run.backend) as (layout, links):
        bundle_id, address = run.bundle.manifest.bundle_id, run.assignment.machine.address
        launch = records.Launch(bundle_id, address, run.started_at, links.backend)
        _prepare_directories(run, launch)
        with (
            open_state_directory(run.state_directory) as state,
            open_record_writer(state.path / records.MACHINE_LOG_FILE) as write_entry,
        ):
            state.data_path = run.data_directory and run.data_directory.resolve()
            write_entry(launch)
            with record_stalls(state, address):
                run_until_signal(_Machine(run, layout, links, write_entry).serve(state))


def _prepare_directories(run: MachineRun, launch: records.Launch) -> None:
    if entries := records.read_machine_log(run.state_directory):
        if entries[0] != launch:
            raise ConfigError(
                f"--state-dir {run.state_directory} holds {entries[0]}, expected {launch}"
            )
        return
    if run.started_at < time.time():
        raise ConfigError(f"--start-at was {time.time() - run.started_at:.0f} s ago")
    for directory in (run.state_directory, run.data_directory):
        if directory and any(directory.glob("*")):
            raise ConfigError(f"{directory} is not empty, and holds no run to continue")
    if run.data_directory:
        run.data_directory.mkdir(parents=True, exist_ok=True)
    run.bundle.copy_credentials(run.state_directory)


def _run_in_processes(count: int, main: Callable[[], object]) -> None:
    for _ in range(count - 1):
        if not os.fork():
            break
    main()


class _Machine:
    """Runs one machine's processes, load and faults, and writes its records."""

    def __init__(
        self,
        run: MachineRun,
        layout: Layout,
        links: Links,
        write_entry: Callable[[records.LogEntry], object],
    ) -> None:
        self._run = run
        self._own = run.assignment
        self._layout = layout
        self._metro = layout.metros[run.assignment.machine.metro]
        self._links = links
        self._write_entry = write_entry

    async def serve(self, state: StateDirectory) -> None:
        settings = ClusterSettings(
            journal="etcd",
            tenant_count=len(self._run.bundle.manifest.tenants),
            tenant_weights=get_tenant_weights(
                self._run.bundle.plan.scenario, self._run.bundle.manifest.tenants
            ),
            homes_per_process=self._run.homes_per_process,
        )
        async with (
            run_processes(
                self._layout, state, settings, partial(self._prepare_specs, state)
            ) as cluster,
            asyncio.TaskGroup() as group,
        ):
            click.echo(f"Started {len(cluster.specs)} processes", err=True)
            for work in (self._bootstrap, self._apply_faults, self._replay, self._record_usage):
                group.create_task(work(cluster))
            async for message in cluster.watch_exits():
                self._write_entry(records.UnexpectedExit(message))
                click.echo(message, err=True)

    def _get_elapsed_s(self) -> float:
        return time.time() - self._run.started_at

    def _prepare_specs(
        self, state: StateDirectory, deployment: Deployment
    ) -> Iterator[ProcessSpec]:
        metro, member_ids = self._metro, set(self._own.member_ids)
        if self._own.has_object_store and self._layout.object_store:
            spec = prepare_server(state, self._layout.object_store)
            count = math.ceil(len(self._layout.routers) / _ROUTERS_PER_STORE_PROCESS)
            yield dataclasses.replace(spec, main=partial(_run_in_processes, count, spec.main))
        for replica in metro.replicas:
            if replica.replica_id in member_ids:
                yield deployment.prepare_replica(metro, replica)
        for router in metro.routers:
            if router.router_id in member_ids:
                yield deployment.prepare_router(metro, router)
        for group in metro.home_groups:
            if group.homes[0].home.node_id in member_ids:
                yield from deployment.prepare_home_group(group)

    async def _bootstrap(self, cluster: Cluster) -> None:
        """Create the metro's journal, if that is this machine's job.

        The first replica's machine creates the journal, but never once load may have come.
        """
        if self._own.has_first_replica and self._get_elapsed_s() < 0:
            await readiness.wait_for_journal(cluster.build_journal_config(self._metro.plan.name))
            await readiness.wait_for_routers(self._metro, cluster.configs.state)
            self._write_entry(records.MetroReady(time.time()))
            click.echo(f"The metro is ready at second {self._get_elapsed_s():.1f}", err=True)

    async def _apply_faults(self, cluster: Cluster) -> None:
        plan, member_ids = self._layout.plan, set(self._own.member_ids)
        elapsed_s = self._get_elapsed_s()
        faults = tuple(
            fault
            for fault in plan.faults
            if fault.target_id in member_ids and (fault.end_s is None or fault.end_s > elapsed_s)
        )
        runner = FaultRunner(
            dataclasses.replace(plan, faults=faults),
            ClusterInjector(cluster, self._links),
            time.time,
            lambda record: self._write_entry(records.AppliedFault(record)),
        )
        await runner.run(self._run.started_at)

    async def _replay(self, cluster: Cluster) -> None:
        bundle, elapsed_ms = self._run.bundle, 1000 * self._get_elapsed_s()
        requests = [r for r in bundle.read_requests(self._own) if r.row.arrival_ms >= elapsed_ms]
        if not requests:
            return
        target = build_target(cluster, bundle.manifest.tenants)
        urls = target.routers[self._metro.plan.name]
        target.routers[self._metro.plan.name] = {
            id_: urls[id_] for id_ in self._own.target_router_ids
        }
        path = cluster.state.path / records.REQUEST_LOG_FILE
        worker_count = None if cluster.specs else len(os.sched_getaffinity(0))
        async with LoadGenerator(
            requests, target, worker_count, path, self._run.fetch_every
        ) as load:
            await load.replay(self._run.started_at, print_progress)
            request_records = await load.fetch_again()
        with open_record_writer(path) as write_record:
            for record in request_records:
                write_record(record)
        self._write_entry(records.LoadFinished())
        click.echo("The load has finished, and its requests were fetched again", err=True)

    async def _record_usage(self, cluster: Cluster) -> None:
        started_at, duration_s = self._run.started_at, self._layout.plan.scenario.duration_s
        first_index = max(0, math.ceil(self._get_elapsed_s() / USAGE_INTERVAL_S))
        end_index = math.ceil(duration_s / USAGE_INTERVAL_S)
        bounds_s = (
            min(i * USAGE_INTERVAL_S, duration_s) for i in range(first_index, end_index + 1)
        )
        for start_s, end_s in itertools.pairwise(bounds_s):
            await asyncio.sleep(start_s - self._get_elapsed_s())
            self._links.reset_statistics()
            usage = await measure_resources(cluster.table, started_at + start_s, started_at + end_s)
            self._write_entry(records.Usage(start_s, end_s, usage, self._links.get_statistics()))
