"""When nodes send the output of streams.

A frame costs the router much less directly after another, while its code is in the CPU's caches.
So consecutive grants form a group, whose frames arrive together. See journal/router-cpu.md.
"""

import bisect
import math
from collections.abc import Callable

from hearthline.router.fleet.polling import STEP_S

GROUP_SIZE = 64
"""One frame from each stream of a group occupies the event loop for a few milliseconds."""

_MAX_GROUP_AGE_S = 2.0
_BUSY_CORE_FRACTIONS = (0.5, 0.7, 0.8)
_BUSY_INTERVALS_MS = (0, 250, 500, 750)
"""The shortest interval below and above each of those fractions. It postpones refusals."""


class FlushSchedule:
    def __init__(self, get_cpu_time: Callable[[], float], min_interval_ms: int) -> None:
        self._min_interval_ms = min_interval_ms
        self._get_cpu_time = get_cpu_time
        self._started_at, self._started_cpu_s = -math.inf, 0.0
        """The start of the current group."""
        self._interval_ms = self._remaining_count = 0

    def assign_stream(self, rtt_s: float, now: float) -> tuple[int, int]:
        """Return `flush_interval_ms` and `flush_offset_ms` for a grant that is sent at `now`."""
        age_s = now - self._started_at
        if age_s > (_MAX_GROUP_AGE_S if self._remaining_count > 0 else STEP_S):
            cpu_s = self._get_cpu_time()
            level = bisect.bisect(_BUSY_CORE_FRACTIONS, (cpu_s - self._started_cpu_s) / age_s)
            self._interval_ms = max(self._min_interval_ms, _BUSY_INTERVALS_MS[level])
            self._remaining_count = GROUP_SIZE
            self._started_at, self._started_cpu_s = now, cpu_s
        self._remaining_count -= 1
        offset_s = self._started_at - self._started_at % STEP_S - now - rtt_s
        return self._interval_ms, round(1000 * offset_s) % self._interval_ms
