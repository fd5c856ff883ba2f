"""A tenant's usage and costs, in buckets of time."""

import collections
from collections.abc import Callable
from typing import Annotated, Literal, TypeAlias

import msgspec

from hearthline.billing.buckets import MINUTE_S, Counts, Group, Tier, UsageQuery, add_rows
from hearthline.billing.prices import NANO_USD_PER_USD
from hearthline.protocol.validation import create_invalid_request_error
from hearthline.registry.account_changes import NotFoundError, format_project_id
from hearthline.registry.state import KEY_ID_LENGTH
from hearthline.router.api.organization.calls import AccountCall, JsonObject

_Time: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=10**10)]
_Names: TypeAlias = Annotated[list[str], msgspec.Meta(max_length=1000)]
_CommonGroup: TypeAlias = Literal[
    "project_id", "api_key_id", "user_id", "api_source", "completion_window"
]
_BUCKETS = {"1m": (1, 60, 1440), "1h": (60, 24, 168), "1d": (1440, 7, 31)}
"""The minutes of a bucket, and the default and the maximum of `limit`."""
_MAX_COST_DAYS = 180
_GROUP_FIELDS = {"project_id": "project_id", "api_key_id": "key_id"}
_GROUP_FIELDS |= dict.fromkeys(("model", "line_item", "model_family"), "model")
_GROUP_FIELDS |= dict.fromkeys(("batch", "service_tier"), "tier")
_LIST_NAMES = (
    *("group_by", "project_ids", "api_key_ids", "user_ids"),
    *("models", "line_items", "model_families"),
)


class _Query(msgspec.Struct, forbid_unknown_fields=True):
    start_time: _Time
    end_time: _Time | None = None
    limit: Annotated[int, msgspec.Meta(ge=1)] | None = None
    page: Annotated[str, msgspec.Meta(pattern=r"^page_[0-9]{1,9}\Z")] | None = None
    project_ids: _Names = []
    api_key_ids: _Names = []
    api_source: Literal["agents_api", "unlabeled"] = "unlabeled"


class _UsageQuery(_Query):
    bucket_width: Literal["1m", "1h", "1d"] = "1d"
    group_by: list[_CommonGroup | Literal["model", "batch", "service_tier"]] = []
    models: _Names = []
    user_ids: _Names = []
    batch: bool | None = None


class _CostQuery(_Query):
    bucket_width: Literal["1d"] = "1d"
    group_by: list[_CommonGroup | Literal["line_item", "model_family"]] = []
    line_items: _Names = []
    model_families: _Names = []


async def list_usage(call: AccountCall) -> JsonObject:
    query, filters = call.parse_query(_UsageQuery, _LIST_NAMES), dict[str, frozenset[str | int]]()
    if query.models:
        filters["model"] = frozenset(map(call.router.catalogue.resolve_alias, query.models))
    if query.batch is not None:
        filters["tier"] = frozenset([Tier.BATCH] if query.batch else [Tier.DEFAULT, Tier.FLEX])
    if query.user_ids:  # No usage belongs to a user.
        filters["tier"] = frozenset()

    def render_result(group: Group, counts: Counts) -> JsonObject:
        tier = group.tier or Tier.DEFAULT
        return {
            "object": "organization.usage.completions.result",
            "input_tokens": counts.prompt_tokens,
            "input_cached_tokens": counts.cached_tokens,
            "input_uncached_tokens": counts.prompt_tokens - counts.cached_tokens,
            "output_tokens": counts.completion_tokens,
            "num_model_requests": counts.requests,
            "model": group.model,
            "batch": tier is Tier.BATCH if "batch" in query.group_by else None,
            "service_tier": tier.name.lower() if "service_tier" in query.group_by else None,
        }

    return await _render_buckets(
        call, query, _BUCKETS[query.bucket_width][2], filters, render_result
    )


async def list_costs(call: AccountCall) -> JsonObject:
    """Return the tenant's costs. A line item and a model family are both a model's name."""
    query, filters = call.parse_query(_CostQuery, _LIST_NAMES), dict[str, frozenset[str | int]]()
    for names in filter(None, (query.line_items, query.model_families)):
        models = frozenset(map(call.router.catalogue.resolve_alias, names))
        filters["model"] = filters.get("model", models) & models

    def render_result(group: Group, counts: Counts) -> JsonObject:
        names = "line_item", "model_family"
        return {
            "object": "organization.costs.result",
            "amount": {"value": counts.cost_nano_usd / NANO_USD_PER_USD, "currency": "usd"},
            "cost_nano_usd": counts.cost_nano_usd,
        } | {name: group.model if name in query.group_by else None for name in names}

    return await _render_buckets(call, query, _MAX_COST_DAYS, filters, render_result)


async def _render_buckets(
    call: AccountCall,
    query: _UsageQuery | _CostQuery,
    max_limit: int,
    filters: dict[str, frozenset[str | int]],
    render_result: Callable[[Group, Counts], JsonObject],
) -> JsonObject:
    """Read the usage, and render one page of buckets.

    Buckets end at whole multiples of their width in UTC. The first and the last may be short.
    """
    width, default_limit, _ = _BUCKETS[query.bucket_width]
    if (limit := query.limit or default_limit) > max_limit:
        raise create_invalid_request_error(
            f"`limit` is {limit}, expected 1 to {max_limit}.", "limit"
        )
    if query.end_time is not None and query.end_time <= query.start_time:
        raise create_invalid_request_error("`end_time` must be after `start_time`.", "end_time")
    now_minute = int(call.router.runtime.get_wall_time() // MINUTE_S)
    last_end = now_minute - now_minute % width + width
    if query.end_time is not None:
        last_end = min(last_end, -(-query.end_time // MINUTE_S))
    start = max(query.start_time // MINUTE_S, int((query.page or "0").removeprefix("page_")))
    end = min(last_end, start - start % width + limit * width)
    results = collections.defaultdict[int, list[JsonObject]](list)
    fields = frozenset(filter(None, map(_GROUP_FIELDS.get, query.group_by)))
    usage_query = UsageQuery(start, end, width, fields, filters | _build_filters(call, query))
    for group, counts in (await _read_usage(call, usage_query, query)).items():
        project_id = group.project_id
        names = "api_source", "completion_window"
        results[group.minute].append(
            render_result(group, counts)
            | {
                "project_id": None
                if project_id is None
                else format_project_id(call.tenant, project_id)
            }
            | {"api_key_id": group.key_id, "user_id": None}
            | {name: "unlabeled" if name in query.group_by else None for name in names}
        )
    starts = [start, *range(start - start % width + width, end, width)] if start < end else []
    buckets = [
        {
            "object": "bucket",
            "start_time": MINUTE_S * each,
            "end_time": MINUTE_S * min(end, each - each % width + width),
            "results": results[each],
        }
        for each in starts
    ]
    next_page = f"page_{end}" if end < last_end else None
    return {"object": "page", "data": buckets, "has_more": bool(next_page), "next_page": next_page}


async def _read_usage(
    call: AccountCall, usage_query: UsageQuery, query: _UsageQuery | _CostQuery
) -> dict[Group, Counts]:
    router, sums = call.router, dict[Group, Counts]()
    call.charge_metro_calls()
    key = router.tenants.prove_key(call.admin_key)
    rows = await router.ingress.metering.read_usage(call.tenant, key, usage_query)
    for group, counts in sorted(rows.items(), key=lambda row: repr(row[0])):
        is_merged = group.tier is Tier.FLEX and "service_tier" not in query.group_by
        merged = msgspec.structs.replace(group, tier=Tier.DEFAULT) if is_merged else group
        add_rows(sums, [(merged, counts)])
    return sums


def _build_filters(call: AccountCall, query: _Query) -> dict[str, frozenset[str | int]]:
    """Return the query's filters, or raise `NotFoundError` for an ID that the tenant never had."""
    filters: dict[str, frozenset[str | int]] = {}
    if query.project_ids:
        filters["project_id"] = frozenset(map(call.resolve_project, query.project_ids))
    for key_id in query.api_key_ids:
        tables = (call.registry.api_keys, call.registry.revoked_keys) * (
            len(key_id) == KEY_ID_LENGTH
        )
        if all(t[name].tenant != call.tenant for t in tables for name in t.list_names(key_id)):
            raise NotFoundError("the organization has no API key with this ID")
    if query.api_key_ids:
        filters["key_id"] = frozenset(query.api_key_ids)
    if query.api_source != "unlabeled":
        filters["tier"] = frozenset()
    return filters
