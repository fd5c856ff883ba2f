"""Three calls with one idempotency key, each in its own metro, and a home that loses its journal.

The home's old cluster (0) may keep answering after the new one (1) has started. Owners keep their
data: nothing protects a key whose claim and unarchived record are both lost.
"""

import enum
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
    RECORD_BEFORE_CLAIM = enum.auto()
    KEEP_REQUEST_AFTER_TIMEOUT = enum.auto()
    REBUILD_BEFORE_GRANTING = enum.auto()
    SCAN_JOURNALS_BEFORE_ARCHIVE = enum.auto()
    REFUSE_AMBIGUOUS_EVIDENCE = enum.auto()
    FENCE_OLD_CLUSTER = enum.auto()


class Call(NamedTuple):
    record: str = ""
    """Empty, `running`, `archived` or `cancelled`."""
    home_cluster: int = 0
    """The home's cluster, as the record's transaction read it."""
    winner: int | None = None
    """The home's reply, until the call has handled it."""
    has_answered: bool = False


CALL_COUNT = 3
ARCHIVE = CALL_COUNT


class State(NamedTuple):
    calls: tuple = (Call(),) * CALL_COUNT
    claims: tuple = (None, None)
    """By cluster."""
    scanned_sources: tuple = ()
    """Indexes of metros, and `ARCHIVE`."""
    candidates: frozenset = frozenset()
    acknowledged: frozenset = frozenset()


def update_call(state: State, index: int, **fields: object) -> State:
    calls = replace_item(state.calls, index, state.calls[index]._replace(**fields))
    return state._replace(calls=calls)


def step_rebuild(state: State, omitted_rule: Rule | None) -> Transitions:
    sources = (*range(CALL_COUNT), ARCHIVE)
    if omitted_rule is Rule.SCAN_JOURNALS_BEFORE_ARCHIVE:
        sources = sources[::-1]
    if len(state.scanned_sources) == len(sources):
        return
    source = sources[len(state.scanned_sources)]
    if source == ARCHIVE:
        found = {index for index, call in enumerate(state.calls) if call.record == "archived"}
    else:
        found = {source} if state.calls[source].record == "running" else set()
    scanned = state._replace(scanned_sources=(*state.scanned_sources, source))
    yield f"scan source {source}", scanned._replace(candidates=state.candidates | found)


def decide_claim(state: State, index: int, cluster: int, omitted_rule: Rule | None) -> int | None:
    """Return the request that `cluster` names for call `index`, or None for 503."""
    if cluster < state.calls[index].home_cluster and omitted_rule is not Rule.FENCE_OLD_CLUSTER:
        return None
    if (claim := state.claims[cluster]) is not None:
        return claim
    if cluster == 0 or omitted_rule is Rule.REBUILD_BEFORE_GRANTING:
        return index
    if len(state.scanned_sources) <= CALL_COUNT:
        return None
    if len(state.candidates) > 1 and omitted_rule is not Rule.REFUSE_AMBIGUOUS_EVIDENCE:
        return min(state.candidates & state.acknowledged, default=None)  # One with a delivery.
    return min(state.candidates, default=index)


def step_call(state: State, index: int, omitted_rule: Rule | None) -> Transitions:
    call = state.calls[index]
    if not call.record:
        cluster = int(index in state.scanned_sources)
        yield f"record {index}", update_call(state, index, record="running", home_cluster=cluster)
    if call.record == "running" and index == 0:
        yield f"archive {index}", update_call(state, index, record="archived")
    if call.has_answered:
        return
    if call.record == "running" and omitted_rule is Rule.KEEP_REQUEST_AFTER_TIMEOUT:
        yield f"time out {index}", update_call(state, index, record="cancelled", has_answered=True)
    if call.winner is None and (call.record or omitted_rule is Rule.RECORD_BEFORE_CLAIM):
        for cluster in (0, 1):
            if (winner := decide_claim(state, index, cluster, omitted_rule)) is not None:
                claimed = state._replace(claims=replace_item(state.claims, cluster, winner))
                action = f"claim {index} at cluster {cluster}"
                yield action, update_call(claimed, index, winner=winner)
                yield f"{action}, reply lost", claimed
    elif call.winner is not None and call.record:
        is_cancelled = call.winner != index and call.record == "running"
        record = "cancelled" if is_cancelled else call.record
        answered = update_call(state, index, record=record, winner=None, has_answered=True)
        if state.calls[call.winner].record in ("running", "archived"):
            answered = answered._replace(acknowledged=state.acknowledged | {call.winner})
        yield f"call {index} answers with request {call.winner}", answered


def step_claims(state: State, omitted_rule: Rule | None = None) -> Transitions:
    check_invariant(len(state.acknowledged) <= 1, "one key has two acknowledged requests")
    for index in state.acknowledged:
        is_cancelled = state.calls[index].record == "cancelled"
        check_invariant(not is_cancelled, "an acknowledged request was cancelled")
    yield from step_rebuild(state, omitted_rule)
    for index in range(CALL_COUNT):
        yield from step_call(state, index, omitted_rule)


def test_one_home_is_safe() -> None:
    states = explore_states(State(), step_claims)
    assert any(state.acknowledged and state.claims[0] == state.claims[1] for state in states)


@pytest.mark.parametrize("rule", Rule)
def test_omitted_rule_causes_violation(rule: Rule) -> None:
    with pytest.raises(ViolationError, match="acknowledged request"):
        explore_states(State(), partial(step_claims, omitted_rule=rule))
