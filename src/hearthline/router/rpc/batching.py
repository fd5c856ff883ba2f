"""Sends the relayed chunks of many streams in one write. See journal/forwarding.md."""

import asyncio

from hearthline.protocol.link import Link, Message

MAX_DELAY_S = 0.01
"""Homes send their chunks in groups, which arrive within about this time."""


class WriteBatcher:
    """Keeps the order of all messages that are sent through it."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._last_message: Message | None = None
        """The link has deferred the earlier ones, and sends them with this one."""
        self._timer: asyncio.TimerHandle | None = None

    def send_message(self, message: Message) -> None:
        if self._last_message:
            self._link.defer(self._last_message)
            self._last_message = None
        self._link.send(message)

    def batch_message(self, message: Message) -> None:
        """Send `message` with the next other one, or within `MAX_DELAY_S`."""
        if self._last_message:
            self._link.defer(self._last_message)
        self._last_message = message
        self._timer = self._timer or asyncio.get_running_loop().call_later(MAX_DELAY_S, self._flush)

    def _flush(self) -> None:
        message, self._last_message, self._timer = self._last_message, None, None
        if message:
            self._link.send(message)
