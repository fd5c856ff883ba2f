"""The bounds on the calls that one process has open to the object store."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from hearthline.objects.interface import ObjectStoreUnavailableError

CALL_TIMEOUT_S = 5.0
"""The timeout of a whole call, with its wait for a slot and its retries."""
MIN_BYTES_PER_S = 2 << 20
"""A call gets the time to move its data at this rate, in addition to `CALL_TIMEOUT_S`."""
MAX_PENDING_CALLS = 4096


class CallLimiter:
    """Runs `max_running_count` calls at once, and queues the rest up to `MAX_PENDING_CALLS`."""

    def __init__(self, max_running_count: int) -> None:
        self._slots = asyncio.Semaphore(max_running_count)
        self._pending_count = 0

    @contextlib.asynccontextmanager
    async def limit_call(self, path: str, size_bytes: int = 0) -> AsyncIterator[asyncio.Timeout]:
        if self._pending_count >= MAX_PENDING_CALLS:
            raise ObjectStoreUnavailableError(f"{MAX_PENDING_CALLS} calls are already pending")
        self._pending_count += 1
        try:
            async with asyncio.timeout(compute_timeout_s(size_bytes)) as timeout, self._slots:
                yield timeout
        except TimeoutError:
            raise ObjectStoreUnavailableError(f"the call for {path} timed out") from None
        finally:
            self._pending_count -= 1


def compute_timeout_s(size_bytes: int) -> float:
    return CALL_TIMEOUT_S + size_bytes / MIN_BYTES_PER_S
