"""A process that records when the machine delays programs that have nothing to do with the cluster.

Its arguments are the machine's name and a directory on the journal's disk. It writes each
`history.Stall` as a JSON line, and exits at the end of standard input.
"""

import functools
import json
import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable

import psutil

SATURATED_LOAD = 0.95

_MIN_STALL_S = 0.1
_CORE_INTERVAL_S = 0.05
_DISK_INTERVAL_S = 0.25
_LOAD_INTERVAL_S = 1.0
_MIN_STOLEN_S = 0.25


def _write_stall(source: str, started_at: float, duration_s: float) -> None:
    stall = {"source": source, "started_at": started_at, "duration_s": round(duration_s, 3)}
    os.write(sys.stdout.fileno(), f"{json.dumps(stall | {'machine': sys.argv[1]})}\n".encode())


def _time_operation(source: str, interval_s: float, run_operation: Callable[[], object]) -> None:
    while True:
        due_at = time.monotonic() + interval_s
        time.sleep(interval_s)
        run_operation()
        if (delay_s := time.monotonic() - due_at) > _MIN_STALL_S:
            _write_stall(source, time.time() - delay_s, delay_s)


def _watch_core(core: int) -> None:
    os.sched_setaffinity(threading.get_native_id(), [core])
    _time_operation("timer", _CORE_INTERVAL_S, lambda: None)


def _watch_disk() -> None:
    with tempfile.TemporaryFile(dir=sys.argv[2]) as file:

        def sync_byte() -> None:
            os.pwrite(file.fileno(), b"0", 0)
            os.fdatasync(file.fileno())

        _time_operation("disk", _DISK_INTERVAL_S, sync_byte)


def _watch_load(cores: set[int]) -> None:
    """Record when `cores` are stolen or overloaded.

    A core that is shared in short slices delays no timer for long, but slows every process.
    """
    before, started_at = psutil.cpu_times(percpu=True), time.time()
    idle_at = started_at
    while True:
        time.sleep(_LOAD_INTERVAL_S)
        after, now = psutil.cpu_times(percpu=True), time.time()
        if (stolen_s := max(after[c].steal - before[c].steal for c in cores)) > _MIN_STOLEN_S:
            _write_stall("steal", started_at, stolen_s)
        idle_s = sum(
            after[c].idle + after[c].iowait - before[c].idle - before[c].iowait for c in cores
        )
        if idle_s <= (1 - SATURATED_LOAD) * len(cores) * (now - started_at):
            _write_stall("saturation", idle_at, now - idle_at)
        else:
            idle_at = now
        before, started_at = after, now


def _watch_machine() -> None:
    cores = os.sched_getaffinity(0)
    watchers: list[Callable[[], None]] = [_watch_disk, functools.partial(_watch_load, cores)]
    watchers += [functools.partial(_watch_core, core) for core in cores]
    for watcher in watchers:
        threading.Thread(target=watcher, daemon=True).start()
    sys.stdin.read()


if __name__ == "__main__":
    _watch_machine()
