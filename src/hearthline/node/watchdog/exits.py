"""What the exits of the agent and the watchdog do to an engine.

A managed engine dies with the watchdog. An owner's engine is under the lease until both have exited
cleanly, and whichever exits last continues it. Each records its own exit before it reads the
other's, so at least one sees both. If either is killed, the stop timer stays armed.

The exception is a call that the engine visibly computes after the agent's exit: it stays under
the lease until `release_orphaned_calls` has released it. A watchdog that cannot wait for that kills
the engine, if the lease covers its restart.
"""

import contextlib
import time

import psutil

from hearthline.node.config import EngineConfig
from hearthline.node.engine_record import AgentPhase, EngineRecord, Phase
from hearthline.node.time_budget import HIDDEN_WORK_TIMEOUT_S, NOTICE_S
from hearthline.node.watchdog.exit_handover import HandoverReceiver
from hearthline.node.watchdog.listeners import is_alive
from hearthline.node.watchdog.processes import continue_engine

_TIMER_POLL_INTERVAL_S = 0.01


def record_agent_exit(record: EngineRecord, now: float) -> None:
    """Mark the agent as exited in `record`.

    No gauge shows the end of a hidden prefill, or of a suspended engine's calls.
    """
    is_hidden = now < record.hidden_work_until or record.phase == Phase.SUSPENDED
    record.has_agent_exited = is_hidden or not record.charged_count
    record.agent_phase = AgentPhase.EXITED


def release_unwatched_engine(record: EngineRecord, handover: HandoverReceiver) -> None:
    """Continue an engine whose watchdog has exited. Blocks for at most `NOTICE_S`."""
    timer_process_id, record.timer_process_id = record.timer_process_id, 0
    if timer_process_id:  # The timer can expire before it reads the cancel.
        _wait_for_timer_exit(timer_process_id)
    elif record.phase != Phase.SUSPENDED:
        return
    if not record.timer_process_id:  # Otherwise a new watchdog has taken over.
        handover.continue_engine(record)
        continue_engine(record)


def needs_agent_exit(engine: EngineConfig, record: EngineRecord, now: float) -> bool:
    """Return whether the watchdog's exit would end calls, or leave an owner's engine stopped."""
    is_released = engine.is_managed or record.has_agent_exited
    return bool(record.uncancelled_count or (_may_stay_stopped(record, now) and not is_released))


def needs_spawned_watchdog(engine: EngineConfig, record: EngineRecord, now: float) -> bool:
    """Return whether a watchdog must outlive the agent that spawned it."""
    if record.agent_phase != AgentPhase.EXITED:
        return True
    is_recent = now < record.agent_checked_at + HIDDEN_WORK_TIMEOUT_S
    has_work = record.charged_count > 0 or (is_recent and _may_stay_stopped(record, now))
    return has_work and not engine.is_managed


def _wait_for_timer_exit(process_id: int) -> None:
    deadline = time.monotonic() + NOTICE_S
    with contextlib.suppress(psutil.Error):
        timer = psutil.Process(process_id)
        while is_alive(timer) and time.monotonic() < deadline:
            time.sleep(_TIMER_POLL_INTERVAL_S)


def _may_stay_stopped(record: EngineRecord, now: float) -> bool:
    return record.phase == Phase.SUSPENDED or record.may_have_work(now)
