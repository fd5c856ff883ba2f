"""Keeps the work on files and batches from delaying a router's interactive calls."""

import asyncio
import math
from collections.abc import Callable

from hearthline.router.fleet.loop_lag import LoopLag

_SLICE_S = 0.001
_MAX_IDLE_LAG_S = 0.003
"""Well below the lag at which admission refuses interactive requests."""
_DELAY_PER_LAG = 5
_MAX_DELAY_S = 0.1


class CpuPacer:
    """Grants slices of the event loop in FIFO order, and fewer while the loop lags."""

    def __init__(self, loop_lag: LoopLag, get_time: Callable[[], float]) -> None:
        self._loop_lag = loop_lag
        self._get_time = get_time
        self._lock = asyncio.Lock()
        self._slice_ends_at = -math.inf

    async def wait_for_slice(self) -> None:
        """Call this before each short step. It returns at once within the current slice."""
        if self._get_time() < self._slice_ends_at:
            return
        async with self._lock:
            excess_lag_s = self._loop_lag.standing_lag_s - _MAX_IDLE_LAG_S
            await asyncio.sleep(min(_MAX_DELAY_S, _DELAY_PER_LAG * excess_lag_s))
            self._slice_ends_at = self._get_time() + _SLICE_S
