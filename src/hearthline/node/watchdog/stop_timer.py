"""A small process whose death suspends an engine: the last guard of the power lease.

It keeps a kernel timer set to the record's `stop_at`, which only a live watchdog advances. When the
timer expires, the kernel kills this process and sends `SIGSTOP` to the engine. A separate process
lets a watchdog survive a pause, and lets its successor take over within the lease.
"""

import os
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

from hearthline.node.engine_record import EngineRecord
from hearthline.node.record_file import map_record_file
from hearthline.node.time_budget import (
    IDLE_TIMER_S,
    KILL_TIMER_S,
    LEASE_CHECK_INTERVAL_S,
    START_WINDOW_S,
)
from hearthline.node.watchdog.kernel import DeathSignal, KillTimer, set_targets

_MIN_POLL_INTERVAL_S = 0.005


class StopTimer:
    """The watchdog's end."""

    def __init__(self, record: EngineRecord, *, stops_idle_engine: bool) -> None:
        self._record = record
        self._stops_idle_engine = stops_idle_engine
        self._child: subprocess.Popen[bytes] | None = None
        self._released_children: list[subprocess.Popen[bytes]] = []
        self._targets: tuple[int, ...] = ()

    def has_fired(self) -> bool:
        return self._child is not None and self._child.poll() is not None

    def arm(self, targets: tuple[int, ...], user_id: int) -> None:
        """Keep a timer running for `targets`, which are as in kill(2) and belong to `user_id`."""
        self._released_children = [c for c in self._released_children if c.poll() is None]
        if self._child and targets == self._targets and not self.has_fired():
            return
        self.release()
        arguments = (self._record.path, int(self._stops_idle_engine), user_id, *targets)
        command = [sys.executable, "-P", "-m", __name__, *map(str, arguments)]
        self._child = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
        self._record.timer_process_id, self._targets = self._child.pid, targets
        assert self._child.stdin is not None
        self._child.stdin.write(b"\n")

    def cancel(self) -> None:
        self._record.timer_process_id = 0
        self.release()

    def release(self) -> None:
        """Leave the timer to expire. It sends no signal if the engine is idle by then."""
        if self._child and self._child.stdin:
            self._child.stdin.close()
            self._released_children.append(self._child)
        self._child = None


def _run_timer(record: EngineRecord, stops_idle_engine: int, user_id: int, *targets: int) -> None:
    os.read(sys.stdin.fileno(), 1)  # `timer_process_id` has been written.
    timer = KillTimer()
    death_signals = [DeathSignal(signal.SIGSTOP) for _ in targets]
    set_targets(death_signals, targets, user_id)
    record.armed_process_id = os.getpid()
    while record.timer_process_id == os.getpid():
        now, deadline = time.clock_gettime(time.CLOCK_BOOTTIME), record.stop_at
        is_idle = not (stops_idle_engine or record.may_have_work(now))
        if is_idle and deadline - now < KILL_TIMER_S - START_WINDOW_S:
            is_released = select.select([sys.stdin], [], [], 0)[0]
            if is_released:
                break
            deadline = now + IDLE_TIMER_S
        timer.set_deadline(deadline)
        time.sleep(min(LEASE_CHECK_INTERVAL_S, max(_MIN_POLL_INTERVAL_S, (deadline - now) / 4)))
    for death_signal in death_signals:
        death_signal.cancel()


if __name__ == "__main__":
    for stop_signal in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop_signal, signal.SIG_IGN)
    with Path(sys.argv[1]).open("r+b") as file:
        _run_timer(map_record_file(file.fileno()), *map(int, sys.argv[2:]))
