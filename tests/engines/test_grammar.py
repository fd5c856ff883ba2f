"""The grammar against the validator: it blocks no valid value, and if exact, allows no other."""

import contextlib
import itertools
import json
import random
import re

import jsonschema_rs
import pytest

from hearthline.node.engines.structured.compiler import AnswerCompiler
from hearthline.node.engines.structured.notation import SchemaError
from hearthline.node.engines.structured.patterns import build_integer_pattern
from hearthline.node.engines.structured.plan import CompileJob
from hearthline.node.engines.structured.schemas import find_violation
from tests.support.exact_answers import STRING, build_format, build_object
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.grammars import build_plan, match_schema

INTEGER = {"type": "integer"}
NAMES = ("a", "ab", "größe", 'x"y')
TEXTS = ("", "a", "ab", "INV-204", "José", 'a "b"', "1\n2", "a/b\\", "🙂", "12-x", "aaab", "\t")
FORMAT_VALUES = {
    "date": ["2024-02-29", "2000-02-29", "1999-12-31"],
    "time": ["23:59:60Z", "15:59:60-08:00", "03:04:05.123456789012+01:00", "00:00:00z"],
    "date-time": ["2026-01-02T03:04:05.1234567891Z", "2026-01-02t03:04:05+00:00"],
    "duration": ["PT1.5S", "PT1H5S", "P1Y2M3DT4H", "P2W", "-P1D"],
    "uuid": ["123E4567-e89b-12d3-a456-426614174000"],
    "email": ["sean.o'brien@acme.com", '"a b"@x', "a+b@[127.0.0.1]"],
    "hostname": ["db01", "xn--bcher-kva.example"],
    "ipv4": ["0.10.255.99"],
    "ipv6": ["::", "2001:db8::8a2e:370:7334", "::ffff:1.2.3.4", "1:2:3:4:5:6:7:8"],
}
PATTERNS = (
    *("^INV", "b$", "a", r"^\w+$", r"^\W*$", r"^\d{2}-\w$", "^(a|ab)*$", "^a|b$", r"^[^\d\s]+$"),
    *(r"^\p{L}{1,4}$", r"^(?!b).*$", r"^(a*)*b$", r"^(?<n>a)\1", r"\bb", r'^[\w "]+$', r"^[\s\S]$"),
)
NUMBERS = (0, 1, -1, 7, 10, -35, 100, 10**24, 0.5, -2.25, 2.5e-7, 1e-5, 0.12345678901234567)
SCALARS = (None, True, False, *NUMBERS, *TEXTS)


def generate_schema(generator, depth=0):
    def choose_keywords(**choices):
        return {
            key: generator.choice(one) for key, one in choices.items() if generator.random() < 0.3
        }

    def generate_members():
        return [generate_schema(generator, depth + 1) for _ in range(generator.randint(1, 3))]

    kinds = ["string", "integer", "number", "enum", "types"]
    match generator.choice(kinds + ["object", "object", "array", "union", "ref"] * 2 * (depth < 3)):
        case "string":
            keywords = {"pattern": PATTERNS, "minLength": (1, 2), "maxLength": (0, 3, 5000)}
            return STRING | choose_keywords(**keywords)
        case "integer" | "number" as name:
            bounds = dict.fromkeys(("minimum", "exclusiveMaximum"), (-40, 0, 0.5, 7, 1000))
            return {"type": name} | choose_keywords(**bounds, multipleOf=(5,))
        case "enum":
            return {"enum": generator.sample(SCALARS, 4)} | choose_keywords(
                type=("string", "number")
            )
        case "types":
            return {"type": generator.sample(["string", "null", "boolean", "integer"], 2)}
        case "object":
            properties = dict(zip(generator.sample(NAMES, 3), generate_members(), strict=False))
            return {
                "type": "object",
                "properties": properties,
                "required": [name for name in properties if generator.random() < 0.5],
                "additionalProperties": generator.choice([False, False, True, INTEGER]),
            }
        case "array":
            counts = {"minItems": (1, 2), "maxItems": (0, 2, 3), "uniqueItems": (True,)}
            keywords = choose_keywords(**counts, prefixItems=[generate_members()])
            return {"type": "array", "items": generate_members()[0]} | keywords
        case "union":
            return {generator.choice(["anyOf", "anyOf", "oneOf", "allOf"]): generate_members()}
    return {"$ref": "#/$defs/tree"} | choose_keywords(maxItems=(1,))


def generate_value(generator, schema, depth=0):
    """Return a value that often satisfies `schema`, with its required names in their order."""
    for keyword in schema.keys() & {"anyOf", "oneOf", "allOf"}:
        return generate_value(generator, generator.choice(schema[keyword]), depth)
    if "$ref" in schema:
        return [
            generate_value(generator, schema, depth + 1)
            for _ in range(generator.randint(0, 2 - depth))
        ]
    if "properties" in schema:
        names = list(schema["required"])
        for name in sorted(schema["properties"].keys() - set(names)):
            if generator.random() < 0.6:
                names.insert(generator.randint(0, len(names)), name)
        value = {name: generate_value(generator, schema["properties"][name]) for name in names}
        return value | ({"other": 1} if generator.random() < 0.2 else {})
    if "items" in schema:
        members = [*schema.get("prefixItems", ()), *[schema["items"]] * 3]
        return [generate_value(generator, one) for one in members[: generator.randint(0, 4)]]
    values = {"string": TEXTS, "integer": NUMBERS, "number": NUMBERS}.get(str(schema.get("type")))
    return generator.choice(schema.get("enum") or values or SCALARS)


def list_orders(value):
    """Return `value` with its objects' names in each order."""
    if isinstance(value, list):
        return list(map(list, itertools.product(*map(list_orders, value))))
    if not isinstance(value, dict):
        return [value]
    return [
        dict(zip(names, members, strict=True))
        for names in itertools.permutations(value)
        for members in list_orders([value[name] for name in names])
    ]


@pytest.mark.parametrize("seed", range(8))
def test_grammar_agrees_with_the_validator(seed):
    generator, valid_count, exact_count = random.Random(seed), 0, 0
    tree = {"type": "array", "items": {"$ref": "#/$defs/tree"}}
    for _ in range(50):
        schema = generate_schema(generator) | {"$defs": {"tree": tree}}
        texts = {
            json.dumps(generate_value(generator, schema), **style)
            for style in ({}, {"ensure_ascii": False, "indent": 2}, {"separators": ",:"}) * 6
        }
        valid_texts = [text for text in sorted(texts) if not find_violation(schema, text)]
        try:
            matcher = match_schema(schema)
        except SchemaError:
            assert not valid_texts, schema
            continue
        valid_count += len(valid_texts)
        for text in itertools.filterfalse(matcher.allows_text, valid_texts):
            # A value that was made for one alternative may be valid by one with another order.
            assert 'Of"' in json.dumps(schema), (schema, text)
            reordered_texts = map(json.dumps, list_orders(json.loads(text)))
            assert any(map(matcher.allows_text, reordered_texts)), (schema, text)
        if matcher.compiled.is_exact:
            samples = [matcher.sample_text(generator) for _ in range(5)]
            for text in [*filter(matcher.allows_text, texts), *filter(None, samples)]:
                exact_count += 1
                assert find_violation(schema, text) is None, (schema, text)
    assert min(valid_count, exact_count) > 100


@pytest.mark.parametrize("name", FORMAT_VALUES)
def test_format_has_an_exact_grammar(name):
    schema, generator = {"format": name}, random.Random(0)
    matcher = match_schema(schema)
    assert matcher.compiled.is_exact == (name != "hostname")  # No grammar counts its length.
    for text in map(json.dumps, FORMAT_VALUES[name]):
        assert matcher.allows_text(text) and not find_violation(schema, text), text
    assert not matcher.allows_text('"2023-02-29 !"')
    assert find_violation(schema, '"2023-02-29 !"') == "violates `format`"
    if name in ("date", "uuid", "ipv4", "ipv6"):  # The library's own checks are independent.
        for text in filter(None, (matcher.sample_text(generator) for _ in range(100))):
            assert jsonschema_rs.is_valid(schema, json.loads(text), validate_formats=True), text


def test_integer_pattern_has_exactly_its_range():
    bounds = (None, -1200, -100, -19, -1, 0, 1, 9, 10, 99, 250, 1000, 1099)
    for minimum in bounds:
        for maximum in (one for one in bounds if None in (one, minimum) or one >= minimum):
            pattern = re.compile(build_integer_pattern(minimum, maximum))
            numbers = range(-1300, 1300)
            expected = range(
                -1300 if minimum is None else minimum, 1300 if maximum is None else maximum + 1
            )
            assert [number for number in numbers if pattern.match(str(number))] == list(expected)


@pytest.mark.parametrize(
    ("schema", "allowed", "blocked"),
    [
        ({"properties": {"a": INTEGER}}, '{"a": 1}', '{"b": 1}'),
        ({"required": ["a"]}, '{"a": 1, "b": [2]}', '{"b": 1}'),
        ({"type": "object", "properties": {}}, '{"b": 1}', "[]"),
        ({"properties": {"$ref": STRING}}, '{"$ref": "a"}', '{"$ref": 1}'),
        ({"properties": {"a": {"type": "integer", "pattern": None}}}, '{"a": 1}', '{"a": ""}'),
        ({"items": [INTEGER, STRING]}, '[1, "a"]', '["a", 1]'),
        ({"prefixItems": [INTEGER], "items": STRING}, '[1, "a", "b"]', "[1, 2]"),
        ({"type": "integer", "minimum": 1, "exclusiveMinimum": True}, "2", "1"),
        ({"maxLength": 1}, r'"\ud83d\ude42"', r'"\ud83d"'),
        ({"anyOf": [{"$ref": "#"}, INTEGER]}, "1", "a"),
        ({"format": "time", "pattern": r"^\d\d:\d\d$"}, '"10:30"', '"10"'),
        ({"$ref": "#/definitions/a~1b", "definitions": {"a/b": INTEGER}}, "1", '"a"'),
        (
            {"allOf": [{"properties": {name: INTEGER}, "required": [name]} for name in "ab"]},
            '{"a": 1, "b": 2}',
            '{"a": 1}',
        ),
        (
            {"properties": dict.fromkeys("abcde", INTEGER), "required": ["c"]},
            '{"e": 1, "c": 2, "a": 3}',
            '{"e": 1, "c": 2, "e": 3}',
        ),
    ],
)
def test_documented_rule(schema, allowed, blocked):
    matcher = match_schema(schema)
    assert (matcher.allows_text(allowed), matcher.allows_text(blocked)) == (True, False)
    assert find_violation(schema, allowed) is None


@pytest.mark.parametrize(
    "member",
    [{"pattern": "^*("}, {"type": "text"}, {"$ref": "#/missing"}, {"minLength": "1"}, {"enum": 1}],
)
def test_malformed_keyword_is_refused_only_with_strict(member):
    schema = build_object(a=INTEGER, b=member)
    with pytest.raises(SchemaError, match="the schema of `response_format` cannot be enforced"):
        match_schema(schema)
    for is_strict in (None, False):
        matcher = match_schema(schema, strict=is_strict)
        assert matcher.compiled.is_format_validated == (is_strict is None)
        assert find_violation(schema, '{"a": 1.5, "b": "x"}') == "violates `type`"
        assert matcher.allows_text('{"a": 1, "b": "x"}')
        assert not matcher.allows_text('{"a": "1", "b": "x"}')


def test_schema_without_a_value_is_refused():
    with pytest.raises(SchemaError, match="no value satisfies it"):
        match_schema(build_object(a={"type": "integer", "minimum": 2, "maximum": 1}))


@pytest.mark.parametrize("text", ["1e999", "1" * 400, "0.3", "[" * 100 + "]" * 100])
def test_validator_takes_each_text_of_the_grammar(text):
    schema = {"anyOf": [{"type": "number", "multipleOf": 0.1}, {"type": "array"}]}
    assert find_violation(schema, text) is None


def build_schema(is_ambiguous):
    """Return nested pairs, whose alternatives differ in the last item or in the first."""
    alternatives = [{"type": "null"}]
    for tag in (1, 2):
        items = [{"$ref": "#"}, {"const": tag}] if is_ambiguous else [{"const": tag}, {"$ref": "#"}]
        alternatives.append({"type": "array", "prefixItems": items, "minItems": 2, "maxItems": 2})
    return {"anyOf": alternatives}


@expect_failure_if("is_ambiguous", "K185: each level of nesting doubles the parses")
def test_only_an_unambiguous_recursion_is_in_the_grammar(is_ambiguous):
    plan, is_exact = build_plan(response_format=build_format(build_schema(is_ambiguous))), False
    with contextlib.suppress(SchemaError):
        is_exact = AnswerCompiler(CompileJob(plan, "gbnf", {})).compile_plan().is_exact
    check_setup(is_exact or is_ambiguous, "the unambiguous schema to have an exact grammar")
    assert is_exact != is_ambiguous
