"""Keeps the store's background loops running."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

RESTART_DELAY_S = 1.0

_logger = logging.getLogger(__name__)


async def restart_on_error(run_loop: Callable[[], Awaitable[None]]) -> None:
    """Await `run_loop`, and call it again after each exception, which is logged."""
    while True:
        try:
            return await run_loop()
        except Exception:
            _logger.exception("restarting a background loop of the journal client")
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError from None  # `gather` reports only the child's error.
            await asyncio.sleep(RESTART_DELAY_S)
