"""Repeats the changes of conversations that an outage has prevented, after their calls' ends."""

import asyncio
import collections
import logging
from collections.abc import Awaitable, Callable, Hashable
from http import HTTPStatus

from hearthline.protocol.errors import RequestError
from hearthline.runtime import Runtime

MAX_STEP_COUNT = 10_000

_RETRY_DELAY_S = 0.5
_TRANSIENT_STATUSES = HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.TOO_MANY_REQUESTS
_logger = logging.getLogger(__name__)


class RetryQueue:
    """Runs one step at a time, until it returns or raises a final `RequestError`."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._steps = collections.OrderedDict[Hashable, Callable[[], Awaitable[object]]]()
        """The steps in the order of their next tries."""
        self._task: asyncio.Task[None] | None = None

    def add_step(self, key: Hashable, step: Callable[[], Awaitable[object]]) -> None:
        """Queue `step`, in place of any other with `key`."""
        self._steps[key] = step
        if len(self._steps) > MAX_STEP_COUNT:
            dropped_key, _ = self._steps.popitem(last=False)
            _logger.warning("a conversation's change is dropped", extra={"key": dropped_key})
        if not self._task or self._task.done():
            self._task = self._runtime.spawn_task(self._run_steps())

    async def _run_steps(self) -> None:
        while self._steps:
            key, step = self._steps.popitem(last=False)
            try:
                await step()
            except RequestError as error:
                if error.failure.status in _TRANSIENT_STATUSES:
                    self._steps[key] = step
                    await asyncio.sleep(_RETRY_DELAY_S)
