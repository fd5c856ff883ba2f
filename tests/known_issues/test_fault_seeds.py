"""Failing seeds of `simulate-faults`. Any change of timing can hide a bug from its seed."""

import pytest

from hearthline.testbed.simulator.random_faults.trial import run_trial
from tests.known_issues.test_core_finds import expect_failure


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(4009, marks=expect_failure("K448: a forwarded completion is not billed")),
        pytest.param(9108, marks=expect_failure("K449: two generations overlap")),
        pytest.param(9192, marks=expect_failure("K450: requests are refused after the faults")),
    ],
)
def test_seed_breaks_no_promise(seed):
    assert not run_trial(seed).failures
