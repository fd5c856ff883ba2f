"""How late a router's own event loop runs: lasting saturation of its core, and single stalls."""

import asyncio
import math

from hearthline.runtime import Runtime

_INTERVAL_S = 0.05
_GAIN = 0.25
_ONSET_LAG_S = 0.02
_MAX_LAG_S = 0.075
"""Samples are capped at this, so that with `_GAIN` a single pause stays below the onset."""
_MIN_REQUEST_COUNT = 100
"""Fewer requests than this do not saturate a core, so refusing more would not reduce the lag."""


class LoopLag:
    """A moving average of how late the event loop runs a timer."""

    def __init__(self) -> None:
        self._mean_lag_s = 0.0
        self._last_lag_s = 0.0
        self._due_at = math.inf

    def get_stall_s(self, now: float) -> float:
        """Return the length of a stall that has just ended, whether or not the timer has run."""
        return max(self._last_lag_s, now - self._due_at)

    def record_lag(self, lag_s: float) -> None:
        self._last_lag_s = lag_s
        self._mean_lag_s += _GAIN * (min(lag_s, _MAX_LAG_S) - self._mean_lag_s)

    def compute_shed_share(self, request_count: int) -> float:
        """Return the share of new requests to refuse, with `request_count` in progress."""
        if request_count < _MIN_REQUEST_COUNT:
            return 0.0
        return max(0.0, (self._mean_lag_s - _ONSET_LAG_S) / (_MAX_LAG_S - _ONSET_LAG_S))

    async def run(self, runtime: Runtime) -> None:
        while True:
            self._due_at = runtime.get_time() + _INTERVAL_S
            await asyncio.sleep(_INTERVAL_S)
            self.record_lag(runtime.get_time() - self._due_at)
