"""Polling for a condition, in synchronous and in asynchronous tests."""

import asyncio
import contextlib
import inspect
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hearthline.store.interface import StoreUnavailableError

WAIT_TIMEOUT_S = 60.0
_BACKOFF_FRACTION = 0.03
"""The least polling interval, as a fraction of the time waited. Many polls run a whole command."""

_T = TypeVar("_T")


def wait_until(
    get_result: Callable[[], _T], timeout_s: float = WAIT_TIMEOUT_S, interval_s: float = 0.02
) -> _T:
    """Return the first true result of `get_result`."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"{get_result} is still {result!r} after {timeout_s} s"
        waited_s = time.monotonic() - deadline + timeout_s
        time.sleep(max(interval_s, _BACKOFF_FRACTION * waited_s))
    return result


async def wait_for_result(
    get_result: Callable[[], Awaitable[_T] | _T], interval_s: float = 0.05
) -> _T:
    """Like `wait_until`, on an event loop. An unavailable store counts as a false result."""
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                result = get_result()
                if result := await result if inspect.isawaitable(result) else result:
                    return result
            await asyncio.sleep(interval_s)
