"""The registry log with one operator, one stolen router and one metro that can be restored.

Signatures cannot be forged, and a chain hash is the hash of all earlier entries. One fault occurs
in the store: a write by the stolen router, an operator's entry for a position that this router has
made up, or an overwrite that precedes an operator's entry.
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
    VALIDATE_WITH_EARLIER_ENTRIES = enum.auto()
    DISPUTE_OPERATOR_CHAIN_MISMATCH = enum.auto()
    END_DISPUTE_AT_VALID_ENTRY = enum.auto()
    KEEP_ENTRIES = enum.auto()
    ANCHOR_SEGMENTS = enum.auto()
    DISTRUST_RESTORED_CACHE = enum.auto()
    SIGN_POSITION = enum.auto()
    CHECK_SIGNER_SCOPE = enum.auto()
    SKIP_ROUTER_CHAIN_MISMATCH = enum.auto()
    CONFIRM_BEFORE_RETURN = enum.auto()


class Entry(NamedTuple):
    signer: str
    command: str
    number: int
    chain_hash: int


class Cache(NamedTuple):
    position: int = 0
    chain_hash: int = 0
    effects: frozenset = frozenset()
    is_disputed: bool = False


class State(NamedTuple):
    log: tuple = ()
    chain_hash: int = 0
    """Of the entries as they were created, which an honest router gives to a command."""
    command_count: int = 0
    signed_entry: Entry | None = None
    """The operator's create call, which may apply at any later time."""
    fault: str = ""
    cache: Cache = Cache()
    is_trusted: bool = False
    backup: Cache | None = Cache()
    """None after the restore."""
    confirmed_count: int = 0
    """Commands that have reported the metro as `applied`."""


COMMANDS = ("undrain", "create key", "drain", "revoke key", "revoke operator")
UNSIGNED_ENTRY = Entry("", "", 0, 0)
LOST_CHANGE = "a revoked key was accepted|a confirmed drain was undone|a key got 401"


def append_entry(state: State, entry: Entry) -> State:
    return state._replace(log=(*state.log, entry), chain_hash=hash((state.chain_hash, entry)))


def apply_entry(cache: Cache, entry: Entry, state: State, omitted_rule: Rule | None) -> Cache:
    skipped = cache._replace(
        position=cache.position + 1, chain_hash=hash((cache.chain_hash, entry))
    )
    is_revoked = "revoke operator" in cache.effects
    if omitted_rule is Rule.VALIDATE_WITH_EARLIER_ENTRIES:
        is_revoked = state.command_count == len(COMMANDS) and entry.command == "revoke key"
    if not entry.signer or (entry.signer == "operator" and is_revoked):
        return skipped
    if entry.number != cache.position:
        if omitted_rule is not Rule.SIGN_POSITION:
            return skipped
    elif entry.chain_hash != cache.chain_hash:
        if entry.signer == "router":
            is_skipped = omitted_rule is not Rule.SKIP_ROUTER_CHAIN_MISMATCH
        else:
            is_skipped = omitted_rule is Rule.DISPUTE_OPERATOR_CHAIN_MISMATCH
        return skipped if is_skipped else skipped._replace(is_disputed=True)
    elif entry.signer == "operator" and omitted_rule is not Rule.END_DISPUTE_AT_VALID_ENTRY:
        skipped = skipped._replace(is_disputed=False)
    is_in_scope = entry.signer == "operator" or entry.command == "enrol"
    if not is_in_scope and omitted_rule is not Rule.CHECK_SIGNER_SCOPE:
        return skipped
    if entry.command == "undrain":
        return skipped._replace(effects=cache.effects - {"drain"})
    return skipped._replace(effects=cache.effects | {entry.command})


def step_operator(state: State) -> Transitions:
    if entry := state.signed_entry:
        state = state._replace(signed_entry=None)
        if entry.number == len(state.log):
            state = append_entry(state, entry)._replace(command_count=state.command_count + 1)
        yield f"create entry {entry.number}", state
    elif state.command_count < len(COMMANDS):
        command = COMMANDS[state.command_count]
        entry = Entry("operator", command, len(state.log), state.chain_hash)
        yield f"sign {command}", state._replace(signed_entry=entry)


def step_faults(state: State, omitted_rule: Rule | None) -> Transitions:
    if state.backup is not None:
        yield "back up", state._replace(backup=state.cache)
        is_trusted = state.is_trusted and omitted_rule is Rule.DISTRUST_RESTORED_CACHE
        restored = state._replace(cache=state.backup, is_trusted=is_trusted)
        yield "restore", restored._replace(backup=None)
    if state.fault:
        return
    forged_key = Entry("router", "forge key", len(state.log), state.chain_hash)
    wrong_chain = Entry("router", "enrol", len(state.log), -1)
    for entry in (UNSIGNED_ENTRY, forged_key, wrong_chain, *state.log[:1]):
        appended = append_entry(state, entry)._replace(fault="append")
        yield f"router appends {entry.command!r}", appended
    if state.command_count < len(COMMANDS):
        misled = Entry("operator", COMMANDS[state.command_count], len(state.log), -1)
        yield "router gives a false position", append_entry(state, misled)._replace(fault="mislead")
    for number in range(len(state.log) - 1):
        log = replace_item(state.log, number, UNSIGNED_ENTRY)
        yield f"overwrite entry {number}", state._replace(log=log, fault="overwrite")
        if omitted_rule is Rule.KEEP_ENTRIES:
            log = replace_item(state.log, number, None)
            yield f"delete entry {number}", state._replace(log=log, fault="delete")
    if state.cache == Cache():
        for number in range(len(state.log)):
            segment = replace_item(state.log, number, UNSIGNED_ENTRY)
            cache = load_segment(segment, state, omitted_rule)
            loaded = state._replace(cache=cache, fault="segment")
            yield f"load a segment without entry {number}", loaded


def load_segment(segment: tuple, state: State, omitted_rule: Rule | None) -> Cache:
    """Return the cache up to the last operator's entry that fits the chain and is in the log."""
    cache = anchored = Cache()
    for number, entry in enumerate(segment):
        is_anchor = entry.signer == "operator" and entry.chain_hash == cache.chain_hash
        cache = apply_entry(cache, entry, state, omitted_rule)
        if (is_anchor and entry == state.log[number]) or omitted_rule is Rule.ANCHOR_SEGMENTS:
            anchored = cache
    return anchored


def step_reader(state: State, omitted_rule: Rule | None) -> Transitions:
    """A reader that is already trusted keeps serving during a dispute, but confirms nothing."""
    cache = state.cache
    if omitted_rule is Rule.CONFIRM_BEFORE_RETURN:
        yield "return unconfirmed", state._replace(confirmed_count=state.command_count)
    if cache.position < len(state.log) and (entry := state.log[cache.position]):
        cache = apply_entry(cache, entry, state, omitted_rule)
        yield f"read entry {state.cache.position}", state._replace(cache=cache)
    elif not cache.is_disputed:
        yield "find the tail", state._replace(is_trusted=True)
        if state.is_trusted and cache.position == len(state.log):
            yield "confirm", state._replace(confirmed_count=state.command_count)


def check_state(state: State) -> None:
    cache, confirmed = state.cache, COMMANDS[: state.confirmed_count]
    check_invariant("forge key" not in cache.effects, "a forged key was accepted")
    if cache.is_disputed and state.fault != "overwrite":
        check_invariant(
            state.fault == "mislead" and state.log[cache.position - 1].chain_hash == -1,
            "the log is disputed although no entry was overwritten",
        )
    if not state.is_trusted:
        return
    if "create key" in cache.effects and "revoke key" in confirmed:
        check_invariant("revoke key" in cache.effects, "a revoked key was accepted")
    if "drain" in confirmed:
        check_invariant("drain" in cache.effects, "a confirmed drain was undone")
    if "create key" in confirmed and not cache.is_disputed:
        check_invariant("create key" in cache.effects, "a key got 401 after its creation")


def step_registry(state: State, omitted_rule: Rule | None = None) -> Transitions:
    check_state(state)
    yield from step_operator(state)
    yield from step_faults(state, omitted_rule)
    yield from step_reader(state, omitted_rule)


def test_registry_log_is_safe() -> None:
    states = explore_states(State(), step_registry)
    revoked = [each for each in states if "revoke operator" in each.cache.effects]
    assert {each.fault for each in revoked if each.backup is None} >= {"append", "mislead"}


@pytest.mark.parametrize(
    ("rule", "violation"),
    [
        (Rule.VALIDATE_WITH_EARLIER_ENTRIES, "a revoked key was accepted"),
        (Rule.DISPUTE_OPERATOR_CHAIN_MISMATCH, LOST_CHANGE),
        (Rule.END_DISPUTE_AT_VALID_ENTRY, "the log is disputed"),
        (Rule.KEEP_ENTRIES, LOST_CHANGE),
        (Rule.ANCHOR_SEGMENTS, f"the log is disputed|{LOST_CHANGE}"),
        (Rule.DISTRUST_RESTORED_CACHE, LOST_CHANGE),
        (Rule.SIGN_POSITION, "a confirmed drain was undone"),
        (Rule.CHECK_SIGNER_SCOPE, "a forged key was accepted"),
        (Rule.SKIP_ROUTER_CHAIN_MISMATCH, "the log is disputed"),
        (Rule.CONFIRM_BEFORE_RETURN, "a key got 401 after its creation"),
    ],
)
def test_omitted_rule_causes_violation(rule: Rule, violation: str) -> None:
    with pytest.raises(ViolationError, match=violation):
        explore_states(State(), partial(step_registry, omitted_rule=rule))
