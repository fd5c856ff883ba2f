"""The open part of K521."""

from tests.support.simulation.failover import follow_moved_prefill
from tests.support.simulation.requests import expect_failure


@expect_failure("K521: only the home can tell an adopter that an attempt had no token")
def test_stream_carries_the_next_attempt_if_the_home_of_an_adopted_prefill_is_lost():
    assert follow_moved_prefill(is_home_lost=True).result == "completed"
