"""The one-time import of a metro's entries, from its routers' files or from an earlier release.

An import adds only what the log has never had, and a revocation always wins. So imports may repeat
and come in any order.
"""

import functools
import itertools
from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.registry.changes import Author, BaseChange
from hearthline.registry.models import Model, Quarantine
from hearthline.registry.routing import Routing
from hearthline.registry.state import (
    CURRENT,
    ApiKey,
    EnrolledHome,
    EnrolmentToken,
    KeyRotation,
    MetroImport,
    Registry,
    Tenant,
    UnauthorizedChangeError,
)

_ROWS_PER_CHANGE = {"models": 1, "quarantines": 100}
_DEFAULT_ROWS_PER_CHANGE = 1000


class ImportEntries(BaseChange, frozen=True, omit_defaults=True):
    """The fields are in the order in which they apply."""

    required_scope = "router"
    revoked_keys: dict[str, bool] = {}
    revoked_homes: dict[str, str] = {}
    tenants: dict[str, Tenant] = {}
    rotations: dict[str, KeyRotation] = {}
    api_keys: dict[str, ApiKey] = {}
    homes: dict[str, EnrolledHome] = {}
    tokens: dict[str, EnrolmentToken] = {}
    drained_homes: dict[str, bool] = {}
    quarantines: dict[str, Quarantine] = {}
    models: dict[str, Model] = {}
    routings: dict[str, Routing] = {}

    def apply(self, registry: Registry, author: Author) -> None:
        if author.metro and not registry.can_import(author.metro):  # The root has no metro.
            raise UnauthorizedChangeError(f"{author.metro} has already imported its entries")
        self.merge_entries(registry)

    def has_effect(self, registry: Registry) -> bool:
        with registry.open_transaction(is_dry_run=True) as modifications:
            self.merge_entries(registry)
        return bool(modifications)

    def merge_entries(self, registry: Registry) -> None:
        for key_hash in self.revoked_keys:
            registry.revoke_key(key_hash)
        for node_id, metro in self.revoked_homes.items():
            registry.revoke_home(node_id, metro)
        for name, tenant in self.tenants.items():
            if name not in registry.deleted_tenants:
                registry.tenants.add_value(name, tenant)
        for name, rotation in self.rotations.items():
            _import_rotation(registry, name, rotation)
        for key_hash, key in self.api_keys.items():
            _import_key(registry, key_hash, key)
        for node_id, home in self.homes.items():
            if node_id not in registry.revoked_homes:
                registry.homes[node_id] = _merge_homes(registry.homes.get(node_id, home), home)
        for kind in ("drained_homes", "quarantines"):
            for node_id, value in getattr(self, kind).items():
                if node_id not in registry.revoked_homes:
                    registry.tables[kind].add_value(node_id, value)
        for kind in ("tokens", "models"):
            for name, value in getattr(self, kind).items():
                registry.tables[kind].add_value(name, value)
        for routing in self.routings.values():
            # A command of an earlier release outranks the weights of a file, which are version 1.
            if not registry.routing or registry.routing.version == 1 < routing.version:
                registry.routings[CURRENT] = routing

    def split_rows(self) -> Iterator["ImportEntries"]:
        """Yield changes that each fit an entry, and that together equal this one."""
        for kind, rows in msgspec.structs.asdict(self).items():
            items, count = iter(rows.items()), _ROWS_PER_CHANGE.get(kind, _DEFAULT_ROWS_PER_CHANGE)
            while part := dict(itertools.islice(items, count)):
                fields: dict[str, Any] = {kind: part}
                yield ImportEntries(**fields)


class FinishImport(BaseChange, frozen=True):
    required_scope = "router"
    is_journal: bool = False
    """Record the import of an earlier release's registry, and allow that of the files."""

    def apply(self, registry: Registry, author: Author) -> None:
        used = registry.imports.get(author.metro, MetroImport())
        if self.is_journal:
            registry.imports[author.metro] = replace(used, has_journal=True)
        else:
            version = max(used.import_version, registry.import_version)
            registry.imports[author.metro] = replace(used, import_version=version)


def build_routings(weights: dict[str, float]) -> dict[str, Routing]:
    """Return `ImportEntries.routings` for a first forwarding table."""
    return {CURRENT: Routing(1, weights)} if weights else {}


def _merge_homes(known: EnrolledHome, imported: EnrolledHome) -> EnrolledHome:
    """Merge two entries of one home, because a neighbour's import has only a part of it."""
    if known.metro != imported.metro:
        return known
    parse_number = functools.partial(int, base=16)
    return EnrolledHome(
        known.metro,
        max(known.issued_serial_number, imported.issued_serial_number, key=parse_number),
        max(known.used_serial_number, imported.used_serial_number, key=parse_number),
        max(known.expires_at, imported.expires_at),
        known.fingerprints
        if known.issued_serial_number != "0"
        else imported.fingerprints or known.fingerprints,
        known.has_moved,
    )


def _import_rotation(registry: Registry, tenant: str, rotation: KeyRotation) -> None:
    known = registry.imported_rotations.get(tenant)
    if tenant in registry.key_rotations or (known and known.issued_at >= rotation.issued_at):
        return
    registry.imported_rotations[tenant] = rotation
    for key_hash in registry.list_key_hashes(tenant):
        if _predates_rotation(key_hash, registry.api_keys[key_hash], rotation):
            registry.revoke_key(key_hash)


def _import_key(registry: Registry, key_hash: str, key: ApiKey) -> None:
    if key_hash in registry.api_keys or key_hash in registry.revoked_keys:
        return
    rotation = registry.imported_rotations.get(key.tenant)
    is_rotated = rotation and _predates_rotation(key_hash, key, rotation)
    if is_rotated or key.tenant in registry.key_rotations or key.tenant in registry.deleted_tenants:
        registry.revoke_key(key_hash)
    else:
        registry.tenants.add_value(key.tenant, Tenant())
        registry.add_key(key_hash, key)


def _predates_rotation(key_hash: str, key: ApiKey, rotation: KeyRotation) -> bool:
    return key_hash != rotation.key_hash and 0 < key.created_at < rotation.issued_at
