"""No answer passes a strict schema through a `pattern` that the grammar has not enforced."""

import contextlib
import itertools
import json
import random
import re

import jsonschema
import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.schemas.grammar_patterns import PatternTranslator
from hearthline.node.engines.schemas.json_schema import SchemaChecker, SchemaError
from tests.support.engine_calls import adapt_request
from tests.support.schemas import (
    AMOUNT,
    DIGITS,
    KINDS,
    build_format,
    build_object,
    find_refusal,
    find_refusal_beside_date,
    get_engine_schema,
)

NUMBERED = {"type": "string", "pattern": "[0-9]"}


def test_value_of_one_alternatives_grammar_does_not_pass_as_an_alternative_with_a_pattern():
    first = {"properties": {"amount": {"maximum": 1}}}
    second = {"properties": {"code": {"pattern": "^a$"}}}
    assert SchemaChecker({"anyOf": [first, second]}).find_violation({"amount": 2, "code": "b"})


def test_two_matching_patterns_violate_one_of():
    assert SchemaChecker({"oneOf": [{"pattern": "^a"}, {"pattern": "a$"}]}).find_violation("a")


@pytest.mark.parametrize("is_tool", [False, True])
@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"anyOf": [{"type": "string", "format": "hostname"}, NUMBERED]}, f'"{"a" * 64}.com"'),
        (
            {"anyOf": [{"items": {"enum": ["x"]}, "uniqueItems": True}, {"items": NUMBERED}]},
            '["x", "x"]',
        ),
        ({"oneOf": [NUMBERED, {"type": "string"}]}, '"1"'),
        (
            {"properties": {"a": NUMBERED}, "additionalProperties": True},
            r'{"a": "1", "\u0061": "x"}',
        ),
    ],
    ids=["format", "uniqueItems", "oneOf", "escaped key"],
)
def test_unverifiable_answer_is_refused(schema, text, is_tool):
    schema, text = build_object(value=schema), f'{{"value": {text}}}'
    assert "has not enforced it" in find_refusal(schema, text, is_tool, strict=True)
    assert find_refusal(schema, text, is_tool) is None
    anchored_schema = json.loads(json.dumps(schema).replace(NUMBERED["pattern"], DIGITS["pattern"]))
    assert find_refusal(anchored_schema, text, is_tool, strict=True)


@pytest.mark.parametrize("is_tool", [False, True])
@pytest.mark.parametrize(
    ("alternatives", "value"),
    [
        ([AMOUNT, DIGITS, False], "12"),
        ([{"format": "time"}, {"maxLength": 1}, {"enum": ["none"]}, DIGITS], "12"),
        ([build_object(a=AMOUNT), build_object(a=AMOUNT, b=DIGITS)], {"a": 1, "b": "2"}),
        ([build_object(a={"const": 1}, b=DIGITS), {"$ref": "#/$defs/B"}], {"a": 1, "b": "2"}),
        ([{"pattern": "^user_[0-9]+$"}, {"pattern": "^team_[0-9]+$"}], "team_1"),
        ([{"pattern": "^user_"}, {"pattern": "^team_(a|b)"}], "team_a"),
        ([{"pattern": "^[0-9.]+$"}, {"pattern": "^(::|[0-9]+:)[0-9.:]*$"}], "10.0.0.1"),
        ([DIGITS, {"pattern": "^[a-z]+$"}, {"const": "?"}], "12"),
        ([{"format": "date", "pattern": r"^[\d-]{10}$"}, {"pattern": "^.{10}T.+$"}], "2024-01-01"),
    ],
    ids=[
        "type",
        "string keywords",
        "additional name",
        "constant",
        "prefix",
        "open prefix",
        "required character",
        "characters",
        "length",
    ],
)
@pytest.mark.parametrize("keyword", ["anyOf", "oneOf"])
def test_alternatives_that_the_grammar_separates_are_served(keyword, alternatives, value, is_tool):
    schema = build_object(value={keyword: alternatives}, amount=AMOUNT)
    schema["$defs"] = {"B": build_object(a={"const": 2}, b=DIGITS)}
    text = json.dumps({"value": value, "amount": 1})
    assert find_refusal(schema, text, is_tool, strict=True) is None


@pytest.mark.parametrize("keyword", ["anyOf", "oneOf"])
def test_pattern_beside_a_date_is_served(keyword):
    assert find_refusal_beside_date(keyword, is_tool=False) is None


def test_exact_format_separates_alternatives():
    schema = {"anyOf": [{"format": "date"}, DIGITS, AMOUNT]}
    assert find_refusal(schema, '"12"', strict=True) is None


@pytest.mark.parametrize("pattern", ["^ab?$", "^ab*$", "^ab{0,1}$", "^b|a", "b?", "^a+$"])
def test_literal_prefix_refuses_no_match(pattern):
    assert find_refusal({"pattern": pattern}, '"a"', strict=True) is None


def test_bounds_of_a_random_pattern_allow_each_match():
    def build_pattern(depth):
        atoms = ["a", "b", "_", ".", "[^a]", r"\n", r"\d"]
        atoms += [f"({build_pattern(depth - 1)}|{build_pattern(depth - 1)})"] * 2 if depth else []
        quantifiers = ["", "", "", "?", "*", "+", "{2}", "{0}", "{1,2}"]
        return "".join(
            rng.choice(atoms) + rng.choice(quantifiers) for _ in range(rng.randint(1, 3))
        )

    rng, excluded_count = random.Random(1), 0
    texts = [
        "".join(row) for count in range(4) for row in itertools.product("ab_1\n", repeat=count)
    ]
    for _ in range(1000):
        pattern = rng.choice(["^%s$", "^%s$", "^%s", "%s$", "^%s$|^b$"]) % build_pattern(1)
        translator, expression = PatternTranslator(pattern), re.compile(pattern.replace("$", r"\Z"))
        with contextlib.suppress(SchemaError):
            translator.translate()
            for text in itertools.filterfalse(translator.bounds.allows_text, texts):
                excluded_count += 1
                assert not expression.search(text), (pattern, text)
    assert excluded_count > 10_000


@KINDS
@pytest.mark.parametrize("choices", [{"const": {"a": "x"}}, {"enum": [1, {"a": "x"}]}])
def test_pattern_within_a_constant_is_refused(kind, choices):
    schema = choices | {"properties": {"a": DIGITS}}
    with pytest.raises(EngineError, match="cannot be combined with a `pattern`"):
        adapt_request(kind, response_format=build_format(schema, strict=True))


def build_random_schema(rng, depth):
    members = [
        *(
            {"type": "string"},
            {"pattern": "^[a]$"},
            {"pattern": "[a]"},
            {"pattern": "[b]$"},
            {"pattern": "^b"},
        ),
        *({"const": "a"}, {"enum": ["b", 2]}, AMOUNT, {"multipleOf": 2}, {"minLength": 2}),
    ]

    def build_member():
        if rng.random() < 0.2:
            return {rng.choice(["anyOf", "oneOf"]): rng.sample(members, 2)}
        return rng.choice(members)

    keywords = {
        "properties": {name: build_member() for name in rng.sample("xy", rng.randint(1, 2))},
        "additionalProperties": rng.choice([False, build_member()]),
        "required": rng.sample("xy", 1),
        rng.choice(["minProperties", "maxProperties"]): rng.randint(1, 2),
    }
    schema = {
        key: value for key, value in keywords.items() if rng.random() < 0.8 - 0.5 * bool(depth)
    }
    if depth:
        alternatives = [build_random_schema(rng, depth - 1) for _ in range(rng.randint(1, 3))]
        schema[rng.choice(["allOf", "anyOf", "anyOf", "oneOf"])] = alternatives
    return schema


def remove_checked_keywords(schema):
    """Return what llama.cpp enforces of a rewritten `schema`."""
    checked_keys = {"maximum", "multipleOf", "minProperties", "maxProperties"}
    checked_keys |= {"minLength"} if "pattern" in schema else set()
    for key in ("const", "enum"):
        if key in schema:
            return {key: schema[key]}
    return {key: value for key, value in schema.items() if key not in checked_keys}


def test_served_answer_satisfies_a_random_schema_with_alternatives():
    rng, served_count = random.Random(1), 0
    rows = [row for length in (1, 2) for row in itertools.product(["a", "b", 1, 2], repeat=length)]
    values = [dict(zip("xy", row, strict=False)) for row in rows]
    for _ in range(600):
        schema = build_random_schema(rng, rng.randint(1, 2))
        try:
            rewritten = get_engine_schema("llama-server", build_format(schema, strict=True))
        except EngineError:
            continue
        grammar = json.loads(json.dumps(rewritten), object_hook=remove_checked_keywords)
        for value in filter(jsonschema.Draft202012Validator(grammar).is_valid, values):
            if not find_refusal(schema, json.dumps(value), strict=True):
                served_count += 1
                assert jsonschema.Draft202012Validator(schema).is_valid(value), (schema, value)
    assert served_count > 400


@pytest.mark.parametrize("template", ["^{}{}$", "^{}+{}+$", "{}{}$"])
def test_patterns_that_differ_in_their_first_or_last_characters_are_told_apart(template):
    patterns = template.format("[0-9]", "[a-z]"), template.format("[a-z]", "[0-9]")
    schema = {"oneOf": [{"pattern": pattern} for pattern in patterns]}
    assert find_refusal(schema, '"1a"', strict=True) is None
