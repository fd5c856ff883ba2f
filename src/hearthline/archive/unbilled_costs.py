"""The costs that a metro's requests can still add under spend limits."""

import collections
from collections.abc import Iterable, Mapping
from typing import TypeAlias

from hearthline.billing.spend import (
    MetroCosts,
    OpenCost,
    Reservation,
    SpendChange,
    get_period,
    list_scopes,
)
from hearthline.billing.totals import HOUR_S

_MAX_PERIOD_AGE_S = 300.0
"""Exceeds the age of any period that a coordinator asks for."""

_Sums: TypeAlias = collections.defaultdict[str, dict[int, int]]


class UnbilledCosts:
    """Sums open costs from the log, and reservations from the journal, by TENANT/SCOPE.

    A request moves from its reservation to the log's costs in one step, so it counts once.
    """

    def __init__(self) -> None:
        self._open_costs: _Sums = collections.defaultdict(dict)
        """By `OpenCost.end_hour`."""
        self._recent_costs: _Sums = collections.defaultdict(dict)
        """The billed, open and reserved costs of recent requests, by period."""
        self._reserved_costs = collections.Counter[str]()
        self._reservations: dict[str, Reservation] = {}

    def get_costs(self, name: str, billed_cost: int, period: int) -> MetroCosts:
        # Release 0.9.0 logs no open costs, so a sum can lack its increase.
        open_cost = sum(max(0, each) for each in self._open_costs.get(name, {}).values())
        total = billed_cost + open_cost + self._reserved_costs[name]
        recent_costs = self._recent_costs.get(name, {})
        recent_cost = sum(cost for each, cost in recent_costs.items() if each >= period)
        return MetroCosts(billed_cost, total, total - recent_cost, open_cost)

    def add_open_cost(self, row: OpenCost) -> None:
        _add_cost(self._open_costs, row, row.end_hour, row.cost_nano_usd)

    def add_change(self, change: SpendChange) -> None:
        self.remove_reservations([change.request_id])
        self.add_open_cost(row := change.open_cost)
        cost = change.billed_nano_usd + row.cost_nano_usd - change.excess_nano_usd
        _add_cost(self._recent_costs, row, change.period, cost)
        _add_cost(self._recent_costs, row, change.excess_period, change.excess_nano_usd)

    def add_reservations(self, reservations: Mapping[str, Reservation]) -> list[str]:
        """Add the result of a scan of the journal. Return the earlier requests that it lacks."""
        for request_id, reservation in reservations.items():
            if request_id not in self._reservations:
                self._reservations[request_id] = reservation
                self._add_reserved_cost(reservation, reservation.cost_nano_usd)
        return [each for each in self._reservations if each not in reservations]

    def remove_reservations(self, request_ids: Iterable[str]) -> None:
        for request_id in request_ids:
            if reservation := self._reservations.pop(request_id, None):
                self._add_reserved_cost(reservation, -reservation.cost_nano_usd)

    def remove_expired_costs(self, wall_time: float) -> None:
        _remove_sums(self._open_costs, int(wall_time // HOUR_S))
        _remove_sums(self._recent_costs, get_period(wall_time - _MAX_PERIOD_AGE_S))
        self._reserved_costs = +self._reserved_costs

    def _add_reserved_cost(self, reservation: Reservation, cost: int) -> None:
        _add_cost(self._recent_costs, reservation, reservation.period, cost)
        for name in _list_names(reservation):
            self._reserved_costs[name] += cost


def _list_names(row: OpenCost | Reservation) -> list[str]:
    return [f"{row.tenant}/{scope}" for scope in list_scopes(row.key_id, row.project_id)]


def _add_cost(sums: _Sums, row: OpenCost | Reservation, key: int, cost: int) -> None:
    for name in _list_names(row) if cost else ():
        sums[name][key] = sums[name].get(key, 0) + cost


def _remove_sums(sums: _Sums, max_key: int) -> None:
    for name, costs in list(sums.items()):
        if min(costs) <= max_key:
            sums[name] = {key: cost for key, cost in costs.items() if key > max_key}
            if not sums[name]:
                del sums[name]
