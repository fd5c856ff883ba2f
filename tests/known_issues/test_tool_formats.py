"""The grammar of a tool does not enforce its `format`."""

import pytest

from tests.support.schemas import find_refusal_beside_date


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K453: the alternatives overlap")
@pytest.mark.parametrize("keyword", ["anyOf", "oneOf"])
def test_call_with_a_pattern_beside_a_date_is_served(keyword):
    assert find_refusal_beside_date(keyword, is_tool=True) is None
