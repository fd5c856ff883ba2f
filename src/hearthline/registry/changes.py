"""The changes that operators make to the registry.

A change's effect depends only on the registry and on its entry, so every reader of the log gets the
same result. Each is idempotent and holds no secret. Revocations and deletions are permanent.
"""

import abc
import collections
from typing import Annotated, ClassVar, Literal, NamedTuple, TypeAlias

import msgspec
from msgspec.structs import replace

from hearthline.config import Name, SecretHash
from hearthline.protocol.engine_request import ModelName
from hearthline.registry.models import Model
from hearthline.registry.routing import Routing
from hearthline.registry.state import (
    CURRENT,
    KEY_ID_LENGTH,
    ApiKey,
    EnrolmentToken,
    KeyRotation,
    OwnLimits,
    Registry,
    RegistryError,
    Scope,
    Tenant,
    UnauthorizedChangeError,
)

MIN_RETENTION_S = 300

_MAX_REPLACED_KEYS = 100
_Weight = Annotated[float, msgspec.Meta(ge=1e-3, le=1e6)]
_Limit = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class Author(NamedTuple):
    """Who has signed an entry, and when."""

    name: str
    scopes: tuple[str, ...]
    """The values of `BaseChange.required_scope` that the signer has. Empty if it is unknown."""
    metro: str
    """A router's. Empty for an admin token."""
    wall_time: float
    tenant: str = ""
    """An admin key's."""


class BaseChange(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    required_scope: ClassVar[Scope | Literal["router", "account"]] = "all"

    def check_author(self, author: Author) -> None:
        if self.required_scope not in author.scopes:
            raise UnauthorizedChangeError(
                f"{author.name} may not sign {type(self).__name__}, "
                f"which needs the scope `{self.required_scope}` in the registry"
            )

    @abc.abstractmethod
    def apply(self, registry: Registry, author: Author) -> None:
        """Modify `registry`, or raise `RegistryError`, which reverts the whole entry."""


class _TenantChange(BaseChange, frozen=True):
    """Base class of the changes that create or update a tenant.

    Each further field is a field of `Tenant`. None keeps its default or its current value.
    """

    required_scope = "tenants"
    name: Name
    weight: _Weight | None = None
    requests_per_s: _Limit | None = None
    retention_s: _Limit | None = None
    tokens_per_minute: Annotated[int, msgspec.Meta(ge=0, lt=10**12)] | None = None
    spend_limit_cents: Annotated[int, msgspec.Meta(ge=0, le=10**11)] | None = None

    def __post_init__(self) -> None:
        if self.retention_s and self.retention_s < MIN_RETENTION_S:
            raise ValueError(
                f"`retention_s` is {self.retention_s:g}, expected 0 or at least {MIN_RETENTION_S}"
            )

    def get_settings(self) -> dict[str, object]:
        values = {name: getattr(self, name) for name in Tenant.__struct_fields__}
        return {name: value for name, value in values.items() if value is not None}


class CreateTenant(_TenantChange, frozen=True):
    def apply(self, registry: Registry, author: Author) -> None:
        if self.name in registry.deleted_tenants:
            raise RegistryError(f"tenant {self.name} was deleted, and a name is never reused")
        tenant = replace(Tenant(), **self.get_settings())
        if registry.tenants.get(self.name, tenant) != tenant:
            raise RegistryError(f"tenant {self.name} exists with other limits")
        registry.tenants[self.name] = tenant


class UpdateTenant(_TenantChange, frozen=True):
    def apply(self, registry: Registry, author: Author) -> None:
        registry.tenants[self.name] = replace(registry.get_tenant(self.name), **self.get_settings())


class DeleteTenant(BaseChange, frozen=True):
    required_scope = "tenants"
    name: Name

    def apply(self, registry: Registry, author: Author) -> None:
        if self.name not in registry.deleted_tenants:
            registry.get_tenant(self.name)
        for key_hash in registry.list_key_hashes(self.name):
            registry.revoke_key(key_hash)
        registry.tenants[self.name] = registry.key_rotations[self.name] = None
        registry.key_rotations[f"{self.name}/admin"] = None
        registry.own_limits[self.name] = registry.change_budgets[self.name] = None
        for table in (registry.projects, registry.service_accounts, registry.reached_limits):
            table.delete_values(f"{self.name}/")
        registry.deleted_tenants[self.name] = True
        if (routing := registry.routing) and self.name in routing.tenant_metros:
            remaining = {k: metro for k, metro in routing.tenant_metros.items() if k != self.name}
            routing = replace(routing, version=routing.version + 1, tenant_metros=remaining)
            registry.routings[CURRENT] = routing


class AddKey(BaseChange, frozen=True):
    required_scope = "tenants"
    tenant: Name
    key_hash: SecretHash
    revokes_others: bool = False
    issued_at: Annotated[float, msgspec.Meta(gt=0, le=1e10)] | None = None
    """Identifies a rotation, whose repeat then revokes no later key."""
    public_key: Annotated[str, msgspec.Meta(pattern=r"^([0-9a-f]{64})?\Z")] = ""
    """The key in hexadecimal.

    Without it, a router must show the API key itself to another metro.
    """
    is_admin: bool = False
    """A rotation revokes only the keys of the same kind."""

    def __post_init__(self) -> None:
        if self.is_admin and not self.public_key:
            raise ValueError("an admin key needs its `public_key`, which verifies its changes")

    def apply(self, registry: Registry, author: Author) -> None:
        registry.get_tenant(self.tenant)
        new_key = ApiKey(self.tenant, author.wall_time, is_admin=self.is_admin)
        key, key_id = registry.api_keys.get(self.key_hash, new_key), self.key_hash[:KEY_ID_LENGTH]
        if key.tenant != self.tenant or self.key_hash in registry.revoked_keys:
            raise RegistryError(f"key {key_id} was revoked, or belongs to another tenant")
        if key.is_admin != self.is_admin:
            raise RegistryError(f"key {key_id} exists with `is_admin` {key.is_admin}")
        public_key = key.public_key or bytes.fromhex(self.public_key)
        registry.add_key(self.key_hash, replace(key, public_key=public_key))
        rotation = KeyRotation(self.key_hash, self.issued_at or 0.0)
        name = f"{self.tenant}/admin" if self.is_admin else self.tenant
        is_repeat = self.issued_at and registry.key_rotations.get(name) == rotation
        if self.revokes_others and not is_repeat:
            registry.key_rotations[name] = rotation
            for key_hash in registry.list_key_hashes(self.tenant):
                old_key = registry.api_keys[key_hash]
                if old_key.is_admin == self.is_admin and key_hash != self.key_hash:
                    limit = registry.get_spend_limit(self.tenant, key_hash[:KEY_ID_LENGTH])
                    registry.revoke_key(key_hash)
                    if limit is None and not (old_key.project_id or self.is_admin):
                        registry.set_successor(key_hash, self.key_hash, author.wall_time)


class ReplaceKey(AddKey, frozen=True):
    """A rotation whose key takes over the project, expiry, spend limit and costs of `replaced_id`.

    Release 0.9.0 cannot decode it, so a rotation with nothing to keep is a plain `AddKey`.
    """

    replaced_id: Annotated[str, msgspec.Meta(pattern=rf"^([0-9a-f]{{{KEY_ID_LENGTH}}})?\Z")] = ""

    def apply(self, registry: Registry, author: Author) -> None:
        key_id, is_repeat = self.key_hash[:KEY_ID_LENGTH], self.key_hash in registry.api_keys
        hashes = registry.list_indexed_hashes(f"{self.tenant}/{self.replaced_id}")
        if not (is_repeat or hashes):
            raise RegistryError(f"key {self.replaced_id} is no longer valid; repeat the command")
        old_key = registry.api_keys[hashes[0]] if hashes else None
        cents = registry.own_limits.get(self.tenant, OwnLimits()).spend_cents.get(self.replaced_id)
        reached = registry.reached_limits.get(f"{self.tenant}/{self.replaced_id}")
        AddKey.apply(self, registry, author)
        if old_key:
            registry.api_keys[self.key_hash] = replace(
                registry.api_keys[self.key_hash],
                project_id=old_key.project_id,
                expires_at=old_key.expires_at if old_key.expires_at > author.wall_time else 0.0,
                details=old_key.details and replace(old_key.details, suffix=""),
                replaced_ids=(*old_key.replaced_ids, self.replaced_id)[-_MAX_REPLACED_KEYS:],
            )
            registry.set_spend_limit(self.tenant, key_id, cents)
            registry.reached_limits[f"{self.tenant}/{key_id}"] = reached
            if hashes[0] in registry.revoked_keys:
                registry.set_successor(hashes[0], self.key_hash, author.wall_time)


class RevokeKey(BaseChange, frozen=True):
    required_scope = "tenants"
    key_id: Annotated[str, msgspec.Meta(pattern=rf"^[0-9a-f]{{{KEY_ID_LENGTH},64}}\Z")]

    def apply(self, registry: Registry, author: Author) -> None:
        registry.revoke_key(key_hash := self.find_key_hash(registry))
        registry.set_successor(key_hash, "")

    def find_key_hash(self, registry: Registry) -> str:
        # With a revoked match, the repeat of a command must not revoke another key with its ID.
        tables = registry.api_keys, registry.revoked_keys
        matches = [key_hash for table in tables for key_hash in table.list_names(self.key_id)]
        if len(matches) != 1:
            raise RegistryError(f"{len(matches)} keys have the ID {self.key_id}, expected 1")
        return matches[0]


class AddToken(BaseChange, frozen=True):
    required_scope = "homes"
    node_id: Name
    token_hash: SecretHash
    lifetime_s: Annotated[float, msgspec.Meta(gt=0, le=90 * 86_400)]
    metro: Name | None = None
    """The admin port replaces None with its own."""

    def apply(self, registry: Registry, author: Author) -> None:
        if not self.metro:
            raise RegistryError("an enrolment token needs a `metro`")
        registry.check_home(self.node_id)
        token = EnrolmentToken(self.node_id, self.metro, author.wall_time + self.lifetime_s)
        registry.tokens.add_value(self.token_hash, token)


class RevokeHome(BaseChange, frozen=True):
    required_scope = "homes"
    node_id: Name

    def apply(self, registry: Registry, author: Author) -> None:
        registry.revoke_home(self.node_id)


class DrainHome(BaseChange, frozen=True):
    required_scope = "homes"
    node_id: Name
    is_drained: bool

    def apply(self, registry: Registry, author: Author) -> None:
        registry.check_home(self.node_id)
        registry.drained_homes[self.node_id] = self.is_drained


class ReleaseHome(BaseChange, frozen=True):
    required_scope = "homes"
    node_id: Name

    def apply(self, registry: Registry, author: Author) -> None:
        registry.release_home(self.node_id)


class SetModel(BaseChange, frozen=True):
    name: ModelName
    model: Model
    claimed_names: tuple[ModelName, ...] = ()
    """The models that were served without a catalogue, and must stay served."""
    changed_fields: tuple[str, ...] | None = None
    """The fields to change, or None for all.

    The others apply only to a model that is not catalogued.
    """

    def apply(self, registry: Registry, author: Author) -> None:
        if unknown := set(self.changed_fields or ()).difference(Model.__struct_fields__):
            raise RegistryError(f"a model has no field {min(unknown)}")
        for name in self.claimed_names:
            registry.models.add_value(name, Model())
        model, current = self.model, registry.models.get(self.name)
        if self.changed_fields is not None and current and not current.is_removed:
            changed = {name: getattr(model, name) for name in self.changed_fields}
            try:
                model = replace(current, **changed)
            except ValueError as error:
                raise RegistryError(f"model {self.name}: {error}") from error
        registry.models[self.name] = model
        names = collections.Counter(
            each
            for name, entry in registry.models.items()
            if not entry.is_removed
            for each in (name, *entry.aliases)
        )
        if repeated := [each for each in (self.name, *model.aliases) if names[each] > 1]:
            raise RegistryError(f"{repeated[0]} is already a model's name or alias")


class SetRouting(BaseChange, frozen=True):
    """A compare-and-swap: the version of `routing` must follow the current one."""

    routing: Routing

    def apply(self, registry: Registry, author: Author) -> None:
        version = registry.routing.version if registry.routing else 0
        if self.routing != registry.routing and self.routing.version != version + 1:
            raise RegistryError("another command has changed the forwarding table")
        for tenant in self.routing.tenant_metros:
            if tenant in registry.deleted_tenants:
                raise RegistryError(f"tenant {tenant} was deleted")
        registry.routings[CURRENT] = self.routing


OperatorChange: TypeAlias = (
    CreateTenant
    | UpdateTenant
    | DeleteTenant
    | AddKey
    | ReplaceKey
    | RevokeKey
    | AddToken
    | RevokeHome
    | DrainHome
    | ReleaseHome
    | SetModel
    | SetRouting
)


def describe_change(change: BaseChange) -> dict[str, object]:
    """Return the fields for a log line, whose readers must not learn a model's canaries."""
    fields = msgspec.to_builtins(change)
    if isinstance(change, SetModel) and change.model.canaries:
        fields["model"]["canaries"] = len(change.model.canaries)
    return dict(fields)
