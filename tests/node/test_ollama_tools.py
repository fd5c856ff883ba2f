"""On Ollama, the model sees a tool's whole schema, and the client gets what the model wrote."""

import json

import pytest

from hearthline.node.engines.chunks import EngineError
from tests.support.engine_calls import adapt_request
from tests.support.ollama import fetch_answer
from tests.support.schemas import build_tool
from tests.support.scripted_ollama import (
    build_end,
    build_line,
    join_content,
    list_deltas,
    serve_ollama,
)

UNIT = {"type": "string", "enum": ["celsius"]}
REFERENCE = {"$ref": "#/$defs/Unit"}
LARGE_INTEGER = 1234567890123456789


def translate_parameters(member, **definitions):
    tool = build_tool({"properties": {"a": member}, "$defs": definitions})
    return adapt_request("ollama", tools=[tool])[0]["tools"][0]["function"]["parameters"]


@pytest.mark.parametrize(
    ("member", "expected"),
    [
        (UNIT | {"title": "A"}, UNIT),
        (REFERENCE, UNIT),
        ({"allOf": [REFERENCE], "description": "d"}, UNIT | {"description": "d"}),
        ({"items": {"anyOf": [REFERENCE, True]}}, {"items": {"anyOf": [UNIT, {}]}}),
        ({"const": None}, {"enum": [None]}),
        ({"oneOf": [UNIT]}, {"anyOf": [UNIT], "description": '{"oneOf":"exactly one of anyOf"}'}),
        ({"description": "d", "format": "date"}, {"description": 'd {"format":"date"}'}),
        (
            {"maximum": 1, "allOf": [{"maximum": 2}]},
            {"description": '{"maximum":1,"allOf":[{"maximum":2}]}'},
        ),
    ],
)
def test_keyword_is_translated_into_one_that_ollama_keeps(member, expected):
    assert translate_parameters(member, Unit=UNIT) == {"properties": {"a": expected}}


@pytest.mark.parametrize("definition_count", [1, 40])
def test_recursive_or_exponential_definitions_stay_in_the_prompt(definition_count):
    definitions = {
        str(index): {"anyOf": [{"$ref": f"#/$defs/{(index + 1) % definition_count}"}] * 2}
        for index in range(definition_count)
    }
    parameters = translate_parameters({"$ref": "#/$defs/0"}, **definitions)
    assert parameters["$defs"] == definitions
    assert len(str(parameters)) < 5 * len(str(definitions))


def test_translation_is_bounded():
    with pytest.raises(EngineError, match="more than 50000 subschemas"):
        translate_parameters({"anyOf": [{}] * 50_000})


@pytest.mark.parametrize("parser", ["gemma4", "functiongemma", "harmony"])
async def test_alternatives_are_described_for_a_renderer_that_drops_them(parser):
    async with serve_ollama(
        lambda request: [build_line(json.dumps(request)), build_end()], parser
    ) as run_request:
        recorder = await run_request(tools=[build_tool({"properties": {"a": {"anyOf": [UNIT]}}})])
    parameters = json.loads(join_content(recorder))["tools"][0]["function"]["parameters"]
    assert json.loads(parameters["properties"]["a"]["description"]) == {"anyOf": [UNIT]}


def build_call_lines(name, value, parsed_value):
    call = {"function": {"name": "f", "arguments": {"a": parsed_value}}}
    text = json.dumps({"name": name, "arguments": {"a": value}}, ensure_ascii=False)
    return [
        build_line("<tool_call>\n", content=""),
        build_line(text, content="", tool_calls=[call]),
        build_line("\n</tool_call>\n", content=""),
    ]


@pytest.mark.parametrize("parser", [None, "qwen3"])
async def test_calls_keep_their_digits_and_characters(parser):
    lines = build_call_lines("f", [LARGE_INTEGER], [1234567890123456800])
    lines += build_call_lines("f", "\ufffd\ufffd", "é")
    assert await fetch_answer(lines, parser) == ("", [("f", [LARGE_INTEGER]), ("f", "é")])


async def test_call_keeps_its_name_and_the_text_around_it():
    lines = [build_line("Wait."), *build_call_lines("f2", 1, 1), build_line("Done.", content="")]
    assert await fetch_answer(lines) == ("Wait.\nDone.", [("f2", 1)])


@pytest.mark.parametrize(
    "text",
    [
        '[TOOL_CALLS]f[ARGS]{"a": 1}',
        '[TOOL_CALLS] [{"name": "f", "arguments": {"a": 1}}]',
        '<|call_begin|>function<|sep|>f\n```json\n{"a": 1}\n```<|call_end|>',
        '{"type": "function", "function": {"name": "functions.f", "parameters": {"a": 1}}}',
    ],
)
async def test_syntax_of_a_call_is_no_content(text):
    call = {"function": {"name": "f", "arguments": {"a": 1}}}
    assert await fetch_answer([build_line(text, content="", tool_calls=[call])]) == ("", [("f", 1)])


@pytest.mark.parametrize("text", ["<", "<tool_call> is a tag.", '<tool_call>{"name": "g",}'])
async def test_text_that_is_no_call_is_content(text):
    assert await fetch_answer([build_line(f"A {text}", content="A ")]) == (f"A {text}", [])


async def test_restored_text_ends_before_a_lost_character():
    line = build_line("It is \ufffd\ufffd ok", content="")
    assert await fetch_answer([line]) == ("It is ", [])
    assert await fetch_answer([line, *build_call_lines("f", 1, 1)]) == ("It is ", [("f", 1)])


async def test_stop_sequence_is_not_restored():
    lines = [build_line("Paris", content="Par")]
    assert await fetch_answer(lines, stop="is the", reasoning_effort="none") == ("Par", [])


def test_replayed_large_integer_keeps_its_digits():
    function = {"name": "f", "arguments": json.dumps({"a": [7, LARGE_INTEGER]})}
    messages = [{"role": "assistant", "tool_calls": [{"id": "c", "function": function}]}]
    (message,) = adapt_request("ollama", messages=messages)[0]["messages"]
    assert message["tool_calls"][0]["function"]["arguments"] == {"a": [7, str(LARGE_INTEGER)]}


@pytest.mark.parametrize(("content", "expected"), [("", "length"), ("é", "stop")])
async def test_answer_with_lost_text_is_reported_as_truncated(content, expected):
    lines = [build_line("\ufffd\ufffd", content=content), build_end()]
    async with serve_ollama(lambda _: lines) as run_request:
        recorder = await run_request(tools=[build_tool({})])
    assert recorder.finish[0]["choices"][0]["finish_reason"] == expected


@pytest.mark.parametrize(
    ("branch", "expected"),
    [
        ('{{ if eq .Role "user" }}', "user"),
        ('{{ if eq .Role "tool" }}', "tool"),
        ("{{ .Role }}", "tool"),
    ],
)
async def test_result_has_a_role_that_the_template_renders(branch, expected):
    def generate_lines(request):
        return [build_line(request["messages"][0]["role"]), build_end()]

    async with serve_ollama(
        generate_lines, template="{{ range .Messages }}" + branch
    ) as run_request:
        recorder = await run_request(messages=[{"role": "tool", "content": "5"}])
    assert join_content(recorder) == expected


@pytest.mark.parametrize("parser", [None, "qwen3"])
@pytest.mark.parametrize("stop", ["Observation:", "</tool_call>"])
async def test_stop_sequence_after_a_call_ends_the_answer_of_a_reasoning_model(parser, stop):
    lines = [
        *build_call_lines("f", 1, 1),
        *(build_line(token, content=token if parser else "") for token in ("Observation", ": 5")),
        *build_call_lines("f", 2, 2),
        build_end(),
    ]
    async with serve_ollama(lambda _: lines, parser) as run_request:
        recorder = await run_request(tools=[build_tool({})], stop=stop)
    assert sum("tool_calls" in delta for delta in list_deltas(recorder)) == 1
    assert join_content(recorder) == ""
    assert recorder.finish[0]["choices"][0]["finish_reason"] == "tool_calls"


async def test_stop_sequence_is_not_restored_for_a_reasoning_model():
    lines = [build_line("Paris", content="Par"), build_line(" the end", content="")]
    assert await fetch_answer(lines, stop="is the") == ("Par", [])


async def test_whole_call_before_lost_text_is_not_reported_as_truncated():
    lines = [*build_call_lines("f", 1, 1), build_line("\ufffd\ufffd", content=""), build_end()]
    async with serve_ollama(lambda _: lines) as run_request:
        recorder = await run_request(tools=[build_tool({})])
    assert recorder.finish[0]["choices"][0]["finish_reason"] == "tool_calls"


@pytest.mark.parametrize("stop", ["END", "\n"])
@pytest.mark.parametrize(
    ("parser", "arguments"),
    [(None, '{"name": "f", "arguments": {"a": "}} END'), ("qwen3.5", "<parameter=a>END")],
)
async def test_stop_sequence_does_not_match_in_a_later_call(parser, arguments, stop):
    opening, *remaining_lines = build_call_lines("f", 2, 2)
    lines = [*build_call_lines("f", 1, 1), opening, build_line(arguments, content="")]
    content, calls = await fetch_answer([*lines, *remaining_lines], parser, stop=stop)
    assert (content, len(calls)) == ("", 2)


@pytest.mark.parametrize(
    ("stop", "text", "content", "call_count"),
    [
        ("\n\n", "\n</tool_call>\n\nObservation: it is done\n", "", 1),
        ("\n\n", "\n</tool_call>\n\n", "", 1),
        ("\n", "\n</tool_call>\nObservation: 5\n", "", 1),
        ("\n", "\n</tool_call>It is done.\n", "It is done.", 1),
        ("\n\n", "\n</tool_call>\n", "", 2),
        ("\n\n", "\n</tool_call>\nIt is done.\n<tool_call>\n", "It is done.\n", 2),
        ("\n", "\n```\n```json\n", "", 2),
        ("\n", "\n```<|call_end|>\n<|call_begin|>function<|sep|>f\n", "", 2),
    ],
)
async def test_whitespace_stop_sequence_matches_between_calls(stop, text, content, call_count):
    lines = build_call_lines("f", 1, 1)[:2]
    lines += [build_line(character, content="") for character in text]
    lines += build_call_lines("f", 2, 2)[1:]
    assert await fetch_answer(lines, stop=stop) == (content, [("f", 1), ("f", 2)][:call_count])
