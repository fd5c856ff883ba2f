"""The collapse of a router's heap into huge pages."""

import asyncio
import ctypes
import errno
import mmap
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.router import huge_pages
from hearthline.router.huge_pages import HUGE_PAGE_BYTES, collapse_heap, manage_huge_pages

MAPPING_BYTES = 16 * HUGE_PAGE_BYTES


@pytest.fixture
def mapping(monkeypatch, tmp_path):
    """Anonymous memory, and the only mapping that `collapse_heap` finds."""
    with mmap.mmap(-1, MAPPING_BYTES, mmap.MAP_PRIVATE) as memory:
        start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        (maps_path := tmp_path / "maps").write_text(
            f"{start:x}-{start + MAPPING_BYTES:x} rw-p 00000000 00:00 0 \n"
            f"{start:x}-{start + MAPPING_BYTES:x} rw-p 00000000 fe:00 17   /usr/lib/libc.so.6\n"
        )
        monkeypatch.setattr(huge_pages, "_MAPS_PATH", maps_path)
        monkeypatch.setattr(huge_pages, "_DELAY_FACTOR", 0)
        yield memory


@pytest.fixture
def collapsed_addresses(monkeypatch):
    addresses, madvise = [], huge_pages._libc.madvise

    def record_call(address, *arguments):
        addresses.append(address.value)
        return madvise(address, *arguments)

    monkeypatch.setattr(huge_pages._libc, "madvise", record_call)
    return addresses


async def test_resident_memory_is_collapsed_and_keeps_its_content(mapping, collapsed_addresses):
    mapping[:] = content = bytes(range(256)) * (MAPPING_BYTES // 256)
    await collapse_heap()
    assert len(collapsed_addresses) in (15, 16)
    assert not any(address % HUGE_PAGE_BYTES for address in collapsed_addresses)
    assert mapping[:] == content


async def test_memory_that_was_returned_to_the_kernel_stays_free(mapping, collapsed_addresses):
    mapping.madvise(mmap.MADV_NOHUGEPAGE)
    for offset in range(0, MAPPING_BYTES, 2 * mmap.PAGESIZE):
        mapping[offset] = 1
    await collapse_heap()
    assert not collapsed_addresses


async def test_pass_is_skipped_without_a_free_descriptor(monkeypatch, collapsed_addresses):
    read_bytes = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
    monkeypatch.setattr(huge_pages, "_MAPS_PATH", Mock(read_bytes=read_bytes))
    await collapse_heap()
    assert read_bytes.called and not collapsed_addresses


@pytest.mark.parametrize("name", ["hearthline-router.service", "hearthline-router@.service"])
def test_routers_unit_allows_the_check_of_resident_pages(name):
    """K1931: `@system-service` lacks `mincore`."""
    unit = (Path(__file__).parents[2] / "deploy" / name).read_text()
    assert "SystemCallFilter=@system-service mincore" in unit.splitlines()


def test_pattern_finds_the_interpreters_objects():
    matches = huge_pages._HEAP_MAPPING.finditer(huge_pages._MAPS_PATH.read_bytes())
    address = id(object())
    assert any(int(match[1], 16) <= address < int(match[2], 16) for match in matches)


@pytest.mark.parametrize(("cpu_step_s", "is_collapsed"), [(0.001, False), (0.005, True)])
async def test_only_a_busy_router_collapses_its_heap(monkeypatch, cpu_step_s, is_collapsed):
    cpu_times_s = iter([0.0, cpu_step_s])
    monkeypatch.setattr(time, "thread_time", lambda: next(cpu_times_s, 0.0))
    monkeypatch.setattr(huge_pages, "_LOAD_INTERVAL_S", 0.01)
    monkeypatch.setattr(huge_pages, "collapse_heap", collapse := AsyncMock())
    task = asyncio.create_task(manage_huge_pages())
    await asyncio.sleep(0)
    await asyncio.sleep(0.05)
    task.cancel()
    assert collapse.called == is_collapsed
