"""The state machine of a request at the router that owns it: an event and `now` in, effects out.

`TRANSITIONS`, at the end, lists what each phase does with each event. Every timeout of a request is
decided here, on a `Tick`. The `CommitOrder` of its policy sets the order of the first phases:

| `CommitOrder`   | Phases until RUNNING, which FINALIZING and DONE follow |
|-----------------|--------------------------------------------------------|
| `WITH_GRANT`    | PLACING, GRANTING, CREATING                            |
| `BEFORE_GRANT`  | PLACING, CREATING, GRANTING; or a grant while CREATING |
| `BEFORE_SEARCH` | PLACING, CREATING, WAITING, ASSIGNING                  |

Invariants:
- At most one write is in progress, and it writes `record`.
- An event is relayed only while the committed record names its attempt and node.
- Readers learn the outcome, and so the finish reason, only after its commit.
- An acknowledged attempt is stopped at its node only after a commit that replaces it.
- The next attempt is placed only once the node has stopped the last, or its timeout has passed.
- A request is acknowledged only if neither the router nor the journal made its first grant late.
- A request relays nothing, and can only be refused, while its committed record `is_held`.
- A blocking turn without a key completes only for a client that waits or asks by ID.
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
from hearthline.router import failures
from hearthline.router.policy import CommitOrder, RequestPolicy
from hearthline.router.requests import events
from hearthline.router.requests.events import Effect, LossCause, RequestEvent
from hearthline.router.requests.retries import RetryHistory, has_run

REQUEST_TIMEOUT_S = 3600.0
"""The limit on a request's life, in journal time. For flex work it counts from the deadline."""
READER_TIMEOUT_S = 30.0
"""How long a request outlives its client, and how long a client waits for a stalled commit."""
REFUSAL_CONFIRMATION_TIMEOUT_S = 30.0
"""A node's refusal becomes final if no other node is usable for this long."""

_CREATION_TIMEOUT_S = 1.5
"""The limit on the first commit, from the arrival.

A tick enforces it, because the write itself may need two timeouts to fail.
"""
_EARLY_GRANT_TIMEOUT_S = 2.0
"""How long after its arrival a refused keyed request runs for its repeat without a commit."""
_ADOPTION_LINK_TIMEOUT_S = 2.0
"""How long an adopter waits for the home's link.

A router that has just started or resumed may claim a request before the home redials.
"""
_UNREAD_TIMEOUT_S = 60.0
"""How much longer than others a blocking flex request waits for an owner that is only cut off."""
_AVOIDANCE_TIMEOUT_S = 10.0
"""A search that avoids nodes starts again after this time, since the others may stay full."""
_BRIEF_AVOIDANCE_TIMEOUT_S = 1.0
"""The same for `SearchNarrowed.is_brief`. New requests take such a node's slots meanwhile."""
_REJECTION_TIMEOUT_S = 0.5
"""How long a router that stalled during a grant waits for the node to reject it."""

Effects: TypeAlias = Sequence[Effect]


class Phase(enum.IntEnum):
    """The stages of a request at its owner. Comparisons rely on their order."""

    PLACING = enum.auto()
    """Searching for the first node. Nothing is stored."""
    GRANTING = enum.auto()
    """Making sure that the first grant was in time."""
    CREATING = enum.auto()
    CONFIRMING = enum.auto()
    """Acknowledged to a submitter that may yet reject it, such as a forwarder that timed out."""
    RELEASING = enum.auto()
    """Committing the end of `Record.is_held`."""
    RUNNING = enum.auto()
    TRANSFERRING = enum.auto()
    """The link to the node is lost, and another router may still have one."""
    ABANDONING = enum.auto()
    """Committing the next attempt's number."""
    STOPPING = enum.auto()
    """Waiting for the previous attempt's node to stop it."""
    UNREAD = enum.auto()
    """Adopted from the flex queue, and its client may have lost its only way to the result."""
    WAITING = enum.auto()
    """Searching for the node of an accepted request."""
    ASSIGNING = enum.auto()
    """Committing that node."""
    AWAITING_READER = enum.auto()
    """Completed without a client or a key. Its commit would hold a spend limit or append a turn."""
    FINALIZING = enum.auto()
    DONE = enum.auto()
    """The request is refused or final, or has another owner."""


class RequestState:
    """What the owner knows about one request. Only `handle_event` changes the fields."""

    __slots__ = (
        "early_result",
        "expires_at_journal_s",
        "failure",
        "has_election",
        "held_offer",
        "is_adopted",
        "is_answered",
        "is_grant_held",
        "is_granted",
        "is_link_missing",
        "link_timeout_at",
        "may_grant_early",
        "needs_confirmation",
        "needs_reader",
        "needs_recipient",
        "phase",
        "policy",
        "reader_seen_at",
        "record",
        "retries",
        "revision",
        "search_timeout_at",
        "submitted_at",
        "timeout_at",
    )

    def __init__(
        self,
        record: Record,
        revision: int,
        expires_at_journal_s: float,
        policy: RequestPolicy,
        submitted_at: float = 0.0,
        *,
        needs_confirmation: bool = False,
        is_grant_held: bool = False,
        is_turn: bool = False,
    ) -> None:
        """`revision` is 0 for a new request, whose `record` has no node."""
        self.phase = Phase.PLACING
        self.record = record
        """The committed record, or the one that is being written."""
        self.revision = revision
        self.expires_at_journal_s = expires_at_journal_s
        self.policy = policy
        self.submitted_at = submitted_at
        self.needs_reader = policy.needs_reader
        self.needs_recipient = is_turn and not policy.is_id_disclosed
        """Whether a completion without a client would double a turn that an SDK sends again."""
        self.needs_confirmation = needs_confirmation
        self.is_grant_held = is_grant_held
        """Whether the first grant waits until the request has won its idempotency key."""
        self.has_election = False
        """Whether an adopter awaits `ElectionRepeated`, before which it starts no attempt."""
        self.may_grant_early: bool | None = None
        """Whether the grant may precede the commit. None until `KeyChecked`, except in a retry."""
        self.held_offer: events.Offered | None = None
        """An offer that has arrived before `KeyChecked`."""
        self.is_answered = bool(revision)
        """Whether the submitter has its acknowledgement or refusal."""
        self.is_granted = False
        """Whether a new request's first grant has been sent."""
        self.is_adopted = False
        """Whether an earlier owner may have relayed events of the record's attempt."""
        self.failure: Failure | None = None
        """The outcome, if it was decided while a write was in progress."""
        self.early_result: events.Completed | events.AttemptLost | None = None
        """The attempt's result, kept until a phase can act on it."""
        self.retries: RetryHistory | None = None
        self.timeout_at = math.inf
        """When the first grant is late, or else when the current phase times out."""
        self.reader_seen_at = math.inf
        self.search_timeout_at = math.inf
        """When a search that avoids nodes starts again."""
        self.is_link_missing = False
        """Whether the adoption waits for a link to the attempt's node, until `link_timeout_at`."""
        self.link_timeout_at = math.inf

    @property
    def is_done(self) -> bool:
        return self.phase is Phase.DONE

    @property
    def accepts_clients(self) -> bool:
        """Whether clients may attach.

        They may not while the request can still be refused, and so lose its idempotency key.
        """
        return self.phase >= Phase.CONFIRMING and self.failure is not failures.NEVER_ACKNOWLEDGED

    @property
    def has_uncommitted_grant(self) -> bool:
        return self.is_granted and not self.revision

    @property
    def is_unconfirmed(self) -> bool:
        return self.phase is Phase.CONFIRMING

    @property
    def may_get_replay(self) -> bool:
        """Whether the node may yet send events that an earlier owner has relayed."""
        is_running = self.phase in (Phase.RUNNING, Phase.TRANSFERRING)
        return is_running and self.is_adopted and self.policy.is_id_disclosed

    def get_readable_attempt(self, cursor_attempt: int | None) -> int | None:
        """Return the attempt that a cursor must be on, or None if it has to wait for a commit."""
        if self.phase is not Phase.ABANDONING:
            return self.record.attempt
        # Until the abandonment commits, an adopter may yet continue the attempt.
        return None if cursor_attempt in (None, self.record.attempt) else self.record.attempt - 1

    def handle_event(self, event: RequestEvent, now: float) -> Effects:
        """Apply `event`, and return its effects.

        An event that the phase does not list is obsolete.
        """
        transition = TRANSITIONS[self.phase].get(type(event))
        return transition(self, event, now) if transition else ()


def _start_request(state: RequestState, event: events.Submitted, now: float) -> Effects:
    if state.policy.commit_order is not CommitOrder.BEFORE_SEARCH:
        return [events.StartSearch()]
    state.phase = Phase.CREATING
    return [events.CreateRecord()]


def _check_commit_turn(state: RequestState, tick: events.Tick, now: float) -> Effects:
    """Check the journal for queued work whose commit turn is overdue.

    In an outage or a full journal, no write ends that wait.
    """
    is_queued = state.policy.commit_order is CommitOrder.BEFORE_SEARCH
    is_overdue = now - state.submitted_at > _CREATION_TIMEOUT_S
    return [events.CheckJournal()] if is_queued and is_overdue else ()


def _resume_request(state: RequestState, event: events.Adopted, now: float) -> Effects:
    if state.record.is_held:
        return _finalize_request(state, failures.NEVER_ACKNOWLEDGED)
    state.reader_seen_at, state.retries = now, RetryHistory(state.record)
    state.needs_confirmation = state.policy.is_keyed  # A client that has its ID shows that it won.
    state.has_election = event.has_election
    if state.record.node_id is None:
        is_unread = state.needs_reader and not state.policy.is_id_disclosed
        if state.policy.is_flex and is_unread and state.record.attempt == 1:
            state.phase, state.reader_seen_at = Phase.UNREAD, now + _UNREAD_TIMEOUT_S
            return ()
        # No node tells a previous owner, where the client of flex work may still wait.
        if state.policy.is_flex and not state.needs_recipient:
            state.needs_reader = False
        return _stop_previous_attempt(state, now)
    state.is_adopted, state.link_timeout_at = (
        state.policy.is_relayed,
        now + _ADOPTION_LINK_TIMEOUT_S,
    )
    return [events.SendAdopt(), *_run_attempt(state, now)]


def _queue_for_client(state: RequestState, event: events.ClientSeen, now: float) -> Effects:
    _record_client(state, event, now)
    return _wait_for_node(state, now)


def _wait_for_link(state: RequestState, event: events.LinkMissing, now: float) -> Effects:
    if now < state.link_timeout_at:
        state.is_link_missing = True
        return ()
    loss = events.AttemptLost(
        LossCause.LINK_CLOSED, "no link to the node", wall_time=event.wall_time
    )
    return _handle_loss(state, loss, now)


def _accept_offer(state: RequestState, offer: events.Offered, now: float) -> Effects:
    """Grant the first offer, or commit the record first if the request has an idempotency key."""
    is_commit_first = state.policy.commit_order is CommitOrder.BEFORE_GRANT
    if is_commit_first and state.may_grant_early is None:
        state.held_offer = offer
        return [events.FlushKeyCheck()]
    send_by, commit_due_at = offer.send_by, max(offer.send_by, offer.refuse_at)
    if is_commit_first and (now > send_by or state.is_grant_held or not state.may_grant_early):
        state.may_grant_early, send_by = False, commit_due_at
    if now > send_by:
        return _withdraw_request(state, failures.ROUTER_STALLED)
    state.record = replace(state.record, node_id=offer.node_id, started_count=1)
    state.timeout_at = send_by
    grant_due_at = offer.grant_due_at if state.may_grant_early else math.inf
    if is_commit_first:
        state.phase = Phase.CREATING
        return [events.CreateRecord(grant_due_at, commit_due_at)]
    state.phase, state.is_granted = Phase.GRANTING, True
    return [events.SendGrant(has_deadline=True)]


def _record_key_check(state: RequestState, check: events.KeyChecked, now: float) -> Effects:
    if state.may_grant_early is None:
        state.may_grant_early = check.may_grant_early
    return _accept_offer(state, state.held_offer, now) if state.held_offer else ()


def _check_grant(state: RequestState, event: events.GrantSent, now: float) -> Effects:
    """Accept a grant that was sent in time. After a late send, wait for the node's rejection.

    A stall can begin between any check and the send, so only the node knows what was late.
    """
    if now <= state.timeout_at:
        return _accept_grant(state, now)
    state.timeout_at = now + _REJECTION_TIMEOUT_S
    return ()


def _resolve_pending_grant(state: RequestState, event: RequestEvent, now: float) -> Effects:
    if isinstance(event, events.AttemptLost):
        if event.cause is not LossCause.REJECTED:
            return _withdraw_request(state, failures.NOT_READY)
        late_failure = failures.KEY_RELEASED if state.policy.is_keyed else failures.ROUTER_STALLED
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
    if state.is_granted or state.is_grant_held or state.failure or not state.record.node_id:
        return _acknowledge_request(state, now)
    state.is_granted = True
    if state.is_answered:
        # It runs for its repeat, whose own creation would wait for the same slow journal.
        return [events.SendGrant(has_deadline=False), *_acknowledge_request(state, now)]
    state.phase = Phase.GRANTING
    return [events.SendGrant(has_deadline=True)]


def _check_creation(state: RequestState, tick: events.Tick, now: float) -> Effects:
    has_timeout = state.policy.commit_order is not CommitOrder.BEFORE_SEARCH
    timeout_s = _EARLY_GRANT_TIMEOUT_S if state.is_answered else _CREATION_TIMEOUT_S
    is_overdue = has_timeout and now - state.submitted_at > timeout_s
    return _refuse_stalled_creation(state, tick, now) if is_overdue else ()


def _refuse_stalled_creation(state: RequestState, event: RequestEvent, now: float) -> Effects:
    """Refuse a request whose creation is overdue, while its write continues.

    A keyed request that has no grant yet then runs for its repeat. One that is already running is
    stopped, because its repeat could start elsewhere meanwhile.
    """
    if state.is_answered:
        return _stop_early_grant(state)
    if state.is_granted or not state.policy.is_keyed:
        state.failure = failures.NEVER_ACKNOWLEDGED
    return _refuse_request(state, failures.CREATION_UNCONFIRMED)


def _stop_early_grant(state: RequestState) -> Effects:
    """Stop the uncommitted attempt of a keyed request that has already been refused."""
    node_id = state.record.node_id
    if state.failure or not (node_id and state.policy.is_keyed and state.has_uncommitted_grant):
        return ()
    state.failure = failures.NEVER_ACKNOWLEDGED
    return [events.DropAttempt(), events.StopAttempt(node_id, 1)]


def _handle_due_grant(state: RequestState, event: events.GrantDue, now: float) -> Effects:
    """Send the grant before the commit. After a stall, do not: the commit would be overdue."""
    if state.failure or state.is_answered or event.has_stalled or now > state.timeout_at:
        return ()
    state.is_granted = True
    return [events.SendGrant(has_deadline=True)]


def _refuse_overdue_commit(state: RequestState, event: events.CommitOverdue, now: float) -> Effects:
    """Refuse the submitter.

    The request still runs for its repeat, unless the router has stalled before the grant.
    """
    if state.is_answered:
        return ()
    if state.failure or (event.has_stalled and not state.is_granted):
        return _refuse_late_grant(state)
    state.is_answered = True
    return [events.AnswerSubmitter(failures.JOURNAL_SLOW)]


def _check_early_grant(state: RequestState, event: events.GrantSent, now: float) -> Effects:
    return _refuse_late_grant(state) if now > state.timeout_at else ()


def _refuse_late_grant(state: RequestState) -> Effects:
    state.failure = state.failure or failures.NEVER_ACKNOWLEDGED
    return _refuse_request(state, failures.KEY_RELEASED)


def _acknowledge_request(state: RequestState, now: float) -> Effects:
    if state.failure:
        return _withdraw_request(state, state.failure)
    answer = [] if state.is_answered else [events.AnswerSubmitter(None)]
    state.is_answered, state.reader_seen_at = True, now
    if state.needs_confirmation or state.record.is_held:
        state.phase = Phase.CONFIRMING
        state.timeout_at = now + READER_TIMEOUT_S if state.record.is_held else math.inf
        return answer
    return [*answer, *_run_attempt(state, now)]


def _refuse_request(state: RequestState, failure: Failure) -> Effects:
    if state.is_answered:
        return ()
    state.is_answered = True
    may_run_for_repeat = state.policy.is_keyed and not state.has_uncommitted_grant
    if may_run_for_repeat or not (node_id := state.record.node_id):
        return [events.AnswerSubmitter(failure)]
    return [events.AnswerSubmitter(failure), events.DropAttempt(), events.StopAttempt(node_id, 1)]


def _withdraw_request(state: RequestState, failure: Failure) -> Effects:
    """Refuse a request that has no write in progress, and finalize its record if it has one."""
    refusal = _stop_early_grant(state) if state.is_answered else _refuse_request(state, failure)
    if state.revision:
        return [*refusal, *_finalize_request(state, state.failure or failures.NEVER_ACKNOWLEDGED)]
    state.phase = Phase.DONE
    return [*refusal, events.Close()]


def _drop_request(
    state: RequestState, event: events.Failed | events.CreationDropped, now: float
) -> Effects:
    return _withdraw_request(state, event.failure)


def _confirm_request(state: RequestState, event: RequestEvent, now: float) -> Effects:
    state.needs_confirmation = False
    return () if state.record.is_held else _run_attempt(state, now)


def _release_request(state: RequestState, event: events.Released, now: float) -> Effects:
    if not state.record.is_held:
        return ()
    state.phase, state.record = Phase.RELEASING, replace(state.record, is_held=False)
    return [events.UpdateRecord()]


def _finish_release(state: RequestState, commit: events.Committed, now: float) -> Effects:
    state.revision, state.reader_seen_at, state.timeout_at = commit.revision, now, math.inf
    if state.failure:
        return [events.AnnounceRelease(), *_finalize_request(state, state.failure)]
    return [events.AnnounceRelease(), *_confirm_request(state, commit, now)]


def _apply_key_decision(state: RequestState, decision: events.KeyDecided, now: float) -> Effects:
    """Continue or fail the request, according to the election of its idempotency key.

    A request that a repeat has already confirmed has won, whatever its own election says.
    """
    if state.phase > Phase.CONFIRMING:
        return ()
    if not decision.has_won:
        return state.handle_event(events.Failed(failures.NEVER_ACKNOWLEDGED), now)
    state.needs_confirmation = False
    return _confirm_request(state, decision, now) if state.phase is Phase.CONFIRMING else ()


def _apply_repeated_election(
    state: RequestState, election: events.ElectionRepeated, now: float
) -> Effects:
    """Fail an adopted request that has lost its key, since no client can have its ID."""
    state.has_election = False
    if election.has_won is False and state.needs_confirmation:
        return state.handle_event(events.Failed(failures.NEVER_ACKNOWLEDGED), now)
    state.needs_confirmation &= not election.has_won
    return _wait_for_node(state, now) if state.phase is Phase.WAITING else ()


def _run_attempt(state: RequestState, now: float) -> Effects:
    if not state.record.node_id:
        state.is_grant_held = False
        return _wait_for_node(state, now)
    state.phase, state.timeout_at = Phase.RUNNING, math.inf
    relay = [events.StartRelay()] if state.policy.is_relayed else []
    if state.is_grant_held:
        state.is_grant_held, state.is_granted = False, True
        return [events.SendGrant(has_deadline=False), *relay]
    if result := state.early_result:
        state.early_result = None
        effects = state.handle_event(result, now)
        return [*relay, *effects] if isinstance(result, events.Completed) else effects
    return relay


def _check_running_request(state: RequestState, tick: events.Tick, now: float) -> Effects:
    if (effects := _check_timeouts(state, tick, now)) or not state.is_link_missing:
        return effects
    state.is_link_missing = False
    return [events.SendAdopt(), *_run_attempt(state, now)]


def _decide_hedge(state: RequestState, event: events.FirstTokenOverdue, now: float) -> Effects:
    """Replace a slow attempt, at most once.

    Flex work is exempt, because it may wait at its node, and so are requests with tools, whose
    calls an engine may buffer.
    """
    was_hedged = any(lost.cause == LossCause.SLOW for lost in state.record.abandoned_attempts)
    return () if was_hedged or state.policy.is_flex or event.has_tools else [events.TakeHedge()]


def _keep_result(
    state: RequestState, result: events.Completed | events.AttemptLost, now: float
) -> Effects:
    state.early_result = result
    return ()


def _complete_request(state: RequestState, completion: events.Completed, now: float) -> Effects:
    may_hold_limit = state.record.reservation and state.record.attempt == 1
    if state.needs_reader and (may_hold_limit or state.needs_recipient):
        state.phase, state.early_result = Phase.AWAITING_READER, completion
        return [events.CheckReader()]
    state.phase = Phase.FINALIZING
    return [events.CommitOutcome(completion)]


def _commit_completion(state: RequestState, event: RequestEvent, now: float) -> Effects:
    completion, state.early_result, state.phase = state.early_result, None, Phase.FINALIZING
    assert isinstance(completion, events.Completed), "AWAITING_READER without a completion"
    return [events.CommitOutcome(completion)]


def _handle_loss(state: RequestState, loss: events.AttemptLost, now: float) -> Effects:
    if loss.cause is not LossCause.LINK_CLOSED:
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
    successor = retries.decide_retry(state.record, loss, is_adopted=state.is_adopted)
    if isinstance(successor, Failure):
        return _finalize_request(state, successor)
    if loss.cause.has_ended:
        successor = replace(successor, previous_node_id=None)
    state.phase, state.record, state.is_adopted = Phase.ABANDONING, successor, False
    return [events.DropAttempt(), events.UpdateRecord(is_move=True)]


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
    attempts = state.record.abandoned_attempts
    was_transfer_declined = attempts and attempts[-1].cause == LossCause.LINK_CLOSED
    if not stop.is_link_lost or was_transfer_declined:
        return _wait_for_node(state, now)
    state.phase = Phase.TRANSFERRING
    return [events.Transfer()]


def _wait_for_node(state: RequestState, now: float) -> Effects:
    state.phase, state.search_timeout_at = Phase.WAITING, math.inf
    if state.has_election:
        return ()
    return [*_restart_refusal_timeout(state, None, now), events.StartSearch()]


def _limit_avoidance(state: RequestState, event: events.SearchNarrowed, now: float) -> Effects:
    timeout_s = _BRIEF_AVOIDANCE_TIMEOUT_S if event.is_brief else _AVOIDANCE_TIMEOUT_S
    state.search_timeout_at = now + timeout_s
    return ()


def _check_waiting_request(state: RequestState, tick: events.Tick, now: float) -> Effects:
    if timeout_effects := _check_timeouts(state, tick, now):
        return timeout_effects
    effects: list[Effect] = [events.CheckOtherNodes()] if state.timeout_at < math.inf else []
    if now > state.search_timeout_at:
        state.search_timeout_at = math.inf
        effects.append(events.StartSearch(has_waited=True))
    return effects


def _restart_refusal_timeout(
    state: RequestState, event: events.OtherNodeSeen | None, now: float
) -> Effects:
    has_refusal = state.retries and state.retries.refusal
    state.timeout_at = now + REFUSAL_CONFIRMATION_TIMEOUT_S if has_refusal else math.inf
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


def _fail_request(
    state: RequestState, event: events.Failed | events.CompletionRefused, now: float
) -> Effects:
    return _finalize_request(state, event.failure)


def _keep_failure(state: RequestState, event: events.Failed, now: float) -> Effects:
    state.failure = state.failure or event.failure
    return ()


def _handle_departure(state: RequestState, event: events.ClientLeft, now: float) -> Effects:
    if state.policy.is_keyed and state.has_uncommitted_grant:
        return _refuse_stalled_creation(state, event, now)
    is_held = state.record.is_held and state.phase is Phase.CONFIRMING
    if state.policy.is_keyed and state.phase is not Phase.PLACING and not is_held:
        return ()  # A repeat can still find the request.
    return state.handle_event(events.Failed(failures.CLIENT_GONE), now)


def _record_client(state: RequestState, event: events.ClientSeen, now: float) -> Effects:
    state.reader_seen_at, state.needs_confirmation = now, False
    return ()


def _check_timeouts(state: RequestState, tick: events.Tick, now: float) -> Effects:
    """Finalize a request that has expired, has lost its reader or was never confirmed."""
    record, time_left_s = state.record, state.expires_at_journal_s - tick.journal_time_s
    if tick.may_have_reader and state.phase is not Phase.UNREAD:
        state.reader_seen_at = now
    if time_left_s < 0:
        return _finalize_request(
            state, failures.TIMED_OUT if record.node_id else failures.NO_CAPACITY
        )
    if now > state.timeout_at:
        refusal = state.retries.refusal if state.retries else None
        return _finalize_request(state, refusal or failures.NEVER_ACKNOWLEDGED)
    is_unread = now - state.reader_seen_at > READER_TIMEOUT_S
    if is_unread and state.phase is Phase.CONFIRMING and not state.policy.is_keyed:
        return _finalize_request(state, failures.NEVER_ACKNOWLEDGED)
    is_overdue = state.policy.is_flex and not record.node_id and time_left_s < REQUEST_TIMEOUT_S
    if is_overdue and not has_run(record):
        return _finalize_request(state, failures.NO_CAPACITY)
    if record.attempt > 1 and state.phase is not Phase.AWAITING_READER:
        return ()
    if state.needs_reader and is_unread:
        # A client that still waits at the previous owner needs an error that it can retry.
        is_parked = state.phase is Phase.UNREAD
        return _finalize_request(state, failures.NO_CAPACITY if is_parked else failures.CLIENT_GONE)
    return ()


def _limit_reader_wait(state: RequestState, stall: events.WriteStalled, now: float) -> Effects:
    if stall.duration_s > READER_TIMEOUT_S:
        return [events.FailReaders(is_limited_to_started_streams=False)]
    if state.phase is Phase.ABANDONING:  # A stream of the lost attempt can never continue.
        # A later owner cancels the request unless its other readers go there too.
        cause = state.record.abandoned_attempts[-1].cause
        may_be_adopted = cause in (LossCause.SUPERSEDED, LossCause.LINK_CLOSED)
        is_due = may_be_adopted and state.needs_reader and stall.duration_s > READER_TIMEOUT_S / 2
        return [events.FailReaders(is_limited_to_started_streams=not is_due)]
    return ()


def _finalize_request(state: RequestState, failure: Failure) -> Effects:
    if state.record.is_held:
        failure = failures.NEVER_ACKNOWLEDGED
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
    if state.phase is Phase.FINALIZING and (state.failure is failure or state.record.is_held):
        return _release_ownership(state, events.OwnershipLost(), now)  # A sweep adopts it again.
    return _finalize_request(state, failure)


def _finish_request(state: RequestState, commit: events.Committed, now: float) -> Effects:
    state.phase, state.revision, record = Phase.DONE, commit.revision, state.record
    if state.failure and (node_id := record.node_id or record.previous_node_id):
        stop = events.StopAttempt(node_id, record.attempt - (not record.node_id))
        return [events.PublishOutcome(), stop, events.Close()]
    return [events.PublishOutcome(), events.Close()]


def _release_ownership(state: RequestState, event: events.OwnershipLost, now: float) -> Effects:
    state.phase = Phase.DONE
    return [*_refuse_request(state, failures.CREATION_UNCONFIRMED), events.Close()]


_Row: TypeAlias = dict[type[RequestEvent], Callable[[RequestState, Any, float], Effects]]

_ANY_PHASE: _Row = {
    events.ClientSeen: _record_client,
    events.ClientLeft: _handle_departure,
    events.KeyDecided: _apply_key_decision,
    events.ElectionRepeated: _apply_repeated_election,
    events.FirstTokenOverdue: _decide_hedge,
    events.OwnershipLost: _release_ownership,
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
        events.KeyChecked: _record_key_check,
        events.Failed: _drop_request,
        events.Tick: _check_commit_turn,
    },
    Phase.GRANTING: {
        **_ANY_PHASE,
        events.GrantSent: _check_grant,
        events.Completed: _resolve_pending_grant,
        events.AttemptLost: _resolve_pending_grant,
        events.Tick: _resolve_pending_grant,
        events.Failed: _keep_failure,
    },
    Phase.CREATING: {
        **_DURING_WRITE,
        events.Committed: _finish_creation,
        events.WriteStalled: _refuse_stalled_creation,
        events.Tick: _check_creation,
        events.GrantDue: _handle_due_grant,
        events.GrantSent: _check_early_grant,
        events.CommitOverdue: _refuse_overdue_commit,
        events.CreationDropped: _drop_request,
        events.Completed: _keep_result,
        events.AttemptLost: _keep_result,
    },
    Phase.CONFIRMING: {
        **_BETWEEN_WRITES,
        events.ClientSeen: _confirm_request,
        events.Released: _release_request,
        events.Completed: _keep_result,
        events.AttemptLost: _keep_result,
    },
    Phase.RELEASING: {
        **_DURING_WRITE,
        events.Committed: _finish_release,
        events.Completed: _keep_result,
        events.AttemptLost: _keep_result,
    },
    Phase.RUNNING: {
        **_BETWEEN_WRITES,
        events.Completed: _complete_request,
        events.AttemptLost: _handle_loss,
        events.LinkMissing: _wait_for_link,
        events.Tick: _check_running_request,
    },
    Phase.TRANSFERRING: {**_BETWEEN_WRITES, events.TransferDeclined: _continue_without_node},
    Phase.ABANDONING: {**_DURING_WRITE, events.Committed: _finish_abandonment},
    Phase.STOPPING: {**_BETWEEN_WRITES, events.AttemptStopped: _finish_stop},
    Phase.UNREAD: {**_BETWEEN_WRITES, events.ClientSeen: _queue_for_client},
    Phase.WAITING: {
        **_BETWEEN_WRITES,
        events.Offered: _assign_node,
        events.OtherNodeSeen: _restart_refusal_timeout,
        events.SearchNarrowed: _limit_avoidance,
        events.Tick: _check_waiting_request,
    },
    Phase.ASSIGNING: {**_DURING_WRITE, events.Committed: _finish_assignment},
    Phase.AWAITING_READER: {
        **_BETWEEN_WRITES,
        events.CompletionAllowed: _commit_completion,
    },
    Phase.FINALIZING: {
        events.Committed: _finish_request,
        events.CompletionRefused: _fail_request,
        events.WriteStalled: _limit_reader_wait,
        events.OwnershipLost: _release_ownership,
        events.EffectFailed: _handle_failed_effect,
    },
    Phase.DONE: {},
}
