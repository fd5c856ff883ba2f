"""The bounds on the lines that one router feeds: its memory, and each metro's window.

A line that cannot start holds neither. It is only an index in a `Lane`.
"""

import asyncio
import bisect
import itertools
import math
import weakref
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from hearthline.router.admission.flex import Requirements
from hearthline.router.memory_budget import MemoryBudget

MAX_HELD_BYTES = 128 << 20
MIN_LINE_BYTES = 16 << 10
"""What a running line counts as at least, so one tenant has at most 4,096."""

_LINES_PER_SLOT = 1.5
"""A slot that becomes free must find a line that is already committed."""
_MIN_LINE_COUNT = 8
_MAX_STARTING_COUNT = 256
_LINES_PER_TURN = 16
"""Lanes take turns of this many lines, which then share one read of their block."""
_POLL_INTERVAL_S = 0.25
_MAX_PAUSE_S = 5.0


class LineMemory:
    """Limits the memory of the running lines, and of the results not yet stored.

    A running line can wait for a GPU for minutes. So a tenant that holds nothing may exceed the
    budget, up to its double, and the first line of a window may use half of that excess.
    """

    def __init__(self, memory: MemoryBudget) -> None:
        self._budget = memory.create_part(MAX_HELD_BYTES, is_queued=True)
        self._locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self.add_bytes = self._budget.add_amount

    def has_capacity(self, tenant: str, byte_count: int, *, is_first: bool = False) -> bool:
        budget = self._budget
        return budget.has_free_bytes and (
            budget.has_capacity(tenant, byte_count)
            or (tenant not in budget.amounts and budget.free_amount > -MAX_HELD_BYTES)
            or (is_first and budget.free_amount > -MAX_HELD_BYTES / 2)
        )

    async def acquire_bytes(self, tenant: str, byte_count: int, *, is_first: bool = False) -> None:
        """Wait for `byte_count` bytes, which `add_bytes` releases. A tenant's lines take turns."""
        if not (is_first and self.has_capacity(tenant, byte_count, is_first=True)):
            async with self._locks.setdefault(tenant, asyncio.Lock()):
                while not self.has_capacity(tenant, byte_count):
                    await asyncio.sleep(_POLL_INTERVAL_S / 5)
        self.add_bytes(tenant, byte_count)


class LaneKey(NamedTuple):
    """What is known about a line that decides when it can start."""

    model: str = ""
    """Empty if the line has not been parsed, or if no such model is known."""
    required_metro: str | None = None
    incapable_metros: tuple[str, ...] = ()
    failure_count: int = 0
    """Its requests that ran, and ended with a 5xx."""
    size_bytes: int = 0
    """The memory to wait for, if the line's prompt has not fitted. A power of 2."""
    is_unparsed: bool = False
    """Whether what the line refers to could not be read."""
    requirements: Requirements | None = None
    """Set if some GPUs may be unable to run the line. Such lines have windows of their own."""


@dataclass(slots=True)
class _Pace:
    """Slow start, so that a rate limit or an outage refuses few submissions."""

    starting_count: int = 0
    """The submissions without an answer."""
    max_starting_count: int = 1
    paused_until: float = -math.inf
    pause_s: float = 0.0
    """The last pause, unless a submission has been accepted since."""

    def can_start(self, now: float) -> bool:
        return now >= self.paused_until and self.starting_count < self.max_starting_count

    def pause(self, delay_s: float, now: float) -> None:
        if now >= self.paused_until:
            self.pause_s = min(max(delay_s, 2 * self.pause_s), _MAX_PAUSE_S)
            self.max_starting_count, self.paused_until = 1, now + self.pause_s


@dataclass(eq=False, slots=True)
class Lane:
    """The lines of one batch with one `LaneKey`. Its refusals slow no other lane."""

    key: LaneKey
    window: "Window"
    paces: defaultdict[str, _Pace] = field(default_factory=lambda: defaultdict(_Pace))
    turn: int = 0
    started_count: int = 0


class Slot:
    """One line's share of a window, until `release`."""

    def __init__(self, lane: Lane, metro: str) -> None:
        self.lane = lane
        self.metro = metro
        self.is_first = not any(lane.window.line_counts.values())
        self._paces = lane.window.paces[metro], lane.paces[metro]
        self._is_starting = True
        lane.window.line_counts[metro] += 1
        for pace in self._paces:
            pace.starting_count += 1

    def record_acceptance(self) -> None:
        for pace in self._paces:
            pace.pause_s = 0.0
        self._finish_start()

    def record_refusal(self, delay_s: float, *, concerns_metro: bool) -> None:
        """Pause the lane in this metro, or with `concerns_metro` the whole window."""
        self._paces[not concerns_metro].pause(delay_s, self.lane.window.get_time())

    def release(self, _task: object = None) -> None:
        self.lane.window.line_counts[self.metro] -= 1
        self._finish_start()

    def _finish_start(self) -> None:
        now = self.lane.window.get_time()
        for pace in self._paces if self._is_starting else ():
            pace.starting_count -= 1
            if now >= pace.paused_until:
                pace.max_starting_count = min(pace.max_starting_count + 1, _MAX_STARTING_COUNT)
        self._is_starting = False
        self.lane.window.grant_slots()


class Window:
    """The running lines of one tenant, model and `Requirements`. Each metro has its own share."""

    def __init__(
        self, count_slots: Callable[[], dict[str, int]], get_time: Callable[[], float]
    ) -> None:
        """`count_slots` returns the metros that may run a line."""
        self.get_time = get_time
        self.line_counts = defaultdict[str, int](int)
        self.paces = defaultdict[str, _Pace](_Pace)
        self._count_slots = count_slots
        self._slot_counts: dict[str, int] = {}
        self._counted_at = self._granted_at = -math.inf
        self._turns = itertools.count()
        self._waiters: list[tuple[Lane, asyncio.Future[Slot]]] = []
        """Sorted by turn."""

    def list_metros(self) -> list[str]:
        """Return the metros that have the model, or all if none is known to."""
        if (now := self.get_time()) > self._counted_at + _POLL_INTERVAL_S:
            self._slot_counts, self._counted_at = self._count_slots(), now
        return [m for m, count in self._slot_counts.items() if count] or list(self._slot_counts)

    def has_slots(self, metro: str) -> bool:
        return bool(self._slot_counts.get(metro))

    async def acquire_slot(self, lane: Lane) -> Slot:
        """Wait for the least used metro with room. A lane that cannot start delays no other."""
        if not lane.started_count % _LINES_PER_TURN:
            lane.turn = next(self._turns)
        lane.started_count += 1
        future: asyncio.Future[Slot] = asyncio.get_running_loop().create_future()
        bisect.insort(self._waiters, (lane, future), key=lambda each: each[0].turn)
        try:
            self.grant_slots()
            while not future.done():
                await asyncio.wait([future], timeout=_POLL_INTERVAL_S)
                if self.get_time() >= self._granted_at + _POLL_INTERVAL_S / 2:
                    self.grant_slots()
        except asyncio.CancelledError:
            if future.done():
                future.result().release()
            else:
                self._waiters.remove((lane, future))
            raise
        return future.result()

    def grant_slots(self) -> None:
        self._granted_at = now = self.get_time()
        metros = self.list_metros()
        open_metros = self._sort_open_metros(metros, now)
        for waiter in list(self._waiters):
            (lane, future), key = waiter, waiter[0].key
            if key.required_metro:
                candidates = self._sort_open_metros([key.required_metro], now)
            elif open_metros and key.incapable_metros and set(metros) - set(key.incapable_metros):
                candidates = self._select_untried_metro(open_metros, key, now)
            else:
                candidates = open_metros
            if metro := next((m for m in candidates if lane.paces[m].can_start(now)), None):
                self._waiters.remove(waiter)
                future.set_result(Slot(lane, metro))
                open_metros = self._sort_open_metros(metros, now)

    def _select_untried_metro(self, open_metros: list[str], key: LaneKey, now: float) -> list[str]:
        """Return at most one. With a fixed order of tries, a batch has few distinct lanes."""
        untried = set(self.list_metros()).difference(key.incapable_metros)
        metro = min((m for m in untried if now >= self.paces[m].paused_until), default=None)
        return [each for each in open_metros if each == metro]

    def _sort_open_metros(self, metros: list[str], now: float) -> list[str]:
        loads = {
            metro: self.line_counts[metro]
            / (_MIN_LINE_COUNT + _LINES_PER_SLOT * self._slot_counts.get(metro, 0))
            for metro in metros
            if self.paces[metro].can_start(now)
        }
        return sorted((metro for metro in loads if loads[metro] < 1), key=loads.__getitem__)
