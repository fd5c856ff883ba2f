"""Backpressure for the large messages of a link that all tenants share."""

import asyncio

from hearthline.protocol.link import Link

_SMALL_PAYLOAD_BYTES = 16 << 10
_MAX_UNSENT_BYTES = 1 << 20
"""With one more frame, this is far below the size at which a link is closed."""
_POLL_INTERVAL_S = 0.005


class Pacer:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._queue_lock = asyncio.Lock()

    async def wait_for_buffer(self, byte_count: int) -> None:
        """Return when a payload of `byte_count` may be sent, which the caller must do at once.

        A small payload never waits, and large ones keep their order.
        """
        if byte_count > _SMALL_PAYLOAD_BYTES:
            async with self._queue_lock:
                while self._link.unsent_byte_count > _MAX_UNSENT_BYTES:
                    await asyncio.sleep(_POLL_INTERVAL_S)
