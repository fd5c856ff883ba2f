"""One flush timer for all attempts, so that a home wakes once and writes once to each link."""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple, Protocol

from hearthline.protocol.link import Link, Message
from hearthline.protocol.messages import FLUSH_STEP_COUNT

NON_STREAMING_DELAY_S = 1.0
MAX_STREAM_DELAY_S = 0.2
_MAX_DELAY_RATIO = 4
_PHASE_TOLERANCE = 0.25
"""Of `min_delay_s`. A link's streams share a phase, but each grant arrives with some jitter."""
_READER_TOKENS_PER_S = 20
"""Several times a person's reading speed."""


class Flushable(Protocol):
    def collect_output(self) -> None:
        """Number the output that has arrived since the last flush."""

    def take_update(self) -> tuple[Link, Message] | None:
        """Return what the holder has not received, which the caller must send."""


class FlushPeriod(NamedTuple):
    """The times at which a router asks for a stream's output."""

    start_at: float
    interval_s: float
    """0 if it has no preference."""


class Coalescer:
    """A flush includes each attempt that is due within `min_delay_s`, or less with a period."""

    def __init__(self, min_delay_s: float, get_time: Callable[[], float]) -> None:
        self._min_delay_s = min_delay_s
        self._max_delay_s = min(_MAX_DELAY_RATIO * min_delay_s, MAX_STREAM_DELAY_S)
        self._get_time = get_time
        self._windows: dict[Flushable, tuple[float, float]] = {}
        """The latest and the earliest time of each attempt's next flush."""
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf

    def plan_stream_flush(
        self, token_count: int, first_token_at: float, period: FlushPeriod, now: float
    ) -> tuple[float, bool]:
        """Return the time of the next flush, and whether it is a step of `period`.

        Beyond `min_delay_s` or one step, output waits only while a reader has unread tokens.
        A `min_delay_s` below the default overrides `period`.
        """
        lead_s = first_token_at + token_count / _READER_TOKENS_PER_S - now
        if not period.interval_s or self._max_delay_s < MAX_STREAM_DELAY_S:
            return now + max(self._min_delay_s, min(lead_s / 2, self._max_delay_s)), False
        step_s = period.interval_s / FLUSH_STEP_COUNT
        earliest_at = now + max(self._min_delay_s, step_s)
        latest_at = max(earliest_at, now + lead_s)
        period_end_at = earliest_at + (period.start_at - earliest_at) % period.interval_s
        return min(period_end_at, latest_at - (latest_at - period.start_at) % step_s), True

    def schedule_flush(self, attempt: Flushable, due_at: float, *, is_exact: bool = False) -> None:
        tolerance_s = self._min_delay_s * (_PHASE_TOLERANCE if is_exact else 1)
        self._windows[attempt] = due_at, due_at - tolerance_s
        self._schedule_timer(due_at)

    def _schedule_timer(self, due_at: float) -> None:
        if due_at < self._timer_at:
            if self._timer:
                self._timer.cancel()
            delay_s, self._timer_at = max(0.0, due_at - self._get_time()), due_at
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._flush_attempts)

    def _flush_attempts(self) -> None:
        now = max(self._timer_at, self._get_time())
        self._timer, self._timer_at = None, math.inf
        attempts = [attempt for attempt, window in self._windows.items() if window[1] <= now]
        for attempt in attempts:
            del self._windows[attempt]
        if self._windows:
            self._schedule_timer(min(self._windows.values())[0])
        for attempt in attempts:
            attempt.collect_output()
        last_messages: dict[Link, Message] = {}
        for attempt in attempts:
            if update := attempt.take_update():
                link, message = update
                if link in last_messages:
                    link.defer(last_messages[link])
                last_messages[link] = message
        for link, message in last_messages.items():
            link.send(message)
