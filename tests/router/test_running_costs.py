"""Only a stream whose client receives its output can be stopped at a spend limit."""

from unittest.mock import Mock

import msgspec
import pytest

from hearthline.protocol.events import Chunk
from hearthline.router.limits.running_costs import _can_be_stopped, _can_be_withheld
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
