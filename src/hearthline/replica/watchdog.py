"""Suspends etcd while its supervisor hangs, because no history would cover its writes meanwhile.

Run as `python -I -S watchdog.py PID`. The supervisor writes a byte to standard input after each
tick. It is etcd's parent, so the PID is not reused while it hangs.
"""

import contextlib
import os
import select
import signal
import sys

TICK_TIMEOUT_S = 2.0


def watch_ticks(etcd_pid: int) -> None:
    while True:
        if is_overdue := not select.select([sys.stdin], [], [], TICK_TIMEOUT_S)[0]:
            os.kill(etcd_pid, signal.SIGSTOP)
        if not os.read(sys.stdin.fileno(), 4096):
            return
        if is_overdue:
            os.kill(etcd_pid, signal.SIGCONT)


if __name__ == "__main__":
    with contextlib.suppress(ProcessLookupError, KeyboardInterrupt):
        watch_ticks(int(sys.argv[1]))
