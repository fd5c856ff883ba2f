"""Periodic care of the journal: usage batches, expiry, compaction and the quota."""

import asyncio
import contextlib

from hearthline.journal.retention import expire_batch, seal_batch
from hearthline.journal.store import Store, StoreUnavailableError
from hearthline.router.context import RouterContext

ADMISSION_QUOTA_SHARE = 0.8
"""New requests are refused above this share. The rest is room for accepted requests' outcomes."""

_INTERVAL_S = 1.0
_MAX_BATCHES_PER_PASS = 40


async def run_upkeep(context: RouterContext, store: Store, retention_s: float) -> None:
    membership = context.membership
    while True:
        # A full store fails every heartbeat, so then any router may have to free the space.
        is_responsible = not membership.is_journal_available or (
            membership.session_id == next(iter(membership.members), None)
        )
        with contextlib.suppress(StoreUnavailableError):
            status = await store.get_status()
            limit_bytes = ADMISSION_QUOTA_SHARE * status.quota_bytes
            context.has_journal_room = status.used_bytes < limit_bytes
            if is_responsible:
                await _tidy_journal(store, context.runtime.get_wall_time() - retention_s)
        await asyncio.sleep(membership.get_poll_delay_s(_INTERVAL_S))


async def _tidy_journal(store: Store, finished_before: float) -> None:
    """Sealing comes last, because it is the one step that fails on a full store."""
    for _ in range(_MAX_BATCHES_PER_PASS):
        if not await expire_batch(store, finished_before):
            break
    await store.reclaim_space()
    for _ in range(_MAX_BATCHES_PER_PASS):
        if not await seal_batch(store):
            break
