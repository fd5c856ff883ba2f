"""The files in `state_directory` through which agent and watchdog know of each other."""

import contextlib
import ctypes
import enum
import fcntl
import mmap
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

import psutil

from hearthline.config import ConfigError

AGENT_PID_FILE = "agent.pid"
WATCHDOG_PID_FILE = "watchdog.pid"

_START_TIME_TOLERANCE_S = 5.0


class Phase(enum.IntEnum):
    """What the watchdog has done to an engine."""

    RUNNING = 0
    SUSPENDED = 1
    DRAINING = 2
    """Resumed, and expected to drop the work that it had."""


class EngineRecord(ctypes.Structure):
    """Shared memory that outlives both processes. Each field has one writer.

    A new field goes last, where it is 0 in the file of an earlier version.
    """

    charged_count: int
    """Agent: calls that the engine may be working on. Raised before a call is sent."""
    uncancelled_count: int
    """Agent: the part of `charged_count` that the engine has not been asked to stop."""
    phase: int
    """Watchdog: a `Phase`."""
    suspended_count: int
    """Watchdog: the calls that the engine had when it was suspended."""
    process_id: int
    """Watchdog: the process to which `phase` refers."""
    checked_at: float
    """Watchdog: when it last made sure that it can signal the engine, on the monotonic clock."""
    cancelled_at: float
    """Agent: when it cancelled the oldest call that the engine has not dropped, or 0."""
    has_ignored_cancel: int
    """Watchdog: whether the engine still worked on a cancelled call when it was suspended."""

    _fields_ = (
        ("charged_count", ctypes.c_int64),
        ("uncancelled_count", ctypes.c_int64),
        ("phase", ctypes.c_int64),
        ("suspended_count", ctypes.c_int64),
        ("process_id", ctypes.c_int64),
        ("checked_at", ctypes.c_double),
        ("cancelled_at", ctypes.c_double),
        ("has_ignored_cancel", ctypes.c_int64),
    )


def map_engine_record(state_directory: Path, gpu_index: int) -> EngineRecord:
    size_bytes = ctypes.sizeof(EngineRecord)
    with open_state_file(state_directory / f"engine-{gpu_index}.state") as file:
        os.posix_fallocate(file.fileno(), 0, size_bytes)
        return EngineRecord.from_buffer(mmap.mmap(file.fileno(), size_bytes))


def open_state_file(path: Path) -> BinaryIO:
    """Open `path` for unbuffered updates, creating it if necessary."""
    try:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        return os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0)
    except OSError as error:
        raise ConfigError(f"state_directory is unusable: {error}") from error


@contextlib.contextmanager
def lock_pid_file(path: Path) -> Iterator[Callable[[], bool]]:
    """Record this process in `path`, or raise `ConfigError` if a live process holds it.

    Yields a function that returns whether `path` is still the file that was locked.
    """
    with open_state_file(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ConfigError(f"{path} is locked: this home's {path.stem} is running") from error
        file.truncate()
        file.write(b"%d\n" % os.getpid())
        try:
            yield lambda: _is_same_file(path, file)
        finally:
            file.truncate(0)


def find_process(pid_path: Path) -> psutil.Process | None:
    """Return the live process that `pid_path` names, if this process may signal it.

    A process that is younger than the file has reused the ID of the one that the file meant.
    """
    try:
        process = psutil.Process(int(pid_path.read_bytes()))
        is_reused = process.create_time() > pid_path.stat().st_mtime + _START_TIME_TOLERANCE_S
        if is_reused or process.status() == psutil.STATUS_ZOMBIE:
            return None
        process.send_signal(0)
    except (OSError, ValueError, psutil.Error):
        return None
    return process


def _is_same_file(path: Path, file: BinaryIO) -> bool:
    try:
        return os.path.samestat(path.stat(), os.fstat(file.fileno()))
    except OSError:
        return False
