"""A canary needs a free slot."""

from tests.known_issues.test_core_finds import expect_failure
from tests.simulator.test_audits import run_overload


@expect_failure("K350: a GPU whose slots stay taken is not examined")
def test_bad_home_without_a_free_slot_is_quarantined():
    node_id, quarantined_ids = run_overload(is_bad_home_busy=True)
    assert quarantined_ids == [[node_id]] * 3
