"""The open part of K492."""

from tests.known_issues.test_core_finds import expect_failure
from tests.simulator.test_isolated_owner import count_runs_after_partition


@expect_failure("K492: a link that fails just before an attempt's end looks idle")
def test_attempt_that_finishes_right_after_the_partition_is_adopted():
    assert count_runs_after_partition(60) == 1
