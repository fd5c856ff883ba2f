"""One completion whose receipts arrive in any order and can repeat, with one recovery."""

import enum
from functools import partial
from typing import NamedTuple

import pytest

from tests.support.explorer import Transitions, ViolationError, check_invariant, explore_states


class Rule(enum.Enum):
    JOIN_EACH_ATTEMPT = enum.auto()
    DROP_DELIVERY_WITHOUT_BILL = enum.auto()
    DELETE_ONLY_CONSUMED_DELIVERIES = enum.auto()
    CLOSE_LOGGED_BILL_AT_RECOVERY = enum.auto()


TOTAL_TOKENS = 3
RECEIPTS = ((1, 2), (2, 1), (2, TOTAL_TOKENS))
"""(attempt, token_count)."""


class Journal(NamedTuple):
    bill: frozenset | None = frozenset()
    """The receipts that are billed, or None once the bill is closed."""
    deliveries: frozenset = frozenset()
    archived_count: int = 0


class LogEntry(NamedTuple):
    added_tokens: int
    bill: frozenset
    consumed_deliveries: frozenset


class State(NamedTuple):
    journal: Journal = Journal()
    backup: Journal | None = Journal()
    """None after the recovery."""
    log: tuple = ()
    received_tokens: int = 0
    receipt_count: int = 0


def compute_tokens(receipts: frozenset, omitted_rule: Rule | None) -> int:
    if omitted_rule is Rule.JOIN_EACH_ATTEMPT:
        return max(receipts, default=(0, 0))[1]
    return max((token_count for _, token_count in receipts), default=0)


def step_archiver(state: State, omitted_rule: Rule | None) -> Transitions:
    bill, deliveries, archived_count = state.journal
    if archived_count < len(state.log):
        entry = state.log[archived_count]
        is_paid = compute_tokens(entry.bill, omitted_rule) == TOTAL_TOKENS
        remaining = deliveries - entry.consumed_deliveries
        if omitted_rule is Rule.DELETE_ONLY_CONSUMED_DELIVERIES:
            remaining = frozenset()
        journal = Journal(None if is_paid else entry.bill, remaining, archived_count + 1)
        yield "settle the entry", state._replace(journal=journal)
    elif deliveries and bill is None and omitted_rule is not Rule.DROP_DELIVERY_WITHOUT_BILL:
        journal = state.journal._replace(deliveries=frozenset())
        yield "drop the deliveries", state._replace(journal=journal)
    elif deliveries:
        bill = bill or frozenset()
        joined = bill | deliveries
        added_tokens = compute_tokens(joined, omitted_rule) - compute_tokens(bill, omitted_rule)
        log = (*state.log, LogEntry(added_tokens, joined, deliveries))
        yield f"log {added_tokens} tokens", state._replace(log=log)


def step_billing(state: State, omitted_rule: Rule | None = None) -> Transitions:
    billed_tokens = sum(entry.added_tokens for entry in state.log)
    check_invariant(billed_tokens <= state.received_tokens, "tokens were billed twice")
    check_invariant(all(entry.added_tokens >= 0 for entry in state.log), "a negative adjustment")
    if state.backup and not state.journal.deliveries:
        check_invariant(billed_tokens == state.received_tokens, "received tokens were not billed")
    yield from step_archiver(state, omitted_rule)
    for receipt in RECEIPTS if state.receipt_count < 3 else ():
        journal = state.journal._replace(deliveries=state.journal.deliveries | {receipt})
        received_tokens = max(state.received_tokens, receipt[1])
        appended = State(journal, state.backup, state.log, received_tokens, state.receipt_count + 1)
        yield f"append receipt {receipt}", appended
    if state.backup:
        yield "back up", state._replace(backup=state.journal)
        journal = state.backup._replace(archived_count=len(state.log))
        if state.log and omitted_rule is not Rule.CLOSE_LOGGED_BILL_AT_RECOVERY:
            journal = journal._replace(bill=None)
        yield "recover", state._replace(journal=journal, backup=None)


def test_billing_is_safe() -> None:
    states = explore_states(State(), step_billing)
    assert any([entry.added_tokens for entry in state.log] == [1, 1, 1] for state in states)


@pytest.mark.parametrize(
    ("rule", "violation"),
    [
        (Rule.JOIN_EACH_ATTEMPT, "negative adjustment|not billed"),
        (Rule.DROP_DELIVERY_WITHOUT_BILL, "billed twice"),
        (Rule.DELETE_ONLY_CONSUMED_DELIVERIES, "not billed"),
        (Rule.CLOSE_LOGGED_BILL_AT_RECOVERY, "billed twice"),
    ],
)
def test_omitted_rule_causes_violation(rule: Rule, violation: str) -> None:
    with pytest.raises(ViolationError, match=violation):
        explore_states(State(), partial(step_billing, omitted_rule=rule))
