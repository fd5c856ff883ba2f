import pytest

from hearthline.router.link_health import LinkHealth, Reputation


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
