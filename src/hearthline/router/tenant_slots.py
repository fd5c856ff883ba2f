"""Concurrency limits under which tenants take turns."""

import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator


class TenantSlots:
    """A semaphore of which one tenant gets only a part, so that it cannot fill the FIFO queue."""

    def __init__(self, tenant_count: int, total_count: int) -> None:
        self._tenant_count = tenant_count
        self._tenant_slots = weakref.WeakValueDictionary[str, asyncio.Semaphore]()
        self._slots = asyncio.Semaphore(total_count)

    @contextlib.asynccontextmanager
    async def hold_slot(self, tenant: str) -> AsyncIterator[None]:
        own_slots = self._tenant_slots.setdefault(tenant, asyncio.Semaphore(self._tenant_count))
        async with own_slots, self._slots:
            yield
