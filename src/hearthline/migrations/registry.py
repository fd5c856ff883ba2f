"""Imports a metro's registry of format 1 or 2, and its routers' revocation logs, into the log.

Format 1 is one value. Format 2 has a key for each entry, and replicated some kinds between metros.
"""

import logging
import math
from collections.abc import AsyncIterator, Iterable
from typing import Any

import msgspec

from hearthline.migrations import fence, origin
from hearthline.migrations.migration import Migration
from hearthline.migrations.old_values import OldValue, decode_old
from hearthline.migrations.router_files import get_log_path, read_intact_rows
from hearthline.registry.entries import SigningKey
from hearthline.registry.imports import FinishImport, ImportEntries
from hearthline.registry.log import RegistryLog
from hearthline.registry.models import Model, Quarantine
from hearthline.registry.publisher import import_entries, publish_lists
from hearthline.registry.routing import Routing
from hearthline.registry.state import (
    CURRENT,
    KEY_ID_LENGTH,
    ApiKey,
    EnrolledHome,
    EnrolmentToken,
    KeyRotation,
    MetroImport,
    RegistryError,
    Tenant,
)
from hearthline.store.interface import StoreUnavailableError

_ENTRY_PREFIX = b"registry/"
_LATER_VERSIONS = (b"\x02", b"\x03")
"""Format 2 and the fence leave an empty value of such a version in the key `registry`."""
_MAX_WEIGHT = 1e6

_logger = logging.getLogger(__name__)


class ImportRefusedError(StoreUnavailableError):
    """The old registry cannot be imported until the operator acts."""


class _Tenant(OldValue, frozen=True):
    weight: float = 1.0
    requests_per_s: float = 0.0


class _ApiKey(OldValue, frozen=True):
    tenant: str
    is_revoked: bool = False
    created_at: float = 0.0


class _KeyRotation(OldValue, frozen=True):
    rotated_at: float
    key_hash: str


class _Token(OldValue, frozen=True):
    node_id: str
    expires_at: float
    public_key: bytes = b""


class _HomeCertificate(OldValue, frozen=True):
    serial_number: str
    expires_at: float


class _ForwardingTable(OldValue, frozen=True):
    routings: dict[str, Routing]


class _Registry(msgspec.Struct):
    tenants: dict[str, _Tenant] = {}
    api_keys: dict[str, _ApiKey] = {}
    key_rotations: dict[str, _KeyRotation] = {}
    tokens: dict[str, _Token] = {}
    revoked_homes: set[str] = set()
    drained_homes: set[str] = set()
    quarantined_homes: dict[str, Quarantine] = {}
    models: dict[str, Model] = {}
    homes: dict[str, _HomeCertificate] = {}
    used_serial_numbers: dict[str, str] = {}
    """The serial number of each certificate in use, by METRO/ID."""
    issued_serial_numbers: dict[str, str] = {}
    home_fingerprints: dict[str, tuple[str, ...]] = {}
    forwarding: dict[str, _ForwardingTable] = {}


class _Entry(msgspec.Struct, array_like=True):
    kind: str
    name: str
    version: int
    """The entry's version. For a command's entry, that is its wall time in milliseconds."""
    value: bytes
    """Empty for a deleted entry."""


_TABLE_TYPES: dict[str, Any] = {each.name: each.type for each in msgspec.structs.fields(_Registry)}


async def check_import(migration: Migration) -> None:
    """Refuse the migration, while the old routers still serve, if the import would fail."""
    await _open_log(migration)
    await _read_format_1(migration)


async def migrate_registry(migration: Migration) -> None:
    """Import the old registry into the log.

    The old keys stay until the import is complete, and are deleted with all remaining ones.
    """
    if not (log := await _open_log(migration)):
        return
    old = await _read_format_1(migration)
    # The last metro has the latest drains of unknown homes. Format 1 may record no home at all.
    owns_unknown_homes = bool(old and not old.homes)
    owns_unknown_homes |= all(each in log.current.imports for each in migration.other_metros)
    if old is None:
        old = _Registry()
        async for entries in _read_format_2(migration):
            _add_entries(old, entries)
    _add_entries(old, _read_revocation_log(migration))
    entries_to_import = _convert_registry(
        old, migration.metro, owns_unknown_homes=owns_unknown_homes
    )
    try:
        await import_entries(log, _get_import_key(migration), entries_to_import)
        await log.append_changes(
            migration.credentials.key, lambda _: [FinishImport(is_journal=True)]
        )
    except RegistryError as error:
        raise ImportRefusedError(f"the registry was not imported: {error}") from error


async def upload_revocations(migration: Migration) -> None:
    """Import this router's log, which has revocations that a restored journal can lack."""
    if not (path := get_log_path(migration, "revocations")).exists():
        return
    _add_entries(old := _Registry(), _read_revocation_log(migration))
    revocations, log = _convert_registry(old, migration.metro), _create_log(migration)
    try:
        await publish_lists(log, migration.credentials)
        await import_entries(log, _get_import_key(migration), revocations)
    except RegistryError as error:
        key_ids = [k[:KEY_ID_LENGTH] for k in revocations.revoked_keys if k in log.current.api_keys]
        node_ids = [i for i in revocations.revoked_homes if i not in log.current.revoked_homes]
        fields = {"error": str(error), "key_ids": key_ids, "nodes": node_ids}
        _logger.error("old revocations were not imported; repeat them by command", extra=fields)
        path.replace(path.with_suffix(".not-imported"))
    else:
        path.unlink()


def _get_import_key(migration: Migration) -> SigningKey:
    return migration.credentials.root_key or migration.credentials.key


def _create_log(migration: Migration) -> RegistryLog:
    return RegistryLog(migration.objects, migration.runtime)


async def _open_log(migration: Migration) -> RegistryLog | None:
    """Return None if this journal is a backup from before the metro's import."""
    log, metro = _create_log(migration), migration.metro
    try:
        await publish_lists(log, migration.credentials)
    except RegistryError as error:
        raise ImportRefusedError(str(error)) from error
    is_imported = log.current.imports.get(metro, MetroImport()).has_journal
    if is_imported and not await origin.is_live(migration):
        return None
    if not migration.credentials.select_import_key(log.current, metro):
        raise ImportRefusedError(
            f"{metro} has used up its import into the registry; run `deploy generate` or "
            "`credentials sign-tokens` with --allow-import, and restart this router with the result"
        )
    return log


async def _read_format_1(migration: Migration) -> _Registry | None:
    """Return None for format 2. Before the fence, the value is still under its own key."""
    entries = await migration.read_entries([fence.FORMAT_1_REGISTRY, b"registry"])
    for entry in entries.values():
        if not entry.value.startswith(_LATER_VERSIONS):
            if (registry := decode_old(entry, _Registry)) is None:
                raise ImportRefusedError(
                    "the journal's registry is corrupt, so any key may have been revoked; "
                    "restore a backup"
                )
            return registry
    return None


async def _read_format_2(migration: Migration) -> AsyncIterator[list[_Entry]]:
    """Yield the entries in pages. A corrupt value is skipped, unless its key shows a revocation."""
    async for page in migration.read_pages(_ENTRY_PREFIX):
        entries = []
        for stored in page:
            kind, _, name = stored.key.decode(errors="replace").split("/", 2)[-1].partition("/")
            if entry := decode_old(stored, _Entry):
                entries.append(entry)
            elif kind == "revoked_homes":
                entries.append(_Entry(kind, name, 0, msgspec.msgpack.encode(True)))
        yield entries


def _read_revocation_log(migration: Migration) -> list[_Entry]:
    path = get_log_path(migration, "revocations")
    rows = read_intact_rows(path, "revocations", ("entry_id", "entry"))
    return [msgspec.msgpack.decode(entry, type=_Entry) for _, entry in rows]


def _add_entries(old: _Registry, entries: Iterable[_Entry]) -> None:
    for entry in entries:
        if entry.kind not in _TABLE_TYPES or not entry.value:
            continue
        if isinstance(table := getattr(old, entry.kind), set):
            table.add(entry.name)
            continue
        try:
            value = msgspec.msgpack.decode(entry.value, type=_TABLE_TYPES[entry.kind].__args__[1])
        except msgspec.DecodeError as error:
            raise ImportRefusedError(f"{entry.kind}/{entry.name} is invalid: {error}") from error
        if isinstance(value, _ApiKey) and not value.created_at and entry.version > 0:
            value = msgspec.structs.replace(value, created_at=entry.version / 1000)
        table[entry.name] = value


def _convert_registry(
    old: _Registry, metro: str, *, owns_unknown_homes: bool = False
) -> ImportEntries:
    """A home is unknown if it has no token here, and no metro has recorded its certificate yet."""
    homes = _convert_homes(old, metro)
    # Their own metros import their drains and quarantines, which may have ended by then.
    foreign_ids = {node_id for node_id, home in homes.items() if home.metro != metro}
    if not owns_unknown_homes:
        foreign_ids |= {*old.drained_homes, *old.quarantined_homes} - homes.keys()
    foreign_ids -= {token.node_id for token in old.tokens.values()}
    routings = [table.routings[max(table.routings)] for table in old.forwarding.values()]
    return ImportEntries(
        revoked_keys={name: True for name, key in old.api_keys.items() if key.is_revoked},
        revoked_homes={i: homes[i].metro if i in homes else "" for i in sorted(old.revoked_homes)},
        tenants={name: _convert_tenant(tenant) for name, tenant in old.tenants.items()},
        rotations={k: KeyRotation(v.key_hash, v.rotated_at) for k, v in old.key_rotations.items()},
        api_keys={
            key_hash: ApiKey(key.tenant, key.created_at)
            for key_hash, key in old.api_keys.items()
            if not key.is_revoked
        },
        homes=homes,
        tokens={
            token_hash: EnrolmentToken(token.node_id, metro, token.expires_at, token.public_key)
            for token_hash, token in old.tokens.items()
        },
        drained_homes={i: True for i in sorted(old.drained_homes) if i not in foreign_ids},
        quarantines={i: each for i, each in old.quarantined_homes.items() if i not in foreign_ids},
        models=old.models,
        routings={CURRENT: routings[0]} if routings else {},
    )


def _convert_tenant(tenant: _Tenant) -> Tenant:
    """Release 0.6.0 stored infinite values from a router's file."""
    return Tenant(
        weight=_MAX_WEIGHT if math.isinf(tenant.weight) else tenant.weight,
        requests_per_s=0.0 if math.isinf(tenant.requests_per_s) else tenant.requests_per_s,
    )


def _convert_homes(old: _Registry, metro: str) -> dict[str, EnrolledHome]:
    """Other metros' homes are included, because they may link here before their metro migrates."""
    metros = {name.partition("/")[2]: name.partition("/")[0] for name in old.used_serial_numbers}
    redeemed_ids = (token.node_id for token in old.tokens.values() if token.public_key)
    metros |= dict.fromkeys((*old.homes, *old.issued_serial_numbers, *redeemed_ids), metro)
    homes = {}
    for node_id, home_metro in metros.items():
        latest = old.homes.get(node_id) or _HomeCertificate("", 0.0)
        used = old.used_serial_numbers.get(f"{home_metro}/{node_id}", "0")
        homes[node_id] = EnrolledHome(
            home_metro,
            old.issued_serial_numbers.get(node_id, "0"),
            f"{max(int(used, 16), int(latest.serial_number or '0', 16)):x}",
            latest.expires_at,
            old.home_fingerprints.get(node_id, ()),
        )
    return homes
