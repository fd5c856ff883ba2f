"""The watchdog's loop: suspend engines that overrun the lease, and discard their old work.

An engine goes RUNNING -> SUSPENDED when its work exceeds every unexpired lease, and stays there
until the newest lease covers that work. One that had already ignored a cancel is then killed
without running again, as is a managed one with calls, whose requests may be running elsewhere. Any
other goes -> DRAINING once all of its work is cancelled, and -> RUNNING once the work is gone. It
is killed if it keeps the work.

An engine is also suspended if the agent hangs while it has calls, whose requests will have moved.
During a pause, no managed engine starts, or continues a suspended load.

Hidden work counts as one slot: the loading of a model, and a prefill that no gauge would show.
Cancelled calls whose end nothing has verified count until a gauge reads 0 or the process changes.
"""

import asyncio
import logging
import math
import signal
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Protocol

from hearthline.node.abandoned_work import add_abandoned_slots, count_abandoned_slots
from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.engine_record import WAITING_FOR_POWER, EngineRecord, Phase
from hearthline.node.interfaces import Announcement, ConfirmationHandler, Panel
from hearthline.node.power import (
    PowerLease,
    apply_power_limit,
    compute_spare_watts,
    compute_work_watts,
)
from hearthline.node.time_budget import (
    GAUGE_TIMEOUT_S,
    HIDDEN_WORK_TIMEOUT_S,
    IDLE_TIMER_S,
    KILL_TIMER_S,
    LEASE_CHECK_INTERVAL_S,
    LEASE_DURATION_S,
    MIN_STOP_TIME_S,
    ORPHAN_TIMEOUT_S,
    START_WINDOW_S,
)
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S
from hearthline.runtime import Runtime

DRAIN_TIMEOUT_S = ORPHAN_TIMEOUT_S + 0.5
"""Outlasts the work that a restarted agent only assumes, which is no reason to kill an engine."""
HANG_TIMEOUT_S = 60.0
"""A managed engine is restarted if it is unhealthy, fails all calls or ignores a cancel so long."""
LOAD_TIMEOUT_S = 900.0
SUSPENSION_TIMEOUT_S = 60.0
"""A suspended engine is then restarted, if the lease covers one slot but not its work."""
CACHE_RESTART_DELAYS_S = (60.0, 1800.0)
"""Each engine draws its delay from this range, so that a model's homes do not restart together."""

_MEASUREMENT_INTERVAL_S = 0.03
_RESTART_CHECK_INTERVAL_S = 0.02
"""A service manager may restart an engine during a cut, which must stop it before its load."""
_VERIFICATION_INTERVAL_S = 5.0
_logger = logging.getLogger(__name__)


class WatchedEngine(Protocol):
    @property
    def record(self) -> EngineRecord: ...

    def find_process_id(self) -> int | None:
        """Return the ID of the engine's process, if it is alive and can be signalled."""

    def is_start_due(self) -> bool:
        """Return whether `start_process` would start a process now."""

    def start_process(self) -> None:
        """Start a managed engine that has no process, unless its last start failed just now."""

    def set_stop_deadline(self, stop_at: float) -> None:
        """Have the kernel suspend the process that was last found at `stop_at`."""

    def is_stopped(self) -> bool:
        """Return whether the process that was last found is stopped by a signal."""

    def send_signal(self, number: signal.Signals) -> None:
        """Signal the process that was last found, and its descendants."""

    async def fetch_active_count(self, timeout_s: float) -> int | None:
        """Return the engine's own count of running requests, if it gives one in time."""


@dataclass(eq=False, slots=True)
class _EngineState:
    index: int
    config: EngineConfig
    engine: WatchedEngine
    record: EngineRecord
    resumed_at: float
    limit_watts: float = 0.0
    """The record's value that `config` includes."""
    found_at: float = 0.0
    has_process: bool = False
    suspended_at: float = 0.0
    covered_since: float = 0.0
    """Since when it has been suspended under a lease that covers one slot."""
    restart_at: float = math.inf
    load_deferred_at: float = 0.0
    """When the engine was last unhealthy only because the agent requested no model load."""
    call_count: int = 0
    unverified_count: int = 0
    abandoned_count: int = 0
    """The part of `unverified_count` that adds to `call_count`."""
    requested_count: int = 0
    has_hidden_work: bool = False
    has_ignored_cancel: bool = False
    suspended_hidden_work_s: float = 0.0
    """How long hidden work may go on after `resumed_at`."""

    def count_slots(self) -> int:
        call_count = max(self.call_count, self.requested_count)
        engine_slots = self.record.slots or self.config.slots
        slot_count = add_abandoned_slots(call_count, self.abandoned_count, engine_slots)
        return slot_count or int(self.has_hidden_work or self.unverified_count > 0)

    def read_counts(self, now: float) -> None:
        """Read the record's counts in the reverse order of their writes, so no call is missed."""
        self.call_count = self.record.charged_count
        self.unverified_count = self.record.get_unverified_count()
        self.abandoned_count = count_abandoned_slots(self.config, self.record, now)

    def clear_counts(self) -> None:
        self.call_count = self.unverified_count = self.abandoned_count = 0

    def is_loading(self) -> bool:
        """Whether the engine is loading its model as the node's work.

        The load of an owner's engine is the node's work only after a kill by the watchdog.
        """
        is_own_start = self.config.is_managed or self.record.ready_at < self.record.killed_at
        return is_own_start and self.record.ready_at < self.found_at

    def has_only_abandoned_work(self) -> bool:
        record = self.record
        is_load = record.is_loading or record.is_load_requested
        is_needed = record.charged_count or self.call_count or self.requested_count or is_load
        return self.count_slots() > 0 and not is_needed

    def is_restart_due(self, now: float) -> bool:
        since = self.suspended_at if self.config.is_managed else self.covered_since
        return now - max(since, self.resumed_at) > SUSPENSION_TIMEOUT_S

    def awaits_restart(self, now: float) -> bool:
        """Whether a service manager may be starting an owner's engine after a kill."""
        killed_at = self.record.killed_at
        is_recent = self.record.ready_at < killed_at and now < killed_at + LOAD_TIMEOUT_S
        return is_recent and not (self.has_process or self.config.is_managed)

    def get_hidden_work_end(self) -> float:
        return max(self.record.hidden_work_until, self.resumed_at + self.suspended_hidden_work_s)


class Enforcer:
    """Keeps a home's engines within its power lease, by suspending or killing them.

    `engines` are in the order of `config.engines`.
    """

    def __init__(
        self,
        config: NodeConfig,
        runtime: Runtime,
        panel: Panel,
        engines: Sequence[WatchedEngine],
        is_agent_alive: Callable[[], bool],
        is_paused: Callable[[], bool] = lambda: False,
    ) -> None:
        self._config = config
        self._get_time = runtime.get_time
        self._rng = runtime.rng
        self._panel = panel
        self._is_agent_alive = is_agent_alive
        self._is_paused = is_paused
        self._states = [
            _EngineState(index, config.engines[index], engine, engine.record, runtime.get_time())
            for index, engine in enumerate(engines)
        ]
        self._lease = PowerLease(LEASE_DURATION_S)
        self._asked_at = -KILL_TIMER_S
        inherited = max((engine.record for engine in engines), key=lambda r: r.lease_asked_at)
        if inherited.lease_asked_at:
            self._confirm_budget(inherited.lease_watts, inherited.lease_asked_at)

    async def run(self, relay_confirmation: ConfirmationHandler) -> None:
        """Enforce the lease until cancelled, and pass each answer of the panel on to the agent."""

        def handle_confirmation(
            budget_watts: float, asked_at: float, announcement: Announcement | None = None
        ) -> None:
            self._confirm_budget(budget_watts, asked_at)
            self._extend_stop_deadlines(self._get_time())
            relay_confirmation(budget_watts, asked_at, announcement)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._panel.watch_budget(handle_confirmation))
            for state in self._states:
                tasks.create_task(self._verify_abandoned_work(state))
            while True:
                now = self._get_time()
                is_urgent = any(state.awaits_restart(now) for state in self._states)
                interval_s = _RESTART_CHECK_INTERVAL_S if is_urgent else LEASE_CHECK_INTERVAL_S
                due_at = min(now + interval_s, self._lease.get_next_expiry(now))
                await self._check_engines(now)
                await asyncio.sleep(max(0.001, due_at - self._get_time()))

    async def _verify_abandoned_work(self, state: _EngineState) -> None:
        """Free the slots that the agent withholds, once a gauge that had failed works again."""
        record = state.record
        while True:
            await asyncio.sleep(_VERIFICATION_INTERVAL_S)
            asked_at = self._get_time()
            is_unverified = record.get_unverified_count() and record.is_running()
            if is_unverified and await state.engine.fetch_active_count(GAUGE_TIMEOUT_S) == 0:
                record.verified_at = max(record.verified_at, asked_at)

    def _confirm_budget(self, budget_watts: float, asked_at: float) -> None:
        self._lease.confirm_budget(budget_watts, asked_at)
        self._asked_at = asked_at
        for state in self._states:
            state.record.lease_watts, state.record.lease_asked_at = budget_watts, asked_at

    async def _check_engines(self, now: float) -> None:
        for state in self._states:
            self._read_record(state, now)
        is_draining = any(state.record.phase == Phase.DRAINING for state in self._states)
        is_cut = not self._fits_budget(self._lease.get_newest_watts(now))
        if is_draining or (is_cut and not (self._fits_running_lease() and self._is_agent_alive())):
            await self._measure_engines(now + GAUGE_TIMEOUT_S)
            self._suspend_excess()
        now = self._get_time()
        for state in self._states:
            if state.record.phase != Phase.SUSPENDED or not self._is_covered(state, 1, now):
                state.covered_since = now
            if not state.has_process:
                is_due = state.config.is_managed and state.engine.is_start_due()
                if is_due and not self._is_paused() and self._acquire_power(state, 1, now):
                    state.record.is_loading = True
                    state.engine.start_process()
                    self._read_record(state, now)
            elif state.record.phase == Phase.SUSPENDED:
                if not state.engine.is_stopped():  # A SIGCONT to its process group has woken it.
                    self._change_phase(state, Phase.SUSPENDED, signal.SIGSTOP)
                self._try_end_suspension(state, now)
            elif state.record.phase == Phase.DRAINING:
                self._check_drain(state, now)
            elif self._has_unattended_calls(state, now):
                self._suspend_engine(state)
            elif state.config.is_managed and self._is_hung(state, now):
                self._change_phase(state, Phase.DRAINING, signal.SIGKILL)
            elif state.config.is_managed:
                self._apply_cache_setting(state, now)
        self._set_stop_deadlines(now)

    def _apply_cache_setting(self, state: _EngineState, now: float) -> None:
        """Restart an engine whose setting has changed, preferably while it has no call."""
        if state.record.kv_cache_bits == state.record.started_cache_bits:
            state.restart_at = math.inf
        elif state.restart_at == math.inf:
            state.restart_at = now + self._rng.uniform(*CACHE_RESTART_DELAYS_S)
        else:
            due_at = state.restart_at + CACHE_RESTART_DELAYS_S[1] * bool(state.count_slots())
            if now > due_at and self._is_covered(state, 1, now):
                self._change_phase(state, Phase.DRAINING, signal.SIGKILL)

    def _read_record(self, state: _EngineState, now: float) -> None:
        record, process_id = state.record, state.engine.find_process_id()
        if process_id is not None and process_id != record.process_id:
            record.process_id, record.phase = process_id, Phase.RUNNING
            state.found_at = state.resumed_at = record.verified_at = now
            state.suspended_hidden_work_s = 0.0
        record.checked_at = now
        if state.limit_watts != record.limit_watts:
            state.limit_watts = record.limit_watts
            state.config = apply_power_limit(self._config.engines[state.index], state.limit_watts)
        record.has_process = state.has_process = process_id is not None
        is_running = state.has_process and record.phase != Phase.SUSPENDED
        if is_running:
            state.read_counts(now)
        else:
            state.clear_counts()
        is_requested = is_running and now < record.requested_until
        state.requested_count = record.requested_count if is_requested else 0
        record.is_resuming = now < state.resumed_at + state.suspended_hidden_work_s
        record.is_loading = is_running and state.is_loading() and record.loaded_at < state.found_at
        state.has_hidden_work = is_running and record.has_hidden_work(now)
        state.has_ignored_cancel = False

    async def _measure_engines(self, deadline: float) -> None:
        """Ask the busy engines how many calls they run, until `deadline`.

        The agent's counts are an upper bound, and stale if the agent is dead or paused.
        """
        while True:
            busy_states = [s for s in self._states if s.call_count or s.unverified_count]
            await asyncio.gather(*(self._measure_calls(state, deadline) for state in busy_states))
            is_last = self._get_time() + 2 * _MEASUREMENT_INTERVAL_S > deadline
            # Without a lease, the wait also lets the panel give its first answer.
            is_settled = not busy_states and self._lease.is_in_force(self._get_time())
            if is_last or is_settled or self._fits_running_lease():
                return
            await asyncio.sleep(_MEASUREMENT_INTERVAL_S)

    async def _measure_calls(self, state: _EngineState, deadline: float) -> None:
        record, asked_at = state.record, self._get_time()
        is_agent_alive = self._is_agent_alive()
        active_count = await state.engine.fetch_active_count(max(0.001, deadline - asked_at))
        if active_count is None:
            state.read_counts(self._get_time())
        else:
            state.clear_counts()
            state.call_count = active_count
        if active_count == 0:
            record.verified_at = asked_at
        if is_agent_alive:
            is_overdue = 0 < record.cancelled_at <= asked_at - MIN_STOP_TIME_S
            state.has_ignored_cancel = is_overdue and state.call_count > record.uncancelled_count
        else:  # Its exit closed every call, and only a gauge shows the effect.
            state.has_ignored_cancel = bool(active_count)

    def _compute_spare_watts(self, slot_counts: Sequence[int], budget_watts: float) -> float:
        engines = [state.config for state in self._states]
        return compute_spare_watts(engines, slot_counts, budget_watts)

    def _fits_budget(self, budget_watts: float) -> bool:
        slot_counts = [state.count_slots() for state in self._states]
        spare_watts = self._compute_spare_watts(slot_counts, budget_watts)
        return spare_watts >= 0 or not any(slot_counts)

    def _fits_running_lease(self) -> bool:
        return self._fits_budget(self._lease.get_running_watts(self._get_time()))

    def _is_covered(
        self,
        state: _EngineState,
        slot_count: int,
        now: float,
        excluded: Sequence[_EngineState] = (),
    ) -> bool:
        """Return whether the newest lease would cover the home with `slot_count` on this engine."""
        counts = [0 if other in excluded else other.count_slots() for other in self._states]
        counts[state.index] = slot_count
        budget_watts = self._lease.get_newest_watts(now)
        return self._compute_spare_watts(counts, budget_watts) >= 0

    def _acquire_power(self, state: _EngineState, slot_count: int, now: float) -> bool:
        """Act as `_is_covered`, but suspend other engines' abandoned work if that suffices."""
        candidates = [other for other in self._states if other.has_only_abandoned_work()]
        if not self._is_covered(state, slot_count, now, excluded=candidates):
            return False
        for other in candidates:
            if not self._is_covered(state, slot_count, now):
                self._suspend_engine(other)
        return True

    def _suspend_excess(self) -> None:
        """Suspend engines until the rest fit the budget.

        Engines whose work no client waits for go first, and model loads last among them.
        """

        def get_priority(state: _EngineState) -> tuple[bool, bool, float]:
            is_awaited = state.record.uncancelled_count or state.requested_count
            is_load = state.record.is_loading or state.record.is_load_requested
            may_terminate = state.has_ignored_cancel or not is_awaited
            return (
                may_terminate,
                not (is_load and may_terminate),
                compute_work_watts(state.config, state.count_slots()),
            )

        busy_states = [state for state in self._states if state.count_slots()]
        for state in sorted(busy_states, key=get_priority, reverse=True):
            if self._fits_running_lease():
                return
            self._suspend_engine(state)

    def _suspend_engine(self, state: _EngineState) -> None:
        state.record.suspended_count = state.count_slots()
        state.record.has_ignored_cancel = state.has_ignored_cancel
        self._change_phase(state, Phase.SUSPENDED, signal.SIGSTOP)
        remaining_s = state.get_hidden_work_end() - self._get_time()
        state.suspended_hidden_work_s = min(remaining_s, HIDDEN_WORK_TIMEOUT_S)
        state.clear_counts()
        state.requested_count = 0
        state.has_hidden_work = False
        state.suspended_at = state.covered_since = self._get_time()

    def _has_unattended_calls(self, state: _EngineState, now: float) -> bool:
        """Return whether a live but silent agent has open calls.

        A dead agent's calls have closed with its sockets.
        """
        record = state.record
        is_silent = 0 < record.agent_checked_at <= now - UNCLAIMED_TIMEOUT_S
        return is_silent and record.uncancelled_count > 0 and self._is_agent_alive()

    def _try_end_suspension(self, state: _EngineState, now: float) -> None:
        """Resume or kill a suspended engine, once the lease allows it.

        A resumed engine computes until it reads the cancels, so its old work must fit. A kill waits
        for the same lease, because the restart that follows it loads a model.
        """
        record = state.record
        if record.uncancelled_count and not record.has_ignored_cancel:
            return
        has_calls = record.charged_count > 0
        should_kill = record.has_ignored_cancel or (state.config.is_managed and has_calls)
        is_load = state.is_loading() or record.is_load_requested
        if is_load and state.config.is_managed and self._is_paused():
            return
        # Abandoned work takes no power from other engines, which would take it back in a loop.
        is_abandoned = record.get_unverified_count() or state.suspended_hidden_work_s > 0
        has_priority = should_kill or is_load or not is_abandoned
        check_power = self._acquire_power if has_priority else self._is_covered
        check_restart = self._acquire_power if state.config.is_managed else self._is_covered
        if check_power(state, record.suspended_count, now):
            state.call_count, state.resumed_at = record.suspended_count, now
            number = signal.SIGKILL if should_kill else signal.SIGCONT
            self._change_phase(state, Phase.DRAINING, number)
        elif state.is_restart_due(now) and check_restart(state, 1, now):
            state.call_count, state.resumed_at = 1, now
            self._change_phase(state, Phase.DRAINING, signal.SIGKILL)

    def _check_drain(self, state: _EngineState, now: float) -> None:
        if not state.call_count:
            state.record.phase = Phase.RUNNING
        elif now - state.resumed_at > DRAIN_TIMEOUT_S:
            self._change_phase(state, Phase.DRAINING, signal.SIGKILL)

    def _is_hung(self, state: _EngineState, now: float) -> bool:
        timeout_s = LOAD_TIMEOUT_S if state.is_loading() else HANG_TIMEOUT_S
        record = state.record
        is_waiting = record.health_error.endswith(WAITING_FOR_POWER.encode())
        if is_waiting and not record.is_load_requested:
            state.load_deferred_at = now
        failing_since = record.failing_since if record.failing_since > record.ready_at else now
        since = min(record.unhealthy_since or now, record.cancelled_at or now, failing_since)
        since = max(since, state.resumed_at, state.load_deferred_at)
        return now - since > timeout_s and self._is_agent_alive()

    def _extend_stop_deadlines(self, now: float) -> None:
        """Apply a renewal before the agent gets it, or the stop timer could precede its cancels.

        A cut is left to the next check, because the agent may start work until it reads the cut.
        """
        budget_watts = self._lease.get_newest_watts(now)
        if budget_watts == self._lease.get_running_watts(now) and self._fits_budget(budget_watts):
            self._set_stop_deadlines(now)

    def _set_stop_deadlines(self, now: float) -> None:
        """Set the time by which each engine must stop if this was the watchdog's last check."""
        idle_deadline = busy_deadline = self._asked_at + KILL_TIMER_S
        if not self._fits_budget(self._lease.get_newest_watts(now)):
            expiry = self._lease.get_next_expiry(now)
            busy_deadline = min(busy_deadline, expiry + KILL_TIMER_S - LEASE_DURATION_S)
        if now > self._asked_at + START_WINDOW_S:
            idle_deadline = now + IDLE_TIMER_S
        for state in self._states:
            if state.has_process:
                deadline = busy_deadline if state.count_slots() else idle_deadline
                state.engine.set_stop_deadline(deadline)

    def _change_phase(self, state: _EngineState, phase: Phase, number: signal.Signals) -> None:
        # The phase comes first, so that the agent does not take a kill for a crash.
        state.record.phase = phase
        if number is signal.SIGKILL:
            state.record.killed_at = self._get_time()
        state.engine.send_signal(number)
        details = {"node": self._config.node_id, "gpu": state.index, "signal": number.name}
        _logger.warning("the watchdog signalled an engine", extra=details)
