"""Interrupt moderation for a router's event loop. journal/router-cpu.md has the measurements."""

import asyncio
import time

_ACTIVE_S = 0.001
"""After a pause, the loop runs freely for at least this long, and finishes what it has begun."""


async def moderate_polling(interval_s: float) -> None:
    """Block the loop between polls, so that one wake-up handles all input of `interval_s`.

    The CPU's caches are cold after each wake-up. A loop that is busy for `interval_s` never blocks.
    """
    while True:
        resumed_at = time.monotonic()
        await asyncio.sleep(_ACTIVE_S)
        if (pause_s := resumed_at + interval_s - time.monotonic()) > 0:
            time.sleep(pause_s)
