"""One benchmark on one machine: network, cluster, replay and report."""

import contextlib
import dataclasses
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import click

from hearthline.process import run_until_signal
from hearthline.testbed.bench.preload import preload_journals
from hearthline.testbed.bench.replay import Observations, replay_scenario
from hearthline.testbed.cluster.allocation import create_sequential_allocator
from hearthline.testbed.cluster.launcher import run_cluster
from hearthline.testbed.cluster.layout import build_layout
from hearthline.testbed.cluster.network import open_plan_links
from hearthline.testbed.cluster.ports import PortReservations
from hearthline.testbed.cluster.settings import ClusterSettings
from hearthline.testbed.cluster.state import StateDirectory, open_state_directory
from hearthline.testbed.history import write_history
from hearthline.testbed.links import CONGESTION_CONTROL, Backend, Links
from hearthline.testbed.peers.proxies import check_proxy_installed
from hearthline.testbed.plan import Plan, build_plan
from hearthline.testbed.report.figures import Report, build_report
from hearthline.testbed.scenario import Scenario
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.schedule import build_requests, get_tenant_weights, list_tenants

HISTORY_FILE = "history.msgpack"

_MEMORY_DIRECTORY = "/dev/shm"
"""Where the homes' files are kept.

When a router starts, their fsyncs would stall the journal's disk.
"""


@dataclass(frozen=True, slots=True)
class Benchmark:
    scenario: Scenario
    policy: str
    load_factor: float
    backend: Backend | None
    homes_per_process: int


def run_benchmark(benchmark: Benchmark, state_directory: Path) -> Report | None:
    """Return the report, or None after a stop signal. Call this before any thread starts."""
    plan = build_plan(benchmark.scenario)
    requests = build_requests(benchmark.scenario, benchmark.load_factor)
    settings = ClusterSettings(
        journal="etcd",
        policy=benchmark.policy,
        tenant_count=len(list_tenants(requests)),
        tenant_weights=get_tenant_weights(benchmark.scenario, list_tenants(requests)),
        homes_per_process=benchmark.homes_per_process,
    )
    if settings.uses_proxies:
        check_proxy_installed(settings.policy)
    with (
        open_plan_links(plan, benchmark.backend) as links,
        open_state_directory(state_directory) as state,
        tempfile.TemporaryDirectory(prefix="hearthline-", dir=_MEMORY_DIRECTORY) as home_directory,
    ):
        state.packed_home_path = Path(home_directory)
        observations = run_until_signal(_observe_cluster(plan, requests, settings, links, state))
    if observations is None:
        return None
    write_history(state_directory / HISTORY_FILE, observations.history)
    statistics = observations.link_statistics
    details = {
        "policy": benchmark.policy,
        "load_factor": benchmark.load_factor,
        "links": links.backend,
        "congestion_control": None if links.backend == "none" else CONGESTION_CONTROL,
        "link_statistics": dataclasses.asdict(statistics),
        "homes_per_process": benchmark.homes_per_process,
        "isolated_home_cores": observations.home_core_count,
        "resources": dataclasses.asdict(observations.resources),
        "unexpected_exits": observations.unexpected_exits,
    }
    invalid_reasons = filter(
        None, [statistics.invalid_reason, observations.resources.invalid_reason]
    )
    return build_report(plan, observations.history, details, invalid_reasons)


async def _observe_cluster(
    plan: Plan,
    requests: Sequence[Request],
    settings: ClusterSettings,
    links: Links,
    state: StateDirectory,
) -> Observations:
    with contextlib.closing(PortReservations()) as reservations:
        allocate_port = (
            (lambda member_id, service: reservations.reserve_free_port())
            if links.backend == "none"
            else create_sequential_allocator(links.get_endpoint)
        )
        layout = build_layout(plan, links.get_endpoint, allocate_port)
        click.echo(
            f"Starting {len(layout.routers)} routers and {len(layout.homes)} homes "
            f"(links: {links.backend}) in {state.path}",
            err=True,
        )
        started_at = time.monotonic()
        async with run_cluster(layout, state, settings) as cluster:
            if plan.scenario.preload_journal and settings.uses_etcd:
                await preload_journals(cluster, requests)
            if plan.scenario.load_balancer:
                await cluster.start_load_balancers(reservations)
            click.echo(
                f"{len(cluster.specs)} processes ready in {time.monotonic() - started_at:.1f} s; "
                f"replaying {len(requests)} requests",
                err=True,
            )
            return await replay_scenario(cluster, links, requests)
