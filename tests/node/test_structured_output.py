"""A schema reaches llama.cpp in a form that it compiles, and a 200 satisfies all of it."""

import json
import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.node.engines.chunks import EngineError
from hearthline.protocol.messages import StopReason
from tests.support.api import build_chunk_fields
from tests.support.engine_calls import (
    adapt_request,
    encode_chunked_response,
    encode_stream,
    read_recording,
    run_request,
)
from tests.support.schemas import KINDS, build_format, build_tool, get_engine_schema, get_root


@pytest.mark.parametrize("response_format", [{"type": "json_object"}, build_format({})])
def test_llama_server_gets_a_schema_for_json_mode(response_format):
    expected = {"type": "object", "additionalProperties": {"$ref": "#/$defs/Any_2"}}
    assert get_root(get_engine_schema("llama-server", response_format)) == expected


@KINDS
@pytest.mark.parametrize(
    ("schema", "expected"),
    [
        ({"pattern": r"^\d{5}$"}, {"type": "string", "pattern": "^[0-9]{5}$"}),
        ({"type": "string", "maxLength": 5000}, {"type": "string"}),
        ({"type": "string", "maxLength": 50}, {"type": "string", "maxLength": 50}),
        (
            {"type": "integer", "exclusiveMinimum": 104.5},
            {"type": "integer", "minimum": 105, "maximum": 2**63 - 2},
        ),
        (
            {"allOf": [{"properties": {"a": {"const": 1}}}, {"required": ["a"]}]},
            {"type": "object", "properties": {"a": {"const": 1}}, "required": ["a"]},
        ),
        (
            {"items": {"$ref": "#"}, "maxItems": 5000},
            {"type": "array", "items": {"$ref": "#/$defs/Root_1"}},
        ),
    ],
)
def test_schema_is_translated(kind, schema, expected):
    assert get_root(get_engine_schema(kind, build_format(schema))) == expected


@KINDS
@pytest.mark.parametrize(
    ("schema", "cause"),
    [
        *(
            ({"type": "string", "pattern": pattern}, "pattern")
            for pattern in ("^*$", "^(a*)*$", "^a{3,1}$", "^a{5000}$", r"^\p{L}$", "^(?=a)b$", "(")
        ),
        ({"type": "array", "items": {}, "minItems": 3, "maxItems": 1}, "minItems"),
        ({"type": "integer", "minimum": 3, "maximum": 1}, "bounds"),
        ({"anyOf": [{"$ref": "#"}, {"type": "null"}]}, "left-recursive"),
        ({"allOf": [{"$ref": "#"}, {"$ref": "#"}]}, "circular"),
        ({"enum": []}, "enum"),
        ({"not": {"type": "string"}}, "not"),
        ({"properties": {"é" * 20_000: {}}}, "too long"),
        ({"properties": {str(index): {} for index in range(5000)}}, "may exceed"),
    ],
    ids=lambda value: str(value)[:50],
)
def test_schema_that_would_crash_the_engine_or_be_ignored_is_refused(kind, schema, cause):
    with pytest.raises(EngineError, match=cause) as raised:
        adapt_request(kind, response_format=build_format(schema, strict=True))
    assert raised.value.reason is StopReason.INVALID_REQUEST


def test_inlined_definition_cannot_multiply_a_tools_size():
    definition = {"properties": {"a": {"description": "a" * 100_000}}}
    reference = {"$ref": "#/$defs/a", "minProperties": 1}
    schema = {"anyOf": [reference] * 200, "$defs": {"a": definition}}
    with pytest.raises(EngineError, match="may exceed"):
        adapt_request("llama-server", tools=[build_tool(schema)])


def test_largest_number_of_ordinary_tools_is_accepted():
    properties = {f"field_{index}": {"description": "a" * 100} for index in range(10)}
    tools = [build_tool({"properties": properties})] * 512
    assert len(adapt_request("llama-server", tools=tools)[0]["tools"]) == 512


def test_ollamas_grammar_buffer_holds_a_grammar_that_is_larger_than_its_schema():
    bounds = {"type": "integer", "minimum": -123456789012345, "maximum": 123456789012345}
    schema = {"properties": {str(index): bounds for index in range(40)}}
    assert 4 * len(json.dumps(get_engine_schema("ollama", build_format(schema)))) > 40 * 3000


def test_tools_keep_their_descriptions_and_share_no_definition():
    def build_schema(pattern):
        item = {"type": "string", "description": "Code.", "pattern": pattern}
        return {"properties": {"a": {"$ref": "#/$defs/Item"}}, "$defs": {"Item": item}}

    tools = [build_tool(build_schema(pattern)) for pattern in (r"^\d$", "^(?=a)$")]
    body, _ = adapt_request("llama-server", tools=tools)
    assert [tool["function"]["parameters"]["$defs"] for tool in body["tools"]] == [
        {"Item_1": {"type": "string", "description": "Code.", "pattern": "^[0-9]$"}},
        {"Item_2": {"type": "string", "description": 'Code. {"pattern":"^(?=a)$"}'}},
    ]


@pytest.mark.parametrize(
    ("kind", "fields"),
    [
        ("llama-server", {"tools": [build_tool({"not": {"required": ["a"]}}, strict=True)]}),
        ("ollama", {"tools": [build_tool({"properties": {"a": {"pattern": "a"}}}, strict=True)]}),
        ("llama-server", {"tools": [build_tool({})], "response_format": {"type": "json_object"}}),
        ("ollama", {"tools": [build_tool({})], "response_format": {"type": "json_object"}}),
    ],
)
def test_tool_that_the_engine_would_not_enforce_is_refused(kind, fields):
    with pytest.raises(EngineError):
        adapt_request(kind, **fields)


def test_llama_server_gets_no_response_format_beside_a_required_tool():
    fields = {"tools": [build_tool({})], "response_format": {"type": "json_object"}}
    assert (
        "response_format" not in adapt_request("llama-server", tool_choice="required", **fields)[0]
    )
    assert "response_format" in adapt_request("llama-server", tool_choice="none", **fields)[0]


ATOMS = st.sampled_from([*'ab1"é.-', r"\d", r"\W", r"\s", r"\\", r"\.", "[^a]", r'[\d"b-]', r"\n"])
QUANTIFIERS = st.sampled_from(["", "", "?", "*", "+?", "{2}", "{0,2}", "{1,}"])
PATTERNS = st.recursive(
    st.tuples(ATOMS, QUANTIFIERS).map("".join),
    lambda inner: (
        st.lists(inner, min_size=2, max_size=3).map("".join)
        | st.tuples(inner, inner, st.sampled_from(["", "?"])).map(
            lambda parts: "(?:{}|{}){}".format(*parts)
        )
    ),
    max_leaves=4,
)


@settings(max_examples=200, derandomize=True, deadline=None, database=None)
@given(
    st.sampled_from(["^{}$", "^{}", "{}$", "{}", "^a$|^{}$"]),
    PATTERNS,
    st.lists(st.text('ab1"é.- \\\n', max_size=3), min_size=10, max_size=20),
)
def test_translated_pattern_matches_the_json_text_of_the_same_strings(anchors, pattern, texts):
    pattern = anchors.format(pattern)
    schema = get_engine_schema("llama-server", build_format({"pattern": pattern}))
    translated = get_root(schema)["pattern"]
    assert not re.search(r"\\[^xuU]|\(\?", translated)
    for text in texts:
        expected = bool(re.search(pattern.replace("$", r"\Z"), text, re.ASCII))
        assert (
            bool(re.fullmatch(translated, json.dumps(text, ensure_ascii=False)[1:-1])) == expected
        )


@pytest.mark.parametrize(
    ("schema", "valid_text", "invalid_text"),
    [
        ({"type": "object"}, "{}", "Five."),
        ({"type": "number", "minimum": 0, "exclusiveMaximum": 1}, "0.5", "1"),
        ({"type": "number", "multipleOf": 0.01}, "19.99", "0.001"),
        ({"type": "string", "maxLength": 5000}, '"a"', json.dumps("a" * 5001)),
        ({"type": "array", "uniqueItems": True}, "[1, true]", "[[1], [1.0]]"),
        ({"properties": {"a": {"$ref": "#"}}, "maxProperties": 1}, "{}", '{"a": {"a": 1, "b": 2}}'),
        ({"oneOf": [{"type": "integer"}, {"minimum": 2}]}, "1", "2"),
    ],
    ids=lambda value: str(value)[:40],
)
async def test_answer_that_violates_its_schema_is_no_completion(schema, valid_text, invalid_text):
    async def run_answer(text, finish_reason="stop", **settings):
        response = encode_stream(
            build_chunk_fields({"content": text}), build_chunk_fields({}, finish_reason)
        )
        response_format = build_format(schema, **settings)
        return await run_request(
            "llama-server", lambda _: response, response_format=response_format
        )

    recorder = await run_answer(invalid_text)
    assert (recorder.finish, recorder.failure[0]) == (None, StopReason.INVALID_OUTPUT)
    assert (await run_answer(valid_text)).finish
    assert (await run_answer(invalid_text, "length")).finish
    assert (await run_answer(invalid_text, strict=False)).finish


@pytest.mark.parametrize(("zone", "is_served"), [("UTC", True), ("CET", False)])
async def test_ollamas_call_of_a_strict_tool_is_checked(zone, is_served):
    response = encode_chunked_response(read_recording("ollama_buffered_call.jsonl"))
    tool = build_tool({"properties": {"zone": {"enum": [zone]}}}, strict=True)
    assert bool((await run_request("ollama", lambda _: response, tools=[tool])).finish) == is_served


@pytest.mark.parametrize(
    ("prefill", "continuation"),
    [
        ("{", '"a": %d}'),
        ([{"type": "text", "text": '{"a": '}], "%d}"),
        ('{"a": 1', "%d}"),
        ("```json\n", '{"a": %d}\n'),
        ("```json\n{", '"a": %d}\n'),
        ("<think>Hm.</think>\n{", '"a": %d}'),
        ("{", '{"a": %d}'),  # A server with `--no-prefill-assistant` starts a new turn.
    ],
    ids=str,
)
async def test_answer_is_checked_together_with_its_prefill(prefill, continuation):
    async def run_answer(text):
        response = encode_stream(
            build_chunk_fields({"content": text}), build_chunk_fields({}, "stop")
        )
        return await run_request(
            "llama-server",
            lambda _: response,
            messages=[{"role": "user", "content": "Go"}, {"role": "assistant", "content": prefill}],
            continue_final_message=True,
            response_format=build_format({"properties": {"a": {"multipleOf": 2}}}),
        )

    assert (await run_answer(continuation % 2)).finish
    assert "multipleOf" in (await run_answer(continuation % 3)).failure[1]


async def test_continuation_that_a_stop_sequence_ended_is_not_checked_alone():
    response = encode_stream(build_chunk_fields({"content": "1"}), build_chunk_fields({}, "stop"))
    messages = [{"role": "user", "content": "Go"}, {"role": "assistant", "content": '{"a": '}]
    fields = {"messages": messages, "stop": "}", "response_format": {"type": "json_object"}}
    fields["continue_final_message"] = True
    assert (await run_request("llama-server", lambda _: response, **fields)).finish


@KINDS
@pytest.mark.parametrize(
    ("schema", "is_provisional"),
    [
        ({"type": "object"}, False),
        ({"type": "integer", "minimum": 1, "maximum": 5}, False),
        ({"type": "string", "enum": ["a", "b"]}, False),
        ({"type": "string", "pattern": "^a+$"}, False),
        ({"items": {"type": "string", "maxLength": 9}, "maxItems": 3}, False),
        ({"anyOf": [{"type": "number"}, {"type": "null"}]}, False),
        ({"anyOf": [{"$ref": "#"}, {"type": "null"}]}, False),
        ({"type": "number", "maximum": 1}, True),
        ({"type": "integer", "multipleOf": 3}, True),
        ({"type": "array", "uniqueItems": True}, True),
        ({"uniqueItems": True}, True),
        ({"minProperties": 1}, True),
        ({"type": "string", "maxLength": 5000}, True),
        ({"pattern": "^a+$", "minLength": 3}, True),
        ({"format": "date", "maxLength": 3}, True),
        ({"type": "integer", "enum": [1, "a"]}, True),
        ({"const": "abc", "maxLength": 1}, True),
        ({"const": 1, "enum": [2]}, True),
        ({"oneOf": [{"type": "number"}, {"type": "integer"}]}, True),
        ({"allOf": [{"const": 1}, {"const": 2}]}, True),
        ({"additionalProperties": False, "anyOf": [{"properties": {"a": {}}}]}, True),
        ({"properties": {"a": {"const": 1}}, "additionalProperties": True}, True),
    ],
)
def test_output_is_provisional_unless_the_grammar_is_exact(kind, schema, is_provisional):
    schema = {"properties": {"value": schema}, "additionalProperties": False}
    _, decoder = adapt_request(kind, response_format=build_format(schema, strict=True))
    assert decoder.is_provisional() == is_provisional
    _, decoder = adapt_request(kind, response_format=build_format(schema, strict=False))
    assert not decoder.is_provisional()


@KINDS
@pytest.mark.parametrize("type_name", ["integer", "number"])
@pytest.mark.parametrize("is_strict", [True, False])
def test_strict_tool_without_an_exact_grammar_makes_output_provisional(kind, type_name, is_strict):
    tool = build_tool({"properties": {"a": {"type": type_name, "maximum": 1}}}, strict=is_strict)
    is_exact = kind == "llama-server" and type_name == "integer"
    assert adapt_request(kind, tools=[tool])[1].is_provisional() == (is_strict and not is_exact)


@pytest.mark.parametrize(
    ("schema", "text", "is_provisional", "is_served"),
    [
        ({"type": "number"}, "1e999", False, True),
        ({"type": "string"}, r'"\ud800"', False, True),
        ({"items": {"const": 1}}, f"[{'1,' * 50_000}1]", False, True),
        ({"type": "number"}, "NaN", False, False),
        ({"type": "number", "maximum": 1}, "1e999", True, False),
        ({"type": "number", "maximum": 1}, "1", True, True),
    ],
    ids=range(6),
)
async def test_limit_of_the_check_fails_no_streamed_answer(schema, text, is_provisional, is_served):
    choices = {"delta": {"content": text}}, {"finish_reason": "stop"}
    response = encode_stream(*({"choices": [choice]} for choice in choices))
    fields = build_format(schema)
    recorder = await run_request("llama-server", lambda _: response, response_format=fields)
    assert (recorder.is_provisional, bool(recorder.finish)) == (is_provisional, is_served)
