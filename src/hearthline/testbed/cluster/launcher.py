"""Starts and stops the processes of a layout on this machine."""

import asyncio
import contextlib
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence

from hearthline.config import ConfigError
from hearthline.node.pauses import read_pause_reason
from hearthline.node.watchdog.enforcer import LOAD_TIMEOUT_S
from hearthline.replica.config import SupervisorConfig
from hearthline.testbed.cluster import readiness
from hearthline.testbed.cluster.configs import ConfigBuilder
from hearthline.testbed.cluster.deployment import Deployment
from hearthline.testbed.cluster.entry_points import PRELOADED_MODULES
from hearthline.testbed.cluster.fork_server import ForkServer
from hearthline.testbed.cluster.layout import Layout
from hearthline.testbed.cluster.load_balancers import prepare_load_balancer
from hearthline.testbed.cluster.managed_engines import wait_for_managed_engines
from hearthline.testbed.cluster.object_store import prepare_server
from hearthline.testbed.cluster.ports import PortReservations
from hearthline.testbed.cluster.processes import ProcessRole, ProcessSpec, ProcessTable
from hearthline.testbed.cluster.registry_updates import (
    add_admin_keys,
    check_forwarding_metros,
    update_catalogue,
)
from hearthline.testbed.cluster.settings import ClusterSettings
from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.peers.proxies import wait_until_proxy_ready

_START_TIMEOUT_S = 60.0
_START_TIMEOUT_PER_PROCESS_S = 0.2
_START_TIMEOUT_PER_LINK_S = 0.003
_STOP_TIMEOUT_S = 2.0
_REAP_INTERVAL_S = 0.1
# Routers hand their requests over while the journal is still up.
_STOP_ORDER: tuple[tuple[ProcessRole, ...], ...] = (
    ("router", "agent", "watchdog", "updater"),
    ("engine", "panel", "journal", "standby", "load_balancer", "object_store"),
)


class Cluster:
    """The processes of `specs`, which may be any subset of a layout's."""

    def __init__(
        self, configs: ConfigBuilder, specs: Sequence[ProcessSpec], table: ProcessTable
    ) -> None:
        self.configs = configs
        self.layout = configs.layout
        self.state = configs.state
        self.settings = configs.settings
        self.specs = specs
        self.table = table
        self.load_balancers: dict[str, ProcessSpec] = {}
        """Each metro's load balancer."""

    def build_journal_config(self, metro_name: str) -> SupervisorConfig:
        """Return a configuration with which to reach all replicas of a metro."""
        metro = self.layout.metros[metro_name]
        return self.configs.build_replica_config(metro, metro.replicas[0])

    async def start(self, *, waits_for_journals: bool) -> None:
        """Start every process, or raise `ConfigError` with the cause."""
        # Agents start last: one that finds no router waits before it dials again, and the
        # handshakes of many can starve the journal's first election.
        clients = [spec for spec in self.specs if spec.role in ("agent", "watchdog")]
        servers = [spec for spec in self.specs if spec.role not in ("agent", "watchdog")]
        await self._start_servers(servers)
        if waits_for_journals:
            await self._supervise_wait("journal replicas", self._wait_for_journals())
        await self._start_processes(clients)

    async def wait_until_ready(self) -> None:
        """Wait until every replica votes and every router knows its homes."""
        await self._supervise_wait("journal replicas", self._wait_for_journals())
        await self._supervise_wait("engines", self._wait_for_managed_engines(), LOAD_TIMEOUT_S)
        await self._supervise_wait("routers", self._wait_for_routers())

    async def start_load_balancers(self, reservations: PortReservations) -> None:
        """Start one for each metro at which requests enter."""
        self.load_balancers = {
            name: prepare_load_balancer(self.state, metro, reservations.reserve_free_port())
            for name, metro in self.layout.metros.items()
            if self.layout.plan.scenario.has_traffic(name)
        }
        await self._start_servers(list(self.load_balancers.values()))

    async def stop(self) -> None:
        """Ask each process to stop, and wait for a bounded time."""
        for roles in _STOP_ORDER:
            processes = [process for process in self.table.processes if process.spec.role in roles]
            for process in processes:
                process.send_signal(signal.SIGINT)
                process.send_signal(signal.SIGCONT)
            await self.table.wait_for_exits(processes, _STOP_TIMEOUT_S)

    async def watch_exits(self) -> AsyncIterator[str]:
        """Yield a message for each process that ends unexpectedly."""
        while True:
            await asyncio.sleep(_REAP_INTERVAL_S)
            self.table.reap_processes()
            while self.table.unexpected_exits:
                yield self.table.unexpected_exits.pop(0).describe_exit()

    async def _start_servers(self, specs: Sequence[ProcessSpec]) -> None:
        await self._start_processes(specs)
        addresses = [address for spec in specs for address in spec.listen_addresses]
        await self._supervise_wait("listeners", readiness.wait_for_listeners(addresses))

    async def _start_processes(self, specs: Iterable[ProcessSpec]) -> None:
        for spec in specs:
            self.table.start_process(spec)
            await asyncio.sleep(0)  # Lets a stop signal interrupt a long start.

    async def _wait_for_journals(self) -> None:
        metro_names = self.layout.metros if self.settings.uses_etcd else ()
        configs = map(self.build_journal_config, metro_names)
        await asyncio.gather(*map(readiness.wait_for_journal, configs))

    async def _wait_for_managed_engines(self) -> None:
        for home in self.layout.homes.values():
            config = self.configs.build_node_config(home, is_packed=False)
            if any(engine.is_managed for engine in config.engines):
                await wait_for_managed_engines(config)

    def _find_paused_homes(self) -> set[str]:
        homes = self.layout.homes.values()
        configs = (self.configs.build_node_config(home, is_packed=False) for home in homes)
        return {config.node_id for config in configs if read_pause_reason(config, time.time())}

    async def _wait_for_routers(self) -> None:
        for metro in self.layout.metros.values():
            if not self.settings.uses_proxies:
                await readiness.wait_for_routers(
                    metro, self.configs.state, self._find_paused_homes()
                )
                continue
            for router in metro.routers:
                config = self.configs.build_proxy_config(metro, router)
                await wait_until_proxy_ready(self.settings.policy, config)

    async def _supervise_wait(
        self, subject: str, wait: Awaitable[None], timeout_s: float = _START_TIMEOUT_S
    ) -> None:
        """Await `wait`, unless a process ends or the start timeout passes first."""
        loop, task = asyncio.get_running_loop(), asyncio.ensure_future(wait)
        timeout_s += _START_TIMEOUT_PER_PROCESS_S * len(self.specs)
        router_count = sum(spec.role == "router" for spec in self.specs)
        timeout_s += _START_TIMEOUT_PER_LINK_S * router_count * len(self.layout.homes)
        deadline = loop.time() + timeout_s
        try:
            while not task.done():
                await asyncio.wait([task], timeout=_REAP_INTERVAL_S)
                self.table.reap_processes()
                if self.table.unexpected_exits:
                    process = self.table.unexpected_exits[0]
                    raise ConfigError(f"{process.describe_exit()}:\n{process.read_log_tail()}")
                if loop.time() > deadline:
                    raise ConfigError(
                        f"the {subject} are not ready after {timeout_s:.0f} s; "
                        f"see the logs in {self.state.path}"
                    )
            task.result()
        finally:
            task.cancel()


@contextlib.asynccontextmanager
async def run_cluster(
    layout: Layout, state: StateDirectory, settings: ClusterSettings
) -> AsyncIterator[Cluster]:
    """Run every member of `layout` while the context is open. It opens once they all serve."""
    metros = layout.metros
    state.check_replica_counts(
        {name: len(metro.replicas) * settings.uses_etcd for name, metro in metros.items()}
    )
    check_forwarding_metros(state, layout.plan.forwarding_weights)

    def prepare_all(deployment: Deployment) -> Iterable[ProcessSpec]:
        if layout.object_store:
            yield prepare_server(state, layout.object_store)
        for metro in metros.values():
            yield from deployment.prepare_metro(metro)

    async with run_processes(
        layout, state, settings, prepare_all, waits_for_journals=True
    ) as cluster:
        await cluster.wait_until_ready()
        if not settings.uses_proxies:
            await update_catalogue(cluster.configs)
        if settings.has_accounts:
            await add_admin_keys(cluster.configs)
        state.finish_bootstrap()
        yield cluster


@contextlib.asynccontextmanager
async def run_processes(
    layout: Layout,
    state: StateDirectory,
    settings: ClusterSettings,
    prepare_specs: Callable[[Deployment], Iterable[ProcessSpec]],
    *,
    waits_for_journals: bool = False,
) -> AsyncIterator[Cluster]:
    """Run the processes that `prepare_specs` selects. None of them outlives the context."""
    modules = list(PRELOADED_MODULES)
    if settings.forks_servers:
        modules += ["hearthline.cli.router", "hearthline.cli.journal"]
    fork_server = ForkServer(modules, state.lock_descriptor, state.description_path)
    with contextlib.closing(fork_server):
        api_keys = state.ensure_api_keys(settings.tenant_count)
        configs = ConfigBuilder(layout, state, settings, api_keys)
        specs = list(prepare_specs(Deployment(configs)))
        state.save_state()
        cluster = Cluster(configs, specs, ProcessTable(fork_server))
        try:
            await cluster.start(waits_for_journals=waits_for_journals)
            yield cluster
        finally:
            await cluster.stop()
