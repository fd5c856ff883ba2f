"""Follows the metro's cache of the registry, and decides when the router's copy may be used.

Each heartbeat reads the cache's head. So a router that serves requests is never more than a
session's timeout behind the cache, even if it cannot reach the object store.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable

from hearthline.journal.sessions import Membership
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.registry.cache import CacheDamagedError, CacheState, RegistryCache, decode_state
from hearthline.registry.log import RegistryLog
from hearthline.router.registry.changes import ChangeNotifier
from hearthline.runtime import Runtime
from hearthline.store.interface import Result, StoreUnavailableError

_STORE_WAIT_S = 1.0
"""How long a silent object store keeps a router from serving after a start or a restore."""
_MAX_HEAD_AGE_S = 0.7
"""Each heartbeat reads the head sooner, so only a router without heartbeats polls it."""
_RETRY_DELAY_S = 0.1

_logger = logging.getLogger(__name__)


class CacheReader:
    """Loads the registry from the journal's cache, and applies the cache's new entries."""

    def __init__(
        self,
        cache: RegistryCache,
        log: RegistryLog,
        notifier: ChangeNotifier,
        has_published: Callable[[], bool],
        membership: Membership,
        runtime: Runtime,
    ) -> None:
        self.state: CacheState | None = None
        """The latest that was read under the journal's present cluster ID."""
        self.has_read = asyncio.Event()
        self.needs_read = asyncio.Event()
        self.damage_seen_at: float | None = None
        """Set while the cache needs a repair."""
        self.snapshot_trust_hash: bytes | None = None
        """The trust hash of the copy's snapshot, or None if the copy is from the log alone."""
        self._cache = cache
        self._log = log
        self._notifier = notifier
        self._has_published = has_published
        self._membership = membership
        self._journal_state = membership.journal_state
        self._get_time = runtime.get_time
        self._lock = asyncio.Lock()
        self._cluster_seen_at = math.inf
        """When this router had first read the cache under the journal's present cluster ID."""
        membership.registry_listeners.append(self._check_head)

    async def run(self) -> None:
        while True:
            self.needs_read.clear()
            try:
                is_current = await self.read_cache()
            except (StoreUnavailableError, ObjectStoreUnavailableError):
                self._journal_state.registry_read_at, is_current = -math.inf, False
            if is_current:
                await self._wait_for_head()
            else:
                await asyncio.sleep(self._membership.get_poll_delay_s(_RETRY_DELAY_S))

    async def read_cache(self) -> bool:
        """Catch up with the cache, and return whether the copy may then be used."""
        async with self._lock:
            started_at = self._get_time()
            state = await self._cache.read_state()
            if is_new_cluster := not self._is_known_cluster(state):
                self._journal_state.registry_read_at = -math.inf
            try:
                await self._load_cache(state)
            except CacheDamagedError as error:
                if (await self._cache.read_state()).head.snapshot != state.head.snapshot:
                    return False
                if self.damage_seen_at is None:
                    _logger.warning("registry cache is damaged", extra={"error": str(error)})
                    self.damage_seen_at = self._get_time()
            if is_new_cluster:
                self.state, self._cluster_seen_at = state, self._get_time()
            self.has_read.set()
            return self._confirm_state(state, started_at)

    async def replace_copy(self, rebuilt: RegistryLog) -> None:
        """Replace the copy and the cache, whose entries may be of another log than `rebuilt`."""
        async with self._lock:
            self._log.replace_copy(rebuilt.current, rebuilt.position)
            self.snapshot_trust_hash = None
            self._notifier.announce_new_copy()
            await self._cache.write_snapshot(is_repair=True)
        await self.read_cache()

    def has_read_log_since(self, time: float) -> bool:
        is_usable = self._has_published() and not self._log.position.is_disputed
        return is_usable and self._log.read_at >= time

    def has_read_log_in_cluster(self, state: CacheState) -> bool:
        """Return whether the copy has every entry from before the journal of `state` began."""
        return self._is_known_cluster(state) and self.has_read_log_since(self._cluster_seen_at)

    def _is_known_cluster(self, state: CacheState) -> bool:
        return self.state is not None and self.state.cluster_id == state.cluster_id

    async def _wait_for_head(self) -> None:
        while not self.needs_read.is_set():
            read_at = self._journal_state.registry_read_at
            try:
                age_s = self._get_time() - read_at
                async with asyncio.timeout(max(_RETRY_DELAY_S, _MAX_HEAD_AGE_S - age_s)):
                    await self.needs_read.wait()
            except TimeoutError:
                if self._journal_state.registry_read_at <= read_at:
                    return

    def _check_head(self, result: Result, read_at: float) -> None:
        state = decode_state(result)
        if not (self._is_known_cluster(state) and self._confirm_state(state, read_at)):
            self.needs_read.set()

    async def _load_cache(self, state: CacheState) -> None:
        head, log = state.head, self._log
        if self._notifier.is_enabled:
            with contextlib.suppress(CacheDamagedError):
                return await self._cache.load_tail(head)
            with contextlib.suppress(ObjectStoreUnavailableError):
                await log.refresh()  # That costs less than a second copy in memory.
        if log.position.number < head.snapshot.position.number:
            await self._cache.load_snapshot(head.snapshot)
            self.snapshot_trust_hash = head.snapshot.trust_hash
            self._notifier.announce_new_copy()
        return await self._cache.load_tail(head)

    def _confirm_state(self, state: CacheState, read_at: float) -> bool:
        """Return whether a read of the head, which began at `read_at`, shows no newer entry."""
        log, notifier, journal_state = self._log, self._notifier, self._journal_state
        if log.position.number < state.head.position.number:
            return False
        # Not earlier, because the head drops a pending revocation once its entries have that.
        if self.state and state.revision >= self.state.revision:
            self.state = state
        if not self.has_read_log_in_cluster(state):
            silence_s = self._get_time() - max(self._cluster_seen_at, log.advanced_at)
            if not (silence_s > _STORE_WAIT_S and (notifier.is_enabled or state.is_trusted)):
                return False
        journal_state.registry_read_at = max(journal_state.registry_read_at, read_at)
        if not notifier.is_enabled:
            notifier.is_enabled = True
            notifier.announce_new_copy()
        notifier.notify_listeners()
        return True
