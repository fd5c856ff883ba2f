"""Finds out during their searches whether idempotency keys are probably new, many in one read."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from typing import TypeAlias

import msgspec

from hearthline.claims.table import ClaimSlot, ClaimTable
from hearthline.router.claims.arrivals import KeyArrivals
from hearthline.runtime import Runtime
from hearthline.store.interface import StoreUnavailableError

CHECK_TIMEOUT_S = 0.25
READ_INTERVAL_S = 0.05
"""The least time between two reads, unless a request waits for one. Most searches take longer."""

_MAX_KEY_COUNT = 128
_REGISTRATION_TIMEOUT_S = 0.05
"""About a search's time. If another router is slower, the commit starts, without an early grant."""
_HEAD_START_S = 0.15
"""The lead of the first of concurrent calls, which may be granted early and so should commit first.
"""

CheckHandler: TypeAlias = Callable[[bool, ClaimSlot | None], None]
"""Gets whether the key is probably new, and `assume_free_slot` unless it is known not to be."""


class _Check(msgspec.Struct, gc=False):
    handle_result: CheckHandler
    started_at: float
    arrival: asyncio.Task[float | None]
    """Of `KeyArrivals.register_key`."""
    key_hash: bytes


class KeyChecks:
    """A key is probably new if one replica has no claim for it, and no other call has arrived."""

    def __init__(self, runtime: Runtime, table: ClaimTable, arrivals: KeyArrivals) -> None:
        self._runtime = runtime
        self._table = table
        self._arrivals = arrivals
        self._unread: list[_Check] = []
        self._read_at = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def start_check(self, key_hash: bytes, handle_result: CheckHandler) -> None:
        """Call `handle_result` once, within `CHECK_TIMEOUT_S`, but not from this call."""
        now = self._runtime.get_time()
        arrival = self._runtime.spawn_task(self._arrivals.register_key(key_hash))
        self._unread.append(_Check(handle_result, now, arrival, key_hash))
        delay_s = self._read_at + READ_INTERVAL_S - now
        if delay_s <= 0 or len(self._unread) >= _MAX_KEY_COUNT:
            self._start_read()
        elif not self._timer:
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._start_read)

    def flush_check(self, key_hash: bytes) -> None:
        """Start the read of `key_hash` now, unless it has started."""
        if any(check.key_hash == key_hash for check in self._unread):
            self._start_read()

    def _start_read(self) -> None:
        if self._timer:
            self._timer.cancel()
        checks, self._unread, self._timer = self._unread, [], None
        self._read_at = self._runtime.get_time()
        self._runtime.spawn_task(self._read_keys(checks))

    async def _read_keys(self, checks: list[_Check]) -> None:
        key_hashes = [check.key_hash for check in checks]
        # A slot's epoch must precede the read that misses any claim.
        slots, free_hashes = list(map(self._table.assume_free_slot, key_hashes)), list[bytes]()
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(self._compute_remaining_s(checks[0], CHECK_TIMEOUT_S)):
                free_hashes = await self._table.select_probably_free(key_hashes)
        for check, slot in zip(checks, slots, strict=True):
            if not slot or check.key_hash not in free_hashes:  # Without one, the commit may fail.
                check.handle_result(False, None)
            elif check.arrival.done() and check.arrival.result() is None:
                check.handle_result(True, slot)
            else:
                self._runtime.spawn_task(self._wait_for_registrar(check, slot))

    async def _wait_for_registrar(self, check: _Check, slot: ClaimSlot | None) -> None:
        timeout_s = self._compute_remaining_s(check, _REGISTRATION_TIMEOUT_S)
        await asyncio.wait([arrival := check.arrival], timeout=timeout_s)
        if arrival.done() and (first_age_s := arrival.result()) is not None:
            await asyncio.sleep(self._compute_remaining_s(check, _HEAD_START_S - first_age_s))
            check.handle_result(False, None)
        else:
            check.handle_result(arrival.done(), slot)

    def _compute_remaining_s(self, check: _Check, duration_s: float) -> float:
        return max(0.0, check.started_at + duration_s - self._runtime.get_time())
