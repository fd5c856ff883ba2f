"""How late the router's event loop runs a timer: lasting saturation, and single stalls."""

import asyncio
import math
from collections import deque

from hearthline.protocol.batching import Batcher
from hearthline.runtime import Runtime

SAMPLE_INTERVAL_S = 0.05
BATCHING_LAG_S = 0.005
"""From this standing lag on, an iteration of the loop has several requests at the same step."""

_NEGLIGIBLE_LAG_S = 0.01
_STALL_SAMPLE_COUNT = 6
"""A connection that waited in the backlog is read several loop iterations after a stall."""
_MAX_STALL_COUNT = 32
_MEAN_TIME_CONSTANT_S = 5.0
"""Several poll intervals, because all forwarding routers act on the same mean."""
_MAX_COUNTED_LAG_S = 0.2
"""One long pause says little about the next seconds."""


class LoopLag:
    """Measures the delay of the router's event loop, and remembers its recent stalls."""

    def __init__(self) -> None:
        self.standing_lag_s = 0.0
        """The median of the last three samples, which a single stall does not raise."""
        self.mean_lag_s = 0.0
        """The recent mean over time, in which a stall counts for its whole length."""
        self.batcher = Batcher()
        """Active while the loop lags. Only a real process has CPU caches, and sets its own."""
        self._recent_lags_s = deque([0.0] * _STALL_SAMPLE_COUNT, _STALL_SAMPLE_COUNT)
        self._due_at = self._caught_up_at = math.inf
        self._stalls = deque[tuple[float, float]](maxlen=_MAX_STALL_COUNT)
        """The end and the length of each recent stall."""

    def get_stall_s(self, now: float) -> float:
        """Return the length of a stall that has just ended, whether or not the timer has run."""
        return max(*self._recent_lags_s, now - self._due_at)

    def has_stalled_since(self, start_at: float, now: float) -> bool:
        """Return whether stalls took most of the time from `start_at` to `now`."""
        stalled_s = sum(lag_s for ended_at, lag_s in self._stalls if ended_at > start_at)
        return 2 * (stalled_s + max(0.0, now - self._due_at)) > now - start_at

    def get_backlog_age_s(self, now: float) -> float:
        """Return the time since the loop had last caught up with all of its stalls."""
        return max(0.0, now - self._caught_up_at)

    def get_input_wait_s(self, now: float) -> float:
        """Return the longest that input read at `now` may have waited, or 0 without any lag.

        Input is read between any two samples, and a stall may begin an interval before one is due.
        """
        if self._recent_lags_s[-1] + max(0.0, now - self._due_at) < _NEGLIGIBLE_LAG_S:
            return 0.0
        return now - self._due_at + self._recent_lags_s[-1] + 2 * SAMPLE_INTERVAL_S

    def record_lag(self, lag_s: float) -> None:
        lags_s = self._recent_lags_s
        lags_s.append(lag_s)
        self.standing_lag_s = sorted((lags_s[-3], lags_s[-2], lag_s))[1]
        self.batcher.is_active = self.standing_lag_s >= BATCHING_LAG_S
        counted_s = min(lag_s, _MAX_COUNTED_LAG_S)
        gain = (SAMPLE_INTERVAL_S + counted_s) / _MEAN_TIME_CONSTANT_S
        self.mean_lag_s += gain * (counted_s - self.mean_lag_s)
        if lag_s >= SAMPLE_INTERVAL_S:
            self._stalls.append((self._due_at + lag_s, lag_s))
        if max(lags_s) < SAMPLE_INTERVAL_S:
            self._caught_up_at = self._due_at

    async def run(self, runtime: Runtime) -> None:
        while True:
            self._due_at = runtime.get_time() + SAMPLE_INTERVAL_S
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self.record_lag(max(0.0, runtime.get_time() - self._due_at))
