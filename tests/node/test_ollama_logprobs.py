"""Ollama's `logprobs` never have the bytes of U+FFFD in place of a partial character."""

import itertools
import json
import re

from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.engine_calls import adapt_request, read_recording


def decode_choices(data):
    _, decoder = adapt_request("ollama", logprobs=True, top_logprobs=2)
    return [chunk["choices"][0] for chunk in decoder.decode_chunks(data) if chunk]


def decode_entries(text, tokens):
    entries = [{"token": token, "logprob": -1, "bytes": list(token.encode())} for token in tokens]
    reply = {"message": {"content": text}, "logprobs": entries, "done": False}
    return decode_choices(f"{json.dumps(reply)}\n".encode())[0]["logprobs"]["content"]


def test_logprobs_have_no_bytes_that_the_content_lacks():
    assert [entry["bytes"] for entry in decode_entries("\u4e2d", ["\ufffd"] * 2)] == [None] * 2


def test_recorded_entries_spell_their_content():
    choices = decode_choices(read_recording("ollama_multibyte_logprobs.jsonl"))
    entries = [entry for choice in choices[:-1] for entry in choice["logprobs"]["content"]]
    text = "".join(choice["delta"].get("content", "") for choice in choices)
    assert not text.isascii()
    assert b"".join(bytes(entry["bytes"]) for entry in entries) == text.encode()
    assert "239, 191, 189" not in str(entries)


@settings(derandomize=True, deadline=None)
@given(st.text("a é中😀", min_size=1), st.sets(st.integers(1, 20)))
def test_bytes_are_restored_for_any_split(text, offsets):
    data = text.encode()
    bounds = sorted({0, len(data), *(offset for offset in offsets if offset < len(data))})
    pieces = [data[start:end] for start, end in itertools.pairwise(bounds)]
    escaped_tokens = (piece.decode(errors="surrogateescape") for piece in pieces)
    tokens = [re.sub("[\udc80-\udcff]", "\ufffd", token) for token in escaped_tokens]
    assert [bytes(entry["bytes"]) for entry in decode_entries(text, tokens)] == pieces
