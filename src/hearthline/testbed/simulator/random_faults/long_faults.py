"""Faults that outlast the system's timers, or that erase what a process knew."""

import asyncio
import logging
import random
from collections import Counter

from hearthline.testbed.history import FaultRecord, ProcessAction, TargetRole
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.random_faults.generator import DURATION_S
from hearthline.testbed.simulator.scheduler import ProcessState, Program

_LONG_DURATIONS_S = (20.0, 180.0, 180.0, 700.0)
"""Each is just above a group of timers: of attempts, of outcomes and claims, and of copies."""
_LONG_FAULT_SHARE = 0.25
_logger = logging.getLogger(__name__)


class LongFaults:
    """Acts as `InternalFaults` does, with draws of its own."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.records: list[FaultRecord] = []
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._rng: random.Random = cluster.scheduler.create_rng("long faults")

    async def run(self) -> None:
        rng = self._rng
        faults = [self._restart_agent_and_owner] * rng.randint(0, 2)
        if rng.random() < _LONG_FAULT_SHARE:
            faults += rng.choices(
                (self._hold_writes, self._pause_router, self._stop_object_store), (2, 1, 1)
            )

        async def run_fault(index: int) -> None:
            await asyncio.sleep(rng.uniform(0, DURATION_S))
            self.counts[name := faults[index].__name__.lstrip("_")] += 1
            _logger.info(name)
            await faults[index]()

        await asyncio.gather(*map(run_fault, range(len(faults))))

    async def _hold_writes(self) -> None:
        """Apply a second copy of each write of a few seconds much later, as a hung replica does."""
        journal = self._rng.choice(list(self._cluster.journals.values()))
        with journal.hold_copies():
            await asyncio.sleep(self._rng.uniform(0, 3))
        await asyncio.sleep(self._rng.choice(_LONG_DURATIONS_S))
        self._rng.shuffle(journal.held_copies)
        journal.release_copies()

    async def _pause_router(self) -> None:
        process = self._rng.choice(list(self._cluster.routers.values())).process
        if process.state is ProcessState.RUNNING:
            process.pause()
            self._record_fault("pause", "router", process.name)
            await asyncio.sleep(self._rng.choice(_LONG_DURATIONS_S))
            if not process.has_exited:
                process.resume()
                self._record_fault("resume", "router", process.name)

    async def _stop_object_store(self) -> None:
        self._cluster.object_service.state = ProcessState.DEAD
        await asyncio.sleep(self._rng.choice(_LONG_DURATIONS_S))
        self._cluster.object_service.state = ProcessState.RUNNING

    async def _restart_agent_and_owner(self) -> None:
        """Have a router adopt an attempt that its home no longer knows."""
        cluster = self._cluster
        attempts = [
            (simulated, cluster.agents[node_id])
            for simulated in cluster.routers.values()
            for request in simulated.router.requests.by_id.values()
            if (node_id := request.state.record.node_id)
        ]
        if attempts:
            router, agent = self._rng.choice(attempts)
            await asyncio.gather(self._restart("router", router), self._restart("agent", agent))

    async def _restart(self, role: TargetRole, program: Program) -> None:
        if (process := program.process).state is not ProcessState.RUNNING:
            return
        program.kill()
        self._record_fault("kill", role, process.name)
        await asyncio.sleep(self._rng.uniform(0, 1))
        if program.process is process:
            program.start()
            self._record_fault("restart", role, process.name)

    def _record_fault(self, action: ProcessAction, role: TargetRole, target_id: str) -> None:
        now = self._cluster.runtime.get_wall_time()
        self.records.append(FaultRecord(action, role, target_id, now, now))
