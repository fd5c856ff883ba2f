"""What the watchdog's exit does to an engine.

A managed engine dies with the watchdog. An owner's engine may be suspended, or may have work that a
cut must stop. The watchdog then starts a guard: this module, as a detached process. The guard
enforces the lease without passing it on, and exits once that work must have ended or another
watchdog has the engine. If the watchdog or the guard is killed, the stop timer stays armed.
"""

import asyncio
import contextlib
import logging
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.engine_record import EXITED_DIGEST, AgentPhase, EngineRecord, Phase
from hearthline.node.interfaces import Panel
from hearthline.node.panels.kinds import create_panel
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    GUARD_PID_FILE,
    OLD_GUARD_PID_FILE,
    WATCHDOG_PID_FILE,
    is_locked,
    list_record_paths,
    lock_pid_file,
    map_engine_record,
)
from hearthline.node.time_budget import HIDDEN_WORK_TIMEOUT_S, NOTICE_S
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.node.watchdog.listeners import is_alive
from hearthline.node.watchdog.managed_engine import create_engine
from hearthline.node.watchdog.orphaned_calls import release_orphaned_calls
from hearthline.node.watchdog.processes import (
    ExternalEngine,
    continue_engine,
    find_recorded_process,
)
from hearthline.node.watchdog.removed_engines import ReducedPanel, ReservingPanel
from hearthline.process import STOP_SIGNALS, run_until_signal
from hearthline.runtime import Runtime, read_lease_clock

_POLL_INTERVAL_S = 0.05
_TAKEOVER_TIME_S = 0.5
"""A new watchdog writes the records of its engines within this time after taking its lock."""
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
    """Enforce the lease until each owner's engine is released, or a watchdog has taken it over.

    A cancel releases an engine only after the agent's clean exit, which has closed every call.
    """
    directory = config.state_directory
    records = {engine.url: map_engine_record(directory, engine) for engine in config.engines}
    is_old = False

    def keep_removed_engines(guarded: NodeConfig) -> None:
        """Leave the other engines, and `GUARD_PID_FILE`, to that watchdog and to its own guard."""
        nonlocal config, is_old
        if not is_old:
            with contextlib.suppress(OSError):
                (directory / GUARD_PID_FILE).replace(directory / OLD_GUARD_PID_FILE)
        config, is_old = guarded, True

    def list_unwatched() -> tuple[bool, tuple[EngineConfig, ...]]:
        """Return whether a watchdog has taken over, and the owner's engines that none has."""
        has_watchdog = is_old or is_locked(directory / WATCHDOG_PID_FILE)
        return has_watchdog, tuple(
            engine
            for engine in config.engines
            if not engine.is_managed
            and (not has_watchdog or records[engine.url].config_digest == EXITED_DIGEST)
        )

    with lock_pid_file(directory / GUARD_PID_FILE):
        try:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            engines = await _guard_engines(config, list_unwatched, keep_removed_engines)
        except asyncio.CancelledError:
            for record in (records[engine.url] for engine in list_unwatched()[1]):
                if record.agent_phase == AgentPhase.EXITED:
                    _release_engine(record)
            raise
        for engine in engines:
            _release_engine(records[engine.url])


async def _guard_engines(
    config: NodeConfig,
    list_unwatched: Callable[[], tuple[bool, tuple[EngineConfig, ...]]],
    keep_removed_engines: Callable[[NodeConfig], None],
) -> tuple[EngineConfig, ...]:
    """Return the engines to release, once that is due.

    One that a new watchdog lacks has left the home, so it waits only for the end of a suspension.
    """
    while True:
        if list_unwatched()[0]:
            await asyncio.sleep(_TAKEOVER_TIME_S)
        has_watchdog, engines = list_unwatched()
        guarded = config
        if has_watchdog:
            if not (suspended := _list_suspended(config, engines)):
                return engines
            for engine in (each for each in engines if each not in suspended):
                _release_engine(map_engine_record(config.state_directory, engine))
            guarded, engines = replace(config, engines=suspended), suspended
            keep_removed_engines(guarded)
        async with _enforce_lease(guarded, has_watchdog) as records:
            needed_at = read_lease_clock()
            while list_unwatched() == (has_watchdog, engines):
                await asyncio.sleep(_POLL_INTERVAL_S)
                if has_watchdog and not all(map(_is_suspended, records)):
                    break
                live_records = list(filter(find_recorded_process, records))
                is_suspended = any(record.phase != Phase.RUNNING for record in live_records)
                if is_suspended or any(record.charged_count for record in live_records):
                    needed_at = read_lease_clock()
                is_due = read_lease_clock() > needed_at + HIDDEN_WORK_TIMEOUT_S
                if is_due or not live_records:
                    return tuple(each for each in engines if each in list_unwatched()[1])


@contextlib.asynccontextmanager
async def _enforce_lease(
    config: NodeConfig, has_watchdog: bool
) -> AsyncIterator[list[EngineRecord]]:
    """Yield the records of the owner's engines. The stop timers stay armed afterwards."""
    runtime, directory = Runtime(read_lease_clock), config.state_directory
    engines = [create_engine(config, engine, runtime) for engine in config.engines]
    owner_engines = [engine for engine in engines if isinstance(engine, ExternalEngine)]
    other_paths = list_record_paths(directory) - {engine.record.path for engine in engines}
    panel: Panel = ReducedPanel(create_panel(config, runtime), other_paths)
    if has_watchdog:
        records = [engine.record for engine in engines]
        for record in records:  # The last lease is the watchdog's, and no agent has these calls.
            record.lease_watts, record.uncancelled_count = 0.0, 0
        panel = ReservingPanel(panel, config.engines, records)
    enforcer = Enforcer(
        config,
        runtime,
        panel,
        engines,
        lambda: is_locked(directory / AGENT_PID_FILE),
        is_paused=lambda: True,
    )
    async with asyncio.TaskGroup() as group:
        coroutines = (
            enforcer.run(lambda *answer: None),
            *(release_orphaned_calls(e, directory / AGENT_PID_FILE, runtime) for e in engines),
        )
        tasks = list(map(group.create_task, coroutines))
        yield [engine.record for engine in owner_engines]
        for task in tasks:
            task.cancel()


def _list_suspended(
    config: NodeConfig, engines: tuple[EngineConfig, ...]
) -> tuple[EngineConfig, ...]:
    directory = config.state_directory
    return tuple(each for each in engines if _is_suspended(map_engine_record(directory, each)))


def _is_suspended(record: EngineRecord) -> bool:
    """Return whether the process lives, and is suspended or still dropping its old work."""
    return record.phase != Phase.RUNNING and find_recorded_process(record) is not None


def _map_owner_records(config: NodeConfig) -> list[EngineRecord]:
    engines = (engine for engine in config.engines if not engine.is_managed)
    return [map_engine_record(config.state_directory, engine) for engine in engines]


def _may_stay_stopped(record: EngineRecord, now: float) -> bool:
    has_work = record.phase == Phase.SUSPENDED or record.may_have_work(now)
    return has_work and find_recorded_process(record) is not None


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
    if not (record.may_have_work(read_lease_clock()) and find_recorded_process(record)):
        record.reserved_until = 0.0


if __name__ == "__main__":
    run_until_signal(
        serve_guard(
            msgspec.json.decode(
                sys.stdin.buffer.read(), type=NodeConfig, dec_hook=lambda _, text: Path(text)
            )
        )
    )
