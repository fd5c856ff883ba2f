"""An answer satisfies each `format`, and each `pattern` of the schemas that the rewrite merges."""

import calendar
import itertools
import json
import random
import re

import jsonschema
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.schemas.json_formats import GRAMMAR_PATTERNS
from hearthline.node.engines.schemas.json_schema import SchemaChecker
from tests.support.engine_calls import adapt_request
from tests.support.schemas import (
    KINDS,
    build_format,
    build_tool,
    find_refusal,
    get_engine_schema,
    get_grammar_pattern,
    get_root,
)


@pytest.mark.parametrize(
    ("name", "valid_text", "invalid_text"),
    [
        ("date", "2024-02-29", "2023-02-29"),
        ("date", "2024-01-01", "20240101"),
        ("date-time", "2024-04-30t10:00:00.5+02:00", "2024-04-31T10:00:00Z"),
        ("date-time", "2016-12-31T23:59:60Z", "2024-01-01T10:00:00"),
        ("time", "10:00:00Z", "24:00:00Z"),
        ("duration", "P1DT2H", "P1H"),
        ("uuid", "123E4567-e89b-12d3-a456-426614174000", "123e4567e89b12d3a456426614174000"),
        ("email", "o'Neil+x@Example.COM", "Ann Lee@example.com"),
        ("email", '"a b"@[127.0.0.1]', "a..b@example.com"),
        ("hostname", "XN--bcher-kva.example", "a" * 64 + ".com"),
        ("ipv4", "0.0.0.0", "1.2.3.04"),
        ("ipv6", "::FFFF:1.2.3.4", "fe80::1%eth0"),
    ],
)
def test_format_is_checked(name, valid_text, invalid_text):
    checker = SchemaChecker({"format": name})
    assert checker.find_violation(invalid_text) == "format"
    assert checker.find_violation(valid_text + "\n") == "format"
    assert checker.find_violation(valid_text) is None
    assert checker.find_violation(7) is None


@pytest.mark.parametrize(("name", "suffix"), [("date", ""), ("date-time", "T23:59:59Z")])
def test_grammar_allows_exactly_the_dates_that_exist(name, suffix):
    pattern = re.compile(get_grammar_pattern(name))
    for year, month, day in (
        *itertools.product(range(10_000), [2], [28, 29]),
        *itertools.product((2023, 2024), range(14), range(33)),
    ):
        exists = year > 0 and 1 <= month <= 12 and 1 <= day <= calendar.monthrange(year, month)[1]
        assert bool(pattern.match(f"{year:04}-{month:02}-{day:02}{suffix}")) == exists


@pytest.mark.parametrize("name", ["date-time", "duration", "email", "ipv4", "ipv6"])
@settings(derandomize=True, max_examples=50, deadline=None)
@given(data=st.data())
def test_check_accepts_what_an_exact_grammar_generates(name, data):
    text = data.draw(st.from_regex(get_grammar_pattern(name), fullmatch=True))
    assert SchemaChecker({"format": name}).find_violation(json.loads(f'"{text}"')) is None


@KINDS
@pytest.mark.parametrize(
    ("schema", "is_provisional"),
    [
        ({"format": "date"}, False),
        ({"format": "uri", "pattern": "^a+$"}, False),
        ({"format": "email", "pattern": "^.+@example.com$"}, True),
        ({"format": "hostname"}, True),
    ],
)
def test_format_that_the_grammar_does_not_ensure_is_provisional(kind, schema, is_provisional):
    _, decoder = adapt_request(kind, response_format=build_format(schema, strict=True))
    assert decoder.is_provisional() == is_provisional


def build_random_schema(rng, is_object, depth, may_be_closed):
    def build_member():
        # The check would decide an anchored pattern by its bounds, even if the grammar lacked it.
        return rng.choice([{"type": "string"}, {"type": "string", "pattern": "a"}])

    if is_object:
        keywords = {
            "properties": {name: build_member() for name in rng.sample("xy", rng.randint(1, 2))},
            "additionalProperties": not (may_be_closed and rng.random() < 0.5) and build_member(),
        }
    else:
        keywords = {"prefixItems": [build_member()], "items": build_member()}
    schema = {key: value for key, value in keywords.items() if rng.random() < 0.5}
    if depth:
        members = [
            build_random_schema(rng, is_object, depth - 1, may_be_closed)
            for _ in range(rng.randint(1, 2))
        ]
        schema[rng.choice(["allOf", "anyOf"])] = members
    return schema


@pytest.mark.parametrize(
    ("is_object", "may_be_closed"),
    [(True, False), (True, True), (False, False)],
    ids=["object", "closed object", "array"],
)
def test_value_that_passes_the_grammar_and_the_check_satisfies_a_merged_schema(
    is_object, may_be_closed
):
    rng, accepted_count = random.Random(1), 0
    rows = [row for length in (1, 2) for row in itertools.product("ab", repeat=length)]
    values = [dict(zip("xy", row, strict=False)) if is_object else list(row) for row in rows]
    for _ in range(400):
        schema = build_random_schema(rng, is_object, rng.randint(1, 2), may_be_closed)
        try:
            grammar = get_engine_schema("llama-server", build_format(schema, strict=True))
        except EngineError:
            continue
        # The engine generates no item after `prefixItems`.
        text = json.dumps(grammar).replace('"prefixItems"', '"items": false, "prefixItems"')
        for value in filter(jsonschema.Draft202012Validator(json.loads(text)).is_valid, values):
            if not find_refusal(schema, json.dumps(value), strict=True):
                accepted_count += 1
                assert jsonschema.Draft202012Validator(schema).is_valid(value), (schema, value)
    assert accepted_count > 400


@KINDS
@pytest.mark.parametrize(
    "member", [{"properties": {"$ref": {"type": "string"}}}, {"enum": [{"a": 1, "$ref": "#/a"}]}]
)
def test_data_with_the_key_ref_does_not_reach_the_engine(kind, member):
    schema = {"properties": {"a": member, "b": {"const": 1}}}
    with pytest.raises(EngineError, match=r"cannot have the \w+ `\$ref`"):
        adapt_request(kind, response_format=build_format(schema, strict=True))
    properties = get_root(get_engine_schema(kind, build_format(schema)))["properties"]
    assert "$ref" not in json.dumps(properties).replace('{"$ref": "#/$defs/Any_2"}', "")
    assert properties["b"] == {"const": 1}


def test_tools_example_with_the_key_ref_does_not_reach_llama_server():
    schema = {"properties": {"a": {"type": "object", "examples": [{"$ref": "#/a"}]}}}
    assert "$ref" not in json.dumps(adapt_request("llama-server", tools=[build_tool(schema)])[0])


def test_ollama_serves_a_strict_tool_with_a_property_named_ref():
    tools = [build_tool({"properties": {"$ref": {"type": "string"}}}, strict=True)]
    assert adapt_request("ollama", tools=tools)[0]["tools"] == tools


def test_pattern_elsewhere_does_not_excuse_two_matches_of_one_of():
    properties = {
        "code": {"oneOf": [{"pattern": "^a$"}, {"pattern": "^b$"}]},
        "size": {"oneOf": [{"type": "number"}, {"type": "integer"}]},
    }
    schema = {"properties": properties}
    assert "violates `oneOf`" in find_refusal(schema, '{"code": "a", "size": 1}', strict=True)
    assert find_refusal(schema, '{"code": "a", "size": 1.5}', strict=True) is None


@pytest.mark.parametrize("name", GRAMMAR_PATTERNS)
def test_format_of_a_tool_is_checked_and_adds_nothing_to_the_prompt(name):
    schema = {"type": "object", "properties": {"a": {"type": "string", "format": name}}}
    body, decoder = adapt_request("llama-server", tools=[build_tool(schema, strict=True)])
    assert body["tools"][0]["function"]["parameters"] == schema
    assert decoder.is_provisional()
    assert "`format`" in find_refusal(schema, '{"a": "?"}', is_tool=True, strict=True)


@pytest.mark.parametrize(
    ("name", "valid_text", "invalid_text"),
    [("time", "14:30", "24:30"), ("date-time", "2024-02-29T14:30:00", "2023-02-29T14:30:00")],
)
def test_time_beside_a_pattern_may_be_local(name, valid_text, invalid_text):
    checker = SchemaChecker({"format": name, "pattern": "^[0-9T:-]+$"})
    assert checker.find_violation(valid_text) is None
    assert checker.find_violation(invalid_text) == "format"
    assert SchemaChecker({"format": name}).find_violation(valid_text) == "format"
