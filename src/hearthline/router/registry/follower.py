"""A router's copy of the registry, which follows the log and the metro's cache of it.

Every router polls the log. The metro's first router copies new entries to the cache, whose head
each heartbeat reads. So a router that serves requests is never more than a session's timeout behind
the cache, even if it cannot reach the object store.
"""

import asyncio
import contextlib
import hashlib
import logging
import math
from collections.abc import Callable, Sequence
from typing import TypeAlias

from hearthline.journal.sessions import SESSION_TIMEOUT_S, Membership, read_members
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.registry.cache import CacheDamagedError, CacheState, RegistryCache, decode_state
from hearthline.registry.entries import Change
from hearthline.registry.imports import FinishImport, ImportEntries
from hearthline.registry.log import RegistryLog
from hearthline.registry.publisher import RouterCredentials, import_entries, publish_lists
from hearthline.registry.segments import SEGMENT_LENGTH, write_segment
from hearthline.registry.state import VALUE_TYPES, Registry, RegistryError
from hearthline.registry.tables import Modification
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime
from hearthline.store.interface import Result, Store, StoreUnavailableError

POLL_INTERVAL_S = 0.5
MAX_READ_AGE_S = 3.0
"""A copy is incomplete once its last read of the log's end began this long ago."""

_STORE_WAIT_S = 1.0
"""After a start or a restore, how long a silent object store keeps a router from serving."""
_MAX_HEAD_AGE_S = 0.7
"""Each heartbeat reads the cache's head sooner, so only a router without heartbeats polls it."""
_RETRY_DELAY_S = 0.1
_MAINTENANCE_INTERVAL_S = 0.25
_REBUILD_CHECK_INTERVAL_S = 2.0

ChangedNames: TypeAlias = dict[str, list[str] | None]
"""By kind, for those that have changed. None is every name."""

_CATCH_UP = Method[int, bool]("catch_up_registry", int, bool)
"""Makes a router read the cache, and returns whether it then has that many entries."""

_logger = logging.getLogger(__name__)


class RegistryFollower:
    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        credentials: RouterCredentials,
        membership: Membership,
        peers: Peers,
        runtime: Runtime,
    ) -> None:
        self.log = RegistryLog(objects, runtime)
        self.credentials = credentials
        self.is_loaded = False
        """Until then the copy may be from before a restore, so any key might be a revoked one."""
        self.seeds = ImportEntries()
        """The entries of the router's file."""
        self._store = store
        self._objects = objects
        self._cache = RegistryCache(store, self.log)
        self._membership = membership
        self._state = membership.journal_state
        self._peers = peers
        self._runtime = runtime
        self._listeners: list[Callable[[ChangedNames], None]] = []
        self._changed_names: ChangedNames = {}
        self._cache_state: CacheState | None = None
        self._cache_lock = asyncio.Lock()
        self._has_read_cache = asyncio.Event()
        self._needs_cache_read = asyncio.Event()
        self._needs_snapshot = self._needs_repair = False
        self._damage_seen_at = math.inf
        self._cluster_seen_at = math.inf
        """When this router had first read the cache under the journal's present cluster ID."""
        self._published_inputs: object = None
        self._imported_seeds: ImportEntries | None = None
        self._publication_error = ""
        self._segment_count: int | None = None
        self._snapshot_trust_hash: bytes | None = None
        """Of the snapshot on which the copy is based, or None if it is from the log alone."""
        self.log.observers.append(self._record_modifications)
        membership.registry_listeners.append(self._check_head)
        peers.register_handler(_CATCH_UP, self._answer_catch_up)

    @property
    def current(self) -> Registry:
        """Do not modify it, or keep it across a call of the listeners."""
        return self.log.current

    @property
    def is_complete(self) -> bool:
        """Whether an entry that the copy lacks can be reported as unknown."""
        is_recent = self._runtime.get_time() - self.log.read_at < MAX_READ_AGE_S
        is_whole = self._imported_seeds is self.seeds and not self.log.position.is_disputed
        return self.is_loaded and is_recent and is_whole and self._membership.is_registry_current

    def find_problem(self) -> str:
        """Return why the copy cannot follow the log although the object store answers."""
        if self.log.position.is_disputed:
            return "an operator's entry was signed for another log"
        return self.log.failure or self._publication_error

    def add_listener(self, listener: Callable[[ChangedNames], None]) -> None:
        """Call `listener` after changes, and first when `is_loaded` becomes True."""
        self._listeners.append(listener)

    def check_loaded(self) -> None:
        if not self.is_loaded:
            cause = self.find_problem() or "this router has not loaded the registry yet"
            raise ObjectStoreUnavailableError(cause)

    async def append_changes(self, build_changes: Callable[[Registry], Sequence[Change]]) -> None:
        """Append an entry with this router's signature. See `RegistryLog.append_changes`."""
        self.check_loaded()
        await self.log.append_changes(self.credentials.key, build_changes)

    async def synchronize_metro(self, number: int) -> None:
        """Return once no router of this metro serves with fewer than `number` entries.

        Raises `StoreUnavailableError` or `ObjectStoreUnavailableError`.
        """
        self.check_loaded()
        if self.log.position.number < number:
            await self.log.refresh()
        self._notify_listeners()
        if (await self._write_cache(await self._cache.read_state())).head.position.number < number:
            raise StoreUnavailableError(f"its copy of the registry lacks entry {number - 1} so far")
        # A router that does not answer stops serving once its last heartbeat is that old.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SESSION_TIMEOUT_S):
                members = await read_members(self._store)
                members.pop(self._membership.session_id or "", None)
                calls = (self._call_router(each.link_address, number) for each in members.values())
                if not all(await asyncio.gather(*calls)):
                    await asyncio.sleep(SESSION_TIMEOUT_S)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._follow_cache())
            await self._has_read_cache.wait()
            group.create_task(self._follow_log())
            group.create_task(self._maintain_cache())
            group.create_task(self._write_snapshots())
            group.create_task(self._write_segments())
            group.create_task(self._rebuild_after_revocations())

    async def _call_router(self, address: str, number: int) -> bool:
        try:
            return await self._peers.call(address, _CATCH_UP, number)
        except PeerUnavailableError:
            return False

    async def _answer_catch_up(self, number: int) -> bool:
        if self.log.position.number < number:
            with contextlib.suppress(StoreUnavailableError, ObjectStoreUnavailableError):
                await self._read_cache()
        return self.log.position.number >= number

    async def _follow_cache(self) -> None:
        while True:
            self._needs_cache_read.clear()
            try:
                is_current = await self._read_cache()
            except (StoreUnavailableError, ObjectStoreUnavailableError):
                self._state.registry_read_at, is_current = -math.inf, False
            if is_current:
                await self._wait_for_head()
            else:
                await asyncio.sleep(self._membership.get_poll_delay_s(_RETRY_DELAY_S))

    async def _wait_for_head(self) -> None:
        while not self._needs_cache_read.is_set():
            read_at = self._state.registry_read_at
            try:
                age_s = self._runtime.get_time() - read_at
                async with asyncio.timeout(max(_RETRY_DELAY_S, _MAX_HEAD_AGE_S - age_s)):
                    await self._needs_cache_read.wait()
            except TimeoutError:
                if self._state.registry_read_at <= read_at:
                    return

    def _check_head(self, result: Result, read_at: float) -> None:
        state, known = decode_state(result), self._cache_state
        is_same_cluster = known is not None and known.cluster_id == state.cluster_id
        if not (is_same_cluster and self._confirm_state(state, read_at)):
            self._needs_cache_read.set()

    async def _read_cache(self) -> bool:
        """Catch up with the cache, and return whether the copy may then be used."""
        async with self._cache_lock:
            started_at = self._runtime.get_time()
            state, known = await self._cache.read_state(), self._cache_state
            is_new_cluster = not known or known.cluster_id != state.cluster_id
            if is_new_cluster:
                self._state.registry_read_at = -math.inf
            try:
                await self._load_cache(state)
            except CacheDamagedError as error:
                if (await self._cache.read_state()).head.snapshot != state.head.snapshot:
                    return False
                if not self._needs_repair:
                    _logger.warning("registry cache is damaged", extra={"error": str(error)})
                    self._needs_repair, self._damage_seen_at = True, self._runtime.get_time()
            if is_new_cluster:
                self._cache_state, self._cluster_seen_at = state, self._runtime.get_time()
            self._has_read_cache.set()
            return self._confirm_state(state, started_at)

    async def _load_cache(self, state: CacheState) -> None:
        head, log = state.head, self.log
        if self.is_loaded:
            with contextlib.suppress(CacheDamagedError):
                return await self._cache.load_tail(head)
            with contextlib.suppress(ObjectStoreUnavailableError):
                await log.refresh()  # That costs less than a second copy in memory.
        if log.position.number < head.snapshot.position.number:
            await self._cache.load_snapshot(head.snapshot)
            self._snapshot_trust_hash = head.snapshot.trust_hash
            self._changed_names = dict.fromkeys(VALUE_TYPES)
            self._notify_listeners()
        return await self._cache.load_tail(head)

    def _confirm_state(self, state: CacheState, read_at: float) -> bool:
        """Return whether a read of the head, which began at `read_at`, shows no newer entry."""
        if self._cache_state and state.revision >= self._cache_state.revision:
            self._cache_state = state
        log, seen_at = self.log, self._cluster_seen_at
        if log.position.number < state.head.position.number:
            return False
        if not self._has_read_log_since(self._cluster_seen_at):
            is_silent = self._runtime.get_time() - max(seen_at, log.advanced_at) > _STORE_WAIT_S
            if not (is_silent and (self.is_loaded or state.is_trusted)):
                return False
        self._state.registry_read_at = max(self._state.registry_read_at, read_at)
        if not self.is_loaded:
            self.is_loaded = True
            self._changed_names = dict.fromkeys(VALUE_TYPES)
        self._notify_listeners()
        return True

    def _has_read_log_since(self, time: float) -> bool:
        is_usable = self._imported_seeds is not None and not self.log.position.is_disputed
        return is_usable and self.log.read_at >= time

    async def _follow_log(self) -> None:
        while True:
            try:
                await self.log.refresh()
                await self._publish_files()
                self._publication_error = ""
            except ObjectStoreUnavailableError:
                pass
            except RegistryError as error:
                if str(error) != self._publication_error:
                    self._publication_error = str(error)
                    _logger.error("registry was not written", extra={"error": str(error)})
            await asyncio.sleep(self._runtime.add_jitter(POLL_INTERVAL_S))

    async def _publish_files(self) -> None:
        log, credentials, seeds, metro = self.log, self.credentials, self.seeds, self._state.metro
        inputs = credentials.list_trust_lists(), credentials.signer_list
        if inputs != self._published_inputs:
            await publish_lists(log, credentials)
            self._published_inputs = inputs
        must_finish = log.current.signer_list is not None and log.current.can_import(metro)
        if seeds is self._imported_seeds and not must_finish:
            return
        if log.current.can_import(metro):
            await import_entries(log, credentials.key, seeds)
            await log.append_changes(credentials.key, lambda _: [FinishImport()])
        elif seeds.has_effect(log.current):
            _logger.warning("the file has entries that the registry lacks; add them by command")
        self._imported_seeds = seeds
        self._needs_cache_read.set()

    async def _maintain_cache(self) -> None:
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            if self._cache_state and self.is_loaded and self._membership.is_first_member:
                with contextlib.suppress(StoreUnavailableError):
                    await self._write_cache(self._cache_state)

    async def _write_cache(self, state: CacheState) -> CacheState:
        """Append the entries that the cache lacks, and return its last known state."""
        while True:
            is_same_cluster = self._cache_state and self._cache_state.cluster_id == state.cluster_id
            is_trusted = bool(is_same_cluster) and self._has_read_log_since(self._cluster_seen_at)
            self._needs_snapshot |= state.head.needs_snapshot and self._membership.is_first_member
            if self._cache.list_missing_entries(state.head) == [] and (
                state.is_trusted or not is_trusted
            ):
                return state
            if not (written := await self._cache.write_tail(state, is_trusted=is_trusted)):
                self._needs_snapshot = self._membership.is_first_member
                return state
            state = written

    async def _write_snapshots(self) -> None:
        while True:
            await asyncio.sleep(self._runtime.add_jitter(2 * _MAINTENANCE_INTERVAL_S))
            # Only a copy that has read the log's end can tell that the cache's entries are wrong.
            is_repair = self._needs_repair and self._has_read_log_since(self._damage_seen_at)
            if is_repair or self._needs_snapshot:
                with contextlib.suppress(StoreUnavailableError, ObjectStoreUnavailableError):
                    trust_hash = self._snapshot_trust_hash
                    if trust_hash is None:
                        trust_hash = self._compute_trust_hash()
                    await self._cache.write_snapshot(trust_hash, is_repair=is_repair)
                    self._needs_repair &= not is_repair
                    await self._read_cache()
                self._needs_snapshot = False

    async def _write_segments(self) -> None:
        """Only the latest segments are written, because other metros have had their turn."""
        while True:
            await asyncio.sleep(self._runtime.add_jitter(10 * POLL_INTERVAL_S))
            if not self.is_complete:
                continue
            count = self.log.position.number // SEGMENT_LENGTH
            if self._segment_count is None or not self._membership.is_first_member:
                self._segment_count = max(0, count - 1)
            with contextlib.suppress(ObjectStoreUnavailableError):
                while self._membership.is_first_member and self._segment_count < count:
                    await write_segment(self._objects, self._segment_count)
                    self._segment_count += 1

    async def _rebuild_after_revocations(self) -> None:
        """A snapshot has no signature, so a machine that was revoked since may have forged it."""
        while True:
            await asyncio.sleep(_REBUILD_CHECK_INTERVAL_S)
            if self._snapshot_trust_hash not in (None, self._compute_trust_hash()):
                await self._rebuild_copy()
            if self._snapshot_trust_hash is None and (state := self._cache_state):
                snapshot = state.head.snapshot
                is_outdated = (
                    snapshot.page_count and snapshot.trust_hash != self._compute_trust_hash()
                )
                self._needs_snapshot |= bool(is_outdated) and self._membership.is_first_member

    async def _rebuild_copy(self) -> None:
        rebuilt = RegistryLog(self._objects, self._runtime)
        while rebuilt.position.number < self.log.position.number:
            await asyncio.sleep(POLL_INTERVAL_S)
            with contextlib.suppress(ObjectStoreUnavailableError):
                await rebuilt.refresh()
        self.log.replace_copy(rebuilt.current, rebuilt.position)
        self._snapshot_trust_hash, self._changed_names = None, dict.fromkeys(VALUE_TYPES)
        self._notify_listeners()
        _logger.info("registry rebuilt from its log", extra={"entries": rebuilt.position.number})

    def _compute_trust_hash(self) -> bytes:
        return hashlib.sha256(b"".join(self.credentials.list_trust_lists()[-1:])).digest()

    def _record_modifications(self, modifications: list[Modification]) -> None:
        if not self.is_loaded:
            return
        if modifications and not self._changed_names:
            asyncio.get_running_loop().call_soon(self._notify_listeners)
        for table, name, _ in modifications:
            if (names := self._changed_names.setdefault(table.kind, [])) is not None:
                names.append(name)

    def _notify_listeners(self) -> None:
        if not (self.is_loaded and self._changed_names):
            return
        changes, self._changed_names = self._changed_names, {}
        for content in self.current.trust_lists.values() if "trust_lists" in changes else ():
            with contextlib.suppress(ValueError):  # Its root may have been retired since.
                self.credentials.merge_trust_list(content)
        for listener in self._listeners:
            listener(changes)
