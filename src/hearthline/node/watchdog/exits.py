"""What the watchdog's exit does to an engine.

A managed engine dies with the watchdog. An owner's engine may be suspended, or may have work that a
cut must stop. The watchdog then starts a guard: this module, as a detached process. The guard
enforces the lease without passing it on, and exits once that work must have ended or another
watchdog runs. If the watchdog or the guard is killed, the stop timer stays armed.
"""

import asyncio
import contextlib
import logging
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import psutil

from hearthline.node.config import NodeConfig
from hearthline.node.engine_record import AgentPhase, EngineRecord, Phase
from hearthline.node.panels.kinds import create_panel
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    GUARD_PID_FILE,
    WATCHDOG_PID_FILE,
    is_locked,
    lock_pid_file,
    map_engine_record,
)
from hearthline.node.time_budget import HIDDEN_WORK_TIMEOUT_S, NOTICE_S
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.node.watchdog.listeners import is_alive
from hearthline.node.watchdog.managed_engine import create_engine
from hearthline.node.watchdog.orphaned_calls import release_orphaned_calls
from hearthline.node.watchdog.processes import continue_engine
from hearthline.process import STOP_SIGNALS, run_until_signal
from hearthline.runtime import Runtime, read_lease_clock

_POLL_INTERVAL_S = 0.05
_logger = logging.getLogger(__name__)


def start_guard(config: NodeConfig) -> None:
    """Start a guard if an engine needs one. Call this after the watchdog has released its lock."""
    now = read_lease_clock()
    records = _map_owner_records(config)
    is_watched = is_locked(config.state_directory / WATCHDOG_PID_FILE)
    if is_watched or not any(_may_stay_stopped(record, now) for record in records):
        return
    content = msgspec.json.encode(config, enc_hook=lambda path: str(path.absolute()))
    # The guard inherits the mask, so a signal during its start waits for its handlers.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        guard = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        assert guard.stdin is not None
        with guard.stdin:
            guard.stdin.write(content)
    except OSError as error:
        _logger.error("cannot start the guard", extra={"error": str(error)})
    else:
        guard.returncode = 0  # Nothing waits for it.
        _logger.info("a guard keeps an engine under the lease", extra={"pid": guard.pid})
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


async def serve_guard(config: NodeConfig) -> None:
    """Enforce the lease until the owner's engines are released, or a watchdog takes over.

    A cancel releases them only after the agent's clean exit, which has closed every call.
    """
    directory, records = config.state_directory, _map_owner_records(config)
    with lock_pid_file(directory / GUARD_PID_FILE):
        should_release = False
        try:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            if not is_locked(directory / WATCHDOG_PID_FILE):
                should_release = await _enforce_lease(config)
        except asyncio.CancelledError:
            should_release = all(record.agent_phase == AgentPhase.EXITED for record in records)
            raise
        finally:
            if should_release and not is_locked(directory / WATCHDOG_PID_FILE):
                for record in records:
                    _release_engine(record)


async def _enforce_lease(config: NodeConfig) -> bool:
    """Return True once no engine needs the guard, and False once a watchdog runs.

    An engine needs it for `HIDDEN_WORK_TIMEOUT_S` after its last suspension or charged call.
    """
    runtime, directory = Runtime(read_lease_clock), config.state_directory
    engines = [create_engine(config, engine, runtime) for engine in config.engines]
    enforcer = Enforcer(
        config,
        runtime,
        create_panel(config, runtime),
        engines,
        lambda: is_locked(directory / AGENT_PID_FILE),
        is_paused=lambda: True,
    )
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(coroutine)
            for coroutine in (
                enforcer.run(lambda *answer: None),
                *(release_orphaned_calls(e, directory / AGENT_PID_FILE, runtime) for e in engines),
            )
        ]
        needed_at, is_needed = runtime.get_time(), True
        while is_needed and not is_locked(directory / WATCHDOG_PID_FILE):
            await asyncio.sleep(_POLL_INTERVAL_S)
            records = [engine.record for engine in engines if engine.process]
            if any(record.charged_count or record.phase != Phase.RUNNING for record in records):
                needed_at = runtime.get_time()
            is_needed = bool(records) and runtime.get_time() < needed_at + HIDDEN_WORK_TIMEOUT_S
        for task in tasks:
            task.cancel()
    return not is_needed


def _map_owner_records(config: NodeConfig) -> list[EngineRecord]:
    engines = (engine for engine in config.engines if not engine.is_managed)
    return [map_engine_record(config.state_directory, engine) for engine in engines]


def _may_stay_stopped(record: EngineRecord, now: float) -> bool:
    has_work = record.phase == Phase.SUSPENDED or record.may_have_work(now)
    return has_work and not record.process_error


def _release_engine(record: EngineRecord) -> None:
    """Cancel the stop timer, and continue the engine. Blocks for at most `NOTICE_S`."""
    timer_process_id, record.timer_process_id = record.timer_process_id, 0
    record.checked_at, deadline = 0.0, time.monotonic() + NOTICE_S
    with contextlib.suppress(psutil.Error):  # The timer can expire before it reads the cancel.
        while timer_process_id and is_alive(psutil.Process(timer_process_id)):
            if time.monotonic() > deadline:
                break
            time.sleep(_POLL_INTERVAL_S)
    if timer_process_id or record.phase == Phase.SUSPENDED:
        continue_engine(record)


if __name__ == "__main__":
    run_until_signal(
        serve_guard(
            msgspec.json.decode(
                sys.stdin.buffer.read(), type=NodeConfig, dec_hook=lambda _, text: Path(text)
            )
        )
    )
