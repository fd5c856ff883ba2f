"""Three metros that each vote on one key and run one request for it, with the production rules.

A caller may act on any replies that were ever given, and any proposal may arrive at any later time.
A router may die before its request's election ends, a metro may lose the votes that it stored for
other metros' requests, and the oldest request may expire.
"""

import enum
import itertools
from functools import cache, partial
from typing import NamedTuple

import pytest

from hearthline.claims.election import Ballot, Election
from hearthline.claims.records import Claim, Vote
from hearthline.journal.records import KeyStatus
from tests.support.explorer import (
    Transitions,
    ViolationError,
    check_invariant,
    explore_states,
    replace_item,
)

METROS = ("0", "1", "2")
CLAIMS = tuple(Claim(metro, b"", 60.0) for metro in METROS)
"""Each metro's own, oldest first."""
ELECTION = Election([Ballot(METROS, 2)], METROS, METROS)


class Rule(enum.Enum):
    REQUIRE_TWO_EQUAL_VOTES = enum.auto()
    DISTRUST_RECOVERED_VOTERS = enum.auto()
    REBUILD_OWN_CLAIM = enum.auto()
    WITHDRAW_ONLY_AFTER_REFUSAL = enum.auto()
    BREAK_TIES_ONLY_BETWEEN_ENDED_REQUESTS = enum.auto()
    RECORD_UNKNOWN_RESULT = enum.auto()


class Status(enum.IntEnum):
    ABSENT = enum.auto()
    UNFINISHED = enum.auto()
    WON = enum.auto()
    REFUSED = enum.auto()
    UNKNOWN = enum.auto()


class Faults(NamedTuple):
    recovery_count: int
    has_expiry: bool


class State(NamedTuple):
    votes: tuple = (None, None, None)
    statuses: tuple = (Status.ABSENT,) * 3
    replies: tuple = (frozenset(),) * 3
    """By metro: each request that it has ever stored, and whether it was reliable then."""
    recovered: frozenset = frozenset()
    is_oldest_expired: bool = False

    @property
    def void_requests(self):
        refused = {index for index, each in enumerate(self.statuses) if each is Status.REFUSED}
        return refused | {0} if self.is_oldest_expired else refused


def build_votes(replies):
    """`replies` has a request and its reliability, or None, for each metro."""
    return {
        metro: Vote(None if reply[0] is None else CLAIMS[reply[0]], reply[1])
        for metro, reply in zip(METROS, replies, strict=True)
        if reply
    }


def build_statuses(statuses, omitted_rule=None):
    names = {status.name: status for status in KeyStatus}
    if omitted_rule is Rule.RECORD_UNKNOWN_RESULT:
        names["UNKNOWN"] = KeyStatus.WON
    if omitted_rule is Rule.BREAK_TIES_ONLY_BETWEEN_ENDED_REQUESTS:
        names["UNFINISHED"] = KeyStatus.UNKNOWN
    return {c: names[s.name] for c, s in zip(CLAIMS, statuses, strict=True) if s.name in names}


@cache
def find_winners(replies, omitted_rule):
    quorum = 1 if omitted_rule is Rule.REQUIRE_TWO_EQUAL_VOTES else 2
    election = ELECTION._replace(ballots=[Ballot(METROS, quorum)])
    selections = itertools.product(*((None, *each) for each in replies))
    results = map(election.find_result, map(build_votes, selections))
    return frozenset(CLAIMS.index(each.claim) for each in results if each)


@cache
def list_repairs(replies, statuses, omitted_rule):
    repairs = set()
    for votes in map(build_votes, itertools.product(*((None, *each) for each in replies))):
        if not ELECTION.find_result(votes):
            claims = {vote.claim for vote in votes.values()}
            known = {c: s for c, s in build_statuses(statuses, omitted_rule).items() if c in claims}
            repairs.add(ELECTION.plan_repair(votes, known))
    return [each for each in repairs if each.claim]


def store_vote(state, metro, request, omitted_rule):
    state = state._replace(votes=replace_item(state.votes, metro, request))
    if request is None or request in state.void_requests:
        return state
    is_reliable = metro not in state.recovered or omitted_rule is Rule.DISTRUST_RECOVERED_VOTERS
    replies = state.replies[metro] | {(request, is_reliable)}
    return state._replace(replies=replace_item(state.replies, metro, replies))


def step_votes(state: State, faults: Faults, omitted_rule: Rule | None = None) -> Transitions:
    store = partial(store_vote, omitted_rule=omitted_rule)
    void = state.void_requests
    repairs = list_repairs(state.replies, state.statuses, omitted_rule)
    winners = find_winners(state.replies, omitted_rule)
    attached = winners | {CLAIMS.index(each.claim) for each in repairs if each.has_won}
    check_invariant(len(attached - void) <= 1, "one key has two acknowledged requests")
    existing = [r for r, status in enumerate(state.statuses) if status is not Status.ABSENT]
    for metro, (vote, status) in enumerate(zip(state.votes, state.statuses, strict=True)):

        def set_status(status, metro=metro):
            return state._replace(statuses=replace_item(state.statuses, metro, status))

        if status is Status.ABSENT and (vote is None or vote in void):
            yield f"{metro} commits its request", store(set_status(Status.UNFINISHED), metro, metro)
        if status is Status.UNFINISHED:
            # A reply for a refused request can acknowledge nothing, so the state omits it.
            replies = (frozenset(r for r in each if r[0] != metro) for each in state.replies)
            refused = set_status(Status.REFUSED)._replace(replies=tuple(replies))
            yield f"request {metro} is refused", refused
            yield f"request {metro} ends after an adoption", set_status(Status.UNKNOWN)
            if metro in winners:
                yield f"request {metro} ends as the winner", set_status(Status.WON)
        is_early = omitted_rule is Rule.WITHDRAW_ONLY_AFTER_REFUSAL
        if vote is None or vote in void or is_early:
            for request in (None, *existing):
                yield f"{metro} stores {request}", store(state, metro, request)
        for repair in repairs:
            if str(vote) in repair.replaced_ids:
                request = CLAIMS.index(repair.claim)
                yield f"a repair gives {metro} to {request}", store(state, metro, request)
        if metro not in state.recovered and len(state.recovered) < faults.recovery_count:
            is_kept = metro in existing and status is not Status.REFUSED
            is_kept = is_kept and omitted_rule is not Rule.REBUILD_OWN_CLAIM
            recovered = state._replace(recovered=state.recovered | {metro})
            yield f"{metro} is recovered", store(recovered, metro, metro if is_kept else None)
    if faults.has_expiry and state.statuses[0] in (Status.WON, Status.UNKNOWN):
        yield "request 0 expires", state._replace(is_oldest_expired=True)


def is_resolved_by_a_repeat(state):
    """Follow `Voting.resolve_key` with every metro up."""

    def get_votes(requests):
        return build_votes([(r, m not in state.recovered) for m, r in enumerate(requests)])

    if ELECTION.find_result(votes := get_votes(state.votes)):
        return True
    claims = {vote.claim for vote in votes.values()}
    statuses = {c: s for c, s in build_statuses(state.statuses).items() if c in claims}
    repair = ELECTION.plan_repair(votes, statuses)
    request = CLAIMS.index(repair.claim) if repair.claim else None
    requests = [request if r is None or str(r) in repair.replaced_ids else r for r in state.votes]
    return repair.has_won or ELECTION.find_result(get_votes(requests))


@pytest.mark.parametrize("faults", [Faults(0, True), Faults(3, False)])
def test_key_has_one_winner_and_is_resolved_once_its_requests_have_ended(faults):
    states = explore_states(State(), partial(step_votes, faults=faults))
    assert any(state.statuses == (Status.UNKNOWN,) * 3 for state in states)
    for state in {each._replace(replies=()) for each in states}:
        # Nothing shows which of two adopted requests a lost vote had elected.
        is_ambiguous = state.recovered and state.statuses.count(Status.UNKNOWN) > 1
        if not (Status.UNFINISHED in state.statuses or is_ambiguous or state.is_oldest_expired):
            assert is_resolved_by_a_repeat(state), state


@pytest.mark.parametrize("rule", Rule)
def test_omitted_rule_causes_violation(rule):
    with pytest.raises(ViolationError, match="acknowledged requests"):
        explore_states(State(), partial(step_votes, faults=Faults(3, False), omitted_rule=rule))
