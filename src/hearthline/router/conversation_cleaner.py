"""Erases the conversations of deleted tenants. Everything else that a tenant stores expires."""

import asyncio

from hearthline.archive.conversation_objects import ConversationObjects
from hearthline.journal.sessions import Membership
from hearthline.router.maintenance import contain_errors
from hearthline.router.registry.follower import RegistryFollower
from hearthline.runtime import Runtime

REPEAT_INTERVAL_S = 86_400.0
"""A creation that was in progress at the deletion can follow a tenant's first erasure."""

_INTERVAL_S = 15.0


class ConversationCleaner:
    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        registry: RegistryFollower,
        objects: ConversationObjects,
    ) -> None:
        self._get_time = runtime.get_time
        self._membership = membership
        self._registry = registry
        self._objects = objects
        self._erased_tenants: set[str] = set()

    async def run(self) -> None:
        repeat_at = self._get_time() + REPEAT_INTERVAL_S
        while True:
            await asyncio.sleep(_INTERVAL_S)
            if self._get_time() >= repeat_at:
                repeat_at = self._get_time() + REPEAT_INTERVAL_S
                self._erased_tenants.clear()
            if self._membership.is_first_member:
                with contain_errors():
                    await self._erase_tenants()

    async def _erase_tenants(self) -> None:
        deleted_tenants = self._registry.current.deleted_tenants
        if len(deleted_tenants) == len(self._erased_tenants):
            return
        for tenant in [each for each in deleted_tenants if each not in self._erased_tenants]:
            await self._objects.erase_tenant(tenant)
            self._erased_tenants.add(tenant)
