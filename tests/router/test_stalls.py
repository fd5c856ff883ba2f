"""What slow and lost attempts do to their node's rank."""

import math
from types import SimpleNamespace

import pytest

from hearthline.protocol.messages import StopReason
from hearthline.router.fleet.link_health import Reputation
from hearthline.router.requests.outcomes import Loss
from hearthline.router.requests.stalls import StallDetector, Verdict


@pytest.fixture
def node():
    health = SimpleNamespace(is_unresponsive=False)
    return SimpleNamespace(reputation=Reputation({}), health=health, send_ping=lambda now: None)


@pytest.mark.parametrize(("interval_s", "is_penalized"), [(1, False), (5, True), (100, True)])
def test_trickled_output_costs_rank_and_restarts_nothing(node, interval_s, is_penalized):
    detector = StallDetector(node, 0, 0.1)
    detector.record_first_event(0.1)
    for now in range(1, 60):
        assert detector.check_progress(1 + now // interval_s, now) is Verdict.HEALTHY
    assert (node.reputation.get_penalty_s(60) > 0.8) == is_penalized


def test_pull_that_is_never_served_costs_rank_without_a_hedge(node):
    assert StallDetector(node, 0, 0.1).check_progress(0, 2) is Verdict.SUSPECT
    assert node.reputation.get_penalty_s(2) > 0.8


def test_one_power_cut_costs_no_rank_and_a_second_soon_after_does(node):
    loss = Loss("reclaimed", stop_reason=StopReason.RECLAIMED)
    for granted_at, lost_at in [(0, 5), (1, 5), (2, 7)]:
        StallDetector(node, granted_at, granted_at).record_ending(loss, "tenant", lost_at)
    StallDetector(node, 8, math.inf).record_ending(loss, "tenant", 8)
    assert node.reputation.get_penalty_s(8) == 0
    StallDetector(node, 9, 9).record_ending(loss, "tenant", 10)
    assert node.reputation.get_penalty_s(10) > 0


def test_invalid_requests_cost_rank_only_if_they_are_of_several_tenants(node):
    refusal = Loss("invalid_request", stop_reason=StopReason.INVALID_REQUEST)
    for _ in range(100):
        StallDetector(node, 0, 0).record_ending(refusal, "first", 1)
    assert node.reputation.get_penalty_s(1) == 0
    StallDetector(node, 0, 0).record_ending(refusal, "second", 1)
    assert node.reputation.get_penalty_s(1) > 0


@pytest.mark.parametrize("tenants", ["abab", "aabb", "aaab", "abbb"])
def test_fourth_unconfirmed_refusal_costs_rank_in_any_order_of_tenants(node, tenants):
    refusal = Loss("invalid_request", stop_reason=StopReason.INVALID_REQUEST)
    for tenant in tenants:
        assert node.reputation.get_penalty_s(1) == 0
        StallDetector(node, 0, 0).record_ending(refusal, tenant, 1)
    assert node.reputation.get_penalty_s(1) > 0
