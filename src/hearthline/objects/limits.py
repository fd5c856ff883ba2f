"""The bounds on the calls that one process has open to the object store."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from hearthline.objects.interface import MAX_OBJECT_BYTES, ObjectStoreUnavailableError

CALL_TIMEOUT_S = 5.0
"""The timeout of a whole call, with its wait for a slot and its retries."""
MIN_BYTES_PER_S = 2 << 20
"""Calls get the time to move their data at this rate together, in addition to `CALL_TIMEOUT_S`."""
MAX_PENDING_CALLS = 4096
MIN_TRANSFER_BYTES = 64 << 10
"""A smaller call does not count as a transfer."""


class Transfers:
    """The calls that move data. They share one link, so each lengthens the others' timeouts."""

    def __init__(self) -> None:
        self._sizes: dict[asyncio.Timeout, int] = {}
        self._added_bytes: dict[asyncio.Timeout, int] = {}

    def add_transfer(self, timeout: asyncio.Timeout, size_bytes: int) -> None:
        if size_bytes >= MIN_TRANSFER_BYTES and timeout not in self._sizes:
            for other in self._sizes:
                self._extend_timeout(other, size_bytes)
            self._sizes[timeout] = size_bytes
            self._extend_timeout(timeout, sum(self._sizes.values()))

    def remove_transfer(self, timeout: asyncio.Timeout) -> None:
        self._sizes.pop(timeout, None)
        self._added_bytes.pop(timeout, None)

    def _extend_timeout(self, timeout: asyncio.Timeout, size_bytes: int) -> None:
        """Allow for `size_bytes` more, up to `MAX_OBJECT_BYTES` in all, so that a stall ends."""
        added_bytes = self._added_bytes.get(timeout, 0)
        size_bytes = min(size_bytes, MAX_OBJECT_BYTES - added_bytes)
        if not timeout.expired() and (due_at := timeout.when()):
            self._added_bytes[timeout] = added_bytes + size_bytes
            timeout.reschedule(due_at + size_bytes / MIN_BYTES_PER_S)


class CallLimiter:
    """Runs `max_running_count` calls at once, and queues the rest up to `MAX_PENDING_CALLS`."""

    def __init__(self, max_running_count: int) -> None:
        self.transfers = Transfers()
        self._slots = asyncio.Semaphore(max_running_count)
        self._pending_count = 0

    @contextlib.asynccontextmanager
    async def limit_call(self, path: str, size_bytes: int = 0) -> AsyncIterator[asyncio.Timeout]:
        if self._pending_count >= MAX_PENDING_CALLS:
            raise ObjectStoreUnavailableError(f"{MAX_PENDING_CALLS} calls are already pending")
        self._pending_count += 1
        timeout = asyncio.timeout(CALL_TIMEOUT_S)
        try:
            async with timeout:
                self.transfers.add_transfer(timeout, size_bytes)
                async with self._slots:
                    yield timeout
        except TimeoutError:
            raise ObjectStoreUnavailableError(f"the call for {path} timed out") from None
        finally:
            self._pending_count -= 1
            self.transfers.remove_transfer(timeout)


def compute_timeout_s(size_bytes: int) -> float:
    return CALL_TIMEOUT_S + size_bytes / MIN_BYTES_PER_S
