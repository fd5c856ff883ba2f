"""Keeps this router's running requests within their spend limits. See journal/spend-limits.md.

Admission cannot know an answer's length, so the owner reserves further output while it is
generated. Reservations only refuse new requests. A stop depends on `KnownCosts` alone.
An answer without an open stream runs to its end, and the coordinator then admits or fails it.
A committed completion counts in full until it is billed or expires, so it can always be fetched.
"""

import asyncio
import collections
import heapq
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
_MAX_REPORTED_COUNT = 1000
"""The limit on the running requests in one report."""


class _ExcessCost(NamedTuple):
    """What a running request holds beyond its reservation."""

    cost_nano_usd: int
    reservation: Reservation
    request: OwnedRequest
    output_cost: int
    """The cost of the output so far, without the prompt, whose tokens are only estimated."""


class RunningCosts:
    def __init__(
        self, dependencies: Dependencies, requests: RequestTable, holder: LeaseHolder
    ) -> None:
        self._runtime = dependencies.runtime
        self._membership = dependencies.membership
        self._requests = requests
        self._holder = holder
        self._excess_costs: dict[str, _ExcessCost] = {}
        """By request ID."""
        dependencies.usage_listeners.append(self._finish_request)
        dependencies.outcome_checks.append(self._start_outcome_check)

    async def repeat_reservations(self) -> None:
        """Keep each reservation ahead of its output, and stop the requests that have no more."""
        quotas: list[Quota] = []
        while True:
            await asyncio.sleep(MIN_RENEWAL_INTERVAL_S / 2)
            self._allow_unread_completions()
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
            if not self._membership.is_session_certain:
                continue  # An adopter may have finished the requests, and billed them.
            for quota, excess_costs in by_quota.items():
                if self._holder.is_near_limit(quota):
                    self._report_outputs(quota, excess_costs)
            await asyncio.sleep(MIN_RENEWAL_INTERVAL_S / 2)  # For the replies.
            for quota, excess_costs in by_quota.items():
                self._stop_requests(quota, excess_costs)

    def _allow_unread_completions(self) -> None:
        """Commit the answers without a client, unless unread answers would block their tenant.

        The others are committed when a client returns, or else cancelled like a running request.
        """
        requests = self._requests.by_id.values()
        for request in [each for each in requests if each.state.phase is Phase.AWAITING_READER]:
            reservation = request.state.record.reservation
            quotas = list_reserved_quotas(reservation) if reservation else []
            has_room = all(map(self._holder.has_room_for_unread_answer, quotas))
            if request.readers.waiters or (has_room and not request.state.needs_recipient):
                request.handle_event(events.CompletionAllowed())

    def _list_excess_costs(self) -> dict[str, _ExcessCost]:
        excess_costs = {}
        for request_id, request in self._requests.by_id.items():
            if (reservation := request.state.record.reservation) and (
                cost := _predict_cost(request, _LOOKAHEAD_S) - reservation.cost_nano_usd
            ) > 0:
                rates, token_count = request.info.rates, _predict_tokens(request, 0.0)
                output_cost = rates.compute_cost(0, 0, token_count) if rates else 0
                excess_costs[request_id] = _ExcessCost(cost, reservation, request, output_cost)
        return excess_costs

    def _report_outputs(self, quota: Quota, excess_costs: list[_ExcessCost]) -> None:
        running = (each for each in excess_costs if _is_followed(each.request))
        largest = heapq.nlargest(_MAX_REPORTED_COUNT, running, key=_get_output_cost)
        costs = {each.reservation.reservation_id: each.output_cost for each in largest}
        self._holder.report_running_costs(quota, costs)

    def _stop_requests(self, quota: Quota, excess_costs: list[_ExcessCost]) -> None:
        """Stop each open stream without which the known costs reach `quota`.

        A stopped stream is billed, so no router's decision changes another's. Any other request
        would be free, and routers that decide at once could together stop all of them.
        """
        overdraft = self._holder.take_overdraft(quota)
        for excess in excess_costs if overdraft > 0 else ():
            request, reservation = excess.request, excess.reservation
            if (
                overdraft >= excess.output_cost
                and _is_followed(request)
                and _predict_cost(request, 0.0) > reservation.cost_nano_usd
            ):
                kind = quota.get_scope_kind(reservation.key_id)
                request.handle_event(events.Failed(failures.SPEND_LIMIT_STOPS[kind]))

    def _start_outcome_check(self, summary: OutcomeSummary) -> asyncio.Task[Failure | None] | None:
        """Near a limit, ask whether a completion that has outgrown its reservation must fail.

        One coordinator decides in order, so none fails because of another that is then free.
        """
        request_id = summary.total.request_id
        request = self._requests.by_id.get(request_id)
        reservation = request.state.record.reservation if request else None
        if not (request and reservation) or _has_open_stream(request):
            return None
        cost = restore_charge(request.context.work).compute_cost(summary.total.completion_tokens)
        if cost <= reservation.cost_nano_usd or not any(
            map(self._holder.is_near_limit, list_reserved_quotas(reservation))
        ):
            return None

        async def check_outcome() -> Failure | None:
            max_cost = summary.compute_max_cost()
            if not (
                quotas := await self._holder.admit_completion(request_id, reservation, max_cost)
            ):
                return None
            return failures.SPEND_LIMIT_STOPS[quotas[0].get_scope_kind(reservation.key_id)]

        return self._runtime.spawn_task(check_outcome())

    def _finish_request(self, work: Work, record: Record, summary: OutcomeSummary) -> None:
        """Replace the request's predicted excess with its final one, in the same report."""
        excess = self._excess_costs.pop(work.info.request_id, None)
        predicted_cost, cost = excess.cost_nano_usd if excess else 0, summary.compute_excess_cost()
        if record.reservation and (predicted_cost or cost):
            period = get_period(summary.total.finished_at)
            for quota in list_reserved_quotas(record.reservation):
                if holding := self._holder.open_spend_holding(quota):
                    holding.finish_excess_cost(predicted_cost, period, cost)
                    if excess and len(holding.finished_costs) < _MAX_REPORTED_COUNT:
                        known_cost = _compute_known_cost(excess.request, summary)
                        holding.finished_costs[record.reservation.reservation_id] = known_cost


def _get_output_cost(excess: _ExcessCost) -> int:
    return excess.output_cost


def _has_open_stream(request: OwnedRequest) -> bool:
    """Return whether output is relayed to a client now. None is before a validation."""
    return any(each.cursor.token_count for each in request.readers.streams)


def _is_followed(request: OwnedRequest) -> bool:
    """Return whether the output so far is billed, also if the request is stopped now."""
    state = request.state
    return state.phase is Phase.RUNNING and not state.failure and _has_open_stream(request)


def _compute_known_cost(request: OwnedRequest, summary: OutcomeSummary) -> int:
    """Return the cost of a finished request's output, or 0 if that can never be delivered."""
    token_count = summary.ordered_tokens
    if summary.is_completion or _has_open_stream(request):
        token_count = min(summary.total.completion_tokens, summary.max_tokens)
    return summary.rates.compute_cost(0, 0, token_count) if summary.rates else 0


def _predict_tokens(request: OwnedRequest, duration_s: float) -> int:
    features = request.context.work.prompt.features
    return features.limit_tokens(math.ceil(request.predict_tokens(duration_s)))


def _predict_cost(request: OwnedRequest, duration_s: float) -> int:
    """Return the request's cost after `duration_s` more of output, or 0 before any output."""
    token_count = _predict_tokens(request, duration_s)
    return restore_charge(request.context.work).compute_cost(token_count) if token_count else 0
