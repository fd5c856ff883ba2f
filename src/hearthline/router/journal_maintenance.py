"""Periodic maintenance of the journal: usage batches, expiry, compaction and the quota."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from hearthline.journal import keys
from hearthline.journal.retention import expire_batches, seal_receipts
from hearthline.journal.scans import split_prefix
from hearthline.journal.store import Store, StoreUnavailableError
from hearthline.router.context import RouterContext

ADMISSION_QUOTA_SHARE = 0.8
"""New requests are refused above this share. The rest is for accepted requests' outcomes."""

_INTERVAL_S = 1.0
_OLDER_SLICES_PER_PASS = 2


class JournalMaintenance:
    def __init__(self, context: RouterContext, store: Store, retention_s: float) -> None:
        self._context = context
        self._membership = context.membership
        self._store = store
        self._retention_s = retention_s
        self._older_slice_index = 0

    async def run(self) -> None:
        """Each step has its own loop, because a compaction near the quota can take a minute."""
        steps = (self._check_quota, self._seal_receipts, self._expire_outcomes, self._reclaim_space)
        async with asyncio.TaskGroup() as group:
            for step in steps:
                group.create_task(self._repeat_step(step))

    @property
    def _should_free_space(self) -> bool:
        """A full disk fails every heartbeat, so then any router may have to free the space."""
        return self._membership.is_first_member or not self._membership.is_journal_available

    async def _repeat_step(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await step()
            await asyncio.sleep(self._membership.get_poll_delay_s(_INTERVAL_S))

    async def _check_quota(self) -> None:
        status = await self._store.get_status()
        limit_bytes = ADMISSION_QUOTA_SHARE * status.quota_bytes
        self._context.has_journal_space = status.used_bytes < limit_bytes

    async def _seal_receipts(self) -> None:
        """Most receipts are in the newest slice, so the older slices are read in rotation."""
        if not self._membership.is_first_member:
            return
        now = self._context.runtime.get_wall_time()
        newest, *older = split_prefix(keys.RECEIPT, self._context.metro, now)
        await seal_receipts(self._store, newest)
        for _ in range(_OLDER_SLICES_PER_PASS):
            await seal_receipts(self._store, older[self._older_slice_index])
            self._older_slice_index = (self._older_slice_index + 1) % len(older)

    async def _expire_outcomes(self) -> None:
        if self._should_free_space:
            now = self._context.runtime.get_wall_time()
            await expire_batches(self._store, now - self._retention_s)

    async def _reclaim_space(self) -> None:
        if self._should_free_space:
            await self._store.reclaim_space()
