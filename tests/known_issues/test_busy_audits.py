"""A canary needs a free slot."""

import pytest

from tests.support.simulation.audits import run_overload
from tests.support.simulation.requests import expect_failure


@expect_failure("K350: a GPU whose slots stay taken is not examined")
@pytest.mark.parametrize("is_bad_home_busy", [False, True])
def test_bad_home_is_quarantined_while_slots_stay_taken(is_bad_home_busy):
    node_id, quarantined_ids, _ = run_overload(is_bad_home_busy)
    assert quarantined_ids == [[node_id]] * 3
