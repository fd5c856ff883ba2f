"""Bounds on the memory that one node can make a router hold."""

import gc
import weakref
from unittest.mock import Mock

import pytest

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import MAX_OUTPUT_BYTES, Chunk
from hearthline.protocol.messages import (
    Cached,
    Events,
    Grant,
    Hello,
    Prefix,
)
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.events import LossCause
from tests.support.router_parts import (
    connect_node,
    fleet,  # noqa: F401
)

PREFIX = Prefix(fingerprint=7, token_count=500)


async def test_output_limit_applies_to_chunks_as_reencoded(fleet):
    """An honest node counts them as the engine wrote them, so its link must stay open."""
    node, listener = connect_node(fleet), Mock()
    attempt = Attempt(node, 1, listener, float, 0.0, 0.0)
    # Each `{}` becomes `{"index":0,"function":{}}`.
    calls = b"{}," * (MAX_OUTPUT_BYTES // 20)
    chunk = Chunk(b'{"choices":[{"delta":{"tool_calls":[%b{}]}}]}' % calls)
    node.handle_message(Events(1, 0, [chunk]))
    _, loss = listener.handle_attempt_end.call_args.args
    assert (loss.cause, attempt.has_large_output) == (LossCause.OUTPUT_TOO_LARGE, True)
    assert (attempt.events, node.receivers) == ([], {})


async def test_node_that_sends_more_than_the_output_limit_breaks_the_protocol(fleet):
    node = connect_node(fleet)
    Attempt(node, 1, None, float, 0.0, 0.0)
    with pytest.raises(ProtocolError, match="output exceeds"):
        node.handle_message(Events(1, 0, ["x" * MAX_OUTPUT_BYTES]))


def test_large_grant_is_compressed(fleet):
    node = connect_node(fleet)
    node.send_grant(Grant(1, "request", 1, bytes(100_000), is_streaming=True))
    assert node.link.last_message.is_compressed


@pytest.mark.parametrize(
    "hello", [Hello(1, 1, [], []), Hello(1, 2, [], [], release="0.7.0"), Hello(3, 3, [], [])]
)
def test_unsupported_agent_is_told_which_release_it_needs(fleet, hello):
    with pytest.raises(ProtocolError, match=r"needs release 0\.8\.0 or later"):
        fleet.accept_link(Mock()).handle_message(hello)
    assert not fleet.nodes


def test_prefix_index_does_not_retain_a_closed_link(fleet):
    node = connect_node(fleet)
    node.handle_message(Cached(0, [PREFIX.fingerprint]))
    node.handle_close("closed by the test")
    link_reference = weakref.ref(node.link)
    del node
    gc.collect()
    assert link_reference() is None
    assert (fleet.prefixes.holders, fleet.prefixes.positions_by_gpu) == ({}, {})
