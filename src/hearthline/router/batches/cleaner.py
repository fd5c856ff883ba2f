"""Deletes expired files and batches, and erases the data that no file or batch refers to."""

import asyncio
from collections import defaultdict

from hearthline.journal.sessions import Membership
from hearthline.router.batches import ids
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.store import BatchStore, Check
from hearthline.router.maintenance import contain_errors

_INTERVAL_S = 10.0
_STANDBY_INTERVAL_S = 60.0
"""How often the other routers clean too, in case the first cannot reach the object store.

Every step can be repeated.
"""
_MAX_GROUPED_CHECK_COUNT = 1000


class BatchCleaner:
    def __init__(self, store: BatchStore, membership: Membership) -> None:
        self._store = store
        self._membership = membership

    async def run(self) -> None:
        membership, waited_s = self._membership, 0.0
        while True:
            await asyncio.sleep(delay_s := membership.get_poll_delay_s(_INTERVAL_S))
            waited_s += delay_s
            if membership.is_first_member or waited_s > _STANDBY_INTERVAL_S:
                waited_s = 0.0
                with contain_errors():
                    await self.run_checks()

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
        for tenant, tenant_checks in checks_by_tenant.items():
            await self._run_tenant_checks(tenant, tenant_checks)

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
