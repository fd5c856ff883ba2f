"""Faults that a scenario file cannot express."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.registry.changes import SetRouting
from hearthline.registry.routing import Routing
from hearthline.registry.state import Registry, RegistryError
from hearthline.store import keys
from hearthline.store.interface import Result, StoreUnavailableError, Transaction
from hearthline.testbed.history import FaultRecord, ProcessAction
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.credentials import ROOT_SIGNING_KEY
from hearthline.testbed.simulator.network import cut_routes
from hearthline.testbed.simulator.random_faults import claim_faults
from hearthline.testbed.simulator.random_faults.generator import DURATION_S, draw_duration_s
from hearthline.testbed.simulator.scheduler import Process, ProcessState

_DRAIN_POLL_INTERVAL_S = 0.1
_WRITE_TIMEOUT_S = 3.0
_CLOCK_STEPS_S = (10, 3 * 3600, 48 * 3600)
_logger = logging.getLogger(__name__)


class InternalFaults:
    """Injects random faults into a simulated cluster.

    Each fault ends by itself. `records` holds those that the history checker knows.
    """

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.records: list[FaultRecord] = []
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._rng = cluster.scheduler.create_rng("disturbances")
        self._quotas = {
            journal: journal.database.quota_bytes for journal in cluster.journals.values()
        }

    async def run(self) -> None:
        faults = (
            self._drain_router,
            self._interrupt_router,
            self._reset_link,
            self._degrade_store,
            self._fill_store,
            self._silence_panel,
            self._crash_engine,
            self._ignore_cancels,
            self._cut_routes,
            self._step_clock,
        )
        enabled = self._rng.sample(faults, self._rng.randint(1, 4))
        chosen = self._rng.choices(enabled, k=self._rng.randint(0, 8))
        chosen += [self._change_weights] * 3 * self._cluster.plan.scenario.forwarding
        archive_faults = (
            self._degrade_object_store,
            self._stop_object_store,
            self._interrupt_archiver,
        )
        chosen += self._rng.choices(archive_faults, k=self._rng.randint(0, 3))
        chosen += self._rng.choices(
            (self._forget_votes, self._archive_claims), k=self._rng.randint(0, 3)
        )
        await asyncio.gather(*map(self._run_fault, chosen))

    async def _run_fault(self, fault: Callable[[float], Coroutine[Any, Any, None]]) -> None:
        await asyncio.sleep(self._rng.uniform(0, DURATION_S))
        name, duration_s = fault.__name__.lstrip("_"), draw_duration_s(self._rng)
        self.counts[name] += 1
        _logger.info("%s for %.3f s", name, duration_s)
        await fault(duration_s)

    async def _change_weights(self, duration_s: float) -> None:
        """Append a new table to the registry's log."""
        metros = list(self._cluster.plan.metros)
        weights = dict(
            zip(metros, self._rng.sample((0.0, 1.0, 3.0, 1.0), len(metros)), strict=True)
        )
        simulated = self._rng.choice(list(self._cluster.routers.values()))

        def build_changes(registry: Registry) -> list[SetRouting]:
            version = registry.routing.version + 1 if registry.routing else 1
            return [SetRouting(Routing(version, weights))]

        async def append_table() -> None:
            with contextlib.suppress(
                StoreUnavailableError, ObjectStoreUnavailableError, RegistryError
            ):
                (registry := simulated.router.registry).check_loaded()
                await registry.log.append_changes(ROOT_SIGNING_KEY, build_changes)

        if simulated.process.state is ProcessState.RUNNING:
            simulated.process.start_task(append_table())

    async def _forget_votes(self, duration_s: float) -> None:
        claim_faults.forget_votes(self._cluster, self._rng)

    async def _archive_claims(self, duration_s: float) -> None:
        await claim_faults.archive_claims(self._cluster, self._rng)

    async def _drain_router(self, duration_s: float) -> None:
        router = self._rng.choice(list(self._cluster.routers.values()))
        process = router.process
        if process.state is not ProcessState.RUNNING:
            return
        router.drain()
        while not process.has_exited:
            await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)
        if router.process is process:
            await self._restart_router(process, duration_s)

    async def _interrupt_router(self, duration_s: float) -> None:
        """Stop a router between a write and its answer, which a random time would rarely hit."""
        journal = self._rng.choice(list(self._quotas))
        prefix = self._rng.choice((keys.RECORD, keys.OUTCOME))
        senders: asyncio.Queue[Process] = asyncio.Queue()

        def observe_write(sender: Process, transaction: Transaction, result: Result) -> None:
            if any(key.startswith(prefix) for key, _ in transaction.puts):
                senders.put_nowait(sender)

        journal.observers.append(observe_write)
        await self._stop_sender(
            senders, lambda: journal.observers.remove(observe_write), duration_s
        )

    async def _interrupt_archiver(self, duration_s: float) -> None:
        """Stop a router at a write to the object store. Paused, it wakes beside its successor."""
        senders: asyncio.Queue[Process] = asyncio.Queue()
        observers = self._cluster.object_service.observers
        prefix = self._rng.choice(("log/", "outcomes/", "index/", "eras"))

        def observe_write(sender: Process, operation: str, path: str) -> None:
            if operation == "write" and path.startswith(prefix):
                senders.put_nowait(sender)

        observers.append(observe_write)
        await self._stop_sender(senders, lambda: observers.remove(observe_write), duration_s)

    async def _stop_sender(
        self, senders: asyncio.Queue[Process], stop_observing: Callable[[], None], duration_s: float
    ) -> None:
        try:
            async with asyncio.timeout(_WRITE_TIMEOUT_S):
                process = await senders.get()
        except TimeoutError:
            return
        finally:
            stop_observing()
        if process.state is not ProcessState.RUNNING:
            return
        if self._rng.random() < 0.5:
            process.kill()
            await self._restart_router(process, duration_s)
            return
        process.pause()
        self._record_fault("pause", process.name)
        await asyncio.sleep(duration_s)
        if not process.has_exited:
            process.resume()
            self._record_fault("resume", process.name)

    async def _restart_router(self, process: Process, delay_s: float) -> None:
        self._record_fault("kill", process.name)
        await asyncio.sleep(delay_s)
        router = self._cluster.routers[process.name]
        if router.process is process:
            router.start()
            self._record_fault("restart", process.name)

    async def _reset_link(self, duration_s: float) -> None:
        router = self._rng.choice(list(self._cluster.routers.values()))
        for link in list(router.network.links):
            if self._rng.random() < 0.5:
                link.reset()

    async def _cut_routes(self, duration_s: float) -> None:
        """Cut a router off from some routers and homes, but not from its journal or clients."""
        cluster = self._cluster
        router_id = self._rng.choice(list(cluster.routers))
        names = [name for name in (*cluster.routers, *cluster.homes) if name != router_id]
        names = self._rng.sample(names, self._rng.randint(1, len(names)))
        _logger.info("routes between %s and %s are cut", router_id, names)
        with cut_routes(cluster.hosts[router_id], [cluster.hosts[name] for name in names]):
            await asyncio.sleep(duration_s)

    async def _step_clock(self, duration_s: float) -> None:
        router = self._rng.choice(list(self._cluster.routers.values()))
        step_s = self._rng.choice(_CLOCK_STEPS_S) * self._rng.uniform(-1, 1)
        router.clock_offset_s += step_s
        await asyncio.sleep(duration_s)
        router.clock_offset_s -= step_s

    async def _degrade_store(self, duration_s: float) -> None:
        journal = self._rng.choice(list(self._quotas))
        journal.fault_probability = self._rng.choice((0.05, 0.3, 0.8))
        await asyncio.sleep(duration_s)
        journal.fault_probability = 0.0

    async def _degrade_object_store(self, duration_s: float) -> None:
        self._cluster.object_service.fault_probability = self._rng.choice((0.05, 0.3, 0.8))
        await asyncio.sleep(duration_s)
        self._cluster.object_service.fault_probability = 0.0

    async def _stop_object_store(self, duration_s: float) -> None:
        service = self._cluster.object_service
        service.state = self._rng.choice((ProcessState.DEAD, ProcessState.PAUSED))
        await asyncio.sleep(duration_s)
        service.state = ProcessState.RUNNING

    async def _fill_store(self, duration_s: float) -> None:
        journal = self._rng.choice(list(self._quotas))
        used_bytes = journal.database.get_status().used_bytes
        journal.database.quota_bytes = int(used_bytes * self._rng.uniform(0.5, 1.5))
        journal.database.is_quota_hard = True
        await asyncio.sleep(duration_s)
        journal.database.quota_bytes = self._quotas[journal]
        journal.database.is_quota_hard = False

    async def _silence_panel(self, duration_s: float) -> None:
        panel = self._rng.choice(list(self._cluster.homes.values())).panel
        panel.set_silent(True)
        await asyncio.sleep(duration_s)
        panel.set_silent(False)

    async def _crash_engine(self, duration_s: float) -> None:
        engine = self._rng.choice(self._rng.choice(list(self._cluster.homes.values())).engines)
        engine.kill()
        await asyncio.sleep(duration_s)
        if engine.process.has_exited:
            engine.start()

    async def _ignore_cancels(self, duration_s: float) -> None:
        engine = self._rng.choice(self._rng.choice(list(self._cluster.homes.values())).engines)
        engine.config = msgspec.structs.replace(engine.config, ignore_cancels=True)
        await asyncio.sleep(DURATION_S)
        engine.config = msgspec.structs.replace(engine.config, ignore_cancels=False)

    def _record_fault(self, action: ProcessAction, router_id: str) -> None:
        _logger.info("%s router %s", action, router_id)
        now = self._cluster.runtime.get_wall_time()
        self.records.append(FaultRecord(action, "router", router_id, now, now))
