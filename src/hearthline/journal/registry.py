"""A metro's registry: tenants, API keys, enrolment tokens, and revoked and drained homes.

Every change is idempotent and holds no secret, so an operator can repeat it after a timeout and
apply it to several metros. Revocations are permanent.

To add a kind of entry, add a field to `Registry` and a change to `Change`. Field names are part of
the stored format, which `registry_entries.py` derives from them.
"""

import abc
from collections.abc import Iterable
from typing import Annotated, TypeAlias

import msgspec
from msgspec.structs import replace

from hearthline.config import Name, SecretHash
from hearthline.journal.models import Model, Quarantine
from hearthline.journal.records import Stored
from hearthline.journal.routing import TABLE_ENTRY, ForwardingTable
from hearthline.protocol.engine_request import ModelName
from hearthline.protocol.link import Identity

GRANT_KINDS = ("tenants", "api_keys", "tokens")
"""The kinds that count toward the limit on the registry's size."""
LOCAL_KINDS = ("tokens", "homes", "forwarding", "settled_metros", "routing_times")
"""The kinds that are not replicated to other metros."""
KEY_ID_LENGTH = 12
"""A key's ID is this many leading digits of its hash."""

_FINGERPRINTS_PER_HOME = 4
"""A link keeps the certificate with which it opened, through several renewals."""
_Weight = Annotated[float, msgspec.Meta(ge=1e-3, le=1e6)]
_RateLimit = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class RegistryError(Exception):
    """The change does not apply to this registry. The message names the cause."""


class Tenant(Stored, frozen=True):
    weight: float = 1.0
    requests_per_s: float = 0.0
    """0 is no limit."""


class ApiKey(Stored, frozen=True):
    tenant: str
    is_revoked: bool = False


class EnrolmentToken(Stored, frozen=True):
    node_id: str
    expires_at: float
    """Wall time."""
    public_key: bytes = b""
    """The key for which the token was redeemed. Only that key may repeat the request."""


class HomeCertificate(Stored, frozen=True):
    """The latest certificate that a home has used."""

    generation: int
    serial_number: str
    """Hexadecimal. It orders the certificates of one generation."""
    expires_at: float
    """Wall time. A renewal raises it before the new certificate is used."""


class Registry(msgspec.Struct, omit_defaults=True):
    tenants: dict[str, Tenant] = {}
    api_keys: dict[str, ApiKey] = {}
    """By hash. A revoked key stays, so that a router's configuration cannot seed it again."""
    tokens: dict[str, EnrolmentToken] = {}
    """By hash."""
    revoked_homes: set[str] = set()
    drained_homes: set[str] = set()
    quarantined_homes: dict[str, Quarantine] = {}
    models: dict[str, Model] = {}
    homes: dict[str, HomeCertificate] = {}
    home_fingerprints: dict[str, tuple[str, ...]] = {}
    """By home: its latest certificates. They stay valid if their issuer is revoked."""
    forwarding: dict[str, ForwardingTable] = {}
    settled_metros: dict[str, str] = {}
    """By metro: the ID of the lowest routing of which it may hold an idempotency key."""
    routing_times: dict[str, float] = {}
    """By routing ID: a journal time by which this metro had committed it."""

    def count_grants(self) -> int:
        return sum(len(getattr(self, kind)) for kind in GRANT_KINDS)

    def list_candidate_keys(self, key_id_or_tenant: str) -> Iterable[str]:
        """Return a superset of the hashes of the keys that have this ID or this tenant."""
        return self.api_keys

    def get_tenant(self, name: str) -> Tenant:
        if name not in self.tenants:
            raise RegistryError(f"there is no tenant {name}")
        return self.tenants[name]

    def check_home(self, node_id: str) -> None:
        if node_id in self.revoked_homes:
            raise RegistryError(f"home {node_id} was revoked; enrol it under a new ID")

    def check_certificate(self, home: Identity) -> None:
        self.check_home(home.name)
        latest = self.homes.get(home.name)
        if latest and _rank_certificate(home) < (latest.generation, latest.serial_number):
            raise RegistryError(f"another machine has used a later certificate for {home.name}")

    def is_newer_certificate(self, home: Identity) -> bool:
        latest = self.homes.get(home.name)
        return not latest or _rank_certificate(home) > (latest.generation, latest.serial_number)

    def record_certificate(self, home: Identity) -> None:
        if self.is_newer_certificate(home):
            self.homes[home.name] = HomeCertificate(*_rank_certificate(home), home.expires_at)

    def record_fingerprints(self, node_id: str, *fingerprints: str) -> None:
        distinct = dict.fromkeys((*fingerprints, *self.home_fingerprints.get(node_id, ())))
        self.home_fingerprints[node_id] = tuple(distinct)[:_FINGERPRINTS_PER_HOME]

    def has_fingerprint(self, home: Identity) -> bool:
        return home.fingerprint in self.home_fingerprints.get(home.name, ())

    def merge_forwarding_table(self, table: ForwardingTable) -> None:
        self.forwarding[TABLE_ENTRY] = table.merge(self.forwarding.get(TABLE_ENTRY))

    def check_token(self, token_hash: str, public_key: bytes, now: float) -> None:
        token = self.tokens.get(token_hash)
        if not token or token.expires_at <= now:
            raise RegistryError("the enrolment token is unknown or has expired")
        if token.public_key not in (b"", public_key):
            raise RegistryError("the enrolment token was already used")
        self.check_home(token.node_id)

    def redeem_token(self, token_hash: str, public_key: bytes, now: float) -> None:
        self.check_token(token_hash, public_key, now)
        self.tokens[token_hash] = replace(self.tokens[token_hash], public_key=public_key)


def _rank_certificate(home: Identity) -> tuple[int, str]:
    """Certificates of generation 0 have no known order, so none of them replaces another."""
    return home.generation, f"{home.serial_number:x}" if home.generation else ""


class _Change(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    @abc.abstractmethod
    def apply(self, registry: Registry, now: float) -> None:
        """Modify `registry`, or raise `RegistryError`. `now` is wall time."""


class CreateTenant(_Change, frozen=True):
    name: Name
    weight: _Weight = 1.0
    requests_per_s: _RateLimit = 0.0

    def apply(self, registry: Registry, now: float) -> None:
        tenant = Tenant(self.weight, self.requests_per_s)
        if registry.tenants.setdefault(self.name, tenant) != tenant:
            raise RegistryError(f"tenant {self.name} exists with other limits")


class UpdateTenant(_Change, frozen=True):
    """None keeps the current value."""

    name: Name
    weight: _Weight | None = None
    requests_per_s: _RateLimit | None = None

    def apply(self, registry: Registry, now: float) -> None:
        tenant = registry.get_tenant(self.name)
        rate_limit = tenant.requests_per_s if self.requests_per_s is None else self.requests_per_s
        registry.tenants[self.name] = Tenant(self.weight or tenant.weight, rate_limit)


class AddKey(_Change, frozen=True):
    tenant: Name
    key_hash: SecretHash
    revokes_others: bool = False

    def apply(self, registry: Registry, now: float) -> None:
        registry.get_tenant(self.tenant)
        key = ApiKey(self.tenant)
        if registry.api_keys.setdefault(self.key_hash, key) != key:
            key_id = self.key_hash[:KEY_ID_LENGTH]
            raise RegistryError(f"key {key_id} was revoked, or belongs to another tenant")
        for key_hash in registry.list_candidate_keys(self.tenant) if self.revokes_others else ():
            if registry.api_keys[key_hash] == key and key_hash != self.key_hash:
                registry.api_keys[key_hash] = replace(key, is_revoked=True)


class RevokeKey(_Change, frozen=True):
    key_id: Annotated[str, msgspec.Meta(pattern=rf"^[0-9a-f]{{{KEY_ID_LENGTH},64}}$")]

    def apply(self, registry: Registry, now: float) -> None:
        candidates = registry.list_candidate_keys(self.key_id[:KEY_ID_LENGTH])
        matches = [key_hash for key_hash in candidates if key_hash.startswith(self.key_id)]
        if len(matches) != 1:
            raise RegistryError(f"{len(matches)} keys have the ID {self.key_id}, expected 1")
        registry.api_keys[matches[0]] = replace(registry.api_keys[matches[0]], is_revoked=True)


class AddToken(_Change, frozen=True):
    node_id: Name
    token_hash: SecretHash
    lifetime_s: Annotated[float, msgspec.Meta(gt=0, le=90 * 86_400)]

    def apply(self, registry: Registry, now: float) -> None:
        registry.check_home(self.node_id)
        token = EnrolmentToken(self.node_id, now + self.lifetime_s)
        registry.tokens.setdefault(self.token_hash, token)


class RevokeHome(_Change, frozen=True):
    node_id: Name

    def apply(self, registry: Registry, now: float) -> None:
        registry.revoked_homes.add(self.node_id)
        if self.node_id in registry.quarantined_homes:  # Format 1 can store no tombstone.
            del registry.quarantined_homes[self.node_id]
        registry.drained_homes.discard(self.node_id)


class DrainHome(_Change, frozen=True):
    node_id: Name
    is_drained: bool

    def apply(self, registry: Registry, now: float) -> None:
        registry.check_home(self.node_id)
        if self.is_drained:
            registry.drained_homes.add(self.node_id)
        else:
            registry.drained_homes.discard(self.node_id)


class MergeForwardingTable(_Change, frozen=True):
    table: ForwardingTable

    def apply(self, registry: Registry, now: float) -> None:
        registry.merge_forwarding_table(self.table)


class ReleaseHome(_Change, frozen=True):
    node_id: Name

    def apply(self, registry: Registry, now: float) -> None:
        registry.quarantined_homes.pop(self.node_id, None)


class SetModel(_Change, frozen=True):
    name: ModelName
    model: Model
    claimed_names: tuple[ModelName, ...] = ()
    """The models that were served without a catalogue, and must stay served."""

    def apply(self, registry: Registry, now: float) -> None:
        for name in self.claimed_names:
            registry.models.setdefault(name, Model())
        registry.models[self.name] = self.model


Change: TypeAlias = (
    CreateTenant
    | UpdateTenant
    | AddKey
    | RevokeKey
    | AddToken
    | RevokeHome
    | DrainHome
    | ReleaseHome
    | SetModel
    | MergeForwardingTable
)
