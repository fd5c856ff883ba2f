"""The registry's content: the result of applying the log's entries in order.

To add a kind of entry, add a table to `Registry` and a change that writes it. Snapshots and paging
derive from the annotations, so a table's name is part of the stored format.
"""

import contextlib
import math
import typing
from collections.abc import Iterator
from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec.structs import replace

from hearthline.protocol.link import GENERATIONS_PER_ENROLMENT, SERIAL_RANDOM_BITS, Identity
from hearthline.registry.models import Model, Quarantine
from hearthline.registry.routing import Routing
from hearthline.registry.tables import Modification, Table
from hearthline.store.values import Stored

KEY_ID_LENGTH = 12
"""A key's ID is this many leading digits of its hash."""
FIRST_IMPORT_VERSION = 1
_NANO_USD_PER_CENT = 10**7
CURRENT = "current"
"""The name of the entry in a table that has only one."""

Scope: TypeAlias = Literal["read", "usage", "homes", "tenants", "all"]
"""The scope of an admin token. Each includes `read`."""
Hexadecimal: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{1,40}\Z")]


class RegistryError(Exception):
    """The change does not apply to this registry. The message names the cause."""


class UnauthorizedChangeError(RegistryError):
    """The entry's signer may not make this change."""


class RateLimit(Stored, frozen=True, gc=False):
    """0 is no limit."""

    requests_per_minute: int = 0
    tokens_per_minute: int = 0


class Tenant(Stored, frozen=True, gc=False):
    """What the operator sets. Each limit is for the whole fleet, and 0 is no limit."""

    weight: float = 1.0
    requests_per_s: float = 0.0
    retention_s: float = 0.0
    """How long its outcomes are kept, if that is less than the default. 0 is the default."""
    tokens_per_minute: int = 0
    spend_limit_cents: int = 0
    """The limit for each calendar month in UTC."""

    def compute_rate_limit(self) -> RateLimit:
        return RateLimit(math.ceil(60 * self.requests_per_s), self.tokens_per_minute)


class OwnLimits(Stored, frozen=True):
    """What a tenant sets for itself. The operator's limits apply too."""

    spend_cents: dict[str, int] = {}
    """The monthly spend limits, by scope. See `get_project_scope`."""
    rates: dict[str, RateLimit] = {}
    """The rate limits, by PROJECT_ID/MODEL."""


_NO_LIMITS = OwnLimits()


class ReachedLimit(Stored, frozen=True, gc=False):
    month: int
    billed_nano_usd: int


class ChangeBudget(Stored, frozen=True, gc=False):
    used_count: float = 0.0
    updated_at: float = 0.0


class Project(Stored, frozen=True, gc=False):
    name: str
    created_at: float = 0.0
    archived_at: float = 0.0


class ServiceAccount(Stored, frozen=True, gc=False):
    name: str
    created_at: float


class KeyDetails(Stored, frozen=True, gc=False):
    name: str
    account_id: str
    suffix: str
    """The key's last characters, by which its owner recognizes it."""


class ApiKey(Stored, frozen=True, gc=False):
    tenant: str
    created_at: float = 0.0
    """Wall time, or 0 if unknown."""
    public_key: bytes = b""
    """Verifies a `KeyProof`. Empty if only the key's hash was registered."""
    project_id: str = ""
    """Empty for the tenant's default project."""
    expires_at: float = 0.0
    """Wall time, or 0 for never."""
    is_admin: bool = False
    """An admin key manages its tenant's account, and cannot submit or read requests."""
    details: KeyDetails | None = None
    """Set only for a key that its tenant has created, and for one that has replaced such a key."""
    replaced_ids: tuple[str, ...] = ()
    """The keys whose costs count against this key's spend limit, oldest first."""
    successor_hash: str = ""
    """For a rotated key, the key whose limits apply to the lines of its unfinished batches."""
    rotated_at: float = 0.0
    """The wall time at which it got `successor_hash`."""


class KeyRotation(Stored, frozen=True, gc=False):
    key_hash: str
    issued_at: float
    """Wall time. With `key_hash`, it identifies the command."""


class EnrolmentToken(Stored, frozen=True, gc=False):
    node_id: str
    metro: str
    expires_at: float
    """Wall time."""
    public_key: bytes = b""
    """The key for which the token was redeemed. Only that key may repeat the request."""


class EnrolledHome(Stored, frozen=True):
    """A home's certificates. Serial numbers are hexadecimal, because they exceed 64 bits."""

    metro: str
    issued_serial_number: Hexadecimal = "0"
    """The highest that was issued."""
    used_serial_number: Hexadecimal = "0"
    """The highest with which the home has linked or renewed. Lower ones are refused."""
    expires_at: float = 0.0
    """Wall time, or 0 before the first use. A renewal raises it before its certificate is used."""
    fingerprints: tuple[str, ...] = ()
    """The fingerprints of the latest certificates, which stay valid if their issuer is revoked."""
    has_moved: bool = False
    """Whether the ID has enrolled here after another metro, whose certificates are then refused.

    An import from 0.8.0 cannot tell which of two metros enrolled an ID last.
    """


class Signer(Stored, frozen=True):
    """An admin token. Its scope decides which changes it may sign."""

    name: str
    scope: Scope
    token_hash: str
    public_key: bytes


class SignerList(Stored, frozen=True):
    """The admin tokens, with their public keys. The root signs it."""

    version: int
    import_version: int
    """Each metro may import once for each value."""
    signers: tuple[Signer, ...]
    signatures: tuple[bytes, ...] = ()

    def find_signer(self, public_key: bytes) -> Signer | None:
        return next((each for each in self.signers if each.public_key == public_key), None)


class Trust(Stored, frozen=True):
    authority_pem: str
    version: int = 0
    """The version of the trust list that named these roots."""


class MetroImport(Stored, frozen=True):
    import_version: int = 0
    """The `SignerList.import_version` that the metro has used up."""
    has_journal: bool = False
    """Whether it has imported the whole registry of an earlier release."""


class Registry:
    """The tables of tenants, keys, models, homes and trust, with their indexes and checks."""

    tenants: Table[Tenant]
    deleted_tenants: Table[bool]
    """A name is never reused, because request IDs and idempotency keys derive from it."""
    api_keys: Table[ApiKey]
    """The valid keys, by hash."""
    tenant_keys: Table[bool]
    """An index of `api_keys`, by TENANT/KEY_ID."""
    revoked_keys: Table[ApiKey]
    """The keys by hash, so that nothing adds one again, and their requests can finish."""
    key_rotations: Table[KeyRotation]
    """The latest rotation, by tenant, and by TENANT/admin for admin keys."""
    imported_rotations: Table[KeyRotation]
    """Each tenant's latest rotation by an earlier release."""
    projects: Table[Project]
    """The projects by TENANT/PROJECT_ID. The default project is here only if it was renamed."""
    service_accounts: Table[ServiceAccount]
    """The service accounts by TENANT/PROJECT_ID/ID."""
    own_limits: Table[OwnLimits]
    """The limits of each tenant that has set any."""
    reached_limits: Table[ReachedLimit]
    """A hint for routers that have no lease yet, by TENANT/SCOPE as in `OwnLimits.spend_cents`."""
    change_budgets: Table[ChangeBudget]
    """Each tenant's budget of changes."""
    tokens: Table[EnrolmentToken]
    """The enrolment tokens by hash."""
    homes: Table[EnrolledHome]
    home_counts: Table[int]
    """The number of entries in `homes` that each metro's routers have added."""
    revoked_homes: Table[str]
    """The metro of each, or an empty string if it never enrolled."""
    drained_homes: Table[bool]
    """False after `home undrain`, so that no import drains the home again."""
    quarantines: Table[Quarantine]
    """The quarantines by ID, or by ID/METRO if one applies only in the neighbour that decided it.
    """
    models: Table[Model]
    routings: Table[Routing]
    trust: Table[Trust]
    trust_lists: Table[bytes]
    """The newest list, and each earlier one with a revocation that later ones lack, by hash."""
    revoked_serial_numbers: Table[bool]
    """The serial numbers in every trust list so far, in hexadecimal."""
    signer_lists: Table[SignerList]
    imports: Table[MetroImport]
    """The state of each metro's import."""

    def __init__(self) -> None:
        self._modifications: list[Modification] = []
        self.tables: dict[str, Table[Any]] = {
            kind: Table(kind, self._modifications) for kind in VALUE_TYPES
        }
        vars(self).update(self.tables)

    @property
    def routing(self) -> Routing | None:
        return self.routings.get(CURRENT)

    @property
    def signer_list(self) -> SignerList | None:
        return self.signer_lists.get(CURRENT)

    @property
    def import_version(self) -> int:
        return self.signer_list.import_version if self.signer_list else FIRST_IMPORT_VERSION

    @contextlib.contextmanager
    def open_transaction(self, *, is_dry_run: bool = False) -> Iterator[list[Modification]]:
        """Yield a list that gets the block's modifications. An exception reverts them."""
        modifications: list[Modification] = []
        is_complete = False
        try:
            yield modifications
            is_complete = True
        finally:
            modifications += self._modifications
            self._modifications.clear()
            if is_dry_run or not is_complete:
                for table, name, previous_value in reversed(modifications):
                    table.load_value(name, previous_value)

    def get_tenant(self, name: str) -> Tenant:
        if not (tenant := self.tenants.get(name)):
            raise RegistryError(f"there is no tenant {name}")
        return tenant

    def list_key_hashes(self, tenant: str) -> list[str]:
        return [
            key_hash
            for name in self.tenant_keys.list_names(f"{tenant}/")
            for key_hash in self.list_indexed_hashes(name)
        ]

    def list_indexed_hashes(self, index_name: str) -> list[str]:
        """Return the keys of an entry of `tenant_keys`. Two keys can have one ID."""
        tenant, _, key_id = index_name.partition("/")
        hashes = self.api_keys.list_names(key_id)
        return [key_hash for key_hash in hashes if self.api_keys[key_hash].tenant == tenant]

    def add_key(self, key_hash: str, key: ApiKey) -> None:
        self.api_keys[key_hash] = key
        self.tenant_keys[f"{key.tenant}/{key_hash[:KEY_ID_LENGTH]}"] = True

    def revoke_key(self, key_hash: str) -> None:
        key = self.api_keys.get(key_hash)
        self.revoked_keys.add_value(key_hash, replace(key, details=None) if key else ApiKey(""))
        if key:
            self.set_spend_limit(key.tenant, key_hash[:KEY_ID_LENGTH], None)
            self.api_keys[key_hash] = None
            if not self.list_indexed_hashes(name := f"{key.tenant}/{key_hash[:KEY_ID_LENGTH]}"):
                self.tenant_keys[name] = None

    def set_successor(self, key_hash: str, successor_hash: str, wall_time: float = 0.0) -> None:
        key = self.revoked_keys[key_hash]
        if key.successor_hash != successor_hash:
            changed = replace(key, successor_hash=successor_hash, rotated_at=wall_time)
            self.revoked_keys[key_hash] = changed

    def is_fully_revoked(self, key_hash: str) -> bool:
        """Return whether not even the lines of the key's batches are accepted."""
        key = self.revoked_keys.get(key_hash)
        return key is not None and not key.successor_hash

    def set_spend_limit(self, tenant: str, scope: str, cents: int | None) -> None:
        limits = self.own_limits.get(tenant, _NO_LIMITS)
        if limits.spend_cents.get(scope) != cents:
            updated = limits.spend_cents | {scope: cents}
            remaining = {name: each for name, each in updated.items() if each is not None}
            self.set_own_limits(tenant, replace(limits, spend_cents=remaining))
            if self.get_spend_limit(tenant, scope) is None:
                self.reached_limits[f"{tenant}/{scope}"] = None

    def get_spend_limit(self, tenant: str, scope: str) -> int | None:
        """Return nano-USD. A whole tenant has the lower of its own and the operator's."""
        limits = [self.own_limits.get(tenant, _NO_LIMITS).spend_cents.get(scope)]
        if not scope and (settings := self.tenants.get(tenant)):
            limits.append(settings.spend_limit_cents or None)
        return min((_NANO_USD_PER_CENT * each for each in limits if each is not None), default=None)

    def get_reached_cost(self, tenant: str, scope: str, month: int) -> int:
        """Return the last cost in `month` that a `RecordReachedLimits` has given, or 0."""
        reached = self.reached_limits.get(f"{tenant}/{scope}")
        return reached.billed_nano_usd if reached and reached.month == month else 0

    def set_own_limits(self, tenant: str, limits: OwnLimits) -> None:
        self.own_limits[tenant] = limits if limits.spend_cents or limits.rates else None

    def revoke_home(self, node_id: str, metro: str = "") -> None:
        home = self.homes.get(node_id)
        self.revoked_homes[node_id] = (
            home.metro if home else self.revoked_homes.get(node_id) or metro
        )
        self.homes[node_id] = self.drained_homes[node_id] = None
        self.release_home(node_id)

    def release_home(self, node_id: str) -> None:
        for name in (node_id, *self.quarantines.list_names(f"{node_id}/")):
            self.quarantines[name] = None

    def check_home(self, node_id: str) -> None:
        if node_id in self.revoked_homes:
            raise RegistryError(f"home {node_id} was revoked; enrol it under a new ID")

    def check_certificate(self, peer: Identity) -> None:
        self.check_home(peer.name)
        if self._has_moved(peer):
            raise RegistryError(f"{peer.name} is enrolled in {self.homes[peer.name].metro}")
        if get_ordered_serial_number(peer) < self._get_used_serial_number(peer):
            raise RegistryError(f"another machine has used a later certificate for {peer.name}")

    def check_move(self, node_id: str, metro: str) -> None:
        """Refuse an enrolment in `metro` that would lock out another metro's working home."""
        home = self.homes.get(node_id)
        if home and home.metro != metro and not self.drained_homes.get(node_id):
            raise RegistryError(
                f"{node_id} is enrolled in {home.metro}; choose another ID, or to move the home, "
                "run `home drain` first"
            )

    def is_replaced(self, peer: Identity) -> bool:
        """Return whether a later enrolment's certificate was used. A renewal's does not count."""
        used_generation = self._get_used_serial_number(peer) >> SERIAL_RANDOM_BITS
        step = GENERATIONS_PER_ENROLMENT
        return self._has_moved(peer) or peer.generation // step < used_generation // step

    def has_fingerprint(self, peer: Identity) -> bool:
        home = self.find_home(peer)
        return home is not None and peer.fingerprint in home.fingerprints

    def find_home(self, peer: Identity) -> EnrolledHome | None:
        """Return the entry for the ID of `peer`, unless that belongs to another metro."""
        home = self.homes.get(peer.name)
        return home if home and home.metro == peer.metro else None

    def get_valid_token(
        self, token_hash: str, metro: str, public_key: bytes, now: float
    ) -> EnrolmentToken:
        token = self.tokens.get(token_hash)
        if not token or token.metro != metro or token.expires_at <= now:
            raise RegistryError("the enrolment token is unknown or has expired")
        if token.public_key not in (b"", public_key):
            raise RegistryError("the enrolment token was already used")
        self.check_home(token.node_id)
        return token

    def can_import(self, metro: str) -> bool:
        return self.imports.get(metro, MetroImport()).import_version < self.import_version

    def _has_moved(self, peer: Identity) -> bool:
        home = self.homes.get(peer.name)
        return home is not None and home.has_moved and home.metro != peer.metro

    def _get_used_serial_number(self, peer: Identity) -> int:
        return int(home.used_serial_number, 16) if (home := self.find_home(peer)) else 0


VALUE_TYPES: dict[str, Any] = {
    kind: typing.get_args(table_type)[0] for kind, table_type in Registry.__annotations__.items()
}
"""The value type of each kind, which is the name of a table."""


def get_ordered_serial_number(peer: Identity) -> int:
    """Return the serial number by which a home's certificates are ordered.

    Certificates of generation 0 have no known order, so none of them replaces another.
    """
    return peer.serial_number if peer.generation else 0
