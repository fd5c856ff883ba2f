"""Deletes expired files and batches, and erases the data that no file or batch refers to."""

import asyncio
import functools
from collections import defaultdict
from typing import NamedTuple

from hearthline.archive.concurrency import map_concurrently
from hearthline.jobs import JobRunner, process_items
from hearthline.router.batches import ids
from hearthline.router.batches.records import MAX_RETENTION_S
from hearthline.router.batches.store import BatchStore, Check, QueuedBatch
from hearthline.storage_errors import DamagedDataError

_INTERVAL_S = 5.0
_PASS_TIMEOUT_S = 15.0
_CONCURRENCY = 64
_MAX_LISTED_CHECK_COUNT = 100_000
_FIRST_RECHECK_S = 30.0
_RECHECK_FACTOR = 4
"""Erased data is checked again at growing intervals, because a part's write may apply late."""


class _TenantView(NamedTuple):
    file_keys: dict[str, str]
    """The listed files, by their data keys."""
    users: dict[str, list[QueuedBatch]]
    """The queued batches that use each data key or batch key."""
    reservation_keys: dict[str, list[str]]
    """By their data keys."""


class BatchCleaner:
    def __init__(self, store: BatchStore) -> None:
        self._store = store

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("file_cleanup", self.run_checks, _INTERVAL_S)

    async def run_checks(self) -> None:
        checks = await self._store.list_due_checks(_MAX_LISTED_CHECK_COUNT)
        views: dict[str, _TenantView] = {}
        locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

        async def run_check(check: Check) -> None:
            async with locks[check.tenant]:
                if check.tenant not in views:
                    views[check.tenant] = await self._read_view(check.tenant)
            if await self._run_check(check, views[check.tenant]):
                await self._store.delete_check(check)

        await process_items(
            checks,
            run_check,
            get_tenant=lambda each: each.tenant,
            concurrency=_CONCURRENCY,
            timeout_s=_PASS_TIMEOUT_S,
        )

    async def _read_view(self, tenant: str) -> _TenantView:
        """List what the tenant's checks depend on.

        A batch creates its result files before it leaves the queue, and runs only if its input file
        exists after it has entered the queue. So the queue is listed before and after the files.
        """
        store, queue = self._store, await self._store.list_tenant_queue(tenant)
        file_keys, reservations = await asyncio.gather(
            store.list_file_keys(tenant), store.list_reservations(tenant)
        )
        view = _TenantView({ids.parse_data_key(key): key for key in file_keys}, {}, {})
        for queued in dict.fromkeys([*queue, *await store.list_tenant_queue(tenant)]):
            for key in queued.key, *queued.list_data_keys():
                view.users.setdefault(key, []).append(queued)
        for each in reservations:
            view.reservation_keys.setdefault(ids.parse_data_key(each.key), []).append(each.key)
        return view

    async def _run_check(self, check: Check, view: _TenantView) -> bool:
        """Return whether the check is finished. One of what a batch uses stays for a later pass."""
        store, tenant, key = self._store, check.tenant, check.key
        deleters = {
            ids.BATCH_KEY_LENGTH: store.delete_state,
            ids.FILE_KEY_LENGTH: store.delete_tombstone,
            ids.KEY_HASH_LENGTH: store.delete_claim,
        }
        if delete_object := deleters.get(len(key)):
            if key not in view.users:
                await delete_object(tenant, key)
            return key not in view.users
        if file_key := view.file_keys.get(key) or await store.find_file_key(tenant, key):
            if not await self._check_file(check, file_key):
                await store.delete_record(tenant, file_key)
                return False  # A batch may have started since the listing.
        elif await self._is_data_used(key, view):
            return False
        else:
            await self._erase_data(tenant, key)
        remove_reservation = functools.partial(store.delete_reservation, tenant)
        await map_concurrently(remove_reservation, view.reservation_keys.get(key, ()))
        return True

    async def _check_file(self, check: Check, file_key: str) -> bool:
        """Return whether the file stays."""
        store, tenant = self._store, check.tenant
        if check.is_deletion:
            await store.create_tombstone(tenant, file_key)
            return False
        try:
            return await store.read_file(tenant, file_key) is not None
        except DamagedDataError:
            # Its expiry is unknown, but no later than this.
            due_s = await store.read_time_s() + MAX_RETENTION_S
            await store.create_check(tenant, check.key, due_s, is_deletion=True)
            return True

    async def _is_data_used(self, data_key: str, view: _TenantView) -> bool:
        """A finished batch can stay in the queue for its receipts, and then uses no data."""
        for queued in view.users.get(data_key, ()):
            state = await self._store.read_state(queued.tenant, queued.key)
            if not (state and state.is_finished):
                return True
            # The listing of the files may have preceded those of its results.
            for file_key in state.batch.result_file_keys.values():
                if ids.parse_data_key(file_key) == data_key and (
                    await self._store.read_file(queued.tenant, file_key)
                ):
                    return True
        return False

    async def _erase_data(self, tenant: str, data_key: str) -> None:
        store = self._store
        erased_s = await store.mark_data_erased(tenant, data_key)
        age_s, delay_s = await store.read_time_s() - erased_s, _FIRST_RECHECK_S
        while delay_s <= age_s:
            delay_s *= _RECHECK_FACTOR
        await store.delete_data(tenant, data_key)
        if age_s < MAX_RETENTION_S:
            await store.create_check(tenant, data_key, erased_s + min(delay_s, MAX_RETENTION_S))
        else:  # Even a late record has expired.
            await store.delete_file_key(tenant, data_key)
            await store.delete_tombstone(tenant, data_key)
