"""Which limits apply to a request, and how much of each it uses."""

import enum
import functools
from collections.abc import Iterator

import msgspec

from hearthline.billing.prices import Rates
from hearthline.billing.spend import Reservation, list_scopes
from hearthline.journal.records import Work
from hearthline.registry.state import RateLimit
from hearthline.router.admission.tenants import RegistryCopy, Tenants
from hearthline.router.rendezvous import rank_by_hash

_NO_RATE_LIMIT = RateLimit()


class Unit(enum.IntEnum):
    REQUESTS_PER_S = 0
    REQUESTS_PER_MINUTE = 1
    TOKENS_PER_MINUTE = 2
    NANO_USD_PER_MONTH = 3

    @property
    def is_requests(self) -> bool:
        return self <= Unit.REQUESTS_PER_MINUTE


class Quota(msgspec.Struct, frozen=True, array_like=True, gc=False):
    tenant: str
    unit: Unit
    scope: str = ""
    """A name in `OwnLimits`, or empty for the whole tenant."""

    def get_scope_kind(self, key_id: str) -> str:
        """Return whose spend limit this is, for a request of `key_id`."""
        if not self.scope:
            return "organization"
        return "api_key" if self.scope == key_id else "project"


class Charge(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the limits need to know of a request. It has no text."""

    tenant: str
    project_id: str
    key_id: str
    model: str
    prompt_tokens: int
    rates: Rates | None
    is_flex: bool
    is_batch: bool
    max_prompt_tokens: int = 0
    """Release 0.9.0 does not send it."""

    def compute_amount(self, unit: Unit, output_tokens: int) -> int:
        """Return what the request reserves of a rate limit."""
        return 1 if unit.is_requests else self.prompt_tokens + output_tokens

    def compute_cost(self, output_tokens: int, *, is_bound: bool = False) -> int:
        """With `is_bound`, the prompt counts as the most that a tokenizer would find."""
        prompt_tokens = max(self.prompt_tokens, self.max_prompt_tokens * is_bound)
        return self.rates.compute_cost(prompt_tokens, 0, output_tokens) if self.rates else 0


def restore_charge(work: Work) -> Charge:
    info = work.info
    names = info.tenant, info.project_id, info.key_id, info.model
    return Charge(*names, work.prompt.token_count, info.rates, info.is_flex, bool(info.batch_id))


def list_reserved_quotas(request: Reservation) -> list[Quota]:
    scopes = list_scopes(request.key_id, request.project_id)
    return [Quota(request.tenant, Unit.NANO_USD_PER_MONTH, each) for each in scopes]


@functools.lru_cache(maxsize=1 << 16)
def select_coordinator(tenant: str, metros: tuple[str, ...]) -> str:
    """Return one of `metros`, by rendezvous hashing."""
    return rank_by_hash(tenant, metros)[0]


class Quotas:
    def __init__(self, tenants: Tenants, registry: RegistryCopy) -> None:
        self._tenants = tenants
        self._registry = registry

    def is_limited(self, tenant: str) -> bool:
        registry = self._registry.current
        settings = registry.tenants.get(tenant)
        return bool(
            (settings and (settings.tokens_per_minute or settings.spend_limit_cents))
            or registry.own_limits.get(tenant)
            or self._tenants.get_rate_limit(tenant)
        )

    def get_limit(self, quota: Quota) -> float | None:
        registry, tenant = self._registry.current, quota.tenant
        if quota.unit is Unit.REQUESTS_PER_S:
            return self._tenants.get_rate_limit(tenant) or None
        if quota.unit is Unit.NANO_USD_PER_MONTH:
            return registry.get_spend_limit(tenant, quota.scope)
        if not quota.scope:
            settings = registry.tenants.get(tenant)
            return (settings.tokens_per_minute or None) if settings else None
        limits = registry.own_limits.get(tenant)
        limit = limits.rates.get(quota.scope, _NO_RATE_LIMIT) if limits else _NO_RATE_LIMIT
        return (
            limit.requests_per_minute if quota.unit.is_requests else limit.tokens_per_minute
        ) or None

    def get_reached_cost(self, quota: Quota, month: int) -> int:
        return self._registry.current.get_reached_cost(quota.tenant, quota.scope, month)

    def list_cost_names(self, quota: Quota) -> list[str]:
        """Return the TENANT/SCOPE of each cost that counts against a spend limit, its own first."""
        registry, name = self._registry.current, f"{quota.tenant}/{quota.scope}"
        key_hashes = registry.list_indexed_hashes(name) if name in registry.tenant_keys else []
        key_ids = (key_id for each in key_hashes for key_id in registry.api_keys[each].replaced_ids)
        return [name, *(f"{quota.tenant}/{each}" for each in key_ids)]

    def list_limits(self, charge: Charge) -> list[tuple[Quota, float]]:
        """Spend limits come first, because their refusal is final."""
        limits = ((each, self.get_limit(each)) for each in _iterate_quotas(charge))
        return [(quota, limit) for quota, limit in limits if limit is not None]

    def list_spend_quotas(self, tenant: str) -> list[Quota]:
        limits = self._registry.current.own_limits.get(tenant)
        scopes = dict.fromkeys(["", *(limits.spend_cents if limits else ())])
        return [Quota(tenant, Unit.NANO_USD_PER_MONTH, each) for each in scopes]


def _iterate_quotas(charge: Charge) -> Iterator[Quota]:
    tenant = charge.tenant
    if charge.rates and not charge.rates.is_free:
        for scope in list_scopes(charge.key_id, charge.project_id):
            yield Quota(tenant, Unit.NANO_USD_PER_MONTH, scope)
    if not charge.is_batch:  # Otherwise a batch would use up the rates of its tenant's chats.
        yield Quota(tenant, Unit.REQUESTS_PER_S)
        yield Quota(tenant, Unit.TOKENS_PER_MINUTE)
        for unit in (Unit.REQUESTS_PER_MINUTE, Unit.TOKENS_PER_MINUTE):
            yield Quota(tenant, unit, f"{charge.project_id}/{charge.model}")
