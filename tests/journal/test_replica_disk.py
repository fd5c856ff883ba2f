"""What a supervisor reads from and writes to its data directory."""

from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from hearthline.journal.supervisor import disk as disk_module
from hearthline.journal.supervisor import log_edits
from hearthline.journal.supervisor.decisions import LogPosition
from hearthline.journal.supervisor.manifest import read_manifest
from hearthline.journal.supervisor.raft_log import list_segments, read_log_tail
from hearthline.journal.supervisor.wal_codec import encode_integers


@pytest.fixture
def disk(tmp_path):
    disk = disk_module.ReplicaDisk(tmp_path)
    disk.create_learner_log(member_id=5, cluster_id=6)
    return disk


@pytest.mark.parametrize(("age_s", "expected_parse_count"), [(2, 1), (0, 4)])
def test_unchanged_log_is_parsed_once_unless_its_timestamp_is_recent(
    disk, monkeypatch, age_s, expected_parse_count
):
    (segment,) = list_segments(disk.etcd_directory)
    now_ns = segment.stat().st_ctime_ns + age_s * 10**9
    monkeypatch.setattr(disk_module, "time", mock.Mock(time_ns=lambda: now_ns))
    monkeypatch.setattr(disk_module, "read_log_tail", parser := mock.Mock(wraps=read_log_tail))
    with ThreadPoolExecutor(4) as executor:
        tails = list(executor.map(disk.read_voter_log, 4 * [b"marker"]))
    assert [tail.member_id for tail in tails] == 4 * [5]
    assert parser.call_count == expected_parse_count
    disk.read_voter_log(b"next marker")
    assert parser.call_count == expected_parse_count + 1
    changed_at_ns = segment.stat().st_ctime_ns
    while segment.stat().st_ctime_ns == changed_at_ns:
        segment.write_bytes(b"")
    assert disk.read_voter_log(b"next marker").member_id == 0


@pytest.mark.parametrize(
    ("snapshot_indexes", "expected_count"), [([], 5), ([199, 350], 4), ([200], 3), ([450], 2)]
)
def test_manifest_omits_only_segments_before_every_snapshot(disk, snapshot_indexes, expected_count):
    (segment,) = list_segments(disk.etcd_directory)
    names = [f"member/wal/{number:016x}-{100 * number:016x}.wal" for number in range(5)]
    snapshot_names = [f"member/snap/{1:016x}-{index:016x}.snap" for index in snapshot_indexes]
    for name in ("member/snap/db", *snapshot_names, *names):
        (disk.etcd_directory / name).write_bytes(segment.read_bytes())
    expected = ["member/snap/db", *snapshot_names, *names[-expected_count:]]
    assert list(read_manifest(disk).file_sizes) == expected


def write_log(directory, positions):
    """Write a log whose entry (2, 3) contains the marker `<2, 3>`, without preallocated space."""
    log_edits.create_empty_log(directory, member_id=5, cluster_id=6)
    entries = [encode_integers(0, *item) + b"<%d, %d>" % item for item in positions]
    state = encode_integers(positions[-1][0], 9, positions[-1][1] - 1)
    tail = read_log_tail(directory)
    with tail.segment_path.open("r+b") as file:
        log_edits._append_records(file, tail, entries, state)
        file.truncate()


@pytest.mark.parametrize(
    ("source_positions", "marker", "expected"),
    [
        ([(1, 1), (1, 2), (1, 3), (2, 4)], b"<1, 3>", True),
        ([(1, 2), (1, 3), (1, 4), (1, 5), (2, 3), (2, 4)], b"", True),
        ([(1, 2), (1, 3), (2, 3), (2, 4)], b"<1, 3>", False),
        ([(1, 1), (1, 2), (1, 3), (2, 2), (2, 3), (2, 4)], b"", False),
        ([(1, 3), (2, 4)], b"", False),
        ([(1, 2), (2, 4)], b"", False),
        ([(1, 2), (1, 3)], b"", False),
    ],
    ids=["suffix", "replaced suffix", "no marker", "conflict", "no overlap", "gap", "too short"],
)
def test_log_is_extended_only_by_its_own_continuation(tmp_path, source_positions, marker, expected):
    own, source = tmp_path / "own", tmp_path / "source"
    write_log(own, [(1, 1), (1, 2)])
    write_log(source, source_positions)
    before = read_log_tail(own)
    assert log_edits.extend_log(own, source, marker, LogPosition(2, 4)) is expected
    after = read_log_tail(own)
    if expected:
        assert (after.position, after.commit_index, after.vote) == ((2, 4), 3, 0)
        assert after.term > 2
    else:
        assert after == before


@pytest.mark.parametrize("remainder", [b"", bytes(64), bytes(8) + b"invalid"])
def test_terms_are_skipped_unless_that_overwrites_an_invalid_record(tmp_path, remainder):
    write_log(tmp_path, [(1, 1), (2, 2)])
    (segment,) = list_segments(tmp_path)
    segment.write_bytes(content := segment.read_bytes() + remainder)
    log_edits.skip_terms(read_log_tail(tmp_path))
    if any(remainder):
        assert segment.read_bytes() == content
    else:
        tail = read_log_tail(tmp_path)
        assert (tail.position, tail.commit_index, tail.term, tail.vote) == ((2, 2), 1, 12, 0)
