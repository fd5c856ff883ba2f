"""One request with two archivers, an indexer, an eraser, a reader, a delete and one recovery.

The recovery installs an empty journal or any earlier state as cluster 1. Cluster 0 keeps running,
as a partitioned majority does: it can archive and acknowledge a delete, but serves no new read.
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
    CREATE_ONLY = enum.auto()
    SETTLE_STORED_ENTRY = enum.auto()
    INDEX_BEFORE_TRIM = enum.auto()
    READ_JOURNAL_FIRST = enum.auto()
    MARKER_BEFORE_TOMBSTONE = enum.auto()
    CHECK_MARKER_OF_RECOVERED_VALUE = enum.auto()
    WRITE_FENCE = enum.auto()
    STOP_AT_FENCE = enum.auto()
    INDEX_TAIL_AFTER_RECOVERY = enum.auto()
    LOOK_UP_RECOVERED_REQUESTS = enum.auto()
    ERASE_AFTER_INDEXING = enum.auto()


class Journal(NamedTuple):
    value: str = ""
    """Empty, `record`, `text`, `lost` or `deleted`."""
    is_pending: bool = False
    archived_count: int = 0


IDLE = ("idle",)
FENCE = "fence"
OTHER_REQUEST = "other"


class State(NamedTuple):
    journals: tuple = (Journal("record"),)
    backup: Journal = Journal()
    recovery_step: str = ""
    log: tuple = ()
    """Each entry is the request's value, `FENCE` or `OTHER_REQUEST`."""
    indexed_count: int = 0
    archivers: tuple = (IDLE, IDLE)
    has_marker: bool = False
    delete_step: str = "marker"
    reader: tuple = IDLE
    erasure: str = ""
    """Empty until the eraser has finished the marker, and then `zeroed` or `absent`."""
    has_answered_lost: bool = False


def find_value(entries: tuple) -> str:
    return next((entry for entry in entries if entry not in (FENCE, OTHER_REQUEST)), "")


def find_indexed_value(state: State) -> str:
    return find_value(state.log[: state.indexed_count])


def update_journal(state: State, cluster: int, **fields: object) -> State:
    journal = state.journals[cluster]._replace(**fields)
    return state._replace(journals=replace_item(state.journals, cluster, journal))


def step_archiver(state: State, index: int, omitted_rule: Rule | None) -> Transitions:
    def advance_archiver(successor: State, *step: object) -> State:
        return successor._replace(archivers=replace_item(state.archivers, index, step))

    match state.archivers[index]:
        case ("idle",):
            cluster = min(index, len(state.journals) - 1)
            journal = state.journals[cluster]
            batch = journal.value if journal.is_pending else ""
            if not batch and index == 0 and not state.log:
                batch = OTHER_REQUEST
            if batch and not (cluster and state.recovery_step):
                step = "create", cluster, journal.archived_count, batch
                yield f"archiver {index} reads {batch}", advance_archiver(state, *step)
        case ("create", cluster, number, batch):
            log = state.log
            if number == len(log) or omitted_rule is Rule.CREATE_ONLY:
                log = replace_item(log, number, batch)
            entry = batch if omitted_rule is Rule.SETTLE_STORED_ENTRY else log[number]
            if log[number] != FENCE or omitted_rule is Rule.STOP_AT_FENCE:
                step = "settle", cluster, number, entry
                created = advance_archiver(state._replace(log=log), *step)
                yield f"archiver {index} creates entry {number}", created
        case ("settle", cluster, number, entry):
            idle, journal = advance_archiver(state, *IDLE), state.journals[cluster]
            yield f"archiver {index} restarts", idle
            if number == journal.archived_count:
                is_pending = journal.is_pending and not find_value((entry,))
                idle = update_journal(
                    idle, cluster, is_pending=is_pending, archived_count=number + 1
                )
                yield f"archiver {index} settles entry {number}", idle


def step_background(state: State, omitted_rule: Rule | None) -> Transitions:
    if state.journals[0].value == "record":
        yield "complete", update_journal(state, 0, value="text", is_pending=True)
    yield "index", state._replace(indexed_count=len(state.log))
    cluster, journal = len(state.journals) - 1, state.journals[-1]
    is_indexed = state.indexed_count >= journal.archived_count
    is_settled = journal.value != "record" and not journal.is_pending
    if is_settled and (is_indexed or omitted_rule is Rule.INDEX_BEFORE_TRIM):
        yield "trim", update_journal(state, cluster, value="")
    is_erasable = find_indexed_value(state) or omitted_rule is Rule.ERASE_AFTER_INDEXING
    if state.has_marker and is_erasable and not state.erasure:
        erasure = "zeroed" if find_indexed_value(state) else "absent"
        yield "finish the erasure", state._replace(erasure=erasure)


def step_recovery(state: State, omitted_rule: Rule | None) -> Transitions:
    if len(state.journals) == 1:
        yield "back up", state._replace(backup=state.journals[0])
        recovered = state._replace(journals=(*state.journals, state.backup), backup=Journal())
        yield "recover", recovered._replace(recovery_step="fence")
    elif state.recovery_step == "fence":
        log = state.log if omitted_rule is Rule.WRITE_FENCE else (*state.log, FENCE)
        fenced = update_journal(state, 1, archived_count=len(log))
        yield "fence", fenced._replace(log=log, recovery_step="look up")
    elif state.recovery_step == "look up":
        is_indexed = state.indexed_count >= state.journals[1].archived_count
        if not is_indexed and omitted_rule is not Rule.INDEX_TAIL_AFTER_RECOVERY:
            return
        if find_indexed_value(state) and omitted_rule is not Rule.LOOK_UP_RECOVERED_REQUESTS:
            state = update_journal(state, 1, value="", is_pending=False)
        elif state.journals[1].value == "record":
            state = update_journal(state, 1, value="lost", is_pending=True)
        yield "look up the recovered requests", state._replace(recovery_step="")


def step_delete(state: State, omitted_rule: Rule | None) -> Transitions:
    if state.delete_step == "marker" and state.journals[0].value != "record":
        has_marker = omitted_rule is not Rule.MARKER_BEFORE_TOMBSTONE
        yield "create the marker", state._replace(has_marker=has_marker, delete_step="tombstone")
    elif state.delete_step == "tombstone":
        for cluster, journal in enumerate(state.journals):
            deleted = update_journal(state, cluster, value=journal.value and "deleted")
            yield f"delete in cluster {cluster}", deleted._replace(delete_step="done")


def step_reader(state: State, omitted_rule: Rule | None) -> Transitions:
    """A read is linearized at its journal access, so the reader keeps the facts of that moment."""
    is_recovered = len(state.journals) > 1
    if state.reader == IDLE:
        value = state.journals[-1].value
        facts = state.delete_step == "done", find_value(state.log), state.has_answered_lost
        if state.recovery_step and value in ("", "record"):
            return  # 503
        if omitted_rule is Rule.READ_JOURNAL_FIRST and not find_indexed_value(state):
            yield "miss the index", state._replace(reader=("journal", value, facts))
        is_trusted = not is_recovered or omitted_rule is Rule.CHECK_MARKER_OF_RECOVERED_VALUE
        if not (value and is_trusted):
            yield "read the journal", state._replace(reader=("store", value, facts))
            return
    else:
        source, value, facts = state.reader
        if source == "journal":
            value = state.journals[-1].value or "lost"
        else:
            value = "deleted" if state.has_marker else value or find_indexed_value(state) or "lost"
    was_deleted, archived_value, was_lost = facts
    check_invariant(not (value == "text" and was_deleted), "deleted text was served")
    check_invariant(not (value == "text" and was_lost), "a request has two outcomes")
    if value == "lost":
        check_invariant(is_recovered and archived_value != "text", "a completion was lost")
    has_answered_lost = state.has_answered_lost or value == "lost"
    yield f"answer {value}", state._replace(reader=IDLE, has_answered_lost=has_answered_lost)


def step_archive(state: State, omitted_rule: Rule | None = None) -> Transitions:
    entry_count = sum(entry not in (FENCE, OTHER_REQUEST) for entry in state.log)
    check_invariant(entry_count <= 1, "a request is billed by two log entries")
    is_retained = state.erasure == "absent" and "text" in state.log
    check_invariant(not is_retained, "deleted bytes remain after the erasure")
    for index in (0, 1):
        yield from step_archiver(state, index, omitted_rule)
    yield from step_background(state, omitted_rule)
    yield from step_recovery(state, omitted_rule)
    yield from step_delete(state, omitted_rule)
    yield from step_reader(state, omitted_rule)


def test_archive_is_safe() -> None:
    states = explore_states(State(), step_archive)
    assert any(state.erasure and FENCE in state.log for state in states)
    assert any(state.has_answered_lost for state in states)


@pytest.mark.parametrize("rule", Rule)
def test_omitted_rule_causes_violation(rule: Rule) -> None:
    with pytest.raises(ViolationError):
        explore_states(State(), partial(step_archive, omitted_rule=rule))
