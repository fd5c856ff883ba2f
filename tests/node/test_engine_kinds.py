"""What is said to each kind of engine, and how its replies are read."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.node.engines.chunks import Suspect, classify_error
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder
from hearthline.protocol.messages import StopReason
from tests.support.engine_calls import (
    TOOLS,
    adapt_request,
    create_engine_of_kind,
    encode_response,
    run_request,
    serve_script,
)

IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}
CALL = {"id": "c", "type": "function", "function": {"name": "f", "arguments": "{}"}}
PREFILL = {"messages": [{"role": "assistant", "content": "A"}], "continue_final_message": True}


def test_ollama_gets_the_whole_conversation_and_may_not_truncate_it():
    messages = [
        {"role": "developer", "content": [{"type": "text", "text": "Be brief."}]},
        {"role": "assistant", "content": "Yes.", "reasoning_content": "Hm"},
        {"role": "user", "content": "Hi"},
    ]
    body, _ = adapt_request("ollama", messages=messages, max_completion_tokens=5, stop="x")
    assert body["messages"][:2] == [
        {"role": "system", "content": "Be brief."},
        {"role": "assistant", "content": "Yes.", "thinking": "Hm"},
    ]
    expected = {"num_predict": 5, "stop": ["x"], "num_ctx": 16_384, "repeat_penalty": 1}
    assert expected.items() <= body["options"].items()
    assert (body["truncate"], body["shift"]) == (False, False)


@pytest.mark.parametrize(
    ("kind", "fields", "cause"),
    [
        ("ollama", {"content": [IMAGE]}, "image"),
        ("ollama", {"tools": TOOLS}, "tools"),
        ("ollama", {"response_format": {"type": "json_object"}}, "response_format"),
        ("ollama", {"messages": [{"role": "assistant", "tool_calls": [CALL]}]}, "tool_history"),
        ("ollama", {"logprobs": True}, "logprobs"),
        ("ollama", {"logit_bias": {"1": 5}}, "logit_bias"),
        ("ollama", {"presence_penalty": 1}, "presence_penalty"),
        ("ollama", PREFILL, "continue_final_message"),
        ("ollama", {"num_gpu": 0}, "num_gpu"),
        ("vllm", {"typical_p": 0.5}, "typical_p"),
        ("llama-server", {"min_tokens": 1}, "min_tokens"),
    ],
)
async def test_request_that_an_engine_would_answer_wrongly_is_refused(kind, fields, cause):
    reason, message = (await run_request(kind, pytest.fail, **fields)).failure
    assert (reason, cause in message) == (StopReason.INVALID_REQUEST, True)


@settings(max_examples=50, derandomize=True, deadline=None)
@given(st.lists(st.text(), max_size=6), st.integers(1, 50))
def test_ollama_stream_is_decoded_however_it_is_split(texts, read_size):
    replies = [{"message": {"content": text}} for text in texts]
    replies.append({"done": True, "done_reason": "stop", "eval_count": 7})
    data = "".join(json.dumps(reply, ensure_ascii=False) + "\n" for reply in replies).encode()
    decoder = OllamaStreamDecoder()
    reads = (data[offset : offset + read_size] for offset in range(0, len(data), read_size))
    *chunks, end = (chunk for read in reads for chunk in decoder.decode_chunks(read))
    deltas = [chunk["choices"][0]["delta"] for chunk in chunks]
    assert "".join(delta.get("content", "") for delta in deltas) == "".join(texts)
    assert chunks[-1]["choices"][0]["finish_reason"] == "stop"
    assert (chunks[-1]["usage"]["completion_tokens"], end) == (7, None)


@pytest.mark.parametrize(
    ("message", "reason", "suspect"),
    [
        ("Context size has been exceeded.", StopReason.ENGINE_FAILED, Suspect.CRASH),
        ("CUDA out of memory", StopReason.ENGINE_FAILED, Suspect.CRASH),
        ("model runner has unexpectedly stopped", StopReason.ENGINE_CRASHED, Suspect.NOTHING),
        ("EngineCore encountered an issue.", StopReason.ENGINE_CRASHED, Suspect.NOTHING),
        ("image input is not supported", StopReason.ENGINE_FAILED, Suspect.CRASH_OR_REQUEST),
    ],
)
def test_status_500_is_classified_by_its_message(message, reason, suspect):
    error = classify_error(500, json.dumps({"error": message}).encode())
    assert (error.reason, error.suspect) == (reason, suspect)


@pytest.mark.parametrize(("features", "expected"), [([], "stop"), (["thinking"], "reasoning")])
async def test_ollama_has_stop_sequences_only_without_reasoning(features, expected):
    reply = {"version": "0.24.0", "capabilities": ["tools", "vision", *features], "model_info": {}}

    async def respond(body, writer):
        writer.write(encode_response(200, json.dumps(reply).encode()))

    async with serve_script(respond) as url:
        adapter = create_engine_of_kind("ollama", url).health.adapter
        await adapter.fetch_limits()
    assert adapter.capabilities == {expected}
