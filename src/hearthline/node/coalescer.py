"""One flush timer for all attempts, so that a home wakes once and writes once to each link."""

import asyncio
import math
from collections.abc import Callable
from typing import Protocol

from hearthline.protocol.link import Link, Message

NON_STREAMING_DELAY_S = 1.0
MAX_STREAM_DELAY_S = 0.2
_MAX_DELAY_RATIO = 4
_READER_TOKENS_PER_S = 20
"""Several times a person's reading speed."""


class Flushable(Protocol):
    def collect_output(self) -> None:
        """Number the output that has arrived since the last flush."""

    def take_update(self) -> tuple[Link, Message] | None:
        """Return what the holder has not received, which the caller must send."""


class Coalescer:
    """A flush includes every attempt that would be due within `min_delay_s`."""

    def __init__(self, min_delay_s: float, get_time: Callable[[], float]) -> None:
        self._min_delay_s = min_delay_s
        self._max_delay_s = min(_MAX_DELAY_RATIO * min_delay_s, MAX_STREAM_DELAY_S)
        self._get_time = get_time
        self._due_times: dict[Flushable, float] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf

    def compute_stream_delay_s(self, token_count: int, elapsed_s: float) -> float:
        """Return half of the time that a reader needs for the unread tokens, within the limits."""
        lead_s = token_count / _READER_TOKENS_PER_S - elapsed_s
        return max(self._min_delay_s, min(lead_s / 2, self._max_delay_s))

    def schedule_flush(self, attempt: Flushable, due_at: float) -> None:
        self._due_times[attempt] = due_at
        self._schedule_timer(due_at)

    def _schedule_timer(self, due_at: float) -> None:
        if due_at < self._timer_at:
            if self._timer:
                self._timer.cancel()
            delay_s, self._timer_at = max(0.0, due_at - self._get_time()), due_at
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._flush_attempts)

    def _flush_attempts(self) -> None:
        limit_at = max(self._timer_at, self._get_time()) + self._min_delay_s
        self._timer, self._timer_at = None, math.inf
        attempts = [attempt for attempt, due_at in self._due_times.items() if due_at <= limit_at]
        for attempt in attempts:
            del self._due_times[attempt]
        self._schedule_timer(min(self._due_times.values(), default=math.inf))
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
