"""The watchdog on real processes."""

import asyncio
import contextlib
import logging
import signal
from pathlib import Path

import psutil

from hearthline.config import ConfigError
from hearthline.node.config import NodeConfig
from hearthline.node.gauge import ActivityGauge, create_gauge
from hearthline.node.panel import HttpPanel
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    WATCHDOG_PID_FILE,
    EngineRecord,
    find_process,
    lock_pid_file,
    map_engine_record,
)
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.runtime import Runtime

_EXIT_CHECK_INTERVAL_S = 0.5
_logger = logging.getLogger(__name__)


class _EngineProcess:
    def __init__(self, pid_path: Path, record: EngineRecord, gauge: ActivityGauge | None) -> None:
        self.record = record
        self.process: psutil.Process | None = None
        self._pid_path = pid_path
        self._gauge = gauge

    def find_process_id(self) -> int | None:
        # A process that was found stays the engine while it lives, even if the file is deleted.
        if not (self.process and _is_alive(self.process)):
            self.process = find_process(self._pid_path)
        return self.process.pid if self.process else None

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
    runtime, directory = Runtime(), config.state_directory
    engines = [
        _EngineProcess(
            path, map_engine_record(directory, index), create_gauge(config.engines[index])
        )
        for index, path in enumerate(get_pid_paths(config))
    ]
    enforcer = Enforcer(config, runtime, HttpPanel(config.panel_url, runtime), engines)
    with lock_pid_file(directory / WATCHDOG_PID_FILE):
        if config.watchdog != "spawn":
            await enforcer.run()
            return
        async with asyncio.TaskGroup() as tasks:
            enforcing = tasks.create_task(enforcer.run())
            for engine in engines:
                engine.find_process_id()
            while any(e.process for e in engines) or find_process(directory / AGENT_PID_FILE):
                await asyncio.sleep(_EXIT_CHECK_INTERVAL_S)
            enforcing.cancel()


def _is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.Error:
        return False
