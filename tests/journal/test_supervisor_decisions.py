"""The supervisor's rules, against a model of which logs hold an acknowledged write."""

import itertools
import random

import pytest
from msgspec.structs import replace

from hearthline.journal.supervisor.decisions import (
    DiskReport,
    LogPosition,
    Member,
    count_majority,
    find_rejoin_blocker,
    find_start_blocker,
    list_copy_sources,
)

WRITE_POSITION = LogPosition(3, 10)
STALE_POSITIONS = [LogPosition(1, 2), LogPosition(2, 50), LogPosition(3, 9)]
CURRENT_POSITIONS = [WRITE_POSITION, LogPosition(3, 11), LogPosition(4, 11)]


def generate_group(rng, replica_count, bad_disk_count, has_learner):
    """A majority had the write, and then `bad_disk_count` stopped disks became old or empty."""
    names = rng.sample("abcde"[:replica_count], replica_count)
    voter_count = replica_count - has_learner
    holder_count = rng.randint(count_majority(replica_count), voter_count)
    bad_indexes = rng.sample(range(replica_count), bad_disk_count)
    survivor_count = rng.randrange(count_majority(replica_count))
    survivor_indexes = rng.sample(range(replica_count), survivor_count)
    reports = {}
    for index, name in enumerate(names):
        position = rng.choice(CURRENT_POSITIONS if index < holder_count else STALE_POSITIONS)
        if index in bad_indexes:
            position = rng.choice([None, *STALE_POSITIONS])
        elif index >= voter_count:
            position = None
        is_running = bool(position) and index in survivor_indexes and index not in bad_indexes
        has_marker = position in CURRENT_POSITIONS
        reports[name] = DiskReport(name, position, has_marker, is_running, is_running)
    return reports


def run_supervisor(reports, name, visible_names, has_watermark):
    others = [reports[other] for other in visible_names if other != name]
    arguments = reports[name], others, len(reports), has_watermark, False
    if not find_start_blocker(*arguments):
        reports[name] = replace(reports[name], is_started=True)
    elif has_watermark and not reports[name].is_started:
        sources = [source for source in list_copy_sources(*arguments) if source.is_started]
        if sources:
            reports[name] = replace(sources[0], name=name, is_serving=False)


def count_stale_voters(reports):
    return sum(report.is_started and not report.has_marker for report in reports.values())


@pytest.mark.parametrize("replica_count", [3, 5])
def test_one_bad_disk_never_starts_a_stale_majority_under_any_views(replica_count):
    for seed in range(3000):
        rng = random.Random(seed)
        reports = generate_group(rng, replica_count, 1, has_learner=rng.random() < 0.2)
        for name in rng.choices(list(reports), k=3 * replica_count):
            visible_names = [other for other in reports if rng.random() < 0.85]
            run_supervisor(reports, name, visible_names, has_watermark=False)
        assert count_stale_voters(reports) < count_majority(replica_count), f"seed {seed}"


@pytest.mark.parametrize("replica_count", [3, 5])
def test_watermark_never_starts_a_stale_log_however_many_disks_are_bad(replica_count):
    """Replicas return one by one, and every running replica is reachable."""
    for seed in range(3000):
        rng = random.Random(seed)
        reports = generate_group(rng, replica_count, rng.randint(0, replica_count), False)
        present_names = [name for name in reports if reports[name].is_started]
        stale_survivor_count = count_stale_voters(reports)
        for name in rng.choices(list(reports), k=3 * replica_count):
            present_names = list(dict.fromkeys([*present_names, name]))
            run_supervisor(reports, name, present_names, has_watermark=True)
        assert count_stale_voters(reports) == stale_survivor_count, f"seed {seed}"


@pytest.mark.parametrize(
    ("replica_count", "present_count", "bad_disk_count", "has_watermark"),
    [
        *((1, 1, 0, False), (3, 3, 1, False), (5, 4, 1, False), (5, 5, 1, False)),
        *((3, 2, 0, True), (5, 3, 0, True), (3, 3, 1, True), (5, 4, 1, True)),
    ],
)
def test_enough_replicas_always_start_a_majority(
    replica_count, present_count, bad_disk_count, has_watermark
):
    for seed in range(1000):
        rng = random.Random(seed)
        has_learner = replica_count == present_count > 1 and rng.random() < 0.2
        reports = generate_group(
            rng, replica_count, 0 if has_learner else bad_disk_count, has_learner
        )
        present_names = rng.sample(list(reports), present_count)
        for name in 2 * present_names:
            run_supervisor(reports, name, present_names, has_watermark)
        started = [reports[name] for name in present_names if reports[name].is_started]
        assert len(started) >= count_majority(replica_count), f"seed {seed}"
        assert any(report.has_marker for report in started), f"seed {seed}"


def test_replica_does_not_start_from_disk_beside_a_running_majority():
    others = [DiskReport(name, LogPosition(1, 1), False, True, True) for name in "bc"]
    blocker = find_start_blocker(DiskReport("a", LogPosition(2, 9)), others, 3, False)
    assert "should elect a leader" in blocker


def test_interrupted_rejoins_keep_all_voters_but_one():
    """Each step removes a replica's entry, adds it as a learner or promotes it."""
    for seed in range(300):
        rng, member_ids = random.Random(seed), itertools.count()
        members = {name: Member(next(member_ids), [name]) for name in "abcde"}
        for name in rng.choices("abcde", k=40):
            own = members.get(name)
            if own and own.is_learner and rng.random() < 0.5:
                members[name] = replace(own, is_learner=False)
            elif not find_rejoin_blocker(own, list(members.values()), 5):
                members.pop(name, None)
                if rng.random() < 0.7:
                    members[name] = Member(next(member_ids), [name], is_learner=True)
            assert sum(not member.is_learner for member in members.values()) >= 4, f"seed {seed}"
