"""The arguments of calls that a template writes as raw text, and of replayed calls."""

import json

import pytest

from tests.support.engine_calls import adapt_request, build_request
from tests.support.llama import inspect_template
from tests.support.schemas import build_tool

STRING = {"type": "string"}
OPTIONAL_STRING = {"type": ["string", "null"]}


async def decode_raw_calls(schema, *texts, finish_reason="tool_calls"):
    """Return the delivered arguments of calls for which the engine sends `texts`."""
    parameters = {"properties": {"a": schema}, "$defs": {"Unit": {"enum": ["celsius"]}}}
    adapter = await inspect_template("{{ tools }}")
    _, decoder = adapter.adapt_request(build_request(tools=[build_tool(parameters, strict=True)]))
    choices = [
        {"delta": {"tool_calls": [{"index": index, "function": function}]}}
        for index, text in enumerate(texts)
        for function in ({"name": "f", "arguments": text[:7]}, {"arguments": text[7:]})
    ] + [{"delta": {}, "finish_reason": finish_reason}]
    stream = "".join(f"data: {json.dumps({'choices': [choice]})}\n\n" for choice in choices)
    delivered = [""] * len(texts)
    for chunk in decoder.decode_chunks(stream.encode()):
        for call in chunk["choices"][0]["delta"].get("tool_calls", ()):
            delivered[call["index"]] += call["function"]["arguments"]
    return delivered


@pytest.mark.parametrize(
    ("schema", "text", "expected"),
    [
        (OPTIONAL_STRING, "null", None),
        (OPTIONAL_STRING, "[1]", "[1]"),
        (STRING, "null", "null"),
        ({"anyOf": [{"$ref": "#/$defs/Unit"}, {"type": "null"}]}, "null", None),
        ({"anyOf": [STRING, {"type": "array"}]}, '["x"]', ["x"]),
        ({"anyOf": [STRING, {"items": {"$ref": "#/$defs/Unit"}}]}, '["celsius"]', ["celsius"]),
    ],
)
async def test_raw_argument_gets_the_type_that_its_schema_allows(schema, text, expected):
    delivered = await decode_raw_calls(schema, *[json.dumps({"a": text})] * 2)
    assert list(map(json.loads, delivered)) == [{"a": expected}] * 2


@pytest.mark.parametrize(
    ("alternative", "text"),
    [
        ({"type": "array", "items": STRING}, "[1]"),
        ({"type": "array", "prefixItems": [{}, {}], "minItems": 2}, "[1]"),
        ({"type": "object", "required": ["url"]}, '{"a": 1}'),
        ({"const": False}, "true"),
    ],
)
async def test_raw_argument_stays_a_string_if_its_json_violates_the_schema(alternative, text):
    (delivered,) = await decode_raw_calls({"anyOf": [STRING, alternative]}, json.dumps({"a": text}))
    assert json.loads(delivered) == {"a": text}


async def test_truncated_raw_call_is_delivered():
    assert await decode_raw_calls(OPTIONAL_STRING, '{"a":"nul', finish_reason="length") == [
        '{"a":"nul'
    ]


@pytest.mark.parametrize("kind", ["llama-server", "ollama", "vllm"])
def test_truncated_call_can_be_replayed(kind):
    call = {"id": "c", "function": {"name": "f", "arguments": '{"a": "Once'}}
    messages = [{"role": "assistant", "tool_calls": [call]}, {"role": "user", "content": "Stop"}]
    body, _ = adapt_request(kind, messages=messages)
    arguments = body["messages"][0]["tool_calls"][0]["function"]["arguments"]
    expected = {"incomplete_arguments": '{"a": "Once'}
    assert (arguments if kind == "ollama" else json.loads(arguments)) == expected


@pytest.mark.parametrize(("value", "expected"), [("auto", 5), ("5", "5")])
async def test_raw_argument_is_a_number_only_if_the_string_is_invalid(value, expected):
    schema = {"anyOf": [{"type": "integer"}, {"enum": [value]}]}
    (delivered,) = await decode_raw_calls(schema, '{"a":"5"}')
    assert json.loads(delivered) == {"a": expected}
