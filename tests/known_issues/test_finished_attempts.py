"""The open part of K492."""

from tests.support.simulation.failover import count_runs_after_partition
from tests.support.simulation.requests import expect_failure


@expect_failure("K492: a link that fails just before an attempt's end looks idle")
def test_attempt_that_finishes_right_after_the_partition_is_adopted():
    assert count_runs_after_partition(60) == 1
