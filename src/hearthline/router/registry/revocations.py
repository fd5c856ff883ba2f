"""Revocations of API keys that a metro enforces from its journal, until the log has them.

Each router also keeps them in memory and beside its mirror, because a journal can be restored.
"""

import asyncio
import contextlib
import itertools
from collections import ChainMap
from collections.abc import Mapping

from hearthline.archive.encoding import decode_object, encode_object
from hearthline.jobs import JobRunner
from hearthline.journal.sessions import SESSION_TIMEOUT_S, Membership, read_members
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.registry.cache import RegistryCache
from hearthline.registry.changes import RevokeKey
from hearthline.registry.entries import RelayRevocations, SigningKey, verify_entry
from hearthline.registry.log import RegistryLog
from hearthline.registry.state import KEY_ID_LENGTH, RegistryError
from hearthline.router.registry.cache_reader import CacheReader
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.storage_errors import StorageError
from hearthline.store.interface import Store, StoreUnavailableError

MAX_PENDING_COUNT = 256
"""Each heartbeat reads them."""

_MAX_COPIED_COUNT = 2 * MAX_PENDING_COUNT
"""A restored journal can accept new entries before the earlier ones have returned to it."""
_RELAY_INTERVAL_S = 1.0
_COPY_PATH = "registry/pending-revocations"
_CHECK_REVOCATION = Method[str, bool]("check_revocation", str, bool)
"""Makes a router read the cache, and returns whether it then refuses the key with this hash."""


class PendingRevocations:
    """They are not applied to the registry, whose content depends only on the log."""

    def __init__(
        self,
        store: Store,
        cache: RegistryCache,
        reader: CacheReader,
        log: RegistryLog,
        key: SigningKey,
        membership: Membership,
        peers: Peers,
    ) -> None:
        self._store = store
        self._cache = cache
        self._reader = reader
        self._log = log
        self._membership = membership
        self._peers = peers
        self._key = key
        self._refused_hashes: set[str] = set()
        self._copied_entries: dict[str, bytes] = {}
        """The entries that this router has seen, and that the log has not accepted or refused."""
        self._saved_entries: dict[str, bytes] = {}
        self._copies: ObjectStore | None = None
        self._save_lock = asyncio.Lock()
        peers.register_handler(_CHECK_REVOCATION, self._check_revocation)

    @property
    def entries(self) -> Mapping[str, bytes]:
        """The signed entries, by key hash."""
        cached = self._reader.state.head.pending_revocations if self._reader.state else {}
        return ChainMap(cached, self._copied_entries) if self._copied_entries else cached

    @property
    def problem(self) -> str:
        is_revoked = self._log.current.is_fully_revoked
        hashes = [e for e in self.entries if e in self._refused_hashes and not is_revoked(e)]
        command = f"key revoke {hashes[0][:KEY_ID_LENGTH]}" if hashes else ""
        return command and f"the log refuses a revocation from an outage; repeat `{command}`"

    async def load_entries(self, copies: ObjectStore) -> None:
        """Add the entries that an earlier process has saved in `copies`, and save them there."""
        self._copies = copies
        with contextlib.suppress(StorageError):  # The journal and other routers have them too.
            if stored := await copies.get_object(_COPY_PATH):
                self._saved_entries = decode_object(_COPY_PATH, stored.data, dict[str, bytes])
                self._copied_entries = self._saved_entries | self._copied_entries

    async def append_entries(self) -> None:
        """Append the entries to the log. Call it before a list that may revoke their signers."""
        for key_hash in [each for each in self.entries if each not in self._refused_hashes]:
            await self._relay_entry(key_hash)

    async def revoke_key(self, data: bytes) -> None:
        """Return once every router of this metro refuses the key that the entry `data` revokes.

        Raises `RegistryError` or `StoreUnavailableError`.
        """
        entry, author = verify_entry(data, self._log.current)
        changes = entry.decode_changes()
        if len(changes) != 1 or not isinstance(change := changes[0], RevokeKey):
            raise RegistryError("the entry must have one change, a `RevokeKey`")
        change.check_author(author)
        key_hash, state = change.find_key_hash(self._log.current), await self._cache.read_state()
        while key_hash not in (pending := state.head.pending_revocations):
            if len(pending) >= MAX_PENDING_COUNT:
                raise RegistryError(f"{len(pending)} revocations already wait for the object store")
            state = await self._cache.write_revocations(state, pending | {key_hash: data})
        if not await self._ask_routers(key_hash):
            # A router that does not answer stops serving once its last heartbeat is that old.
            await asyncio.sleep(SESSION_TIMEOUT_S + 1)
            if not await self._ask_routers(key_hash):
                raise StoreUnavailableError("a router that has a session does not confirm it")

    async def synchronize_entries(self, jobs: JobRunner) -> None:
        """Keep in the cache and in this router's copy what the log lacks, until cancelled."""

        async def run_pass() -> None:
            await self._copy_entries()
            await self._update_cache()

        await jobs.run_job(
            "pending_revocations", run_pass, _RELAY_INTERVAL_S, is_assigned=lambda: self.entries
        )

    async def _relay_entry(self, key_hash: str) -> None:
        """An entry that the log refuses, as after its signer's revocation, stays enforced here."""
        if not self._log.current.is_fully_revoked(key_hash) and (
            data := self.entries.get(key_hash)
        ):
            try:
                await self._log.append_changes(self._key, lambda _: [RelayRevocations(data)])
            except RegistryError:
                self._refused_hashes.add(key_hash)

    async def _copy_entries(self) -> None:
        """Omit the refused entries, so that a restore removes those that a router has forged."""
        async with self._save_lock:
            is_revoked, refused_hashes = self._log.current.is_fully_revoked, self._refused_hashes
            items = (*self._copied_entries.items(), *self.entries.items())
            unique = {h: data for h, data in items if not (is_revoked(h) or h in refused_hashes)}
            entries = self._copied_entries = dict(
                itertools.islice(unique.items(), _MAX_COPIED_COUNT)
            )
            if (copies := self._copies) and entries != self._saved_entries:
                with contextlib.suppress(StorageError):  # A full disk must not block a revocation.
                    stored, data = await copies.get_object(_COPY_PATH), encode_object(entries)
                    if await copies.write_object(_COPY_PATH, data, stored and stored.version):
                        self._saved_entries = entries

    async def _update_cache(self) -> None:
        """Add the entries that a restore has dropped, and remove those that the cached log has."""
        state, log = await self._cache.read_state(), self._log
        pending, registry = state.head.pending_revocations, log.current
        if log.position.number < state.head.position.number:
            return
        updated = {
            key_hash: data
            for key_hash, data in self._copied_entries.items()
            if key_hash in registry.api_keys or key_hash in registry.revoked_keys
        } | pending
        if state.head.position == log.position:
            updated = {h: data for h, data in updated.items() if not registry.is_fully_revoked(h)}
        if updated != pending:
            await self._cache.write_revocations(state, updated)

    async def _ask_routers(self, key_hash: str) -> bool:
        async def ask_router(address: str) -> bool:
            with contextlib.suppress(PeerUnavailableError):
                return await self._peers.call(address, _CHECK_REVOCATION, key_hash)
            return False

        members = await read_members(self._store)
        members.pop(self._membership.session_id or "", None)
        calls = (ask_router(each.link_address) for each in members.values())
        return all(await asyncio.gather(self._check_revocation(key_hash), *calls))

    async def _check_revocation(self, key_hash: str) -> bool:
        with contextlib.suppress(StoreUnavailableError, ObjectStoreUnavailableError):
            await self._reader.read_cache()
        await self._copy_entries()
        return key_hash in self.entries or self._log.current.is_fully_revoked(key_hash)
