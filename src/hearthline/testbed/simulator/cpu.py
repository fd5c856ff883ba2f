"""A core on which simulated processes take virtual time. See journal/overload.md."""

from collections import deque
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from hearthline.testbed.simulator.scheduler import Handle, Scheduler

# The costs at a speed of 1. With them a router's core is saturated by about 250 streams a second.
CALLBACK_COST_S = 20e-6
MESSAGE_COST_S = 60e-6
"""For each message of a link or of an HTTP call, at its sender and at its receiver."""
BODY_COST_S = 400e-6
BODY_BYTE_COST_S = 20e-9
"""For each request body that a router parses."""


class Cpu:
    """Runs the callbacks of its processes one after another, in the order in which they became due.

    A callback has all of its effects when it starts, and its cost delays the next one.
    """

    def __init__(self, scheduler: "Scheduler", speed: float) -> None:
        self._due_handle: Handle | None = None
        """The callback whose turn has come."""
        self._scheduler = scheduler
        self._speed = speed
        self._queue: deque[Handle] = deque()
        self._free_at = self._used_s = 0.0

    def get_used_time(self) -> float:
        return self._used_s

    def charge_time(self, cost_s: float) -> None:
        self._used_s += (duration_s := cost_s / self._speed)
        self._free_at = max(self._free_at, self._scheduler.now) + duration_s

    def take_turn(self, handle: "Handle") -> bool:
        """Return whether `handle` may run now. If not, the scheduler gets it again later."""
        if handle is self._due_handle:
            self._due_handle = None
        elif self._queue or self._free_at > self._scheduler.now:
            if not self._queue:
                self._schedule_turn()
            self._queue.append(handle)
            return False
        self.charge_time(CALLBACK_COST_S)
        return True

    def _schedule_turn(self) -> None:
        scheduler = self._scheduler
        scheduler.main_process.deliver_at(max(self._free_at, scheduler.now), self._start_turn)

    def _start_turn(self) -> None:
        if self._free_at <= self._scheduler.now:
            self._due_handle = self._queue.popleft()
            self._scheduler.ready.appendleft(self._due_handle)
        if self._queue:  # This follows the callback, whose cost is then known.
            self._scheduler.main_process.deliver(self._schedule_turn)
