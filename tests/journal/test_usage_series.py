"""Which earlier files of its directory the export skips after a restore, and what it reports."""

import json

import pytest

from hearthline.cli._usage_file import open_usage_file
from hearthline.cli.usage import _export_metro
from tests.support.usage_files import (
    append_page,
    build_page,
    export_after_restore,
    read_indexes,
    write_legacy_file,
)


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("cursor", [2, 3, 10**15 + 2_000_123])
def test_legacy_file_before_the_cursor_is_not_repeated(tmp_path, cursor, is_reopened):
    write_legacy_file(tmp_path / "a", [1, 2], 2)
    if is_reopened:
        append_page(tmp_path / "a", build_page([], 2), is_acknowledging=False)
    append_page(tmp_path / "b", build_page([], cursor))
    assert not export_after_restore(tmp_path / "b", build_page([1], 1, "2"))
    append_page(tmp_path / "c", build_page([2, 3], 2, "2"))
    assert not export_after_restore(tmp_path / "c", build_page([1, 2, 4], 3, "3"))
    assert [read_indexes(tmp_path / name) for name in "bc"] == [[], [3, 4]]


@pytest.mark.parametrize("state", ["new file", "lower cursor", "other history"])
def test_legacy_file_that_may_be_a_copy_is_reported_and_suppresses_nothing(tmp_path, state):
    write_legacy_file(tmp_path / "a", [1, 2], 2)
    if state == "lower cursor":
        append_page(tmp_path / "b", build_page([], 10**15 + 1_000_123))
    elif state == "other history":
        export_after_restore(tmp_path / "b", build_page([], 9, "9"))
    warnings = export_after_restore(tmp_path / "b", build_page([1, 2], 2, "2"))
    assert read_indexes(tmp_path / "b") == [1, 2]
    assert "may repeat records of a," in warnings


def test_committed_records_of_an_interrupted_file_are_not_repeated(tmp_path):
    append_page(path := tmp_path / "a", build_page([1], 1))
    checkpoint = json.loads((tmp_path / "a.checkpoint").read_text())
    append_page(path, build_page([0, 2], 2))
    pending_bytes = path.stat().st_size - checkpoint["size_bytes"]
    (tmp_path / "a.checkpoint").write_text(
        json.dumps(checkpoint | {"pending_bytes": pending_bytes})
    )
    path.write_bytes(path.read_bytes()[:-10])
    warnings = export_after_restore(tmp_path / "b", build_page([0, 1, 2], 2, "2"))
    assert read_indexes(tmp_path / "b") == [0, 2]
    assert "may repeat records of a," in warnings


@pytest.mark.parametrize("is_missing", [False, True])
def test_truncated_or_missing_file_is_reported(tmp_path, is_missing):
    append_page(path := tmp_path / "a", build_page([1], 1))
    path.write_bytes(path.read_bytes()[:-10])
    if is_missing:
        path.unlink()
    assert "may repeat records of a," in export_after_restore(tmp_path / "b", build_page([1], 1))


def test_restore_that_a_router_without_journal_ids_reports_repeats_no_record(tmp_path):
    class LegacyMetro:
        name = "denver"

        def call_any_router(self, path, reply_type):
            return build_page([1, 2], 2, "", was_restored=True)

    append_page(tmp_path / "a", build_page([1], 1, ""))
    with open_usage_file(tmp_path / "b") as usage_file:
        _export_metro(LegacyMetro(), usage_file, should_acknowledge=False)
    assert read_indexes(tmp_path / "b") == [2]
