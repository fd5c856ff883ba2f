"""Keeps a router's copy of the registry current. During a journal outage the last copy applies."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.sessions import Membership
from hearthline.registry.changes import ApiKey, RegistryError, Tenant
from hearthline.registry.client import RegistryClient
from hearthline.registry.entries import INITIAL_VERSION, RegistryEntry
from hearthline.router.config import TenantConfig
from hearthline.runtime import Runtime
from hearthline.store.interface import Entry, Store, StoreUnavailableError

_WRITE_INTERVAL_S = 0.4
_MAX_READ_AGE_S = 0.7
"""Each heartbeat reads the head sooner, so only a router without heartbeats polls."""
_RETRY_DELAY_S = 0.1
_MAX_DATED_KEY_COUNT = 500
"""In each round of writes."""

_logger = logging.getLogger(__name__)


class RegistryFollower(RegistryClient):
    def __init__(self, store: Store, membership: Membership, runtime: Runtime) -> None:
        state = membership.journal_state
        super().__init__(CheckedStore(store, state), state, runtime)
        self._membership = membership
        self._pending_seeds: Sequence[TenantConfig] = ()
        self._last_error = ""
        self._needs_read = asyncio.Event()
        membership.registry_listeners.append(self._check_head)

    def add_seeds(self, seeds: Sequence[TenantConfig]) -> None:
        """Add the tenants and keys that the registry has never had. Others are not changed."""
        self._pending_seeds = seeds

    async def run(self) -> None:
        """The reads do not depend on the writes, which fail for as long as the disk is full."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repeat_reads())
            group.create_task(self._repeat_writes())

    async def _repeat_reads(self) -> None:
        while True:
            try:
                self._needs_read.clear()
                await self.refresh()
                await self._wait_for_change()
            except StoreUnavailableError:
                await asyncio.sleep(self._membership.get_poll_delay_s(_RETRY_DELAY_S))

    def _check_head(self, entry: Entry | None, read_at: float) -> None:
        if self._pending_seeds or not self.confirm_head(entry, read_at):
            self._needs_read.set()

    async def _wait_for_change(self) -> None:
        while not self._needs_read.is_set():
            read_at = self._state.registry_read_at
            try:
                age_s = self._runtime.get_time() - read_at
                async with asyncio.timeout(max(_RETRY_DELAY_S, _MAX_READ_AGE_S - age_s)):
                    await self._needs_read.wait()
            except TimeoutError:
                if self._state.registry_read_at <= read_at:
                    return

    async def _repeat_writes(self) -> None:
        while True:
            await asyncio.sleep(self._runtime.add_jitter(_WRITE_INTERVAL_S))
            if self._state.has_format_2 and self._membership.is_first_member:
                self.cache.date_keys(self._runtime.get_wall_time(), _MAX_DATED_KEY_COUNT)
            try:
                with contextlib.suppress(StoreUnavailableError):
                    await self.write_missing_entries()
            except RegistryError as error:
                if str(error) != self._last_error:
                    self._last_error = str(error)
                    _logger.error("registry was not written", extra={"error": str(error)})

    def _handle_read(self) -> None:
        """A seed applies before it is stored, so that its key is never refused as unknown."""
        for seed in self._pending_seeds:
            self._add_seed("tenants", seed.name, Tenant(seed.weight, seed.requests_per_s or 0.0))
            for key_hash in seed.key_hashes:
                self._add_seed("api_keys", key_hash, ApiKey(seed.name))
        self._pending_seeds = ()
        super()._handle_read()

    def _add_seed(self, kind: str, name: str, value: object) -> None:
        if not self.cache.get_entry(kind, name):
            self.cache.add_unwritten(RegistryEntry.create(kind, name, INITIAL_VERSION, value))
