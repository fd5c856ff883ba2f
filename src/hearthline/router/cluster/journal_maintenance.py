"""Periodic maintenance of the journal: usage batches, expiry, compaction and the quota."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from hearthline.journal import keys
from hearthline.journal.deferred_usage import expire_deferred_usage
from hearthline.journal.records import decode_value, encode_value
from hearthline.journal.retention import expire_batches, seal_receipts
from hearthline.journal.scans import SLICE_DURATION_S, select_created, split_prefix
from hearthline.journal.sessions import Membership
from hearthline.journal.store import Store, StoreUnavailableError, Transaction
from hearthline.router.admission.readiness import Readiness
from hearthline.runtime import Runtime

ADMISSION_QUOTA_SHARE = 0.8
"""New requests are refused above this share. The rest is for accepted requests' outcomes."""

_INTERVAL_S = 1.0
_OTHER_SLICES_PER_PASS = 2
_MAX_CLOCK_SKEW_S = 60.0
"""A receipt from further in the future is sealed without waiting for its time."""
_OLD_ROUTER_TIMEOUT_S = 900.0
"""How long a router that cannot read packs may be paused, cut off or restarting."""
_MIN_SEALING_DELAY_S = 1.0
_MAX_SEALING_DELAY_S = 30.0
"""From a request's creation. Nearly every request has finished by then."""
_MAX_SEALING_DELAY_SHARE = 0.05
"""Of the retention. An outcome expires with the last of its batch, up to the delay too late."""


class JournalMaintenance:
    def __init__(
        self,
        metro: str,
        runtime: Runtime,
        membership: Membership,
        readiness: Readiness,
        store: Store,
        retention_s: float,
    ) -> None:
        self._metro = metro
        self._runtime = runtime
        self._membership = membership
        self._readiness = readiness
        self._store = store
        self._retention_s = retention_s
        self._max_sealing_delay_s = min(
            _MAX_SEALING_DELAY_S, _MAX_SEALING_DELAY_SHARE * retention_s
        )
        self._slice_counter = itertools.count()

    async def run(self) -> None:
        """Each step has its own loop, because a compaction can take a minute."""
        steps = (
            self._check_quota,
            self._record_old_routers,
            self._seal_receipts,
            self._expire_outcomes,
            self._reclaim_space,
        )
        async with asyncio.TaskGroup() as group:
            for step in steps:
                group.create_task(self._repeat_step(step))

    @property
    def _should_free_space(self) -> bool:
        """A full disk fails every heartbeat, so then any router may have to free the space."""
        return self._membership.is_first_member or not self._membership.is_journal_available

    @property
    def _has_old_router(self) -> bool:
        return not all(member.can_read_packs for member in self._membership.members.values())

    async def _repeat_step(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await step()
            await asyncio.sleep(self._membership.get_poll_delay_s(_INTERVAL_S))

    async def _check_quota(self) -> None:
        status = await self._store.get_status()
        limit_bytes = ADMISSION_QUOTA_SHARE * status.quota_bytes
        self._readiness.has_journal_space = status.used_bytes < limit_bytes

    async def _record_old_routers(self) -> None:
        if self._has_old_router:
            put = keys.OLD_ROUTER_SEEN, encode_value(self._runtime.get_wall_time())
            await self._store.transact(Transaction(puts=[put], is_quota_exempt=True))

    async def _check_pack_support(self, now: float) -> bool:
        """Return whether every router can read packs, including any that may yet return."""
        entries = (await self._store.transact(Transaction(reads=[keys.OLD_ROUTER_SEEN]))).entries
        seen_at = decode_value(entries[0].value, float) if entries else -math.inf
        return not self._has_old_router and now - seen_at > _OLD_ROUTER_TIMEOUT_S

    async def _seal_receipts(self) -> None:
        """Seal the newest receipts that are due, and in rotation those of two other slices."""
        if not self._membership.is_first_member:
            return
        metro, now = self._metro, self._runtime.get_wall_time()
        start_at = now - self._max_sealing_delay_s
        due_at = await self._find_sealing_bound(start_at, now - _MIN_SEALING_DELAY_S)
        other_ranges = [
            *split_prefix(keys.RECEIPT, metro, start_at)[1:],
            select_created(keys.RECEIPT, metro, now + _MAX_CLOCK_SKEW_S, math.inf),
        ]
        key_ranges = [select_created(keys.RECEIPT, metro, start_at - SLICE_DURATION_S, due_at)]
        for _ in range(_OTHER_SLICES_PER_PASS):
            key_ranges.append(other_ranges[next(self._slice_counter) % len(other_ranges)])
        should_pack = await self._check_pack_support(now)
        for key_range in key_ranges:
            await seal_receipts(self._store, key_range, should_pack=should_pack)

    async def _find_sealing_bound(self, start_at: float, end_at: float) -> float:
        """Return `start_at` if a request created between the two is unfinished, else `end_at`.

        An outcome that commits after its neighbours were sealed misses their pack.
        """
        if start_at >= end_at:
            return start_at
        records = select_created(keys.RECORD, self._metro, start_at, end_at)
        result = await self._store.transact(Transaction(reads=[replace(records, limit=1)]))
        return start_at if result.entries else end_at

    async def _expire_outcomes(self) -> None:
        if not self._should_free_space:
            return
        metro, now = self._metro, self._runtime.get_wall_time()
        finished_before = now - self._retention_s
        await expire_batches(self._store, finished_before)
        key_range = select_created(keys.DEFERRED_USAGE, metro, -math.inf, finished_before)
        await expire_deferred_usage(self._store, key_range, finished_before, now)

    async def _reclaim_space(self) -> None:
        if self._should_free_space:
            await self._store.reclaim_space()
