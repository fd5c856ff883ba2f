"""Appends a tenant's own changes to the registry, signed with the admin key that it has sent."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.errors import RequestError
from hearthline.registry.account_changes import AccountChange
from hearthline.registry.changes import describe_change
from hearthline.registry.entries import derive_account_key
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.registry.follower import MAX_READ_AGE_S, RegistryFollower
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.tenant_slots import TenantSlots
from hearthline.runtime import Runtime
from hearthline.store.interface import StoreUnavailableError

_APPEND_TIMEOUT_S = 20.0
_CONFIRMATION_TIMEOUT_S = 3.0
_MIN_ENTRY_INTERVAL_S = 0.1
"""The fleet appends one entry at a time, so tenants must leave gaps for the operator's."""
_SYNCHRONIZE = FirstRouterMethod[int, bool]("synchronize_registry", int, bool, is_stateless=True)

_logger = logging.getLogger(__name__)


class AccountWriter:
    def __init__(
        self, follower: RegistryFollower, first_routers: FirstRouters, runtime: Runtime
    ) -> None:
        self._follower = follower
        self._first_routers = first_routers
        self._runtime = runtime
        self._slots = TenantSlots(1, 1)
        first_routers.register_handler(_SYNCHRONIZE, self._synchronize_metro)

    async def apply_changes(
        self, tenant: str, admin_key: str, changes: Sequence[AccountChange]
    ) -> None:
        """Return once the log has `changes`, and so has every metro that answers.

        Raises `RegistryError`, or `ObjectStoreUnavailableError`, after which they may still apply.
        """
        log = self._follower.log
        try:
            async with asyncio.timeout(_APPEND_TIMEOUT_S), self._slots.hold_slot(tenant):
                idle_s = self._runtime.get_time() - log.advanced_at
                await asyncio.sleep(max(0.0, _MIN_ENTRY_INTERVAL_S - idle_s))
                await log.append_changes(derive_account_key(admin_key), lambda _: changes)
        except TimeoutError:
            raise ObjectStoreUnavailableError("the change timed out") from None
        for change in changes:
            _logger.info(
                "registry changed", extra={"change": describe_change(change), "tenant": tenant}
            )
        number, metros = log.position.number, self._first_routers.list_metros()
        stale_at = self._runtime.get_time() + MAX_READ_AGE_S
        if not all(await asyncio.gather(*(self._confirm_metro(each, number) for each in metros))):
            # Until then, a router that cannot read the log would give a new key a final 401.
            await asyncio.sleep(stale_at - self._runtime.get_time())

    async def _confirm_metro(self, metro: str, number: int) -> bool:
        with contextlib.suppress(PeerUnavailableError, RequestError, TimeoutError):
            async with asyncio.timeout(_CONFIRMATION_TIMEOUT_S):
                return await self._first_routers.call(metro, _SYNCHRONIZE, number)
        return False

    async def _synchronize_metro(self, number: int, _: str) -> bool:
        with contextlib.suppress(StoreUnavailableError, ObjectStoreUnavailableError):
            await self._follower.synchronize_metro(number)
            return True
        return False
