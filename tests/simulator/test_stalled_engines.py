"""A home pulls no request for an engine that has stalled since its last health check."""

from tests.support.expected_failures import expect_failure
from tests.support.simulation.limits import is_refused_or_on_time


def test_request_behind_a_stalled_engine_is_refused_or_starts_in_time():
    assert is_refused_or_on_time(stalls_after_pull=False)


@expect_failure("K43: the stall begins after the pull")
def test_request_is_refused_or_starts_in_time_if_its_engine_stalls_after_the_pull():
    assert is_refused_or_on_time(stalls_after_pull=True)
