"""Runs the same step for many requests in a row, while the event loop is saturated.

A step that has just run finds its code in the CPU's caches, and takes a fraction of its time.
With few requests in an iteration, deferring it only adds delay. See journal/router-cpu.md.
"""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

_T = TypeVar("_T")


class Batcher:
    def __init__(self) -> None:
        self.is_active = False
        self._batches: dict[Callable[[Any], None], list[Any]] = {}
        """The items of each deferred step. One iteration of the loop bounds them."""

    def run_step(self, step: Callable[[_T], None], item: _T) -> None:
        """Call `step(item)` now or, if `is_active`, in the next iteration beside its other calls.

        So a later call can overtake a deferred one.
        """
        if not self.is_active:
            step(item)
        elif items := self._batches.get(step):
            items.append(item)
        else:
            self._batches[step] = [item]
            asyncio.get_running_loop().call_soon(self._run_batch, step)

    async def end_step(self) -> None:
        """If `is_active`, let the iteration's other tasks finish the step that the caller has."""
        if self.is_active:
            await asyncio.sleep(0)

    def _run_batch(self, step: Callable[[Any], None]) -> None:
        for item in self._batches.pop(step):
            try:
                step(item)
            except Exception as error:
                context = {"message": f"{step.__qualname__} failed", "exception": error}
                asyncio.get_running_loop().call_exception_handler(context)
