"""The watchdog's loop: suspend engines that overrun the lease, and discard their old work.

An engine goes RUNNING -> SUSPENDED when its work exceeds every unexpired lease, and stays there
until the newest lease covers that work. One that had already ignored a cancel is then killed
without running again. Any other goes -> DRAINING once all of its work is cancelled, and -> RUNNING
once the work is gone. It is killed if it keeps the work.
"""

import asyncio
import logging
import math
import signal
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from hearthline.node.config import NodeConfig
from hearthline.node.interfaces import Panel
from hearthline.node.power import PowerLease, compute_spare_watts, compute_work_watts
from hearthline.node.state_files import EngineRecord, Phase
from hearthline.node.time_budget import (
    GAUGE_TIMEOUT_S,
    LEASE_CHECK_INTERVAL_S,
    LEASE_DURATION_S,
    MIN_STOP_TIME_S,
    ORPHAN_TIMEOUT_S,
)
from hearthline.runtime import Runtime

DRAIN_TIMEOUT_S = ORPHAN_TIMEOUT_S + 0.5
"""Outlasts the work that a restarted agent only assumes, which is no reason to kill an engine."""

_FIRST_ANSWER_TIMEOUT_S = 0.5
_RISE_TIMEOUT_S = 0.5
_RISE_CHECK_INTERVAL_S = 0.02
_logger = logging.getLogger(__name__)


class WatchedEngine(Protocol):
    @property
    def record(self) -> EngineRecord: ...

    def find_process_id(self) -> int | None:
        """Return the ID of the engine's process, if it is alive and can be signalled."""

    def is_stopped(self) -> bool:
        """Return whether the process that was last found is stopped by a signal."""

    def send_signal(self, number: signal.Signals) -> None:
        """Signal the process that was last found, and its descendants."""

    async def fetch_active_count(self, timeout_s: float) -> int | None:
        """Return the engine's own count of running requests, if it gives one in time."""


class _Activity(NamedTuple):
    slot_count: int
    has_ignored_cancel: bool


class Enforcer:
    """`engines` are in the order of `config.engines`."""

    def __init__(
        self,
        config: NodeConfig,
        runtime: Runtime,
        panel: Panel,
        engines: Sequence[WatchedEngine],
        is_agent_alive: Callable[[], bool],
    ) -> None:
        self._config = config
        self._runtime = runtime
        self._panel = panel
        self._engines = engines
        self._is_agent_alive = is_agent_alive
        self._lease = PowerLease(LEASE_DURATION_S)
        self._has_answer = asyncio.Event()
        self._resumed_at = [runtime.get_time()] * len(engines)
        self._checked_watts = math.inf
        """The budget for running work at the start of the latest check."""

    async def run(self) -> None:
        """Enforce the lease until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._panel.watch_budget(self._handle_confirmation))
            try:
                await asyncio.wait_for(self._has_answer.wait(), _FIRST_ANSWER_TIMEOUT_S)
            except TimeoutError:
                _logger.warning("enforcing a budget of 0 W until the panel answers")
            while True:
                checked_at = self._runtime.get_time()
                due_at = min(
                    checked_at + LEASE_CHECK_INTERVAL_S, self._lease.get_next_expiry(checked_at)
                )
                await self._check_engines(checked_at)
                await asyncio.sleep(max(0.001, due_at - self._runtime.get_time()))

    def _handle_confirmation(self, budget_watts: float, asked_at: float) -> None:
        self._lease.confirm_budget(budget_watts, asked_at)
        self._has_answer.set()

    async def _check_engines(self, now: float) -> None:
        previous_watts = self._checked_watts
        self._checked_watts = self._lease.get_running_watts(now)
        slot_counts = [self._count_charged_slots(engine, now) for engine in self._engines]
        is_draining = any(engine.record.phase == Phase.DRAINING for engine in self._engines)
        if is_draining or not self._fits_running_lease(slot_counts):
            # The agent's counts are an upper bound, and stale if the agent is dead or paused.
            activities = await asyncio.gather(
                *map(self._measure_activity, self._engines, slot_counts)
            )
            slot_counts = [activity.slot_count for activity in activities]
            await self._wait_for_budget_rise(slot_counts, previous_watts)
            self._suspend_excess(slot_counts, activities)
        for index, engine in enumerate(self._engines):
            if engine.record.checked_at != now:
                continue  # Its process is gone, and the phase keeps the agent from using it.
            if engine.record.phase == Phase.SUSPENDED:
                if not engine.is_stopped():  # A SIGCONT to its process group has woken it.
                    self._change_phase(index, Phase.SUSPENDED, signal.SIGSTOP)
                self._try_end_suspension(index, slot_counts)
            elif engine.record.phase == Phase.DRAINING:
                self._check_drain(index, slot_counts[index])

    def _count_charged_slots(self, engine: WatchedEngine, now: float) -> int:
        record = engine.record
        process_id = engine.find_process_id()
        if process_id is None:
            return 0
        if process_id != record.process_id:
            record.process_id, record.phase = process_id, Phase.RUNNING
        record.checked_at = now
        return 0 if record.phase == Phase.SUSPENDED else record.charged_count

    async def _measure_activity(self, engine: WatchedEngine, charged_count: int) -> _Activity:
        if not charged_count:
            return _Activity(0, has_ignored_cancel=False)
        record, asked_at = engine.record, self._runtime.get_time()
        is_agent_alive = self._is_agent_alive()
        active_count = await engine.fetch_active_count(GAUGE_TIMEOUT_S)
        slot_count = record.charged_count if active_count is None else active_count
        if not is_agent_alive:  # Its exit closed every call, and only a gauge shows the effect.
            return _Activity(slot_count, has_ignored_cancel=bool(active_count))
        is_overdue = 0 < record.cancelled_at <= asked_at - MIN_STOP_TIME_S
        return _Activity(slot_count, is_overdue and slot_count > record.uncancelled_count)

    def _fits_running_lease(self, slot_counts: list[int]) -> bool:
        budget_watts = self._lease.get_running_watts(self._runtime.get_time())
        return (
            not any(slot_counts)
            or compute_spare_watts(self._config.engines, slot_counts, budget_watts) >= 0
        )

    async def _wait_for_budget_rise(self, slot_counts: list[int], previous_watts: float) -> None:
        """Excess work under a budget that has not fallen is new, so the agent saw a rise first.

        The wait ends when the lease expires or falls, so it never extends the notice of a cut.
        """
        now = self._runtime.get_time()
        if not self._lease.is_in_force(now) or self._lease.get_running_watts(now) < previous_watts:
            return
        deadline = min(now + _RISE_TIMEOUT_S, self._lease.get_next_expiry(now))
        while now < deadline and not self._fits_running_lease(slot_counts):
            await asyncio.sleep(max(0.001, min(_RISE_CHECK_INTERVAL_S, deadline - now)))
            now = self._runtime.get_time()

    def _suspend_excess(self, slot_counts: list[int], activities: Sequence[_Activity]) -> None:
        """Engines with cancelled work go first, because its requests are about to run elsewhere."""

        def get_priority(index: int) -> tuple[bool, float]:
            slot_count, has_ignored_cancel = activities[index]
            return has_ignored_cancel, compute_work_watts(self._config.engines[index], slot_count)

        for index in sorted(range(len(activities)), key=get_priority, reverse=True):
            if self._fits_running_lease(slot_counts):
                return
            record = self._engines[index].record
            record.suspended_count, record.has_ignored_cancel = activities[index]
            self._change_phase(index, Phase.SUSPENDED, signal.SIGSTOP)
            slot_counts[index] = 0

    def _try_end_suspension(self, index: int, slot_counts: list[int]) -> None:
        """A resumed engine computes until it reads the cancels, so its old work must fit.

        A kill waits for the same lease, because the restart that follows it loads a model.
        """
        record, now = self._engines[index].record, self._runtime.get_time()
        resumed_counts = [*slot_counts[:index], record.suspended_count, *slot_counts[index + 1 :]]
        budget_watts = self._lease.get_newest_watts(now)
        is_covered = compute_spare_watts(self._config.engines, resumed_counts, budget_watts) >= 0
        if is_covered and (record.has_ignored_cancel or not record.uncancelled_count):
            slot_counts[index] = record.suspended_count
            self._resumed_at[index] = now
            number = signal.SIGKILL if record.has_ignored_cancel else signal.SIGCONT
            self._change_phase(index, Phase.DRAINING, number)

    def _check_drain(self, index: int, slot_count: int) -> None:
        if not slot_count:
            self._engines[index].record.phase = Phase.RUNNING
        elif self._runtime.get_time() - self._resumed_at[index] > DRAIN_TIMEOUT_S:
            self._change_phase(index, Phase.DRAINING, signal.SIGKILL)

    def _change_phase(self, index: int, phase: Phase, number: signal.Signals) -> None:
        self._engines[index].send_signal(number)
        self._engines[index].record.phase = phase
        details = {"node": self._config.node_id, "gpu": index, "signal": number.name}
        _logger.warning("the watchdog signalled an engine", extra=details)
