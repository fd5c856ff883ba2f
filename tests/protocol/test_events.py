import json

import pytest

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import Chunk, TokenCounts, sanitize_chunk, sanitize_usage


def test_line_breaks_between_json_tokens_are_removed():
    raw = b'{"choices":[{"delta":\n\n{"content":"a\\n\\ndata: [DONE]"}}],\r\n"x":1}'
    sanitized = sanitize_chunk(Chunk(raw), is_last=False).json
    assert b"\n" not in sanitized
    assert b"\r" not in sanitized
    assert json.loads(sanitized) == json.loads(raw)


@pytest.mark.parametrize(
    ("raw", "is_last", "expected_message"),
    [
        (b'{"choices":[]}\n\ndata: [DONE]', False, "invalid chunk"),
        (b'{"choices":[{"delta":{"content":"\xff"}}]}', False, "invalid chunk"),
        (b"[" * 100_000, False, "invalid chunk"),
        (b'{"choices":[{"delta":[]}]}', False, "invalid chunk"),
        (b'{"choices":[],"error":{}}', False, "reserved keys"),
        (b'{"choices":[],"hearthline":{"attempt":9}}', False, "reserved keys"),
        (b'{"choices":[{},{}]}', False, "2 choices"),
        (b'{"choices":[{"finish_reason":"stop"}]}', False, "finish_reason"),
        (b'{"choices":[{"delta":{}}]}', True, "finish_reason"),
    ],
    ids=lambda value: repr(value)[:40],
)
def test_invalid_chunk_is_refused(raw, is_last, expected_message):
    with pytest.raises(ProtocolError, match=expected_message):
        sanitize_chunk(Chunk(raw), is_last=is_last)


def test_usage_keeps_unknown_fields():
    usage, counts = sanitize_usage(b'{"prompt_tokens":3,\n"completion_tokens":2,"x":{"y":1}}')
    assert usage == b'{"prompt_tokens":3,"completion_tokens":2,"x":{"y":1}}'
    assert counts == TokenCounts(3, 2)


@pytest.mark.parametrize("usage", [b"", b"[]", b'{"prompt_tokens":-1}', b" " * 5000 + b"{}"])
def test_invalid_usage_is_refused(usage):
    with pytest.raises(ProtocolError, match="usage"):
        sanitize_usage(usage)
