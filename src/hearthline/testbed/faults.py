"""Runs a plan's faults against a real or simulated cluster, and logs what was done.

Faults that overlap on one target compose: the lowest budget and the worst link apply, a kill
outranks a drain and a drain a pause, and the target recovers only when its last fault is undone.
"""

import asyncio
import dataclasses
from collections import defaultdict
from collections.abc import Callable
from typing import Literal, Protocol, TypeAlias

from hearthline.testbed.history import (
    DiskAction,
    FaultRecord,
    LinkAction,
    PanelAction,
    ProcessAction,
    TargetRole,
)
from hearthline.testbed.plan import Fault, LinkState, Plan
from hearthline.testbed.scenario import LINK_EVENT_ACTIONS, Event, RestartDisk

_ProcessState: TypeAlias = Literal["running", "paused", "draining", "killed"]


class FaultInjector(Protocol):
    """The operations of a cluster. Calls for different targets may run concurrently.

    The role `node` is a home's agent, watchdog and engines, and `agent` is the agent alone. An
    operation on `node` must tolerate an agent that is already dead or paused.
    """

    async def find_leader(self, metro: str) -> str:
        """Return the ID of the journal leader, or of any replica if there is no leader."""

    async def set_budget(self, node_id: str, budget_watts: float) -> None: ...

    async def announce_budget(self, node_id: str, budget_watts: float, delay_s: float) -> None: ...

    async def set_panel_silent(self, node_id: str, is_silent: bool) -> None: ...

    async def set_link(self, target_id: str, link: LinkState) -> None:
        """Replace the link of a home, router or replica."""

    async def set_fsync_delay(self, replica_id: str, delay_s: float) -> None: ...

    async def kill(self, role: TargetRole, target_id: str) -> None: ...

    async def restart(self, role: TargetRole, target_id: str, disk: RestartDisk) -> None:
        """Start a killed or draining target anew, without waiting for it to become ready."""

    async def drain(self, role: TargetRole, target_id: str) -> None:
        """Send SIGTERM to a router or a replica's supervisor, without waiting for it to exit."""

    async def pause(self, role: TargetRole, target_id: str) -> None: ...

    async def resume(self, role: TargetRole, target_id: str) -> None: ...

    async def save_disk(self, role: TargetRole, target_id: str) -> None:
        """Copy the target's disk, if it has one, for a later restart with the disk `old`."""


class FaultRunner:
    """Applies and undoes each fault of a plan at its time.

    `records` grows while `run` runs, and stays valid if `run` is cancelled.
    """

    def __init__(
        self,
        plan: Plan,
        injector: FaultInjector,
        get_wall_time: Callable[[], float],
        on_record: Callable[[FaultRecord], object] = lambda record: None,
    ) -> None:
        self.records: list[FaultRecord] = []
        self._plan = plan
        self._injector = injector
        self._get_wall_time = get_wall_time
        self._on_record = on_record
        self._active_events: defaultdict[str, list[Event]] = defaultdict(list)
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._states: dict[tuple[TargetRole, str], _ProcessState] = {}
        self._restart_disks: dict[str, RestartDisk] = {}
        self._due_tasks: list[asyncio.Task[None]] = []

    async def run(self, started_at: float) -> None:
        """Apply and undo every fault. `started_at` is the wall time of the scenario's second 0."""
        async with asyncio.TaskGroup() as group:
            for fault in self._plan.faults:
                task = group.create_task(self._run_fault(fault, started_at))
                if (fault.end_s or fault.start_s) <= self._plan.scenario.duration_s:
                    self._due_tasks.append(task)

    async def wait_for_due_faults(self) -> None:
        """Wait for the faults planned to end within `duration_s`, which a slow machine delays."""
        await asyncio.gather(*self._due_tasks)

    async def _run_fault(self, fault: Fault, started_at: float) -> None:
        event, role = fault.event, fault.role
        if event.restart_disk == "old":
            await self._sleep_until(started_at + fault.start_s / 2)
            replica_ids = self._plan.metros[fault.metro].replica_ids
            for candidate_id in [fault.target_id] if fault.target_id else replica_ids:
                async with self._locks[candidate_id]:
                    await self._injector.save_disk(role, candidate_id)
        if event.announce_s and fault.target_id:
            await self._sleep_until(started_at + fault.start_s - event.announce_s)
            full_watts = self._plan.homes[fault.target_id].full_draw_watts
            budget_watts = (event.budget_fraction or 0.0) * full_watts
            delay_s = min(event.announce_s, fault.start_s)
            await self._injector.announce_budget(fault.target_id, budget_watts, delay_s)
        await self._sleep_until(started_at + fault.start_s)
        target_id = fault.target_id or await self._injector.find_leader(fault.metro)
        async with self._locks[target_id]:
            self._active_events[target_id].append(event)
            if event.restart_disk in ("empty", "old"):
                self._restart_disks[target_id] = event.restart_disk
            await self._reconcile(event, role, target_id)
        if fault.end_s is not None:
            await self._sleep_until(started_at + fault.end_s)
            async with self._locks[target_id]:
                self._active_events[target_id].remove(event)
                await self._reconcile(event, role, target_id)

    def _add_record(self, record: FaultRecord) -> None:
        self.records.append(record)
        self._on_record(record)

    async def _sleep_until(self, wall_time: float) -> None:
        await asyncio.sleep(max(0.0, wall_time - self._get_wall_time()))

    async def _reconcile(self, event: Event, role: TargetRole, target_id: str) -> None:
        """Bring the aspect of the target that `event` affects in line with its active events."""
        if event.action == "reclaim":
            await self._reconcile_budget(target_id)
        elif event.action == "silence_panel":
            await self._reconcile_silence(target_id)
        elif event.action == "slow_disk":
            await self._reconcile_disk(target_id)
        elif event.action in LINK_EVENT_ACTIONS:
            await self._reconcile_link(role, target_id)
        elif role in ("node", "agent"):
            await self._reconcile_process("node", target_id)
            await self._reconcile_process("agent", target_id)
        else:
            await self._reconcile_process(role, target_id)

    async def _reconcile_budget(self, node_id: str) -> None:
        reclaims = (event for event in self._active_events[node_id] if event.action == "reclaim")
        fraction = min((event.budget_fraction or 0.0 for event in reclaims), default=1.0)
        started_at = self._get_wall_time()
        budget_watts = fraction * self._plan.homes[node_id].full_draw_watts
        await self._injector.set_budget(node_id, budget_watts)
        self._add_record(
            FaultRecord("set_budget", "node", node_id, started_at, self._get_wall_time())
        )

    async def _reconcile_silence(self, node_id: str) -> None:
        is_silent = any(event.action == "silence_panel" for event in self._active_events[node_id])
        started_at = self._get_wall_time()
        await self._injector.set_panel_silent(node_id, is_silent)
        action: PanelAction = "silence_panel" if is_silent else "restore_panel"
        self._add_record(FaultRecord(action, "node", node_id, started_at, self._get_wall_time()))

    async def _reconcile_disk(self, replica_id: str) -> None:
        delay_ms = max((each.fsync_ms or 0 for each in self._active_events[replica_id]), default=0)
        started_at = self._get_wall_time()
        await self._injector.set_fsync_delay(replica_id, delay_ms / 1000)
        action: DiskAction = "slow_disk" if delay_ms else "restore_disk_speed"
        self._add_record(
            FaultRecord(action, "journal", replica_id, started_at, self._get_wall_time())
        )

    async def _reconcile_link(self, role: TargetRole, target_id: str) -> None:
        home = self._plan.homes.get(target_id)
        link = home.link if home else LinkState()
        events = self._active_events[target_id]
        degradations = [
            self._degrade_link(link, event) for event in events if event.action == "degrade_link"
        ]
        link = dataclasses.replace(
            link,
            rtt_ms=max((degraded.rtt_ms for degraded in degradations), default=link.rtt_ms),
            loss=max((degraded.loss for degraded in degradations), default=link.loss),
            is_partitioned=any(event.action == "partition" for event in events),
        )
        started_at = self._get_wall_time()
        await self._injector.set_link(target_id, link)
        action: LinkAction = "degrade_link" if degradations else "heal_link"
        if link.is_partitioned or link.loss == 1:
            action = "partition"
        self._add_record(FaultRecord(action, role, target_id, started_at, self._get_wall_time()))

    def _degrade_link(self, link: LinkState, event: Event) -> LinkState:
        if event.rtt_ms is None and event.loss is None:
            links = self._plan.scenario.links
            return LinkState(links.gray_rtt_ms, links.gray_loss)
        return LinkState(
            link.rtt_ms if event.rtt_ms is None else event.rtt_ms,
            link.loss if event.loss is None else event.loss,
        )

    async def _reconcile_process(self, role: TargetRole, target_id: str) -> None:
        actions = {
            event.action
            for event in self._active_events[target_id]
            if role != "node" or event.role == "node"
        }
        state = self._states.get((role, target_id), "running")
        if "kill" in actions:
            if state != "killed":
                await self._change_process("kill", role, target_id, "killed")
        elif "drain" in actions:
            if state in ("running", "paused"):
                await self._change_process("drain", role, target_id, "draining")
        elif "pause" in actions:
            if state == "running":
                await self._change_process("pause", role, target_id, "paused")
        elif state != "running":
            action: ProcessAction = "resume" if state == "paused" else "restart"
            await self._change_process(action, role, target_id, "running")

    async def _change_process(
        self, action: ProcessAction, role: TargetRole, target_id: str, state: _ProcessState
    ) -> None:
        started_at = self._get_wall_time()
        disk: RestartDisk = "intact"
        if action == "restart":
            disk = self._restart_disks.pop(target_id, disk)
            await self._injector.restart(role, target_id, disk)
        else:
            await getattr(self._injector, action)(role, target_id)
        finished_at = self._get_wall_time()
        self._add_record(FaultRecord(action, role, target_id, started_at, finished_at, disk))
        self._states[role, target_id] = state
        # An operation on a home includes its agent, but only a restart revives a dead one.
        is_agent_dead = self._states.get(("agent", target_id)) == "killed"
        if role == "node" and (action == "restart" or not is_agent_dead):
            self._states["agent", target_id] = state
