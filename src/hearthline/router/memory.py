"""When a router collects garbage. journal/io-stack.md has the measurements."""

import asyncio
import gc
import logging
import time
from collections.abc import Callable

_INTERVAL_S = 4.0
_MIN_OBJECT_COUNT = 200_000
"""The objects tolerated without requests. They cover the links and a full prefix index."""
_OBJECTS_PER_REQUEST = 250
"""Twice the tracked objects of a streaming request and its connection."""

_logger = logging.getLogger(__name__)


async def manage_garbage(count_requests: Callable[[], int]) -> None:
    """Replace the automatic garbage collection."""
    gc.disable()
    # Idle connections outlive their requests, so a falling load must not lower the limit.
    peak_request_count = 0
    while True:
        await asyncio.sleep(_INTERVAL_S)
        peak_request_count = max(peak_request_count, count_requests())
        collect_excess_garbage(peak_request_count)


def collect_excess_garbage(request_count: int) -> None:
    """Collect only if more objects have accumulated than `request_count` requests explain.

    A collection blocks the event loop in proportion to the live objects. The automatic one starts
    whenever their number grows, which is when load rises, although only failures leave cycles.
    """
    if gc.get_count()[0] > _MIN_OBJECT_COUNT + _OBJECTS_PER_REQUEST * request_count:
        started_at = time.monotonic()
        object_count = gc.collect()
        pause_ms = round(1000 * (time.monotonic() - started_at))
        _logger.info("garbage collected", extra={"objects": object_count, "pause_ms": pause_ms})
