"""The watchdog on real processes."""

import asyncio
import contextlib
import logging
import signal
from pathlib import Path

import psutil

from hearthline.config import ConfigError
from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.gauge import create_gauge
from hearthline.node.panel import HttpPanel
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    WATCHDOG_PID_FILE,
    EngineRecord,
    Phase,
    find_process,
    lock_pid_file,
    map_engine_record,
)
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.runtime import Runtime, read_lease_clock

_FILE_CHECK_INTERVAL_S = 1.0
_logger = logging.getLogger(__name__)


class _EngineProcess:
    def __init__(self, config: EngineConfig, pid_path: Path, record: EngineRecord) -> None:
        self.record = record
        self.process: psutil.Process | None = None
        self._slots = config.slots
        self._pid_path = pid_path
        self._gauge = create_gauge(config)

    def find_process_id(self) -> int | None:
        # A process that was found stays the engine while it lives, even if the file is deleted.
        if self.process and _get_status(self.process) != psutil.STATUS_ZOMBIE:
            return self.process.pid
        self.process = process = find_process(self._pid_path)
        if process is None:
            return None
        if _get_status(process) == psutil.STATUS_STOPPED and self.record.phase != Phase.SUSPENDED:
            # An earlier watchdog suspended it, and its record was lost.
            self.record.process_id, self.record.phase = process.pid, Phase.SUSPENDED
            self.record.suspended_count, self.record.has_ignored_cancel = self._slots, False
        return process.pid

    def is_stopped(self) -> bool:
        with contextlib.suppress(psutil.Error):
            return self.process is None or self.process.status() == psutil.STATUS_STOPPED
        return True

    def send_signal(self, number: signal.Signals) -> None:
        if self.process is None:
            return
        processes = [self.process]
        with contextlib.suppress(psutil.NoSuchProcess):
            processes += self.process.children(recursive=True)
        for process in processes:
            try:
                process.send_signal(number)
            except psutil.Error as error:
                _logger.error("cannot signal an engine's process", extra={"error": str(error)})

    async def fetch_active_count(self, timeout_s: float) -> int | None:
        try:
            return await self._gauge.fetch_count(timeout_s) if self._gauge else None
        except (OSError, ValueError):
            return None


def get_pid_paths(config: NodeConfig) -> list[Path]:
    """Return each engine's `pid_path`, or raise `ConfigError` if one is missing."""
    pid_paths = []
    for index, engine in enumerate(config.engines):
        if engine.pid_path is None:
            raise ConfigError(
                f"engines[{index}].pid_path is missing: the watchdog needs it to stop the engine"
            )
        pid_paths.append(engine.pid_path)
    return pid_paths


async def serve_watchdog(config: NodeConfig) -> None:
    """Run one home's watchdog until cancelled. Many may share an event loop.

    One that an agent spawned also returns once the agent and all engines are gone.
    """
    while await _watch_home(config):
        _logger.warning("state_directory was replaced", extra={"node": config.node_id})


async def _watch_home(config: NodeConfig) -> bool:
    """Return True when an agent runs on other state files, and False when the home is gone."""
    runtime, directory = Runtime(read_lease_clock), config.state_directory
    engines = [
        _EngineProcess(config.engines[index], pid_path, map_engine_record(directory, index))
        for index, pid_path in enumerate(get_pid_paths(config))
    ]

    def is_agent_alive() -> bool:
        return find_process(directory / AGENT_PID_FILE) is not None

    panel = HttpPanel(config.panel_url, runtime)
    enforcer = Enforcer(config, runtime, panel, engines, is_agent_alive)
    with lock_pid_file(directory / WATCHDOG_PID_FILE) as is_file_current:
        async with asyncio.TaskGroup() as tasks:
            enforcing = tasks.create_task(enforcer.run())
            while True:
                await asyncio.sleep(_FILE_CHECK_INTERVAL_S)
                is_replaced = not is_file_current() and is_agent_alive()
                is_needed = config.watchdog != "spawn" or any(e.process for e in engines)
                if is_replaced or not (is_needed or is_agent_alive()):
                    break
            enforcing.cancel()
    return is_replaced


def _get_status(process: psutil.Process) -> str:
    try:
        return process.status()
    except psutil.Error:
        return psutil.STATUS_ZOMBIE
