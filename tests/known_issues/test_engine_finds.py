"""The agent's part of bugs that were found on real engines."""

import json

import pytest

from hearthline.protocol.events import Chunk, ChunkSanitizer
from tests.support.engine_calls import adapt_request, read_recording


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K299: llama-server omits some entries",
)
def test_logprobs_have_an_entry_for_each_token():
    _, decoder = adapt_request("llama-server", logprobs=True)
    *chunks, last, _ = decoder.decode_chunks(read_recording("llama_multibyte_logprobs.sse"))
    entries = [chunk["choices"][0].get("logprobs") for chunk in chunks]
    entry_count = sum(len(logprobs["content"]) for logprobs in entries if logprobs)
    assert entry_count == last["usage"]["completion_tokens"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K226: it equals a repeated name")
def test_calls_of_one_function_without_index_and_id_stay_separate():
    calls = [{"function": {"name": "get_time", "arguments": ""}}] * 2
    raw = json.dumps({"choices": [{"delta": {"tool_calls": calls}}]}).encode()
    chunk = json.loads(ChunkSanitizer().sanitize_chunk(Chunk(raw), is_last=False).json)
    assert [call["index"] for call in chunk["choices"][0]["delta"]["tool_calls"]] == [0, 1]
