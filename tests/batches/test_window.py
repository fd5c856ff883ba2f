"""The bounds on what one tenant's batches hold of a router."""

import asyncio
import time
from collections import Counter

import pytest

from hearthline.router.batches.pacing import CpuPacer, PacedObjectStore
from hearthline.router.batches.window import MAX_HELD_BYTES, Lane, LaneKey, LineMemory, Window
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.memory_budget import MemoryBudget
from hearthline.testbed.simulator.objects import MemoryObjectStore


async def fill_window(lane):
    slots = []
    with pytest.raises(TimeoutError):
        while True:
            slots.append(await asyncio.wait_for(lane.window.acquire_slot(lane), 0.05))
            slots[-1].record_acceptance()
    return slots


def count_by_metro(slots):
    return Counter(slot.metro for slot in slots)


async def test_busy_metro_holds_only_its_own_share():
    window = Window(lambda: {"busy": 100, "idle": 20, "without-the-model": 0}, time.monotonic)
    slots = await fill_window(lane := Lane(LaneKey("model"), window))
    assert count_by_metro(slots) == {"busy": 158, "idle": 38}
    busy_slot = next(slot for slot in slots if slot.metro == "busy")
    busy_slot.record_refusal(5, concerns_metro=True)
    for slot in [busy_slot, *(slot for slot in slots if slot.metro == "idle")]:
        slot.release()
    assert count_by_metro(await fill_window(lane)) == {"idle": 38}


async def test_lanes_that_cannot_start_delay_no_other():
    window = Window(lambda: {"down": 1, "idle": 1}, time.monotonic)
    required, refused = Lane(LaneKey("model", "down"), window), Lane(LaneKey("model"), window)
    for lane, concerns_metro in (required, True), (refused, False):
        slot = await window.acquire_slot(lane)
        slot.record_refusal(5, concerns_metro=concerns_metro)
        slot.release()
    waiters = asyncio.gather(window.acquire_slot(required), window.acquire_slot(refused))
    assert count_by_metro(await fill_window(Lane(LaneKey("model"), window))) == {"idle": 10}
    waiters.cancel()
    await asyncio.gather(waiters, return_exceptions=True)


async def test_tenants_whose_lines_wait_leave_memory_for_a_new_one():
    memory = LineMemory(MemoryBudget(256 << 20))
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
