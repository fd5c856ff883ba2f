"""Schemas as their generators write them, against the library on the schema as it was sent.

In each call syntax, a valid value must arrive unchanged, and no invalid one may be delivered.
"""

import copy
import datetime
import enum
import json
import random
from typing import Annotated, Literal

import jsonschema_rs
import pydantic
import pytest

from hearthline.node.engines.structured import syntaxes
from hearthline.node.engines.structured.parser import AnswerParser
from hearthline.node.engines.structured.schemas import find_violation
from tests.support.call_texts import SYNTAXES, render_calls
from tests.support.exact_answers import STRING, Answer, assemble_answer, build_object, build_tool
from tests.support.grammars import Matcher, build_plan, match_schema

DRAFT_7 = {"$schema": "http://json-schema.org/draft-07/schema#"}
LEVEL = {"type": "integer", "minimum": 0, "maximum": 10}
XML_TEXT = '<a><parameter key="b">80</parameter>\n</parameter>\n</a>'
REPLACEMENTS = (None, True, 0, 7, 75, -1, 0.5, "", "a", "high", "2026-02-31", [], [1], {}, {"a": 1})


class Unit(enum.Enum):
    METRIC = "metric"
    IMPERIAL = "imperial"


class Stop(pydantic.BaseModel, extra="forbid"):
    city: str
    day: datetime.date | None


class Trip(pydantic.BaseModel, extra="forbid"):
    unit: Unit
    kind: Literal["trip"]
    stops: list[Stop]
    rain: Annotated[float, pydantic.Field(ge=0, le=1)]
    counts: dict[str, int]


CASES = {
    "zod 3": (
        DRAFT_7
        | build_object(
            phone=STRING | {"nullable": True},
            age={"type": "number", "nullable": True},
            size={"type": "string", "enum": ["s", "m"], "nullable": True},
            range={
                "type": "array",
                "minItems": 2,
                "maxItems": 2,
                "items": [LEVEL, {"$ref": "#/properties/range/items/0"}],
            },
            limit={"anyOf": [{"not": {}}, {"$ref": "#/properties/age"}]},
        ),
        {"phone": None, "age": None, "size": None, "range": [2, 7], "limit": None},
    ),
    "zod 4": (
        build_object(
            code=STRING | {"pattern": r"^[\d-.]+$"},
            text=STRING,
            counts={"type": "object", "propertyNames": STRING, "additionalProperties": LEVEL},
            note={"anyOf": [LEVEL, {"type": "null"}]},
        ),
        {"code": "12-3", "text": XML_TEXT, "counts": {"New York": 5, "O'Hare (IL)": 1}, "note": 1},
    ),
    "Pydantic": (
        Trip.model_json_schema(),
        {
            "unit": "metric",
            "kind": "trip",
            "stops": [{"city": "Oslo", "day": "2026-01-02"}],
            "rain": 0.25,
            "counts": {"a": 1},
        },
    ),
    "OpenAPI 3.0": (
        build_object(
            link={"$ref": "#/components/schemas/Url"},
            owner={"allOf": [{"$ref": "#/components/schemas/Owner"}], "nullable": True},
            level={"$ref": "#level"},
        )
        | {
            "components": {
                "schemas": {
                    "Url": STRING | {"format": "uri", "example": "a"},
                    "Owner": build_object(id={"type": "integer", "format": "int64"}),
                }
            },
            "$defs": {"level": LEVEL | {"$anchor": "level"}},
        },
        {"link": "https://example.com", "owner": {"id": 10**20}, "level": 3},
    ),
    "any object": ({"type": "object"}, {"city": "Oslo", "days": 3}),
}


def spell_out(schema):
    """Replace what the library lacks: `nullable`, and a hyphen after a class in a pattern."""
    if isinstance(schema, list):
        return list(map(spell_out, schema))
    if not isinstance(schema, dict):
        return schema.replace(r"\d-.", r"\d.-") if isinstance(schema, str) else schema
    result = {key: spell_out(value) for key, value in schema.items() if value != "uri"}
    return {"anyOf": [result, {"type": "null"}]} if result.pop("nullable", False) else result


def mutate_value(generator, value):
    """Return a copy with one member replaced or removed."""
    parent = value = copy.deepcopy(value)
    while True:
        key = generator.choice(list(parent) if isinstance(parent, dict) else range(len(parent)))
        if not (parent[key] and isinstance(parent[key], dict | list) and generator.random() < 0.6):
            break
        parent = parent[key]
    if generator.random() < 0.15:
        del parent[key]
    else:
        parent[key] = generator.choice(REPLACEMENTS)
    return value


@pytest.mark.parametrize("has_special_tokens", [False, True])
@pytest.mark.parametrize("syntax_name", SYNTAXES)
@pytest.mark.parametrize("name", CASES)
def test_forced_call_has_every_valid_value_and_no_other(name, syntax_name, has_special_tokens):
    (schema, valid_value), generator = CASES[name], random.Random(name + syntax_name)
    reference = jsonschema_rs.validator_for(spell_out(schema), validate_formats=True)
    tools = [build_tool("save", schema)]
    plan = build_plan(SYNTAXES[syntax_name], tools=tools, tool_choice="required")
    matcher, tool = Matcher(plan, has_special_tokens), plan.tools["save"]
    assert reference.is_valid(valid_value) and tool.is_strict is None
    for value in [valid_value, *(mutate_value(generator, valid_value) for _ in range(25))]:
        is_valid = reference.is_valid(value)
        assert (find_violation(tool.value, json.dumps(value)) is None) == is_valid, value
        text = render_calls(syntax_name, [("save", value)])
        if not matcher.allows_text(text):
            assert not is_valid, text
            continue
        parser = AnswerParser(plan, matcher.compiled.argument_types, "reasoning")
        ((_, arguments),) = assemble_answer([parser.parse_text(text, is_last=True)]).calls
        assert arguments == value or not is_valid, text
        assert reference.is_valid(arguments) or not matcher.compiled.is_exact, text


@pytest.mark.parametrize(
    ("pattern", "allowed", "blocked"),
    [
        (r"^[\d-.]+$", "1-2.", "a"),
        (r"^[\s-\w]+$", "a -", "."),
        ("^{[a-z]+}$", "{ab}", "ab"),
        (r"^\<b\>$", "<b>", "b"),
        ("^[[&&~~]]$", "[]", "["),
        ("^[^]{2}$", "a\n", "a"),
    ],
)
def test_ecmascript_pattern_is_enforced(pattern, allowed, blocked):
    schema = STRING | {"pattern": pattern}
    for text, is_valid in ((json.dumps(allowed), True), (json.dumps(blocked), False)):
        assert match_schema(schema).allows_text(text) == is_valid
        assert (find_violation(schema, text) is None) == is_valid


@pytest.mark.parametrize(
    "keyword", [{"examples": "1"}, {"required": True}, {"items": 1}, {"$ref": "#/a"}]
)
def test_malformed_keyword_leaves_the_others_validated(keyword):
    schema = build_object(code=STRING | keyword, rain={"type": "number", "maximum": 1})
    assert match_schema(schema, strict=None).compiled.is_format_validated
    assert find_violation(schema, '{"code": "a", "rain": 75}') == "violates `maximum`"
    assert find_violation(schema, '{"code": "a", "rain": 1}') is None


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("time", "10:15:60Z"),
        ("time", "23:59:60+01:00"),
        ("hostname", "a" * 64),
        ("hostname", "a." * 127 + "a"),
    ],
)
def test_value_outside_its_format_is_invalid(name, text):
    assert find_violation({"format": name}, json.dumps(text)) == "violates `format`"


@pytest.mark.parametrize(
    "keywords", [{"if": {}, "then": {"required": ["b"]}}, {"unevaluatedProperties": LEVEL}]
)
def test_property_that_only_another_keyword_allows_is_not_blocked(keywords):
    assert match_schema({"properties": {"a": LEVEL}} | keywords).allows_text('{"a": 1, "b": 2}')


@pytest.mark.parametrize("has_special_tokens", [False, True])
@pytest.mark.parametrize("syntax_name", SYNTAXES)
@pytest.mark.parametrize("name", ["delete_file", "delete", "delete_all_files", "x"])
def test_call_of_an_unknown_function_is_not_renamed(name, syntax_name, has_special_tokens):
    plan = build_plan(SYNTAXES[syntax_name], tools=[build_tool("delete_all", {}, strict=True)])
    matcher, text = Matcher(plan, has_special_tokens), render_calls(syntax_name, [(name, {"a": 1})])
    assert matcher.allows_text(text)
    parser = AnswerParser(plan, matcher.compiled.argument_types, "reasoning")
    assert assemble_answer([parser.parse_text(text, is_last=True)]) == Answer(text)


@pytest.mark.parametrize("has_special_tokens", [False, True])
def test_gpt_oss_may_reason_in_any_message(has_special_tokens):
    plan = build_plan(syntaxes.HARMONY, syntaxes.HARMONY_TAGS, tools=[build_tool("delete", {})])
    messages = [
        ("analysis", "a"),
        ("analysis", "b"),
        ("commentary", "c"),
        ("analysis", "d"),
        ("final", "e"),
    ]
    texts = (f"<|channel|>{channel}<|message|>{text}" for channel, text in messages)
    text = syntaxes.HARMONY_FRAMING.separator.join(texts)
    assert Matcher(plan, has_special_tokens).allows_text(text)
    delta = AnswerParser(plan, {}, "reasoning").parse_text(text, is_last=True)
    assert assemble_answer([delta]) == Answer("c\n\ne", [], "a\n\nb\n\nd")


@pytest.mark.parametrize(
    "changes",
    [
        {"required": ["paid", "paid", 1]},
        {"properties": {"paid": {"type": "boolean"}, "required": ["paid"]}},
        {"properties": {"paid": {"type": ["boolean", "null", "null", "text"]}}},
        {"patternProperties": {"^*(": {}, "^x": {}}, "dependencies": {"paid": ["paid"]}},
    ],
)
def test_malformed_member_leaves_the_rest_of_its_keyword_enforced(changes):
    schema = build_object(paid={"type": "boolean"}) | changes
    matcher = match_schema(schema, strict=None)
    for text, is_valid in (('{"paid": true}', True), ('{"paid": "maybe"}', False), ("{}", False)):
        assert matcher.allows_text(text) == (find_violation(schema, text) is None) == is_valid
