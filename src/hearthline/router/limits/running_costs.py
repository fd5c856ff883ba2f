"""Keeps this router's running requests within their spend limits. See journal/spend-limits.md.

Admission cannot know an answer's length, nor whether its client will stay. So the owner reserves
further output while it is generated, and commits an unread answer only while few others are unread.
"""

import asyncio
import collections
import math
from typing import NamedTuple

from hearthline.billing.spend import Reservation, get_period
from hearthline.billing.usage import OutcomeSummary
from hearthline.journal.records import Record, Work
from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.limits.holder import MIN_RENEWAL_INTERVAL_S, LeaseHolder
from hearthline.router.limits.quotas import Quota, list_reserved_quotas, restore_charge
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.state import Phase
from hearthline.router.requests.table import RequestTable

_LOOKAHEAD_S = 2.0
"""A request holds the output of this much more time, by which every router has learned of it."""
_MAX_READER_GAP_S = 0.25
"""A client has left once its request has had no reader for this long."""


class _ExcessCost(NamedTuple):
    """What a running request holds beyond its reservation."""

    cost_nano_usd: int
    reservation: Reservation
    request: OwnedRequest


class RunningCosts:
    def __init__(
        self, dependencies: Dependencies, requests: RequestTable, holder: LeaseHolder
    ) -> None:
        self._runtime = dependencies.runtime
        self._requests = requests
        self._holder = holder
        self._excess_costs: dict[str, _ExcessCost] = {}
        """By request ID."""
        dependencies.usage_listeners.append(self._finish_request)
        dependencies.completion_checks.append(self._check_completion)

    async def repeat_reservations(self) -> None:
        """Keep each reservation ahead of its output, and stop the requests that have no more."""
        quotas: list[Quota] = []
        while True:
            await asyncio.sleep(MIN_RENEWAL_INTERVAL_S)
            self._excess_costs = self._list_excess_costs()
            by_quota = collections.defaultdict[Quota, list[_ExcessCost]](list)
            for excess in self._excess_costs.values():
                for quota in list_reserved_quotas(excess.reservation):
                    by_quota[quota].append(excess)
            for quota in dict.fromkeys([*quotas, *by_quota]):
                if holding := self._holder.open_spend_holding(quota):
                    costs = (each.cost_nano_usd for each in by_quota.get(quota, ()))
                    holding.set_excess_cost(sum(costs))
            quotas = list(by_quota)
            for quota, excess_costs in by_quota.items():
                self._stop_requests(quota, excess_costs)

    def _list_excess_costs(self) -> dict[str, _ExcessCost]:
        """Also open the holdings that `_check_completion` may need."""
        excess_costs = {}
        for request_id, request in self._requests.by_id.items():
            if reservation := request.state.record.reservation:
                if (cost := _predict_cost(request, _LOOKAHEAD_S) - reservation.cost_nano_usd) > 0:
                    excess_costs[request_id] = _ExcessCost(cost, reservation, request)
                if self._has_client_left(request):
                    for quota in list_reserved_quotas(reservation):
                        self._holder.open_spend_holding(quota)
        return excess_costs

    def _stop_requests(self, quota: Quota, excess_costs: list[_ExcessCost]) -> None:
        """Stop each request without which `quota` would still be used up, the cheapest first."""
        overdraft = self._holder.get_overdraft(quota)
        for excess in sorted(excess_costs, key=_sum_held_cost) if overdraft > 0 else ():
            request, reservation = excess.request, excess.reservation
            if overdraft < (held_cost := _sum_held_cost(excess)):
                return
            is_reserved = (
                _predict_cost(request, MIN_RENEWAL_INTERVAL_S) <= reservation.cost_nano_usd
            )
            if request.state.failure or (request.state.phase is Phase.RUNNING and not is_reserved):
                is_billed = request.state.policy.is_streamed
                overdraft -= held_cost - (_predict_cost(request, 0.0) if is_billed else 0)
                kind = quota.get_scope_kind(reservation.key_id)
                request.handle_event(events.Failed(failures.SPEND_LIMIT_STOPS[kind]))

    def _check_completion(self, request_id: str, completion: events.Completed) -> Failure | None:
        """Return the outcome of a request whose answer must not wait for a fetch."""
        request = self._requests.by_id[request_id]
        if not (
            (reservation := request.state.record.reservation) and self._has_client_left(request)
        ):
            return None
        token_count = completion.counts.completion_tokens
        cost = restore_charge(request.context.work).compute_cost(token_count)
        is_admitted = self._holder.admit_unread_cost(list_reserved_quotas(reservation), cost)
        return None if is_admitted else failures.TOO_MANY_UNREAD_ANSWERS

    def _has_client_left(self, request: OwnedRequest) -> bool:
        """False if the system may have broken its call, and for output that is billed unread."""
        state = request.state
        return (
            state.phase is Phase.RUNNING
            and not (request.readers.waiters or request.is_submitter_expected)
            and not (state.policy.is_background or request.info.is_turn)
            and not (state.is_adopted or state.record.attempt > 1)
            and self._runtime.get_time() > state.reader_seen_at + _MAX_READER_GAP_S
        )

    def _finish_request(self, work: Work, record: Record, summary: OutcomeSummary) -> None:
        """Replace the request's predicted excess with its final one, in the same report."""
        excess = self._excess_costs.pop(work.info.request_id, None)
        predicted_cost, cost = excess.cost_nano_usd if excess else 0, summary.compute_excess_cost()
        if record.reservation and (predicted_cost or cost):
            period = get_period(summary.total.finished_at)
            for quota in list_reserved_quotas(record.reservation):
                if holding := self._holder.open_spend_holding(quota):
                    holding.finish_excess_cost(predicted_cost, period, cost)


def _sum_held_cost(excess: _ExcessCost) -> int:
    return excess.reservation.cost_nano_usd + excess.cost_nano_usd


def _predict_cost(request: OwnedRequest, duration_s: float) -> int:
    """Return the request's cost after `duration_s` more of output, or 0 before any output."""
    work = request.context.work
    token_count = work.prompt.features.limit_tokens(math.ceil(request.predict_tokens(duration_s)))
    return restore_charge(work).compute_cost(token_count) if token_count else 0
