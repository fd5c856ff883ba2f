"""Open bugs of moves, cancels, tool calls and admission."""

import itertools

from tests.support.simulation.limits import count_burst_after_pause
from tests.support.simulation.requests import (
    expect_failure,
)


@expect_failure("K248: without the granting router and its standby, each has the whole burst")
def test_burst_of_a_rate_limit_holds_just_after_any_two_routers_are_paused(monkeypatch):
    for paused_indexes in itertools.combinations(range(4), 2):
        assert count_burst_after_pause(monkeypatch, paused_indexes) <= 7
