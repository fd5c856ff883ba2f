"""The effects of a request that find it a GPU."""

import dataclasses
import math

from msgspec.structs import replace

from hearthline.protocol.messages import Priority
from hearthline.router import failures
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.reservations import Reservation
from hearthline.router.placement.search import Cancellable
from hearthline.router.requests import events
from hearthline.router.requests.blame import has_only_single_outages
from hearthline.router.requests.context import RequestContext, contain_errors
from hearthline.router.requests.first_grant import (
    explain_missing_offer,
    get_refusal_time,
    plan_early_grant,
    plan_first_grant,
)
from hearthline.router.requests.retries import RetryHistory, has_run


class SearchEffects:
    """Runs one search at a time, and keeps its offer until the grant."""

    __slots__ = ("_offer", "_search", "context", "max_overrun_ms")

    def __init__(self, context: RequestContext) -> None:
        self.context = context
        self._search: Cancellable | None = None
        self._offer: Reservation | None = None
        self.max_overrun_ms: int | None = None
        """`Grant.max_overrun_ms` of the first grant."""

    def build_demand(self) -> Demand:
        """Return the request's demand, with what the refusals of nodes have shown."""
        demand = self.context.permit.demand
        if not (retries := self.context.state.retries):
            return demand
        return dataclasses.replace(
            demand,
            min_context_tokens=retries.min_context_tokens,
            excluded_node_ids=retries.refusing_node_ids,
        )

    def start_search(self, effect: events.StartSearch, now: float) -> None:
        context = self.context
        if self._search:
            self._search.cancel()
        state = context.state
        is_queued = state.policy.is_flex and state.revision and not context.is_unloaded
        if is_queued and context.permit.should_unload_prompt:
            context.unload_prompt()
        is_commit_first = state.policy.is_keyed and state.may_grant_early is False
        context.permit.record_search_start(is_commit_first=is_commit_first)
        demand = context.permit.demand
        if context.state.retries:
            demand = self._build_retry_demand(context.state.retries, effect.has_waited, now)
        self._search = context.dependencies.placer.start_search(demand, self._handle_offer)

    def check_other_nodes(self, effect: events.CheckOtherNodes, now: float) -> None:
        blame = self.context.dependencies.blame
        if blame.has_other_node(self.build_demand(), must_be_usable=True):
            self.context.handle_event(events.OtherNodeSeen())

    def record_wait(self, now: float) -> None:
        """Update the tenant's share for a waiting move or a silent home. Call it on each tick."""
        context = self.context
        if self._search and context.state.retries and not context.state.policy.is_flex:
            demand = self.build_demand()
            if pool := context.dependencies.fleet.get_pool(demand.model):
                context.permit.record_wait(pool, demand.get_context_tokens(pool), now)
        else:
            context.permit.check_home(context.dependencies.fleet.nodes)

    def take_offer(self) -> Reservation:
        offer, self._offer = self._offer, None
        assert offer, "SendGrant without an offer"
        return offer

    def release_capacity(self) -> None:
        if self._search:
            self._search.cancel()
        if self._offer:
            self._offer.release()
        self._search = self._offer = None

    def _build_retry_demand(self, retries: RetryHistory, has_waited: bool, now: float) -> Demand:
        """Return the demand of a moved request, which excludes the nodes that it should avoid."""
        dependencies, state = self.context.dependencies, self.context.state
        demand, is_flex = self.build_demand(), state.policy.is_flex
        if has_waited and not retries.refusal:  # No timeout would end a wait for another node.
            demand = dataclasses.replace(demand, excluded_node_ids=())
        wall_offset_s = dependencies.runtime.get_wall_time() - now
        avoided_ids = dependencies.blame.list_avoided_nodes(
            demand, state.record, wall_offset_s, has_waited=has_waited
        )
        if avoided_ids or (demand.excluded_node_ids and not retries.refusal):
            is_brief = not demand.excluded_node_ids and has_only_single_outages(state.record)
            self.context.handle_event(events.SearchNarrowed(is_brief))
        return dataclasses.replace(
            demand,
            deadline_at=math.inf if has_run(state.record) else demand.deadline_at,
            started_at=demand.started_at if is_flex else now,
            priority=Priority.FLEX if is_flex else Priority.ACCEPTED,
            excluded_node_ids=demand.excluded_node_ids + avoided_ids,
            is_suspect=bool(retries.crash_count),
            crashes=retries.get_crash_history(),
        )

    def _record_deadline(self, demand: Demand) -> None:
        """Copy the deadline, which the search may have extended, into the uncommitted `Work`."""
        work, deadline_ms = (
            self.context.work,
            round(1000 * (demand.deadline_at - demand.started_at)) + demand.history_ms,
        )
        if deadline_ms != work.info.deadline_ms:
            self.context.work = replace(work, info=replace(work.info, deadline_ms=deadline_ms))

    @contain_errors
    def _handle_offer(self, offer: Reservation | None) -> None:
        """Turn the search's result into an `Offered` or a `Failed` event."""
        context = self.context
        dependencies, state, demand = context.dependencies, context.state, context.permit.demand
        now, self._search = dependencies.runtime.get_time(), None
        if offer and state.retries:
            node_id = offer.gpu.node.node_id
            if dependencies.blame.should_decline_offer(node_id, self.build_demand(), state.record):
                offer.release()
                self.start_search(events.StartSearch(has_waited=True), now)  # It excludes the node.
                return
        self._offer, is_first = offer, not state.revision
        context.permit.record_offer(offer, now)
        if not offer:
            failure = explain_missing_offer(demand, now) if is_first else failures.NO_CAPACITY
            context.handle_event(events.Failed(failure))
        elif is_first and (refusal := dependencies.readiness.find_refusal(now)):
            context.handle_event(events.Failed(refusal))
        else:
            send_by, offer.offered_at = math.inf, now
            if is_first:
                self._record_deadline(demand)
            if is_first and dependencies.placer.sheds_load:
                stall_s = dependencies.fleet.loop_lag.get_stall_s(now)
                send_by, self.max_overrun_ms = plan_first_grant(offer, demand, stall_s, now)
            node_id, journal_time_s = offer.gpu.node.node_id, dependencies.journal.state.time_s
            times = (-math.inf, -math.inf)
            if state.policy.is_keyed:
                times = plan_early_grant(offer, demand, now), get_refusal_time(demand)
            context.handle_event(events.Offered(node_id, send_by, journal_time_s, *times))
