"""A home pulls no request for an engine that has stalled since its last health check."""

from tests.support.simulation.limits import is_refused_or_on_time


def test_request_behind_a_stalled_engine_is_refused_or_starts_in_time():
    assert is_refused_or_on_time(stalls_after_pull=False)
