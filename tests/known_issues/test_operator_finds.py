"""Bugs in the operator's tools. `journal/bugs/` has a file for each ID."""

import pytest

from tests.support.operator_commands import add_large_canaries


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K534: a model has at most 1 MiB")
def test_model_accepts_the_most_canaries_with_the_longest_prompts(tmp_path):
    add_large_canaries(tmp_path, prompt_length=20_000)
