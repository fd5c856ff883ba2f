"""Assembly of a completion from its events."""

import json
import random

from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.protocol.events import Chunk
from hearthline.router.api.completions import encode_completion
from hearthline.router.api.responses.rendering import render_outcome
from tests.support.api import (
    USAGE,
    build_chunk,
    build_chunk_fields,
    build_text_events,
    build_tool_call_deltas,
)

INFO = RequestInfo("req_1", "tenant", "model", 7.5, 800, Mode.BLOCKING)


def build_outcome(events):
    return Outcome(INFO, 3, "node", 8.0, events=events, usage=json.dumps(USAGE).encode())


async def assemble_choice(*events):
    return json.loads(await encode_completion(build_outcome(list(events))))["choices"][0]


async def test_text_completion_has_the_standard_shape():
    assert json.loads(await encode_completion(build_outcome(build_text_events("a", "b", "c")))) == {
        "id": "req_1",
        "object": "chat.completion",
        "created": 7,
        "model": "model",
        "choices": [
            {
                "index": 0,
                "message": {"role": "assistant", "content": "abc"},
                "logprobs": None,
                "finish_reason": "stop",
            }
        ],
        "usage": USAGE,
        "hearthline": {"attempt": 3},
    }


async def test_interleaved_tool_calls_are_merged_by_index():
    chunks = map(build_chunk, build_tool_call_deltas())
    message = (await assemble_choice(*chunks, build_chunk({}, "tool_calls")))["message"]
    assert message["content"] is None
    assert message["tool_calls"] == [
        {
            "id": f"call_{index}",
            "type": "function",
            "function": {"name": "get_weather", "arguments": f'{{"c":"{city}"}}'},
        }
        for index, city in enumerate(["Oslo", "Rome"])
    ]


async def test_repeated_tool_call_identity_is_not_concatenated():
    fragment = {"index": 0, "id": "c", "type": "function", "function": {"name": "f"}}
    chunk = build_chunk({"tool_calls": [fragment]})
    assert (await assemble_choice(chunk, chunk))["message"]["tool_calls"] == [
        {"id": "c", "type": "function", "function": {"name": "f"}}
    ]


async def test_reasoning_logprobs_and_unknown_fields_are_kept():
    def build_token(token, key):
        logprobs = {"content": [{"token": token, "logprob": -0.5}], "refusal": None}
        fields = build_chunk_fields({key: token}, logprobs=logprobs, token_ids=[ord(token)])
        return Chunk(json.dumps(fields | {"system_fingerprint": "b1"}).encode())

    events = [build_token("a", "reasoning"), build_token("b", "reasoning")]
    events += [build_token("c", "content"), build_chunk({}, "length", logprobs=None)]
    completion = json.loads(await encode_completion(build_outcome(events)))
    choice = completion["choices"][0]
    assert choice["message"] == {"role": "assistant", "content": "c", "reasoning": "ab"}
    assert [entry["token"] for entry in choice["logprobs"]["content"]] == ["a", "b", "c"]
    assert (choice["token_ids"], choice["finish_reason"]) == ([97, 98, 99], "length")
    assert completion["system_fingerprint"] == "b1"


def generate_value(rng, depth):
    keys = ["content", "tool_calls", "function", "index", "id", "name", "arguments", "reasoning"]
    kind = rng.randrange(4) if depth else 0
    if kind == 0:
        return rng.choice([None, True, 0, 1.5, "", "x"])
    if kind == 1:
        return [generate_value(rng, depth - 1) for _ in range(2)]
    return {key: generate_value(rng, depth - 1) for key in rng.sample(keys, 4)}


async def test_deltas_of_any_shape_from_a_node_render_deterministically():
    rng = random.Random(1)
    for _ in range(200):
        deltas = [generate_value(rng, 4) for _ in range(6)]
        events = [build_chunk(delta) if isinstance(delta, dict) else "x" for delta in deltas]
        outcome = build_outcome([*events, build_chunk({}, "stop")])
        assert await encode_completion(outcome) == await encode_completion(outcome)
        assert (await render_outcome(outcome))["status"] == "completed"
