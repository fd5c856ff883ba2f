"""`json_object` on llama-server allows every number where the template needs no grammar."""

import json
from contextlib import nullcontext

import pytest

from hearthline.node.engines.chunks import EngineError
from tests.support.api import build_chunk_fields
from tests.support.llama import adapt_json_mode
from tests.support.schemas import build_format, build_tool


@pytest.mark.parametrize(("text", "is_valid"), [(f'{{"a": [1e0, {2**70}]}}', True), ("Hi", False)])
async def test_plain_template_gets_the_json_grammar_and_its_answer_is_checked(text, is_valid):
    body, decoder = await adapt_json_mode()
    assert body.keys() & {"grammar", "response_format"} == {"grammar"}
    assert not decoder.is_provisional()
    chunks = build_chunk_fields({"content": text}), build_chunk_fields({}, "stop")
    stream = "".join(f"data: {json.dumps(chunk)}\n\n" for chunk in chunks).encode()
    with nullcontext() if is_valid else pytest.raises(EngineError, match="not JSON"):
        list(decoder.decode_chunks(stream))


@pytest.mark.parametrize(
    "settings",
    [
        {"template": "<think>"},
        {"marker": "<response>"},
        {"tools": [build_tool({})], "tool_choice": "none"},
        {"messages": [{"role": "user", "content": "Go"}, {"role": "assistant", "content": "{"}]},
        {"response_format": build_format({"type": "number"})},
    ],
)
async def test_other_requests_keep_the_grammar_of_the_template(settings):
    body, _ = await adapt_json_mode(**settings)
    assert body.keys() & {"grammar", "response_format"} == {"response_format"}
