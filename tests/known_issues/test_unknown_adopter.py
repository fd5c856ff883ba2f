"""A home can miss only the routers that it knows of."""

import pytest

from tests.support.simulation.failover import measure_overlap_with_late_adopter
from tests.support.simulation.requests import expect_failure


@expect_failure("K390: a home takes a partition from an unknown router for a journal outage")
@pytest.mark.parametrize("stop_method", ["kill", "drain"])
def test_attempt_stops_if_its_home_does_not_know_of_the_adopter(monkeypatch, stop_method):
    assert measure_overlap_with_late_adopter(monkeypatch, stop_method) == 0
