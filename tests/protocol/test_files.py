"""Durable writes of private files."""

from unittest import mock

import pytest

from hearthline.protocol import files


def test_failed_write_leaves_the_old_file_and_no_other(tmp_path):
    files.write_private_file(path := tmp_path / "file", b"old")
    with mock.patch("os.fsync", side_effect=OSError("full")), pytest.raises(OSError, match="full"):
        files.write_private_file(path, b"new")
    assert {each: each.read_bytes() for each in tmp_path.iterdir()} == {path: b"old"}


def test_each_new_directory_is_durable(tmp_path):
    with mock.patch.object(files, "sync_directory") as sync_directory:
        files.write_private_file(tmp_path / "a/b/file", b"")
    synced = {call.args[0] for call in sync_directory.call_args_list}
    assert synced == {tmp_path, tmp_path / "a", tmp_path / "a/b"}
