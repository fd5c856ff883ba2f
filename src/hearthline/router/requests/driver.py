"""Connects a request's state machine to the search, the node's link, the journal and the readers.

Their callbacks feed the events, so the common path needs no task.
"""

import asyncio
import dataclasses
import functools
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Concatenate, ParamSpec, TypeVar

from msgspec.structs import replace

from hearthline.billing.usage import UsageRecord
from hearthline.journal.clock import MAX_STEP_S
from hearthline.journal.records import AttemptOutput, Mode, Outcome, Work
from hearthline.journal.requests import OwnershipLostError, VersionedRecord
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import Adopt, Confirm, Grant, Priority
from hearthline.router import failures
from hearthline.router.admission.tickets import Ticket
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.reservations import HOLD_S, Reservation
from hearthline.router.placement.search import Cancellable
from hearthline.router.requests import events
from hearthline.router.requests.abandoned_outputs import select_abandoned_outputs, set_claim_size
from hearthline.router.requests.attempt import Attempt, Cancellation
from hearthline.router.requests.cancels import wait_for_stop
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.first_grant import (
    explain_missing_offer,
    get_refusal_time,
    plan_first_grant,
)
from hearthline.router.requests.interfaces import Cursor, PartialOutput
from hearthline.router.requests.outcomes import (
    Progress,
    measure_first_token,
    settle_request,
    was_refused,
)
from hearthline.router.requests.readers import Readers, Stream, find_cursor_conflict
from hearthline.router.requests.retries import has_run
from hearthline.router.requests.stalls import ProgressStatus
from hearthline.router.requests.state import LINK_CLOSED, Phase, RequestState
from hearthline.router.requests.writer import Write
from hearthline.store.interface import BATCH_DELAY_S, MAX_BATCH_DELAY_FACTOR, Result

_ADOPTION_LINK_TIMEOUT_S = 2.0
"""A router that has just started or woken may claim a request before its home redials."""
_REPLAY_TIMEOUT_S = 5.0
"""A node sends no replay of an attempt without output, so a call cannot wait for one for ever."""
_REPLAY_POLL_INTERVAL_S = 0.02
_CREATION_TIMEOUT_S = 1.5
"""From a request's arrival. The next tick refuses it, since its write may need two timeouts."""
_AVOIDANCE_INTERVAL_S = 10.0
"""A search that avoids nodes starts again after this time, since the others may stay full."""
_MAX_DEFERRED_CONFIRM_BYTES = 64 << 10
_STREAMING_TICK_INTERVAL_S = 1.0
"""Each timeout of a running attempt that has relayed an event is at least ten times as long."""

_T = TypeVar("_T")
_P = ParamSpec("_P")
_logger = logging.getLogger(__name__)


def _contain_errors(
    method: Callable[Concatenate["OwnedRequest", _P], None],
) -> Callable[Concatenate["OwnedRequest", _P], None]:
    """An exception in `method` fails its request, and not the link or the loop that called it."""

    @functools.wraps(method)
    def call_method(request: "OwnedRequest", /, *args: _P.args, **kwargs: _P.kwargs) -> None:
        try:
            method(request, *args, **kwargs)
        except Exception:
            request.handle_exception()

    return call_method


class OwnedRequest:
    """It is listed in `table` until its state is `DONE`."""

    def __init__(
        self,
        dependencies: Dependencies,
        table: dict[str, "OwnedRequest"],
        work: Work,
        state: RequestState,
        ticket: Ticket,
        body_hash: bytes = b"",
        conditions: Sequence[tuple[bytes, int]] = (),
        canonical_hash: bytes = b"",
    ) -> None:
        self.info = work.info
        self.state = state
        self.readers = Readers()
        self.answer: asyncio.Future[Failure | None] = asyncio.get_running_loop().create_future()
        """The submitter's refusal, or None for the acknowledgement."""
        self.is_submitter_expected = False
        """The submitter has the acknowledgement of a foreground request, and is not reading yet."""
        self.tick_at = 0.0
        """Until then, `handle_tick` has nothing urgent to do."""
        self._dependencies = dependencies
        self._table = table
        self._work = work
        self._work_bytes = 0
        self._was_claimed = bool(state.revision)
        self._ticket = ticket
        self._body_hash, self._canonical_hash = body_hash, canonical_hash
        self._conditions = conditions
        self._bucket_read: asyncio.Future[Result] | None = None
        self._pending_events: list[events.RequestEvent] = []
        self._search: Cancellable | None = None
        self._search_restart_at = math.inf
        self._offer: Reservation | None = None
        self._max_overrun_ms: int | None = None
        self._grant_timer: asyncio.TimerHandle | None = None
        self._attempt: Attempt | None = None
        self._dropped_attempt: Attempt | None = None
        """Until the commit that allows its `Cancel`."""
        self._abandoned_outputs: tuple[AttemptOutput, ...] = ()
        self._adoption_timeout_at = math.inf
        self._replay_timeout_at = math.inf
        self._write: Write[Any] | None = None
        self._has_write = False
        self._progress = Progress()
        self._outcome: Outcome | None = None
        self._usage: UsageRecord | None = None
        self._first_event: tuple[float, float, float] | None = None
        """The times of its attempt's grant and of its arrival, and the link's round-trip time."""
        self._acknowledged_at: float | None = None
        table[work.info.request_id] = self

    def handle_event(self, event: events.RequestEvent) -> None:
        """An event that an effect causes waits for the remaining effects."""
        pending, self.tick_at = self._pending_events, 0.0
        pending.append(event)
        if len(pending) > 1:
            return
        try:
            for next_event in pending:
                self._apply_event(next_event)
        finally:
            pending.clear()

    def handle_exception(self) -> None:
        """Call this in an `except` block. The request ends with `INTERNAL_FAILURE`."""
        _logger.exception("request failed", extra={"request_id": self.info.request_id})
        self.handle_event(events.EffectFailed(self._has_write))

    @_contain_errors
    def _apply_event(self, event: events.RequestEvent) -> None:
        if type(event) is events.EffectFailed:  # A later effect may have started a write.
            event = events.EffectFailed(self._has_write)
        elif type(event) in (events.Committed, events.CreationDropped):
            self._has_write = False
        now = self._dependencies.runtime.get_time()
        for effect in self.state.handle_event(event, now):
            try:
                _EFFECT_HANDLERS[type(effect)](self, effect, now)
            except Exception:
                self.handle_exception()

    def register_client(self) -> None:
        """Note a query by ID or key. Raises `OwnershipLostError` if it has to be asked again.

        A repeat must not attach while the request can still be refused and lose its key.
        """
        state = self.state
        if state.phase < Phase.CONFIRMING or state.failure is failures.NEVER_ACKNOWLEDGED:
            raise OwnershipLostError
        self.handle_event(events.ClientSeen())

    def load_claim(self, current: VersionedRecord) -> None:
        """Take over what `claim_request` has read."""
        self._abandoned_outputs = current.abandoned_outputs
        self.set_work_bytes(current.work_bytes)

    def set_work_bytes(self, size_bytes: int) -> None:
        """Count the stored prompt in its tenant's share of the journal, until this owner closes."""
        space, added_bytes = self._dependencies.journal.space, size_bytes - self._work_bytes
        space.add_prompt_bytes(self.info.tenant, added_bytes, is_adopted=self._was_claimed)
        self._work_bytes = size_bytes

    async def wait_for_replay(self) -> None:
        """After an adoption, wait for the text that an earlier owner may have streamed."""
        state, get_time = self.state, self._dependencies.runtime.get_time
        while (
            state.is_adopted
            and self._work.history
            and self.info.mode is not Mode.BLOCKING
            and state.phase in (Phase.RUNNING, Phase.TRANSFERRING)
            and (not self._attempt or self._attempt.may_have_been_streamed)
            and get_time() < self._replay_timeout_at
        ):
            await asyncio.sleep(_REPLAY_POLL_INTERVAL_S)

    async def read_output(self) -> PartialOutput:
        """Raises `OwnershipLostError` if the journal has to be read again."""
        await self.wait_for_replay()
        if self.state.phase is Phase.DONE:
            raise OwnershipLostError
        attempt = self._attempt
        events = attempt.list_relayed_events() if attempt else []
        abandoned_outputs = select_abandoned_outputs(self._abandoned_outputs, events)
        return PartialOutput(self.info, attempt.number if attempt else 1, events, abandoned_outputs)

    def abandon(self) -> None:
        """Note that the submitter left without learning the ID."""
        self.is_submitter_expected = False
        self.handle_event(events.ClientLeft())

    def check_cursor(self, cursor: Cursor) -> None:
        if failure := self._find_conflict(cursor):
            raise RequestError(failure)

    async def wait_for_outcome(self, stream: Stream | None) -> Outcome:
        """Raises `OwnershipLostError` if another router has to be asked."""
        self.is_submitter_expected = False
        if self._outcome and self.state.phase is Phase.DONE:
            return self._outcome
        if self.state.phase is Phase.DONE:
            raise OwnershipLostError
        if stream:
            self.check_cursor(stream.cursor)
        waiter = self.readers.add_reader(stream)
        if self.state.phase is Phase.CONFIRMING:
            self.handle_event(events.ClientSeen())
        if self._attempt and self._attempt.events:
            self._attempt.relay_events()
        try:
            return await waiter
        except asyncio.CancelledError:
            self.handle_event(events.ClientSeen())
            raise
        finally:
            self.readers.remove_reader(waiter)
            del waiter  # Its exception refers to this frame, which would make a reference cycle.

    @_contain_errors
    def handle_tick(self, now: float, tick: events.Tick) -> None:
        if self._adoption_timeout_at < math.inf:
            self._send_adopt(events.SendAdopt(), now)
        elif now > self._search_restart_at and self._search:
            self._search.cancel()
            self._start_search(events.StartSearch(), now)
        elif (attempt := self._attempt) and attempt.ended_at == math.inf:
            status = attempt.stall_detector.check_progress(
                len(attempt.events), now, self._has_tools
            )
            if status is ProgressStatus.STALLED:
                attempt.end(events.AttemptLost("stalled", "the node sent no event in time"))
            elif status is ProgressStatus.SUSPECT and self._take_hedge():
                attempt.end(events.AttemptLost("slow", "the first token was long overdue"))
        if self._search and self.state.retries and not self.info.is_flex:
            self._record_wait(now)
        if self.state.phase is Phase.CREATING and not self.info.is_flex:
            waited_s = now - self._ticket.demand.started_at
            if waited_s > _CREATION_TIMEOUT_S:
                self.handle_event(events.WriteStalled(waited_s))
        if self.state.phase is Phase.PLACING and self.info.is_flex:
            # It waits for a commit turn, which no write ends during an outage or in a full journal.
            refusal = self._dependencies.readiness.find_refusal(now)
            is_overdue = now - self._ticket.demand.started_at > _CREATION_TIMEOUT_S
            if is_overdue and refusal is failures.JOURNAL_UNAVAILABLE:
                self.handle_event(events.Failed(refusal))
            elif is_overdue and not self._dependencies.journal.space.has_space(self.info.tenant):
                self.handle_event(events.Failed(failures.JOURNAL_FULL))
        has_refusal = self.state.phase is Phase.WAITING and self.state.timeout_at < math.inf
        blame = self._dependencies.blame
        if has_refusal and blame.has_other_node(self.build_demand(), must_be_usable=True):
            self.handle_event(events.OtherNodeSeen())
        self.handle_event(tick)
        if self.state.phase is Phase.RUNNING and self._attempt and self._attempt.was_relayed:
            self.tick_at = now + _STREAMING_TICK_INTERVAL_S

    @_contain_errors
    def handle_first_event(self, now: float) -> None:
        info, demand = self.info, self._ticket.demand
        if (attempt := self._attempt) and not self._first_event:
            self._first_event = attempt.started_at, now, attempt.node.health.rtt_s
        is_measured = info.mode is Mode.STREAMING and demand.priority is Priority.NEW
        if is_measured and not self.state.record.was_restarted:
            self._dependencies.metrics.first_token.observe(now - demand.started_at)
            if now > demand.deadline_at:
                self._dependencies.metrics.late_first_tokens.inc()

    @_contain_errors
    def handle_attempt_end(
        self, attempt: Attempt, result: events.Completed | events.AttemptLost
    ) -> None:
        dependencies, retries, now = self._dependencies, self.state.retries, attempt.ended_at
        if isinstance(result, events.AttemptLost):
            result = replace(
                result,
                was_relayed=attempt.was_relayed,
                wall_time=dependencies.runtime.get_wall_time(),
                token_count=result.token_count or attempt.token_count,
                has_large_output=attempt.has_large_output,
            )
            demand = self.build_demand()
            result = dependencies.blame.record_loss(result, attempt, self._work, demand, now)
        else:
            refusing_ids = retries.blamed_node_ids if retries else ()
            dependencies.blame.record_completion(attempt, self._work, result, refusing_ids)
        self.handle_event(result)

    def build_demand(self) -> Demand:
        """Return the request's demand, with what the refusals of nodes have shown."""
        if not (retries := self.state.retries):
            return self._ticket.demand
        return dataclasses.replace(
            self._ticket.demand,
            min_context_tokens=retries.min_context_tokens,
            excluded_node_ids=retries.refusing_node_ids,
        )

    def _record_wait(self, now: float) -> None:
        pool = self._dependencies.fleet.get_pool(self._ticket.demand.model)
        if pool:
            self._ticket.record_wait(pool, self.build_demand().get_context_tokens(pool), now)

    def _start_search(self, effect: events.StartSearch, now: float) -> None:
        demand = self.build_demand()
        if self.info.is_flex:
            self._ticket.record_search_start()
        if self.state.is_keyed and not self.state.revision:
            self._ticket.expect_commit_before_grant()
            self._bucket_read = self._dependencies.journal.prefetch_bucket(
                self.info.idempotency_hash
            )
        if retries := self.state.retries:
            has_waited = self._search is not None
            if has_waited and not retries.refusal:  # No timeout would end a wait for another node.
                demand = dataclasses.replace(demand, excluded_node_ids=())
            wall_offset_s = self._dependencies.runtime.get_wall_time() - now
            avoided_ids = self._dependencies.blame.list_avoided_nodes(
                demand, self.state.record, wall_offset_s, has_waited=has_waited
            )
            is_temporary = avoided_ids or (demand.excluded_node_ids and not retries.refusal)
            self._search_restart_at = now + _AVOIDANCE_INTERVAL_S if is_temporary else math.inf
            demand = dataclasses.replace(
                demand,
                deadline_at=math.inf if has_run(self.state.record) else demand.deadline_at,
                started_at=demand.started_at if self.info.is_flex else now,
                priority=Priority.FLEX if self.info.is_flex else Priority.ACCEPTED,
                excluded_node_ids=demand.excluded_node_ids + avoided_ids,
                is_suspect=bool(retries.crash_count),
                crashes=retries.get_crash_history(),
            )
        self._search = self._dependencies.placer.start_search(demand, self._handle_offer)

    @_contain_errors
    def _handle_offer(self, offer: Reservation | None) -> None:
        dependencies, demand = self._dependencies, self._ticket.demand
        readiness, now = dependencies.readiness, dependencies.runtime.get_time()
        if offer and self.state.retries:
            node_id, record = offer.gpu.node.node_id, self.state.record
            if dependencies.blame.should_decline_offer(node_id, self.build_demand(), record):
                offer.release()
                self._start_search(events.StartSearch(), now)  # The new search excludes `node_id`.
                return
        self._search, self._offer = None, offer
        failure: Failure | None = None if offer else failures.NO_CAPACITY
        send_by = math.inf
        self._ticket.record_offer(offer, now)
        if self.state.phase is Phase.PLACING:
            failure = readiness.find_refusal(now) if offer else explain_missing_offer(demand, now)
            if offer and dependencies.placer.sheds_load:
                send_by, self._max_overrun_ms = plan_first_grant(offer, demand, now)
                if self.state.is_keyed:
                    send_by = max(send_by, get_refusal_time(demand))
        if failure:
            self.handle_event(events.Failed(failure))
        elif offer:
            offer.offered_at = now
            journal_time_s = dependencies.journal.state.time_s
            self.handle_event(events.Offered(offer.gpu.node.node_id, send_by, journal_time_s))

    def _send_grant(self, effect: events.SendGrant, now: float) -> None:
        offer, self._offer, info = self._offer, None, self.info
        assert offer, "SendGrant without an offer"
        node, get_time = offer.gpu.node, self._dependencies.runtime.get_time
        predicted_at = offer.predict_first_token(now) + offer.predict_cache_miss_s()
        self._attempt = Attempt(node, offer.handle, self, get_time, now, predicted_at)
        self._attempt.stall_detector.affects_reputation = not info.is_flex
        self._attempt.gpu_index = offer.gpu.index
        self._attempt.is_grant_late = now - offer.offered_at > HOLD_S
        interval_ms, offset_ms = self._dependencies.flush_schedule.assign_stream(
            node.health.rtt_s, now
        )
        node.send_grant(
            Grant(
                offer.handle,
                info.request_id,
                self.state.record.attempt,
                self._work.prompt.body,
                (info.mode is Mode.STREAMING or info.is_streamed_background) and not info.is_flex,
                max_overrun_ms=self._max_overrun_ms if effect.has_deadline else None,
                prompt_tokens=self._work.prompt.token_count,
                prefixes=tuple(self._work.prompt.prefixes) if info.is_flex else (),
                is_suspect=bool(self.state.retries and self.state.retries.crash_count),
                flush_interval_ms=interval_ms,
                flush_offset_ms=offset_ms,
                crashes=self.state.retries.get_crash_history() if self.state.retries else None,
            )
        )
        if effect.has_deadline:
            self.handle_event(events.GrantSent())
        if not node.is_open:
            self._attempt.handle_link_close("closed before the grant")

    def _send_adopt(self, effect: events.SendAdopt, now: float) -> None:
        dependencies, state = self._dependencies, self.state
        self._adoption_timeout_at = min(self._adoption_timeout_at, now + _ADOPTION_LINK_TIMEOUT_S)
        self._replay_timeout_at = now + _REPLAY_TIMEOUT_S
        if node := dependencies.fleet.nodes.get(state.record.node_id or ""):
            self._adoption_timeout_at, handle = math.inf, node.allocate_handle()
            self._attempt = Attempt(
                node, handle, self, dependencies.runtime.get_time, now, math.inf
            )
            self._attempt.may_have_been_streamed = (
                self.info.mode is not Mode.BLOCKING and not state.is_flex
            )
            assigned_s = state.record.assigned_journal_s
            if assigned_s is None and state.record.attempt == 1 and not self.info.is_flex:
                assigned_s = self.info.created_journal_s
            if assigned_s is not None:
                age_s = dependencies.journal.state.time_s - assigned_s - MAX_STEP_S
                self._attempt.age_at_adoption_s = max(0.0, age_s)
            node.link.send(
                Adopt(handle, self.info.request_id, state.record.attempt, state.revision)
            )
            if not state.is_flex:  # `StartRelay` may have preceded the link.
                self._start_relay(events.StartRelay(), now)
        elif now >= self._adoption_timeout_at:
            self._adoption_timeout_at, wall_time = math.inf, dependencies.runtime.get_wall_time()
            self.handle_event(
                events.AttemptLost(LINK_CLOSED, "no link to the node", wall_time=wall_time)
            )

    def _start_relay(self, effect: events.StartRelay, now: float) -> None:
        if attempt := self._attempt:
            attempt.streams, attempt.number = self.readers.streams, self.state.record.attempt
            body = self._work.prompt.body
            attempt.has_schema = b'"response_format":' in body or self._has_tools()
            attempt.relay_events()

    def _drop_attempt(self, effect: events.Effect, now: float) -> None:
        if self._attempt:
            self._attempt.end(None)
            if self._work.history:
                output = AttemptOutput(self._attempt.number, self._attempt.list_relayed_events())
                outputs = *self._abandoned_outputs, output
                self._abandoned_outputs = select_abandoned_outputs(outputs)
        self._dropped_attempt, self._attempt = self._attempt, None

    def _stop_attempt(self, effect: events.StopAttempt, now: float) -> None:
        fleet, runtime = self._dependencies.fleet, self._dependencies.runtime
        target = self.info.request_id, effect.attempt, self.state.revision
        self._dropped_attempt = None

        async def repeat_cancel() -> None:
            self.handle_event(await wait_for_stop(fleet, effect.node_id, *target))

        def handle_stop(stop: events.AttemptStopped) -> None:
            if stop.is_link_lost:
                runtime.spawn_task(repeat_cancel())
            else:
                self.handle_event(stop)

        if node := fleet.nodes.get(effect.node_id):
            Cancellation(node, *target, handle_stop)
        else:
            handle_stop(events.AttemptStopped(is_link_lost=True))

    def _start_transfer(self, effect: events.Transfer, now: float) -> None:
        self._dependencies.runtime.spawn_task(self._transfer_request())

    async def _transfer_request(self) -> None:
        try:
            is_taken = await self._dependencies.transfer_request(
                self.info.request_id, self.state.revision
            )
        except Exception:
            self.handle_exception()
        else:
            self.handle_event(events.OwnershipLost() if is_taken else events.TransferDeclined())

    def _create_record(self, effect: events.CreateRecord, now: float) -> None:
        delay_s = 0.0
        if self._attempt:
            max_delay_s = MAX_BATCH_DELAY_FACTOR * BATCH_DELAY_S
            delay_s = min(max_delay_s, (self._attempt.predicted_at - now) / 4)
        elif (timeout_s := self.state.timeout_at - now) < math.inf:
            loop = asyncio.get_running_loop()
            self._grant_timer = loop.call_later(timeout_s, self._report_overdue_grant)
        create = self._dependencies.journal.create_request
        send = functools.partial(
            create,
            self._work,
            self.state.record,
            self._body_hash,
            delay_s,
            self._conditions,
            self._bucket_read,
            self._canonical_hash,
        )
        self._start_write(send, self._handle_record)

    def _update_record(self, effect: events.UpdateRecord, now: float) -> None:
        state, journal, outputs = self.state, self._dependencies.journal, self._abandoned_outputs
        has_outputs = outputs and state.phase is Phase.ABANDONING
        if has_outputs:
            state.record = set_claim_size(state.record, self._work_bytes, outputs)
        current = VersionedRecord(self.info.request_id, state.record, state.revision)
        send = functools.partial(journal.update_record, current, state.record)
        if has_outputs:
            send = functools.partial(journal.commit_move, current, self.info.tenant, outputs)
        self._start_write(send, self._handle_record)

    def _handle_record(self, current: VersionedRecord) -> None:
        self._record_commit(current)
        self.handle_event(events.Committed(current.revision))

    @_contain_errors
    def _record_commit(self, current: VersionedRecord) -> None:
        if self._grant_timer:
            self._grant_timer.cancel()
            self._grant_timer = None
            if self._dependencies.runtime.get_time() > self.state.timeout_at:
                self._report_overdue_grant()
        if not self.state.revision:
            self.set_work_bytes(current.work_bytes)
            self._ticket.record_commit()

    def _report_overdue_grant(self) -> None:
        loop_lag, now = self._dependencies.fleet.loop_lag, self._dependencies.runtime.get_time()
        sent_at = self._ticket.demand.started_at - self._ticket.demand.backlog_wait_s
        # `router_stalled` promises that nothing runs, but an adopter would run the request.
        is_owner = self._dependencies.membership.is_session_certain
        self.handle_event(
            events.GrantOverdue(is_owner and loop_lag.has_stalled_since(sent_at, now))
        )

    def _commit_outcome(self, effect: events.CommitOutcome, now: float) -> None:
        dependencies, state, demand = self._dependencies, self.state, self._ticket.demand
        self._release_capacity(now)
        if self._attempt:
            self._progress = self._attempt.measure_progress()
        settlement = settle_request(
            self._work,
            state.record,
            effect.result,
            self._progress,
            dependencies.runtime.get_wall_time(),
            has_reader=bool(self.readers.waiters),
            is_adopted=state.is_adopted,
            timing=measure_first_token(demand, self._first_event, self._acknowledged_at),
        )
        outcome = settlement.outcome
        if self._abandoned_outputs:
            outputs = select_abandoned_outputs(self._abandoned_outputs, outcome.events)
            outcome = replace(outcome, abandoned_outputs=outputs)
        self._usage = settlement.summary.total
        send = functools.partial(
            dependencies.journal.finalize_request,
            VersionedRecord(
                self.info.request_id,
                state.record,
                state.revision,
                self._work_bytes,
                is_adopted=self._was_claimed,
            ),
            outcome,
            settlement.summary,
            should_release_key=was_refused(settlement.outcome),
        )
        self._start_write(send, functools.partial(self._handle_outcome, outcome))

    def _handle_outcome(self, outcome: Outcome, revision: int) -> None:
        self._outcome = outcome
        self.handle_event(events.Committed(revision))

    def _start_write(
        self, send: Callable[[], Awaitable[_T]], handle_commit: Callable[[_T], None]
    ) -> None:
        self._write = Write(
            self._dependencies,
            self.info.request_id,
            send,
            handle_commit,
            self.handle_event,
            is_creation=not self.state.revision,
        )
        self._has_write = True

    def _answer_submitter(self, effect: events.AnswerSubmitter, now: float) -> None:
        if self.answer.done():
            return
        self.answer.set_result(effect.refusal)
        if not effect.refusal:
            self._acknowledged_at = now
            self.is_submitter_expected = self.info.mode is not Mode.BACKGROUND
            self._dependencies.metrics.accepted.counts[""] += 1
            self._dependencies.hedge_budget.record_acceptance()

    def _announce_move(self, effect: events.AnnounceMove, now: float) -> None:
        self._dropped_attempt = None
        self.readers.fail_streams(self._find_conflict)
        lost = self.state.record.abandoned_attempts[-1]
        self._dependencies.metrics.moves.labels(lost.cause).inc()
        fields = {"request_id": self.info.request_id, "attempt": lost.attempt, "node": lost.node_id}
        _logger.info("attempt abandoned", extra={**fields, "cause": lost.cause})

    def _fail_readers(self, effect: events.FailReaders, now: float) -> None:
        failure = failures.JOURNAL_UNAVAILABLE
        if effect.is_limited_to_started_streams:
            self.readers.fail_streams(lambda cursor: failure if cursor.attempt else None)
        else:
            self.readers.fail_readers(lambda: RequestError(failure))

    def _blame_tenant(self, effect: events.BlameTenant, now: float) -> None:
        blame, tenant = self._dependencies.blame, self.info.tenant
        if not effect.is_proven:
            token_count = self._attempt.token_count if self._attempt else 0
            router_count = len(self._dependencies.membership.members)
            blame.record_cancelled_suspect(
                tenant, self.state.record, token_count, router_count, now
            )
            return
        blame.record_proven_crash(tenant, now)
        fields = {"request_id": self.info.request_id, "tenant": self.info.tenant}
        _logger.warning("request is blamed for an engine crash", extra=fields)

    def _publish_outcome(self, effect: events.PublishOutcome, now: float) -> None:
        outcome, dependencies = self._outcome, self._dependencies
        assert outcome, "PublishOutcome before CommitOutcome"
        self.readers.finish_readers(outcome)
        info, result = self.info, "failed" if outcome.failure else "completed"
        dependencies.metrics.tenants.record_request(info.tenant, info.model, result, self._usage)
        if outcome.failure:
            dependencies.metrics.outcomes.counts[outcome.failure.code] += 1
            return
        dependencies.metrics.outcomes.counts[result] += 1
        if node := dependencies.fleet.nodes.get(outcome.node_id or ""):
            # A node declines work while it keeps too much unconfirmed output.
            is_small = self._progress.output_bytes <= _MAX_DEFERRED_CONFIRM_BYTES
            send = node.link.defer if is_small else node.link.send
            send(Confirm(self.info.request_id, outcome.attempt))

    def _close_request(self, effect: events.Close, now: float) -> None:
        del self._table[self.info.request_id]
        self.set_work_bytes(0)
        if self.readers.waiters:
            self.readers.fail_readers(OwnershipLostError)
        if self._write:
            self._write.stop()
        self._release_capacity(now)
        if self._bucket_read:
            self._bucket_read.cancel()
        if not self._outcome and (attempt := self._attempt or self._dropped_attempt):
            attempt.release()
        self._write = self._attempt = self._dropped_attempt = None
        self._ticket.release(self._progress.token_count)

    def _release_capacity(self, now: float) -> None:
        if self._search:
            self._search.cancel()
        if self._offer:
            self._offer.release()
        if self._attempt:
            self._attempt.end(None)
        self._search, self._offer, self._adoption_timeout_at = None, None, math.inf

    def _find_conflict(self, cursor: Cursor) -> Failure | None:
        record = self.state.record
        # Until the abandonment commits, an adopter may yet continue the attempt.
        is_uncommitted = self.state.phase is Phase.ABANDONING
        if is_uncommitted and cursor.attempt in (None, record.attempt):
            return None
        attempt = record.attempt - is_uncommitted
        return find_cursor_conflict(
            cursor, self.info.request_id, attempt, was_restarted=record.was_restarted
        )

    def _has_tools(self) -> bool:
        return b'"tools":' in self._work.prompt.body

    def _take_hedge(self) -> bool:
        dependencies, history = self._dependencies, self.state.record.abandoned_attempts
        if any(lost.cause == "slow" for lost in history) or len(dependencies.fleet.nodes) < 2:
            return False
        if self.info.is_flex or self._has_tools():
            return False  # Flex work may wait at its node, and an engine may buffer a tool call.
        return dependencies.hedge_budget.take_hedge()


_EFFECT_HANDLERS: dict[type[events.Effect], Callable[[OwnedRequest, Any, float], None]] = {
    events.StartSearch: OwnedRequest._start_search,
    events.SendGrant: OwnedRequest._send_grant,
    events.SendAdopt: OwnedRequest._send_adopt,
    events.StartRelay: OwnedRequest._start_relay,
    events.DropAttempt: OwnedRequest._drop_attempt,
    events.StopAttempt: OwnedRequest._stop_attempt,
    events.Transfer: OwnedRequest._start_transfer,
    events.CreateRecord: OwnedRequest._create_record,
    events.UpdateRecord: OwnedRequest._update_record,
    events.CommitOutcome: OwnedRequest._commit_outcome,
    events.AnswerSubmitter: OwnedRequest._answer_submitter,
    events.AnnounceMove: OwnedRequest._announce_move,
    events.FailReaders: OwnedRequest._fail_readers,
    events.BlameTenant: OwnedRequest._blame_tenant,
    events.PublishOutcome: OwnedRequest._publish_outcome,
    events.Close: OwnedRequest._close_request,
}
