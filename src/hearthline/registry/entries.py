"""The registry as separate entries, each with a version, and a router's copy of them.

Of two entries with the same kind and name, the one with the higher `rank` applies. So copies can be
merged in any order, and no merge undoes a revocation. A deleted entry stays as a tombstone.
Tenants and models are merged field by field.
"""

import hashlib
import itertools
import typing
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, MutableMapping
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.protocol.link import SERIAL_RANDOM_BITS
from hearthline.registry.changes import KEY_ID_LENGTH, LOCAL_KINDS, ApiKey, Registry
from hearthline.registry.fields import (
    FIELD_KINDS,
    Fields,
    decode_field_versions,
    encode_fields,
    list_fields,
    merge_fields,
)
from hearthline.store import keys
from hearthline.store.interface import ABSENT
from hearthline.store.values import Stored

SHARD_COUNT = 256
"""Part of the stored format. A scan reads whole shards, for the reason given in `scans.py`."""

FORMAT_1_VERSION = -1
"""Of an entry that was read from format 1, which has no versions. It is never stored."""
INITIAL_VERSION = 0
"""Of an entry that no command has changed since it came from a router's file or from format 1."""

_CREATION_VERSION = INITIAL_VERSION + 1
"""Of the fields that a command gave only as the starting values of a new entry."""

_VERSION_BY_VALUE: dict[str, Callable[[Any], int]] = {
    "key_rotations": lambda rotation: int(1e6 * rotation.rotated_at),
    "used_serial_numbers": lambda number: int(number, 16) >> SERIAL_RANDOM_BITS,
}
"""For these kinds the highest value applies, whenever a metro wrote it."""
_KEY_INDEX_SIZE = 1 << 12
_SETTING_KINDS = ("tenants", "drained_homes", "quarantined_homes", "models")
"""An operator can change an entry of these kinds back to an earlier value."""

VALUE_TYPES: dict[str, Any] = {
    field.name: bool if typing.get_origin(field.type) is set else typing.get_args(field.type)[1]
    for field in msgspec.structs.fields(Registry)
}
"""By kind, which is the name of a field of `Registry`. A member of a set has the value True."""


class RegistryEntry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    kind: str
    name: str
    version: int
    value: bytes
    """In msgpack. Empty for a tombstone."""
    is_revocation: bool = False

    def __post_init__(self) -> None:
        self.decode_value()  # An entry with an invalid value must itself fail to decode.
        if self.has_fields:
            decode_field_versions(self.value)

    @classmethod
    def create(cls, kind: str, name: str, version: int, value: object) -> "RegistryEntry":
        if value is None:
            return cls(kind, name, version, b"")
        is_revocation = kind == "revoked_homes" or getattr(value, "is_revoked", False)
        return cls(kind, name, version, msgspec.msgpack.encode(value), is_revocation)

    @property
    def entry_id(self) -> str:
        return format_entry_id(self.kind, self.name)

    @property
    def rank(self) -> tuple[bool, int, bytes]:
        return self.is_revocation, self.version, self.value

    @property
    def is_replicated(self) -> bool:
        return self.kind not in LOCAL_KINDS

    @property
    def has_fields(self) -> bool:
        return self.kind in FIELD_KINDS and bool(self.value)

    def decode_fields(self) -> Fields:
        return list_fields(self.decode_value(), decode_field_versions(self.value), self.version)

    def merge(self, other: "RegistryEntry") -> "RegistryEntry":
        """Return the higher-ranking entry, or a new one if the other has a later field."""
        lower, higher = (self, other) if self.rank <= other.rank else (other, self)
        if lower.version > INITIAL_VERSION and lower.has_fields and higher.has_fields:
            fields = higher.decode_fields()
            if (merged := merge_fields(fields, lower.decode_fields())) != fields:
                value = encode_fields(VALUE_TYPES[self.kind], merged)
                return RegistryEntry(self.kind, self.name, higher.version + 1, value)
        return higher

    def compute_digest(self) -> int:
        """An initial value may differ between metros, so only its existence counts."""
        content = self if self.version > INITIAL_VERSION else (self.entry_id, self.is_revocation)
        digest = hashlib.blake2b(msgspec.msgpack.encode(content), digest_size=8).digest()
        return int.from_bytes(digest) if self.is_replicated else 0

    def decode_value(self) -> Any:
        """Return None for a tombstone, and for a kind that a later release added."""
        if self.value and self.kind in VALUE_TYPES:
            return msgspec.msgpack.decode(self.value, type=VALUE_TYPES[self.kind])
        return None


def format_entry_id(kind: str, name: str) -> str:
    """Unlike a tuple, a string adds no work for the garbage collector."""
    return f"{kind}/{name}"


def get_shard_index(name: str) -> int:
    return zlib.crc32(name.encode()) % SHARD_COUNT


def get_shard_prefix(index: int) -> bytes:
    return b"%b%03d/" % (keys.REGISTRY_ENTRY, index)


def get_entry_key(kind: str, name: str) -> bytes:
    return get_shard_prefix(get_shard_index(name)) + format_entry_id(kind, name).encode()


def set_value(registry: Registry, kind: str, name: str, value: object) -> None:
    """A `value` of None deletes the entry."""
    table = getattr(registry, kind)
    if isinstance(table, set):
        (table.add if value else table.discard)(name)
    elif value is None:
        table.pop(name, None)
    else:
        table[name] = value


def list_differences(before: Registry, after: Registry) -> Iterator[tuple[str, str, object]]:
    """Yield the kind, the name and the value in `after`, or None, of each entry that differs."""
    for kind in VALUE_TYPES:
        old, new = getattr(before, kind), getattr(after, kind)
        if isinstance(new, set):
            yield from ((kind, name, name in new or None) for name in sorted(old ^ new))
        else:
            values = new.changes if isinstance(new, _Overlay) else dict.fromkeys(old) | new
            yield from ((kind, name, v) for name, v in values.items() if old.get(name) != v)


class RegistryCache:
    """The highest-ranking entries that this router has seen, as a `Registry` and by shard."""

    def __init__(self) -> None:
        self.registry = Registry()
        self.shards: list[dict[str, RegistryEntry]] = [{} for _ in range(SHARD_COUNT)]
        self.digests = [0] * SHARD_COUNT
        """For each shard, the XOR of its entries' digests."""
        self.revisions: dict[str, int] = {}
        """The store revision of each entry's key."""
        self.unwritten: dict[str, RegistryEntry] = {}
        """The entries that the store lacks, or has with a lower rank."""
        self.revocations: list[RegistryEntry] = []
        """The first entry that revoked each key and home, in the order of their arrival."""
        self.changed_kinds: set[str] = set()
        self._undated_hashes: dict[str, None] = {}
        """Of the valid keys whose age is unknown: seeds, and keys of format 1."""
        self._key_index: list[list[str]] = [[] for _ in range(_KEY_INDEX_SIZE)]
        """The hashes of API keys, by the checksum of their ID and by that of their tenant."""

    def get_entry(self, kind: str, name: str) -> RegistryEntry | None:
        return self.shards[get_shard_index(name)].get(format_entry_id(kind, name))

    def merge_stored(self, entry: RegistryEntry, revision: int) -> None:
        """Merge an entry that the store had at `revision`."""
        entry_id = entry.entry_id
        if revision <= self.revisions.get(entry_id, ABSENT):
            return
        self.revisions[entry_id] = revision
        known = self.get_entry(entry.kind, entry.name)
        merged = known.merge(entry) if known else entry
        if merged is entry:
            self.set_entry(entry)
        elif merged is known:
            self.unwritten[entry_id] = known
        else:
            self.add_unwritten(merged)

    def merge_remote(self, entry: RegistryEntry) -> bool:
        """Return whether another metro's `entry` applies here. Initial values replace nothing."""
        known = self.get_entry(entry.kind, entry.name)
        is_change = entry.version > INITIAL_VERSION or entry.is_revocation
        if not entry.is_replicated or (known and not is_change):
            return False
        merged = known.merge(entry) if known else entry
        if is_newer := merged != known:
            self.add_unwritten(merged)
        return is_newer

    def request_rewrites(self, entry_ids: Iterable[str]) -> None:
        for entry_id in entry_ids:
            kind, _, name = entry_id.partition("/")
            if entry := self.get_entry(kind, name):
                self.unwritten[entry_id] = entry

    def add_unwritten(self, entry: RegistryEntry) -> None:
        self.set_entry(entry)
        self.unwritten.setdefault(entry.entry_id, entry)  # A rotation may have revoked it.

    def set_entry(self, entry: RegistryEntry) -> None:
        entry_id, value = entry.entry_id, entry.decode_value()
        index = get_shard_index(entry.name)
        if previous := self.shards[index].get(entry_id):
            self.digests[index] ^= previous.compute_digest()
        if entry.is_revocation and not (previous and previous.is_revocation):
            self.revocations.append(entry)
        self.digests[index] ^= entry.compute_digest()
        self.shards[index][entry_id] = entry
        self.unwritten.pop(entry_id, None)
        if entry.kind == "api_keys":
            self._index_key(entry.name, value)
            self._undated_hashes.pop(entry.name, None)
            is_initial = entry.version <= INITIAL_VERSION and not entry.is_revocation
            if value and is_initial and not value.created_at:
                self._undated_hashes[entry.name] = None
        if entry.kind in VALUE_TYPES:
            set_value(self.registry, entry.kind, entry.name, value)
            self.changed_kinds.add(entry.kind)
        if entry.kind == "api_keys":
            self._apply_rotation(entry.name)
        elif entry.kind == "key_rotations":
            for key_hash in _select_hashes(self._key_index, entry.name).copy():
                self._apply_rotation(key_hash)

    def date_keys(self, wall_time: float, max_count: int) -> None:
        """Give keys of unknown age a time by which they existed, for later rotations elsewhere.

        They stay initial values, so each metro keeps its own time. The longer value outranks.
        """
        for key_hash in list(itertools.islice(self._undated_hashes, max_count)):
            key = self.registry.api_keys[key_hash]
            rotation = self.registry.key_rotations.get(key.tenant)
            key = replace(key, created_at=max(wall_time, rotation.rotated_at if rotation else 0.0))
            self.add_unwritten(RegistryEntry.create("api_keys", key_hash, INITIAL_VERSION, key))

    def _apply_rotation(self, key_hash: str) -> None:
        """Revoke a key that is older than its tenant's rotation, whose metro did not have it."""
        key = self.registry.api_keys.get(key_hash)
        if not key or key.is_revoked:
            return
        rotation = self.registry.key_rotations.get(key.tenant)
        if not rotation or rotation.key_hash == key_hash:
            return
        entry = self.get_entry("api_keys", key_hash)
        assert entry
        # A key of release 0.7.0 has only its version. One that has neither time stays valid.
        if 0 < (key.created_at or entry.version / 1000) < rotation.rotated_at:
            revoked = replace(key, is_revoked=True)
            version = max(INITIAL_VERSION, entry.version) + 1
            self.add_unwritten(RegistryEntry.create("api_keys", key_hash, version, revoked))

    def remove_entry(self, kind: str, name: str) -> None:
        """Leave no tombstone, as format 1 has none."""
        self.set_entry(RegistryEntry.create(kind, name, FORMAT_1_VERSION, None))
        index = get_shard_index(name)
        self.digests[index] ^= self.shards[index].pop(format_entry_id(kind, name)).compute_digest()

    def plan_changes(
        self, modify: Callable[[Registry], object], wall_time: float, *, is_repeat: bool
    ) -> list[RegistryEntry]:
        """Return the entries that `modify` would write. It runs on a copy-on-write view.

        A version always rises. Its wall time only orders changes that did not see each other.
        Unless `is_repeat`, a setting that is assigned its present value is written too, because
        another metro may have an earlier change that this copy lacks.
        """
        tables: dict[str, Any] = {
            kind: _SetCopy(table) if isinstance(table, set) else _Overlay(table)
            for kind, table in msgspec.structs.asdict(self.registry).items()
        }
        modify(draft := _Draft(**tables, key_index=self._key_index))
        values = {(k, name): value for k, name, value in list_differences(self.registry, draft)}
        for kind in () if is_repeat else _SETTING_KINDS:
            values |= {(kind, name): value for name, value in tables[kind].changes.items()}
        entries = []
        for (kind, name), value in values.items():
            known = self.get_entry(kind, name)
            version = max(known.version + 1 if known else 1, int(1000 * wall_time))
            if kind in _VERSION_BY_VALUE and value:
                version = _VERSION_BY_VALUE[kind](value)
            entry = RegistryEntry.create(kind, name, version, value)
            if (field_names := draft.assigned_fields.get((kind, name))) is not None:
                entry = _set_field_versions(entry, known, field_names)
            entries.append(entry)
        return entries

    def _index_key(self, key_hash: str, key: ApiKey | None) -> None:
        """Call this before `registry` has the new `key`."""
        previous = self.registry.api_keys.get(key_hash)
        if previous and key and previous.tenant == key.tenant:
            return
        for term in (key_hash[:KEY_ID_LENGTH], previous.tenant) if previous else ():
            _select_hashes(self._key_index, term).remove(key_hash)
        for term in (key_hash[:KEY_ID_LENGTH], key.tenant) if key else ():
            _select_hashes(self._key_index, term).append(key_hash)


class _Draft(Registry):
    key_index: list[list[str]] = msgspec.field(default_factory=list)
    assigned_fields: dict[tuple[str, str], Collection[str]] = msgspec.field(default_factory=dict)

    def set_fields(self, kind: str, name: str, value: Stored, field_names: Collection[str]) -> None:
        super().set_fields(kind, name, value, field_names)
        self.assigned_fields[kind, name] = field_names

    def list_candidate_keys(self, key_id_or_tenant: str) -> Iterable[str]:
        hashes = dict.fromkeys(_select_hashes(self.key_index, key_id_or_tenant))
        return [key_hash for key_hash in hashes if key_hash in self.api_keys]


class _SetCopy(set[str]):
    """Also keeps the calls of `add` and `discard` in `changes`, as `_Overlay` does."""

    def __init__(self, base: set[str]) -> None:
        super().__init__(base)
        self.changes: dict[str, object] = {}

    def add(self, name: str) -> None:
        super().add(name)
        self.changes[name] = True

    def discard(self, name: object) -> None:
        super().discard(name)
        self.changes[str(name)] = None


class _Overlay(MutableMapping[str, object]):
    """A dictionary's view that keeps writes in `changes`, where None is a deletion."""

    def __init__(self, base: dict[str, object]) -> None:
        self.changes: dict[str, object] = {}
        self._base = base

    def __getitem__(self, name: str) -> object:
        if (value := self.changes.get(name, self._base.get(name))) is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: str, value: object) -> None:
        self.changes[name] = value

    def __delitem__(self, name: str) -> None:
        self.changes[name] = None

    def pop(self, name: str, default: Any = None) -> Any:
        """Also record the deletion of an absent entry."""
        value, self.changes[name] = self.get(name, default), None
        return value

    def __iter__(self) -> Iterator[str]:
        return (name for name, value in (self._base | self.changes).items() if value is not None)

    def __len__(self) -> int:
        return sum(1 for _ in self)


def _set_field_versions(
    entry: RegistryEntry, known: RegistryEntry | None, field_names: Collection[str]
) -> RegistryEntry:
    """Give `field_names` the version of `entry`. The other fields keep theirs."""
    earlier = known.decode_fields() if known and known.has_fields else {}
    versions = {name: field.version for name, field in earlier.items()}
    versions |= dict.fromkeys(field_names, entry.version)
    fields = list_fields(entry.decode_value(), versions, _CREATION_VERSION)
    return replace(entry, value=encode_fields(VALUE_TYPES[entry.kind], fields))


def _select_hashes(key_index: list[list[str]], term: str) -> list[str]:
    return key_index[zlib.crc32(term.encode()) % _KEY_INDEX_SIZE]
