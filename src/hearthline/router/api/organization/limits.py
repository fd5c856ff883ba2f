"""The spend limits and rate limits that a tenant sets for itself."""

from typing import Any, Literal

from hearthline.archive.months import get_month
from hearthline.billing.buckets import get_project_scope
from hearthline.registry.account_changes import (
    UNLIMITED_RATE,
    Cents,
    NotFoundError,
    Rate,
    SetRateLimit,
    SetSpendLimit,
)
from hearthline.registry.state import OwnLimits, RateLimit
from hearthline.router.api.organization.calls import (
    AccountCall,
    Body,
    JsonObject,
    PageQuery,
    refuse_fields,
    render_page,
    select_ids,
)

_RATE_LIMIT_PREFIX = "rl-"


class SpendLimitBody(Body):
    currency: Literal["USD"]
    interval: Literal["month"]
    threshold_amount: Cents
    notification_channel: Any = None

    def __post_init__(self) -> None:
        refuse_fields(self, "Hearthline sends no email.", "notification_channel")


class _RateLimitBody(Body):
    max_requests_per_1_minute: Rate = 0
    max_tokens_per_1_minute: Rate = 0
    """0 is absent. A client can send neither that nor null."""


class _RateLimitQuery(PageQuery):
    before: str | None = None


def render_spend_limit(call: AccountCall, scope: str) -> JsonObject | None:
    if (cents := _get_limits(call).spend_cents.get(scope)) is None:
        return None
    month, registry = get_month(call.router.runtime.get_wall_time()), call.registry
    limit = registry.get_spend_limit(call.tenant, scope) or 0
    is_reached = registry.get_reached_cost(call.tenant, scope, month) >= limit
    enforcement = {"status": "enforcing" if is_reached else "inactive"}
    fields = {"currency": "USD", "interval": "month", "enforcement": enforcement}
    return fields | {"threshold_amount": cents}


async def retrieve_spend_limit(call: AccountCall) -> JsonObject:
    scope = "" if _is_for_tenant(call) else get_project_scope(call.project_id)
    if not (limit := render_spend_limit(call, scope)):
        raise NotFoundError("no spend limit is set")
    return limit | {"object": _name_spend_limit(call)}


async def update_spend_limit(call: AccountCall) -> JsonObject:
    await _set_spend_limit(call, call.parse_body(SpendLimitBody).threshold_amount)
    return await retrieve_spend_limit(call)


async def delete_spend_limit(call: AccountCall) -> JsonObject:
    # The removal of no limit is not appended, so that it uses no budget.
    await retrieve_spend_limit(call)
    await _set_spend_limit(call, None)
    return {"object": f"{_name_spend_limit(call)}.deleted", "deleted": True}


async def list_rate_limits(call: AccountCall) -> JsonObject:
    query, project_id = call.parse_query(_RateLimitQuery), call.project_id
    rendered = (
        _render_rate_limit(call, project_id, each) for each in call.router.catalogue.entries
    )
    limits_by_id = {each["id"]: each for each in rendered}
    limits = map(limits_by_id.__getitem__, select_ids(limits_by_id, query))
    return render_page((e for e in limits if not query.before or e["id"] < query.before), query)


async def update_rate_limit(call: AccountCall) -> JsonObject:
    project_id, model = call.project_id, call.item_id.removeprefix(_RATE_LIMIT_PREFIX)
    if model not in call.router.catalogue.entries:
        raise NotFoundError("the project has no rate limit with this ID")
    body = call.parse_body(_RateLimitBody)
    rates = body.max_requests_per_1_minute or None, body.max_tokens_per_1_minute or None
    await call.apply_changes(SetRateLimit(project_id, model, *rates))
    return _render_rate_limit(call, project_id, model)


def _render_rate_limit(call: AccountCall, project_id: str, model: str) -> JsonObject:
    """Render a project's rate limit. Each rate is the lower of the project's and the operator's."""
    own = _get_limits(call).rates.get(f"{project_id}/{model}", RateLimit())
    limits = own, call.registry.get_tenant(call.tenant).compute_rate_limit()
    return {
        "id": _RATE_LIMIT_PREFIX + model,
        "object": "project.rate_limit",
        "model": model,
        "max_requests_per_1_minute": min(e.requests_per_minute or UNLIMITED_RATE for e in limits),
        "max_tokens_per_1_minute": min(e.tokens_per_minute or UNLIMITED_RATE for e in limits),
    }


async def _set_spend_limit(call: AccountCall, cents: int | None) -> None:
    is_for_tenant = _is_for_tenant(call)
    project_id = "" if is_for_tenant else call.project_id
    await call.apply_changes(SetSpendLimit(project_id, cents, is_for_tenant=is_for_tenant))


def _get_limits(call: AccountCall) -> OwnLimits:
    return call.registry.own_limits.get(call.tenant, OwnLimits())


def _is_for_tenant(call: AccountCall) -> bool:
    return not call.request.path_parameter.startswith("proj_")


def _name_spend_limit(call: AccountCall) -> str:
    return "organization.spend_limit" if _is_for_tenant(call) else "project.spend_limit"
