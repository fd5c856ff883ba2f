"""Reads the homes' links in common steps, unless a first token may depend on their input.

A wake-up starts with cold CPU caches, so the same work costs much less in a batch.
See journal/router-cpu.md.
"""

import asyncio
from collections.abc import Callable, Collection

from hearthline.router.fleet.node_link import TICK_INTERVAL_S, NodeLink

STEP_S = 0.05
"""The interval of the polls.

It is at most `HEALTHY_RTT_S`, so that every reply of a slower link is timed exactly.
"""
MIN_REQUEST_COUNT = 32
"""Polling starts with this many requests, and stops below half of them."""

_ARRIVAL_MARGIN_S = 0.012
"""Frames are due at multiples of `STEP_S`. A poll follows after this allowance for jitter."""
_TIMER_ERROR_S = 0.002


def get_next_step(time: float) -> float:
    """Return the time of the first poll at or after `time`."""
    return time + (_ARRIVAL_MARGIN_S - time) % STEP_S


class LinkPoller:
    """A link that is not polled wakes the event loop for each message."""

    def __init__(self, links: Collection[NodeLink], get_time: Callable[[], float]) -> None:
        """`links` is a live view of the open links."""
        self.watched_links: dict[NodeLink, None] = {}
        """The open links that are not polled."""
        self.pinged_links: list[NodeLink] = []
        """The polled links that have sent a ping since the last step."""
        self._links = links
        self._get_time = get_time
        self._is_active = False

    async def wait_for_tick(self, request_count: int, poll_links: Callable[[], None]) -> None:
        """Return after about `TICK_INTERVAL_S`, and directly after a poll if there are any."""
        if self._is_active and 2 * request_count < MIN_REQUEST_COUNT:
            self._is_active = False
            self.pinged_links.clear()
            for node in self._links:
                node.watch_input()
        self._is_active |= request_count >= MIN_REQUEST_COUNT
        if not self._is_active:
            await asyncio.sleep(TICK_INTERVAL_S)
            return
        tick_at = self._get_time() + TICK_INTERVAL_S - STEP_S / 2
        while (now := self._get_time()) < tick_at:
            await asyncio.sleep(get_next_step(now + _TIMER_ERROR_S) - now)
            poll_links()
            self._select_polled_links()

    def _select_polled_links(self) -> None:
        for node in self.pinged_links:
            if node.health.probe_handle is not None:
                node.watch_input()
        self.pinged_links.clear()
        for node in [each for each in self.watched_links if not each.has_urgent_input()]:
            del self.watched_links[node]
            node.is_polled = True
            node.link.set_polled(True)
