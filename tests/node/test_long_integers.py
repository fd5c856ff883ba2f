"""An integer of more than 16 digits that the model copies is delivered whole, or not at all."""

import json
from contextlib import nullcontext

import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.schemas.json_schema import resolve_reference
from tests.support.engine_calls import adapt_request, build_request
from tests.support.llama import inspect_template
from tests.support.schemas import (
    JSON_MODE,
    PROMPT,
    build_format,
    build_tool,
    is_integer_served,
    rewrite_format,
)
from tests.support.scripted_ollama import build_end, build_line

BOUNDS = {"minimum": 2 - 2**63, "maximum": 2**63 - 2}


def rewrite_argument(schema, prompt=PROMPT):
    tools = [build_tool({"properties": {"a": schema}})]
    body, _ = adapt_request("llama-server", content=prompt, tools=tools)
    return body["tools"][0]["function"]["parameters"]["properties"]["a"]


@pytest.mark.parametrize(
    ("name", "expected"), [("integer", "integer"), ("number", ["number", "integer"])]
)
def test_grammar_has_64_bits_for_any_prompt(name, expected):
    for prompt in (PROMPT, "What is 2 to the power of 59?"):
        assert rewrite_format({"type": name}, prompt) == {"type": expected} | BOUNDS


@pytest.mark.parametrize("template", [r"id\n{}", "{}L", "ID{}", "00{}"])
def test_long_integer_is_found_beside_other_characters(template):
    prompt = template.format(1234567890123456789)
    assert rewrite_format({"type": "integer"}, prompt) == {"type": "integer"} | BOUNDS
    assert is_integer_served(prompt, 1234567890123456789)


@pytest.mark.parametrize("name", ["integer", "number", "object"])
def test_long_integer_does_not_change_the_tools_in_the_prompt(name):
    assert rewrite_argument({"type": name}) == {"type": name}


@pytest.mark.parametrize("prompt", [PROMPT, "1234567890123456789012"])
@pytest.mark.parametrize("value", [1234567890123456, "1234567890123456", 1234])
def test_call_is_streamed_and_fails_only_with_a_truncated_integer(prompt, value):
    _, decoder = adapt_request("llama-server", content=prompt, tools=[build_tool({})])
    call = {"index": 0, "function": {"name": "f", "arguments": json.dumps({"a": value})}}
    choice = {"delta": {"tool_calls": [call]}, "finish_reason": "tool_calls"}
    chunks = decoder.decode_chunks(f"data: {json.dumps({'choices': [choice]})}\n\n".encode())
    assert not decoder.is_provisional()
    if value == 1234567890123456:
        with pytest.raises(EngineError, match="truncated an integer"):
            list(chunks)
    else:
        assert list(chunks)[-1]["choices"][0]["finish_reason"] == "tool_calls"


def test_json_mode_has_64_bits_at_any_depth_and_is_streamed():
    body, decoder = adapt_request("ollama", content=PROMPT, response_format=JSON_MODE)
    root = body["format"]
    reference = resolve_reference(root, root["anyOf"][0]["$ref"])["additionalProperties"]
    schema = resolve_reference(root, reference["$ref"])
    assert (
        schema.items() >= (BOUNDS | {"items": reference, "additionalProperties": reference}).items()
    )
    assert not decoder.is_provisional()


@pytest.mark.parametrize("value", [1234567890123456789, "1234567890123456789", 1234])
def test_truncated_integer_of_more_than_64_bits_fails_the_answer(value):
    _, decoder = adapt_request(
        "ollama", content="1234567890123456789012", response_format=JSON_MODE
    )
    lines = [build_line(json.dumps({"a": value})), build_end()]
    chunks = decoder.decode_chunks("".join(f"{json.dumps(line)}\n" for line in lines).encode())
    assert not decoder.is_provisional()
    if value == 1234567890123456789:
        with pytest.raises(EngineError, match="truncated an integer"):
            list(chunks)
    else:
        assert list(chunks)[-1] is None


@pytest.mark.parametrize(
    ("prompt", "text", "is_truncated"),
    [
        ("What is 2 to the power of 59?", str(2**59), False),
        ("What is 2 to the power of 70?", str(2**70)[:19], True),
        ("1,234,567,890,123,456,789", "1234567890123456789", False),
        ("9876543210987654321", "987654321098765432", True),
        ("Hi", "0.1234567890123456789", False),
    ],
)
def test_integer_at_the_grammars_limit_is_whole_only_if_the_request_has_it(
    prompt, text, is_truncated
):
    _, decoder = adapt_request("ollama", content=prompt, response_format=JSON_MODE)
    lines = [build_line(f'{{"a": {text}}}'), build_end()]
    with pytest.raises(EngineError, match="truncated") if is_truncated else nullcontext():
        list(decoder.decode_chunks("".join(f"{json.dumps(line)}\n" for line in lines).encode()))


@pytest.mark.parametrize(
    "member",
    [
        {"type": "integer"},
        {"type": "string", "pattern": "..."},
        {"type": "string", "format": "date"},
    ],
)
async def test_only_the_grammar_of_a_tool_has_bounds_and_translated_patterns(member):
    def get_properties(request):
        return request["tools"][0]["function"]["parameters"].get("properties")

    def render_prompt(request):
        if "tools" not in request:
            return ""
        properties = get_properties(request | request.get("chat_template_kwargs", {}))
        return json.dumps([properties, 'first"second'])

    adapter = await inspect_template("{{ tools }}", render_prompt)
    tools = [build_tool({"properties": {"a": member}}, strict=True)]
    body, _ = adapter.adapt_request(build_request(tools=tools))
    assert json.loads(render_prompt(body))[0] == {"a": member}
    schema = get_properties(body)["a"]
    assert schema == member | BOUNDS or schema.get("pattern", "").startswith("^")


@pytest.mark.parametrize("name", ["integer", "number", "object"])
@pytest.mark.parametrize("fields", [{}, {"chat_template_kwargs": {"enable_thinking": False}}])
async def test_bounds_stay_out_of_the_prompt_beside_the_homes_template_variables(name, fields):
    def render_prompt(request):
        if "tools" not in request:
            return ""
        tools = (request | request.get("chat_template_kwargs", {}))["tools"]
        return json.dumps([tools[0]["function"]["parameters"].get("properties"), 'first"second'])

    adapter = await inspect_template("{{ tools }}", render_prompt, extra_request_fields=fields)
    tools = [build_tool({"properties": {"a": {"type": name}}})]
    body, _ = adapter.adapt_request(build_request(PROMPT, tools=tools))
    assert json.loads(render_prompt(body))[0] == {"a": {"type": name}}
    assert body["chat_template_kwargs"].items() > fields.get("chat_template_kwargs", {}).items()


@pytest.mark.parametrize("field_count", [8, 64])
def test_ollamas_buffer_holds_the_grammar_of_many_integers(field_count):
    """The buffer has four times the schema's size, and the rule for 64 bits about 8,100 bytes."""
    properties = {f"a{index}": {"type": "integer"} for index in range(field_count)}
    schema = {"properties": properties, "required": list(properties)}
    body, _ = adapt_request("ollama", response_format=build_format(schema))
    assert 4 * len(json.dumps(body["format"])) > 8100 * field_count + 4096


def test_copy_that_the_schemas_own_long_bound_truncates_fails_the_answer():
    assert not is_integer_served(PROMPT, 1234567890123456, maximum=2**53 - 1)
    assert is_integer_served(PROMPT, 1700000000000000, maximum=2**53 - 1)


def test_integer_near_one_of_the_request_is_served_unless_it_is_a_truncated_copy():
    prompt = "What follows 1700000000000000006?"
    assert is_integer_served(prompt, 1700000000000000007)
    assert not is_integer_served(prompt, 2890000000000000020)
    assert not is_integer_served(f"{prompt} 1700000000000000007123", 1700000000000000007)
