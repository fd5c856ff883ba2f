import pytest

from hearthline.router.fleet.link_health import HEALTHY_RTT_S, LinkHealth, Reputation


def feed_samples(health, *samples_s):
    for sample_s in samples_s:
        health.start_probe(1, 0.0)
        health.finish_probe(sample_s)
    return health


def test_one_retransmission_changes_nothing():
    health = feed_samples(LinkHealth(), 0.03, 0.03, 0.4, 0.03)
    assert not health.is_gray
    assert health.rtt_s == pytest.approx(0.03)


def test_slow_sample_is_confirmed_at_once():
    health = feed_samples(LinkHealth(), 0.03, 0.03, 0.3)
    assert health.next_probe_at == 0.3
    assert feed_samples(health, 0.3).is_gray
    assert health.rtt_s == pytest.approx(0.3)


def test_gray_link_heals_after_three_fast_samples():
    health = feed_samples(LinkHealth(), 0.3, 0.3, 0.03, 0.03)
    assert health.is_gray
    assert not feed_samples(health, 0.03).is_gray
    assert health.rtt_s == pytest.approx(0.03)


def test_overdue_probe_marks_the_link_until_it_is_answered():
    health = feed_samples(LinkHealth(), 0.03)
    health.start_probe(2, 10.0)
    health.check_probe(10.4)
    assert not health.is_unresponsive
    health.check_probe(10.6)
    assert health.is_unresponsive
    health.finish_probe(11.0)
    assert not health.is_unresponsive


def test_unresponsive_link_is_gray_until_three_fast_samples():
    health = feed_samples(LinkHealth(), 0.03, 0.03, 0.03)
    health.start_probe(2, 0.0)
    health.check_probe(0.6)
    assert health.is_gray
    health.finish_probe(0.9)
    assert feed_samples(health, 0.03, 0.03).is_gray
    assert not feed_samples(health, 0.03).is_gray
    assert health.rtt_s == pytest.approx(0.03)


def test_slow_sample_and_a_late_confirmation_need_no_second_reply():
    health = feed_samples(LinkHealth(), 0.03, 0.03, 0.3)
    health.start_probe(2, 0.3)
    health.check_probe(0.4)
    assert not health.is_gray
    health.check_probe(0.6)
    assert health.is_gray
    health.finish_probe(1.2)
    assert health.rtt_s == pytest.approx(0.3)


def test_router_lag_is_not_link_delay_and_costs_one_more_probe():
    health = feed_samples(LinkHealth(), 0.03, 0.03)
    repeat_count = 0
    for _ in range(20):
        health.start_probe(1, 0.0)
        health.finish_probe(0.4, input_wait_s=0.4)
        repeat_count += health.next_probe_at == 0.4
    assert (health.is_gray, repeat_count) == (False, 1)
    assert health.rtt_s <= HEALTHY_RTT_S
    assert health.response_s == pytest.approx(0.4)


def test_router_lag_does_not_heal_a_gray_link():
    health = feed_samples(LinkHealth(), 0.3, 0.3)
    for _ in range(5):
        health.start_probe(1, 0.0)
        health.finish_probe(0.5, input_wait_s=0.5)
    assert health.is_gray
    assert health.rtt_s == pytest.approx(0.3)


def test_penalty_grows_with_repeats_and_decays_without_a_success():
    reputation = Reputation({})
    reputation.record_fault(0.0)
    first_penalty_s = reputation.get_penalty_s(0.0)
    reputation.record_fault(0.0)
    assert reputation.get_penalty_s(0.0) > 2 * first_penalty_s
    assert reputation.get_penalty_s(90.0) < 0.01


@pytest.mark.parametrize("is_witness_working", [True, False])
def test_refusals_are_believed_if_a_working_node_refuses_the_same_tenants(is_witness_working):
    refusals_by_tenant = {}
    witness, reputation = Reputation(refusals_by_tenant), Reputation(refusals_by_tenant)
    reputation.record_completion(0.0)
    if is_witness_working:
        witness.record_completion(0.0)
    for tenant in "ab":
        witness.record_refusal(tenant, 1.0)
    for tenant in 20 * "ab":
        reputation.record_refusal(tenant, 2.0)
    assert (reputation.get_penalty_s(2.0) == 0) == is_witness_working
    assert (reputation.get_penalty_s(2.0, "a") == 0) == is_witness_working


def test_refusals_of_one_tenant_cost_rank_only_for_that_tenant():
    reputation = Reputation({})
    for _ in range(3):
        reputation.record_refusal("refused", 0.0)
        reputation.record_completion(0.0)
    assert reputation.get_penalty_s(0.0, "refused") == 3.5
    assert reputation.get_penalty_s(10.0, "refused") == 1.75
    assert reputation.get_penalty_s(0.0, "other") == 0
    reputation.record_refusal("other", 200.0)
    assert reputation.get_penalty_s(200.0, "refused") == 0
