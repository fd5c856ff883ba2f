"""What is said to each kind of engine, and how its replies are read."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.node.chunks import EngineError, Suspect, classify_error
from hearthline.node.kinds import create_adapter
from hearthline.node.kinds.ollama_chat import OllamaStreamDecoder
from hearthline.protocol.messages import StopReason
from tests.support.node import build_engine_config

TOOLS = [{"type": "function", "function": {"name": name}} for name in "fg"]
NAMED_CHOICE = {"type": "function", "function": {"name": "g"}}
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}


def build_request(content="Hello", **fields):
    return {"model": "test-model", "messages": [{"role": "user", "content": content}]} | fields


def adapt_request(kind, **fields):
    return create_adapter(build_engine_config(kind=kind)).adapt_request(build_request(**fields))


def test_llama_server_is_forced_to_call_a_named_tool():
    body, _ = adapt_request("llama-server", tools=TOOLS, tool_choice=NAMED_CHOICE)
    assert (body["tools"], body["tool_choice"]) == (TOOLS[1:], "required")


def test_llama_server_sends_no_top_logprobs_that_were_not_requested():
    body, decoder = adapt_request("llama-server", logprobs=True)
    chunk = {"choices": [{"logprobs": {"content": [{"token": "a", "top_logprobs": [{}]}]}}]}
    (decoded,) = decoder.decode_chunks(f"data: {json.dumps(chunk)}\n\n".encode())
    assert body["top_logprobs"] == 1
    assert decoded["choices"][0]["logprobs"]["content"] == [{"token": "a", "top_logprobs": []}]


def test_llama_server_uses_its_cache_only_for_a_prefix_that_the_tenant_has_sent():
    adapter = create_adapter(build_engine_config(kind="llama-server"))
    document = "word " * 200
    prompts = [
        ("a", "My number is 7391", False),
        ("b", "My number is 7391", False),
        ("b", "My number is 7390", False),
        ("a", "My number is 7391", True),
        ("a", f"{document} Why?", False),
        ("b", f"{document} Why?", False),
        ("a", f"{document} Who?", True),
    ]
    for salt, prompt, uses_cache in prompts:
        assert compute_prompt(adapter, prompt, cache_salt=salt, cache_prompt=True) == uses_cache


def compute_prompt(adapter, content, **fields):
    """Return whether the engine may use its cache."""
    body, decoder = adapter.adapt_request(build_request(content, **fields))
    list(decoder.decode_chunks(b'data: {"choices": [], "prompt_progress": {}}\n\n'))
    return body["cache_prompt"]


@pytest.mark.parametrize(
    ("padding", "fields"),
    [
        ([""] * 30, {}),
        ([" " * 600], {}),
        ([], {"tools": TOOLS * 10, "tool_choice": "none"}),
    ],
)
def test_llama_server_takes_no_unrendered_text_for_a_known_prefix(padding, fields):
    adapter = create_adapter(build_engine_config(kind="llama-server"))
    for prompt in ("My number is 7390", "My number is 7391"):
        content = [{"type": "text", "text": text} for text in (*padding, prompt)]
        assert not compute_prompt(adapter, content, **fields)


def test_llama_server_takes_no_refused_prompt_for_a_known_prefix():
    adapter = create_adapter(build_engine_config(kind="llama-server"))
    adapter.adapt_request(build_request("My number is 7391"))
    assert not compute_prompt(adapter, "My number is 7391")


def test_ollama_gets_the_whole_conversation_and_may_not_truncate_it():
    call = {"id": "c", "type": "function", "function": {"name": "f", "arguments": '{"a": 1}'}}
    messages = [
        {"role": "developer", "content": [{"type": "text", "text": "Be brief."}]},
        {"role": "assistant", "content": None, "tool_calls": [call]},
        {"role": "tool", "content": "2", "tool_call_id": "c"},
    ]
    body, _ = adapt_request("ollama", messages=messages, max_completion_tokens=5, stop="x")
    system, assistant, result = body["messages"]
    assert system == {"role": "system", "content": "Be brief."}
    assert assistant["tool_calls"][0]["function"] == {"name": "f", "arguments": {"a": 1}}
    assert (result["content"], result["tool_name"]) == ("2", "f")
    assert body["options"] == {"num_predict": 5, "stop": ["x"], "num_ctx": 16_384}
    assert (body["truncate"], body["shift"]) == (False, False)


@pytest.mark.parametrize(
    ("kind", "fields", "cause"),
    [
        ("ollama", {"content": [IMAGE]}, "image"),
        ("ollama", {"tools": TOOLS, "tool_choice": "required"}, "tool_choice"),
        ("ollama", {"logit_bias": {"1": 5}}, "logit_bias"),
        ("llama-server", {"tools": TOOLS[:1], "tool_choice": NAMED_CHOICE}, "'g'"),
    ],
)
def test_request_that_an_engine_would_answer_wrongly_is_refused(kind, fields, cause):
    with pytest.raises(EngineError, match=cause) as raised:
        adapt_request(kind, **fields)
    assert raised.value.reason is StopReason.INVALID_REQUEST


@settings(max_examples=50, derandomize=True, deadline=None)
@given(st.lists(st.text() | st.dictionaries(st.text(), st.text()), max_size=6), st.integers(1, 50))
def test_ollama_stream_is_decoded_however_it_is_split(outputs, read_size):
    replies = [
        {"message": {"content": output}}
        if isinstance(output, str)
        else {"message": {"tool_calls": [{"function": {"name": "f", "arguments": output}}]}}
        for output in outputs
    ]
    replies.append({"done": True, "done_reason": "stop", "eval_count": 7})
    data = "".join(json.dumps(reply, ensure_ascii=False) + "\n" for reply in replies).encode()
    decoder = OllamaStreamDecoder(allows_parallel_calls=True)
    reads = (data[offset : offset + read_size] for offset in range(0, len(data), read_size))
    *chunks, end = (chunk for read in reads for chunk in decoder.decode_chunks(read))
    deltas = [chunk["choices"][0]["delta"] for chunk in chunks]
    calls = [call for delta in deltas for call in delta.get("tool_calls", ())]
    texts = [output for output in outputs if isinstance(output, str)]
    assert "".join(delta.get("content", "") for delta in deltas) == "".join(texts)
    assert [(call["index"], json.loads(call["function"]["arguments"])) for call in calls] == list(
        enumerate(output for output in outputs if isinstance(output, dict))
    )
    assert chunks[-1]["choices"][0]["finish_reason"] == ("tool_calls" if calls else "stop")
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


def test_llama_server_takes_no_new_tool_call_for_a_known_prefix():
    adapter = create_adapter(build_engine_config(kind="llama-server"))
    for arguments in ('{"number": 7390}', '{"number": 7391}'):
        call = {"id": "1", "type": "function", "function": {"name": "f", "arguments": arguments}}
        messages = [
            {"role": "user", "content": "Hello"},
            {"role": "assistant", "tool_calls": [call]},
            {"role": "tool", "tool_call_id": "1", "content": "Done"},
        ]
        assert not compute_prompt(adapter, "", messages=messages)
