"""The state machine of a request at the router that owns it: an event and `now` in, effects out.

`TRANSITIONS`, at the end, lists what each phase does with each event. The common path is
PLACING, GRANTING, CREATING, RUNNING, FINALIZING, DONE, so the commit overlaps the prefill. With an
idempotency key, CREATING precedes GRANTING, so that a repeat cannot start the work twice. Flex work
is created without a node, and starts like moved work.

Invariants:
- At most one write is in progress, and it writes `record`.
- An event is relayed only while the committed record names its attempt and node.
- Readers learn the outcome, and so the finish reason, only after its commit.
- An acknowledged attempt is stopped at its node only after a commit that replaces it.
- The next attempt is placed only once the node has stopped the last, or its timeout has passed.
- A request is acknowledged only if neither the router nor the journal made its first grant late.
- An unexpected exception ends the request with an explicit failure.
- A router that loses a write tells the node nothing about an acknowledged attempt.
"""

import enum
import math
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

from msgspec.structs import replace

from hearthline.journal.records import Record
from hearthline.protocol.errors import Failure
from hearthline.protocol.messages import StopReason
from hearthline.router import failures
from hearthline.router.requests import events
from hearthline.router.requests.events import Effect, RequestEvent
from hearthline.router.requests.retries import RetryHistory, has_run

REQUEST_TIMEOUT_S = 3600.0
"""In journal time. For flex work it counts from the deadline."""
READER_TIMEOUT_S = 30.0
"""How long a request outlives its client, and how long a client waits for a stalled commit."""
SECOND_OPINION_TIMEOUT_S = 30.0
"""A refusal stands if no other node is usable for this long."""
LINK_CLOSED = "link_closed"

_SUPERSEDED = StopReason.SUPERSEDED.name.lower()
_REJECTION_TIMEOUT_S = 0.5
"""How long a router that stalled during a grant waits for the node to reject it."""

Effects: TypeAlias = Sequence[Effect]


class Phase(enum.IntEnum):
    PLACING = enum.auto()
    """Searching for the first node. Nothing is stored."""
    GRANTING = enum.auto()
    """Making sure that the first grant was in time."""
    CREATING = enum.auto()
    CONFIRMING = enum.auto()
    """Acknowledged to a forwarder, which may have chosen another metro meanwhile."""
    RUNNING = enum.auto()
    TRANSFERRING = enum.auto()
    """The link to the node is lost, and another router may still have one."""
    ABANDONING = enum.auto()
    """Committing the next attempt's number."""
    STOPPING = enum.auto()
    """Waiting for the previous attempt's node to stop it."""
    WAITING = enum.auto()
    """Searching for the node of an accepted request."""
    ASSIGNING = enum.auto()
    """Committing that node."""
    FINALIZING = enum.auto()
    DONE = enum.auto()
    """Refused, final or disowned."""


class RequestState:
    """Only `handle_event` changes the fields."""

    __slots__ = (
        "early_result",
        "expires_at_journal_s",
        "failure",
        "is_adopted",
        "is_answered",
        "is_flex",
        "is_keyed",
        "needs_confirmation",
        "needs_reader",
        "phase",
        "reader_seen_at",
        "record",
        "retries",
        "revision",
        "timeout_at",
    )

    def __init__(
        self,
        record: Record,
        revision: int,
        expires_at_journal_s: float,
        *,
        is_keyed: bool = False,
        is_background: bool = False,
        is_flex: bool = False,
        needs_confirmation: bool = False,
    ) -> None:
        """`revision` is 0 for a new request, whose `record` has no node."""
        self.phase = Phase.PLACING
        self.record = record
        """The committed record, or the one that is being written."""
        self.revision = revision
        self.expires_at_journal_s = expires_at_journal_s
        self.is_keyed = is_keyed
        self.is_flex = is_flex
        self.needs_reader = not (is_keyed or is_background)
        # A keyed request never changes metro, so its forwarder has no other to choose.
        self.needs_confirmation = needs_confirmation and not is_keyed
        self.is_answered = bool(revision)
        """Whether the submitter has its acknowledgement or refusal."""
        self.is_adopted = False
        """Whether an earlier owner may have relayed events of the record's attempt."""
        self.failure: Failure | None = None
        """The outcome, if it was decided while a write was in progress."""
        self.early_result: events.Completed | events.AttemptLost | None = None
        """The attempt's end, while the phase cannot act on it."""
        self.retries: RetryHistory | None = None
        self.timeout_at = math.inf
        """Of the first grant, or else of the phase."""
        self.reader_seen_at = math.inf

    def handle_event(self, event: RequestEvent, now: float) -> Effects:
        """An event that `TRANSITIONS` does not list for the phase is obsolete."""
        transition = TRANSITIONS[self.phase].get(type(event))
        return transition(self, event, now) if transition else ()


def _start_request(state: RequestState, event: events.Submitted, now: float) -> Effects:
    if not state.is_flex:
        return [events.StartSearch()]
    state.phase = Phase.CREATING
    return [events.CreateRecord()]


def _resume_request(state: RequestState, event: events.Adopted, now: float) -> Effects:
    state.reader_seen_at, state.retries = now, RetryHistory(state.record)
    if state.record.node_id is None:
        if state.is_flex:  # No node tells a previous owner, where its client may still wait.
            state.needs_reader = False
        return _stop_previous_attempt(state, now)
    state.is_adopted = not state.is_flex
    return [events.SendAdopt(), *_run_attempt(state, now)]


def _accept_offer(state: RequestState, offer: events.Offered, now: float) -> Effects:
    if now > offer.send_by:
        return _withdraw_request(state, failures.ROUTER_STALLED)
    state.record = replace(state.record, node_id=offer.node_id, started_count=1)
    state.timeout_at = offer.send_by
    if state.is_keyed:
        state.phase = Phase.CREATING
        return [events.CreateRecord()]
    state.phase = Phase.GRANTING
    return [events.SendGrant(has_deadline=True)]


def _check_grant(state: RequestState, event: events.GrantSent, now: float) -> Effects:
    """A stall can begin between any check and the send, so only the node knows what was late."""
    if now <= state.timeout_at:
        return _accept_grant(state, now)
    state.timeout_at = now + _REJECTION_TIMEOUT_S
    return ()


def _settle_grant(state: RequestState, event: RequestEvent, now: float) -> Effects:
    if isinstance(event, events.AttemptLost):
        if event.stop_reason is not StopReason.REJECTED:
            return _withdraw_request(state, failures.NOT_READY)
        late_failure = failures.KEY_RELEASED if state.is_keyed else failures.ROUTER_STALLED
        return _withdraw_request(state, late_failure)
    if isinstance(event, events.Completed):
        state.early_result = event
    elif now <= state.timeout_at:
        return ()
    return _accept_grant(state, now)


def _accept_grant(state: RequestState, now: float) -> Effects:
    if state.revision:
        return _acknowledge_request(state, now)
    state.phase = Phase.CREATING
    return [events.CreateRecord()]


def _finish_creation(state: RequestState, commit: events.Committed, now: float) -> Effects:
    state.revision = commit.revision
    if not state.is_keyed or state.is_flex or state.failure:
        return _acknowledge_request(state, now)
    if state.is_answered:
        # It runs for its repeat, whose own creation would wait for the same slow journal.
        return [events.SendGrant(has_deadline=False), *_acknowledge_request(state, now)]
    state.phase = Phase.GRANTING
    return [events.SendGrant(has_deadline=True)]


def _refuse_stalled_creation(state: RequestState, event: RequestEvent, now: float) -> Effects:
    """The write is still settled. A keyed request then runs for its repeat, and any other fails."""
    if state.is_answered:
        return ()
    if not state.is_keyed:
        state.failure = failures.NEVER_ACKNOWLEDGED
    return _refuse_unconfirmed_creation(state)


def _refuse_unconfirmed_creation(state: RequestState) -> Effects:
    """Only a request without a key could also run in another metro."""
    failure = failures.JOURNAL_UNAVAILABLE if state.is_keyed else failures.CREATION_UNCONFIRMED
    return _refuse_request(state, failure)


def _refuse_overdue_grant(state: RequestState, event: events.GrantOverdue, now: float) -> Effects:
    if state.is_answered or not event.has_stalled:
        return _refuse_request(state, failures.JOURNAL_SLOW)
    state.failure = state.failure or failures.NEVER_ACKNOWLEDGED
    return _refuse_request(state, failures.KEY_RELEASED)


def _acknowledge_request(state: RequestState, now: float) -> Effects:
    if state.failure:
        return _withdraw_request(state, state.failure)
    answer = [] if state.is_answered else [events.AnswerSubmitter(None)]
    state.is_answered, state.reader_seen_at = True, now
    if state.needs_confirmation:
        state.phase, state.reader_seen_at, state.timeout_at = Phase.CONFIRMING, now, math.inf
        return answer
    return [*answer, *_run_attempt(state, now)]


def _refuse_request(state: RequestState, failure: Failure) -> Effects:
    if state.is_answered:
        return ()
    state.is_answered = True
    if state.is_keyed or not (node_id := state.record.node_id):
        return [events.AnswerSubmitter(failure)]
    return [events.AnswerSubmitter(failure), events.DropAttempt(), events.StopAttempt(node_id, 1)]


def _withdraw_request(state: RequestState, failure: Failure) -> Effects:
    """Refuse a request that has no write in progress, and settle its record if it has one."""
    refusal = _refuse_request(state, failure)
    if state.revision:
        return [*refusal, *_finalize_request(state, state.failure or failures.NEVER_ACKNOWLEDGED)]
    state.phase = Phase.DONE
    return [*refusal, events.Close()]


def _drop_request(
    state: RequestState, event: events.Failed | events.CreationDropped, now: float
) -> Effects:
    return _withdraw_request(state, event.failure)


def _confirm_request(state: RequestState, event: events.ClientSeen, now: float) -> Effects:
    state.needs_confirmation = False
    return _run_attempt(state, now)


def _run_attempt(state: RequestState, now: float) -> Effects:
    if not state.record.node_id:
        return _wait_for_node(state, now)
    state.phase, state.timeout_at = Phase.RUNNING, math.inf
    # A flex attempt may be preempted, which its client must not notice.
    relay = [] if state.is_flex else [events.StartRelay()]
    if result := state.early_result:
        state.early_result = None
        effects = state.handle_event(result, now)
        return [*relay, *effects] if isinstance(result, events.Completed) else effects
    return relay


def _keep_result(
    state: RequestState, result: events.Completed | events.AttemptLost, now: float
) -> Effects:
    state.early_result = result
    return ()


def _complete_request(state: RequestState, completion: events.Completed, now: float) -> Effects:
    state.phase = Phase.FINALIZING
    return [events.CommitOutcome(completion)]


def _handle_loss(state: RequestState, loss: events.AttemptLost, now: float) -> Effects:
    if loss.cause != LINK_CLOSED:
        return _abandon_attempt(state, loss)
    state.phase, state.early_result = Phase.TRANSFERRING, loss
    return [events.Transfer()]


def _continue_without_node(state: RequestState, event: RequestEvent, now: float) -> Effects:
    loss, state.early_result = state.early_result, None
    if isinstance(loss, events.AttemptLost):
        return _abandon_attempt(state, loss)
    return _wait_for_node(state, now)


def _abandon_attempt(state: RequestState, loss: events.AttemptLost) -> Effects:
    retries = state.retries = state.retries or RetryHistory(state.record)
    successor = retries.judge_loss(state.record, loss, is_adopted=state.is_adopted)
    if isinstance(successor, Failure):
        return _finalize_request(state, successor)
    if loss.stop_reason not in (None, StopReason.SUPERSEDED):
        successor = replace(successor, previous_node_id=None)  # The node has reported the end.
    state.phase, state.record, state.is_adopted = Phase.ABANDONING, successor, False
    return [events.DropAttempt(), events.UpdateRecord()]


def _finish_abandonment(state: RequestState, commit: events.Committed, now: float) -> Effects:
    state.revision = commit.revision
    if state.failure:
        return _finalize_request(state, state.failure)
    return [events.AnnounceMove(), *_stop_previous_attempt(state, now)]


def _stop_previous_attempt(state: RequestState, now: float) -> Effects:
    if not (node_id := state.record.previous_node_id):
        return _wait_for_node(state, now)
    state.phase = Phase.STOPPING
    return [events.StopAttempt(node_id, state.record.attempt - 1)]


def _finish_stop(state: RequestState, stop: events.AttemptStopped, now: float) -> Effects:
    history = state.record.abandoned_attempts
    was_transfer_declined = history and history[-1].cause == LINK_CLOSED
    if not stop.is_link_lost or was_transfer_declined:
        return _wait_for_node(state, now)
    state.phase = Phase.TRANSFERRING
    return [events.Transfer()]


def _wait_for_node(state: RequestState, now: float) -> Effects:
    state.phase = Phase.WAITING
    return [*_restart_refusal_timeout(state, None, now), events.StartSearch()]


def _restart_refusal_timeout(
    state: RequestState, event: events.OtherNodeSeen | None, now: float
) -> Effects:
    has_refusal = state.retries and state.retries.refusal
    state.timeout_at = now + SECOND_OPINION_TIMEOUT_S if has_refusal else math.inf
    return ()


def _assign_node(state: RequestState, offer: events.Offered, now: float) -> Effects:
    started_count = state.record.started_count + 1
    state.phase = Phase.ASSIGNING
    state.record = replace(
        state.record,
        node_id=offer.node_id,
        started_count=started_count,
        previous_node_id=None,
        assigned_journal_s=offer.journal_time_s,
    )
    return [events.UpdateRecord()]


def _finish_assignment(state: RequestState, commit: events.Committed, now: float) -> Effects:
    state.revision = commit.revision
    if state.failure:
        return _finalize_request(state, state.failure)
    return [events.SendGrant(has_deadline=False), *_run_attempt(state, now)]


def _fail_request(state: RequestState, event: events.Failed, now: float) -> Effects:
    return _finalize_request(state, event.failure)


def _keep_failure(state: RequestState, event: events.Failed, now: float) -> Effects:
    state.failure = state.failure or event.failure
    return ()


def _handle_departure(state: RequestState, event: events.ClientLeft, now: float) -> Effects:
    if state.is_keyed and state.phase is not Phase.PLACING:
        return ()  # A repeat can still find the request.
    return state.handle_event(events.Failed(failures.CLIENT_GONE), now)


def _record_client(state: RequestState, event: events.ClientSeen, now: float) -> Effects:
    state.reader_seen_at = now
    return ()


def _check_timeouts(state: RequestState, tick: events.Tick, now: float) -> Effects:
    record, time_left_s = state.record, state.expires_at_journal_s - tick.journal_time_s
    if tick.may_have_reader:
        state.reader_seen_at = now
    if time_left_s < 0:
        return _finalize_request(
            state, failures.TIMED_OUT if record.node_id else failures.NO_CAPACITY
        )
    if now > state.timeout_at:
        refusal = state.retries.refusal if state.retries else None
        return _finalize_request(state, refusal or failures.NEVER_ACKNOWLEDGED)
    if state.phase is Phase.CONFIRMING and now - state.reader_seen_at > READER_TIMEOUT_S:
        return _finalize_request(state, failures.NEVER_ACKNOWLEDGED)
    is_overdue = state.is_flex and not record.node_id and time_left_s < REQUEST_TIMEOUT_S
    if is_overdue and not has_run(record):
        return _finalize_request(state, failures.NO_CAPACITY)
    if record.attempt > 1:
        return ()
    if state.needs_reader and now - state.reader_seen_at > READER_TIMEOUT_S:
        return _finalize_request(state, failures.CLIENT_GONE)
    return ()


def _limit_reader_wait(state: RequestState, stall: events.WriteStalled, now: float) -> Effects:
    if stall.duration_s > READER_TIMEOUT_S:
        return [events.FailReaders(is_limited_to_started_streams=False)]
    if state.phase is Phase.ABANDONING:  # A stream of the lost attempt can never continue.
        # A later owner cancels the request unless its other readers go there too.
        may_be_adopted = state.record.abandoned_attempts[-1].cause in (_SUPERSEDED, LINK_CLOSED)
        is_due = may_be_adopted and state.needs_reader and stall.duration_s > READER_TIMEOUT_S / 2
        return [events.FailReaders(is_limited_to_started_streams=not is_due)]
    return ()


def _finalize_request(state: RequestState, failure: Failure) -> Effects:
    state.phase, state.failure = Phase.FINALIZING, failure
    is_proven = failure.code == failures.ENGINE_CRASHED.code
    is_suspect = state.retries and state.retries.crash_count
    if is_proven or (is_suspect and failure.code == failures.CANCELLED.code):
        return [events.BlameTenant(is_proven), events.CommitOutcome(failure)]
    return [events.CommitOutcome(failure)]


def _handle_failed_effect(state: RequestState, event: events.EffectFailed, now: float) -> Effects:
    failure = failures.INTERNAL_FAILURE
    if event.has_write:
        if state.phase is not Phase.FINALIZING:
            state.failure = state.failure or failure
        return ()
    if state.phase < Phase.CONFIRMING:
        return _withdraw_request(state, failure)
    if state.phase is Phase.FINALIZING and state.failure is failure:
        return _disown_request(state, events.OwnershipLost(), now)  # A sweep adopts it again.
    return _finalize_request(state, failure)


def _finish_request(state: RequestState, commit: events.Committed, now: float) -> Effects:
    state.phase, state.revision, record = Phase.DONE, commit.revision, state.record
    if state.failure and (node_id := record.node_id or record.previous_node_id):
        stop = events.StopAttempt(node_id, record.attempt - (not record.node_id))
        return [events.PublishOutcome(), stop, events.Close()]
    return [events.PublishOutcome(), events.Close()]


def _disown_request(state: RequestState, event: events.OwnershipLost, now: float) -> Effects:
    state.phase = Phase.DONE
    return [*_refuse_unconfirmed_creation(state), events.Close()]


_Row: TypeAlias = dict[type[RequestEvent], Callable[[RequestState, Any, float], Effects]]

_ANY_PHASE: _Row = {
    events.ClientSeen: _record_client,
    events.ClientLeft: _handle_departure,
    events.OwnershipLost: _disown_request,
    events.EffectFailed: _handle_failed_effect,
}
_BETWEEN_WRITES: _Row = {**_ANY_PHASE, events.Failed: _fail_request, events.Tick: _check_timeouts}
_DURING_WRITE: _Row = {
    **_ANY_PHASE,
    events.Failed: _keep_failure,
    events.WriteStalled: _limit_reader_wait,
}

TRANSITIONS: dict[Phase, _Row] = {
    Phase.PLACING: {
        **_ANY_PHASE,
        events.Submitted: _start_request,
        events.Adopted: _resume_request,
        events.Offered: _accept_offer,
        events.Failed: _drop_request,
    },
    Phase.GRANTING: {
        **_ANY_PHASE,
        events.GrantSent: _check_grant,
        events.Completed: _settle_grant,
        events.AttemptLost: _settle_grant,
        events.Tick: _settle_grant,
        events.Failed: _keep_failure,
    },
    Phase.CREATING: {
        **_DURING_WRITE,
        events.Committed: _finish_creation,
        events.WriteStalled: _refuse_stalled_creation,
        events.GrantOverdue: _refuse_overdue_grant,
        events.CreationDropped: _drop_request,
        events.Completed: _keep_result,
        events.AttemptLost: _keep_result,
    },
    Phase.CONFIRMING: {
        **_BETWEEN_WRITES,
        events.ClientSeen: _confirm_request,
        events.Completed: _keep_result,
        events.AttemptLost: _keep_result,
    },
    Phase.RUNNING: {
        **_BETWEEN_WRITES,
        events.Completed: _complete_request,
        events.AttemptLost: _handle_loss,
    },
    Phase.TRANSFERRING: {**_BETWEEN_WRITES, events.TransferDeclined: _continue_without_node},
    Phase.ABANDONING: {**_DURING_WRITE, events.Committed: _finish_abandonment},
    Phase.STOPPING: {**_BETWEEN_WRITES, events.AttemptStopped: _finish_stop},
    Phase.WAITING: {
        **_BETWEEN_WRITES,
        events.Offered: _assign_node,
        events.OtherNodeSeen: _restart_refusal_timeout,
    },
    Phase.ASSIGNING: {**_DURING_WRITE, events.Committed: _finish_assignment},
    Phase.FINALIZING: {
        events.Committed: _finish_request,
        events.WriteStalled: _limit_reader_wait,
        events.OwnershipLost: _disown_request,
        events.EffectFailed: _handle_failed_effect,
    },
    Phase.DONE: {},
}
