"""The open part of K528."""

import pytest

from tests.support.api_conversations import encode_turn_after_skew


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K528: a router lacks another metro's journal time"
)
async def test_turn_through_another_metro_copies_an_old_source_whose_router_had_a_fast_clock():
    assert b"first" in await encode_turn_after_skew(None)
