"""Concurrent calls whose failure leaves no reference cycle, which would hold their data."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router.failures import DRAINING

_T = TypeVar("_T")


async def run_concurrently(call: Callable[[_T], Awaitable[object]], items: Iterable[_T]) -> None:
    """Run `call` for all `items` at once. The first `RequestError` cancels the others.

    An exception that passes through a `TaskGroup` stays in a cycle with the frames of its tasks, so
    a new one is raised in its place.
    """
    failures: list[Failure] = []
    tasks: list[asyncio.Task[None]] = []

    async def run_call(item: _T) -> None:
        try:
            await call(item)
        except asyncio.CancelledError:
            # A stopping router cancels tasks that `call` awaits. `TaskGroup` would ignore that.
            failures.append(DRAINING)
            raise
        except RequestError as error:
            failures.append(error.failure)
            while tasks:
                tasks.pop().cancel()

    try:
        async with asyncio.TaskGroup() as group:
            tasks += [group.create_task(run_call(each)) for each in items]
    finally:
        tasks.clear()
    if failures:
        raise RequestError(failures[0])
