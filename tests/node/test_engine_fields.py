"""Each field of a request takes effect on each kind of engine, and the reply says what happened."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.api import build_chunk_fields
from tests.support.engine_calls import (
    STREAM_HEAD,
    adapt_request,
    encode_stream,
    read_recording,
    run_request,
)


def join_content(chunks):
    return "".join(
        chunk if isinstance(chunk, str) else chunk["choices"][0]["delta"].get("content") or ""
        for chunk in chunks
    )


@pytest.mark.parametrize(
    ("stop", "expected_text", "finish_reason", "token_count"),
    [
        ("that orbits@@", "The Moon is a celestial body that orbits", "length", 8),
        (["", "ial bo", "body"], "The Moon is a celest", "stop", 6),
        ("The", "", "stop", 1),
    ],
)
async def test_llama_server_delivers_all_text_before_a_stop_sequence(
    stop, expected_text, finish_reason, token_count
):
    def build_response(request):
        name = "llama_partial_stop.sse" if "stop" in request else "llama_text.sse"
        return STREAM_HEAD + read_recording(name)

    recorder = await run_request("llama-server", build_response, stop=stop)
    usage = recorder.finish[1]
    assert (join_content(recorder.output), recorder.finish[0]["choices"][0]["finish_reason"]) == (
        expected_text,
        finish_reason,
    )
    assert (usage["prompt_tokens"], usage["completion_tokens"]) == (13, token_count)


@settings(max_examples=300, derandomize=True, deadline=None, database=None)
@given(
    st.lists(st.text("ab", max_size=3), max_size=8),
    st.lists(st.text("ab", min_size=1, max_size=5), min_size=1, max_size=2),
    st.booleans(),
)
def test_stop_sequences_match_however_the_text_is_split(tokens, sequences, has_separate_finish):
    tokens = [*tokens, ""] if has_separate_finish or not tokens else tokens
    chunks = [build_chunk_fields({"content": token}) for token in tokens]
    chunks[-1]["choices"][0]["finish_reason"] = "length"
    expected_text, expected_reason = "", "length"
    for token in tokens:
        expected_text += token
        if offsets := [expected_text.index(each) for each in sequences if each in expected_text]:
            expected_text, expected_reason = expected_text[: min(offsets)], "stop"
            break
    _, decoder = adapt_request("llama-server", stop=sequences)
    *decoded, end = decoder.decode_chunks(encode_stream(*chunks).removeprefix(STREAM_HEAD))
    reasons = [chunk["choices"][0]["finish_reason"] for chunk in decoded]
    assert (join_content(decoded), end) == (expected_text, None)
    assert reasons == [None] * (len(decoded) - 1) + [expected_reason]


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"reasoning_effort": "high"}, {"reasoning_effort": "high", "enable_thinking": True}),
        ({"reasoning_effort": "none"}, {"enable_thinking": False, "thinking": False}),
        ({"chat_template_kwargs": {"thinking": False}}, {"enable_thinking": False}),
    ],
)
def test_reasoning_settings_reach_llama_servers_template(fields, expected):
    body, _ = adapt_request("llama-server", **fields)
    assert expected.items() <= body.get("chat_template_kwargs", {}).items()


@pytest.mark.parametrize("kind", ["llama-server", "vllm"])
@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"reasoning": "Hm"}, {"reasoning_content": "Hm"}),
        ({"reasoning_content": "Hm"}, {"reasoning": "Hm"}),
        ({"refusal": "No"}, {"content": "No"}),
        ({"content": [{"type": "refusal", "refusal": "No"}]}, {"content": "No"}),
        (
            {"tool_calls": [{"type": "function", "function": {"name": "f", "arguments": ""}}]},
            {"tool_calls": [{"type": "function", "function": {"name": "f", "arguments": "{}"}}]},
        ),
    ],
    ids=["reasoning", "reasoning_content", "refusal", "refusal part", "empty arguments"],
)
def test_replayed_message_reaches_the_template(kind, fields, expected):
    message = {"role": "assistant"} | json.loads(json.dumps(fields))
    adapted, *_ = adapt_request(kind, messages=[message])[0]["messages"]
    assert {key: adapted.get(key) for key in expected} == expected


@pytest.mark.parametrize("kind", ["llama-server", "ollama"])
@pytest.mark.parametrize("seed", [-1, (1 << 32) - 1, (1 << 63) - 1])
def test_no_seed_selects_a_random_one(kind, seed):
    body, _ = adapt_request(kind, seed=seed)
    assert 0 <= body.get("options", body)["seed"] < (1 << 32) - 1


def test_allowed_field_reaches_ollama():
    assert adapt_request("ollama", num_predict=3)[0]["options"].get("num_predict") == 3


def test_token_that_begins_a_stop_sequence_keeps_its_logprob():
    body, decoder = adapt_request("llama-server", logprobs=True, stop=["The end"])
    chunks = decoder.decode_chunks(read_recording("llama_tools_logprobs.sse"))
    choices = [choice for chunk in chunks if chunk for choice in chunk["choices"]]
    tokens = [each["logprobs"]["content"][0]["token"] for each in choices if "logprobs" in each]
    assert ("stop" in body, tokens) == (False, ["The", " Moon"])


@pytest.mark.parametrize("kind", ["llama-server", "ollama", "vllm"])
@pytest.mark.parametrize("content", ["Hi", [{"type": "text", "text": "Hi"}]])
def test_name_precedes_the_content_unless_it_repeats_the_role(kind, content):
    messages = [{"role": "user", "name": name, "content": content} for name in ("Ann", "user")]
    first, second = adapt_request(kind, messages=messages)[0]["messages"]
    assert (first["content"], second["content"]) == ("Ann: Hi", "Hi")


async def test_last_chunk_has_no_reasoning():
    call = {"index": 0, "id": "a", "function": {"name": "f", "arguments": "{}"}}
    delta = {"reasoning": "Hm", "tool_calls": [call]}
    response = encode_stream(build_chunk_fields(delta, "tool_calls"))
    recorder = await run_request(None, lambda _: response)
    choices = [chunk["choices"][0] for chunk in (*recorder.output, recorder.finish[0])]
    expected = [(delta, None), ({}, "tool_calls")]
    assert [(choice["delta"], choice["finish_reason"]) for choice in choices] == expected
