"""The changes that a tenant signs with its admin key: projects, service accounts, keys and limits.

None names a tenant. Each applies to its author's, and none writes a limit of the operator.
"""

import abc
import hashlib
from typing import Annotated, ClassVar, TypeAlias, TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.billing.buckets import get_project_scope
from hearthline.config import SecretHash
from hearthline.protocol.engine_request import ModelName
from hearthline.registry.changes import Author, BaseChange
from hearthline.registry.state import (
    KEY_ID_LENGTH,
    ApiKey,
    ChangeBudget,
    KeyDetails,
    OwnLimits,
    Project,
    RateLimit,
    ReachedLimit,
    Registry,
    RegistryError,
    ServiceAccount,
)

# These are part of the log's format.
MAX_PROJECTS = 100
"""The limit on one tenant's projects, without the archived ones."""
MAX_SERVICE_ACCOUNTS = MAX_KEYS = 1000
"""The limits for one tenant."""
MAX_FLEET_KEYS = 900_000
"""The number of valid keys beyond which only the operator can add one."""
MAX_CHANGE_BURST = 500
CHANGES_PER_DAY = 50
UNLIMITED_RATE = 10**12
"""A rate per minute that stands for no limit, which the API cannot express otherwise."""
DEFAULT_PROJECT = Project("Default project")

Label: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\S", max_length=256)]
Cents: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=10**11)]
Lifetime: TypeAlias = Annotated[int, msgspec.Meta(ge=1, le=10**9)]
Rate: TypeAlias = Annotated[int, msgspec.Meta(ge=1, le=UNLIMITED_RATE)]
_Id: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^\w{0,40}\Z")]
_T = TypeVar("_T")


class NotFoundError(RegistryError):
    """The tenant has no object with this ID."""


class ChangeBudgetError(RegistryError):
    """The tenant has made too many changes."""


def format_project_id(tenant: str, project_id: str) -> str:
    """Return the API's ID of a project. The default project's is empty in all stored data."""
    return project_id or f"proj_{hashlib.sha256(tenant.encode()).hexdigest()[:24]}"


def get_project(registry: Registry, tenant: str, project_id: str) -> Project:
    default = None if project_id else DEFAULT_PROJECT
    return _require(registry.projects.get(f"{tenant}/{project_id}", default), "project")


def get_service_account(
    registry: Registry, tenant: str, project_id: str, account_id: str
) -> ServiceAccount:
    account = registry.service_accounts.get(f"{tenant}/{project_id}/{account_id}")
    return _require(account, "service account")


def list_project_keys(registry: Registry, tenant: str, project_id: str) -> dict[str, ApiKey]:
    """Return the keys by hash. They include the expired ones, and no admin key."""
    keys = ((each, registry.api_keys[each]) for each in registry.list_key_hashes(tenant))
    return {name: key for name, key in keys if key.project_id == project_id and not key.is_admin}


def get_key_hash(registry: Registry, tenant: str, project_id: str, key_id: str) -> str:
    is_indexed = (index_name := f"{tenant}/{key_id}") in registry.tenant_keys
    for key_hash in registry.list_indexed_hashes(index_name) if is_indexed else ():
        key = registry.api_keys[key_hash]
        if key.project_id == project_id and not key.is_admin:
            return key_hash
    raise NotFoundError("the project has no API key with this ID")


class _AccountChange(BaseChange, frozen=True, omit_defaults=True):
    required_scope = "account"
    is_removal: ClassVar[bool] = False
    """A removal uses no budget, so that a leaked key can always be revoked."""
    project_id: _Id

    def apply(self, registry: Registry, author: Author) -> None:
        if not self.is_removal:
            _take_budget(registry, author)
        self.change_account(registry, author.tenant, author.wall_time)

    @abc.abstractmethod
    def change_account(self, registry: Registry, tenant: str, now: float) -> None: ...

    def get_active_project(self, registry: Registry, tenant: str) -> Project:
        if (project := get_project(registry, tenant, self.project_id)).archived_at:
            raise RegistryError("the project is archived")
        return project


class CreateProject(_AccountChange, frozen=True):
    name: Label

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        projects = registry.projects
        if not self.project_id or f"{tenant}/{self.project_id}" in projects:
            raise RegistryError("the project exists")
        names = projects.list_names(f"{tenant}/proj_")
        _check_count(sum(not projects[n].archived_at for n in names), MAX_PROJECTS, "projects")
        projects[f"{tenant}/{self.project_id}"] = Project(self.name, now)


class RenameProject(_AccountChange, frozen=True):
    name: Label

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        project = replace(self.get_active_project(registry, tenant), name=self.name)
        registry.projects[f"{tenant}/{self.project_id}"] = project


class ArchiveProject(_AccountChange, frozen=True):
    is_removal = True

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        if not self.project_id:
            raise RegistryError("the default project cannot be archived")
        project, name = get_project(registry, tenant, self.project_id), self.project_id
        registry.projects[f"{tenant}/{name}"] = replace(
            project, archived_at=project.archived_at or now
        )
        for key_hash in list_project_keys(registry, tenant, name):
            registry.revoke_key(key_hash)
        registry.service_accounts.delete_values(f"{tenant}/{name}/")
        registry.set_spend_limit(tenant, name, None)
        limits = registry.own_limits.get(tenant, OwnLimits())
        rates = {key: each for key, each in limits.rates.items() if not key.startswith(f"{name}/")}
        registry.set_own_limits(tenant, replace(limits, rates=rates))


class SetServiceAccount(_AccountChange, frozen=True):
    account_id: _Id
    name: Label
    is_new: bool = False

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        self.get_active_project(registry, tenant)
        if self.is_new:
            count = len(registry.service_accounts.list_names(f"{tenant}/"))
            _check_count(count, MAX_SERVICE_ACCOUNTS, "service accounts")
        else:
            now = get_service_account(registry, tenant, self.project_id, self.account_id).created_at
        name = f"{tenant}/{self.project_id}/{self.account_id}"
        registry.service_accounts[name] = ServiceAccount(self.name, now)


class DeleteServiceAccount(_AccountChange, frozen=True):
    is_removal = True
    account_id: _Id

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        get_service_account(registry, tenant, self.project_id, self.account_id)
        registry.service_accounts[f"{tenant}/{self.project_id}/{self.account_id}"] = None
        for key_hash, key in list_project_keys(registry, tenant, self.project_id).items():
            if key.details and key.details.account_id == self.account_id:
                registry.revoke_key(key_hash)


class CreateKey(_AccountChange, frozen=True):
    account_id: _Id
    name: Label
    key_hash: SecretHash
    public_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    suffix: Annotated[str, msgspec.Meta(max_length=4)]
    lifetime_s: Lifetime | None = None
    spend_limit_cents: Cents | None = None

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        get_service_account(registry, tenant, self.project_id, self.account_id)
        key_id = self.key_hash[:KEY_ID_LENGTH]
        if registry.api_keys.list_names(key_id) or registry.revoked_keys.list_names(key_id):
            raise RegistryError(f"a key with the ID {key_id} exists or was revoked")
        key_count = len(registry.tenant_keys.list_names(f"{tenant}/", limit=MAX_KEYS))
        _check_count(key_count, MAX_KEYS, "API keys")
        if len(registry.api_keys) >= MAX_FLEET_KEYS:
            raise RegistryError("the fleet has its limit of API keys; ask the operator for one")
        expires_at = now + self.lifetime_s if self.lifetime_s else 0.0
        details = KeyDetails(self.name, self.account_id, self.suffix)
        key = ApiKey(tenant, now, self.public_key, self.project_id, expires_at, details=details)
        registry.add_key(self.key_hash, key)
        registry.set_spend_limit(tenant, key_id, self.spend_limit_cents)


class SetKeyLifetime(_AccountChange, frozen=True):
    key_id: _Id
    lifetime_s: Lifetime

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        key_hash = get_key_hash(registry, tenant, self.project_id, self.key_id)
        if 0 < (key := registry.api_keys[key_hash]).expires_at <= now:
            raise RegistryError("the API key has expired")
        registry.api_keys[key_hash] = replace(key, expires_at=now + self.lifetime_s)


class DeleteKey(_AccountChange, frozen=True):
    is_removal = True
    key_id: _Id

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        registry.revoke_key(get_key_hash(registry, tenant, self.project_id, self.key_id))


class SetSpendLimit(_AccountChange, frozen=True):
    cents: Cents | None
    """None removes the limit."""
    key_id: _Id = ""
    is_for_tenant: bool = False
    """Whether the limit is the tenant's.

    Otherwise it is the key's, or without `key_id` the project's.
    """

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        self.get_active_project(registry, tenant)
        if self.key_id:
            get_key_hash(registry, tenant, self.project_id, self.key_id)
        scope = self.key_id or get_project_scope(self.project_id)
        registry.set_spend_limit(tenant, "" if self.is_for_tenant else scope, self.cents)


class SetRateLimit(_AccountChange, frozen=True):
    """Sets a project's rate limit for one model. None keeps a rate."""

    model: ModelName
    requests_per_minute: Rate | None = None
    tokens_per_minute: Rate | None = None

    def change_account(self, registry: Registry, tenant: str, now: float) -> None:
        self.get_active_project(registry, tenant)
        _require(registry.models.get(self.model), "model")
        limits, name = (
            registry.own_limits.get(tenant, OwnLimits()),
            f"{self.project_id}/{self.model}",
        )
        rates, ceiling = dict(limits.rates), registry.get_tenant(tenant).compute_rate_limit()
        limit = rates.pop(name, RateLimit())
        for field in RateLimit.__struct_fields__:
            if rate := getattr(self, field):
                rate %= UNLIMITED_RATE
                if 0 < (maximum := getattr(ceiling, field)) < rate:
                    raise RegistryError(
                        f"{field.replace('_', ' ')} is {rate}, above the organization's {maximum}"
                    )
                limit = replace(limit, **{field: rate})
        if limit != RateLimit():
            rates[name] = limit
        registry.set_own_limits(tenant, replace(limits, rates=rates))


class RecordReachedLimits(BaseChange, frozen=True):
    """A router's hint. It sets no limit, and the first lease of a quota overrides it."""

    required_scope = "router"
    month: int
    billed_costs: dict[str, Annotated[int, msgspec.Meta(ge=0)]]
    """The costs in nano-USD, by TENANT/SCOPE. One below its limit includes reservations."""

    def apply(self, registry: Registry, author: Author) -> None:
        for name, cost in self.billed_costs.items():
            tenant, separator, scope = name.partition("/")
            if separator and registry.get_spend_limit(tenant, scope) is not None:
                registry.reached_limits[name] = ReachedLimit(self.month, cost) if cost else None


AccountChange: TypeAlias = (
    CreateProject
    | RenameProject
    | ArchiveProject
    | SetServiceAccount
    | DeleteServiceAccount
    | CreateKey
    | SetKeyLifetime
    | DeleteKey
    | SetSpendLimit
    | SetRateLimit
)


def _take_budget(registry: Registry, author: Author) -> None:
    """Charge a change to the tenant's token bucket, which runs on the time of the log's entries."""
    budget = registry.change_budgets.get(author.tenant, ChangeBudget())
    now = max(author.wall_time, budget.updated_at)
    count = max(0.0, budget.used_count - CHANGES_PER_DAY * (now - budget.updated_at) / 86_400)
    if count + 1 > MAX_CHANGE_BURST:
        raise ChangeBudgetError(
            f"the organization has made {MAX_CHANGE_BURST} changes, and regains {CHANGES_PER_DAY} "
            "a day; it can still delete keys and service accounts, and archive projects"
        )
    registry.change_budgets[author.tenant] = ChangeBudget(count + 1, now)


def _check_count(count: int, limit: int, kind: str) -> None:
    if count >= limit:
        raise RegistryError(f"the organization has its limit of {limit} {kind}")


def _require(value: _T | None, kind: str) -> _T:
    if value is None:
        raise NotFoundError(f"the organization has no {kind} with this ID")
    return value
