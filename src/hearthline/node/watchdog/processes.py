"""An engine's processes, as the enforcer sees them. The home's owner may run them, or the node."""

import contextlib
import logging
import os
import signal
from pathlib import Path

import psutil

from hearthline.config import ConfigError
from hearthline.node.abandoned_work import add_abandoned_slots, count_abandoned_slots
from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.engine_record import EXITED_DIGEST, EngineRecord, Phase, encode_error
from hearthline.node.engines.adapters import create_adapter
from hearthline.node.http import parse_endpoint
from hearthline.node.state_files import map_engine_record
from hearthline.node.time_budget import NOTICE_S
from hearthline.node.watchdog.listeners import (
    holds_listeners,
    is_alive,
    list_listeners,
    parse_host,
    resolve_host,
)
from hearthline.node.watchdog.stop_timer import StopTimer
from hearthline.runtime import Runtime

_logger = logging.getLogger(__name__)


class EngineProcess:
    """Signals and inspects the processes of one engine, as a `WatchedEngine`.

    A subclass says which process is the engine.
    """

    def __init__(self, node: NodeConfig, config: EngineConfig, runtime: Runtime) -> None:
        self.record = map_engine_record(node.state_directory, config)
        self.process: psutil.Process | None = None
        self._config = config
        self._runtime = runtime
        self._adapter = create_adapter(config)
        self._timer = StopTimer(self.record, stops_idle_engine=config.is_managed)
        self._targets: tuple[int, ...] = ()
        self._user_id = 0
        self._found_at = self._seen_ready_at = 0.0

    def find_process_id(self) -> int | None:
        record = self.record
        try:
            process = self._identify_process()
            if process is not self.process or record.ready_at != self._seen_ready_at:
                self._inspect_process(process)
        except (ConfigError, OSError, psutil.Error) as error:
            record.process_error = encode_error(str(error))
            return self._keep_recorded_process()
        if process is not self.process:
            self.process, self._found_at = process, self._runtime.get_time()
        self._detect_suspension(process)
        record.process_error = b""
        return process.pid

    def is_start_due(self) -> bool:
        return False

    def start_process(self) -> None:
        """Do nothing, because an engine that the home's owner runs has a service manager."""

    def set_stop_deadline(self, stop_at: float) -> None:
        self.record.stop_at = stop_at
        if self.process and self._timer.has_fired():
            self._found_at = self._runtime.get_time()
        try:
            self._timer.arm(self._targets, self._user_id)
        except OSError as error:
            self.record.process_error = encode_error(f"cannot start the stop timer: {error}")

    def is_stopped(self) -> bool:
        with contextlib.suppress(psutil.Error):
            return self.process is None or self.process.status() == psutil.STATUS_STOPPED
        return True

    def send_signal(self, number: signal.Signals) -> None:
        if self.process is None:
            return
        # Listing the descendants reads all of /proc, which must not delay a suspension.
        if number is signal.SIGSTOP:
            _signal_targets(self._targets[:1], number)
        with contextlib.suppress(OSError, psutil.Error):
            _signal_targets(_list_targets(self.process), number)

    async def fetch_active_count(self, timeout_s: float) -> int | None:
        gauge = self._adapter.gauge
        try:
            return await gauge.fetch_count(timeout_s) if gauge else None
        except (OSError, ValueError):
            return None

    def close(self, *, is_record_current: bool) -> None:
        """Stop watching. The stop timer goes on guarding any work that the engine has."""
        record = self.record
        record.checked_at, record.config_digest = 0.0, EXITED_DIGEST
        if record.may_have_work(self._runtime.get_time()) and is_record_current:
            self._timer.release()
        else:
            self._timer.cancel()

    def _keep_recorded_process(self) -> int | None:
        """Return the process to go on signalling after its identification has failed, if any."""
        self.process = None
        self._timer.cancel()
        return None

    def _identify_process(self) -> psutil.Process:
        """Return the engine, as the same object while it lives, or raise `ConfigError`."""
        raise NotImplementedError

    def _inspect_process(self, process: psutil.Process) -> None:
        """Record the processes to signal.

        Called for a new process, and whenever it has become ready and so has its workers.
        """
        start_ticks = _read_start_ticks(process.pid)
        if start_ticks != self.record.process_start_ticks:  # Its ID may be its predecessor's.
            self.record.process_id, self.record.process_start_ticks = 0, start_ticks
        self._targets, self._user_id = _list_targets(process), process.uids().real
        self._seen_ready_at = self.record.ready_at

    def _detect_suspension(self, process: psutil.Process) -> None:
        """Take over an engine that a stop timer or an earlier watchdog has suspended."""
        record = self.record
        is_possible = (
            self._timer.has_fired() or self._runtime.get_time() < self._found_at + NOTICE_S
        )
        is_known = record.phase == Phase.SUSPENDED and record.process_id == process.pid
        if is_possible and not is_known and self.is_stopped():
            # The counts say nothing about a process that the record does not know.
            default_count = 1 if record.process_id == process.pid else self._config.slots or 1
            record.process_id, record.phase = process.pid, Phase.SUSPENDED
            abandoned_count = count_abandoned_slots(self._config, record, self._runtime.get_time())
            engine_slots = record.slots or self._config.slots
            slot_count = add_abandoned_slots(record.charged_count, abandoned_count, engine_slots)
            record.suspended_count = slot_count or default_count
            record.has_ignored_cancel = False
            _logger.warning("the stop timer suspended an engine", extra={"url": self._config.url})


class ExternalEngine(EngineProcess):
    """An engine that the home's owner runs, and names in `pid_path`.

    The process or a descendant must hold the sockets of `url`. While nothing listens there, it
    counts if its ID was written while the watchdog ran, or if an earlier watchdog saw that process.
    """

    def __init__(self, node: NodeConfig, config: EngineConfig, runtime: Runtime) -> None:
        super().__init__(node, config, runtime)
        assert config.pid_path is not None
        self._pid_path = config.pid_path
        endpoint = parse_endpoint(config.url)
        self._host, self._port = endpoint.host, endpoint.port
        self._addresses = parse_host(self._host)
        self._resolve_task = None if self._addresses else runtime.spawn_task(self._resolve_host())
        self._stale_id = self._read_process_id()

    def close(self, *, is_record_current: bool) -> None:
        if self._resolve_task:
            self._resolve_task.cancel()
        super().close(is_record_current=is_record_current)

    def _keep_recorded_process(self) -> int | None:
        """Keep the work that the engine already has under the lease. The error stops new work."""
        if not (process := find_recorded_process(self.record)):
            return super()._keep_recorded_process()
        if process != self.process:
            try:
                super()._inspect_process(process)
            except (OSError, psutil.Error):
                return super()._keep_recorded_process()
            self.process, self._found_at = process, self._runtime.get_time()
        self._seen_ready_at = -1.0  # The next check inspects the process again.
        self._detect_suspension(process)
        return process.pid

    def _identify_process(self) -> psutil.Process:
        process_id = self._read_process_id()
        # A process that was found stays the engine while it lives, even if the file is deleted.
        if self.process and process_id in (None, self.process.pid) and is_alive(self.process):
            return self.process
        if process_id is None:
            raise ConfigError(f"the engine is not running: {self._pid_path} has no process ID")
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(process_id)
            if is_alive(process):
                return process
        self._stale_id = process_id
        raise ConfigError(f"the engine is not running: process {process_id} has exited")

    def _inspect_process(self, process: psutil.Process) -> None:
        record, subject = self.record, f"process {process.pid}, which {self._pid_path} names,"
        try:
            process.send_signal(0)
        except psutil.AccessDenied as error:
            raise ConfigError(f"{subject} belongs to another user") from error
        listeners = list_listeners(self._addresses, self._port)
        start_ticks = _read_start_ticks(process.pid)
        is_known = (process.pid, start_ticks) == (record.process_id, record.process_start_ticks)
        is_ready = record.ready_at * os.sysconf("SC_CLK_TCK") > start_ticks
        is_current = is_known or process.pid != self._stale_id
        is_starting = is_current and not is_ready and not listeners
        if not (is_starting or (listeners and holds_listeners(process, listeners))):
            raise ConfigError(
                f"{subject} listens on no port {self._port} of {self._host} that the watchdog can "
                "attribute to it alone"
            )
        super()._inspect_process(process)

    async def _resolve_host(self) -> None:
        self._addresses = await resolve_host(self._host)
        self._seen_ready_at = -1.0  # The next check inspects the process again.

    def _read_process_id(self) -> int | None:
        with contextlib.suppress(OSError, ValueError):
            if 0 < (process_id := int(self._pid_path.read_bytes())) < 1 << 31:
                return process_id
        return None


def find_recorded_process(record: EngineRecord) -> psutil.Process | None:
    """Return the process of `record`, unless it has exited."""
    with contextlib.suppress(OSError, psutil.Error):
        process = psutil.Process(record.process_id)
        if _read_start_ticks(process.pid) == record.process_start_ticks and is_alive(process):
            return process
    return None


def continue_engine(record: EngineRecord) -> None:
    """Send SIGCONT to the process of `record` and its descendants, unless it has exited."""
    with contextlib.suppress(OSError, psutil.Error):
        if process := find_recorded_process(record):
            _signal_targets(_list_targets(process), signal.SIGCONT)
            if process.status() != psutil.STATUS_STOPPED:
                record.phase = Phase.RUNNING


def _read_start_ticks(process_id: int) -> int:
    """Return the process's start on a clock that, unlike psutil's, no clock step changes."""
    return int(Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()[19])


def _list_targets(process: psutil.Process) -> tuple[int, ...]:
    """Return the arguments of kill(2) that reach `process`, first, and its descendants."""
    has_own_group = os.getpgid(process.pid) == process.pid != os.getpgrp()
    targets = [-process.pid if has_own_group else process.pid]
    for child in process.children(recursive=True):
        with contextlib.suppress(ProcessLookupError):
            if not has_own_group or os.getpgid(child.pid) != process.pid:
                targets.append(child.pid)
    return tuple(targets)


def _signal_targets(targets: tuple[int, ...], number: signal.Signals) -> None:
    for target in targets:
        try:
            os.kill(target, number)
        except OSError as error:
            details = {"target": target, "error": str(error)}
            _logger.error("cannot signal an engine's process", extra=details)
