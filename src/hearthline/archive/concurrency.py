"""Concurrent calls to the object store, of which background work may have only a few open."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

MAX_CONCURRENT_CALLS = 16

_A = TypeVar("_A")
_R = TypeVar("_R")


async def map_concurrently(call: Callable[[_A], Awaitable[_R]], items: Iterable[_A]) -> list[_R]:
    """Return the results in the order of `items`. No call is still running after an error."""
    results: list[_R] = []
    remaining = iter(items)
    while group := list(itertools.islice(remaining, MAX_CONCURRENT_CALLS)):
        for result in await asyncio.gather(*map(call, group), return_exceptions=True):
            if isinstance(result, BaseException):
                raise result
            results.append(result)
    return results
