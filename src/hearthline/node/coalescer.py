"""One flush timer for many attempts, so that a home wakes once and writes once to each link."""

import asyncio
from typing import Protocol

from hearthline.protocol.link import Link, Message


class Flushable(Protocol):
    def collect_output(self) -> None:
        """Number the output that has arrived since the last flush."""

    def take_update(self) -> tuple[Link, Message] | None:
        """Return what the holder has not received, which the caller must send."""


class Coalescer:
    """Flushes `delay_s` after the oldest unsent token of any of its attempts."""

    def __init__(self, delay_s: float) -> None:
        self.delay_s = delay_s
        self._attempts: list[Flushable] = []

    def schedule_flush(self, attempt: Flushable) -> None:
        if not self._attempts:
            asyncio.get_running_loop().call_later(self.delay_s, self._flush_attempts)
        self._attempts.append(attempt)

    def _flush_attempts(self) -> None:
        attempts, self._attempts = self._attempts, []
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
