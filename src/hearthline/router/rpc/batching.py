"""Sends the relayed chunks of many streams in one write. See journal/forwarding.md."""

import asyncio

from hearthline.protocol.link import Link, Message


class WriteBatcher:
    """Keeps the order of all messages that are sent through it.

    A batch ends with the event loop's iteration, because one poll reads the chunks of many homes.
    """

    def __init__(self) -> None:
        self._last_messages: dict[Link, Message] = {}
        """Each link has deferred the earlier ones, and sends them with this one."""
        self._is_flush_scheduled = False

    def send_message(self, link: Link, message: Message) -> None:
        if link in self._last_messages:
            link.defer(self._last_messages.pop(link))
        link.send(message)

    def batch_message(self, link: Link, message: Message) -> None:
        if link in self._last_messages:
            link.defer(self._last_messages[link])
        elif not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush_links)
        self._last_messages[link] = message

    def _flush_links(self) -> None:
        messages, self._last_messages, self._is_flush_scheduled = self._last_messages, {}, False
        for link, message in messages.items():
            link.send(message)
