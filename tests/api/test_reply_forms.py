"""The streamed, fetched and Responses forms of an engine's output agree."""

import json
import random

import pytest
from openai.lib.streaming.chat import ChatCompletionStreamState
from openai.types.chat import ChatCompletionChunk

from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.protocol.events import ChunkSanitizer
from hearthline.router.api.chat import ChatRenderer
from hearthline.router.api.completions import encode_completion
from hearthline.router.api.responses.rendering import render_outcome
from tests.support.api import USAGE, build_chunk, parse_sse

INFO = RequestInfo("req_1", "tenant", "model", 7.5, 800, Mode.STREAMING)


def build_outcome(deltas):
    sanitizer = ChunkSanitizer()
    events = [sanitizer.sanitize_chunk(build_chunk(delta), is_last=False) for delta in deltas]
    events.append(sanitizer.sanitize_chunk(build_chunk({}, "stop"), is_last=True))
    return Outcome(INFO, 1, "node", 8.0, events=events, usage=json.dumps(USAGE).encode())


async def assemble_messages(outcome):
    """Return the message as the SDK assembles it from the stream, and as a fetch returns it."""
    state = ChatCompletionStreamState()
    for chunk in parse_sse(ChatRenderer(INFO, -1).render_events(1, 0, outcome.events)):
        state.handle_chunk(ChatCompletionChunk.model_validate(chunk))
    fetched = json.loads(await encode_completion(outcome))
    streamed = state.get_final_completion().to_dict()
    return [completion["choices"][0]["message"] for completion in (streamed, fetched)]


def generate_fragments(calls, rng):
    """Send `calls` in a random one of the dialects that engines and their proxies use."""
    get_index = rng.choice([lambda i: i, lambda i: 2 * i + 1, lambda i: 0, lambda i: None])
    repeats_identity = rng.random() < 0.3
    for position, (call_id, name, arguments) in enumerate(calls):
        cuts = sorted(rng.sample(range(len(arguments)), rng.choice([0, 1, 3])))
        for number, (start, end) in enumerate(zip([0, *cuts], [*cuts, None], strict=True)):
            fragment = {
                "index": get_index(position),
                "function": {"arguments": arguments[start:end]},
            }
            if repeats_identity or number == 0:
                fragment |= {"id": call_id, "type": "function"}
                fragment["function"]["name"] = name
            yield fragment


async def test_tool_calls_in_any_dialect_are_the_same_in_every_form():
    rng = random.Random(1)
    for _ in range(100):
        has_ids = rng.random() < 0.8
        calls = [
            (f"id{index}" if has_ids else None, rng.choice("fg"), json.dumps({"a": {"b": index}}))
            for index in range(rng.randint(1, 3))
        ]
        fragments = list(generate_fragments(calls, rng))
        size = rng.randint(1, 2)
        starts = range(0, len(fragments), size)
        outcome = build_outcome({"tool_calls": fragments[start : start + size]} for start in starts)
        for message in await assemble_messages(outcome):
            assert [
                (call.get("id"), call["function"]["name"], call["function"]["arguments"])
                for call in message["tool_calls"]
            ] == calls, fragments
        items = (await render_outcome(outcome))["output"]
        assert [(item["name"], item["arguments"]) for item in items] == [call[1:] for call in calls]


@pytest.mark.parametrize(
    ("deltas", "content", "refusal"),
    [([], "", None), ([{"refusal": "N"}, {"refusal": "o"}], None, "No")],
)
async def test_empty_answer_and_refusal_are_the_same_in_every_form(deltas, content, refusal):
    for message in await assemble_messages(build_outcome(deltas)):
        assert (message.get("content"), message.get("refusal")) == (content, refusal)
