"""The request's state machine, without a loop: events in, effects out."""

import math
import random

import pytest
from msgspec.structs import replace

from hearthline.billing.spend import Reservation
from hearthline.journal.records import Mode, Record
from hearthline.protocol.events import TokenCounts
from hearthline.protocol.messages import StopReason
from hearthline.router import failures
from hearthline.router.policy import STREAMING, build_policy
from hearthline.router.requests import events
from hearthline.router.requests.events import LossCause
from hearthline.router.requests.retries import MAX_STARTED_ATTEMPTS
from hearthline.router.requests.state import (
    READER_TIMEOUT_S,
    REFUSAL_CONFIRMATION_TIMEOUT_S,
    REQUEST_TIMEOUT_S,
    Phase,
    RequestState,
)

COMPLETED = events.Completed([], TokenCounts())


def create_state(
    expires_at_journal_s=REQUEST_TIMEOUT_S,
    is_background=False,
    needs_confirmation=False,
    is_held=False,
    **flags,
):
    policy = build_policy(Mode.BACKGROUND if is_background else Mode.STREAMING, **flags)
    record = Record("session", 1, None, 0, is_held=is_held)
    return RequestState(
        record, 0, expires_at_journal_s, policy, needs_confirmation=needs_confirmation
    )


def feed_events(state, *request_events, now=0.0):
    """Return the names of the effects."""
    return [
        type(effect).__name__
        for event in request_events
        for effect in state.handle_event(event, now)
    ]


def start_request(**options):
    state = create_state(**options)
    feed_events(
        state, events.Submitted(), events.Offered("a", 1), events.GrantSent(), events.Committed(1)
    )
    return state


def create_loss(reason, **fields):
    return events.AttemptLost(LossCause[reason.name], "the message", **fields)


def move_request(state, loss, node_id):
    """Lose the attempt, and start the next on `node_id` unless the request fails."""
    feed_events(state, loss)
    if state.phase is Phase.ABANDONING:
        feed_events(state, events.Committed(2), events.Offered(node_id, 1), events.Committed(3))


def test_commit_overlaps_the_prefill_and_precedes_the_relay():
    state = create_state()
    assert feed_events(state, events.Submitted(), events.Offered("a", 1), events.GrantSent()) == [
        "StartSearch",
        "SendGrant",
        "CreateRecord",
    ]
    assert feed_events(state, COMPLETED) == []
    expected = ["AnswerSubmitter", "StartRelay", "CommitOutcome"]
    assert feed_events(state, events.Committed(1)) == expected
    assert feed_events(state, events.Committed(2)) == ["PublishOutcome", "Close"]


def test_keyed_request_is_committed_before_its_grant():
    state = create_state(is_keyed=True)
    assert feed_events(state, events.Offered("a", 1)) == ["FlushKeyCheck"]
    assert feed_events(state, events.KeyChecked(may_grant_early=False)) == ["CreateRecord"]
    assert feed_events(state, events.Committed(1)) == ["SendGrant"]


@pytest.mark.parametrize("grant_due_at", [-1, 0.5])
def test_keyed_request_without_slack_is_granted_first_and_stopped_if_it_is_a_repeat(grant_due_at):
    state = create_state(is_keyed=True)
    feed_events(state, events.KeyChecked(may_grant_early=True))
    offer, due = events.Offered("a", 1, None, grant_due_at), events.GrantDue(False)
    effects = feed_events(state, offer, due, events.GrantSent())
    assert sorted(effects) == ["CreateRecord", "SendGrant"]
    expected = ["AnswerSubmitter", "DropAttempt", "StopAttempt", "Close"]
    assert feed_events(state, events.CreationDropped(failures.KEY_EXPIRED)) == expected


def test_moved_request_waits_for_a_node_until_its_total_time_ends():
    state = start_request()
    feed_events(state, create_loss(StopReason.RECLAIMED), events.Committed(2))
    assert feed_events(state, events.Tick(REQUEST_TIMEOUT_S - 1, False), now=1e6) == []
    feed_events(state, events.Tick(REQUEST_TIMEOUT_S + 1, False), now=1e6)
    assert state.failure == failures.NO_CAPACITY


def test_next_attempt_is_placed_only_after_the_node_has_stopped_the_last():
    state = start_request()
    effects = feed_events(state, events.AttemptLost(LossCause.SLOW), events.Committed(2))
    assert effects == ["DropAttempt", "UpdateRecord", "AnnounceMove", "StopAttempt"]
    assert feed_events(state, events.AttemptStopped(is_link_lost=True)) == ["Transfer"]
    assert feed_events(state, events.TransferDeclined()) == ["StartSearch"]


def test_only_the_first_power_cut_of_each_home_is_free():
    state, loss = start_request(), create_loss(StopReason.RECLAIMED)
    for index in range(20):
        move_request(state, loss, f"home-{index}")
    for _ in range(MAX_STARTED_ATTEMPTS):
        move_request(state, loss, "home-0")
        assert state.phase is Phase.RUNNING
    move_request(state, loss, "home-0")
    assert state.failure.code == "attempts_exhausted"


def test_flex_request_is_acknowledged_unplaced_and_preempted_unseen():
    state = create_state(is_flex=True)
    effects = feed_events(state, events.Submitted(), events.Committed(1))
    assert effects == ["CreateRecord", "AnswerSubmitter", "StartSearch"]
    for _ in range(20):
        effects = feed_events(state, events.Offered("a", 1), events.Committed(2))
        assert effects == ["UpdateRecord", "SendGrant"]
        feed_events(state, create_loss(StopReason.PREEMPTED), events.Committed(3))
    assert (state.phase, state.record.was_restarted) == (Phase.WAITING, False)


def test_flex_request_fails_at_its_deadline_unless_it_has_started():
    state = create_state(REQUEST_TIMEOUT_S + 600, is_flex=True, is_background=True)
    feed_events(state, events.Submitted(), events.Committed(1))
    assert feed_events(state, events.Tick(599, False)) == []
    feed_events(state, events.Tick(601, False))
    assert state.failure == failures.NO_CAPACITY


def test_forwarded_request_has_no_outcome_before_its_confirmation():
    state = start_request(needs_confirmation=True)
    assert feed_events(state, COMPLETED) == []
    assert feed_events(state, events.ClientSeen()) == ["StartRelay", "CommitOutcome"]
    assert state.failure is None


def test_unconfirmed_request_is_stopped():
    state = start_request(needs_confirmation=True, is_background=True)
    feed_events(state, events.Tick(0, False), now=READER_TIMEOUT_S + 1)
    assert state.failure == failures.NEVER_ACKNOWLEDGED
    assert "StopAttempt" in feed_events(state, events.Committed(2))


@pytest.mark.parametrize(
    ("has_won", "expected_effects", "expected_failure"),
    [
        (True, ["StartRelay", "CommitOutcome"], None),
        (False, ["CommitOutcome"], failures.NEVER_ACKNOWLEDGED),
    ],
)
def test_keyed_request_relays_nothing_before_its_key_is_decided(
    has_won, expected_effects, expected_failure
):
    state = create_state(is_keyed=True, needs_confirmation=True)
    feed_events(state, events.KeyChecked(False), events.Offered("a", 1))
    feed_events(state, events.Committed(1), events.GrantSent())
    assert feed_events(state, COMPLETED, events.Tick(0, False), now=READER_TIMEOUT_S + 1) == []
    effects = feed_events(state, events.KeyDecided(has_won))
    assert (effects, state.failure) == (expected_effects, expected_failure)


def test_keyed_request_that_a_client_has_seen_is_never_cancelled_as_a_loser():
    state = create_state(is_keyed=True, needs_confirmation=True)
    feed_events(state, events.KeyChecked(False), events.Offered("a", 1))
    feed_events(state, events.Committed(1), events.GrantSent())
    assert feed_events(state, events.ClientSeen(), events.KeyDecided(False)) == ["StartRelay"]


def test_adoption_waits_for_the_link_of_its_node_and_then_offers_the_request():
    state = RequestState(start_request().record, 4, REQUEST_TIMEOUT_S, STREAMING)
    feed_events(state, events.Adopted(), events.LinkMissing(0))
    assert feed_events(state, events.Tick(0, True), now=1) == ["SendAdopt", "StartRelay"]
    assert feed_events(state, events.Tick(0, True), now=1.5) == []
    assert feed_events(state, events.LinkMissing(0), now=2) == ["Transfer"]


@pytest.mark.parametrize("has_client", [False, True])
def test_adopted_blocking_flex_request_runs_only_for_a_client(has_client):
    """K1205."""
    policy = build_policy(Mode.BLOCKING, is_flex=True)
    state = RequestState(Record("session", 1, None, 0), 4, 2 * REQUEST_TIMEOUT_S, policy)
    assert feed_events(state, events.Adopted(), events.Tick(0, True)) == []
    assert feed_events(state, events.Tick(0, False), now=80) == []
    if has_client:
        assert feed_events(state, events.ClientSeen(), now=80) == ["StartSearch"]
    else:
        assert feed_events(state, events.Tick(0, False), now=100) == ["CommitOutcome"]


@pytest.mark.parametrize("has_client", [False, True])
def test_adopted_flex_turn_that_has_moved_completes_only_for_a_client(has_client):
    policy, record = build_policy(Mode.BLOCKING, is_flex=True), Record("session", 2, None, 1)
    state = RequestState(record, 4, 2 * REQUEST_TIMEOUT_S, policy, is_turn=True)
    feed_events(state, events.Adopted(), events.Offered("a", 1), events.Committed(5))
    assert feed_events(state, COMPLETED) == ["CheckReader"]
    event = events.CompletionAllowed() if has_client else events.Tick(0, False)
    assert feed_events(state, event, now=READER_TIMEOUT_S + 1) == ["CommitOutcome"]
    assert state.failure == (None if has_client else failures.CLIENT_GONE)


def test_search_that_avoids_nodes_starts_again_once():
    state = start_request()
    loss = create_loss(StopReason.ENGINE_FAILED)
    feed_events(state, loss, events.Committed(2), events.SearchNarrowed())
    effects = [state.handle_event(events.Tick(0, True), now) for now in (9, 11, 30)]
    assert effects == [[], [events.StartSearch(has_waited=True)], []]


def test_only_one_attempt_without_tools_is_replaced_for_slowness():
    state, overdue = start_request(), events.FirstTokenOverdue(has_tools=False)
    assert feed_events(state, events.FirstTokenOverdue(has_tools=True), overdue) == ["TakeHedge"]
    feed_events(state, events.AttemptLost(LossCause.SLOW), events.Committed(2))
    feed_events(state, events.AttemptStopped(False), events.Offered("b", 1), events.Committed(3))
    assert (state.phase, feed_events(state, overdue)) == (Phase.RUNNING, [])


def test_second_crash_is_final_also_after_an_adoption():
    first_owner = start_request()
    move_request(first_owner, create_loss(StopReason.ENGINE_CRASHED), "b")
    adopter = RequestState(first_owner.record, 4, REQUEST_TIMEOUT_S, STREAMING)
    effects = feed_events(adopter, events.Adopted(), create_loss(StopReason.ENGINE_CRASHED))
    assert effects[-2:] == ["BlameTenant", "CommitOutcome"]
    assert adopter.failure == failures.ENGINE_CRASHED


def test_crashes_at_different_points_of_the_output_allow_a_third_attempt():
    state = start_request()
    for token_count in (100, 900, 400):
        assert state.phase is Phase.RUNNING
        move_request(state, create_loss(StopReason.ENGINE_CRASHED, token_count=token_count), "b")
    assert state.failure == failures.ENGINE_CRASHED


def test_refusal_needs_two_trusted_nodes():
    state, refusal = start_request(), create_loss(StopReason.INVALID_REQUEST)
    move_request(state, refusal, "b")
    move_request(state, create_loss(StopReason.INVALID_REQUEST, is_node_distrusted=True), "c")
    assert state.retries.refusing_node_ids == ("a", "b")
    move_request(state, refusal, "d")
    assert (state.failure.status, "the message" in state.failure.message) == (400, True)


def test_refusal_stands_if_no_second_node_takes_the_request():
    state = start_request()
    feed_events(state, create_loss(StopReason.INVALID_REQUEST), events.Committed(2))
    feed_events(state, events.Tick(0, True), now=REFUSAL_CONFIRMATION_TIMEOUT_S + 1)
    assert state.failure.code == "invalid_request"


def test_two_unrelated_crashes_fail_nothing_after_an_adoption():
    first_owner = start_request()
    move_request(first_owner, create_loss(StopReason.ENGINE_CRASHED, token_count=100), "b")
    adopter = RequestState(first_owner.record, 4, REQUEST_TIMEOUT_S, STREAMING)
    feed_events(adopter, events.Adopted(), create_loss(StopReason.ENGINE_CRASHED, token_count=400))
    assert adopter.phase is Phase.ABANDONING


@pytest.mark.parametrize("is_adopted", [False, True])
def test_output_of_another_node_disproves_a_refusal(is_adopted):
    state = start_request()
    move_request(state, create_loss(StopReason.CONTEXT_OVERFLOW), "b")
    feed_events(state, create_loss(StopReason.RECLAIMED, token_count=90), events.Committed(4))
    if is_adopted:
        state = RequestState(state.record, 5, REQUEST_TIMEOUT_S, STREAMING)
        feed_events(state, events.Adopted())
    assert feed_events(state, events.Tick(0, True), now=REFUSAL_CONFIRMATION_TIMEOUT_S + 1) == []
    feed_events(state, events.Offered("c", 1), events.Committed(6))
    move_request(state, create_loss(StopReason.CONTEXT_OVERFLOW, has_other_node=False), "b")
    assert state.phase is Phase.RUNNING


def test_output_limit_needs_a_second_node_unless_the_router_has_seen_the_output():
    state, claim = start_request(), create_loss(StopReason.OUTPUT_TOO_LARGE)
    move_request(state, claim, "b")
    assert state.phase is Phase.RUNNING
    move_request(state, claim, "c")
    assert state.failure == failures.OUTPUT_TOO_LARGE
    state = start_request()
    move_request(state, create_loss(StopReason.OUTPUT_TOO_LARGE, has_large_output=True), "b")
    assert state.failure == failures.OUTPUT_TOO_LARGE


class RandomDriver:
    """Answers effects in random order and with random faults, and checks the invariants."""

    def __init__(self, seed, is_held, has_spend_limit=False):
        self.rng = rng = random.Random(seed)
        names = ("is_keyed", "is_background", "is_flex", "needs_confirmation")
        flags = {name: rng.random() < 0.3 for name in names}
        self.state = create_state(is_held=is_held, **flags)
        if has_spend_limit:
            reservation = Reservation("tenant", "", "", 1, 1, "", "", 1)
            self.state.record = replace(self.state.record, reservation=reservation)
        self.possible_events = {"start": [events.Submitted()]}
        self.now = 0.0
        self.committed = self.written = self.outcome = None
        self.granted_attempts = set()
        self.answers = []
        self.is_closed = self.is_disowned = False

    def run_step(self):
        source = self.rng.choice([*self.possible_events, *self.possible_events, "client"])
        if source == "client" and "start" not in self.possible_events:
            event = self._draw_client_event()
        else:
            event = self.rng.choice(self.possible_events.pop(source, None) or [None])
        if isinstance(event, events.Committed):
            self.committed = self.written
        self.is_disowned |= isinstance(event, events.OwnershipLost)
        self.now += self.rng.choice((0, 0, 0.1, 3))
        for effect in self.state.handle_event(event, self.now):
            assert not self.is_closed
            self._check_effect(effect)

    def _draw_client_event(self):
        if "write" in self.possible_events and self.rng.random() < 0.3:
            return events.WriteStalled(1)
        rare = (events.ClientLeft(), events.Failed(failures.CANCELLED), events.OwnershipLost())
        common = (events.ClientSeen(), events.Tick(self.now, False))
        return self.rng.choice(rare if self.rng.random() < 0.1 else common)

    def _check_effect(self, effect):
        record, possible = self.state.record, self.possible_events
        match effect:
            case events.StartSearch():
                assert not {"search", "attempt", "stop", "write"} & possible.keys()
                if self.state.policy.is_keyed and not self.committed:
                    possible["check"] = [events.KeyChecked(False), events.KeyChecked(True)]
                due_at = self.now + self.rng.choice((-1, 0.5))
                possible["search"] = [
                    events.Offered(self.rng.choice("abc"), self.now + 1, None, due_at)
                ]
            case events.CreateRecord() | events.UpdateRecord() | events.CommitOutcome():
                assert "write" not in possible and not self.outcome
                assert isinstance(effect, events.CreateRecord) == (self.committed is None)
                self.written = record
                if getattr(effect, "grant_due_at", math.inf) < math.inf:
                    possible["timer"] = [events.GrantDue(False), events.GrantDue(True)]
                if getattr(effect, "commit_due_at", math.inf) < math.inf:
                    possible["overdue"] = [events.CommitOverdue(False), events.CommitOverdue(True)]
                possible["write"] = [events.Committed(7)]
                if isinstance(effect, events.CommitOutcome):
                    is_held = self.committed.is_held
                    assert not is_held or effect.result is failures.NEVER_ACKNOWLEDGED
                    self.outcome = self.written = effect
            case events.SendGrant():
                assert record.attempt not in self.granted_attempts
                must_wait = self.state.policy.is_keyed and not self.state.may_grant_early
                assert self.committed == record or not (self.committed or must_wait)
                self.granted_attempts.add(record.attempt)
                losses = [*map(create_loss, StopReason), events.AttemptLost(LossCause.LINK_CLOSED)]
                possible["attempt"] = [
                    COMPLETED,
                    COMPLETED,
                    events.AttemptLost(LossCause.SLOW),
                    *losses,
                ]
                if effect.has_deadline:
                    possible["grant"] = [events.GrantSent()]
            case events.StartRelay():
                assert self.committed == record and record.node_id and self.state.policy.is_relayed
                assert not record.is_held
            case events.StopAttempt():
                is_replaced = self.committed is not None and (
                    self.committed is self.outcome or self.committed.attempt > effect.attempt
                )
                assert self.answers[0] or (is_replaced and not self.is_disowned)
                possible["stop"] = [events.AttemptStopped(False), events.AttemptStopped(True)]
            case events.CheckReader():
                timeout = events.Tick(self.now + 2 * REQUEST_TIMEOUT_S, False)
                possible["reader"] = [events.CompletionAllowed(), timeout]
            case events.Transfer():
                possible["transfer"] = [events.TransferDeclined()]
            case events.AnswerSubmitter():
                assert effect.refusal or self.committed
                self.answers.append(effect.refusal)
                if record.is_held:
                    possible["release"] = [events.Released(), events.Tick(self.now, True)]
                    if self.state.policy.is_keyed:
                        possible["election"] = [events.KeyDecided(True)]
            case events.PublishOutcome():
                assert self.committed is self.outcome
            case events.Close():
                assert self.is_disowned or self.committed is self.outcome
                assert self.is_disowned or "write" not in possible
                self.is_closed = True


def test_random_event_orders_keep_the_invariants_and_end():
    seen_phases = set()
    for seed in range(5000):
        driver = RandomDriver(seed, is_held=3000 <= seed < 4000, has_spend_limit=seed >= 4000)
        for _ in range(1000):
            driver.run_step()
            seen_phases.add(driver.state.phase)
            if driver.is_closed:
                break
        assert (driver.is_closed, len(driver.answers)) == (True, 1), seed
    assert seen_phases == set(Phase) - {Phase.UNREAD}  # Only an adoption leads there.
