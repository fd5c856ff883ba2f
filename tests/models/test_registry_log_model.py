"""The registry log with one operator, one stolen router and one metro that can be restored.

Signatures cannot be forged, and a chain hash is the hash of all earlier entries. One fault occurs
in the store: a write by the stolen router, or an overwrite that precedes an operator's entry.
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
    STOP_AT_OPERATOR_CHAIN_MISMATCH = enum.auto()
    KEEP_ENTRIES = enum.auto()
    ANCHOR_SEGMENTS = enum.auto()
    DISTRUST_RESTORED_CACHE = enum.auto()
    SIGN_POSITION = enum.auto()
    CHECK_SIGNER_SCOPE = enum.auto()
    SKIP_ROUTER_CHAIN_MISMATCH = enum.auto()
    POLL_BEFORE_401 = enum.auto()


class Entry(NamedTuple):
    signer: str
    command: str
    number: int
    chain_hash: int


class Cache(NamedTuple):
    position: int = 0
    chain_hash: int = 0
    effects: frozenset = frozenset()
    is_stopped: bool = False


class State(NamedTuple):
    log: tuple = ()
    command_count: int = 0
    signed_entry: Entry | None = None
    """The operator's create call, which may apply at any later time."""
    fault: str = ""
    cache: Cache = Cache()
    is_trusted: bool = False
    backup: Cache | None = Cache()
    """None after the restore."""
    confirmed_count: int = 0
    """Commands that were acknowledged before the reader last found the tail."""
    request: str = ""
    """A request that arrived after the key's creation: empty, `arrived` or `polled`."""


COMMANDS = ("undrain", "create key", "drain", "revoke key", "revoke operator")
UNSIGNED_ENTRY = Entry("", "", 0, 0)


def compute_chain_hash(entries: tuple) -> int:
    chain_hash = 0
    for entry in entries:
        chain_hash = hash((chain_hash, entry))
    return chain_hash


def apply_entry(cache: Cache, entry: Entry, state: State, omitted_rule: Rule | None) -> Cache:
    skipped = Cache(cache.position + 1, hash((cache.chain_hash, entry)), cache.effects)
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
            is_skipped = omitted_rule is Rule.STOP_AT_OPERATOR_CHAIN_MISMATCH
        return skipped if is_skipped else cache._replace(is_stopped=True)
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
            state = state._replace(log=(*state.log, entry), command_count=state.command_count + 1)
        yield f"create entry {entry.number}", state
    elif state.command_count < len(COMMANDS):
        command = COMMANDS[state.command_count]
        entry = Entry("operator", command, len(state.log), compute_chain_hash(state.log))
        yield f"sign {command}", state._replace(signed_entry=entry)


def step_faults(state: State, omitted_rule: Rule | None) -> Transitions:
    if state.backup is not None:
        yield "back up", state._replace(backup=state.cache)
        is_trusted = state.is_trusted and omitted_rule is Rule.DISTRUST_RESTORED_CACHE
        request = state.request and "arrived"
        restored = state._replace(cache=state.backup, is_trusted=is_trusted, request=request)
        yield "restore", restored._replace(backup=None)
    if state.fault:
        return
    forged_key = Entry("router", "forge key", len(state.log), compute_chain_hash(state.log))
    wrong_chain = Entry("router", "enrol", len(state.log), -1)
    for entry in (UNSIGNED_ENTRY, forged_key, wrong_chain, *state.log[:1]):
        appended = state._replace(log=(*state.log, entry), fault="append")
        yield f"router appends {entry.command!r}", appended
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
    """Return the cache after `segment`, or an empty one if `segment` breaks the chain."""
    if omitted_rule is not Rule.ANCHOR_SEGMENTS:
        while segment and segment[-1] != state.log[len(segment) - 1]:
            segment = segment[:-1]
    cache = Cache()
    for entry in segment:
        if (cache := apply_entry(cache, entry, state, omitted_rule)).is_stopped:
            return Cache()
    return cache


def step_reader(state: State, omitted_rule: Rule | None) -> Transitions:
    position = state.cache.position
    if not state.request and state.command_count > COMMANDS.index("create key"):
        yield "request arrives", state._replace(request="arrived")
    if state.cache.is_stopped:
        return
    if position < len(state.log) and (entry := state.log[position]):
        cache = apply_entry(state.cache, entry, state, omitted_rule)
        yield f"read entry {position}", state._replace(cache=cache)
    else:
        polled = state._replace(is_trusted=True, request=state.request and "polled")
        yield "find the tail", polled._replace(confirmed_count=state.command_count)


def check_state(state: State, omitted_rule: Rule | None) -> None:
    effects, confirmed = state.cache.effects, COMMANDS[: state.confirmed_count]
    check_invariant("forge key" not in effects, "a forged key was accepted")
    check_invariant(
        not state.cache.is_stopped or state.fault == "overwrite",
        "the reader stopped although no entry was overwritten",
    )
    if not state.is_trusted:
        return
    if "create key" in effects and "revoke key" in confirmed:
        check_invariant("revoke key" in effects, "a revoked key was accepted")
    if omitted_rule is Rule.DISTRUST_RESTORED_CACHE:
        return  # A shorter trace would report one of the following symptoms of the same rollback.
    if "drain" in confirmed and state.fault == "append":
        check_invariant("drain" in effects, "a drain was undone by a repeated entry")
    if state.request == "polled" or (state.request and omitted_rule is Rule.POLL_BEFORE_401):
        check_invariant(
            "create key" in effects or state.fault in ("overwrite", "segment"),
            "a key got 401 after its creation",
        )


def step_registry(state: State, omitted_rule: Rule | None = None) -> Transitions:
    check_state(state, omitted_rule)
    yield from step_operator(state)
    yield from step_faults(state, omitted_rule)
    yield from step_reader(state, omitted_rule)


def test_registry_log_is_safe() -> None:
    states = explore_states(State(), step_registry)
    assert any(
        state.fault == "append"
        and state.backup is None
        and "revoke operator" in state.cache.effects
        for state in states
    )


@pytest.mark.parametrize(
    ("rule", "violation"),
    [
        (Rule.VALIDATE_WITH_EARLIER_ENTRIES, "a revoked key was accepted"),
        (Rule.STOP_AT_OPERATOR_CHAIN_MISMATCH, "a revoked key was accepted"),
        (Rule.KEEP_ENTRIES, "a key got 401 after its creation"),
        (Rule.ANCHOR_SEGMENTS, "the reader stopped|a revoked key was accepted"),
        (Rule.DISTRUST_RESTORED_CACHE, "a revoked key was accepted"),
        (Rule.SIGN_POSITION, "a drain was undone by a repeated entry"),
        (Rule.CHECK_SIGNER_SCOPE, "a forged key was accepted"),
        (Rule.SKIP_ROUTER_CHAIN_MISMATCH, "the reader stopped although no entry was overwritten"),
        (Rule.POLL_BEFORE_401, "a key got 401 after its creation"),
    ],
)
def test_omitted_rule_causes_violation(rule: Rule, violation: str) -> None:
    with pytest.raises(ViolationError, match=violation):
        explore_states(State(), partial(step_registry, omitted_rule=rule))
