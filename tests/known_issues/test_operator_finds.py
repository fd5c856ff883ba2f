"""Bugs in the operator's tools. `journal/bugs/` has a file for each ID."""

import pytest

from tests.support.operator_commands import add_large_canaries
from tests.support.usage_files import (
    build_page,
    export_after_restore,
    read_indexes,
    write_legacy_file,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K272: 0.7.0 did not record --keep")
def test_first_export_after_a_restore_repeats_no_record_of_a_legacy_file(tmp_path):
    write_legacy_file(tmp_path / "january", [1], 1)
    export_after_restore(tmp_path / "february", build_page([1], 1, "2"))
    assert read_indexes(tmp_path / "february") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K534: a model has at most 1 MiB")
def test_model_accepts_the_most_canaries_with_the_longest_prompts(tmp_path):
    add_large_canaries(tmp_path, prompt_length=20_000)
