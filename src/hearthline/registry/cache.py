"""A metro's copy of the registry in its journal, from which routers start without the object store.

It is a snapshot, followed by the log's later entries, and a head that names both. A restored
journal holds a valid but older copy, so the head counts only under the cluster ID that it names.
"""

import asyncio
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from hearthline.registry.entries import Position
from hearthline.registry.log import RegistryLog
from hearthline.registry.state import VALUE_TYPES, Registry
from hearthline.registry.tables import Modification
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    Entry,
    KeyRange,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.values import Stored, encode_value

MIN_TAIL_BYTES = 256 << 10
"""A new snapshot is due once the later entries exceed this, and an eighth of the snapshot."""

_ROWS_PER_PAGE = 2000
_MAX_TRANSACTION_BYTES = 1 << 20
_MAX_ENTRIES_PER_WRITE = 250
_ENTRIES_PER_READ = 32
_PAGES_PER_READ = 4


class CacheDamagedError(Exception):
    """A part of the cache that a head names is corrupt, or was replaced since."""


class Snapshot(Stored, frozen=True):
    position: Position = Position()
    slot: int = 0
    """0 or 1. A new snapshot takes the other slot, so the old one stays whole meanwhile."""
    writer_revision: int = 0
    """Identifies its pages."""
    page_count: int = 0
    size_bytes: int = 0
    trust_hash: bytes = b""
    """The hash of the newest trust list when the content was last derived from the log."""


class CacheHead(Stored, frozen=True):
    position: Position = Position()
    cluster_id: int | None = None
    """The cluster in which a router has seen that `position` is not from before a restore."""
    snapshot: Snapshot = Snapshot()
    tail_bytes: int = 0
    """The size of the entries after the snapshot."""
    pending_revocations: dict[str, bytes] = {}
    """An operator's entry for each key that was revoked while the log was unavailable, by hash."""

    @property
    def needs_snapshot(self) -> bool:
        return self.tail_bytes > max(MIN_TAIL_BYTES, self.snapshot.size_bytes // 8)


class CacheState(NamedTuple):
    head: CacheHead
    """Empty if the key is absent or corrupt."""
    revision: int
    cluster_id: int

    @property
    def is_trusted(self) -> bool:
        return self.head.cluster_id == self.cluster_id


class _Page(Stored, frozen=True):
    writer_revision: int
    kind: str
    rows: msgspec.Raw
    """Values by name. None deletes the value of an earlier page."""


_row_decoders: dict[str, msgspec.msgpack.Decoder[dict[str, Any]]] = {
    kind: msgspec.msgpack.Decoder(dict[str, value_type | None])  # type: ignore[valid-type]
    for kind, value_type in VALUE_TYPES.items()
}


def decode_state(result: Result) -> CacheState:
    """Decode the cache's state from `result`, which has read `keys.REGISTRY_HEAD`."""
    entry = result.find_entry(keys.REGISTRY_HEAD)
    head = decode_entry(entry, CacheHead) if entry else None
    return CacheState(
        head or CacheHead(), result.get_revision(keys.REGISTRY_HEAD), result.cluster_id
    )


class RegistryCache:
    """Copies between the journal and `log`. Its coroutines raise `StoreUnavailableError`."""

    def __init__(self, store: Store, log: RegistryLog) -> None:
        self._store = store
        self._log = log

    async def read_state(self) -> CacheState:
        return decode_state(await self._store.transact(Transaction(reads=[keys.REGISTRY_HEAD])))

    async def load_snapshot(self, snapshot: Snapshot) -> None:
        """Replace the log's copy, unless that is further. Raises `CacheDamagedError`."""
        registry = Registry()
        for start in range(0, snapshot.page_count, _PAGES_PER_READ):
            indexes = range(start, min(start + _PAGES_PER_READ, snapshot.page_count))
            for entry in await self._read_keys([_get_page_key(snapshot.slot, i) for i in indexes]):
                _load_page(registry, entry, snapshot)
                await asyncio.sleep(0)
        if snapshot.position.number > self._log.position.number:
            self._log.replace_copy(registry, snapshot.position)

    async def load_tail(self, head: CacheHead) -> None:
        """Apply the cached entries that the log's copy lacks. Raises `CacheDamagedError`."""
        while (start := self._log.position.number) < head.position.number:
            numbers = range(start, min(start + _ENTRIES_PER_READ, head.position.number))
            entries = []
            for entry in await self._read_keys([*map(_get_tail_key, numbers)]):
                if (data := decode_entry(entry, bytes)) is None:
                    raise CacheDamagedError(f"{entry.key!r} is corrupt")
                entries.append(data)
            await self._log.apply_entries(start, entries)

    def list_missing_entries(self, head: CacheHead) -> list[tuple[Position, bytes]] | None:
        """Return the entries after `head`, or None if only a snapshot can continue it."""
        log, count = self._log, self._log.position.number - head.position.number
        if count <= 0:
            return [] if count < 0 or head.position == log.position else None
        entries = list(log.recent_entries)[-count:]
        return entries if entries and entries[0][0] == head.position else None

    async def write_tail(self, state: CacheState, *, is_trusted: bool) -> CacheState | None:
        """Append some missing entries. Return the new state, or None if they need a snapshot."""
        if (entries := self.list_missing_entries(state.head)) is None:
            return None
        position, byte_count = max(self._log.position, state.head.position, key=_get_number), 0
        puts: list[tuple[bytes, bytes]] = []
        for before, data in entries:
            if byte_count > _MAX_TRANSACTION_BYTES or len(puts) == _MAX_ENTRIES_PER_WRITE:
                position, is_trusted = before, False
                break
            puts.append((_get_tail_key(before.number), encode_value(data)))
            byte_count += len(data)
        head = replace(
            state.head,
            position=position,
            cluster_id=state.cluster_id if is_trusted else state.head.cluster_id,
            tail_bytes=state.head.tail_bytes + byte_count,
        )
        return await self._write_head(state, head, puts)

    async def write_revocations(self, state: CacheState, pending: dict[str, bytes]) -> CacheState:
        """Replace `pending_revocations` if `state` is current, and return the current state."""
        return await self._write_head(state, replace(state.head, pending_revocations=pending), ())

    async def write_snapshot(self, trust_hash: bytes = b"", *, is_repair: bool = False) -> None:
        """Store the log's copy. With `is_repair`, also discard the cached entries beyond it."""
        writer_key, log = keys.REGISTRY_WRITER, self._log
        claim = Transaction(
            puts=[(writer_key, encode_value(True))],
            reads=[keys.REGISTRY_HEAD],
            is_quota_exempt=True,
        )
        result = await self._store.transact(claim)
        state, conditions = decode_state(result), [(writer_key, result.revision)]
        previous = state.head.snapshot
        snapshot = Snapshot(
            slot=1 - previous.slot, writer_revision=result.revision, trust_hash=trust_hash
        )
        registry, changed_rows = log.current, dict[str, dict[str, object]]()

        def record_changes(modifications: list[Modification]) -> None:
            for table, name, _ in modifications:
                changed_rows.setdefault(table.kind, {})[name] = table.get(name)

        async def write_rows(kind: str, rows: Iterable[tuple[str, object]]) -> None:
            nonlocal snapshot
            for page in _encode_pages(kind, iter(rows), snapshot.writer_revision):
                put = _get_page_key(snapshot.slot, snapshot.page_count), page
                write = Transaction(conditions, [put], is_quota_exempt=True, is_bulk=True)
                if not (await self._store.transact(write)).is_applied:
                    raise StoreUnavailableError("another router is writing a snapshot")
                size_bytes = snapshot.size_bytes + len(page)
                snapshot = replace(
                    snapshot, page_count=snapshot.page_count + 1, size_bytes=size_bytes
                )

        # Entries keep arriving, so the last pages repeat every row that has changed meanwhile.
        log.observers.append(record_changes)
        try:
            for table in registry.tables.values():
                names: list[str] = []
                while names := table.list_names("", names[-1] if names else "", _ROWS_PER_PAGE):
                    await write_rows(table.kind, [(name, table[name]) for name in names])
        finally:
            log.observers.remove(record_changes)
        if log.current is not registry:
            return
        snapshot = replace(snapshot, position=log.position)
        for kind, rows in changed_rows.items():
            await write_rows(kind, rows.items())
        await self._commit_snapshot(snapshot, state.cluster_id, is_repair=is_repair)
        await self._delete_replaced(previous, conditions)

    async def _commit_snapshot(
        self, snapshot: Snapshot, cluster_id: int, *, is_repair: bool
    ) -> None:
        conditions = [(keys.REGISTRY_WRITER, snapshot.writer_revision)]
        state = await self.read_state()
        while state.head.snapshot != snapshot:
            position = state.head.position
            if is_repair or position.number <= snapshot.position.number:
                position = snapshot.position
            # A head that moves back may lack a revocation that the metro has confirmed.
            is_trusted = state.is_trusted and position.number >= state.head.position.number
            pending = state.head.pending_revocations
            head = CacheHead(position, cluster_id if is_trusted else None, snapshot, 0, pending)
            earlier, state = state, await self._write_head(state, head, (), conditions)
            if state == earlier or state.cluster_id != cluster_id:
                raise StoreUnavailableError("another router is writing a snapshot")

    async def _delete_replaced(
        self, previous: Snapshot, conditions: Sequence[tuple[bytes, int]]
    ) -> None:
        """Keep the entries after `previous`, so that a running router needs no snapshot."""
        page_keys = [_get_page_key(previous.slot, index) for index in range(previous.page_count)]
        for start in range(0, len(page_keys), _MAX_ENTRIES_PER_WRITE):
            deletes = page_keys[start : start + _MAX_ENTRIES_PER_WRITE]
            await self._store.transact(Transaction(conditions, deletes=deletes, is_bulk=True))
        start_key, end_key = _get_tail_key(0), _get_tail_key(previous.position.number)
        while start_key < end_key:
            read = Transaction(
                reads=[KeyRange(start_key, end_key, _ENTRIES_PER_READ)], is_bulk=True
            )
            if not (deletes := [each.key for each in (await self._store.transact(read)).entries]):
                return
            await self._store.transact(Transaction(conditions, deletes=deletes, is_bulk=True))
            start_key = deletes[-1] + b"\0"

    async def _write_head(
        self,
        state: CacheState,
        head: CacheHead,
        puts: Sequence[tuple[bytes, bytes]],
        conditions: Sequence[tuple[bytes, int]] = (),
    ) -> CacheState:
        write = Transaction(
            [(keys.REGISTRY_HEAD, state.revision), *conditions],
            [(keys.REGISTRY_HEAD, encode_value(head)), *puts],
            reads=[keys.REGISTRY_HEAD],
            conflict_reads=[keys.REGISTRY_HEAD],
            is_quota_exempt=True,
        )
        return decode_state(await self._store.transact(write))

    async def _read_keys(self, read_keys: Sequence[bytes]) -> Sequence[Entry]:
        entries = (await self._store.transact(Transaction(reads=read_keys, is_bulk=True))).entries
        if len(entries) < len(read_keys):
            raise CacheDamagedError(f"a key from {read_keys[0]!r} on is absent")
        return entries


def _encode_pages(
    kind: str, rows: Iterator[tuple[str, object]], writer_revision: int, count: int | None = None
) -> Iterator[bytes]:
    """Yield pages of `count` rows, or of fewer if those exceed a transaction."""
    while part := dict(itertools.islice(rows, count or _ROWS_PER_PAGE)):
        encoded = msgspec.msgpack.encode(part)
        if len(part) > 1 and len(encoded) > _MAX_TRANSACTION_BYTES:
            yield from _encode_pages(kind, iter(part.items()), writer_revision, len(part) // 2)
        else:
            yield encode_value(_Page(writer_revision, kind, msgspec.Raw(encoded)))


def _load_page(registry: Registry, entry: Entry, snapshot: Snapshot) -> None:
    page = decode_entry(entry, _Page)
    if not page or page.writer_revision != snapshot.writer_revision:
        raise CacheDamagedError(f"{entry.key!r} is corrupt, or of another snapshot")
    try:
        rows = _row_decoders[page.kind].decode(page.rows)
    except (KeyError, msgspec.DecodeError) as error:
        raise CacheDamagedError(f"{entry.key!r} has invalid `{page.kind}`: {error}") from error
    load_value = registry.tables[page.kind].load_value
    for name, value in rows.items():
        load_value(name, value)


def _get_number(position: Position) -> int:
    return position.number


def _get_page_key(slot: int, index: int) -> bytes:
    return b"%b%d/%06d" % (keys.REGISTRY_SNAPSHOT, slot, index)


def _get_tail_key(number: int) -> bytes:
    return b"%b%012d" % (keys.REGISTRY_TAIL, number)
