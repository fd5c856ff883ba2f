"""Every member of a plan in virtual time, and the faults that can be applied to them."""

import asyncio
import logging
import math
from collections.abc import Collection, Iterable

from hearthline.config import ConfigError
from hearthline.journal.generation import encode_generation
from hearthline.node.config import NodeConfig
from hearthline.store.interface import Transaction
from hearthline.testbed.history import FaultRecord, History, RequestRecord, TargetRole
from hearthline.testbed.load.client import RetryingClient
from hearthline.testbed.peers.sparrow import PLACERS
from hearthline.testbed.plan import OBJECT_STORE_ID, LinkState, MetroPlan, Plan
from hearthline.testbed.scenario import RestartDisk
from hearthline.testbed.simulator.api import RouterTransport
from hearthline.testbed.simulator.configs import (
    SimulationSettings,
    build_node_config,
    build_router_config,
)
from hearthline.testbed.simulator.cpu import Cpu
from hearthline.testbed.simulator.home import SimulatedAgent, SimulatedHome
from hearthline.testbed.simulator.journal import Replica, SimulatedJournal
from hearthline.testbed.simulator.network import Fabric, Host
from hearthline.testbed.simulator.objects import SimulatedObjectService
from hearthline.testbed.simulator.router import SimulatedRouter
from hearthline.testbed.simulator.scheduler import ProcessState, Program, Scheduler
from hearthline.testbed.simulator.watchdog import EngineProbe, SimulatedWatchdog

STARTUP_S = 6.0
"""Enough for every home, a gray one too, to dial its routers and be measured by them."""

POLICIES = tuple(PLACERS)
_logger = logging.getLogger(__name__)


class SimulatedCluster:
    """Runs a plan's members in virtual time, and injects faults as a `faults.FaultInjector`."""

    def __init__(
        self, plan: Plan, settings: SimulationSettings, tenant_names: Collection[str] = ()
    ) -> None:
        """`tenant_names` get API keys, beside the scenario's tenants and its workload's."""
        if any(event.action == "slow_disk" for event in plan.scenario.events):
            raise ConfigError("the simulator has no disks, so 'slow_disk' needs `hearthline bench`")
        self.plan = plan
        self.scheduler = Scheduler(plan.scenario.seed)
        self.runtime = self.scheduler.main_process.runtime
        backbone_rtts_ms = plan.scenario.get_backbone_rtts_ms()
        self.fabric = Fabric(self.scheduler, backbone_rtts_ms, uses_codec=settings.is_exhaustive)
        self._site_rtts_s = {m.name: m.site_rtt_ms / 1000 for m in plan.scenario.metros}
        self.hosts: dict[str, Host] = {}
        self.homes: dict[str, SimulatedHome] = {}
        self.agents: dict[str, SimulatedAgent] = {}
        self.routers: dict[str, SimulatedRouter] = {}
        self.journals: dict[str, SimulatedJournal] = {}
        self.transport = RouterTransport(self.fabric, self.routers)
        self._settings = settings
        self._tenant_names = tenant_names
        self._replicas: dict[str, Replica] = {}
        self._programs: dict[tuple[TargetRole, str], list[Program]] = {}
        self.object_service = SimulatedObjectService(self.scheduler)
        self.hosts[OBJECT_STORE_ID] = self.object_service.host
        for metro in plan.metros.values():
            self._add_homes(metro)
            self._add_journal(metro)
            self._add_routers(metro)

    def create_client(self) -> RetryingClient:
        router_ids = {name: metro.router_ids for name, metro in self.plan.metros.items()}
        return RetryingClient(self.transport, router_ids, self.runtime)

    async def wait_until_ready(self) -> float:
        """Return the wall time at which load may start."""
        await asyncio.sleep(STARTUP_S)
        return self.runtime.get_wall_time()

    def collect_history(
        self, started_at: float, requests: Iterable[RequestRecord], faults: Iterable[FaultRecord]
    ) -> History:
        history = History(started_at, list(requests), faults=list(faults), is_simulated=True)
        for home in self.homes.values():
            history.budget_changes += home.panel.records
            for engine in home.engines:
                engine.close_intervals()
                history.engine_runs += engine.records
        return history

    async def find_leader(self, metro: str) -> str:
        leader = self.journals[metro].leader
        return leader.host.name if leader else self.plan.metros[metro].replica_ids[0]

    async def set_budget(self, node_id: str, budget_watts: float) -> None:
        _logger.info("budget of %s is %g W", node_id, budget_watts)
        self.homes[node_id].panel.set_budget(budget_watts)

    async def announce_budget(self, node_id: str, budget_watts: float, delay_s: float) -> None:
        self.homes[node_id].panel.announce_budget(budget_watts, delay_s)

    async def set_panel_silent(self, node_id: str, is_silent: bool) -> None:
        _logger.info("panel of %s is silent: %s", node_id, is_silent)
        self.homes[node_id].panel.set_silent(is_silent)

    async def set_link(self, target_id: str, link: LinkState) -> None:
        _logger.info("link of %s is %s", target_id, link)
        _configure_host(self.hosts[target_id], link)

    async def set_fsync_delay(self, replica_id: str, delay_s: float) -> None:
        raise NotImplementedError("the simulator has no disks")

    async def kill(self, role: TargetRole, target_id: str) -> None:
        self._set_service_state(role, target_id, ProcessState.DEAD)
        for program in self._select_programs("kill", role, target_id):
            program.kill()

    async def restart(self, role: TargetRole, target_id: str, disk: RestartDisk) -> None:
        self._set_service_state(role, target_id, ProcessState.RUNNING)
        if role == "journal":
            self._replicas[target_id].restart(has_intact_disk=disk == "intact")
        for program in self._select_programs("restart", role, target_id):
            program.kill()
            program.start()

    async def drain(self, role: TargetRole, target_id: str) -> None:
        self._set_service_state(role, target_id, ProcessState.DEAD)
        for program in self._select_programs("drain", role, target_id):
            program.resume()
            if isinstance(program, SimulatedRouter):
                program.drain()

    async def pause(self, role: TargetRole, target_id: str) -> None:
        self._set_service_state(role, target_id, ProcessState.PAUSED)
        for program in self._select_programs("pause", role, target_id):
            program.pause()

    async def resume(self, role: TargetRole, target_id: str) -> None:
        self._set_service_state(role, target_id, ProcessState.RUNNING)
        for program in self._select_programs("resume", role, target_id):
            program.resume()

    async def save_disk(self, role: TargetRole, target_id: str) -> None:
        """Do nothing, because the journal model treats an old disk like an empty one."""

    def _set_service_state(self, role: TargetRole, target_id: str, state: ProcessState) -> None:
        """Apply a fault to a member that is a model, and so has no program."""
        if role == "journal":
            self._replicas[target_id].state = state
        elif role == "object_store":
            self.object_service.state = state

    def _select_programs(self, action: str, role: TargetRole, target_id: str) -> list[Program]:
        _logger.info("%s %s %s", action, role, target_id)
        return self._programs.get((role, target_id), [])

    def _add_homes(self, metro: MetroPlan) -> None:
        # A watchdog has nothing to do in a home whose processes never fail.
        watched_ids = self.plan.list_signalled_ids()
        if self._settings.is_exhaustive:
            watched_ids.update(self.plan.homes)
        for planned in metro.homes:
            node_id = planned.node_id
            home = SimulatedHome(self.fabric, self.plan, planned, self._settings)
            self.homes[node_id], self.hosts[node_id] = home, home.host
            _configure_host(home.host, planned.link)
            self._programs["node", node_id] = [*home.engines]
            config = build_node_config(self.plan, planned, self._settings)
            self._add_agent(config, home, has_watchdog=node_id in watched_ids)

    def _add_agent(self, config: NodeConfig, home: SimulatedHome, *, has_watchdog: bool) -> None:
        node_id = config.node_id
        probes = [EngineProbe(engine) for engine in home.engines] if has_watchdog else None
        cpu = self._create_cpu(self._settings.agent_cpu_speed)
        agent = self.agents[node_id] = SimulatedAgent(self.fabric, config, home, probes, cpu)
        self._programs["agent", node_id] = [agent]
        self._programs["node", node_id].append(agent)
        if probes:
            watchdog = SimulatedWatchdog(self.scheduler, config, home.panel, probes, agent)
            self._programs["node", node_id].append(watchdog)

    def _create_cpu(self, speed: float | None) -> Cpu | None:
        return Cpu(self.scheduler, speed) if speed else None

    def _create_server_host(self, metro: MetroPlan, server_id: str) -> Host:
        site, site_rtt_s = metro.server_sites[server_id], self._site_rtts_s[metro.name]
        return Host(server_id, metro.name, site=site, site_rtt_s=site_rtt_s if site else 0.0)

    def _add_journal(self, metro: MetroPlan) -> None:
        hosts = [self._create_server_host(metro, replica_id) for replica_id in metro.replica_ids]
        journal = SimulatedJournal(self.scheduler, hosts, self.plan.scenario.journal.quota_bytes)
        generation = encode_generation(journal.database.cluster_id)  # The journal is not new.
        journal.database.apply_transaction(Transaction(puts=[generation]))
        self.journals[metro.name] = journal
        self._replicas |= journal.replicas
        self.hosts |= {host.name: host for host in hosts}

    def _add_routers(self, metro: MetroPlan) -> None:
        settings = self._settings
        for router_id in metro.router_ids:
            host = self.hosts[router_id] = self._create_server_host(metro, router_id)
            program = self.routers[router_id] = SimulatedRouter(
                build_router_config(self.plan, metro, router_id, settings, self._tenant_names),
                self.fabric,
                host,
                self.journals[metro.name],
                self.object_service,
                PLACERS[settings.policy],
                settings.max_clock_skew_s * self.runtime.rng.uniform(-1, 1),
                self._create_cpu(settings.router_cpu_speed),
            )
            self._programs["router", router_id] = [program]


def _configure_host(host: Host, link: LinkState) -> None:
    host.rtt_s = link.rtt_ms / 1000
    host.loss = link.loss
    host.uplink_bytes_per_s = link.uplink_mbit * 1e6 / 8 if link.uplink_mbit else math.inf
    host.is_partitioned = link.is_partitioned or link.loss == 1
