"""Three write-once voters, two calls with one idempotency key, and the votes of an earlier call.

The earlier call's lifetime ends during the run, and its votes then expire one at a time. One voter
can lose its journal. Each call has committed its record, and proposes only its own request.
"""

import enum
import itertools
from functools import partial
from typing import NamedTuple

import pytest

from tests.support.explorer import (
    Transitions,
    ViolationError,
    check_invariant,
    explore_states,
    replace_item,
)


class Rule(enum.Enum):
    REQUIRE_TWO_EQUAL_VOTES = enum.auto()
    ABSTAIN_AFTER_RECOVERY = enum.auto()
    REFUSE_SPLIT_VOTES = enum.auto()
    KEEP_VOTES_FOR_LIFETIME = enum.auto()
    CANCEL_ONLY_FOR_UNEXPIRED_WINNER = enum.auto()


EARLIER_REQUEST = 2
NO_VOTES = (None, None, None)


class State(NamedTuple):
    votes: tuple = NO_VOTES
    replies: tuple = (NO_VOTES, NO_VOTES)
    """By call and voter. A call that has answered has None instead."""
    is_recovered: bool = False
    """Whether voter 1 has lost its journal."""
    is_earlier_expired: bool = False
    acknowledged: frozenset = frozenset()
    cancelled: frozenset = frozenset()


def find_winner(replies: tuple, omitted_rule: Rule | None) -> int | None:
    quorum = 1 if omitted_rule is Rule.REQUIRE_TWO_EQUAL_VOTES else 2
    for request in replies:
        if request is not None and replies.count(request) >= quorum:
            return request
    return replies[0] if omitted_rule is Rule.REFUSE_SPLIT_VOTES and None not in replies else None


def step_call(state: State, call: int, omitted_rule: Rule | None) -> Transitions:
    replies = state.replies[call]
    for voter, vote in enumerate(state.votes):
        is_abstaining = voter == 1 and state.is_recovered
        if vote is None and is_abstaining and omitted_rule is not Rule.ABSTAIN_AFTER_RECOVERY:
            continue
        vote = call if vote is None else vote
        voted = state._replace(votes=replace_item(state.votes, voter, vote))
        yield f"call {call} asks voter {voter}, reply lost", voted
        if replies:
            all_replies = replace_item(state.replies, call, replace_item(replies, voter, vote))
            yield f"call {call} asks voter {voter}", voted._replace(replies=all_replies)
    if not replies or (winner := find_winner(replies, omitted_rule)) is None:
        return
    answered = state._replace(replies=replace_item(state.replies, call, None))
    is_expired = winner == EARLIER_REQUEST and state.is_earlier_expired
    if is_expired and omitted_rule is not Rule.CANCEL_ONLY_FOR_UNEXPIRED_WINNER:
        return
    if not is_expired and winner not in state.cancelled:
        answered = answered._replace(acknowledged=state.acknowledged | {winner})
    if winner != call:
        answered = answered._replace(cancelled=state.cancelled | {call})
    yield f"call {call} answers with request {winner}", answered


def step_votes(state: State, omitted_rule: Rule | None = None) -> Transitions:
    check_invariant(len(state.acknowledged) <= 1, "one key has two acknowledged requests")
    check_invariant(
        not state.acknowledged & state.cancelled, "an acknowledged request was cancelled"
    )
    for call in (0, 1):
        yield from step_call(state, call, omitted_rule)
    if not state.is_recovered:
        votes = replace_item(state.votes, 1, None)
        yield "voter 1 loses its journal", state._replace(votes=votes, is_recovered=True)
    expired = state._replace(acknowledged=state.acknowledged - {EARLIER_REQUEST})
    yield "the earlier call's lifetime ends", expired._replace(is_earlier_expired=True)
    if state.is_earlier_expired or omitted_rule is Rule.KEEP_VOTES_FOR_LIFETIME:
        for voter, vote in enumerate(state.votes):
            if vote == EARLIER_REQUEST:
                votes = replace_item(state.votes, voter, None)
                yield f"the vote of voter {voter} expires", state._replace(votes=votes)


def step_from_start(state: State | None, omitted_rule: Rule | None = None) -> Transitions:
    if state:
        yield from step_votes(state, omitted_rule)
        return
    for votes in itertools.product((None, EARLIER_REQUEST), repeat=3):
        acknowledged = frozenset({EARLIER_REQUEST} if votes.count(EARLIER_REQUEST) >= 2 else ())
        yield f"start with votes {votes}", State(votes, acknowledged=acknowledged)


def test_votes_are_safe() -> None:
    states = explore_states(None, step_from_start) - {None}
    assert any(state.is_recovered and state.acknowledged == {0} for state in states)


@pytest.mark.parametrize("rule", Rule)
def test_omitted_rule_causes_violation(rule: Rule) -> None:
    with pytest.raises(ViolationError, match="acknowledged request"):
        explore_states(None, partial(step_from_start, omitted_rule=rule))
