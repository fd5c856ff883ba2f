"""Reads many sockets in short time slices, so that an iteration of the event loop stays short.

An event loop reads every readable socket in each iteration, which takes tens of ms on a busy
router. A reply to a client needs three iterations, or seven on a new connection. Here one *pass*
over the readable sockets spans as many iterations as it needs. See journal/io-stack.md.
"""

import asyncio
import math
import select
import time
from collections import deque
from collections.abc import Callable
from typing import Any

MIN_SLICE_S = 0.001
ONSET_LAG_S = 0.0015
"""Below this mean lag of the loop, iterations are short anyway, and slices would cost 5% of CPU."""
HOLD_S = 5.0
"""Slicing outlasts the lag by this much, because a change of mode visits every socket."""

_MODE_INTERVAL_S = 0.1


class SlicedReader:
    """A proxy of the running event loop, with its own `add_reader` and `remove_reader`.

    A slice may last as long as the interval since the previous one. So these sockets get half of
    the time if they need it, however much other work the loop has.
    """

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._is_slicing = False
        """Whether the descriptors are registered with `_epoll`, or else with the event loop."""
        self._lagged_at = -math.inf
        self._callbacks: dict[int, Callable[[], object]] = {}
        self._unread: deque[tuple[int, int]] = deque()
        """The rest of the current pass. It has at most one event for each descriptor."""
        self._pass_callbacks: list[Callable[[], object]] = []
        self._slice_ended_at = get_time()
        self._loop.add_reader(self._epoll.fileno(), self._start_pass)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loop, name)

    def add_reader(self, descriptor: int, callback: Callable[[], object]) -> None:
        """`callback` must tolerate a call when `descriptor` has no data."""
        if not self._is_slicing:
            self._loop.add_reader(descriptor, callback)
        elif descriptor not in self._callbacks:
            self._epoll.register(descriptor, select.EPOLLIN)
        self._callbacks[descriptor] = callback

    def remove_reader(self, descriptor: int) -> None:
        if self._callbacks.pop(descriptor, None) is None:
            return
        if self._is_slicing:
            self._epoll.unregister(descriptor)
        else:
            self._loop.remove_reader(descriptor)

    async def follow_lag(self, get_lag_s: Callable[[], float]) -> None:
        while True:
            await asyncio.sleep(_MODE_INTERVAL_S)
            self.update_mode(get_lag_s())

    def update_mode(self, lag_s: float) -> None:
        """Slice while `lag_s` exceeds `ONSET_LAG_S`, and for `HOLD_S` afterwards."""
        now = self._get_time()
        if lag_s > ONSET_LAG_S:
            self._lagged_at = now
        should_slice = now - self._lagged_at < HOLD_S
        if should_slice != self._is_slicing:
            callbacks = self._remove_readers()
            self._is_slicing = should_slice
            for descriptor, callback in callbacks.items():
                self.add_reader(descriptor, callback)

    def close(self) -> None:
        """Stop reading. The sockets and the event loop stay open."""
        self._remove_readers()
        self._loop.remove_reader(self._epoll.fileno())
        self._epoll.close()

    def call_after_pass(self, callback: Callable[[], object]) -> None:
        """Call `callback` when the current pass has ended, or now if there is none."""
        if self._unread:
            self._pass_callbacks.append(callback)
        else:
            callback()

    def _remove_readers(self) -> dict[int, Callable[[], object]]:
        callbacks = self._callbacks.copy()
        for descriptor in callbacks:
            self.remove_reader(descriptor)
        return callbacks

    def _start_pass(self) -> None:
        if not self._unread:
            self._unread.extend(self._epoll.poll(0, len(self._callbacks) or 1))
            self._read_slice()

    def _read_slice(self) -> None:
        unread, callbacks, get_time = self._unread, self._callbacks, self._get_time
        now = get_time()
        end_at = now + max(MIN_SLICE_S, now - self._slice_ended_at)
        try:
            while unread and now < end_at:
                if callback := callbacks.get(unread.popleft()[0]):
                    callback()
                now = get_time()
        finally:
            self._slice_ended_at = now
            if unread:
                self._loop.call_soon(self._read_slice)
            elif self._pass_callbacks:
                pass_callbacks, self._pass_callbacks = self._pass_callbacks, []
                for callback in pass_callbacks:
                    callback()
