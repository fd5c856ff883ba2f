"""A router's access to the registry: a copy that follows the store, and changes based on it.

The copy never loses an entry of format 2, a tenant, a key or a revocation. If the store does, as in
a restore from a backup, `write_missing_entries` puts them back.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from hearthline.journal.sessions import read_members
from hearthline.journal.state import JournalState
from hearthline.registry.changes import GRANT_KINDS, ApiKey, EnrolmentToken, Registry, RegistryError
from hearthline.registry.entries import (
    FORMAT_1_VERSION,
    INITIAL_VERSION,
    SHARD_COUNT,
    RegistryCache,
    RegistryEntry,
    format_entry_id,
    get_entry_key,
    get_shard_prefix,
    list_differences,
)
from hearthline.registry.log import (
    FORMAT_2_MARKER,
    VERIFIED_CLUSTER_KEY,
    LogItem,
    RegistryHead,
    encode_format_1_write,
    encode_log_write,
    encode_verification,
    get_log_key,
    switch_to_format_2,
)
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    ABSENT,
    BATCH_DELAY_S,
    Entry,
    KeyRange,
    Store,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import CorruptValueError, encode_value

MAX_GRANT_COUNT = 500_000
"""Limit on the tenants, API keys and enrolment tokens together. Other changes are never refused."""

_MAX_CONFLICT_COUNT = 50
_CONFLICT_BACKOFF_S = 0.01
_MAX_PAGE_BYTES = 1 << 20
_LOG_ITEMS_PER_READ = 32
_ENTRIES_PER_READ = 500


class RegistryClient:
    def __init__(self, store: Store, state: JournalState, runtime: Runtime) -> None:
        self.cache = RegistryCache()
        self.current = self.cache.registry
        """One object for the life of the router, updated in place. Do not modify it."""
        self.is_loaded = False
        self.cluster_id = 0
        """Of the store at the last complete read. A restore changes it."""
        self.has_verification = False
        """Whether that read showed that a router has verified the registry under `cluster_id`."""
        self.has_new_cluster = asyncio.Event()
        """Set by the first read, and by each change of `cluster_id`."""
        self.cluster_seen_at = -math.inf
        """When that cluster first answered, which may be long before the read was complete."""
        self._answering_cluster_id: int | None = None
        self._store = store
        self._state = state
        self._runtime = runtime
        self._listeners: list[Callable[[set[str]], None]] = []
        self._lock = asyncio.Lock()
        self._head: RegistryHead | None = None
        """The position in the log that `current` includes, once no shard is left to scan."""
        self._scanned_shard_count = 0
        self._corrupt_ids: list[str] = []
        """Entries that a scan skipped, and that other routers have not been asked for yet."""
        self._revision = ABSENT
        """That of the key on which a change is conditional: the head, or the format 1 value."""
        self._format_1_registry = Registry()

    def add_listener(self, listener: Callable[[set[str]], None]) -> None:
        """Call `listener` with the changed kinds after the first read and after each change."""
        self._listeners.append(listener)

    def get_condition(self, kind: str, name: str) -> tuple[bytes, int]:
        """Return a transaction's condition that the entry is as this router last read it."""
        return get_entry_key(kind, name), self.cache.revisions.get(
            format_entry_id(kind, name), ABSENT
        )

    async def refresh(self) -> None:
        """Apply every change that committed before this call. Concurrent calls share one read."""
        called_at = self._runtime.get_time()
        async with self._lock:
            if self._state.registry_read_at <= called_at:
                await self._read_changes(BATCH_DELAY_S)

    def confirm_head(self, entry: Entry | None, read_at: float) -> bool:
        """Return whether the head `entry`, read from `read_at` on, shows that nothing changed."""
        if not entry or self._lock.locked() or math.isinf(self._state.registry_read_at):
            return False
        if self._state.cluster_id != self.cluster_id:  # A backup may have the same head.
            return False
        head = decode_entry(entry, RegistryHead)
        if not head or (head, entry.revision) != (self._head, self._revision):
            return False
        self._state.registry_read_at = max(self._state.registry_read_at, read_at)
        return True

    async def update(self, modify: Callable[[Registry], object]) -> None:
        """Commit the effect of the idempotent `modify`, atomically up to one page of entries."""
        is_repeat = False
        for _ in range(_MAX_CONFLICT_COUNT):
            async with self._lock:
                await self._read_changes()
                wall_time = self._runtime.get_wall_time()
                entries = self.cache.plan_changes(modify, wall_time, is_repeat=is_repeat)
                self._check_size(entries)
                # The effect may be in the copy already, but must be stored before it is confirmed.
                entries = entries or self._list_unwritten()
                is_stored = not entries or await self._write(entries)
                if is_stored and _select_page(entries) == entries:
                    return
                is_repeat |= is_stored
            await asyncio.sleep(self._runtime.add_jitter(_CONFLICT_BACKOFF_S))
        raise StoreUnavailableError(f"{_MAX_CONFLICT_COUNT} other registry changes came first")

    async def write_missing_entries(self) -> None:
        """Store the entries that only this router has, until a conflict."""
        while self.cache.unwritten or self._corrupt_ids:
            async with self._lock:
                await self._read_changes()
                entries = self._list_unwritten()
                if (entries or self._corrupt_ids) and not await self._write(entries):
                    return

    async def upgrade_format(self) -> None:
        """Switch the journal to format 2. Raises `RegistryError` while an older router runs."""
        for _ in range(_MAX_CONFLICT_COUNT):
            await self.refresh()
            if self._state.has_format_2:
                return
            registry, revision = self._format_1_registry, self._revision
            if router_ids := await self._list_format_1_routers():
                raise RegistryError(f"routers {', '.join(router_ids)} still run release 0.6.0")
            await switch_to_format_2(self._store, registry, revision, self._create_nonce())
        raise StoreUnavailableError(f"{_MAX_CONFLICT_COUNT} other registry changes came first")

    def _set_cluster(self, cluster_id: int, verification: Entry | None) -> None:
        _, expected_value = encode_verification(cluster_id)
        self.has_verification = verification is not None and verification.value == expected_value
        if cluster_id != self.cluster_id or not self.is_loaded:
            self.cluster_id = cluster_id
            self.has_new_cluster.set()

    def _handle_read(self) -> None:
        """Called after each complete read."""
        kinds, was_loaded = self.cache.changed_kinds, self.is_loaded
        self.cache.changed_kinds, self.is_loaded = set(), True
        for listener in self._listeners if kinds or not was_loaded else ():
            listener(kinds)

    def _check_size(self, entries: Sequence[RegistryEntry]) -> None:
        for entry in entries:
            if (byte_count := len(entry.value)) > _MAX_PAGE_BYTES:
                raise RegistryError(
                    f"{entry.entry_id} would have {byte_count} bytes, limit {_MAX_PAGE_BYTES}"
                )
        if self.current.count_grants() >= MAX_GRANT_COUNT and any(
            each.kind in GRANT_KINDS and not self.cache.get_entry(each.kind, each.name)
            for each in entries
        ):
            raise RegistryError(f"tenants, keys and tokens would exceed {MAX_GRANT_COUNT} entries")

    def _list_unwritten(self) -> list[RegistryEntry]:
        """Revocations come first, because other routers accept those keys until they are stored."""
        unwritten = self.cache.unwritten.values()
        revocations = [each for each in unwritten if each.is_revocation]
        entries = itertools.islice(revocations or unwritten, PAGE_SIZE)
        return [replace(each, version=max(INITIAL_VERSION, each.version)) for each in entries]

    async def _write(self, entries: list[RegistryEntry]) -> bool:
        """Return whether the first page of `entries` was stored and has been read back."""
        entries = _select_page(entries)
        if previous := self._head:
            entry_count = len(self.cache.revisions) + len(entries)
            head = RegistryHead(previous.sequence + 1, self._create_nonce(), entry_count)
            item = LogItem(previous, head, entries, self._corrupt_ids[:PAGE_SIZE])
            write = encode_log_write(item, self._revision)
        else:
            write = encode_format_1_write(self._format_1_registry, entries, self._revision)
        if is_applied := (await self._store.transact(write)).is_applied:
            del self._corrupt_ids[:PAGE_SIZE]
            await self._read_changes()
        return is_applied

    async def _read_changes(self, max_delay_s: float = 0.0) -> None:
        try:
            while True:
                started_at = self._runtime.get_time()
                if await self._follow_log(max_delay_s):
                    break
        except StoreUnavailableError:
            self._state.registry_read_at = -math.inf
            raise
        self._state.format_version = 2 if self._head else 1
        self._state.registry_read_at = started_at
        self._handle_read()

    async def _follow_log(self, max_delay_s: float) -> bool:
        """Apply the next part of the log, or scan. Return whether the copy was then current."""
        reads: list[bytes | KeyRange] = [keys.REGISTRY_HEAD, VERIFIED_CLUSTER_KEY]
        if self._head:
            await self._scan_shards(self._head)
            start, count = self._head.sequence + 1, _LOG_ITEMS_PER_READ
            reads.append(KeyRange(get_log_key(start), get_log_key(start + count), count))
        result = await self._store.transact(Transaction(reads=reads, max_delay_s=max_delay_s))
        if result.cluster_id != self._answering_cluster_id:
            self._answering_cluster_id = result.cluster_id
            self.cluster_seen_at = self._runtime.get_time()
        verification = result.find_entry(VERIFIED_CLUSTER_KEY)
        if not (head_entry := result.find_entry(keys.REGISTRY_HEAD)):
            return await self._follow_format_1(verification)
        if not (head := decode_entry(head_entry, RegistryHead)):
            await self._replace_head(head_entry.revision)
            return False
        previous_head = self._head
        for log_entry in result.entries[2 if verification else 1 :]:
            item = decode_entry(log_entry, LogItem)
            if not item or item.previous_head != self._head:
                break
            for entry in item.entries:
                self.cache.merge_stored(entry, log_entry.revision)
            self.cache.request_rewrites(item.corrupt_ids)
            self._head = item.head
            if len(item.entries) > _LOG_ITEMS_PER_READ:
                await asyncio.sleep(0)
        if self._head == head:
            self._revision = head_entry.revision
            self._set_cluster(result.cluster_id, verification)
            return True
        if self._head == previous_head:
            self._head, self._scanned_shard_count, self._format_1_registry = head, 0, Registry()
        return False

    async def _scan_shards(self, head: RegistryHead) -> None:
        """Merge the stored entries. After an error, the next call continues at the same shard."""
        cache, step = self.cache, max(1, SHARD_COUNT * _ENTRIES_PER_READ // (head.entry_count + 1))
        while (start := self._scanned_shard_count) < SHARD_COUNT:
            end = min(start + step, SHARD_COUNT)
            shards = KeyRange(get_shard_prefix(start), get_shard_prefix(end), 2 * _ENTRIES_PER_READ)
            stored = [each async for page in read_pages(self._store, shards) for each in page]
            known = [each for shard in cache.shards[start:end] for each in shard.values()]
            for entry in known:
                cache.revisions.pop(entry.entry_id, None)
            for each in stored:
                if decoded := decode_entry(each, RegistryEntry):
                    cache.merge_stored(decoded, each.revision)
                else:
                    entry_id = each.key[len(get_shard_prefix(0)) :].decode(errors="replace")
                    self._corrupt_ids.append(entry_id)
            for entry in (each for each in known if each.entry_id not in cache.revisions):
                if entry.version == FORMAT_1_VERSION and not _is_permanent(entry):
                    cache.remove_entry(entry.kind, entry.name)
                else:
                    cache.unwritten[entry.entry_id] = entry
            self._scanned_shard_count = end

    async def _follow_format_1(self, verification: Entry | None) -> bool:
        """Read a store that has no head. Return False after it was given one."""
        key, was_format_1 = keys.FORMAT_1_REGISTRY, self._state.format_version == 1
        known_revision = self._revision if was_format_1 and not self._head else ABSENT
        read = Transaction([(key, known_revision)], conflict_reads=[key])
        result = await self._store.transact(read)
        is_restored = self.is_loaded and result.cluster_id != self.cluster_id
        if result.is_applied and known_revision != ABSENT:
            if is_restored:  # The same revision may have another value.
                result = await self._store.transact(Transaction(reads=[key]))
            else:
                return True
        entry, revision = result.find_entry(key), result.get_revision(key)
        if entry and entry.value == FORMAT_2_MARKER:
            await self._replace_head(ABSENT)
            return False
        registry = self._decode_format_1(entry)
        # No older router can run beside one that has seen format 2, whatever a restored store says.
        if self._head or not (entry or await self._list_format_1_routers()):
            await switch_to_format_2(self._store, registry, revision, self._create_nonce())
            return False
        self._merge_format_1(registry, is_older=is_restored and revision < self._revision)
        self._format_1_registry, self._revision = registry, revision
        self._set_cluster(result.cluster_id, verification)
        return True

    def _decode_format_1(self, entry: Entry | None) -> Registry:
        if registry := decode_entry(entry, Registry) if entry else Registry():
            return registry
        if not self.is_loaded:
            raise CorruptValueError("the registry is corrupt, so any key may have been revoked")
        return self._format_1_registry

    def _merge_format_1(self, registry: Registry, *, is_older: bool) -> None:
        """With `is_older`, the stored `registry` is from a backup, and this copy's values apply."""
        cache, previously_unwritten = self.cache, self.cache.unwritten
        cache.unwritten = {}
        stored_changes = list_differences(self._format_1_registry, registry)
        changed_ids = {format_entry_id(kind, name) for kind, name, _ in stored_changes}
        for kind, name, value in list(list_differences(self.current, registry)):
            known, entry_id = cache.get_entry(kind, name), format_entry_id(kind, name)
            is_pending = entry_id in previously_unwritten and entry_id not in changed_ids
            is_kept = (is_older or is_pending) and not _is_final(value)
            if known and (is_kept or _outranks_format_1(known, value)):
                cache.unwritten[entry_id] = known
            elif is_older and kind == "drained_homes":
                cache.add_unwritten(RegistryEntry.create(kind, name, FORMAT_1_VERSION, None))
            elif value is None:
                cache.remove_entry(kind, name)
            else:
                cache.set_entry(RegistryEntry.create(kind, name, FORMAT_1_VERSION, value))

    async def _replace_head(self, revision: int) -> None:
        """Start a new log, which makes every router scan the entries."""
        head = RegistryHead(self._head.sequence if self._head else 0, self._create_nonce(), 0)
        value = encode_value(replace(head, entry_count=len(self.cache.revisions)), version=2)
        key = keys.REGISTRY_HEAD
        write = Transaction([(key, revision)], [(key, value)], is_quota_exempt=True)
        await self._store.transact(write)

    async def _list_format_1_routers(self) -> list[str]:
        members = (await read_members(self._store)).values()
        return [member.router_id for member in members if member.format_version == 1]

    def _create_nonce(self) -> bytes:
        return self._runtime.generate_secret(8)


def _is_permanent(entry: RegistryEntry) -> bool:
    """Return whether no change of any release deletes `entry`."""
    return entry.is_revocation or entry.kind in ("tenants", "api_keys")


def _is_final(value: object) -> bool:
    """Return whether `value` is a revoked key or a used token."""
    if isinstance(value, EnrolmentToken):
        return bool(value.public_key)
    return isinstance(value, ApiKey) and value.is_revoked


def _outranks_format_1(known: RegistryEntry, stored_value: object) -> bool:
    """Return whether only the loss of a write can have turned `known` into `stored_value`."""
    if isinstance(stored_value, EnrolmentToken):
        return not _is_final(stored_value)
    return known.is_revocation or (stored_value is None and _is_permanent(known))


def _select_page(entries: list[RegistryEntry]) -> list[RegistryEntry]:
    """Return the leading entries that fit one transaction, and at least one."""
    byte_counts = itertools.accumulate(len(entry.value) for entry in entries[:PAGE_SIZE])
    return entries[: max(1, sum(byte_count <= _MAX_PAGE_BYTES for byte_count in byte_counts))]
