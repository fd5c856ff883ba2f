"""A router's copy of the registry, which follows the log and the metro's cache of it."""

import asyncio
import contextlib
import hashlib
import logging
from collections.abc import Callable, Container, Sequence

from hearthline.jobs import JobRunner
from hearthline.journal.roster import read_link_addresses
from hearthline.journal.sessions import SESSION_TIMEOUT_S, Membership, read_members
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.registry.cache import RegistryCache
from hearthline.registry.entries import (
    Change,
)
from hearthline.registry.log import RegistryLog
from hearthline.registry.mirror import LogMirror
from hearthline.registry.publisher import RouterCredentials
from hearthline.registry.segments import (
    SEGMENT_LENGTH,
    write_segment,
)
from hearthline.registry.state import Registry, RegistryError
from hearthline.router.registry.cache_reader import CacheReader
from hearthline.router.registry.cache_writer import CacheWriter
from hearthline.router.registry.changes import ChangedNames, ChangeNotifier
from hearthline.router.registry.files import FilePublisher
from hearthline.router.registry.repair import LogRepair
from hearthline.router.registry.revocations import PendingRevocations
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime
from hearthline.store.interface import Store, StoreUnavailableError

POLL_INTERVAL_S = 0.5
MAX_READ_AGE_S = 3.0
"""A copy is incomplete once its last read of the log's end began this long ago."""

_SEGMENT_CHECK_INTERVAL_S = 5.0
_REBUILD_CHECK_INTERVAL_S = 2.0
_CATCH_UP = Method[int, bool]("catch_up_registry", int, bool)
"""Makes a router read the cache, and returns whether it then has that many entries."""

_logger = logging.getLogger(__name__)


class RegistryFollower:
    """Keeps a router's registry current, appends its changes, and notifies its listeners."""

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        credentials: RouterCredentials,
        membership: Membership,
        peers: Peers,
        runtime: Runtime,
    ) -> None:
        self.log = log = RegistryLog(objects, runtime)
        self.credentials = credentials
        self.files = FilePublisher(membership.journal_state.metro, log, credentials)
        self.mirror: LogMirror | None = None
        """Set before `run`, if the router has a disk."""
        self._store = store
        self._objects = objects
        self._membership = membership
        self._peers = peers
        self._runtime = runtime
        self._cache = cache = RegistryCache(store, log)
        self._notifier = ChangeNotifier()
        self._reader = CacheReader(
            cache, log, self._notifier, self.files.has_published, membership, runtime
        )
        self._writer = CacheWriter(cache, self._reader, self._compute_trust_hash, membership)
        self.revocations = PendingRevocations(
            store, cache, self._reader, log, credentials.key, membership, peers
        )
        self._publication_error = ""
        self.repair = LogRepair(log, objects, self._reader, credentials.key, runtime)
        log.observers.append(self._notifier.record_modifications)
        self.add_listener(self._merge_trust_lists)
        peers.register_handler(_CATCH_UP, self._answer_catch_up)

    @property
    def current(self) -> Registry:
        """Do not modify it, or keep it across a call of the listeners."""
        return self.log.current

    @property
    def is_loaded(self) -> bool:
        """Whether the copy is verified.

        Until then it may be from before a restore, so any key might be a revoked one.
        """
        return self._notifier.is_enabled

    @property
    def is_current(self) -> bool:
        """Whether the copy has every change that this metro can have confirmed."""
        read_age_s = self._runtime.get_time() - self.log.read_at
        return self._membership.is_registry_current or read_age_s < SESSION_TIMEOUT_S

    @property
    def pending_revocations(self) -> Container[str]:
        return self.revocations.entries

    @property
    def is_complete(self) -> bool:
        """Whether an entry that the copy lacks can be reported as unknown."""
        is_recent = self._runtime.get_time() - self.log.read_at < MAX_READ_AGE_S
        is_whole = self.files.has_imported and not self.log.position.is_disputed
        return self.is_loaded and is_recent and is_whole and self._membership.is_registry_current

    def find_problem(self) -> str:
        """Return why the copy cannot follow the log although the object store answers."""
        if self.log.position.is_disputed:
            return "an operator's entry was signed for another log"
        mirror_problem = self.mirror.problem if self.mirror else ""
        lost_entry = self.repair.problem if self._membership.is_first_member else ""
        return (
            self.log.failure
            or lost_entry
            or self._publication_error
            or mirror_problem
            or self.revocations.problem
        )

    def add_listener(self, listener: Callable[[ChangedNames], None]) -> None:
        """Call `listener` after changes, and first when `is_loaded` becomes True."""
        self._notifier.listeners.append(listener)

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
        self._notifier.notify_listeners()
        state = await self._writer.write_entries(await self._cache.read_state())
        if state.head.position.number < number:
            raise StoreUnavailableError(f"its copy of the registry lacks entry {number - 1} so far")
        # A router that does not answer stops serving once its last heartbeat is that old, and so
        # is its last read of the log. One that has lost its journal is only in the roster.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SESSION_TIMEOUT_S):
                members = await read_members(self._store)
                addresses = dict.fromkeys(await read_link_addresses(self._store))
                addresses |= dict.fromkeys(each.link_address for each in members.values())
                if own_member := members.get(self._membership.session_id or ""):
                    del addresses[own_member.link_address]
                calls = (self._call_router(address, number) for address in addresses)
                if not all(await asyncio.gather(*calls)):
                    await asyncio.sleep(SESSION_TIMEOUT_S)

    async def run(self, jobs: JobRunner) -> None:
        if self.mirror:
            await self.revocations.load_entries(self.mirror.copies)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._reader.run())
            await self._reader.has_read.wait()
            group.create_task(
                jobs.run_job(
                    "registry_log", self._follow_log, POLL_INTERVAL_S, is_assigned=lambda: True
                )
            )
            group.create_task(self._writer.repeat_entry_writes(jobs, lambda: self.is_loaded))
            group.create_task(self._writer.repeat_snapshots(jobs))
            group.create_task(self._write_segments(jobs))
            group.create_task(self.repair.check_entries(jobs))
            group.create_task(self.revocations.synchronize_entries(jobs))
            if self.mirror:
                group.create_task(self.mirror.run())
            group.create_task(self._rebuild_after_revocations())

    async def _call_router(self, address: str, number: int) -> bool:
        try:
            return await self._peers.call(address, _CATCH_UP, number)
        except PeerUnavailableError:
            return False

    async def _answer_catch_up(self, number: int) -> bool:
        if self.log.position.number < number:
            with contextlib.suppress(StoreUnavailableError, ObjectStoreUnavailableError):
                await self._reader.read_cache()
        return self.log.position.number >= number

    async def _follow_log(self) -> None:
        try:
            if self.mirror and not self.files.has_published():
                await self.mirror.restore_last_entries()
            await self.log.refresh()
            await self.revocations.append_entries()
            if await self.files.publish_files():
                self._reader.needs_read.set()
            self._publication_error = ""
        except RegistryError as error:
            if str(error) != self._publication_error:
                self._publication_error = str(error)
                _logger.error("registry was not written", extra={"error": str(error)})

    async def _write_segments(self, jobs: JobRunner) -> None:
        """Write the log's segments until cancelled.

        Only the latest segments are written, because other metros have had their turn.
        """
        next_index: int | None = None

        async def write_new_segments() -> None:
            nonlocal next_index
            count = self.log.position.number // SEGMENT_LENGTH
            if next_index is None or not self._membership.is_first_member:
                next_index = max(0, count - 1)
            while self._membership.is_first_member and next_index < count:
                await write_segment(self._objects, next_index)
                next_index += 1

        await jobs.run_job(
            "registry_segments",
            write_new_segments,
            _SEGMENT_CHECK_INTERVAL_S,
            is_assigned=lambda: self.is_complete,
        )

    async def _rebuild_after_revocations(self) -> None:
        """Rebuild the copy from the log after each change of the trust list.

        A snapshot has no signature, so a machine that was revoked since may have forged it.
        """
        reader = self._reader
        while True:
            await asyncio.sleep(_REBUILD_CHECK_INTERVAL_S)
            if reader.snapshot_trust_hash not in (None, self._compute_trust_hash()):
                await self._rebuild_copy()
            if reader.snapshot_trust_hash is None and reader.state:
                snapshot = reader.state.head.snapshot
                if snapshot.page_count and snapshot.trust_hash != self._compute_trust_hash():
                    self._writer.request_snapshot()

    async def _rebuild_copy(self) -> None:
        rebuilt = RegistryLog(self._objects, self._runtime)
        while rebuilt.position.number < self.log.position.number:
            await asyncio.sleep(POLL_INTERVAL_S)
            with contextlib.suppress(ObjectStoreUnavailableError):
                await rebuilt.refresh()
        self.log.replace_copy(rebuilt.current, rebuilt.position)
        self._reader.snapshot_trust_hash = None
        self._notifier.announce_new_copy()
        _logger.info("registry rebuilt from its log", extra={"entries": rebuilt.position.number})

    def _compute_trust_hash(self) -> bytes:
        return hashlib.sha256(b"".join(self.credentials.list_trust_lists()[-1:])).digest()

    def _merge_trust_lists(self, changes: ChangedNames) -> None:
        for content in self.current.trust_lists.values() if "trust_lists" in changes else ():
            with contextlib.suppress(ValueError):  # Its root may have been retired since.
                self.credentials.merge_trust_list(content)
