"""Keeps a router's copy of the registry current. During a journal outage the last copy applies."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

from hearthline.journal.registry import (
    ApiKey,
    Registry,
    RegistryError,
    Tenant,
    VersionedRegistry,
    read_registry,
    update_registry,
)
from hearthline.journal.sessions import Membership
from hearthline.journal.store import Store, StoreUnavailableError
from hearthline.router.admission.tenants import Tenants
from hearthline.router.config import TenantConfig
from hearthline.router.fleet.homes import Homes

_POLL_INTERVAL_S = 0.5
_FIRST_READ_RETRY_DELAY_S = 0.1

_logger = logging.getLogger(__name__)


class RegistryFollower:
    def __init__(
        self, store: Store, membership: Membership, tenants: Tenants, homes: Homes
    ) -> None:
        self.current: VersionedRegistry | None = None
        self._store = store
        self._membership = membership
        self._tenants = tenants
        self._homes = homes
        self._pending_seeds: Sequence[TenantConfig] = ()

    def add_seeds(self, seeds: Sequence[TenantConfig]) -> None:
        """Add the tenants and keys that the registry has never had. Others are not changed."""
        self._pending_seeds = seeds

    async def run(self) -> None:
        while True:
            # The read does not depend on the write, which fails for as long as the store is full.
            with contextlib.suppress(StoreUnavailableError):
                await self._write_seeds()
            with contextlib.suppress(StoreUnavailableError):
                await self._read_changes()
            self._homes.close_revoked_links()
            delay_s = _POLL_INTERVAL_S if self.current else _FIRST_READ_RETRY_DELAY_S
            await asyncio.sleep(self._membership.get_poll_delay_s(delay_s))

    async def _write_seeds(self) -> None:
        if not (seeds := self._pending_seeds):
            return
        try:
            await update_registry(self._store, lambda registry: _insert_seeds(registry, seeds))
        except RegistryError as error:
            _logger.error("`tenants` were not added to the registry", extra={"error": str(error)})
        if self._pending_seeds is seeds:
            self._pending_seeds = ()

    async def _read_changes(self) -> None:
        latest = await read_registry(self._store, self.current)
        if latest is not self.current:
            self.current = latest
            # A seed that is still pending must not be refused as an unknown key.
            _insert_seeds(latest.registry, self._pending_seeds)
            self._tenants.apply_registry(latest.registry)
            self._homes.apply_registry(latest.registry)


def _insert_seeds(registry: Registry, seeds: Sequence[TenantConfig]) -> None:
    for seed in seeds:
        registry.tenants.setdefault(seed.name, Tenant(seed.weight, seed.requests_per_s or 0.0))
        for key_hash in seed.key_hashes:
            registry.api_keys.setdefault(key_hash, ApiKey(seed.name))
