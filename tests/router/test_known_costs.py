"""The costs that may stop a request count each request at most once (K1990)."""

from hearthline.router.limits.known_costs import KnownCosts


def test_report_of_an_adopter_replaces_that_of_the_earlier_owner():
    costs = KnownCosts()
    costs.add_report({1: 50, 2: 30}, {}, 100.0)
    costs.add_report({1: 55}, {}, 100.5)
    assert costs.compute_total(100.5) == 85
    assert costs.compute_total(101.6) == 55


def test_finished_request_counts_once_before_and_after_its_bill():
    costs = KnownCosts()
    costs.add_poll(20, 90.0)
    costs.add_report({1: 50}, {}, 100.0)
    costs.add_report({}, {1: 52}, 100.5)
    costs.add_poll(20, 101.0)
    assert costs.compute_total(101.0) == 72
    costs.add_poll(72, 105.0)
    assert costs.compute_total(105.0) == 72
    costs.add_report({1: 50, 2: 10}, {}, 110.0)
    assert costs.compute_total(110.0) == 82


def test_delayed_report_is_not_added_to_a_poll_that_has_its_bill():
    costs = KnownCosts()
    costs.add_poll(52, 100.0)
    costs.add_report({1: 50}, {}, 101.0)
    assert costs.compute_total(101.0) == 52


def test_admitted_answer_replaces_its_reports():
    """K2160."""
    costs = KnownCosts()
    costs.add_report({1: 19}, {}, 100.0)
    costs.remove_request(1, 100.2)
    assert costs.compute_total(100.2) == 0
    costs.add_delivery("request", 20, 100.2)
    costs.add_report({1: 20}, {}, 100.3)
    costs.add_report({}, {1: 20}, 100.5)
    assert costs.compute_total(100.5) == 20


def test_only_a_poll_of_all_metros_lowers_the_costs():
    costs = KnownCosts()
    costs.add_poll(50, 100.0, has_all_metros=True)
    costs.add_poll(20, 101.0)
    assert costs.compute_total(101.0) == 50
    costs.add_poll(30, 102.0, has_all_metros=True)
    assert costs.compute_total(102.0) == 30
