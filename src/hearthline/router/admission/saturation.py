"""Signs that a router's core or its journal is saturated, and the share of requests to shed."""

import asyncio
import itertools
import math
from collections import deque

from hearthline.runtime import Runtime

_INTERVAL_S = 0.05
_GAIN = 0.25
_PROMPT_LAG_S = 0.01
_STALL_SAMPLE_COUNT = 6
"""A connection that waited in the backlog is read several loop iterations after a stall."""
_MIN_REQUEST_COUNT = 100
"""Fewer requests than this do not saturate a core, so refusing more would not reduce the lag."""
_MIN_RELAY_REQUEST_COUNT = 16
"""One frame for each of fewer requests is relayed in about a millisecond."""
_IGNORED_WRITE_COUNT = 4
"""The oldest pending writes, which may be slow only because they are large."""

_ONSET_LOOP_LAG_S = 0.02
_MAX_LOOP_LAG_S = 0.075
_ONSET_COMMIT_LAG_S = 0.25
_MAX_COMMIT_LAG_S = 0.7
_MAX_COMMIT_SAMPLE_AGE_S = 1.0
"""Only new requests cause samples, so without them the mean would outlast a slow journal."""


class _MeanLag:
    """A moving average. Samples are capped, so that with `_GAIN` one stays below the onset."""

    def __init__(self, onset_lag_s: float, max_lag_s: float) -> None:
        self.mean_lag_s = 0.0
        self._onset_lag_s = onset_lag_s
        self._max_lag_s = max_lag_s

    def record_lag(self, lag_s: float) -> None:
        self.mean_lag_s += _GAIN * (min(lag_s, self._max_lag_s) - self.mean_lag_s)

    def _scale_lag(self) -> float:
        """Return 0 up to the onset, and 1 at the maximum."""
        excess_s = max(0.0, self.mean_lag_s - self._onset_lag_s)
        return excess_s / (self._max_lag_s - self._onset_lag_s)


class LoopLag(_MeanLag):
    """How late the event loop runs a timer: lasting saturation of the core, and single stalls."""

    def __init__(self) -> None:
        super().__init__(_ONSET_LOOP_LAG_S, _MAX_LOOP_LAG_S)
        self._recent_lags_s: deque[float] = deque([0.0], _STALL_SAMPLE_COUNT)
        self._due_at = self._caught_up_at = math.inf
        self._stall_ended_at = -math.inf

    def get_stall_s(self, now: float) -> float:
        """Return the length of a stall that has just ended, whether or not the timer has run."""
        return max(*self._recent_lags_s, now - self._due_at)

    def has_stalled_since(self, start_at: float, now: float) -> bool:
        return self._stall_ended_at > start_at or now - self._due_at >= _INTERVAL_S

    def get_backlog_age_s(self, now: float) -> float:
        """Return the time since the loop had last caught up with all of its stalls."""
        return max(0.0, now - self._caught_up_at)

    def get_input_wait_s(self, now: float) -> float:
        """Return the longest that input read at `now` may have waited, or 0 if the loop is prompt.

        Input is read between any two samples, and a stall may begin an interval before one is due.
        """
        if self._recent_lags_s[-1] + max(0.0, now - self._due_at) < _PROMPT_LAG_S:
            return 0.0
        return now - self._due_at + self._recent_lags_s[-1] + 2 * _INTERVAL_S

    def get_relay_lag_s(self, request_count: int) -> float:
        """Return the mean lag, or 0 if the frames of `request_count` requests cannot cause it."""
        return self.mean_lag_s if request_count >= _MIN_RELAY_REQUEST_COUNT else 0.0

    def compute_shed_share(self, request_count: int) -> float:
        """Return the share of new requests to refuse, with `request_count` in progress."""
        return self._scale_lag() if request_count >= _MIN_REQUEST_COUNT else 0.0

    async def run(self, runtime: Runtime) -> None:
        while True:
            self._due_at = runtime.get_time() + _INTERVAL_S
            await asyncio.sleep(_INTERVAL_S)
            await runtime.wait_for_input()
            lag_s = runtime.get_time() - self._due_at
            self._recent_lags_s.append(lag_s)
            if lag_s >= _INTERVAL_S:
                self._stall_ended_at = self._due_at + lag_s
            if max(self._recent_lags_s) < _INTERVAL_S:
                self._caught_up_at = self._due_at
            self.record_lag(lag_s)


class CommitLag(_MeanLag):
    """How long the writes of records wait for the journal, with their retries."""

    def __init__(self) -> None:
        super().__init__(_ONSET_COMMIT_LAG_S, _MAX_COMMIT_LAG_S)
        self._started_at_by_id: dict[str, float] = {}
        self._last_duration_s = 0.0
        self._sampled_at = -math.inf

    def start_write(self, request_id: str, now: float) -> None:
        self._started_at_by_id[request_id] = now

    def record_try(self, request_id: str, now: float) -> None:
        """Note that a try has committed or timed out."""
        self._last_duration_s = now - self._started_at_by_id[request_id]

    def finish_write(self, request_id: str) -> None:
        del self._started_at_by_id[request_id]

    def get_lag_s(self, now: float) -> float:
        """Count a wait only while writes are pending, and the latest try was as slow.

        An election shows only one of the two at a time, and refusals cannot shorten it.
        """
        start_times = itertools.islice(self._started_at_by_id.values(), _IGNORED_WRITE_COUNT, None)
        return min(now - next(start_times, now), self._last_duration_s)

    def update_shed_share(self, now: float) -> float:
        """Take a sample, and return the share of new requests to refuse."""
        if now - self._sampled_at > _MAX_COMMIT_SAMPLE_AGE_S:
            self.mean_lag_s = 0.0
        self._sampled_at = now
        self.record_lag(self.get_lag_s(now))
        return self._scale_lag()
