"""When nodes send the output of streams that are ahead of their readers.

A frame costs the router much less directly after another, while its code is in the CPU's caches.
So consecutive grants form a group, whose frames arrive together. See journal/io-stack.md.
"""

from hearthline.protocol.messages import FLUSH_STEP_COUNT
from hearthline.router.fleet.loop_lag import LoopLag

MIN_INTERVAL_MS = 250
MAX_INTERVAL_FACTOR = 3
GROUP_SIZE = 64
"""One frame from each stream of a group occupies the event loop for a few milliseconds."""

_MAX_GROUP_AGE_S = 2.0
_STEP_S = MIN_INTERVAL_MS / FLUSH_STEP_COUNT / 1000
"""Groups start at multiples of this, so that their steps coincide."""
_BUSY_LAG_S = 0.004
"""Each multiple of this in the event loop's mean lag adds `MIN_INTERVAL_MS` to the interval."""


class FlushSchedule:
    def __init__(self, loop_lag: LoopLag) -> None:
        self._loop_lag = loop_lag
        self._mean_lag_s = self._group_started_at = 0.0
        self._interval_ms = self._remaining_count = 0

    def assign_stream(self, rtt_s: float, now: float) -> tuple[int, int]:
        """Return `flush_interval_ms` and `flush_offset_ms` for a grant that is sent at `now`."""
        self._mean_lag_s += (self._loop_lag.standing_lag_s - self._mean_lag_s) / GROUP_SIZE
        if not self._remaining_count or now > self._group_started_at + _MAX_GROUP_AGE_S:
            factor = min(1 + int(self._mean_lag_s / _BUSY_LAG_S), MAX_INTERVAL_FACTOR)
            self._interval_ms = factor * MIN_INTERVAL_MS
            self._remaining_count, self._group_started_at = GROUP_SIZE, now - now % _STEP_S
        self._remaining_count -= 1
        offset_ms = round(1000 * (self._group_started_at - now - rtt_s))
        return self._interval_ms, offset_ms % self._interval_ms
