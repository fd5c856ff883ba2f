"""Deletes expired files and batches, and erases the data that no file or batch refers to."""

import asyncio
import functools
from collections.abc import Mapping
from typing import NamedTuple

from hearthline.archive.concurrency import map_concurrently
from hearthline.jobs import JobRunner, process_items
from hearthline.objects.interface import ObjectStore
from hearthline.router.batches import ids
from hearthline.router.batches.pacing import CpuPacer, PacedObjectStore
from hearthline.router.batches.records import MAX_RETENTION_S
from hearthline.router.batches.store import BatchStore, Check, QueuedBatch
from hearthline.router.tenant_slots import TenantSlots
from hearthline.storage_errors import DamagedDataError

_INTERVAL_S = 5.0
_PASS_TIMEOUT_S = 15.0
_STORED_DATA_TIMEOUT_S = 35.0
"""One pass covers a tenant's 20,000 files, because a second would repeat all their listings."""
_MIN_OTHER_CHECKS_TIMEOUT_S = 1.0
_CONCURRENCY = 192
_SERIAL_WRITE_CONCURRENCY = 3
_LISTINGS_PER_VIEW = 3
_MAX_TRY_COUNT = 5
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
    part_paths: dict[str, list[str]]
    """By their data keys."""
    removed_keys: list[str]
    """The data keys of the files whose records this pass has deleted."""


def pace_cleaner(objects: ObjectStore, pacer: CpuPacer) -> ObjectStore:
    """Give the cleaner slots of its own, so that it takes none from its tenants' calls."""
    return PacedObjectStore(objects, pacer, TenantSlots(_CONCURRENCY, _CONCURRENCY))


class BatchCleaner:
    def __init__(self, store: BatchStore, *, has_serial_writes: bool = False) -> None:
        self._store = store
        self._concurrency = _SERIAL_WRITE_CONCURRENCY if has_serial_writes else _CONCURRENCY

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("file_cleanup", self.run_checks, _INTERVAL_S)

    async def run_checks(self) -> None:
        """Run the checks of stored data first, because most others only repeat an erasure."""
        get_time = asyncio.get_running_loop().time
        checks = await self._store.list_due_checks(_MAX_LISTED_CHECK_COUNT)
        views: dict[str, _TenantView] = {}

        async def read_view(tenant: str) -> None:
            views[tenant] = await self._read_view(tenant)

        async def run_check(check: Check) -> None:
            if await self._run_check(check, views[check.tenant]):
                await self._store.delete_check(check)

        run_items = functools.partial(process_items, max_try_count=_MAX_TRY_COUNT)
        tenants = dict.fromkeys(each.tenant for each in checks)
        view_count = _CONCURRENCY // _LISTINGS_PER_VIEW
        await run_items(tenants, read_view, concurrency=view_count, timeout_s=_PASS_TIMEOUT_S)
        data_checks, other_checks, started_at = list[Check](), list[Check](), get_time()
        for check in checks:
            if view := views.get(check.tenant):
                is_stored = check.key in view.file_keys or check.key in view.part_paths
                (data_checks if is_stored else other_checks).append(check)
        data_checks.sort(key=lambda each: each.key not in views[each.tenant].file_keys)
        run_items = functools.partial(
            run_items, get_tenant=lambda each: each.tenant, concurrency=self._concurrency
        )
        await run_items(data_checks, run_check, timeout_s=_STORED_DATA_TIMEOUT_S)
        await self._erase_removed_files(views)
        timeout_s = max(_MIN_OTHER_CHECKS_TIMEOUT_S, started_at + _PASS_TIMEOUT_S - get_time())
        await run_items(other_checks, run_check, timeout_s=timeout_s)

    async def _erase_removed_files(self, views: Mapping[str, _TenantView]) -> None:
        """Delete the listed parts of the files whose records this pass has deleted.

        That takes one call for each part. Their checks stay, and cover anything that it misses.
        """
        store, paths = self._store, dict[str, str]()

        async def add_unused_parts(tenant: str) -> None:
            view = views[tenant]
            queue = [*await store.list_tenant_queue(tenant), *await store.list_tenant_queue(tenant)]
            used_keys = {key for queued in queue for key in queued.list_data_keys()}
            for key in view.removed_keys:
                if key not in used_keys:
                    paths.update(dict.fromkeys(view.part_paths.get(key, ()), tenant))

        run_items = functools.partial(process_items, max_try_count=_MAX_TRY_COUNT)
        await run_items([name for name in views if views[name].removed_keys], add_unused_parts)
        await run_items(
            paths, store.delete_part, get_tenant=paths.get, concurrency=self._concurrency
        )

    async def _read_view(self, tenant: str) -> _TenantView:
        """List what the tenant's checks depend on.

        A batch creates its result files before it leaves the queue, and runs only if its input file
        exists after it has entered the queue. So the queue is listed before and after the files.
        """
        store, queue = self._store, await self._store.list_tenant_queue(tenant)
        file_keys, reservations, part_paths = await asyncio.gather(
            store.list_file_keys(tenant),
            store.list_reservations(tenant),
            store.list_part_paths(tenant),
        )
        view = _TenantView(
            {ids.parse_data_key(key): key for key in file_keys}, {}, {}, part_paths, []
        )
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
                view.removed_keys.append(key)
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
            return not await store.has_expired(tenant, file_key) and bool(
                await store.read_file(tenant, file_key)
            )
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
