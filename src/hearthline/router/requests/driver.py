"""Connects a request's state machine to its readers, and to the modules that run its effects.

Their callbacks feed the events, so the common path needs no task.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from operator import attrgetter
from typing import Any

from hearthline.journal.records import Outcome, RequestInfo, Work
from hearthline.journal.requests import OwnershipLostError, VersionedRecord
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.link import CONNECTION_LOST
from hearthline.protocol.messages import LINK_TIMEOUT_S, Confirm
from hearthline.router import failures
from hearthline.router.admission.permits import AdmissionPermit
from hearthline.router.fleet.node_link import NodeLink
from hearthline.router.placement.demand import Demand
from hearthline.router.requests import events
from hearthline.router.requests.abandoned_outputs import select_abandoned_outputs
from hearthline.router.requests.attempt_effects import AttemptEffects
from hearthline.router.requests.context import RequestContext, contain_errors
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import Cursor, PartialOutput
from hearthline.router.requests.journal_effects import (
    JournalEffects,
    KeyedCreation,
)
from hearthline.router.requests.outcomes import count_cached_tokens
from hearthline.router.requests.readers import Readers, Stream, find_cursor_conflict
from hearthline.router.requests.search_effects import SearchEffects
from hearthline.router.requests.state import Phase, RequestState
from hearthline.router.requests.token_estimates import estimate_billed_tokens

_REPLAY_POLL_INTERVAL_S = 0.02
_UNKEPT_REPLAY_TIMEOUT_S = 1.0
_MIN_RATE_SAMPLE_S = 1.0
_MAX_RETAINED_TOKEN_BYTES = 400
"""A node drops a larger output that awaits a reader. An adopter would generate it again."""
_RUNNING_TICK_INTERVAL_S = 1.0
"""The tick interval of an attempt whose first event is not overdue.

Its timeouts are ten times as long or more.
"""

_logger = logging.getLogger(__name__)


class OwnedRequest:
    """Executes the effects of one request's `RequestState`, and returns their results as events.

    It adds itself to `table`, and removes itself when its state is `DONE`.
    """

    def __init__(
        self,
        dependencies: Dependencies,
        table: dict[str, "OwnedRequest"],
        work: Work,
        state: RequestState,
        permit: AdmissionPermit,
        creation: KeyedCreation | None = None,
    ) -> None:
        self.state = state
        self.readers = readers = Readers()
        self.answer: asyncio.Future[Failure | None] = asyncio.get_running_loop().create_future()
        """Resolves to the submitter's refusal, or to None for the acknowledgement."""
        self.is_submitter_expected = False
        """Whether the submitter of an acknowledged foreground request has yet to start reading."""
        self.has_only_output = False
        """Whether the node has dropped the output, so that an adopter would generate it again."""
        self.context = context = RequestContext(
            dependencies, work, state, permit, self._apply_effect
        )
        self.handle_event = context.handle_event
        self._dependencies = dependencies
        self._table = table
        self._hold_end = asyncio.Event() if state.record.is_held else None
        """Set once the release is committed, or the request is closed."""
        self._searches = SearchEffects(context)
        self._attempts = AttemptEffects(context, self._searches, readers)
        self._journal = JournalEffects(context, self._attempts, readers, creation)
        table[work.info.request_id] = self

    @property
    def info(self) -> RequestInfo:
        return self.context.work.info

    @property
    def relayed_token_count(self) -> int:
        """The tokens of the current attempt that any stream has got from this router."""
        return attempt.relayed_token_count if (attempt := self._attempts.current) else 0

    def estimate_prompt_tokens(self) -> tuple[int, int]:
        """Return a lower bound on the billed prompt tokens, and how many of those may be cached."""
        prompt, attempt = self.context.work.prompt, self._attempts.current
        token_count = estimate_billed_tokens(prompt)
        reused_tokens = attempt.reused_tokens if attempt else None
        return token_count, count_cached_tokens(token_count, prompt, reused_tokens)

    def predict_tokens(self, duration_s: float) -> float:
        """Return the output after `duration_s` more at its mean rate, or 0 after the outcome."""
        if not (attempt := self._attempts.current) or self._journal.outcome:
            return 0
        age_s = self._dependencies.runtime.get_time() - attempt.started_at
        age_s += attempt.age_at_adoption_s
        return attempt.token_count * (1 + duration_s / max(age_s, _MIN_RATE_SAMPLE_S))

    def start(self) -> None:
        """Start a new request."""
        self.handle_event(events.Submitted())

    def resume(self, current: VersionedRecord, *, has_election: bool) -> None:
        """Continue the request that `read_claimed_work` has read as `current`."""
        self._attempts.abandoned_outputs = current.abandoned_outputs
        self._journal.set_work_bytes(current.work_bytes)
        self.handle_event(events.Adopted(has_election))

    def register_client(self, *, is_indirect: bool = False) -> None:
        """Note a query by ID or key. Raises `OwnershipLostError` if it has to be asked again."""
        if not self.state.accepts_clients:
            raise OwnershipLostError
        if self.state.policy.is_id_disclosed or not is_indirect:
            self.handle_event(events.ClientSeen())

    async def wait_for_replay(self, *, keeps_text: bool = True) -> None:
        """After an adoption, wait for the text that an earlier owner may have streamed.

        The home's pay is counted from that text, and a later turn can refer to it if it is kept.
        """
        attempts, get_time = self._attempts, self._dependencies.runtime.get_time
        is_needed = keeps_text and self.context.work.conversation_state
        timeout_at = math.inf if is_needed else get_time() + _UNKEPT_REPLAY_TIMEOUT_S
        while (
            self.state.may_get_replay
            and (not attempts.current or attempts.current.awaits_replay)
            and get_time() < min(timeout_at, attempts.replay_timeout_at)
        ):
            await asyncio.sleep(_REPLAY_POLL_INTERVAL_S)

    async def read_output(self) -> PartialOutput:
        """Return the relayed events. Raises `OwnershipLostError` if the journal has them now."""
        await self.wait_for_replay()
        if self.state.is_done:
            raise OwnershipLostError
        attempt = self._attempts.current
        relayed = attempt.list_relayed_events() if attempt else []
        abandoned_outputs = select_abandoned_outputs(self._attempts.abandoned_outputs, relayed)
        return PartialOutput(
            self.info, attempt.number if attempt else 1, relayed, abandoned_outputs
        )

    async def release(self) -> None:
        """End the hold. Raises `OwnershipLostError` if only the journal has the result."""
        self.handle_event(events.Released())
        if self._hold_end:
            await self._hold_end.wait()
        if self.state.is_done:
            raise OwnershipLostError

    def abandon(self) -> None:
        """Note that the submitter left without learning the ID."""
        self.is_submitter_expected = False
        self.handle_event(events.ClientLeft())

    def check_cursor(self, cursor: Cursor) -> None:
        if failure := self._find_conflict(cursor):
            raise RequestError(failure)

    async def wait_for_outcome(
        self, stream: Stream | None, *, is_forwarder: bool = False
    ) -> Outcome:
        """Relay to `stream`, if any. Raises `OwnershipLostError` if the owner has changed."""
        if stream and self.state.record.reservation and not self.state.is_done:
            for check_stream in self._dependencies.stream_checks:
                stream = stream if await check_stream(self.info.request_id) else None
        self.is_submitter_expected = False
        if self.state.is_done:
            if not self._journal.outcome:
                raise OwnershipLostError
            return self._journal.outcome
        if stream:
            self.check_cursor(stream.cursor)
        waiter = self.readers.add_reader(stream)
        if is_forwarder:
            self.readers.forwarder = waiter
        if self.state.is_unconfirmed:
            self.handle_event(events.ClientSeen())
        if (attempt := self._attempts.current) and attempt.events:
            attempt.relay_events()
        try:
            return await waiter
        except asyncio.CancelledError:
            self.handle_event(events.ClientSeen())
            raise
        finally:
            self.readers.remove_reader(waiter)
            del waiter  # Its exception refers to this frame, which would make a reference cycle.

    @contain_errors
    def handle_tick(self, now: float, tick: events.Tick) -> None:
        is_healthy = self._attempts.check_progress(now)
        self._searches.record_wait(now)
        if (attempt := self._attempts.current) and not self.state.failure:
            permit = self.context.permit
            permit.record_output(attempt.output_bytes)
            if self.state.phase is Phase.RUNNING and permit.release_excess_output(
                attempt.output_bytes
            ):
                self.handle_event(events.Failed(failures.OUTPUT_OVER_MEMORY))
                return
        self.handle_event(tick)
        if attempt and is_healthy and self.state.phase is Phase.RUNNING:
            first_due_at = math.inf if attempt.events else attempt.predicted_at
            self.context.tick_at = min(first_due_at, now + _RUNNING_TICK_INTERVAL_S)

    def build_demand(self) -> Demand:
        return self._searches.build_demand()

    def _apply_effect(self, effect: events.Effect, now: float) -> None:
        get_target, handler = _EFFECT_HANDLERS[type(effect)]
        handler(get_target(self) if get_target else self, effect, now)

    def has_agent_restarted(self, node: NodeLink) -> bool:
        """Return whether `node` is a later process than the one that has started the attempt."""
        earlier = attempt.node.hello if (attempt := self._attempts.current) else None
        return bool(earlier and node.hello and earlier.instance_id != node.hello.instance_id)

    def _start_transfer(self, effect: events.Transfer, now: float) -> None:
        self._dependencies.runtime.spawn_task(self._transfer_request())

    async def _transfer_request(self) -> None:
        attempt, loss = self._attempts.current, self.state.early_result
        is_lost = isinstance(loss, events.AttemptLost) and loss.message.startswith(CONNECTION_LOST)
        now = self._dependencies.runtime.get_time()
        # A home also closes the link of a router that was paused.
        was_paused = self._dependencies.fleet.loop_lag.has_stalled_since(now - LINK_TIMEOUT_S, now)
        may_redial = bool(attempt and (is_lost or was_paused or attempt.node.was_silent))
        try:
            is_taken = await self._dependencies.transfer_request(
                self.info.request_id, self.state.revision, may_redial
            )
        except Exception:
            self.context.handle_exception()
        else:
            self.handle_event(events.OwnershipLost() if is_taken else events.TransferDeclined())

    def _answer_submitter(self, effect: events.AnswerSubmitter, now: float) -> None:
        if self.answer.done():
            return
        self.answer.set_result(effect.refusal)
        if not effect.refusal:
            self._journal.acknowledged_at = now
            self.is_submitter_expected = not self.state.policy.is_background
            self._dependencies.metrics.accepted.counts[""] += 1
            self._dependencies.hedge_budget.record_acceptance()

    def _check_reader(self, effect: events.CheckReader, now: float) -> None:
        if self.state.needs_recipient:  # It asks again once its router has shown that it is alive.
            self.readers.fail_forwarder(failures.PENDING)
        attempt = self._attempts.current
        is_delivered_by_commit = self.info.is_turn and not self.state.needs_recipient
        if self.readers.waiters or self.is_submitter_expected or is_delivered_by_commit:
            self.handle_event(events.CompletionAllowed())
        elif attempt and attempt.output_bytes > _MAX_RETAINED_TOKEN_BYTES * attempt.token_count:
            self.has_only_output = True
            attempt.node.link.send(Confirm(self.info.request_id, self.state.record.attempt))

    def _end_hold(self, effect: events.AnnounceRelease | events.Close, now: float) -> None:
        if self._hold_end:
            self._hold_end.set()

    def _announce_move(self, effect: events.AnnounceMove, now: float) -> None:
        self._attempts.dropped = None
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
            token_count = self._attempts.current.token_count if self._attempts.current else 0
            router_count = len(self._dependencies.membership.members)
            blame.record_cancelled_suspect(
                tenant, self.state.record, token_count, router_count, now
            )
            return
        blame.record_proven_crash(tenant, now)
        fields = {"request_id": self.info.request_id, "tenant": self.info.tenant}
        _logger.warning("request is blamed for an engine crash", extra=fields)

    def _publish_outcome(self, effect: events.PublishOutcome, now: float) -> None:
        journal, metrics = self._journal, self._dependencies.metrics
        outcome = journal.outcome
        assert outcome, "PublishOutcome before CommitOutcome"
        self.readers.finish_readers(outcome)
        info, result = self.info, "failed" if outcome.failure else "completed"
        metrics.tenants.record_request(info.tenant, info.model, result, journal.usage)
        if outcome.failure:
            metrics.outcomes.counts[outcome.failure.code] += 1
            return
        metrics.outcomes.counts[result] += 1
        if node := self._dependencies.fleet.nodes.get(outcome.node_id or ""):
            node.link.send(Confirm(info.request_id, outcome.attempt))

    def _close_request(self, effect: events.Close, now: float) -> None:
        attempts = self._attempts
        del self._table[self.info.request_id], self.context.apply_effect
        self._end_hold(effect, now)
        if self.readers.waiters:
            self.readers.fail_readers(OwnershipLostError)
        self._journal.close()
        attempts.release_capacity()
        # A stopping router closes its links, after which a node waits longer for an adopter.
        is_lost = not (self._journal.outcome or self._dependencies.readiness.is_stopping)
        if is_lost and (attempt := attempts.current or attempts.dropped):
            attempt.release()
        attempts.current = attempts.dropped = None
        self.context.permit.release(self._journal.progress.token_count)

    def _find_conflict(self, cursor: Cursor) -> Failure | None:
        if (attempt := self.state.get_readable_attempt(cursor.attempt)) is None:
            return None
        return find_cursor_conflict(
            cursor, self.info.request_id, attempt, was_restarted=self.state.record.was_restarted
        )


_SEARCHES, _ATTEMPTS, _JOURNAL = map(attrgetter, ("_searches", "_attempts", "_journal"))
_EFFECT_HANDLERS: dict[
    type[events.Effect], tuple[Callable[[OwnedRequest], Any] | None, Callable[..., None]]
] = {
    events.StartSearch: (_SEARCHES, SearchEffects.start_search),
    events.CheckOtherNodes: (_SEARCHES, SearchEffects.check_other_nodes),
    events.SendGrant: (_ATTEMPTS, AttemptEffects.send_grant),
    events.SendAdopt: (_ATTEMPTS, AttemptEffects.send_adopt),
    events.StartRelay: (_ATTEMPTS, AttemptEffects.start_relay),
    events.TakeHedge: (_ATTEMPTS, AttemptEffects.take_hedge),
    events.DropAttempt: (_ATTEMPTS, AttemptEffects.drop_attempt),
    events.StopAttempt: (_ATTEMPTS, AttemptEffects.stop_attempt),
    events.FlushKeyCheck: (_JOURNAL, JournalEffects.flush_key_check),
    events.CheckJournal: (_JOURNAL, JournalEffects.check_journal),
    events.CreateRecord: (_JOURNAL, JournalEffects.create_record),
    events.UpdateRecord: (_JOURNAL, JournalEffects.update_record),
    events.CommitOutcome: (_JOURNAL, JournalEffects.commit_outcome),
    events.Transfer: (None, OwnedRequest._start_transfer),
    events.AnswerSubmitter: (None, OwnedRequest._answer_submitter),
    events.CheckReader: (None, OwnedRequest._check_reader),
    events.AnnounceRelease: (None, OwnedRequest._end_hold),
    events.AnnounceMove: (None, OwnedRequest._announce_move),
    events.FailReaders: (None, OwnedRequest._fail_readers),
    events.BlameTenant: (None, OwnedRequest._blame_tenant),
    events.PublishOutcome: (None, OwnedRequest._publish_outcome),
    events.Close: (None, OwnedRequest._close_request),
}
"""Maps each effect to a getter of the part that runs it (None: the request), and its method."""
