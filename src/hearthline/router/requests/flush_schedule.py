"""When nodes send the output of streams that are ahead of their readers.

A frame costs the router much less directly after another, while its code is in the CPU's caches.
So consecutive grants form a group, whose frames arrive together. See journal/io-stack.md.
"""

from hearthline.router.fleet.loop_lag import LoopLag

MIN_INTERVAL_S = 0.25
MAX_INTERVAL_S = 0.75
GROUP_SIZE = 64
"""One frame from each stream of a group occupies the event loop for a few milliseconds."""

_MAX_GROUP_AGE_S = 2.0
_BUSY_LAG_S = 0.003
"""Above this mean lag of the event loop, the interval grows in proportion to it."""


class FlushSchedule:
    def __init__(self, loop_lag: LoopLag) -> None:
        self._loop_lag = loop_lag
        self._mean_lag_s = self._group_started_at = 0.0
        self._interval_ms = self._remaining_count = 0

    def assign_stream(self, rtt_s: float, now: float) -> tuple[int, int]:
        """Return `flush_interval_ms` and `flush_offset_ms` for a grant that is sent at `now`."""
        self._mean_lag_s += (self._loop_lag.standing_lag_s - self._mean_lag_s) / GROUP_SIZE
        if not self._remaining_count or now > self._group_started_at + _MAX_GROUP_AGE_S:
            interval_s = MIN_INTERVAL_S * max(1.0, self._mean_lag_s / _BUSY_LAG_S)
            self._interval_ms = round(1000 * min(interval_s, MAX_INTERVAL_S))
            self._remaining_count, self._group_started_at = GROUP_SIZE, now
        self._remaining_count -= 1
        offset_ms = round(1000 * (self._group_started_at - now - rtt_s))
        return self._interval_ms, offset_ms % self._interval_ms
