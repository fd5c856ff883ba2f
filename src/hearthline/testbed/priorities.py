"""Real-time scheduling for the harness's processes whose delay would distort a measurement."""

import contextlib
import os

LOAD_WORKER_PRIORITY = 1
DELAY_LINE_PRIORITY = 2


def set_realtime_priority(pid: int, priority: int) -> None:
    """Give `pid` a real-time priority.

    Without the privilege, do nothing. The report shows the resulting delay. A nice value is not
    enough: see journal/link-emulation.md.
    """
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(priority))
