"""Keeps the work on files and batches from delaying interactive calls, or other tenants' work."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable

from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    ObjectInfo,
    ObjectStore,
    ObjectStoreUnavailableError,
    StoredObject,
)
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.tenant_slots import TenantSlots

BULK_DELAY_S = 0.001
"""The pause in work on a whole file.

A loop that never sleeps keeps the GIL from SQLite's threads.
"""

_SLICE_S = 0.001
_MAX_IDLE_LAG_S = 0.003
"""Well below the lag at which admission refuses interactive requests."""
_DELAY_PER_LAG = 5
_MAX_DELAY_S = 0.1
_MAX_CALL_COUNT = 64
_MAX_TENANT_CALL_COUNT = 32
_CALL_TIMEOUT_S = 10.0
"""The timeout of a call, with its wait for a slot."""


class CpuPacer:
    """Grants slices of the event loop in FIFO order, and fewer while the loop lags."""

    def __init__(
        self, loop_lag: LoopLag, get_time: Callable[[], float], min_delay_s: float = 0.0
    ) -> None:
        self._min_delay_s = min_delay_s
        self._loop_lag = loop_lag
        self._get_time = get_time
        self._lock = asyncio.Lock()
        self._slice_ends_at = -math.inf

    async def wait_for_slice(self) -> None:
        """Call this before each short step. It returns at once within the current slice."""
        if self._get_time() < self._slice_ends_at:
            return
        async with self._lock:
            excess_lag_s = self._loop_lag.standing_lag_s - _MAX_IDLE_LAG_S
            delay_s = min(_MAX_DELAY_S, _DELAY_PER_LAG * excess_lag_s)
            await asyncio.sleep(max(self._min_delay_s, delay_s))
            self._slice_ends_at = self._get_time() + _SLICE_S


class PacedObjectStore(ObjectStore):
    """Bounds the open calls of batches, and pauses them while the router lags."""

    def __init__(
        self, objects: ObjectStore, pacer: CpuPacer, slots: TenantSlots | None = None
    ) -> None:
        self._objects = objects
        self._pacer = pacer
        self._slots = slots or TenantSlots(_MAX_TENANT_CALL_COUNT, _MAX_CALL_COUNT)

    async def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        async with self._hold_slot(path):
            return await self._objects.write_object(path, data, version)

    async def get_object(self, path: str) -> StoredObject | None:
        async with self._hold_slot(path):
            return await self._objects.get_object(path)

    async def get_range(self, path: str, start: int, end: int) -> bytes | None:
        async with self._hold_slot(path):
            return await self._objects.get_range(path, start, end)

    async def list_objects(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> list[ObjectInfo]:
        async with self._hold_slot(directory):
            return await self._objects.list_objects(directory, after, limit)

    async def delete_object(self, path: str) -> None:
        async with self._hold_slot(path):
            await self._objects.delete_object(path)

    @contextlib.asynccontextmanager
    async def _hold_slot(self, path: str) -> AsyncIterator[None]:
        """Hold a slot of the tenant that `path` belongs to.

        The fourth segment of a path is its tenant, except below `checks/`.
        """
        tenant = "".join(path.split("/")[3:4])
        try:
            async with asyncio.timeout(_CALL_TIMEOUT_S), self._slots.hold_slot(tenant):
                await self._pacer.wait_for_slice()
                yield
        except TimeoutError:
            raise ObjectStoreUnavailableError(f"the call for {path} timed out") from None
