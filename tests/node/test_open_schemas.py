"""The grammar excludes no valid value silently: it is wider, or the check fails the answer."""

import json

import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.schemas.structured_output import OutputSchemas
from tests.support.engine_calls import adapt_request
from tests.support.schemas import (
    allows_string,
    build_format,
    build_tool,
    find_refusal,
    rewrite_schema,
)
from tests.support.scripted_ollama import build_end, build_line, join_content, serve_ollama

BOOLEAN = {"type": "boolean"}
CODE = {"type": "string", "pattern": "^a(bc)+d$"}
OPEN_OBJECT = {"properties": {"größe": CODE}, "additionalProperties": BOOLEAN}
OPEN_TUPLE = {"prefixItems": [BOOLEAN], "items": {"type": "string"}}


@pytest.mark.parametrize("schema", [{"required": ["id"]}, {"properties": {}}])
def test_object_without_declared_properties_is_open_and_streamed(schema):
    assert rewrite_schema(schema).get("additionalProperties")
    _, decoder = adapt_request("llama-server", response_format=build_format(schema))
    assert not decoder.is_provisional()


def test_tool_without_parameters_stays_closed():
    tools = [build_tool({"type": "object", "properties": {}})]
    assert OutputSchemas({"tools": tools}).split_tools(False) == (tools, tools)


@pytest.mark.parametrize("name", ["@type", "$id", "dc:title"])
def test_object_stays_open_beside_a_name_with_punctuation(name):
    schema = rewrite_schema({"properties": {name: BOOLEAN}, "additionalProperties": BOOLEAN})
    assert schema["additionalProperties"] == BOOLEAN
    assert "anyOf" not in schema


def test_grammar_keeps_the_members_beside_a_name_outside_ascii():
    schema = {"type": "object", "properties": {"größe": BOOLEAN}, "required": ["größe"]}
    expected = schema | {"additionalProperties": False}
    assert rewrite_schema(schema | {"additionalProperties": True}) == expected


def test_check_runs_no_pattern():
    schema = {"oneOf": [{"pattern": "^(a+)+b"}, {"type": "string"}]}
    assert "has not enforced it" in (find_refusal(schema, '"aacb"', strict=True) or "")


@pytest.mark.parametrize("item", [CODE, {"$ref": "#/properties/b"}])
def test_pattern_is_refused_only_within_an_open_tuple(item):
    properties = {"a": OPEN_TUPLE, "b": CODE}
    text = '{"a": [true, "x"], "b": "abcd"}'
    assert find_refusal({"properties": properties}, text, strict=True) is None
    properties["a"] = OPEN_TUPLE | {"prefixItems": [item]}
    with pytest.raises(EngineError, match="further items"):
        rewrite_schema({"properties": properties}, strict=True)


def test_open_tuple_of_equal_schemas_is_streamed():
    response_format = build_format({"prefixItems": [CODE], "items": CODE}, strict=True)
    _, decoder = adapt_request("llama-server", response_format=response_format)
    assert not decoder.is_provisional()


@pytest.mark.parametrize("keys", [("prefixItems", "items"), ("items", "additionalItems")])
def test_tuple_allows_further_items_unless_it_is_full(keys):
    schema = dict(zip(keys, ([{"const": 1}], BOOLEAN), strict=True))
    assert rewrite_schema(schema) == {"type": "array", "items": {"anyOf": [{"const": 1}, BOOLEAN]}}
    assert rewrite_schema(schema | {"maxItems": 1})["prefixItems"] == [{"const": 1}]


def test_prompt_has_the_original_form_of_a_widened_schema():
    properties = {"a": {"type": "object"} | OPEN_OBJECT, "b": {"type": "array"} | OPEN_TUPLE}
    tools = [build_tool({"type": "object", "properties": properties})]
    assert OutputSchemas({"tools": tools}).split_tools(False)[0] == tools


@pytest.mark.parametrize("settings", [{}, {"strict": True}, {"strict": True, "is_tool": True}])
@pytest.mark.parametrize(
    ("schema", "value", "is_valid"),
    [
        (OPEN_TUPLE, [True, "x"], True),
        (OPEN_TUPLE, ["x", "x"], False),
        (OPEN_TUPLE, [True, True], False),
    ],
)
def test_check_enforces_a_widened_schema(schema, value, is_valid, settings):
    refusal = find_refusal({"properties": {"a": schema}}, json.dumps({"a": value}), **settings)
    assert (refusal is None) == is_valid


@pytest.mark.parametrize("is_tool", [False, True])
@pytest.mark.parametrize("strict", [False, True])
def test_truncated_exponent_fails_the_answer(is_tool, strict):
    def check_number(text):
        return find_refusal({"type": "object"}, f'{{"a": {text}}}', is_tool, strict=strict) or ""

    for text in ("1e-0", "2.5E+0", "[1e0, 2]"):
        assert "truncated an exponent" in check_number(text)
    for text in ("1e-5", "1e-05", "1e-10", "0.0", '"1e-0"', r'"\"1e-0"'):
        assert not check_number(text)


async def test_json_mode_on_ollama_allows_every_number():
    text = f'{{"a": [1e0, {2**70}]}}'
    fields = {"response_format": {"type": "json_object"}}
    assert adapt_request("ollama", **fields)[0]["format"] == "json"
    async with serve_ollama(lambda _: [build_line(text), build_end()]) as run_request:
        recorder = await run_request(reasoning_effort="none", **fields)
    assert (join_content(recorder), recorder.is_provisional) == (text, False)


@pytest.mark.parametrize("pattern", [r"^\w+$", r"^[\w ]+$", r"^[^\W\d]+$", r"^Jos(\W|[^\w])$"])
def test_word_class_of_a_schema_that_is_not_enforced_allows_both_dialects(pattern):
    assert allows_string("José", False, pattern=pattern)
    assert not allows_string("Jo-", False, pattern=pattern)


def test_time_in_a_schema_that_is_not_enforced_can_have_microseconds():
    assert allows_string("03:04:05.123456Z", False, format="time")
    assert allows_string("2024-01-02T03:04:05.123456Z", False, format="date-time")


def test_schema_that_is_not_enforced_can_have_hundreds_of_times():
    properties = {f"a{index}": {"format": "date-time"} for index in range(400)}
    schema = {"properties": properties, "required": list(properties)}
    assert len(rewrite_schema(schema, strict=False)["properties"]) == 400
