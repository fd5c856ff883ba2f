"""A metro's registry: tenants, API keys, enrolment tokens, and revoked and drained homes.

Every change is idempotent and holds no secret, so an operator can repeat it after a timeout and
apply it to several metros. Revocations are permanent.

To add a kind of entry, add a field to `Registry` and a change to `Change`. Field names are part of
the stored format, which `registry_entries.py` derives from them.
"""

import abc
import math
from collections.abc import Collection, Iterable, Mapping
from typing import Annotated, TypeAlias

import msgspec
from msgspec.structs import force_setattr, replace

from hearthline.config import Name, SecretHash
from hearthline.protocol.engine_request import ModelName
from hearthline.protocol.link import GENERATIONS_PER_ENROLMENT, SERIAL_RANDOM_BITS, Identity
from hearthline.registry.models import Model, Quarantine
from hearthline.registry.routing import TABLE_ENTRY, ForwardingTable
from hearthline.store.values import Stored

GRANT_KINDS = ("tenants", "api_keys", "tokens")
"""The kinds that count toward the limit on the registry's size."""
LOCAL_KINDS = (
    "tokens",
    "homes",
    "issued_serial_numbers",
    "forwarding",
    "settled_metros",
    "routing_times",
)
"""The kinds that are not replicated to other metros."""
KEY_ID_LENGTH = 12
"""A key's ID is this many leading digits of its hash."""

_FINGERPRINTS_PER_HOME = 4
"""A link keeps the certificate with which it opened, through several renewals."""
_MAX_COMMAND_SKEW_S = 60.0
"""A command's `issued_at` that differs more than this from the router's clock is ignored.

That of a rotation may be older, since all metros must give rotations one order.
"""
_MIN_TIME_STEP_S = 0.001
_MAX_WEIGHT = 1e6
_Weight = Annotated[float, msgspec.Meta(ge=1e-3, le=_MAX_WEIGHT)]
_RateLimit = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class RegistryError(Exception):
    """The change does not apply to this registry. The message names the cause."""


class Tenant(Stored, frozen=True):
    weight: float = 1.0
    requests_per_s: float = 0.0
    """0 is no limit."""

    def __post_init__(self) -> None:
        """Earlier releases stored infinite values from a router's file."""
        if math.isinf(self.requests_per_s):
            force_setattr(self, "requests_per_s", 0.0)
        if math.isinf(self.weight):
            force_setattr(self, "weight", _MAX_WEIGHT)


class ApiKey(Stored, frozen=True):
    tenant: str
    is_revoked: bool = False
    created_at: float = 0.0
    """Wall time of the command, later than every rotation that its metro knew. 0 if unknown.

    For a seed or a key of format 1, a time by which it was stored.
    """


class KeyRotation(Stored, frozen=True):
    """It revokes the tenant's other keys that were created earlier, in every metro."""

    rotated_at: float
    """Wall time of the command. It rises with each rotation."""
    key_hash: str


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
    key_rotations: dict[str, KeyRotation] = {}
    """By tenant: the latest."""
    tokens: dict[str, EnrolmentToken] = {}
    """By hash."""
    revoked_homes: set[str] = set()
    drained_homes: set[str] = set()
    quarantined_homes: dict[str, Quarantine] = {}
    models: dict[str, Model] = {}
    homes: dict[str, HomeCertificate] = {}
    used_serial_numbers: dict[str, str] = {}
    """By METRO/ID, in hexadecimal: the latest certificate that a home has used in any metro."""
    issued_serial_numbers: dict[str, str] = {}
    """By home, in hexadecimal: the highest that this metro has issued."""
    home_fingerprints: dict[str, tuple[str, ...]] = {}
    """By home: its latest certificates. They stay valid if their issuer is revoked."""
    forwarding: dict[str, ForwardingTable] = {}
    settled_metros: dict[str, str] = {}
    """By metro: the ID of the lowest routing of which it may hold an idempotency key."""
    routing_times: dict[str, float] = {}
    """By routing ID: a journal time by which this metro had committed it.

    By `cluster-ID`: the journal time by which the keys of the journals before it have expired.
    """

    def count_grants(self) -> int:
        return sum(len(getattr(self, kind)) for kind in GRANT_KINDS)

    def list_candidate_keys(self, key_id_or_tenant: str) -> Iterable[str]:
        """Return a superset of the hashes of the keys that have this ID or this tenant."""
        return self.api_keys

    def get_tenant(self, name: str) -> Tenant:
        if name not in self.tenants:
            raise RegistryError(f"there is no tenant {name}")
        return self.tenants[name]

    def set_fields(self, kind: str, name: str, value: Stored, field_names: Collection[str]) -> None:
        """Assign `value`. Only its `field_names` outrank earlier changes in other metros."""
        getattr(self, kind)[name] = value

    def check_home(self, node_id: str) -> None:
        if node_id in self.revoked_homes:
            raise RegistryError(f"home {node_id} was revoked; enrol it under a new ID")

    def check_certificate(self, home: Identity) -> None:
        self.check_home(home.name)
        if _get_ordered_serial_number(home) < self._get_used_serial_number(home):
            raise RegistryError(f"another machine has used a later certificate for {home.name}")

    def is_replaced(self, home: Identity) -> bool:
        """Return whether a later enrolment's certificate was used. A renewal's does not count."""
        used_generation = self._get_used_serial_number(home) >> SERIAL_RANDOM_BITS
        step = GENERATIONS_PER_ENROLMENT
        return home.generation // step < used_generation // step

    def is_unrecorded_use(self, home: Identity) -> bool:
        used = self.used_serial_numbers.get(_format_home_name(home), "0")
        return _get_ordered_serial_number(home) > int(used, 16)

    def record_use(self, home: Identity) -> None:
        if self.is_unrecorded_use(home):
            self.used_serial_numbers[_format_home_name(home)] = f"{home.serial_number:x}"

    def allocate_serial_number(self, home: Identity, random_bits: int, *, is_renewal: bool) -> int:
        """Return a number that outranks `home`, and the earlier ones of its own generation.

        That of an enrolment outranks every earlier certificate, and their future renewals.
        """
        issued = int(self.issued_serial_numbers.get(home.name, "0"), 16)
        if is_renewal:
            generation = home.generation + 1
        else:
            generation = max(issued, self._get_used_serial_number(home)) >> SERIAL_RANDOM_BITS
            generation += GENERATIONS_PER_ENROLMENT - generation % GENERATIONS_PER_ENROLMENT
        if issued >> SERIAL_RANDOM_BITS == generation:
            serial_number = issued + 1
        else:  # The top bit stays clear, which leaves room for the increments.
            serial_number = generation << SERIAL_RANDOM_BITS | random_bits >> 1
        self.issued_serial_numbers[home.name] = f"{max(issued, serial_number):x}"
        return serial_number

    def has_unused_renewal(self, home: Identity) -> bool:
        """Return whether a successor of this certificate was issued already."""
        issued = int(self.issued_serial_numbers.get(home.name, "0"), 16)
        return issued >> SERIAL_RANDOM_BITS == home.generation + 1

    def _get_used_serial_number(self, home: Identity) -> int:
        """Release 0.7.0 records a use only in `homes`."""
        local = self.homes.get(home.name)
        shared = self.used_serial_numbers.get(_format_home_name(home), "0")
        return max(int(shared, 16), int(local.serial_number or "0", 16) if local else 0)

    def is_newer_certificate(self, home: Identity) -> bool:
        latest = self.homes.get(home.name)
        return not latest or _rank_certificate(home) > (latest.generation, latest.serial_number)

    def record_certificate(self, home: Identity) -> None:
        """Record the use of a certificate of this metro."""
        self.record_use(home)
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


def _get_ordered_serial_number(home: Identity) -> int:
    return home.serial_number if home.generation else 0


def _format_home_name(home: Identity) -> str:
    return f"{home.metro}/{home.name}"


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
        if self.name not in registry.tenants:
            # In a metro that missed the first command, a repeat must not undo a later update.
            registry.set_fields("tenants", self.name, tenant, ())
        elif registry.tenants[self.name] != tenant:
            raise RegistryError(f"tenant {self.name} exists with other limits")


class UpdateTenant(_Change, frozen=True):
    """None keeps the current value."""

    name: Name
    weight: _Weight | None = None
    requests_per_s: _RateLimit | None = None

    def apply(self, registry: Registry, now: float) -> None:
        values = {"weight": self.weight, "requests_per_s": self.requests_per_s}
        changed = {name: value for name, value in values.items() if value is not None}
        tenant = replace(registry.get_tenant(self.name), **changed)
        registry.set_fields("tenants", self.name, tenant, changed)


class AddKey(_Change, frozen=True):
    tenant: Name
    key_hash: SecretHash
    revokes_others: bool = False
    issued_at: float | None = None
    """The command's wall time, by which all metros give concurrent rotations one order."""

    def apply(self, registry: Registry, now: float) -> None:
        registry.get_tenant(self.tenant)
        known = registry.api_keys.get(self.key_hash)
        if known and not self._is_valid(known):
            key_id = self.key_hash[:KEY_ID_LENGTH]
            raise RegistryError(f"key {key_id} was revoked, or belongs to another tenant")
        latest = registry.key_rotations.get(self.tenant)
        other_keys = {
            key_hash: key
            for key_hash in (
                registry.list_candidate_keys(self.tenant) if self.revokes_others else ()
            )
            if self._is_valid(key := registry.api_keys[key_hash]) and key_hash != self.key_hash
        }
        is_repeat = latest and self.issued_at is not None and self.issued_at <= latest.rotated_at
        is_rotated = latest and latest.key_hash == self.key_hash and (is_repeat or not other_keys)
        if known and (is_rotated or not self.revokes_others):
            return
        created_at = self._select_time(latest, now)
        registry.api_keys[self.key_hash] = ApiKey(self.tenant, created_at=created_at)
        if self.revokes_others:
            registry.key_rotations[self.tenant] = KeyRotation(created_at, self.key_hash)
        for key_hash, key in other_keys.items():
            # A repeated command spares the keys from between its first run and now.
            if not created_at + 2 * _MAX_COMMAND_SKEW_S < (key.created_at or 0.0) <= now:
                registry.api_keys[key_hash] = replace(key, is_revoked=True)

    def _is_valid(self, key: ApiKey) -> bool:
        return key.tenant == self.tenant and not key.is_revoked

    def _select_time(self, latest: KeyRotation | None, now: float) -> float:
        rotated_at = latest.rotated_at if latest else 0.0
        earliest = -math.inf if self.revokes_others else now - _MAX_COMMAND_SKEW_S
        if self.issued_at is not None and earliest <= self.issued_at <= now + _MAX_COMMAND_SKEW_S:
            now = self.issued_at
            if self.revokes_others and 0 < rotated_at - now <= 2 * _MAX_COMMAND_SKEW_S:
                raise RegistryError(
                    f"a rotation of {self.tenant} that began {rotated_at - now:.3f} s later has "
                    "applied, so only its key is valid"
                )
            if now > rotated_at:
                return now
        return max(now, rotated_at + _MIN_TIME_STEP_S)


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
    is_exclusive: bool = False
    """Refuse it if another command has stored a routing since `table` was read."""

    def apply(self, registry: Registry, now: float) -> None:
        stored = registry.forwarding.get(TABLE_ENTRY)
        if (
            self.is_exclusive
            and stored
            and self.table.current_id not in stored.routings
            and stored.current.version >= self.table.current.version
        ):
            raise RegistryError("another command has changed the forwarding table")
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
    changed_fields: tuple[str, ...] | None = None
    """With None, all. The other fields of `model` apply only to a model that is not catalogued."""
    copied_models: dict[ModelName, Model] = {}
    """Further models that must stay served, each with its entry in a router's file."""

    def apply(self, registry: Registry, now: float) -> None:
        if unknown := set(self.changed_fields or ()).difference(Model.__struct_fields__):
            raise RegistryError(f"a model has no field {min(unknown)}")
        for name in (*self.claimed_names, *self.copied_models):
            if name not in registry.models:
                registry.set_fields("models", name, self.copied_models.get(name, Model()), ())
        current = registry.models.get(self.name, self.model)
        if self.changed_fields is None or current.is_removed:
            registry.models[self.name] = self.model
        else:
            changed = {name: getattr(self.model, name) for name in self.changed_fields}
            registry.set_fields("models", self.name, replace(current, **changed), changed)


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

_QUERY_FIELDS = ("issued_at", "changed_fields", "is_exclusive")
"""They travel in the URL's query, because release 0.7.0 refuses a body with an unknown field."""


def split_change(change: Change) -> tuple[dict[str, object], dict[str, str]]:
    """Return the JSON body and the query of the admin port's `POST /registry`."""
    body = msgspec.to_builtins(change)
    if isinstance(change, SetModel) and not change.copied_models:
        del body["copied_models"]
    values = {name: body.pop(name) for name in _QUERY_FIELDS if name in body}
    return body, {name: msgspec.json.encode(value).decode() for name, value in values.items()}


def describe_change(change: Change) -> dict[str, object]:
    """Return the fields for a log, whose readers must not learn a model's canaries."""
    fields = msgspec.to_builtins(change)
    if isinstance(change, SetModel) and change.model.canaries:
        fields["model"]["canaries"] = len(change.model.canaries)
    if isinstance(change, SetModel):
        fields["copied_models"] = list(change.copied_models)
    return dict(fields)


def decode_change(body: bytes, query: Mapping[str, str]) -> Change:
    fields = msgspec.json.decode(body, type=dict[str, object])
    fields |= {name: msgspec.json.decode(query[name]) for name in _QUERY_FIELDS if name in query}
    change: Change = msgspec.convert(fields, Change)
    return change
