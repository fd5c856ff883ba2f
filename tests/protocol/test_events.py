import json

import pytest

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import (
    Chunk,
    ChunkSanitizer,
    TokenCounts,
    decode_usage,
    encode_usage,
    sanitize_usage,
)


def test_line_breaks_between_json_tokens_are_removed():
    raw = b'{"choices":[{"delta":\n\n{"content":"a\\n\\ndata: [DONE]"}}],\r\n"x":1}'
    sanitized = ChunkSanitizer().sanitize_chunk(Chunk(raw), is_last=False).json
    assert b"\n" not in sanitized
    assert b"\r" not in sanitized
    assert json.loads(sanitized)["choices"][0]["delta"]["content"] == "a\n\ndata: [DONE]"


def test_only_known_fields_of_a_chunk_remain():
    extras = {"timings": {"cache_n": 31}, "prompt_progress": {"cache": 31}}
    fields = {"choices": [{"delta": {"content": "a", **extras}, **extras}], **extras}
    chunk = ChunkSanitizer().sanitize_chunk(Chunk(json.dumps(fields).encode()), is_last=False)
    delta = {"role": "assistant", "content": "a"}
    assert json.loads(chunk.json) == {
        "choices": [{"index": 0, "delta": delta, "finish_reason": None}]
    }


@pytest.mark.parametrize(
    ("raw", "is_last", "expected_message"),
    [
        (b'{"choices":[]}\n\ndata: [DONE]', False, "invalid chunk"),
        (b'{"choices":[{"delta":{"content":"\xff"}}]}', False, "invalid chunk"),
        (b"[" * 100_000, False, "invalid chunk"),
        (b'{"x":' + b"[" * 100_000, False, "invalid chunk"),
        (b'{"choices":[{"delta":[]}]}', False, "invalid chunk"),
        (b'{"choices":[],"error":{}}', False, "reserved keys"),
        (b'{"choices":[],"hearthline":{"attempt":9}}', False, "reserved keys"),
        (b'{"choices":[{},{}]}', False, "length <= 1"),
        (b'{"choices":[{"index":1}]}', False, "index"),
        (b'{"choices":[{"finish_reason":"stop"}]}', False, "finish_reason"),
        (b'{"choices":[{"delta":{}}]}', True, "finish_reason"),
    ],
    ids=lambda value: repr(value)[:40],
)
def test_invalid_chunk_is_refused(raw, is_last, expected_message):
    with pytest.raises(ProtocolError, match=expected_message):
        ChunkSanitizer().sanitize_chunk(Chunk(raw), is_last=is_last)


def test_calls_without_index_and_id_stay_separate_after_empty_arguments():
    calls = [{"function": {"name": name, "arguments": ""}} for name in ("get_date", "get_time")]
    raw = json.dumps({"choices": [{"delta": {"tool_calls": calls}}]}).encode()
    chunk = json.loads(ChunkSanitizer().sanitize_chunk(Chunk(raw), is_last=False).json)
    assert [call["index"] for call in chunk["choices"][0]["delta"]["tool_calls"]] == [0, 1]


def test_fragments_with_one_index_and_name_are_one_tool_call():
    sanitizer, indexes = ChunkSanitizer(), set()
    for call_id, arguments in (("a", '{"city":"Oslo"}'), (None, "")):
        function = {"name": "get_weather", "arguments": arguments}
        delta = {"tool_calls": [{"index": 0, "id": call_id, "function": function}]}
        chunk = Chunk(json.dumps({"choices": [{"delta": delta}]}).encode())
        fields = json.loads(sanitizer.sanitize_chunk(chunk, is_last=False).json)
        indexes.update(each["index"] for each in fields["choices"][0]["delta"]["tool_calls"])
    assert indexes == {0}


def test_usage_is_rebuilt_from_its_counts():
    counts = decode_usage(
        b'{"prompt_tokens":3,\n"completion_tokens":2,"total_tokens":99,"x":{"y":1},'
        b'"prompt_tokens_details":{"cached_tokens":7},'
        b'"completion_tokens_details":{"reasoning_tokens":1}}'
    )
    assert json.loads(encode_usage(counts)) == {
        "prompt_tokens": 3,
        "completion_tokens": 2,
        "total_tokens": 5,
        "prompt_tokens_details": {"cached_tokens": 3},
        "completion_tokens_details": {"reasoning_tokens": 1},
    }


@pytest.mark.parametrize(("cached_tokens", "expected_tokens"), [(33, 0), (256, 256), (383, 256)])
def test_cached_tokens_are_whole_blocks(cached_tokens, expected_tokens):
    counts = sanitize_usage(encode_usage(TokenCounts(1000, 1, cached_tokens)))
    usage = encode_usage(counts)
    assert decode_usage(usage) == counts == TokenCounts(1000, 1, expected_tokens)


@pytest.mark.parametrize("usage", [b"", b"[]", b'{"prompt_tokens":-1}', b" " * 5000 + b"{}"])
def test_invalid_usage_is_refused(usage):
    with pytest.raises(ProtocolError, match="usage"):
        decode_usage(usage)
