"""A semaphore that serves the earliest timeout first.

In order of arrival, each request's first read would precede every request's further reads, and a
burst would time out with few requests complete.
"""

import asyncio
import bisect


class ReadSlots:
    def __init__(self, slot_count: int) -> None:
        self._free_count = slot_count
        self._waiters: list[tuple[float, asyncio.Event]] = []

    async def acquire_slot(self, timeout_at: float, now: float) -> None:
        """Take a slot, or raise `TimeoutError` if none is free by `timeout_at`."""
        if self._free_count:
            self._free_count -= 1
            return
        waiter = timeout_at, (is_granted := asyncio.Event())
        bisect.insort(self._waiters, waiter, key=lambda each: each[0])
        try:
            async with asyncio.timeout(timeout_at - now):
                await is_granted.wait()
        except BaseException:
            if is_granted.is_set():
                self.release_slot()
            else:
                start = bisect.bisect_left(self._waiters, timeout_at, key=lambda each: each[0])
                del self._waiters[self._waiters.index(waiter, start)]
            raise

    def release_slot(self) -> None:
        if self._waiters:
            self._waiters.pop(0)[1].set()
        else:
            self._free_count += 1
