"""Converts the idempotency claims of formats 1 and 2, and the record of which metro has each key.

An old claim is in the metro that the forwarding table of its time ranked first. Those tables become
the fleet's first sets of key homes, which the routers replace after the last metro's migration.
"""

import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

import msgspec
from msgspec.structs import replace

from hearthline.claims.homes import HomeSet, KeyHomes, read_homes, write_homes
from hearthline.claims.records import HASH_BYTES, MAX_LIFETIME_S, RUN_MARGIN_S, Claim, StoredClaim
from hearthline.claims.table import get_claim_key
from hearthline.journal.records import RequestInfo
from hearthline.migrations.migration import Change, Migration
from hearthline.migrations.old_values import OldValue, decode_old
from hearthline.migrations.origin import read_journal_time
from hearthline.registry.routing import Routing
from hearthline.store.corruption import decode_entry
from hearthline.store.values import encode_value

_CLAIM_PREFIX = b"idempotency/"
_BUCKET_PREFIX = b"claims/"
_REGISTRY_SHARD_COUNT = 256


class _OldClaim(OldValue, frozen=True):
    request_id: str
    body_hash: bytes
    canonical_hash: bytes = b""


class _BucketClaim(msgspec.Struct, frozen=True, array_like=True):
    request_id: str
    body_hash: bytes
    expires_journal_s: float
    batch_number: int | None = None
    canonical_hash: bytes = b""


class _RegistryEntry(msgspec.Struct, frozen=True, array_like=True):
    kind: str
    name: str
    version: int
    value: bytes


class _ForwardingTable(OldValue, frozen=True):
    routings: dict[str, Routing]
    """The routings, by an ID that sorts them by version."""


@dataclass(frozen=True, slots=True)
class InfoConverter:
    """Adds to a `RequestInfo` what the old formats lacked. It needs the migrated claims."""

    migration: Migration
    homes: KeyHomes
    time_s: float

    @classmethod
    async def open(cls, migration: Migration) -> Self:
        homes, _ = await read_homes(migration.objects, migration.runtime)
        return cls(migration, homes, await read_journal_time(migration))

    async def convert_infos(self, infos: Sequence[RequestInfo]) -> dict[str, RequestInfo]:
        """Return `infos` by request ID, each with its claim, from which a recovery rebuilds that.

        A request of release 0.6.0 also gets its whole timeout again.
        """
        hashes = (each.idempotency_hash for each in infos if each.idempotency_hash)
        reads = [get_claim_key(self.homes.compute_digest(each)) for each in hashes]
        entries = await self.migration.read_entries(reads) if reads else {}
        stored_claims = (decode_entry(each, StoredClaim) for each in entries.values())
        claims = {s.claim.request_id: s.claim for s in stored_claims if s and s.claim}
        converted = {}
        for info in infos:
            if claim := claims.get(info.request_id):
                info = replace(info, body_hash=claim.body_hash, key_retention_s=claim.retention_s)
            if info.created_journal_s is None:
                info = replace(info, created_journal_s=self.time_s)
            converted[info.request_id] = info
        return converted


async def migrate_claims(migration: Migration) -> None:
    """Convert the claims.

    This must precede the registry's step, which deletes the forwarding table.
    """
    homes, time_s = await _publish_homes(migration), await read_journal_time(migration)

    def build_put(
        key_hash: bytes, old: _OldClaim | _BucketClaim | None, retained_until_s: float
    ) -> tuple[bytes, bytes]:
        stored = StoredClaim(None, time_s + MAX_LIFETIME_S)
        if old:
            body_hash = (old.canonical_hash or old.body_hash)[:HASH_BYTES]
            claim = Claim(old.request_id, body_hash, migration.retention_s)
            expiry_s = min(max(time_s, retained_until_s) + RUN_MARGIN_S, time_s + MAX_LIFETIME_S)
            stored = StoredClaim(claim, expiry_s)
        return get_claim_key(homes.compute_digest(key_hash)), encode_value(stored)

    # A key of its own is newer than a bucket's claim, and so overwrites it.
    async for entries in migration.read_pages(_BUCKET_PREFIX):
        buckets = (decode_old(each, dict[bytes, _BucketClaim]) or {} for each in entries)
        await migration.apply_changes(
            Change(
                [build_put(*item, item[1].expires_journal_s) for item in bucket.items()], [entry]
            )
            for entry, bucket in zip(entries, buckets, strict=True)
        )
    retained_until_s = time_s + migration.retention_s
    async for entries in migration.read_pages(_CLAIM_PREFIX):
        changes = []
        for entry in entries:
            key_hash, old = entry.key.removeprefix(_CLAIM_PREFIX), decode_old(entry, _OldClaim)
            changes.append(Change([build_put(key_hash, old, retained_until_s)], [entry]))
        await migration.apply_changes(changes)


async def _publish_homes(migration: Migration) -> KeyHomes:
    """Create the fleet's value if it is absent, and add this metro's tables to it."""
    while True:
        stored, object_version = await read_homes(migration.objects, migration.runtime)
        is_upgraded = migration.metro in stored.first_cluster_ids  # This journal is then a backup.
        homes = stored if is_upgraded else await _add_old_tables(migration, stored)
        if object_version and homes == stored:
            return homes
        if await write_homes(migration.objects, homes, object_version):
            return homes


async def _add_old_tables(migration: Migration, homes: KeyHomes) -> KeyHomes:
    if not (value := (await _read_registry(migration, "forwarding", ["table"])).get("table")):
        return homes
    table = msgspec.msgpack.decode(value, type=_ForwardingTable)
    current = table.routings[max(table.routings)]
    metros = sorted(current.weights.keys() - current.lost_metros)
    values = await _read_registry(migration, "settled_metros", metros)
    # By metro: the ID of the lowest routing of which it may hold a key.
    settled_ids = {name: msgspec.msgpack.decode(each, type=str) for name, each in values.items()}
    oldest_id = min((settled_ids.get(metro, "") for metro in metros), default="")
    routings = [table.routings[each] for each in sorted(table.routings) if each >= oldest_id]
    known_sets, old_sets = [*homes.sets.values()], [HomeSet((), r) for r in routings or [current]]
    if not known_sets:
        independent = tuple(m for m in metros if settled_ids.get(m, "") < min(table.routings))
        homes = replace(homes, independent_metros=independent)
    if not (new_sets := [each for each in old_sets if each not in known_sets]):
        return homes
    # The old metros have changed the table since the first migration. Every set gets a new version,
    # so that this metro refuses the proposals of a router that lacks the new ones.
    return replace(
        homes,
        metros=tuple(sorted({*homes.metros, *metros})),
        sets=dict(enumerate(known_sets + new_sets, start=homes.version + 1)),
    )


async def _read_registry(migration: Migration, kind: str, names: Iterable[str]) -> dict[str, bytes]:
    """Return the values of the old registry's entries, in msgpack and by name."""
    entry_keys = [
        f"registry/{zlib.crc32(name.encode()) % _REGISTRY_SHARD_COUNT:03d}/{kind}/{name}".encode()
        for name in names
    ]
    entries = (await migration.read_entries(entry_keys)).values()
    decoded = (decode_old(each, _RegistryEntry) for each in entries)
    return {each.name: each.value for each in decoded if each and each.value}
