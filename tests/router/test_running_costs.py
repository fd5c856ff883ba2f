"""What a spend limit knows of its running requests, and which of them it can stop."""

import math
from unittest.mock import Mock

import msgspec
import pytest

from hearthline.protocol.events import Chunk
from hearthline.router.limits.leases import Lease, Settlement
from hearthline.router.limits.quotas import Quota, Unit
from hearthline.router.limits.running_costs import _can_be_stopped, _can_be_withheld
from hearthline.router.limits.spend_holding import SpendHolding
from hearthline.router.requests.driver import OwnedRequest


def build_chunk(delta):
    return Chunk(msgspec.json.encode({"choices": [{"index": 0, "delta": delta}]}))


@pytest.mark.parametrize(
    ("event", "can_be_stopped"),
    [
        ("text", True),
        (build_chunk({"reasoning_content": '"tool_calls":'}), True),
        (build_chunk({"tool_calls": [{"index": 1}]}), False),
    ],
)
def test_response_with_tools_is_stopped_only_before_a_tool_call(event, can_be_stopped):
    """K2121, K2161, K2381 and K2383."""
    request = OwnedRequest.__new__(OwnedRequest)
    request.context, request.readers = Mock(), Mock(streams=[Mock()])
    request._attempts = Mock(current=Mock(events=[event, "text", "text"]))
    request.info.batch_id, request.info.is_turn = "", False
    assert (_can_be_stopped(request), _can_be_withheld(request)) == (can_be_stopped, False)


@pytest.mark.parametrize("is_finished", [True, False])
def test_holding_waits_for_the_output_of_a_request_that_outlasts_its_settlement(is_finished):
    """K2385."""
    holding = SpendHolding(Quota("tenant", Unit.NANO_USD_PER_MONTH), 1, 1, math.inf)
    holding.prepare_offer(1000, 1, 0, now=0.0)
    holding.add_reservation(period=1, reservation_id=7, cost=10)
    if is_finished:
        holding.set_cost(1, 7, 10)
    holding.take_report(60.0)
    holding.set_lease(Lease(100, 0, 0, 10, 0, (0, 0), 0, 0, False, Settlement(1, 3, 10)), 60.0)
    assert holding.is_dispensable(60.0) is is_finished
