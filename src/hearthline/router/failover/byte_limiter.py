"""A semaphore whose holders each take a number of bytes."""

import asyncio
import contextlib
from collections.abc import AsyncIterator


class ByteLimiter:
    """First in, first out. A holder of more than `limit_bytes` runs alone."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._held_bytes = 0
        self._queue_lock = asyncio.Lock()
        self._released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def hold_bytes(self, byte_count: int) -> AsyncIterator[None]:
        async with self._queue_lock:
            while self._held_bytes and self._held_bytes + byte_count > self._limit_bytes:
                self._released.clear()
                await self._released.wait()
            self._held_bytes += byte_count
        try:
            yield
        finally:
            self._held_bytes -= byte_count
            self._released.set()
