"""Only a stream whose client receives its output can be stopped at a spend limit."""

from unittest.mock import Mock

import msgspec
import pytest

from hearthline.protocol.events import Chunk
from hearthline.router.limits.running_costs import _is_followed
from hearthline.router.requests.driver import OwnedRequest


def build_chunk(delta):
    return Chunk(msgspec.json.encode({"choices": [{"index": 0, "delta": delta}]}))


@pytest.mark.parametrize(
    ("event", "is_followed"),
    [
        ("text", True),
        (build_chunk({"reasoning_content": '"tool_calls":'}), True),
        (build_chunk({"tool_calls": [{"index": 1}]}), False),
    ],
)
def test_response_with_tools_is_followed_until_a_tool_call(event, is_followed):
    """K2121, K2161 and K2381."""
    request = OwnedRequest.__new__(OwnedRequest)
    request.context, request.readers = Mock(), Mock(streams=[Mock()])
    request._attempts = Mock(current=Mock(events=[event, "text", "text"]))
    assert _is_followed(request) is is_followed
