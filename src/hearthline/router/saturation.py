"""Signs that a router's core or its journal is saturated, and the share of requests to shed."""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from hearthline.runtime import Runtime

_INTERVAL_S = 0.05
_GAIN = 0.25
_MIN_REQUEST_COUNT = 100
"""Fewer requests than this saturate nothing, so refusing more would not reduce a delay."""

_ONSET_LOOP_LAG_S = 0.02
_MAX_LOOP_LAG_S = 0.075
_ONSET_COMMIT_LAG_S = 0.25
_MAX_COMMIT_LAG_S = 0.7


class _MeanLag:
    """A moving average. Samples are capped, so that with `_GAIN` one stays below the onset."""

    def __init__(self, onset_lag_s: float, max_lag_s: float) -> None:
        self.mean_lag_s = 0.0
        self._onset_lag_s = onset_lag_s
        self._max_lag_s = max_lag_s

    def record_lag(self, lag_s: float) -> None:
        self.mean_lag_s += _GAIN * (min(lag_s, self._max_lag_s) - self.mean_lag_s)

    def compute_shed_share(self, request_count: int) -> float:
        """Return the share of new requests to refuse, with `request_count` in progress."""
        if request_count < _MIN_REQUEST_COUNT:
            return 0.0
        excess_s = max(0.0, self.mean_lag_s - self._onset_lag_s)
        return excess_s / (self._max_lag_s - self._onset_lag_s)


class LoopLag(_MeanLag):
    """How late the event loop runs a timer: lasting saturation of the core, and single stalls."""

    def __init__(self) -> None:
        super().__init__(_ONSET_LOOP_LAG_S, _MAX_LOOP_LAG_S)
        self._last_lag_s = 0.0
        self._due_at = math.inf

    def get_stall_s(self, now: float) -> float:
        """Return the length of a stall that has just ended, whether or not the timer has run."""
        return max(self._last_lag_s, now - self._due_at)

    async def run(self, runtime: Runtime) -> None:
        while True:
            self._due_at = runtime.get_time() + _INTERVAL_S
            await asyncio.sleep(_INTERVAL_S)
            self._last_lag_s = runtime.get_time() - self._due_at
            self.record_lag(self._last_lag_s)


class CommitLag(_MeanLag):
    """How long new requests wait for the journal, which delays their first tokens."""

    def __init__(self, runtime: Runtime) -> None:
        super().__init__(_ONSET_COMMIT_LAG_S, _MAX_COMMIT_LAG_S)
        self._runtime = runtime
        self._started_at_by_id: dict[str, float] = {}
        self._last_duration_s = 0.0

    @contextlib.contextmanager
    def time_commit(self, request_id: str) -> Iterator[None]:
        started_at = self._started_at_by_id[request_id] = self._runtime.get_time()
        try:
            yield
        finally:
            del self._started_at_by_id[request_id]
        self._last_duration_s = self._runtime.get_time() - started_at

    def sample_lag(self) -> None:
        """Count a wait only while commits both succeed slowly and are pending.

        Refusals cannot shorten an election or an outage, which show only one of the two.
        """
        now = self._runtime.get_time()
        pending_s = now - next(iter(self._started_at_by_id.values()), now)
        self.record_lag(min(pending_s, self._last_duration_s))
