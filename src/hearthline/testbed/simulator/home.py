"""A home: its panel, its engines and the production agent."""

from collections.abc import Sequence

from hearthline.node.agent import Agent
from hearthline.node.config import NodeConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.interfaces import Panel
from hearthline.node.tracked_engine import TrackedEngine
from hearthline.protocol.link import Identity, Role
from hearthline.testbed.engine_configs import build_fake_engine_config
from hearthline.testbed.plan import Home, Plan
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.cpu import Cpu
from hearthline.testbed.simulator.engine import EngineClient, SimulatedEngine
from hearthline.testbed.simulator.network import Fabric, Host, SimulatedNetwork
from hearthline.testbed.simulator.panel import PanelClient, SimulatedPanel
from hearthline.testbed.simulator.scheduler import Process, Program
from hearthline.testbed.simulator.watchdog import EngineProbe, RelayedPanelClient

_SPARSE_POLL_INTERVAL_S = 1.0
_START_DELAY_RANGE_S = (0.2, 1.2)


class SimulatedHome:
    """The hardware of a home, which a proxy uses directly. It outlives its processes."""

    def __init__(
        self, fabric: Fabric, plan: Plan, home: Home, settings: SimulationSettings
    ) -> None:
        scheduler = fabric.scheduler
        self.host = Host(home.node_id, home.metro)
        self.gpus = home.gpus
        self.panel = SimulatedPanel(scheduler, home.node_id, home.full_draw_watts)
        self.engines = [
            SimulatedEngine(
                scheduler,
                home.node_id,
                index,
                build_fake_engine_config(plan.scenario, home, index),
                settings.token_interval_s,
            )
            for index in range(len(home.gpus))
        ]


class SimulatedAgent(Program):
    """One home's agent across restarts. The attributes below belong to its latest process."""

    network: SimulatedNetwork
    agent: Agent

    def __init__(
        self,
        fabric: Fabric,
        config: NodeConfig,
        home: SimulatedHome,
        probes: Sequence[EngineProbe] | None,
        cpu: Cpu | None = None,
    ) -> None:
        """`probes` are shared with the home's watchdog. Without them the agent polls sparsely."""
        self._fabric = fabric
        self._config = config
        self._home = home
        self._probes = probes
        self._cpu = cpu
        self.start()

    def start(self) -> None:
        config, home = self._config, self._home
        self.process = process = Process(self._fabric.scheduler, config.node_id, cpu=self._cpu)
        runtime = process.runtime
        identity = Identity(Role.NODE, config.node_id, config.metro)
        self.network = SimulatedNetwork(self._fabric, home.host, process, identity)
        clients = [EngineClient(engine, process) for engine in home.engines]
        if self._probes:
            panel: Panel = RelayedPanelClient(self._probes[0], process)
            engines = [
                TrackedEngine(client, probe.record, probe, runtime, needs_watchdog=True)
                for client, probe in zip(clients, self._probes, strict=True)
            ]
        else:
            panel = PanelClient(home.panel, process, _SPARSE_POLL_INTERVAL_S)
            engines = [
                TrackedEngine(client, EngineRecord(), None, runtime, needs_watchdog=False)
                for client in clients
            ]
        self.agent = Agent(config, runtime, self.network, panel, engines)
        process.call_later(runtime.rng.uniform(*_START_DELAY_RANGE_S), self.agent.start)
