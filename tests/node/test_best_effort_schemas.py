"""In a schema that is not strict, a keyword without a grammar affects no other keyword."""

import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.schemas.json_schema import SchemaChecker
from tests.support.engine_calls import adapt_request
from tests.support.schemas import build_format, build_tool, get_engine_schema, get_root

UNIT = {"type": "string", "enum": ["c", "f"]}
COUNT = {"type": "integer", "minimum": 1, "maximum": 3}
CODE = {"type": ["string", "null"], "maxLength": 3}
RECORD = {"type": "object", "properties": {"unit": UNIT}}


def get_tool_schema(schema, **settings):
    body, _ = adapt_request("llama-server", tools=[build_tool(schema, **settings)])
    return body["tools"][0]["function"]["parameters"]


@pytest.mark.parametrize(
    ("expected", "extra_keywords"),
    [
        (UNIT, {"required": True}),
        (UNIT, {"pattern": "^[cf]$"}),
        (COUNT, {"exclusiveMinimum": False}),
        (CODE, {"pattern": "^(?=a)"}),
        (CODE, {"minLength": 5000}),
        (RECORD, {"required": None}),
        (RECORD, {"additionalProperties": None}),
        (RECORD, {"$ref": "#/$defs/Missing"}),
        (RECORD, {"allOf": [{"type": "string"}]}),
        ({"type": ["integer", "null"]}, {"minimum": 10**19}),
    ],
    ids=str,
)
def test_other_keywords_reach_the_grammar(expected, extra_keywords):
    schema = expected | extra_keywords
    assert (
        expected.items()
        <= get_tool_schema({"properties": {"a": schema}})["properties"]["a"].items()
    )
    assert get_root(get_engine_schema("ollama", build_format(schema, strict=False))) == expected


@pytest.mark.parametrize(
    "extra_keywords",
    [
        {"additionalProperties": None},
        {"required": True},
        {"properties": {"unit": UNIT, "other": None}},
        {"properties": {"unit": UNIT, "a" * 2000: {}}},
    ],
    ids=lambda value: str(value)[-30:],
)
def test_tool_keeps_its_properties(extra_keywords):
    assert get_tool_schema(RECORD | extra_keywords)["properties"]["unit"] == UNIT


def test_strict_schema_may_have_a_null_keyword_but_no_invalid_one():
    schema = RECORD | {"required": None}
    assert get_tool_schema(schema, strict=True) == RECORD
    assert SchemaChecker(schema).find_violation({"unit": "k"}) == "enum"
    assert SchemaChecker({"const": None}).find_violation(1) == "const"
    with pytest.raises(EngineError, match="required"):
        get_tool_schema(RECORD | {"required": True}, strict=True)


@pytest.mark.parametrize("kind", ["llama-server", "ollama"])
@pytest.mark.parametrize("settings", [{}, {"strict": None}], ids=str)
@pytest.mark.parametrize(
    ("expected", "extra_keywords"),
    [(RECORD, {"propertyNames": {"enum": ["unit"]}}), (CODE, {"pattern": "^*$"})],
    ids=["propertyNames", "pattern"],
)
def test_format_without_strict_is_served_despite_an_unsupported_keyword(
    kind, settings, expected, extra_keywords
):
    response_format = build_format(expected | extra_keywords, **settings)
    assert get_root(get_engine_schema(kind, response_format)) == expected
