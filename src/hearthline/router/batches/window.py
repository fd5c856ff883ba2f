"""The bounds on the lines that one router feeds: its memory, and each metro's window."""

import asyncio
import contextlib
import math
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass

from hearthline.budget import SharedBudget

MAX_HELD_BYTES = 128 << 20
MIN_LINE_BYTES = 16 << 10
"""What a running line counts as at least, so one tenant has at most 4,096."""

_LINES_PER_SLOT = 1.5
"""A slot that becomes free must find a line that is already committed."""
_MIN_LINE_COUNT = 8
_MAX_STARTING_COUNT = 256
_POLL_INTERVAL_S = 0.25


class LineMemory:
    """Limits the memory of the lines that have been read, and of the results not yet stored.

    Lines can wait for hours. So a tenant that holds nothing may exceed the budget, up to its
    double.
    """

    def __init__(self) -> None:
        self._budget = SharedBudget(MAX_HELD_BYTES)
        self._locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self.add_bytes = self._budget.add_amount

    async def acquire_bytes(self, tenant: str, byte_count: int) -> None:
        """Wait for `byte_count` bytes, which `add_bytes` releases.

        A tenant's batches take turns.
        """
        budget = self._budget
        async with self._locks.setdefault(tenant, asyncio.Lock()):
            while not (
                budget.has_capacity(tenant, byte_count)
                or (tenant not in budget.amounts and budget.free_amount > -MAX_HELD_BYTES)
            ):
                await asyncio.sleep(_POLL_INTERVAL_S / 5)
            budget.add_amount(tenant, byte_count)


@dataclass(slots=True)
class _MetroUse:
    line_count: int = 0
    starting_count: int = 0
    """The submissions without an answer."""
    max_starting_count: int = 1
    """Slow start, so that a rate limit or an outage refuses few submissions."""
    paused_until: float = -math.inf


class Window:
    """The unfinished lines of one tenant and model. A busy metro holds only its own share."""

    def __init__(
        self, count_slots: Callable[[], dict[str, int]], get_time: Callable[[], float]
    ) -> None:
        """`count_slots` returns the metros that may run a line."""
        self._count_slots = count_slots
        self._get_time = get_time
        self._slot_counts: dict[str, int] = {}
        self._counted_at = -math.inf
        self._uses = defaultdict[str, _MetroUse](_MetroUse)
        self._lock = asyncio.Lock()
        self._has_changed = asyncio.Event()

    def list_metros(self) -> list[str]:
        """Return the metros that have the model, or all if none is known to."""
        if (now := self._get_time()) > self._counted_at + _POLL_INTERVAL_S:
            self._slot_counts, self._counted_at = self._count_slots(), now
        return [m for m, count in self._slot_counts.items() if count] or list(self._slot_counts)

    async def select_metro(self, required: str | None, excluded: Collection[str]) -> str:
        """Wait for the least used metro with room. The caller must call `start_line` at once."""
        async with self._lock:
            while True:
                metros, now = self.list_metros(), self._get_time()
                metros = [required] if required else [*set(metros) - set(excluded)] or metros
                metro = min(metros, key=lambda each: self._compute_load(each, now))
                if self._compute_load(metro, now) < 1:
                    return metro
                self._has_changed.clear()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._has_changed.wait(), _POLL_INTERVAL_S)

    def start_line(self, metro: str) -> None:
        """Count a line in `metro`. `finish_submission` and then `finish_line` must follow."""
        use = self._uses[metro]
        use.line_count += 1
        use.starting_count += 1

    def finish_submission(self, metro: str) -> None:
        use = self._uses[metro]
        use.starting_count -= 1
        use.max_starting_count = min(use.max_starting_count + 1, _MAX_STARTING_COUNT)
        self._has_changed.set()

    def finish_line(self, metro: str) -> None:
        self._uses[metro].line_count -= 1
        self._has_changed.set()

    def pause_metro(self, metro: str, delay_s: float) -> None:
        use = self._uses[metro]
        use.max_starting_count, use.paused_until = 1, self._get_time() + delay_s

    def _compute_load(self, metro: str, now: float) -> float:
        use = self._uses[metro]
        if now < use.paused_until or use.starting_count >= use.max_starting_count:
            return math.inf
        slot_count = self._slot_counts.get(metro, 0)
        return use.line_count / (_MIN_LINE_COUNT + _LINES_PER_SLOT * slot_count)
