"""What a request holds of its spend limits, from its admission until its bill can no longer rise.

It first holds a `Reservation`, which grows with a long output. Its outcome replaces that with
billed costs and an open cost, which a later delivery can still add. See journal/spend-limits.md.
"""

import collections
from collections.abc import Iterable

import msgspec

from hearthline.billing.buckets import get_project_scope

PERIOD_S = 5


class Reservation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    tenant: str
    key_id: str
    project_id: str
    period: int
    """`get_period` of the holder's clock at the admission."""
    cost_nano_usd: int
    holder_metro: str
    holder_address: str
    reservation_id: int


class OpenCost(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A change of the cost that deliveries can still add to bills. It can be negative."""

    tenant: str
    key_id: str
    project_id: str
    end_hour: int
    """The hour since the epoch from which no delivery can be billed."""
    cost_nano_usd: int


class SpendChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What one log entry changes for a request that had a `Reservation`."""

    request_id: str
    period: int
    billed_nano_usd: int
    open_cost: OpenCost
    excess_nano_usd: int = 0
    """The part of both costs that belongs to `excess_period` instead of `period`."""
    excess_period: int = 0


class MetroCosts(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One metro's costs under one spend limit, in nano-USD."""

    billed: int = 0
    """The costs of the month's usage records."""
    total: int = 0
    """`billed`, the open costs, and the reservations of unfinished requests."""
    settled: int = 0
    """`total` without the requests that were reserved in or after the period that was asked for."""
    open_cost: int = 0
    """The part of `total` that deliveries of committed outcomes can still add."""


def get_period(wall_time: float) -> int:
    return int(wall_time // PERIOD_S)


def sum_costs(costs: Iterable[MetroCosts]) -> MetroCosts:
    return MetroCosts(*map(sum, zip(*map(msgspec.structs.astuple, costs), strict=True)))


def sum_open_costs(rows: Iterable[OpenCost]) -> list[OpenCost]:
    sums = collections.Counter[tuple[str, str, str, int]]()
    for row in rows:
        sums[row.tenant, row.key_id, row.project_id, row.end_hour] += row.cost_nano_usd
    return [OpenCost(*key, cost) for key, cost in sums.items() if cost]


def list_scopes(key_id: str, project_id: str) -> list[str]:
    """Return the scopes of the spend limits that can apply to a request, the tenant's first."""
    return list(dict.fromkeys(("", get_project_scope(project_id), key_id)))
