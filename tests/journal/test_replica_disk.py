"""The state file of a replica, and which of its old data directories are kept."""

import pytest

from hearthline.config import ConfigError
from hearthline.replica.disk import ARCHIVE_RETENTION_S, ReplicaDisk
from hearthline.replica.state import ReplicaState


def move_aside(disk, content, should_archive=False):
    disk.etcd_directory.mkdir()
    (disk.etcd_directory / "data").write_text(content)
    disk.move_data_aside(should_archive)


def test_voters_data_outlives_failed_rejoins_and_archives_outlive_the_promotion(tmp_path):
    disk = ReplicaDisk(tmp_path)
    move_aside(disk, "first fork", should_archive=True)
    move_aside(disk, "second fork", should_archive=True)
    move_aside(disk, "voter")
    move_aside(disk, "learner")
    assert not disk.has_data() and not disk.is_empty()
    assert (tmp_path / "replaced/data").read_text() == "voter"
    disk.delete_replaced_data()
    assert {path.read_text() for path in tmp_path.rglob("data")} == {"first fork", "second fork"}


def test_each_archived_copy_is_deleted_after_its_retention_also_across_restarts(tmp_path):
    for content in ("first", "second", "third"):
        move_aside(disk := ReplicaDisk(tmp_path), content, should_archive=True)
        disk.age_archived_data(ARCHIVE_RETENTION_S // 2 - 1)
    assert {path.read_text() for path in tmp_path.rglob("data")} == {"second", "third"}
    disk.age_archived_data(ARCHIVE_RETENTION_S)
    assert not disk.has_archived_data()


def test_unreadable_state_makes_the_disk_stale_for_good(tmp_path):
    (tmp_path / "state.db").write_bytes(b"text" * 1000)
    for _ in range(2):
        with (disk := ReplicaDisk(tmp_path)).hold_lock():
            assert "unreadable" in disk.read_state(ReplicaState("a")).stale_reason


def test_another_replicas_directory_is_refused(tmp_path):
    with (disk := ReplicaDisk(tmp_path)).hold_lock():
        disk.state_file.write_value(ReplicaState("a"))
        with pytest.raises(ConfigError, match="belongs to the replica a, but `name` is b"):
            disk.read_state(ReplicaState("b"))
