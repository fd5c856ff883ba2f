"""When nodes send the output of streams.

The streams of one link share a phase, so one write of the home and one read of the router carry
a frame of each. The links' phases are spread over the steps of the polls.
See journal/router-cpu.md.
"""

import bisect
import math
from collections.abc import Callable

from hearthline.router.fleet.node_link import NodeLink
from hearthline.router.fleet.polling import STEP_S

_LOAD_WINDOW_S = 0.5
_BUSY_CORE_FRACTIONS = (0.5, 0.7, 0.8)
_BUSY_INTERVALS_MS = (0, 250, 500, 750)
"""The shortest interval below and above each of those fractions. It postpones refusals."""
_STEP_MS = round(1000 * STEP_S)


class FlushSchedule:
    def __init__(self, get_cpu_time: Callable[[], float], min_interval_ms: int) -> None:
        self.core_fraction = 0.0
        """The share of its core that the router has used before the latest grants."""
        self._min_interval_ms = self._interval_ms = min_interval_ms
        self._get_cpu_time = get_cpu_time
        self._measured_at, self._measured_cpu_s = -math.inf, 0.0

    def assign_stream(self, node: NodeLink, now: float) -> tuple[int, int]:
        """Return `flush_interval_ms` and `flush_offset_ms` for a grant that is sent at `now`."""
        if (age_s := now - self._measured_at) > _LOAD_WINDOW_S:
            cpu_s = self._get_cpu_time()
            self.core_fraction = (cpu_s - self._measured_cpu_s) / age_s
            level = bisect.bisect(_BUSY_CORE_FRACTIONS, self.core_fraction)
            self._interval_ms = max(self._min_interval_ms, _BUSY_INTERVALS_MS[level])
            self._measured_at, self._measured_cpu_s = now, cpu_s
        # The hash modulo the number of routers decides which of them prefers the home.
        phase_ms = _STEP_MS * (node.gpus[0].id_hash >> 32)
        offset_ms = phase_ms - round(1000 * (now + node.health.rtt_s))
        return self._interval_ms, offset_ms % self._interval_ms
