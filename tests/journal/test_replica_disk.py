"""What a supervisor reads from its data directory."""

from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from hearthline.journal.supervisor import disk as disk_module
from hearthline.journal.supervisor.manifest import read_manifest
from hearthline.journal.supervisor.raft_log import list_segments, read_log_tail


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
    (disk.etcd_directory / "member/snap").mkdir()
    for name in ("member/snap/db", *snapshot_names, *names):
        (disk.etcd_directory / name).write_bytes(segment.read_bytes())
    expected = ["member/snap/db", *snapshot_names, *names[-expected_count:]]
    assert list(read_manifest(disk).file_sizes) == expected
