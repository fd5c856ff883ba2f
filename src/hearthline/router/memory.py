"""A router's own memory management: when to collect garbage, and huge pages for its heap.

journal/io-stack.md has the measurements behind both.
"""

import asyncio
import ctypes
import gc
import logging
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path

_INTERVAL_S = 4.0
_MIN_OBJECT_COUNT = 200_000
"""Also covers the links and a full prefix index."""
_OBJECTS_PER_REQUEST = 250
"""Twice the tracked objects of a streaming request and its connection."""
_MADV_COLLAPSE = 25
_PAGE_BYTES = 2 << 20
_PAUSE_FACTOR = 100
"""So that huge pages take at most 1% of the time."""
_HEAP_MAPPING = re.compile(rb"^(\w+)-(\w+) rw-p 0+ 00:00 0 +(?:\[heap\])?$", re.MULTILINE)

_madvise = ctypes.CDLL(None).madvise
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


async def manage_huge_pages() -> None:
    """Keep the growing heap on huge pages."""
    while True:
        await asyncio.sleep(_INTERVAL_S)
        await collapse_heap_pages()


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


async def collapse_heap_pages() -> None:
    """Ask Linux to move the heap to 2 MiB pages, which saves TLB misses on every frame.

    The content never changes. A kernel before 6.1, or without a free huge page, refuses.
    A new page blocks the process for a few ms, in any thread, so a longer pause follows each.
    """
    for address in _list_heap_pages():
        started_at = time.monotonic()
        _madvise(ctypes.c_void_p(address), ctypes.c_size_t(_PAGE_BYTES), _MADV_COLLAPSE)
        await asyncio.sleep(_PAUSE_FACTOR * (time.monotonic() - started_at))


def _list_heap_pages() -> Iterator[int]:
    """Yield the address of each aligned huge page that lies wholly inside a mapping."""
    for match in _HEAP_MAPPING.finditer(Path("/proc/self/maps").read_bytes()):
        start, end = int(match[1], 16), int(match[2], 16)
        yield from range(start + -start % _PAGE_BYTES, end - _PAGE_BYTES + 1, _PAGE_BYTES)
