"""Erases the conversations of deleted tenants. Everything else that a tenant stores expires."""

from hearthline.archive.conversation_objects import ConversationObjects
from hearthline.jobs import JobRunner, process_items
from hearthline.router.registry.follower import RegistryFollower
from hearthline.runtime import Runtime

REPEAT_INTERVAL_S = 86_400.0
"""A creation that was in progress at the deletion can follow a tenant's first erasure."""

_INTERVAL_S = 15.0


class ConversationCleaner:
    def __init__(
        self, runtime: Runtime, registry: RegistryFollower, objects: ConversationObjects
    ) -> None:
        self._get_time = runtime.get_time
        self._registry = registry
        self._objects = objects
        self._erased_tenants: set[str] = set()
        self._repeat_at = runtime.get_time() + REPEAT_INTERVAL_S

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("deleted_tenants", self._erase_tenants, _INTERVAL_S)

    async def _erase_tenants(self) -> None:
        if self._get_time() >= self._repeat_at:
            self._repeat_at = self._get_time() + REPEAT_INTERVAL_S
            self._erased_tenants.clear()
        deleted_tenants = self._registry.current.deleted_tenants
        if len(deleted_tenants) != len(self._erased_tenants):
            tenants = [each for each in deleted_tenants if each not in self._erased_tenants]
            await process_items(tenants, self._erase_tenant, concurrency=4)

    async def _erase_tenant(self, tenant: str) -> None:
        await self._objects.erase_tenant(tenant)
        self._erased_tenants.add(tenant)
