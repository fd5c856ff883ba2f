"""A forced `tool_choice` on llama-server, whose grammar allows endless text before the call."""

import json

import pytest

from hearthline.node.engines.llama.forced_calls import find_call_marker
from tests.support.engine_calls import (
    build_request,
    create_engine_of_kind,
    encode_stream,
    serve_script,
    start_call,
)
from tests.support.llama import inspect_template
from tests.support.schemas import build_tool
from tests.support.scripted_ollama import list_deltas

CALL = {"tool_calls": [{"index": 0, "id": "c", "function": {"name": "f", "arguments": "{}"}}]}
REASONING, TEXT = {"reasoning_content": "Hm"}, {"content": "word"}
FORCED_FIELDS = {"tools": [build_tool({})], "tool_choice": "required"}


def render_prompt(request):
    return "".join(message["content"] or "<tool_call>\n" for message in request["messages"])


async def run_forced_request(*answers, **fields):
    """Return the `Recorder` and the engine's requests. Each of `answers` is a list of deltas."""
    requests = []

    async def respond(body, writer):
        deltas = answers[len(requests)]
        requests.append(json.loads(body))
        prompt_tokens = 100 * len(requests)
        usage = {"prompt_tokens": prompt_tokens, "completion_tokens": len(deltas)}
        progress = {"prompt_progress": {"processed": prompt_tokens, "total": prompt_tokens}}
        end = {"delta": {}, "finish_reason": "tool_calls" if CALL in deltas else "length"}
        chunks = [{"choices": [{"index": 0, "delta": delta}]} for delta in deltas]
        writer.write(encode_stream(progress, *chunks, {"choices": [end]}, {"usage": usage}))

    adapter = await inspect_template("{{ tools }}", render_prompt)
    async with serve_script(respond) as url:
        engine = create_engine_of_kind("llama-server", url)
        adapter.chat_endpoint, engine.health.adapter = engine.health.adapter.chat_endpoint, adapter
        recorder = start_call(engine, json.dumps(build_request(**FORCED_FIELDS | fields)).encode())
        await recorder.closed.wait()
    return recorder, requests


@pytest.mark.parametrize("max_tokens", [20, 500])
async def test_text_is_replaced_by_a_continuation_from_the_marker(max_tokens):
    deltas = [REASONING] + [TEXT] * (max_tokens - 1)
    recorder, (_, request) = await run_forced_request(deltas, [CALL], max_tokens=max_tokens)
    assert request["messages"][-1] == {"role": "assistant", "content": "<tool_call>"} | REASONING
    assert request["max_tokens"] == max_tokens - 1
    assert list_deltas(recorder) == [REASONING, CALL, {}]
    usage = recorder.finish[1]
    assert (usage["prompt_tokens"], usage["completion_tokens"]) == (100, 2)


@pytest.mark.parametrize("deltas", [[TEXT, TEXT, CALL], [TEXT]])
async def test_short_preamble_and_probe_of_one_token_are_unchanged(deltas):
    recorder, _ = await run_forced_request(deltas, max_tokens=len(deltas))
    assert list_deltas(recorder) == [*deltas, {}]


async def test_text_after_the_marker_is_bounded():
    recorder, _ = await run_forced_request([TEXT] * 500, [TEXT] * 500)
    chunk, usage = recorder.finish
    assert (chunk["choices"][0]["finish_reason"], usage["completion_tokens"]) == ("length", 64)


async def test_named_choice_allows_one_call():
    choice = {"type": "function", "function": {"name": "f"}}
    _, (request,) = await run_forced_request([CALL], tool_choice=choice)
    assert request["parallel_tool_calls"] is False


async def test_forced_call_follows_a_prefill():
    messages = [{"role": "user", "content": "Go"}, {"role": "assistant", "content": "Sure."}]
    recorder, requests = await run_forced_request(
        [TEXT] * 500, [CALL], messages=messages, continue_final_message=True
    )
    assert requests[-1]["messages"][1:] == [{"role": "assistant", "content": "Sure.<tool_call>"}]
    assert list_deltas(recorder) == [CALL, {}]


@pytest.mark.parametrize(
    ("call", "text", "expected"),
    [
        ('CALL: {"name": "f"}', "Yes", "CALL:"),
        ("[f(a=1)]", "Yes", "["),
        (" to=functions.f<|message|>{}", "<|message|>Yes", None),
    ],
)
def test_marker_without_a_tag_counts_only_where_the_content_would_start(call, text, expected):
    assert find_call_marker(f"assistant{call}", f"assistant{text}") == expected
