import pytest

from hearthline.protocol.parameters import HEALTHY_RTT_S
from hearthline.router.fleet.link_health import LinkHealth
from hearthline.router.fleet.reputation import Reputation


def add_sample(health, sample_s, input_wait_s=0.0):
    """Return whether the sample needs a confirmation."""
    health.probe_sent_at = 0.0
    return health.finish_probe(sample_s, input_wait_s)


def feed_samples(health, *samples_s):
    for sample_s in samples_s:
        add_sample(health, sample_s)
    return health


def test_one_retransmission_changes_nothing():
    health = feed_samples(LinkHealth(), 0.03, 0.03, 0.4, 0.03)
    assert not health.is_gray
    assert health.rtt_s == pytest.approx(0.03)


def test_slow_sample_is_confirmed_at_once():
    health = feed_samples(LinkHealth(), 0.03, 0.03)
    assert [add_sample(health, 0.3) for _ in range(2)] == [True, False]
    assert health.is_gray
    assert health.rtt_s == pytest.approx(0.3)


def test_gray_link_recovers_with_its_first_fast_sample():
    health = feed_samples(LinkHealth(), 0.3, 0.3, 0.03)
    assert not health.is_gray
    assert health.rtt_s == pytest.approx(0.03)


def test_overdue_probe_marks_the_link_until_it_is_answered():
    health = feed_samples(LinkHealth(), 0.03)
    health.probe_sent_at = 10.0
    assert [health.check_probe(now) for now in (10.4, 10.6, 10.8)] == [False, True, False]
    assert health.is_unresponsive
    health.finish_probe(11.0)
    assert not health.is_unresponsive


def test_router_lag_is_not_link_delay_and_costs_no_probe():
    health = feed_samples(LinkHealth(), 0.03, 0.03)
    assert not any(add_sample(health, 0.4, input_wait_s=0.4) for _ in range(20))
    assert not health.is_gray
    assert health.rtt_s <= HEALTHY_RTT_S


def test_router_lag_does_not_heal_a_gray_link():
    health = feed_samples(LinkHealth(), 0.3, 0.3)
    for _ in range(5):
        add_sample(health, 0.5, input_wait_s=0.5)
    assert health.is_gray
    assert health.rtt_s == pytest.approx(0.3)


def test_penalty_grows_with_repeats_and_decays_without_a_success():
    reputation = Reputation()
    reputation.record_fault(0.0)
    first_penalty_s = reputation.get_penalty_s(0.0)
    reputation.record_fault(0.0)
    assert reputation.get_penalty_s(0.0) > 2 * first_penalty_s
    assert reputation.get_penalty_s(90.0) < 0.01
