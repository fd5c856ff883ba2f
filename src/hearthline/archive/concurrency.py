"""Concurrent calls to the object store, of which background work may have only a few open."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

MAX_CONCURRENT_CALLS = 16

_A = TypeVar("_A")
_R = TypeVar("_R")


async def map_concurrently(call: Callable[[_A], Awaitable[_R]], items: Iterable[_A]) -> list[_R]:
    """Return the results in the order of `items`. No call is still running after an error.

    This is for calls that only count together. Independent ones use `jobs.process_items`.
    """
    arguments = list(items)
    remaining, results, errors = enumerate(arguments), dict[int, _R](), list[Exception]()

    async def run_worker() -> None:
        for index, argument in remaining:
            try:
                results[index] = await call(argument)
            except Exception as error:
                errors.append(error)
            if errors:
                return

    await asyncio.gather(*(run_worker() for _ in arguments[:MAX_CONCURRENT_CALLS]))
    if errors:
        del errors[1:]
        raise errors.pop()  # A reference from this frame would form a cycle with the traceback.
    return [results[index] for index in range(len(arguments))]
