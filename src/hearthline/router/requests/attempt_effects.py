"""The effects of a request on its node: starting, adopting, relaying and stopping attempts."""

import math

from msgspec.structs import replace

from hearthline.journal.clock import MAX_STEP_S
from hearthline.journal.records import AttemptOutput
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S, Adopt, Grant, Priority
from hearthline.router.failures import ENGINE_CRASHED
from hearthline.router.placement.reservations import HOLD_S
from hearthline.router.requests import events
from hearthline.router.requests.abandoned_outputs import select_abandoned_outputs
from hearthline.router.requests.attempt import Attempt, Cancellation, wait_for_stop
from hearthline.router.requests.context import RequestContext, contain_errors
from hearthline.router.requests.events import LossCause
from hearthline.router.requests.readers import Readers
from hearthline.router.requests.search_effects import SearchEffects
from hearthline.router.requests.stalls import ProgressStatus

_REPLAY_TIMEOUT_S = UNCLAIMED_TIMEOUT_S + 2.0
"""The limit on a call's wait for a replay. A node that has been silent since has no output left."""
_UNCONFIRMED_PING_INTERVAL_S = 1.5
"""A node asks for the adoption of a finished attempt whose link stays silent before `Confirm`."""


class AttemptEffects:
    """Holds the current `Attempt`, and turns its end into an event."""

    __slots__ = (
        "_readers",
        "_searches",
        "abandoned_outputs",
        "context",
        "current",
        "dropped",
        "first_event",
        "replay_timeout_at",
    )

    def __init__(self, context: RequestContext, searches: SearchEffects, readers: Readers) -> None:
        self.context = context
        self.current: Attempt | None = None
        self.dropped: Attempt | None = None
        """The previous attempt, until the commit that allows its `Cancel`."""
        self.abandoned_outputs: tuple[AttemptOutput, ...] = ()
        self.first_event: tuple[float, float, float] | None = None
        """The first event's grant time, its arrival time, and the link's round-trip time."""
        self.replay_timeout_at = math.inf
        self._searches = searches
        self._readers = readers

    def send_grant(self, effect: events.SendGrant, now: float) -> None:
        """Start an `Attempt` on the search's offer, and send the prompt to its node."""
        context, offer = self.context, self._searches.take_offer()
        dependencies, state, prompt = context.dependencies, context.state, context.work.prompt
        node, is_flex = offer.gpu.node, state.policy.is_flex
        predicted_at = offer.predict_first_token(now) + offer.predict_cache_miss_s()
        get_time = dependencies.runtime.get_time
        attempt = self.current = Attempt(node, offer.handle, self, get_time, now, predicted_at)
        attempt.stall_detector.affects_reputation = not is_flex
        attempt.gpu_index = offer.gpu.index
        attempt.reused_tokens = offer.pull.cached_tokens if offer.pull else None
        attempt.is_grant_late = now - offer.offered_at > HOLD_S
        interval_ms, offset_ms = dependencies.flush_schedule.assign_stream(node, now)
        node.send_grant(
            Grant(
                offer.handle,
                context.work.info.request_id,
                state.record.attempt,
                prompt.body,
                state.policy.is_streamed,
                max_overrun_ms=self._searches.max_overrun_ms if effect.has_deadline else None,
                prompt_tokens=prompt.token_count,
                prefixes=tuple(prompt.prefixes) if is_flex else (),
                is_suspect=bool(state.retries and state.retries.crash_count),
                flush_interval_ms=interval_ms,
                flush_offset_ms=offset_ms,
                crashes=state.retries.get_crash_history() if state.retries else None,
            )
        )
        if effect.has_deadline:
            context.handle_event(events.GrantSent())
        if not node.is_open:
            attempt.handle_link_close("closed before the grant")

    def send_adopt(self, effect: events.SendAdopt, now: float) -> None:
        """Ask the record's node to replay its running attempt to this router."""
        dependencies, state = self.context.dependencies, self.context.state
        info, record, policy = self.context.work.info, state.record, state.policy
        self.replay_timeout_at = now + _REPLAY_TIMEOUT_S
        if not (node := dependencies.fleet.nodes.get(record.node_id or "")):
            self.context.handle_event(events.LinkMissing(dependencies.runtime.get_wall_time()))
            return
        handle, get_time = node.allocate_handle(), dependencies.runtime.get_time
        attempt = self.current = Attempt(node, handle, self, get_time, now, math.inf)
        attempt.may_have_been_streamed = policy.is_id_disclosed and policy.is_relayed
        assigned_s = record.assigned_journal_s
        if assigned_s is None and record.attempt == 1 and not policy.is_flex:
            assigned_s = info.created_journal_s
        if assigned_s is not None:
            age_s = dependencies.journal.state.time_s - assigned_s - MAX_STEP_S
            attempt.age_at_adoption_s = max(0.0, age_s)
        node.link.send(Adopt(handle, info.request_id, record.attempt, state.revision))

    def start_relay(self, effect: events.StartRelay, now: float) -> None:
        features = self.context.work.prompt.features
        if (attempt := self.current) and not features.is_prewarm:
            attempt.streams = self._readers.streams
            attempt.number = self.context.state.record.attempt
            attempt.has_schema = features.has_tools or features.has_response_format
            attempt.relay_events()

    def take_hedge(self, effect: events.TakeHedge, now: float) -> None:
        dependencies = self.context.dependencies
        has_other_node = len(dependencies.fleet.nodes) > 1
        if self.current and has_other_node and dependencies.hedge_budget.take_hedge():
            self.current.end(events.AttemptLost(LossCause.SLOW, "the first token was long overdue"))

    def drop_attempt(self, effect: events.DropAttempt, now: float) -> None:
        if attempt := self.current:
            attempt.end(None)
            if self.context.work.conversation_state:
                output = AttemptOutput(attempt.number, attempt.list_relayed_events())
                self.abandoned_outputs = select_abandoned_outputs((*self.abandoned_outputs, output))
        self.dropped, self.current = attempt, None

    def stop_attempt(self, effect: events.StopAttempt, now: float) -> None:
        """Send `Cancel` to the node, again on each new link, and report `AttemptStopped`."""
        context, dropped, self.dropped = self.context, self.dropped, None
        losses = context.state.record.abandoned_attempts
        is_unclaimed = losses and losses[-1].cause == LossCause.LINK_CLOSED
        unclaimed_s = now - dropped.ended_at if dropped and is_unclaimed else 0.0
        fleet, runtime = context.dependencies.fleet, context.dependencies.runtime
        target = context.work.info.request_id, effect.attempt, context.state.revision

        async def repeat_cancel() -> None:
            context.handle_event(await wait_for_stop(fleet, effect.node_id, *target, unclaimed_s))

        def handle_stop(stop: events.AttemptStopped) -> None:
            if stop.is_link_lost:
                runtime.spawn_task(repeat_cancel())
            else:
                context.handle_event(stop)

        if node := fleet.nodes.get(effect.node_id):
            Cancellation(node, *target, handle_stop)
        else:
            handle_stop(events.AttemptStopped(is_link_lost=True))

    def check_progress(self, now: float) -> bool:
        """Report a stalled or slow attempt. Return whether one runs and is neither."""
        if not (attempt := self.current):
            return False
        if attempt.ended_at < math.inf:
            if now > attempt.node.health.sampled_at + _UNCONFIRMED_PING_INTERVAL_S:
                attempt.node.send_ping(now)
            return False
        has_tools = self.context.work.prompt.features.has_tools
        status = attempt.stall_detector.check_progress(len(attempt.events), now, has_tools)
        if status is ProgressStatus.STALLED:
            attempt.end(events.AttemptLost(LossCause.STALLED, "the node sent no event in time"))
        elif status is ProgressStatus.SUSPECT:
            self.context.handle_event(events.FirstTokenOverdue(has_tools))
        return status is ProgressStatus.HEALTHY

    def release_capacity(self) -> None:
        """End the search and the attempt, without telling the attempt's node."""
        self._searches.release_capacity()
        if self.current:
            self.current.end(None)

    @contain_errors
    def handle_first_event(self, now: float) -> None:
        context, demand = self.context, self.context.permit.demand
        if (attempt := self.current) and not self.first_event:
            self.first_event = attempt.started_at, now, attempt.node.health.rtt_s
        is_measured = demand.is_interactive and demand.priority is Priority.NEW
        if is_measured and not context.state.record.was_restarted:
            context.dependencies.metrics.first_token.observe(now - demand.started_at)
            if now > demand.deadline_at:
                context.dependencies.metrics.late_first_tokens.inc()
                if attempt:
                    attempt.is_late = True

    @contain_errors
    def handle_attempt_end(
        self, attempt: Attempt, result: events.Completed | events.AttemptLost
    ) -> None:
        """Update the node's reputation with `result`, and pass `result` to the state machine."""
        context, blame = self.context, self.context.dependencies.blame
        if isinstance(result, events.AttemptLost):
            result = replace(
                result,
                was_relayed=attempt.was_relayed,
                wall_time=context.dependencies.runtime.get_wall_time(),
                token_count=result.token_count or attempt.token_count,
                has_large_output=attempt.has_large_output,
            )
            demand = self._searches.build_demand()
            result = blame.record_loss(result, attempt, context.work, demand, attempt.ended_at)
            if retries := context.state.retries:
                node_id = attempt.node.node_id
                blame.review_crashes(demand.tenant, retries, node_id, result, attempt.ended_at)
        else:
            refusing_ids = context.state.retries.blamed_node_ids if context.state.retries else ()
            blame.record_completion(attempt, context.work, result, refusing_ids)
        if context.state.policy.is_flex:
            context.dependencies.placer.record_flex_output(
                context.permit.demand, attempt.token_count
            )
        elif attempt.gpu_index is not None and isinstance(result, events.Completed):
            context.dependencies.placer.record_free_slot(attempt.node.gpus[attempt.gpu_index])
        context.handle_event(result)
        if context.state.failure is ENGINE_CRASHED and context.state.retries:
            blame.crash_causes.add_crashes(context.state.retries.crashes)
