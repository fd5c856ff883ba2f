"""Load shedding for a router whose own core is saturated, although the fleet has room."""

import asyncio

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

    def record_lag(self, lag_s: float) -> None:
        self._mean_lag_s += _GAIN * (min(lag_s, _MAX_LAG_S) - self._mean_lag_s)

    def compute_shed_share(self, request_count: int) -> float:
        """Return the share of new requests to refuse, with `request_count` in progress."""
        if request_count < _MIN_REQUEST_COUNT:
            return 0.0
        return max(0.0, (self._mean_lag_s - _ONSET_LAG_S) / (_MAX_LAG_S - _ONSET_LAG_S))

    async def run(self, runtime: Runtime) -> None:
        while True:
            due_at = runtime.get_time() + _INTERVAL_S
            await asyncio.sleep(_INTERVAL_S)
            self.record_lag(runtime.get_time() - due_at)
