"""The stream helper of the Node SDK assembles the stored completion's message."""

import asyncio
import json
import subprocess

import pytest

from tests.e2e.test_node_sdk import SDK_DIRECTORY, requires_node_sdk
from tests.support.api import API_KEY, MESSAGES, MODEL, build_chunk

PRINT_RESULTS = """
import OpenAI from "openai";
const [baseURL, apiKey, request] = process.argv.slice(1);
const stream = new OpenAI({ baseURL, apiKey }).chat.completions.stream(JSON.parse(request));
let reasoning = "";
stream.on("chunk", (chunk) => (reasoning += chunk.choices[0].delta.reasoning ?? ""));
let doneCount = 0;
stream.on("tool_calls.function.arguments.done", () => doneCount++);
const { message } = (await stream.finalChatCompletion()).choices[0];
process.stdout.write(JSON.stringify([message, reasoning, doneCount]));
"""
CALL = {"id": "c", "type": "function", "function": {"name": "f", "arguments": "{}"}}
CALL_DELTA = {"tool_calls": [{"index": 0} | CALL]}


async def run_stream_helper(port, service, last_deltas):
    deltas = {"role": "assistant", "reasoning": "1"}, {"reasoning": "2"}
    service.events = [*map(build_chunk, deltas), "a", *map(build_chunk, last_deltas[:-1])]
    service.events.append(build_chunk(last_deltas[-1], "stop"))
    request = json.dumps({"model": MODEL, "messages": MESSAGES})
    arguments = f"http://127.0.0.1:{port}/v1", API_KEY, request
    command = ["node", "--input-type=module", "--eval", PRINT_RESULTS, *arguments]
    output = await asyncio.to_thread(subprocess.check_output, command, cwd=SDK_DIRECTORY)
    return json.loads(output)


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
