"""Keeps this router's running requests within their spend limits. See journal/spend-limits.md.

Admission cannot know an answer's length, so the owner reserves further output while it is
generated. Reservations only refuse new requests. A request fails only if `KnownCosts` have reached
the limit without it: an open stream at once, and any other request before its output is billed.
A committed completion counts in full until it is billed or expires, so it can always be fetched.
"""

import asyncio
import collections
import heapq
import math
from operator import attrgetter
from typing import NamedTuple

from hearthline.billing.spend import Reservation, get_period
from hearthline.billing.usage import OutcomeSummary
from hearthline.journal.records import Record, Work
from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.limits.holder import MIN_RENEWAL_INTERVAL_S, LeaseHolder
from hearthline.router.limits.quotas import Quota, list_reserved_quotas, restore_charge
from hearthline.router.limits.spend_coordinator import UnreservedCost
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.state import Phase
from hearthline.router.requests.table import RequestTable

_LOOKAHEAD_S = 2.0
"""A request holds the output of this much more time, by which every router has learned of it."""
_MAX_REPORTED_COUNT = 1000
"""The limit on the running requests in one report."""
_MAX_ESTIMATED_BYTES = 256 << 10
"""The prompts whose tokens are estimated in one round, which takes up to 16 ms."""


class _ExcessCost(NamedTuple):
    """What a running request holds beyond its reservation. Near a limit, that can be 0."""

    cost_nano_usd: int
    reservation: Reservation
    request: OwnedRequest
    output_cost: int
    """The cost of the output that streams have got, which is billed however the request ends."""
    prompt_cost: int | None
    """A lower bound, or None until it is estimated."""

    @property
    def known_cost(self) -> int:
        return self.output_cost + (self.prompt_cost or 0)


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
        dependencies.stream_checks.append(self._check_stream)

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
        """Also list the requests near a limit, whose holdings then learn if that is overdrawn."""
        excess_costs, estimated_bytes = {}, 0
        statuses: dict[tuple[str, str, str], tuple[bool, bool]] = {}
        for request_id, request in self._requests.by_id.items():
            reservation, rates = request.state.record.reservation, request.info.rates
            if not (reservation and rates and _predict_tokens(request, 0.0)):
                continue
            if (
                names := (reservation.tenant, reservation.key_id, reservation.project_id)
            ) not in statuses:
                quotas = list_reserved_quotas(reservation)
                statuses[names] = (
                    any(map(self._holder.may_be_near_limit, quotas)),
                    any(map(self._holder.is_overdrawn, quotas)),
                )
            may_be_near_limit, is_overdrawn = statuses[names]
            cost = max(0, _predict_cost(request, _LOOKAHEAD_S) - reservation.cost_nano_usd)
            if not (cost or may_be_near_limit or is_overdrawn):
                continue
            earlier = self._excess_costs.get(request_id)
            prompt_cost = earlier.prompt_cost if earlier else None
            is_due = is_overdrawn and prompt_cost is None and request.relayed_token_count
            if is_due and estimated_bytes < _MAX_ESTIMATED_BYTES:
                estimated_bytes += len(request.context.work.prompt.body)
                prompt_cost = rates.compute_cost(*request.estimate_prompt_tokens(), 0)
            output_cost = rates.compute_cost(0, 0, request.relayed_token_count)
            excess = _ExcessCost(cost, reservation, request, output_cost, prompt_cost)
            excess_costs[request_id] = excess
        return excess_costs

    def _report_outputs(self, quota: Quota, excess_costs: list[_ExcessCost]) -> None:
        if not self._holder.is_overdrawn(quota):
            excess_costs = [each for each in excess_costs if each.cost_nano_usd]
        running = (each for each in excess_costs if each.known_cost)
        largest = heapq.nlargest(_MAX_REPORTED_COUNT, running, key=attrgetter("known_cost"))
        if excess_costs:
            costs = {each.reservation.reservation_id: each.known_cost for each in largest}
            self._holder.report_running_costs(quota, costs)

    def _stop_requests(self, quota: Quota, excess_costs: list[_ExcessCost]) -> None:
        """Stop each open stream without which the known costs reach `quota`.

        A stopped stream is billed, so no router's decision changes another's. Any other request
        would be free, and routers that decide at once could together stop all of them.
        """
        overdraft = self._holder.take_overdraft(quota)
        for excess in excess_costs if overdraft > 0 else ():
            request, reservation = excess.request, excess.reservation
            if overdraft >= excess.known_cost and _is_followed(request):
                kind = quota.get_scope_kind(reservation.key_id)
                request.handle_event(events.Failed(failures.SPEND_LIMIT_STOPS[kind]))

    def _start_outcome_check(self, summary: OutcomeSummary) -> asyncio.Task[Failure | None] | None:
        """Near a limit, ask whether an outcome that bills uncounted output must be a failure."""
        request = self._requests.by_id.get(summary.total.request_id)
        if not (request and self._needs_admission(request, summary.total.completion_tokens)):
            return None
        admission = self._admit_cost(request, summary.total.completion_tokens, summary)
        return self._runtime.spawn_task(admission)

    async def _check_stream(self, request_id: str) -> bool:
        """Return whether a new stream may get the output so far. Otherwise it gets the outcome."""
        request = self._requests.by_id[request_id]
        token_count = _predict_tokens(request, 0.0)
        if not (token_count and self._needs_admission(request, token_count)):
            return True
        if request.state.phase >= Phase.AWAITING_READER:
            return False  # The outcome's check decides.
        if failure := await self._admit_cost(request, token_count):
            request.handle_event(events.Failed(failure))
        return not failure

    def _needs_admission(self, request: OwnedRequest, token_count: int) -> bool:
        if not (reservation := request.state.record.reservation) or _has_open_stream(request):
            return False
        has_excess = _has_excess(request, reservation, token_count)
        is_in_doubt = self._holder.is_near_limit if has_excess else self._holder.is_overdrawn
        return any(map(is_in_doubt, list_reserved_quotas(reservation)))

    async def _admit_cost(
        self, request: OwnedRequest, token_count: int, summary: OutcomeSummary | None = None
    ) -> Failure | None:
        """One coordinator decides in order, so no request fails for another that is then free."""
        reservation, rates = request.state.record.reservation, request.info.rates
        if not (reservation and rates):
            return None
        cost = UnreservedCost(
            request.info.request_id,
            list_reserved_quotas(reservation),
            summary.compute_max_cost() if summary else rates.compute_cost(0, 0, token_count),
            reservation.reservation_id,
            _has_excess(request, reservation, token_count),
            is_running=not summary,
            is_unread=bool(summary and _is_unread(request, summary)),
        )
        quotas = await self._holder.admit_cost(reservation.tenant, cost)
        kinds = (each.get_scope_kind(reservation.key_id) for each in quotas)
        return next((failures.SPEND_LIMIT_STOPS[each] for each in kinds), None)

    def _finish_request(self, work: Work, record: Record, summary: OutcomeSummary) -> None:
        """Replace the request's predicted excess with its final one, in the same report."""
        excess = self._excess_costs.pop(work.info.request_id, None)
        predicted_cost, cost = excess.cost_nano_usd if excess else 0, summary.compute_excess_cost()
        if record.reservation and (excess or cost):
            period = get_period(summary.total.finished_at)
            for quota in list_reserved_quotas(record.reservation):
                if holding := self._holder.open_spend_holding(quota):
                    holding.finish_excess_cost(predicted_cost, period, cost)
                    is_reported = predicted_cost or self._holder.is_overdrawn(quota)
                    if excess and is_reported and len(holding.finished_costs) < _MAX_REPORTED_COUNT:
                        known_cost = _compute_known_cost(excess.request, summary)
                        holding.finished_costs[record.reservation.reservation_id] = known_cost


def _has_excess(request: OwnedRequest, reservation: Reservation, token_count: int) -> bool:
    return (
        restore_charge(request.context.work).compute_cost(token_count) > reservation.cost_nano_usd
    )


def _has_open_stream(request: OwnedRequest) -> bool:
    """Return whether output is relayed to a client now. None is before a validation."""
    return any(each.cursor.token_count for each in request.readers.streams)


def _is_followed(request: OwnedRequest) -> bool:
    """Return whether the output so far is billed, also if the request is stopped now."""
    state = request.state
    return state.phase is Phase.RUNNING and not state.failure and _has_open_stream(request)


def _is_unread(request: OwnedRequest, summary: OutcomeSummary) -> bool:
    """Return whether a delete could still make the rest of a completion free."""
    return not (request.readers.waiters or summary.ordered_tokens)


def _compute_known_cost(request: OwnedRequest, summary: OutcomeSummary) -> int:
    """Return the least that a finished request is billed."""
    total, token_count = summary.total, max(request.relayed_token_count, summary.ordered_tokens)
    if summary.is_completion and not _is_unread(request, summary):
        token_count = total.completion_tokens
    counts = total.prompt_tokens, total.cached_tokens, min(token_count, total.completion_tokens)
    return summary.rates.compute_cost(*counts) if summary.rates and token_count else 0


def _predict_tokens(request: OwnedRequest, duration_s: float) -> int:
    features = request.context.work.prompt.features
    return features.limit_tokens(math.ceil(request.predict_tokens(duration_s)))


def _predict_cost(request: OwnedRequest, duration_s: float) -> int:
    """Return the request's cost after `duration_s` more of output, or 0 before any output."""
    token_count = _predict_tokens(request, duration_s)
    return restore_charge(request.context.work).compute_cost(token_count) if token_count else 0
