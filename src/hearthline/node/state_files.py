"""The files in `state_directory` through which agent and watchdog know of each other.

A file that exists is only overwritten in place, so both can restart on a full disk.
"""

import contextlib
import ctypes
import fcntl
import os
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
import psutil

from hearthline.config import ConfigError
from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.http import parse_endpoint
from hearthline.node.record_file import map_record_file

AGENT_PID_FILE = "agent.pid"
WATCHDOG_PID_FILE = "watchdog.pid"
GUARD_PID_FILE = "guard.pid"
OLD_GUARD_PID_FILE = "old-guard.pid"
"""Of a guard that has only engines which have left the configuration."""

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_LOCK_ATTEMPT_COUNT = 20
_LOCK_RETRY_INTERVAL_S = 0.01
_AGENT_ONLY_KEYS = {
    "prefill_tokens_per_s": 1.0,
    "decode_tokens_per_s": 1.0,
    "stall_timeout_s": 2.0,
    "kv_cache_tokens": 0,
    "health_path": "/",
    "extra_request_fields": {},
}
"""Keys of an engine that the watchdog does not read, with arbitrary valid values."""


def map_engine_record(state_directory: Path, engine: EngineConfig) -> EngineRecord:
    """Return the record of the server at `engine.url`, whatever its index in the configuration."""
    size_bytes, endpoint = ctypes.sizeof(EngineRecord), parse_endpoint(engine.url)
    name = f"engine-{endpoint.port}-{zlib.crc32(engine.url.encode()):08x}.state"
    with open_state_file(state_directory / name) as file:
        try:
            record = map_record_file(file.fileno())
        except OSError as error:
            raise ConfigError(f"state_directory is unusable: {error}") from error
        fcntl.flock(file, fcntl.LOCK_EX)
        if record.boot_id != (boot_id := _BOOT_ID_PATH.read_bytes()):
            kept = record.slots, record.context_tokens, record.kv_cache_bits
            ctypes.memset(ctypes.addressof(record), 0, size_bytes)
            record.boot_id = boot_id
            record.slots, record.context_tokens, record.kv_cache_bits = kept
        fcntl.flock(file, fcntl.LOCK_UN)
    record.path = state_directory / name
    return record


def list_record_paths(state_directory: Path) -> set[Path]:
    return set(state_directory.glob("engine-*.state"))


def read_engine_record(path: Path) -> EngineRecord:
    """Return a copy of the record in `path`, or an empty one if it is unreadable or outdated."""
    with contextlib.suppress(OSError, ValueError):
        record = EngineRecord.from_buffer_copy(path.read_bytes())
        if record.boot_id == _BOOT_ID_PATH.read_bytes():
            return record
    return EngineRecord()


def compute_config_digest(config: NodeConfig) -> int:
    """Return a checksum of the keys on which agent and watchdog must agree."""
    engines = [msgspec.structs.replace(engine, **_AGENT_ONLY_KEYS) for engine in config.engines]
    keys = (config.panel or config.panel_url, config.engine_user, engines)
    return zlib.crc32(msgspec.json.encode(keys, enc_hook=os.path.abspath, order="sorted"))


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
    with open_locked_pid_file(path) as file:
        yield lambda: _is_same_file(path, file)


def open_locked_pid_file(path: Path) -> BinaryIO:
    """Act as `lock_pid_file`, but keep the lock only until the result is closed."""
    file = open_state_file(path)
    for _ in range(_LOCK_ATTEMPT_COUNT):  # `find_process` holds a shared lock for an instant.
        if _try_lock(file, fcntl.LOCK_EX):
            with contextlib.suppress(OSError):  # The lock alone excludes a second process.
                file.write(b"%d\n" % os.getpid())
                file.truncate()
            return file
        time.sleep(_LOCK_RETRY_INTERVAL_S)
    file.close()
    raise ConfigError(f"{path} is locked: this home's {path.stem} is running")


def is_locked(pid_path: Path) -> bool:
    """Return whether a live process holds `pid_path` through `lock_pid_file`."""
    try:
        with pid_path.open("rb") as file:
            return not _try_lock(file, fcntl.LOCK_SH)
    except OSError:
        return False


@contextlib.contextmanager
def exclude_process(pid_path: Path) -> Iterator[bool]:
    """Yield whether `pid_path` exists and is unlocked. If so, it stays unlocked in the body."""
    try:
        file = pid_path.open("rb")
    except OSError:
        yield False
    else:
        with file:
            yield _try_lock(file, fcntl.LOCK_SH)


def find_process(pid_path: Path) -> psutil.Process | None:
    """Return the process that holds `pid_path` through `lock_pid_file`."""
    with contextlib.suppress(OSError, ValueError, psutil.Error):
        if is_locked(pid_path):
            return psutil.Process(int(pid_path.read_bytes()))
    return None


def _try_lock(file: BinaryIO, operation: int) -> bool:
    try:
        fcntl.flock(file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _is_same_file(path: Path, file: BinaryIO) -> bool:
    try:
        return os.path.samestat(path.stat(), os.fstat(file.fileno()))
    except OSError:
        return False
