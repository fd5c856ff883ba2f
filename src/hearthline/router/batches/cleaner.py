"""Deletes expired files and batches, and erases the data that no file or batch refers to."""

from collections import defaultdict

from hearthline.jobs import JobRunner, process_items
from hearthline.router.batches import ids
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.store import BatchStore, Check

_INTERVAL_S = 10.0
_MAX_GROUPED_CHECK_COUNT = 1000


class BatchCleaner:
    def __init__(self, store: BatchStore) -> None:
        self._store = store

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("file_cleanup", self.run_checks, _INTERVAL_S)

    async def run_checks(self) -> None:
        checks: list[Check] = []
        async for check in self._store.iterate_checks():
            checks.append(check)
            if len(checks) == _MAX_GROUPED_CHECK_COUNT:
                await self._run_group(checks)
                checks = []
        await self._run_group(checks)

    async def _run_group(self, checks: list[Check]) -> None:
        checks_by_tenant = defaultdict[str, list[Check]](list)
        for check in checks:
            checks_by_tenant[check.tenant].append(check)
        await process_items(
            checks_by_tenant, lambda each: self._run_tenant_checks(each, checks_by_tenant[each])
        )

    async def _run_tenant_checks(self, tenant: str, checks: list[Check]) -> None:
        """Run one tenant's due checks.

        A check of something that a queued batch uses stays for a later pass. A batch creates its
        result files before it leaves the queue, and enters the queue after its input file was read.
        So the queue is listed both before and after the files.
        """
        store, used_keys = self._store, await self._list_used_keys(tenant)
        file_keys = {ids.parse_data_key(key): key for key in await store.list_file_keys(tenant)}
        used_keys |= await self._list_used_keys(tenant)
        deleters = {
            ids.BATCH_KEY_LENGTH: store.delete_state,
            ids.FILE_KEY_LENGTH: store.delete_tombstone,
            ids.KEY_HASH_LENGTH: store.delete_claim,
        }
        for check in (each for each in checks if each.key not in used_keys):
            if delete_object := deleters.get(len(check.key)):
                await delete_object(tenant, check.key)
            elif not (file_key := file_keys.get(check.key)):
                await store.delete_data(tenant, check.key)
            elif not await store.read_file(tenant, file_key):
                await store.delete_record(tenant, file_key)
                continue  # A batch may have started since the listing.
            await store.delete_check(check)

    async def _list_used_keys(self, tenant: str) -> set[str]:
        keys: set[str] = set()
        for queued in await self._store.list_tenant_queue(tenant):
            keys |= {queued.key, queued.input_data_key}
            keys |= {ids.format_result_data_key(queued.key, kind) for kind in FileKind}
        return keys
