"""Moves the heap of a busy router to 2 MiB pages.

Most of a router's CPU time is cache misses, and with 4 KiB pages many of them also miss the TLB.
See journal/router-cpu.md.
"""

import asyncio
import ctypes
import mmap
import re
import time
from pathlib import Path

HUGE_PAGE_BYTES = 2 << 20
MIN_CORE_FRACTION = 0.25
"""A router that uses less of its core keeps small pages."""

_LOAD_INTERVAL_S = 1.0
_PASS_INTERVAL_S = 4.0
_DELAY_FACTOR = 20
"""A collapse can block the process, so this multiple of its duration precedes the next."""
_MAX_ADDED_BYTES = HUGE_PAGE_BYTES // 8
"""The most memory that one collapse may make resident."""
_MADV_COLLAPSE = 25
_MAPS_PATH = Path("/proc/self/maps")
_HEAP_MAPPING = re.compile(rb"^(\w+)-(\w+) rw-p 0+ 00:00 0 +(?:\[heap\])?$", re.MULTILINE)

_libc = ctypes.CDLL(None)


async def manage_huge_pages() -> None:
    """Collapse the heap's pages repeatedly, because the heap grows and freed memory splits them."""
    while True:
        started_cpu_s = time.thread_time()
        await asyncio.sleep(_LOAD_INTERVAL_S)
        if time.thread_time() - started_cpu_s >= MIN_CORE_FRACTION * _LOAD_INTERVAL_S:
            await collapse_heap()
            await asyncio.sleep(_PASS_INTERVAL_S)


async def collapse_heap() -> None:
    try:
        mappings = _MAPS_PATH.read_bytes()
    except OSError:  # A router outlasts a lack of descriptors.
        return
    for match in _HEAP_MAPPING.finditer(mappings):
        start, end = int(match[1], 16), int(match[2], 16)
        first_address = start + -start % HUGE_PAGE_BYTES
        for address in range(first_address, end - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES):
            # The kernel may first have to compact memory, which blocks only the calling thread.
            duration_s = await asyncio.to_thread(collapse_page, address)
            await asyncio.sleep(_DELAY_FACTOR * duration_s)


def collapse_page(address: int) -> float:
    """Ask for a huge page at `address`, if nearly all of it is resident. Return the CPU time.

    The content never changes. A kernel before 6.1, or one without a free huge page, refuses.
    """
    started_cpu_s = time.thread_time()
    page = ctypes.c_void_p(address), ctypes.c_size_t(HUGE_PAGE_BYTES)
    residency = ctypes.create_string_buffer(HUGE_PAGE_BYTES // mmap.PAGESIZE)
    _libc.mincore(*page, residency)
    if residency.raw.count(0) * mmap.PAGESIZE <= _MAX_ADDED_BYTES:
        _libc.madvise(*page, _MADV_COLLAPSE)
    return time.thread_time() - started_cpu_s
