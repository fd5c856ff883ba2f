"""The bounds on what one tenant's batches hold of a router."""

import asyncio
import time
from collections import Counter

import pytest

from hearthline.router.batches.pacing import CpuPacer, PacedObjectStore
from hearthline.router.batches.window import MAX_HELD_BYTES, LineMemory, Window
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.testbed.simulator.objects import MemoryObjectStore


async def fill_window(window):
    counts = Counter()
    with pytest.raises(TimeoutError):
        while True:
            metro = await asyncio.wait_for(window.select_metro(None, ()), 0.05)
            window.start_line(metro)
            window.finish_submission(metro)
            counts[metro] += 1
    return counts


async def test_busy_metro_holds_only_its_own_share():
    window = Window(lambda: {"busy": 100, "idle": 20, "without-the-model": 0}, time.monotonic)
    assert await fill_window(window) == {"busy": 158, "idle": 38}
    for _ in range(38):
        window.finish_line("idle")
    window.finish_line("busy")
    window.pause_metro("busy", 60)
    assert await fill_window(window) == {"idle": 38}


async def test_tenants_whose_lines_wait_leave_memory_for_a_new_one():
    memory = LineMemory()
    for index in range(20):
        with pytest.raises(TimeoutError):
            for _ in range(1 + (MAX_HELD_BYTES >> 22)):
                await asyncio.wait_for(memory.acquire_bytes(f"tenant-{index}", 2 << 20), 0.01)
    await asyncio.wait_for(memory.acquire_bytes("new", 3 << 20), 10)


async def test_flood_of_one_tenant_delays_no_store_call_of_another():
    class StalledStore(MemoryObjectStore):
        async def _run_call(self, operation, path, apply):
            return await asyncio.Future() if "/flood/" in path else apply()

    objects = PacedObjectStore(StalledStore(), CpuPacer(LoopLag(), time.monotonic))
    flood = asyncio.gather(*(objects.get_object(f"batches/m/files/flood/{i}") for i in range(500)))
    await asyncio.sleep(0.01)
    assert await asyncio.wait_for(objects.create_object("batches/m/files/other/0", b""), 5)
    flood.cancel()
    await asyncio.gather(flood, return_exceptions=True)
