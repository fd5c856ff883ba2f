"""A cluster on loopback that publishes `cluster.json`: what `hearthline up` and the tests run."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from hearthline.testbed.cluster import description
from hearthline.testbed.cluster.allocation import create_loopback_allocator
from hearthline.testbed.cluster.configs import get_home_panel_url
from hearthline.testbed.cluster.home_services import run_home_services
from hearthline.testbed.cluster.launcher import Cluster, run_cluster
from hearthline.testbed.cluster.layout import HomeLayout, build_layout
from hearthline.testbed.cluster.managed_engines import wait_for_managed_engines
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from hearthline.testbed.cluster.processes import Process, ProcessRole
from hearthline.testbed.cluster.readiness import wait_for_journal
from hearthline.testbed.cluster.settings import ClusterSettings
from hearthline.testbed.cluster.state import open_state_directory
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.links import Endpoint
from hearthline.testbed.plan import build_plan
from hearthline.testbed.scenario import GpuClass, Links, Metro, Scenario

DEFAULT_SCENARIO = Scenario(
    name="local",
    duration_s=1,
    gpu_classes=(
        GpuClass(
            name="rtx3090",
            share=1.0,
            slots=8,
            prefill_tokens_per_s=3800,
            decode_tokens_per_s=110,
            decode_slowdown_per_stream=0.08,
            idle_watts=65,
            watts_per_slot=42,
        ),
    ),
    metros=(Metro(name="local", nodes=4, routers=2),),
)


def resize_scenario(
    scenario: Scenario, node_count: int | None, router_count: int | None
) -> Scenario:
    """Give every metro these counts, where not None. Only the fleet is kept, on perfect links."""
    metros = tuple(
        replace(metro, nodes=node_count or metro.nodes, routers=router_count or metro.routers)
        for metro in scenario.metros
    )
    return replace(scenario, metros=metros, links=Links(), events=())


@contextlib.asynccontextmanager
async def run_local_cluster(
    scenario: Scenario, state_directory: Path, settings: ClusterSettings, port: int | None
) -> AsyncIterator[tuple[Cluster, description.ClusterDescription]]:
    """Run a cluster on loopback during the block. `port` is as in `create_loopback_allocator`."""
    plan = build_plan(scenario)
    with (
        open_state_directory(state_directory) as state,
        contextlib.closing(PortReservations()) as reservations,
    ):
        replica_ports = state.saved.replica_ports if settings.uses_etcd else {}
        allocate_port = create_loopback_allocator(plan, reservations, replica_ports, port)
        layout = build_layout(plan, lambda member_id: Endpoint(LOOPBACK_HOST), allocate_port)
        async with run_cluster(layout, state, settings) as cluster:
            published = await describe_cluster(cluster)
            state.publish_description(published)
            publish_pid = functools.partial(_publish_pid, cluster, published)
            services = asyncio.create_task(run_home_services(cluster, publish_pid))
            try:
                yield cluster, published
            finally:
                services.cancel()


def _publish_pid(
    cluster: Cluster, published: description.ClusterDescription, process: Process
) -> None:
    node = published.find_node(process.spec.member_id)
    if process.spec.role == "agent":
        node.pid = process.pid
    elif process.spec.role == "watchdog":
        node.watchdog_pid = process.pid
    cluster.state.publish_description(published)


async def describe_cluster(cluster: Cluster) -> description.ClusterDescription:
    """Describe a ready cluster in which no home is packed."""
    metros = cluster.layout.metros
    routers = [
        description.RouterDescription(
            id=router.router_id,
            metro=name,
            url=router.url,
            admin_url=router.admin_url,
            link_address=router.link_address,
            enrolment_address=router.enrolment_address,
            pid=_list_pids(cluster, router.router_id, "router")[0],
        )
        for name, metro in metros.items()
        for router in metro.routers
    ]
    replicas = [
        description.ReplicaDescription(
            id=status.name,
            metro=name,
            pid=status.etcd_pid,
            supervisor_pid=_list_pids(cluster, status.name, "journal")[0],
            data_dir=str(cluster.state.get_data_directory(status.name)),
        )
        for name in (metros if cluster.settings.uses_etcd else ())
        for status in await wait_for_journal(cluster.build_journal_config(name))
        if status.etcd_pid
    ]
    homes = cluster.layout.homes.values()
    configs = [cluster.configs.build_node_config(home, is_packed=False) for home in homes]
    model = next((e.model for config in configs for e in config.engines if e.is_managed), MODEL)
    nodes = [await _describe_node(cluster, home) for home in homes]
    api_keys, admin_token = list(cluster.configs.api_keys), cluster.state.saved.admin_token
    admin_keys = cluster.state.saved.tenant_admin_keys[: len(api_keys)]
    return description.ClusterDescription(
        model, api_keys, routers, replicas, nodes, admin_token, admin_keys
    )


async def _describe_node(cluster: Cluster, layout: HomeLayout) -> description.NodeDescription:
    home = layout.home
    config = cluster.configs.build_node_config(layout, is_packed=False)
    if any(engine.is_managed for engine in config.engines):
        engines = await wait_for_managed_engines(config)
    else:
        engine_pids = _list_pids(cluster, home.node_id, "engine")
        engines = [(pid, gpu.slots) for pid, gpu in zip(engine_pids, home.gpus, strict=True)]
    return description.NodeDescription(
        id=home.node_id,
        metro=home.metro,
        pid=_list_pids(cluster, home.node_id, "agent")[0],
        watchdog_pid=next(iter(_list_pids(cluster, home.node_id, "watchdog")), None),
        panel_url=get_home_panel_url(layout),
        full_draw_watts=home.full_draw_watts,
        engines=[
            description.EngineDescription(f"http://{address}", *engine)
            for address, engine in zip(layout.engine_addresses, engines, strict=True)
        ],
    )


def _list_pids(cluster: Cluster, member_id: str, role: ProcessRole) -> list[int]:
    return [process.pid for process in cluster.table.select_processes(member_id, role)]
