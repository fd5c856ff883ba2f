"""What slow and lost attempts do to their node's rank."""

from types import SimpleNamespace

import pytest

from hearthline.router.fleet.reputation import Reputation
from hearthline.router.requests.stalls import ProgressStatus, StallDetector


@pytest.fixture
def node():
    health = SimpleNamespace(is_unresponsive=False)
    return SimpleNamespace(reputation=Reputation(), health=health, send_ping=lambda now: None)


@pytest.mark.parametrize(("interval_s", "is_penalized"), [(1, False), (5, True), (100, True)])
def test_trickled_output_costs_rank_and_restarts_nothing(node, interval_s, is_penalized):
    detector = StallDetector(node, 0, 0.1)
    detector.record_first_event(0.1)
    for now in range(1, 60):
        assert detector.check_progress(1 + now // interval_s, now) is ProgressStatus.HEALTHY
    assert (node.reputation.get_penalty_s(60) > 0.8) == is_penalized


def test_pull_that_is_never_served_costs_rank_without_a_hedge(node):
    assert StallDetector(node, 0, 0.1).check_progress(0, 2) is ProgressStatus.SUSPECT
    assert node.reputation.get_penalty_s(2) > 0.8


@pytest.mark.parametrize(("is_flex", "first_event_at"), [(False, 5), (True, 30)])
def test_overtaken_long_prefill_and_suspended_flex_work_cost_no_rank(node, is_flex, first_event_at):
    detector = StallDetector(node, 0, 3)
    detector.affects_reputation = not is_flex
    for now in range(first_event_at):
        detector.check_progress(0, now)
    detector.record_first_event(first_event_at)
    assert node.reputation.get_penalty_s(first_event_at) == 0


def test_one_power_cut_costs_no_rank_and_a_second_soon_after_does(node):
    for granted_at, lost_at in [(0, 5), (1, 5), (2, 7)]:
        node.reputation.record_loss(granted_at, lost_at)
    assert node.reputation.get_penalty_s(8) == 0
    node.reputation.record_loss(9, 10)
    assert node.reputation.get_penalty_s(10) > 0


@pytest.mark.parametrize(("has_tools", "expected_timeout_s"), [(False, 120), (True, 315)])
def test_router_outwaits_the_node_for_a_buffered_tool_call(node, has_tools, expected_timeout_s):
    detector = StallDetector(node, 0, 0.1)
    detector.check_progress(1, 0)
    statuses = [detector.check_progress(1, now, has_tools) for now in range(400)]
    assert statuses.index(ProgressStatus.STALLED) == expected_timeout_s + 1


def test_attempt_is_not_suspect_just_after_its_grant_has_arrived(node):
    """K1827."""
    detector, node.health.is_unresponsive = StallDetector(node, 0.0, predicted_at=1.0), True
    assert detector.check_progress(0, 16.0) is ProgressStatus.HEALTHY
    node.health.is_unresponsive = False  # The ping behind the grant has been answered.
    assert detector.check_progress(0, 16.3) is ProgressStatus.HEALTHY
    assert detector.check_progress(0, 19.6) is ProgressStatus.SUSPECT
