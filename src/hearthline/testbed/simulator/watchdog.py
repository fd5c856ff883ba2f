"""The production watchdog in a simulated process."""

import asyncio
import signal
from collections.abc import Sequence
from functools import partial

from hearthline.node.config import NodeConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.interfaces import ConfirmationHandler
from hearthline.node.time_budget import POLL_INTERVAL_S
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.testbed.simulator.engine import SimulatedEngine
from hearthline.testbed.simulator.panel import PanelClient, SimulatedPanel
from hearthline.testbed.simulator.scheduler import Process, ProcessState, Program, Scheduler

_GAUGE_DELAY_S = 0.001


class EngineProbe:
    """What agent and watchdog see of an engine: its gauge, its process and their shared record."""

    def __init__(self, engine: SimulatedEngine) -> None:
        self.record = EngineRecord()
        self.relay_confirmation: ConfirmationHandler = lambda *_: None
        """Passes an answer of the panel to the agent. Only a home's first probe is used for it."""
        self._engine = engine

    def find_process_id(self) -> int | None:
        process = self._engine.process
        return None if process.has_exited else process.process_id

    def is_start_due(self) -> bool:
        return False

    def start_process(self) -> None:
        """Do nothing, because no simulated engine is managed."""

    def set_stop_deadline(self, stop_at: float) -> None:
        """Do nothing, because a simulated watchdog fails only together with its engines."""

    def is_stopped(self) -> bool:
        return self._engine.process.state is ProcessState.PAUSED

    def send_signal(self, number: signal.Signals) -> None:
        engine = self._engine
        actions = {signal.SIGSTOP: engine.pause, signal.SIGCONT: engine.resume}
        actions.get(number, engine.kill)()

    async def fetch_count(self, timeout_s: float) -> int:
        async with asyncio.timeout(timeout_s):
            await asyncio.sleep(_GAUGE_DELAY_S)
            while self._engine.process.state is ProcessState.PAUSED:
                await asyncio.sleep(timeout_s / 10)
        if self.find_process_id() is None:
            raise ConnectionRefusedError("the engine is not running")
        return len(self._engine.outputs)

    async def fetch_active_count(self, timeout_s: float) -> int | None:
        try:
            return await self.fetch_count(timeout_s)
        except OSError:
            return None


class RelayedPanelClient:
    """The `Panel` of an agent that has a watchdog."""

    def __init__(self, probe: EngineProbe, process: Process) -> None:
        self._probe = probe
        self._process = process

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        self._probe.relay_confirmation = partial(self._process.deliver, handle_confirmation)
        await asyncio.Future()


class SimulatedWatchdog(Program):
    def __init__(
        self,
        scheduler: Scheduler,
        config: NodeConfig,
        panel: SimulatedPanel,
        probes: Sequence[EngineProbe],
        agent: Program,
    ) -> None:
        self._scheduler = scheduler
        self._config = config
        self._panel = panel
        self._probes = probes
        self._agent = agent
        self.start()

    def start(self) -> None:
        self.process = process = Process(self._scheduler, f"{self._config.node_id}-watchdog")
        panel = PanelClient(self._panel, process, POLL_INTERVAL_S)
        enforcer = Enforcer(
            self._config, process.runtime, panel, self._probes, self._is_agent_alive
        )
        process.start_task(
            enforcer.run(lambda *answer: self._probes[0].relay_confirmation(*answer))
        )

    def _is_agent_alive(self) -> bool:
        return not self._agent.process.has_exited
