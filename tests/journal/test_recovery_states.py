"""The rules for a group without a leader, in every combination of the replicas' states."""

import itertools

import pytest
from msgspec.structs import replace

from hearthline.journal.supervisor.decisions import (
    DiskReport,
    LogPosition,
    count_majority,
    find_start_blocker,
    list_copy_sources,
    should_replace_log,
)

VOTER_ID, REMOVED_ID = 1, 2
LAST_WRITE = LogPosition(3, 10)


def create_report(position, member_id=VOTER_ID, is_running=False):
    has_marker = bool(position) and position >= LAST_WRITE
    return DiskReport("", position, has_marker, is_running, is_running, member_id)


STATES = [
    None,  # Unreachable
    create_report(None),
    create_report(LogPosition(1, 2)),
    create_report(LogPosition(2, 50), REMOVED_ID),
    create_report(LogPosition(3, 9)),
    create_report(LogPosition(3, 9), is_running=True),
    create_report(LAST_WRITE),
    create_report(LAST_WRITE, REMOVED_ID),
    create_report(LAST_WRITE, is_running=True),
    create_report(LogPosition(4, 11)),
]


def list_groups(replica_count):
    """Yield the reachable replicas' reports. The voters that missed a write are a minority."""
    for states in itertools.combinations_with_replacement(STATES, replica_count):
        present = filter(None, states)
        reports = [replace(state, name=str(index)) for index, state in enumerate(present)]
        if count_incomplete_voters(reports) < count_majority(replica_count):
            yield reports


def count_incomplete_voters(reports):
    return sum(report.is_started and report.position < LAST_WRITE for report in reports)


def has_complete_voter_log(reports):
    return any(r.position and r.position >= LAST_WRITE and r.member_id == VOTER_ID for r in reports)


def run_supervisors(reports, replica_count, has_watermark):
    """Return the final reports. A removed member's etcd exits, which is a failed start."""
    reports = [replace(item, has_marker=item.has_marker and has_watermark) for item in reports]
    failed_names = set()
    for is_overdue, index in itertools.product([False, False, True, True], range(len(reports))):
        own, others = reports[index], reports[:index] + reports[index + 1 :]
        if own.is_started:
            continue
        arguments = own, others, replica_count, has_watermark, is_overdue
        blocker = find_start_blocker(*arguments)
        sources = list_copy_sources(*arguments) if blocker or own.name in failed_names else []
        if sources := [s for s in sources if s.is_started and should_replace_log(own, s, VOTER_ID)]:
            assert not own.position or own.position <= sources[0].position
            reports[index] = replace(sources[0], name=own.name, is_serving=False)
        elif not blocker and own.member_id == VOTER_ID:
            reports[index] = replace(own, is_started=True)
        elif not blocker:
            failed_names.add(own.name)
    return reports


@pytest.mark.parametrize("replica_count", [3, 5])
def test_watermark_starts_only_complete_logs_and_a_majority_of_them(replica_count):
    majority = count_majority(replica_count)
    for before in list_groups(replica_count):
        after = run_supervisors(before, replica_count, has_watermark=True)
        assert count_incomplete_voters(after) == count_incomplete_voters(before), before
        log_count = sum(bool(report.position) for report in before)
        if log_count < majority and len(before) < replica_count:
            assert after == before
        elif has_complete_voter_log(before):
            assert all(report.is_started for report in after), before


@pytest.mark.parametrize("replica_count", [3, 5])
def test_ranking_restores_a_majority_beside_one_bad_disk(replica_count):
    majority = count_majority(replica_count)
    for before in list_groups(replica_count):
        # A majority had the last write, and one bad disk may have lost it.
        holder_count = sum(item.has_marker for item in before) + replica_count - len(before)
        bad_count = sum(not item.position or item.member_id == REMOVED_ID for item in before)
        if holder_count < majority - 1 or bad_count > 1:
            continue
        after = run_supervisors(before, replica_count, has_watermark=False)
        started = [report for report in after if report.is_started]
        assert count_incomplete_voters(after) < majority, before
        if len(before) <= majority:
            assert len(started) == sum(report.is_started for report in before), before
        elif has_complete_voter_log(before):
            assert len(started) >= majority, before
            assert has_complete_voter_log(started), before


def test_single_log_is_not_copied_without_a_watermark():
    others = [replace(create_report(LAST_WRITE), has_marker=False), create_report(None)]
    assert list_copy_sources(create_report(None), others, 3, False, True) == []


def test_copy_waits_for_an_election_that_the_others_can_hold():
    own, others = create_report(None), [create_report(LAST_WRITE), create_report(LAST_WRITE)]
    assert list_copy_sources(own, others, 3, True, is_election_overdue=False) == []
    assert list_copy_sources(own, others, 3, True, is_election_overdue=True) == others


@pytest.mark.parametrize(("member_id", "expected"), [(VOTER_ID, False), (REMOVED_ID, True)])
def test_complete_log_is_shortened_only_to_become_a_voter(member_id, expected):
    own = create_report(LogPosition(4, 11), member_id)
    assert should_replace_log(own, create_report(LAST_WRITE), VOTER_ID) is expected


def test_empty_replica_says_which_replicas_it_waits_for():
    others = [create_report(LAST_WRITE, is_running=True)]
    assert "a majority is 2" in find_start_blocker(create_report(None), others, 3, True)
