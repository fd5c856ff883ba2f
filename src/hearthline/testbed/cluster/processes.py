"""The processes of a cluster: starting, signalling and reaping them."""

import asyncio
import contextlib
import functools
import os
import signal
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeAlias

from hearthline.testbed.cluster.entry_points import run_in_endpoint
from hearthline.testbed.cluster.fork_server import ForkServer
from hearthline.testbed.links import Endpoint

ProcessRole: TypeAlias = Literal[
    "router",
    "journal",
    "agent",
    "watchdog",
    "updater",
    "engine",
    "panel",
    "standby",
    "load_balancer",
    "object_store",
]

_POLL_INTERVAL_S = 0.01
_LOG_TAIL_BYTES = 1500


@dataclass(frozen=True, slots=True)
class ProcessSpec:
    member_id: str
    """The router, replica or home that the process belongs to."""
    role: ProcessRole
    endpoint: Endpoint
    main: Callable[[], object]
    """Picklable, and called in the new process."""
    log_path: Path
    listen_addresses: tuple[str, ...] = ()
    """The process has started once these accept connections."""


@dataclass(eq=False, slots=True)
class Process:
    """A process and its process group, which outlives it while a child of it does."""

    spec: ProcessSpec
    pid: int
    exit_code: int | None = None
    is_exit_expected: bool = False
    is_alive: bool = True
    """Whether any process of the group is left."""

    def send_signal(self, signal_number: signal.Signals) -> None:
        self.is_exit_expected |= signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL)
        if self.is_alive and not _signal_group(self.pid, signal_number) and self.exit_code is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)  # It has only just started, and has no group yet.

    def terminate_leader(self) -> None:
        """Send SIGTERM to the process but not to its children, as a service manager does."""
        self.is_exit_expected = True
        if self.exit_code is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGTERM)

    def describe_exit(self) -> str:
        code = self.exit_code or 0
        cause = f"was killed by signal {-code}" if code < 0 else f"exited with code {code}"
        spec = self.spec
        return f"{spec.role} of {spec.member_id} (PID {self.pid}) {cause}; see {spec.log_path}"

    def read_log_tail(self) -> str:
        return self.spec.log_path.read_bytes()[-_LOG_TAIL_BYTES:].decode(errors="replace")


class ProcessTable:
    def __init__(self, fork_server: ForkServer) -> None:
        self.processes: list[Process] = []
        """Every process that was started, in order."""
        self.unexpected_exits: list[Process] = []
        """Processes that ended without a signal from `send_signal`, in order."""
        self.select_cores: Callable[[ProcessSpec], Sequence[int]] | None = None
        """The CPU affinity of processes that start from now on."""
        self._fork_server = fork_server
        self._processes_by_pid: dict[int, Process] = {}

    def start_process(self, spec: ProcessSpec) -> Process:
        main = functools.partial(run_in_endpoint, spec.endpoint, spec.main)
        pid = self._fork_server.spawn_process(main, spec.role, spec.log_path)
        if self.select_cores:
            os.sched_setaffinity(pid, self.select_cores(spec))
        process = self._processes_by_pid[pid] = Process(spec, pid)
        self.processes.append(process)
        return process

    def find_process(self, pid: int) -> Process | None:
        return self._processes_by_pid.get(pid)

    def select_processes(self, member_id: str, *roles: ProcessRole) -> list[Process]:
        """Return the member's live processes, in the order of `roles`."""
        own = [process for process in self.processes if process.spec.member_id == member_id]
        return [p for role in roles for p in own if p.spec.role == role and p.is_alive]

    def reap_processes(self) -> None:
        if not (exit_codes := self._fork_server.reap_processes()):
            return
        for process in self.processes:
            if process.exit_code is None and process.pid in exit_codes:
                process.exit_code = exit_codes[process.pid]
                if not process.is_exit_expected:
                    self.unexpected_exits.append(process)
            if process.exit_code is not None and process.is_alive:
                process.is_alive = _signal_group(process.pid, 0)

    async def wait_for_exits(self, processes: Iterable[Process], timeout_s: float) -> None:
        """Return when all of `processes` have ended, or after `timeout_s`."""
        deadline, remaining = time.monotonic() + timeout_s, list(processes)
        while remaining and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_INTERVAL_S)
            self.reap_processes()
            remaining = [process for process in remaining if process.is_alive]


def _signal_group(group_id: int, signal_number: int) -> bool:
    """Return whether the group exists."""
    try:
        os.killpg(group_id, signal_number)
    except ProcessLookupError:
        return False
    return True
