"""Starts each unanswered line of one batch once a metro has room for it.

A line is read, parsed and charged only with a slot. If it cannot run then, it releases everything,
and its index goes to the end of the lane that says what it waits for.
"""

import array
import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Protocol

from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.results import LineResponse
from hearthline.router.batches.runner import LineRunner, LineSource
from hearthline.router.batches.window import MIN_LINE_BYTES, Lane, LaneKey, LineMemory, Slot


class LineOwner(Protocol):
    """The batch's part in running a line."""

    def estimate_line_bytes(self, index: int) -> int: ...

    async def run_line(
        self, index: int, run_body: Callable[[bytes], Awaitable[LineResponse | LaneKey]]
    ) -> LaneKey | None:
        """Pass the line's body to `run_body`, and record a result or return the next lane."""


class LaneFeeder:
    def __init__(
        self,
        source: LineSource,
        owner: LineOwner,
        runner: LineRunner,
        memory: LineMemory,
        pacer: CpuPacer,
    ) -> None:
        self._source = source
        self._owner = owner
        self._runner = runner
        self._memory = memory
        self._pacer = pacer
        self._lanes: dict[LaneKey, Lane] = {}
        self._indexes: dict[LaneKey, array.array[int]] = {}
        """The waiting lines of each lane that has a task."""

    async def feed_lines(self, model: str | None, indexes: Iterable[int]) -> None:
        """Return once each line has a result. `model` is that of all lines, if they have one."""
        async with asyncio.TaskGroup() as self._group:
            self._add_lines(LaneKey(self._runner.resolve_model(model)), indexes)

    def _add_lines(self, key: LaneKey, indexes: Iterable[int]) -> None:
        if key not in self._lanes:
            self._lanes[key] = Lane(
                key, self._runner.get_window(self._source, key.model, key.requirements)
            )
        if key not in self._indexes:
            self._indexes[key] = array.array("I")
            self._group.create_task(self._feed_lane(self._lanes[key]))
        self._indexes[key].extend(indexes)

    async def _feed_lane(self, lane: Lane) -> None:
        while indexes := self._indexes[lane.key]:
            self._indexes[lane.key] = array.array("I")
            for index in indexes:
                await self._pacer.wait_for_slice()
                slot = await lane.window.acquire_slot(lane)
                try:
                    task = self._group.create_task(self._run_line(index, slot))
                except RuntimeError:  # Another line's error is ending the group.
                    slot.release()
                    return
                task.add_done_callback(slot.release)
        del self._indexes[lane.key]

    async def _run_line(self, index: int, slot: Slot) -> None:
        # Lines that wait for rare GPUs must not use up the share of the tenant's others.
        tenant = self._source.tenant + ("/restricted" if slot.lane.key.requirements else "")
        memory = self._memory
        held_bytes = MIN_LINE_BYTES + self._owner.estimate_line_bytes(index)
        held_bytes = max(held_bytes, slot.lane.key.size_bytes)
        await memory.acquire_bytes(tenant, held_bytes, is_first=slot.is_first)

        def resize_line(byte_count: int) -> bool:
            nonlocal held_bytes
            change = MIN_LINE_BYTES + byte_count - held_bytes
            if change > MIN_LINE_BYTES and not memory.has_capacity(tenant, change):
                return False
            memory.add_bytes(tenant, change)
            held_bytes += change
            return True

        def run_body(body: bytes) -> Awaitable[LineResponse | LaneKey]:
            return self._runner.run_line(self._source, body, slot, resize_line)

        try:
            if key := await self._owner.run_line(index, run_body):
                self._add_lines(key, [index])
        finally:
            memory.add_bytes(tenant, -held_bytes)
