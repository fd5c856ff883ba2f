"""Claims that change location: to a new set of homes, or from the journal to the archive.

A set of homes is one write-once register here, so both models apply to one home and to votes.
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

OLD_VERSION, JOINT_VERSION, NEW_VERSION = range(3)


class ChangeRule(enum.Enum):
    REFUSE_OLDER_VERSION = enum.auto()
    PROPOSE_OLD_WINNER = enum.auto()
    CONFIRM_AT_NEW_HOME = enum.auto()
    WAIT_ONE_LIFETIME = enum.auto()


class ChangeState(NamedTuple):
    calls: tuple = (("new",),) * 3
    old_claim: int | None = None
    new_claim: int | None = None
    old_home_version: int = OLD_VERSION
    early_claim: int | None = None
    """What the old home held when it got the joint version. It expires within one lifetime."""
    has_lifetime_passed: bool = False
    acknowledged: frozenset = frozenset()


def step_changing_call(
    state: ChangeState, call: int, omitted_rule: ChangeRule | None
) -> Transitions:
    def advance_call(successor: ChangeState, *step: object) -> ChangeState:
        return successor._replace(calls=replace_item(state.calls, call, step))

    match state.calls[call]:
        case ("new",):
            for version in (OLD_VERSION, JOINT_VERSION):
                yield f"call {call} has version {version}", advance_call(state, "old", version)
            if state.has_lifetime_passed or omitted_rule is ChangeRule.WAIT_ONE_LIFETIME:
                yield f"call {call} has version {NEW_VERSION}", advance_call(state, "propose", call)
        case ("old", version):
            is_stale = version < state.old_home_version
            if is_stale and omitted_rule is not ChangeRule.REFUSE_OLDER_VERSION:
                return
            winner = call if state.old_claim is None else state.old_claim
            is_final = version == OLD_VERSION or omitted_rule is ChangeRule.CONFIRM_AT_NEW_HOME
            proposal = call if omitted_rule is ChangeRule.PROPOSE_OLD_WINNER else winner
            step = ("answer", winner) if is_final else ("propose", proposal)
            claimed = state._replace(old_claim=winner)
            yield f"call {call} asks the old home", advance_call(claimed, *step)
        case ("propose", proposal):
            winner = proposal if state.new_claim is None else state.new_claim
            claimed = state._replace(new_claim=winner)
            yield f"call {call} asks the new home", advance_call(claimed, "answer", winner)
        case ("answer", winner):
            answered = state._replace(acknowledged=state.acknowledged | {winner})
            yield f"call {call} answers with request {winner}", advance_call(answered, "done")


def step_change(state: ChangeState, omitted_rule: ChangeRule | None = None) -> Transitions:
    unexpired = state.acknowledged - {state.early_claim if state.has_lifetime_passed else None}
    check_invariant(len(unexpired) <= 1, "one key has two acknowledged requests")
    for call in range(len(state.calls)):
        yield from step_changing_call(state, call, omitted_rule)
    if state.old_home_version == OLD_VERSION:
        joint = state._replace(old_home_version=JOINT_VERSION, early_claim=state.old_claim)
        yield "the old home gets the joint version", joint
    else:
        yield "one lifetime passes", state._replace(has_lifetime_passed=True)
    if state.has_lifetime_passed and state.old_claim == state.early_claim:
        yield "the old claim expires", state._replace(old_claim=None)


def test_change_of_homes_is_safe() -> None:
    states = explore_states(ChangeState(), step_change)
    assert any(state.new_claim in state.acknowledged for state in states)


@pytest.mark.parametrize("rule", ChangeRule)
def test_omitted_change_rule_causes_violation(rule: ChangeRule) -> None:
    with pytest.raises(ViolationError, match="two acknowledged requests"):
        explore_states(ChangeState(), partial(step_change, omitted_rule=rule))


class FilterRule(enum.Enum):
    ARCHIVE_BEFORE_DELETING = enum.auto()
    UPDATE_FILTER_WITH_DELETE = enum.auto()
    COMPARE_FILTER_REVISION = enum.auto()


class FilterState(NamedTuple):
    filter_reads: tuple = (None, None)
    """By call: whether the filter had the key, or None before the read."""
    journal_claim: int | None = None
    archived_claim: int | None = None
    is_in_filter: bool = False
    acknowledged: frozenset = frozenset()


def step_filter(state: FilterState, omitted_rule: FilterRule | None = None) -> Transitions:
    check_invariant(len(state.acknowledged) <= 1, "one key has two acknowledged requests")
    for call, was_in_filter in enumerate(state.filter_reads):
        filter_reads = replace_item(state.filter_reads, call, state.is_in_filter)
        yield f"call {call} reads the filter", state._replace(filter_reads=filter_reads)
        is_current = was_in_filter == state.is_in_filter
        if was_in_filter and state.archived_claim is not None:
            acknowledged = state.acknowledged | {state.archived_claim}
            yield f"call {call} reads the archive", state._replace(acknowledged=acknowledged)
        elif is_current or (
            was_in_filter is not None and omitted_rule is FilterRule.COMPARE_FILTER_REVISION
        ):
            winner = call if state.journal_claim is None else state.journal_claim
            claimed = state._replace(
                journal_claim=winner, acknowledged=state.acknowledged | {winner}
            )
            yield f"call {call} claims", claimed
    if state.archived_claim is not None:
        yield "update the filter", state._replace(is_in_filter=True)
    if state.journal_claim is None:
        return
    yield "archive the claim", state._replace(archived_claim=state.journal_claim)
    if state.archived_claim is not None or omitted_rule is FilterRule.ARCHIVE_BEFORE_DELETING:
        is_in_filter = (
            state.is_in_filter or omitted_rule is not FilterRule.UPDATE_FILTER_WITH_DELETE
        )
        yield "delete the claim", state._replace(journal_claim=None, is_in_filter=is_in_filter)


def test_filter_is_safe() -> None:
    states = explore_states(FilterState(), step_filter)
    assert any(state.journal_claim is None and state.acknowledged for state in states)


@pytest.mark.parametrize("rule", FilterRule)
def test_omitted_filter_rule_causes_violation(rule: FilterRule) -> None:
    with pytest.raises(ViolationError, match="two acknowledged requests"):
        explore_states(FilterState(), partial(step_filter, omitted_rule=rule))
