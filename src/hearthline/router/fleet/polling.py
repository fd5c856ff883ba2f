"""Reads links in common steps, unless a first token may depend on their input.

A wake-up starts with cold CPU caches, so the same work costs less in a batch.
See journal/router-cpu.md.
"""

import asyncio
from collections.abc import Callable, Sequence
from typing import Protocol

from hearthline.protocol.link import Link

STEP_S = 0.05
"""At most `HEALTHY_RTT_S`, so that every reply of a slower link is timed exactly."""
MIN_REQUEST_COUNT = 32
"""Polling starts with this many requests, and stops below half of them."""

_ARRIVAL_MARGIN_S = 0.012
"""Frames are due at multiples of `STEP_S`. A poll follows after this allowance for jitter."""
_TIMER_ERROR_S = 0.002


def get_next_step(time: float) -> float:
    """Return the time of the first poll at or after `time`."""
    return time + (_ARRIVAL_MARGIN_S - time) % STEP_S


class PollableHandler(Protocol):
    link: Link

    def has_urgent_input(self) -> bool: ...


class PollSet:
    """Each open link is either polled, or watched, so that every message wakes the event loop."""

    def __init__(self) -> None:
        self.polled: dict[PollableHandler, None] = {}
        self._watched: dict[PollableHandler, None] = {}
        self._rechecked: list[PollableHandler] = []

    def add_handler(self, handler: PollableHandler) -> None:
        self._watched[handler] = None

    def remove_handler(self, handler: PollableHandler) -> None:
        self._watched.pop(handler, None)
        self.polled.pop(handler, None)

    def watch_input(self, handler: PollableHandler) -> None:
        """Watch the link for as long as it `has_urgent_input`."""
        if handler in self.polled:
            del self.polled[handler]
            self._watched[handler] = None
            handler.link.set_polled(False)

    def watch_after_poll(self, handler: PollableHandler) -> None:
        """As `watch_input`, unless the next poll reads the urgent input."""
        if handler in self.polled:
            self._rechecked.append(handler)

    def watch_all_inputs(self) -> None:
        self._rechecked.clear()
        for handler in list(self.polled):
            self.watch_input(handler)

    def select_polled_links(self) -> None:
        """Call this after each poll."""
        for handler in [each for each in self._watched if not each.has_urgent_input()]:
            del self._watched[handler]
            self.polled[handler] = None
            handler.link.set_polled(True)
        for handler in self._rechecked:
            if handler.has_urgent_input():
                self.watch_input(handler)
        self._rechecked.clear()


class LinkPoller:
    def __init__(
        self,
        poll_sets: Sequence[PollSet],
        poll_links: Callable[[], None],
        get_time: Callable[[], float],
    ) -> None:
        self._poll_sets = poll_sets
        self._poll_links = poll_links
        self._get_time = get_time
        self._is_active = False

    async def poll_for(self, duration_s: float, request_count: int) -> None:
        """Return after about `duration_s`, and directly after a poll if there are any."""
        if self._is_active and 2 * request_count < MIN_REQUEST_COUNT:
            self._is_active = False
            for poll_set in self._poll_sets:
                poll_set.watch_all_inputs()
        self._is_active |= request_count >= MIN_REQUEST_COUNT
        if not self._is_active:
            await asyncio.sleep(duration_s)
            return
        end_at = self._get_time() + duration_s - STEP_S / 2
        while (now := self._get_time()) < end_at:
            await asyncio.sleep(get_next_step(now + _TIMER_ERROR_S) - now)
            self._poll_links()
            for poll_set in self._poll_sets:
                poll_set.select_polled_links()
