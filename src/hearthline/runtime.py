"""Clocks and randomness, injected so that the simulator can replace them.

Code that the simulator runs may use asyncio tasks, futures and timers. It reads time and
randomness only from a `Runtime`, and never iterates over a set of strings or objects, whose
order differs between processes.
"""

import asyncio
import functools
import importlib.metadata
import logging
import random
import secrets
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, TypeVar

from hearthline.protocol.batching import Batcher

read_lease_clock = functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME)
"""The clock of the agent and the watchdog. Unlike `time.monotonic`, it counts a suspend to RAM."""

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


@functools.cache
def get_release() -> str:
    """Return the installed version of Hearthline."""
    return importlib.metadata.version("hearthline")


@dataclass(slots=True)
class Runtime:
    """The environment of one process. The defaults are the real clocks and entropy."""

    get_time: Callable[[], float] = time.monotonic
    get_wall_time: Callable[[], float] = time.time
    generate_secret: Callable[[int], bytes] = secrets.token_bytes
    rng: random.Random = field(default_factory=random.Random)
    get_cpu_time: Callable[[], float] = float
    """Constant unless the process measures its own load."""
    batcher: Batcher = field(default_factory=Batcher)
    _tasks: dict[asyncio.Task[Any], None] = field(default_factory=dict)

    def spawn_task(self, coroutine: Coroutine[Any, Any, _T]) -> asyncio.Task[_T]:
        """Run `coroutine` in the background, keep it referenced and log its failure."""
        task = asyncio.get_running_loop().create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._forget_task)
        return task

    async def cancel_tasks(self) -> None:
        """Cancel every task of `spawn_task` and wait for them to end."""
        while tasks := list(self._tasks):
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def add_jitter(self, delay_s: float) -> float:
        """Return a delay drawn uniformly from 0.5 to 1.5 times `delay_s`."""
        return delay_s * (0.5 + self.rng.random())

    def _forget_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()):
            _logger.error("background task failed", exc_info=error)
