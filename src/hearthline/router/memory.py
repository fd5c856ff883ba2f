"""When a router collects garbage. journal/io-stack.md has the measurements."""

import asyncio
import ctypes
import gc
import logging
import mmap
import os
import time
from collections.abc import Callable

_INTERVAL_S = 0.5
_MIN_OBJECT_COUNT = 200_000
"""The objects tolerated without requests. They cover the links and a full prefix index."""
_OBJECTS_PER_REQUEST = 250
"""Twice the tracked objects of a streaming request and its connection."""

_MIN_RESIDENT_BYTES = 256 << 20
_BYTES_PER_REQUEST = 64 << 10
_MAX_GARBAGE_BYTES = 96 << 20
"""How far the resident memory may grow after a collection, before the next."""

_logger = logging.getLogger(__name__)


async def manage_garbage(count_requests: Callable[[], int]) -> None:
    """Replace the automatic garbage collection."""
    gc.disable()
    # Idle connections outlive their requests, so a falling load must not lower the limit.
    peak_request_count, collector = 0, Collector()
    while True:
        await asyncio.sleep(_INTERVAL_S)
        peak_request_count = max(peak_request_count, count_requests())
        collector.collect_excess_garbage(peak_request_count)


class Collector:
    def __init__(self) -> None:
        self._statm_descriptor = os.open("/proc/self/statm", os.O_RDONLY)
        """It stays open, because a router must outlast a lack of descriptors."""
        self._live_bytes = 0
        """The least resident memory since the last collection."""

    def measure_resident_bytes(self) -> int:
        return int(os.pread(self._statm_descriptor, 256, 0).split()[1]) * mmap.PAGESIZE

    def collect_excess_garbage(self, request_count: int) -> None:
        """Collect only if more objects or bytes have accumulated than `request_count` explains.

        A collection blocks the event loop in proportion to the live objects. The automatic one
        starts whenever their number grows, which is when load rises, although only failures leave
        cycles. It also ignores the size of what a cycle holds.
        """
        resident_bytes = self.measure_resident_bytes()
        self._live_bytes = min(self._live_bytes, resident_bytes)
        max_bytes = max(
            _MIN_RESIDENT_BYTES + _BYTES_PER_REQUEST * request_count,
            self._live_bytes + _MAX_GARBAGE_BYTES,
        )
        max_count = _MIN_OBJECT_COUNT + _OBJECTS_PER_REQUEST * request_count
        if gc.get_count()[0] > max_count or resident_bytes > max_bytes:
            started_at = time.monotonic()
            object_count = gc.collect()
            # Otherwise freed memory stays resident, and each collection would raise the threshold.
            ctypes.CDLL(None).malloc_trim(0)
            self._live_bytes = self.measure_resident_bytes()
            pause_ms = round(1000 * (time.monotonic() - started_at))
            _logger.info("garbage collected", extra={"objects": object_count, "pause_ms": pause_ms})
