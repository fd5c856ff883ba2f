"""What is said to each kind of engine, and how its replies are read."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.node.engines.chunks import EngineError, Suspect, classify_error
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder
from hearthline.protocol.messages import StopReason
from tests.support.engine_calls import adapt_request

TOOLS = [{"type": "function", "function": {"name": name}} for name in "fg"]
NAMED_CHOICE = {"type": "function", "function": {"name": "g"}}
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}


def test_llama_server_is_forced_to_call_a_named_tool():
    body, _ = adapt_request("llama-server", tools=TOOLS, tool_choice=NAMED_CHOICE)
    assert (body["tools"], body["tool_choice"]) == (TOOLS[1:], "required")


def test_llama_server_sends_no_top_logprobs_that_were_not_requested():
    body, decoder = adapt_request("llama-server", logprobs=True)
    chunk = {"choices": [{"logprobs": {"content": [{"token": "a", "top_logprobs": [{}]}]}}]}
    (decoded,) = decoder.decode_chunks(f"data: {json.dumps(chunk)}\n\n".encode())
    assert body["top_logprobs"] == 1
    assert decoded["choices"][0]["logprobs"]["content"] == [{"token": "a", "top_logprobs": []}]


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
    assert body["options"] == {
        "num_predict": 5,
        "stop": ["x"],
        "num_ctx": 16_384,
        "repeat_penalty": 1,
    }
    assert (body["truncate"], body["shift"]) == (False, False)


@pytest.mark.parametrize(
    ("kind", "fields", "cause"),
    [
        ("ollama", {"content": [IMAGE]}, "image"),
        ("ollama", {"tools": TOOLS, "tool_choice": "required"}, "tool_choice"),
        ("ollama", {"num_gpu": 0}, "num_gpu"),
        ("vllm", {"typical_p": 0.5}, "typical_p"),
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
