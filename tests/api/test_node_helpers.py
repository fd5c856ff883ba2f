"""The stream helper of the Node SDK assembles the stored completion's message."""

import json

import pytest

from tests.support.api import MESSAGES, MODEL, build_chunk
from tests.support.api_calls import CALL, CALL_DELTA, run_stream_helper
from tests.support.node_sdk import requires_node_sdk


@requires_node_sdk
@pytest.mark.parametrize(
    ("last_deltas", "expected"),
    [
        ([{"content": "b"}], {"content": "ab"}),
        ([{"reasoning": "3"}], {"reasoning": "123"}),
        ([CALL_DELTA], {"tool_calls": [CALL]}),
        ([CALL_DELTA, {"content": "b"}], {"content": "ab", "tool_calls": [CALL]}),
    ],
)
async def test_node_sdk_assembles_the_whole_reasoning(port, service, last_deltas, expected):
    message, joined_reasoning, done_count = await run_stream_helper(port, service, last_deltas)
    assert done_count == len(expected.get("tool_calls", ()))
    assert message.items() >= ({"content": "a", "reasoning": "12"} | expected).items()
    assert joined_reasoning == message["reasoning"]


async def test_helpers_stream_has_the_same_numbered_deltas_as_any_other(http, service):
    service.events = [build_chunk({"reasoning": "1"}), build_chunk({"content": "a"}, "stop")]

    async def fetch_choices(headers):
        request = {"model": MODEL, "messages": MESSAGES, "stream": True}
        response = await http.post("/v1/chat/completions", json=request, headers=headers)
        lines = (await response.text()).splitlines()
        chunks = [json.loads(line[6:]) for line in lines if line.startswith("data: {")]
        return [(chunk["hearthline"], chunk["choices"][0]) for chunk in chunks]

    expected = await fetch_choices({})
    assert len(expected) == 2
    choices = await fetch_choices({"X-Stainless-Helper-Method": "stream"})
    message = choices[-1][1].pop("message")
    assert (message["reasoning"], message["content"] or "") == ("1", "")
    assert choices == expected
