"""The parser of raw text, over every split of a stream, and against the grammar."""

import json
import random
import re

import pytest

from hearthline.node.engines.structured import syntaxes
from hearthline.node.engines.structured.parser import AnswerParser
from hearthline.node.engines.structured.schemas import find_violation
from hearthline.protocol.engine_request import MAX_TOOL_COUNT
from tests.support.call_texts import SYNTAXES, render_calls
from tests.support.exact_answers import (
    STRING,
    Answer,
    assemble_answer,
    build_format,
    build_object,
    build_tool,
)
from tests.support.grammars import Matcher, build_plan

THINK = syntaxes.REASONING_TAGS[0]
PARAMETERS = build_object(
    text=STRING, count={"type": ["integer", "null"]}, tags={"type": "array", "items": STRING}
)
TOOLS = [build_tool("get", PARAMETERS, strict=True), build_tool("get_all", {}, strict=True)]
TEXT_PARTS = (
    *("a", "é🙂", " ", "\n", "<", "<tool", "<tool_call> x", "</tool_call>", "[TOOL", "[", "<func"),
    *(
        '{"name": "Ida"}',
        '{"name": "get", "kind": 1}',
        "}",
        "]",
        '"',
        "\\",
        "</param",
        "12",
        "null",
        "<arg_key>",
        "</arg_val",
    ),
)

for_each_syntax = pytest.mark.parametrize("name", SYNTAXES)
with_each_tokenizer = pytest.mark.parametrize("has_special_tokens", [False, True])


def parse_pieces(plan, matcher, pieces):
    parser = AnswerParser(plan, matcher.compiled.argument_types, "reasoning")
    deltas = [*map(parser.parse_text, pieces), parser.parse_text("", is_last=True)]
    return assemble_answer(deltas), parser.is_complete


def parse_each_split(plan, matcher, text):
    result = parse_pieces(plan, matcher, text)
    for offset in range(len(text) + 1):
        assert parse_pieces(plan, matcher, [text[:offset], text[offset:]]) == result, (text, offset)
    return result


def generate_text(generator):
    return "".join(generator.choices(TEXT_PARTS, k=generator.randint(0, 5)))


def generate_call(generator):
    if generator.random() < 0.3:
        return "get_all", {}
    tags = [generate_text(generator) for _ in range(generator.randint(0, 2))]
    return "get", {
        "text": generate_text(generator),
        "count": generator.choice([3, None]),
        "tags": tags,
    }


@for_each_syntax
@pytest.mark.parametrize("starts_in_reasoning", [False, True])
def test_answer_is_allowed_and_parsed_unchanged_at_every_split(name, starts_in_reasoning):
    generator = random.Random(name)
    plan = build_plan(SYNTAXES[name], THINK, starts_in_reasoning, tools=TOOLS)
    matcher = Matcher(plan)
    for _ in range(25):
        reasoning = f"r{generate_text(generator)}." * (
            starts_in_reasoning or generator.random() < 0.5
        )
        calls = [generate_call(generator) for _ in range(generator.randint(0, 2))]
        before, after = (f"t{generate_text(generator)}." * generator.randint(0, 1) for _ in "ab")
        text = f"{before}\n{render_calls(name, calls)}{after}" if calls else before + after
        if reasoning:
            text = "<think>\n" * (not starts_in_reasoning) + f"{reasoning}\n</think>\n\n{text}"
        assert matcher.allows_text(text), text
        assert parse_each_split(plan, matcher, text) == (
            Answer(before + after, calls, reasoning),
            True,
        )


@for_each_syntax
def test_text_without_a_call_is_content(name):
    generator, plan = random.Random(name), build_plan(SYNTAXES[name], THINK, tools=TOOLS)
    matchers = [Matcher(plan), Matcher(plan, has_special_tokens=True)]
    for text in [*TEXT_PARTS, " \n" * 100, *(generate_text(generator) for _ in range(100))]:
        assert all(matcher.allows_text(text) for matcher in matchers), text
        assert parse_each_split(plan, matchers[0], text) == (Answer(text), True)


@for_each_syntax
@with_each_tokenizer
@pytest.mark.parametrize("choice", ["required", "auto"])
def test_each_text_of_an_exact_grammar_is_a_valid_answer(name, has_special_tokens, choice):
    generator, schema = random.Random(name), build_object(name={"enum": ["get", "<tool_call>{"]})
    fields = {"tools": TOOLS, "tool_choice": choice, "response_format": build_format(schema)}
    plan = build_plan(SYNTAXES[name], **fields)
    matcher, call_count = Matcher(plan, has_special_tokens), 0
    assert matcher.compiled.is_exact
    for text in filter(None, (matcher.sample_text(generator) for _ in range(300))):
        answer, is_complete = parse_pieces(plan, matcher, text)
        assert is_complete and bool(answer.content) != bool(answer.calls), text
        assert answer.calls or (choice == "auto" and not find_violation(schema, answer.content))
        for tool_name, arguments in answer.calls:
            assert not find_violation(plan.tools[tool_name].value, json.dumps(arguments)), text
            call_count += 1
    assert call_count > 5


@for_each_syntax
@with_each_tokenizer
@pytest.mark.parametrize(
    "prefix", ["", "a<", "<tool_call>", "[TOOL_CALLS", "{", "<think>a</think>b"]
)
def test_no_text_lets_an_invalid_call_past_the_grammar(name, has_special_tokens, prefix):
    matcher = Matcher(build_plan(SYNTAXES[name], THINK, tools=TOOLS), has_special_tokens)
    valid, invalid = ([("get", {"text": "a", "count": count, "tags": []})] for count in (1, 0.5))
    assert matcher.allows_text(prefix + render_calls(name, valid))
    assert not matcher.allows_text(prefix + render_calls(name, invalid))
    assert not matcher.allows_text(
        f"{prefix}{render_calls(name, valid)} {render_calls(name, invalid)}"
    )


@for_each_syntax
def test_tool_that_is_not_strict_takes_any_arguments(name):
    plan = build_plan(SYNTAXES[name], tools=[build_tool("get", PARAMETERS)])
    calls = [("get", {"other": [1], "count": 2, "text": "12"})]
    matcher, text = Matcher(plan), render_calls(name, calls)
    assert matcher.allows_text(text)
    assert parse_each_split(plan, matcher, text) == (Answer(calls=calls), True)


@for_each_syntax
def test_truncated_call_never_counts_as_complete_with_other_arguments(name):
    plan, calls = build_plan(SYNTAXES[name], tools=TOOLS), [generate_call(random.Random(0))]
    matcher, text = Matcher(plan), render_calls(name, calls)
    for length in range(len(text)):
        answer, is_complete = parse_pieces(plan, matcher, text[:length])
        assert answer in (Answer(text[:length]), Answer(calls=calls)) or not is_complete


@pytest.mark.parametrize(
    ("schema", "text", "expected"),
    [
        (STRING, "null", "null"),
        (STRING, "\n  a \n", "\n  a \n"),
        ({"type": ["string", "null"]}, "null", None),
        ({"type": ["string", "array"]}, '["a"]', ["a"]),
        ({"type": ["string", "integer"]}, "12", "12"),
        ({"anyOf": [{"enum": ["auto"]}, {"type": "integer"}]}, "12", 12),
        ({"anyOf": [{"format": "date"}, {"pattern": r"^\d+$"}]}, "12", "12"),
        ({"enum": ["true", 1]}, "true", "true"),
        ({"type": "boolean"}, "True", True),
        ({"type": "integer"}, "1" * 30, int("1" * 30)),
        ({}, "1.5", 1.5),
        ({}, "01234", "01234"),
        ({"type": ["string", "array"]}, "[1, None, {'a': 'b'}]", [1, None, {"a": "b"}]),
        ({"type": ["string", "array"]}, "[1]) [2]", "[1]) [2]"),
        ({"type": ["string", "array"]}, "[see above]", "[see above]"),
    ],
)
@pytest.mark.parametrize("name", ["qwen_xml", "glm", "glm_compact"])
@with_each_tokenizer
def test_raw_argument_gets_the_type_of_its_schema(name, has_special_tokens, schema, text, expected):
    plan = build_plan(SYNTAXES[name], tools=[build_tool("f", build_object(a=schema), strict=True)])
    matcher, text = Matcher(plan, has_special_tokens), render_calls(name, [("f", {"a": text})])
    assert matcher.allows_text(text)
    assert parse_each_split(plan, matcher, text) == (Answer(calls=[("f", {"a": expected})]), True)


@for_each_syntax
@with_each_tokenizer
@pytest.mark.parametrize("choice", ["required", "auto"])
def test_names_may_be_prefixes_of_each_other(name, has_special_tokens, choice):
    parameters = build_object(STRING, city=STRING)
    tools = [build_tool(one, parameters, strict=True) for one in ("get_all", "get", "get_a", "go")]
    plan = build_plan(SYNTAXES[name], THINK, tools=tools, tool_choice=choice)
    calls = [(tool["function"]["name"], {"city": "a", "cite": "b", "c": ""}) for tool in tools]
    matcher = Matcher(plan, has_special_tokens)
    text = "\n" * name.startswith("glm") + "<think>r</think>\n" + render_calls(name, calls)
    assert matcher.allows_text(text)
    assert parse_each_split(plan, matcher, text) == (Answer("", calls, "r"), True)


@pytest.mark.parametrize("choice", ["required", "auto"])
@pytest.mark.parametrize("allows_parallel_calls", [True, False])
def test_glm_may_end_with_its_own_end_tokens(choice, allows_parallel_calls):
    fields = {"tool_choice": choice, "parallel_tool_calls": allows_parallel_calls}
    plan = build_plan(syntaxes.GLM, THINK, tools=TOOLS, **fields)
    matcher = Matcher(plan, has_special_tokens=True)
    assert matcher.allows_text(render_calls("glm", [("get_all", {})]) + "<|observation|>")
    assert matcher.allows_text("Hello.<|user|>") == (choice == "auto")


def generate_value(generator, depth=0):
    match generator.randrange(4 if depth < 3 else 2):
        case 0:
            return generator.choice([None, True, False, -1, 10**30, 2.5e-7])
        case 1:
            return generate_text(generator) + generator.choice(
                ["", "'", "\t\x01", "a: b=c", "\u2028"]
            )
        case 2:
            return [generate_value(generator, depth + 1) for _ in range(generator.randrange(3))]
    keys = generator.sample(["a", "True", "b_c", "größe"], generator.randrange(3))
    return {key: generate_value(generator, depth + 1) for key in keys}


@pytest.mark.parametrize(
    ("name", "has_special_tokens"), [("gemma", False), ("gemma", True), ("python", False)]
)
def test_nested_literals_are_parsed_unchanged(name, has_special_tokens):
    generator, plan = random.Random(name), build_plan(SYNTAXES[name], tools=[build_tool("f", {})])
    matcher = Matcher(plan, has_special_tokens)
    for _ in range(100):
        calls = [("f", {key: generate_value(generator) for key in ("x", "None")})]
        text = render_calls(name, calls)
        assert matcher.allows_text(text), text
        assert parse_each_split(plan, matcher, text) == (Answer(calls=calls), True)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('"""a "b"\n"""', 'a "b"\n'),
        (r'"\ud83d\ude42 \U0001f642 \xe9 \d \/"', r"🙂 🙂 é \d /"),
        ("''", ""),
        ("{\"a\": true, 'b': None}", {"a": True, "b": None}),
    ],
)
def test_python_literal_has_its_value(text, expected):
    plan = build_plan(syntaxes.LFM, tools=[build_tool("f", {})])
    matcher, text = Matcher(plan), f"<|tool_call_start|>[f(a={text})]<|tool_call_end|>"
    assert matcher.allows_text(text)
    assert parse_each_split(plan, matcher, text) == (Answer(calls=[("f", {"a": expected})]), True)


@with_each_tokenizer
@pytest.mark.parametrize(
    "head",
    [
        "<|channel|>commentary to=functions.get <|constrain|>json<|message|>",
        "<|channel|>analysis to=functions.get<|message|>",
        " to=functions.get<|channel|>commentary json<|message|>",
    ],
)
def test_messages_of_gpt_oss_are_parsed_unchanged(has_special_tokens, head):
    generator, separator = random.Random(head), syntaxes.HARMONY_FRAMING.separator
    plan = build_plan(syntaxes.HARMONY, syntaxes.HARMONY_TAGS, tools=TOOLS)
    matcher, arguments = Matcher(plan, has_special_tokens), {"text": "a", "count": 1, "tags": []}
    for _ in range(30):
        reasoning, content = (f"{generate_text(generator)}." * generator.randrange(2) for _ in "ab")
        reasoning, calls = (
            reasoning and f"r{reasoning}",
            [("get", arguments)] * generator.randrange(2),
        )
        messages = [f"<|channel|>analysis<|message|>{reasoning}"] * bool(reasoning)
        channel = "commentary" if calls else "final"
        messages += [f"<|channel|>{channel}<|message|>{content}"] * bool(content or not calls)
        messages += [f"{head}{json.dumps(arguments)}" for _ in calls]
        text = separator.join(messages) + "<|call|>" * (has_special_tokens and bool(calls))
        assert matcher.allows_text(text), text
        assert not (calls and matcher.allows_text(text.replace('"count": 1', '"count": 0.5')))
        assert parse_each_split(plan, matcher, text) == (Answer(content, calls, reasoning), True)


def test_end_marker_within_a_message_is_content():
    plan = build_plan(syntaxes.HARMONY, response_format={"type": "json_object"})
    content = '{"a": "<|call|> <|channel|>final<|message|>"}'
    text = f"<|channel|>final <|constrain|>json<|message|>{content}<|return|>"
    assert parse_each_split(plan, Matcher(plan), text) == (Answer(content), True)


@pytest.mark.parametrize("starts_in_reasoning", [False, True])
def test_continuation_of_a_prefill_keeps_its_first_space(starts_in_reasoning):
    fields = {"response_format": {"type": "json_object"}}
    plan = build_plan(None, THINK if starts_in_reasoning else None, starts_in_reasoning, **fields)
    answer, _ = parse_each_split(plan, Matcher(plan), ' York"}')
    assert answer.content + answer.reasoning == ' York"}'


@pytest.mark.parametrize("name", ["hermes", "mistral_list"])
def test_arguments_may_precede_the_name(name):
    plan, arguments = build_plan(SYNTAXES[name], tools=TOOLS), {"text": "}", "count": 1, "tags": []}
    calls = [("get_all", {}), ("get", arguments), ("get_all", {})]
    matcher = Matcher(plan)
    text = re.sub(
        r'("name": "\w+"), ("arguments": (\{\}|.*?\]\}))', r"\2, \1", render_calls(name, calls)
    )
    assert text.count('{"arguments"') == 3 and matcher.allows_text(text)
    assert not matcher.allows_text(text.replace('"get"', '"get_all"'))
    assert parse_each_split(plan, matcher, text) == (Answer(calls=calls), True)
    truncated_text = text[: text.index('"name"')]
    assert parse_each_split(plan, matcher, truncated_text) == (Answer(truncated_text), False)


@for_each_syntax
@with_each_tokenizer
@pytest.mark.parametrize(
    ("choice", "prefix"), [("auto", 'Not {"name": "get"}. '), ("required", "")]
)
def test_most_tools_that_a_request_may_have_stay_within_llguidances_limits(
    name, has_special_tokens, choice, prefix
):
    """At a limit, vLLM would end the answer as if the model had."""
    tools = [
        build_tool(f"get_{index}", build_object(**{f"key_{index}": STRING}), strict=True)
        for index in range(MAX_TOOL_COUNT)
    ]
    matcher = Matcher(
        build_plan(SYNTAXES[name], tools=tools, tool_choice=choice), has_special_tokens
    )
    text = prefix + render_calls(name, [("get_7", {"key_7": "a"})])
    assert matcher.allows_text(text, computes_masks=True)
