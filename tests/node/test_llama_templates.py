"""What llama-server's chat template cannot enforce is refused, or withheld until it is checked."""

import json

import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.protocol.messages import StopReason
from tests.support.engine_calls import (
    adapt_request,
    build_request,
    encode_chunked_response,
    run_request,
)
from tests.support.llama import inspect_template
from tests.support.schemas import build_format, build_tool


@pytest.mark.parametrize("encoding", ["json", "raw", "error"])
async def test_strict_tool_has_an_exact_grammar_only_with_json_arguments(encoding):
    def render_prompt(request):
        if not any("tool_calls" in message for message in request["messages"]):
            return ""
        arguments = request["messages"][1]["tool_calls"][0]["function"]["arguments"]
        return {"json": arguments, "raw": "".join(json.loads(arguments).values())}.get(encoding)

    def adapt_tool(member, is_strict=True):
        tools = [build_tool({"properties": {"a": member}}, strict=is_strict)]
        return adapter.adapt_request(build_request(tools=tools))[1]

    adapter = await inspect_template("{{ tools }}", render_prompt)
    assert adapt_tool({"enum": ["p", "q"]}).is_provisional() == (encoding != "json")
    assert not adapt_tool({"pattern": "^a$"}, is_strict=False).is_provisional()
    if encoding == "json":
        assert not adapt_tool({"pattern": "^a$"}).is_provisional()
    else:
        with pytest.raises(EngineError, match="ignores `pattern`"):
            adapt_tool({"pattern": "^a$"})


@pytest.mark.parametrize(
    ("prompts", "refused_efforts"),
    [
        (("<think>", "<think>"), ["none"]),
        (("Hi", "Hi"), ["high"]),
        (("<think></think>\n",) * 2, ["high"]),
        (("Draft in [THINK] and [/THINK] first. Hi",) * 2, ["none"]),
        (("<mm:think>",) * 2, ["none"]),
        (("Hi", "Hi/no_think"), []),
        (("<think>", None), []),
    ],
)
async def test_template_has_a_reasoning_switch_only_if_its_prompt_changes(prompts, refused_efforts):
    def render_prompt(request):
        return prompts[not request.get("chat_template_kwargs", {}).get("enable_thinking")]

    adapter = await inspect_template("{{ message.thinking }}", render_prompt)
    for effort in ("none", "high"):
        if effort in refused_efforts:
            with pytest.raises(EngineError, match="reasoning_effort"):
                adapter.adapt_request(build_request(reasoning_effort=effort))
        else:
            adapter.adapt_request(build_request(reasoning_effort=effort))


@pytest.mark.parametrize(("content", "expected"), [("\n", "length"), ("7", "stop"), ("x", None)])
async def test_answer_that_ends_within_its_reasoning_is_truncated(content, expected):
    end = {"done": True, "done_reason": "stop", "prompt_eval_count": 9, "eval_count": 5}
    replies = {"message": {"thinking": "Paris"}}, {"message": {"content": content}}, end
    response = encode_chunked_response("".join(f"{json.dumps(r)}\n" for r in replies).encode())
    response_format = build_format({"type": "integer"})
    recorder = await run_request("ollama", lambda _: response, response_format=response_format)
    if expected:
        chunk, usage = recorder.finish
        assert (chunk["choices"][0]["finish_reason"], usage["completion_tokens"]) == (expected, 5)
    else:
        assert recorder.failure[0] is StopReason.INVALID_OUTPUT


@pytest.mark.parametrize("has_grammar", [False, True])
async def test_format_without_a_grammar_is_withheld_and_has_no_pattern(has_grammar):
    def adapt_format(response_format):
        return adapter.adapt_request(build_request(response_format=response_format))[1]

    adapter = await inspect_template("Hi", grammar_fields=["response_format"] * has_grammar)
    for response_format in ({"type": "json_object"}, build_format({"maxLength": 9}, strict=True)):
        assert adapt_format(response_format).is_provisional() != has_grammar
    assert not adapt_format(build_format({"pattern": "^a$"})).is_provisional()
    if has_grammar:
        assert not adapt_format(build_format({"pattern": "^a$"}, strict=True)).is_provisional()
    else:
        with pytest.raises(EngineError, match="ignores `pattern`"):
            adapt_format(build_format({"pattern": "^a$"}, strict=True))


@pytest.mark.parametrize("tool_choice", ["auto", "required"])
async def test_template_that_renders_no_calls_supports_tools_only_with_a_grammar(tool_choice):
    fields = {"tools": [build_tool({})], "tool_choice": tool_choice}
    adapter = await inspect_template("{{ tools }}", supports_tool_calls=False)
    assert adapter.adapt_request(build_request(**fields))[0]["tool_choice"] == tool_choice
    adapter = await inspect_template("{{ tools }}", grammar_fields=(), supports_tool_calls=False)
    with pytest.raises(EngineError, match="does not support `tools`"):
        adapter.adapt_request(build_request(**fields))


@pytest.mark.parametrize("tool_choice", ["auto", "required"])
async def test_strict_tool_after_a_prefill_is_withheld_and_needs_a_grammar_for_a_pattern(
    tool_choice,
):
    def adapt_tool(member):
        messages = [{"role": "user", "content": "Go"}, {"role": "assistant", "content": "<call>"}]
        tools = [build_tool({"properties": {"a": member}}, strict=True)]
        return adapt_request(
            "llama-server", messages=messages, tools=tools, tool_choice=tool_choice
        )[1]

    assert adapt_tool({"enum": ["p", "q"]}).is_provisional()
    if tool_choice == "required":
        assert adapt_tool({"pattern": "^a$"}).is_provisional()
    else:
        with pytest.raises(EngineError, match="ignores `pattern`"):
            adapt_tool({"pattern": "^a$"})


async def test_pattern_within_a_raw_array_argument_is_served_if_it_has_a_grammar():
    def adapt_tool(adapter, member):
        schema = {"properties": {"a": member, "b": {"type": "string"}}, "$defs": {"A": pattern}}
        return adapter.adapt_request(build_request(tools=[build_tool(schema, strict=True)]))[1]

    pattern = {"pattern": "^a$"}
    adapter = await inspect_template("{{ tools }}", grammar_fields=("tools", "items"))
    for member in ({"items": {"$ref": "#/$defs/A"}}, {"properties": {"c": pattern}}):
        assert adapt_tool(adapter, member).is_provisional()
    for member in (pattern, {"$ref": "#/$defs/A"}, {"anyOf": [pattern, {"type": "array"}]}):
        with pytest.raises(EngineError, match="ignores `pattern`"):
            adapt_tool(adapter, member)
    with pytest.raises(EngineError, match="ignores `pattern`"):
        adapt_tool(await inspect_template("{{ tools }}"), {"items": pattern})


@pytest.mark.parametrize("effort", ["none", "high"])
@pytest.mark.parametrize("key", ["reasoning_content", "content"])
async def test_first_output_shows_whether_a_model_without_a_tag_in_its_prompt_reasons(effort, key):
    adapter = await inspect_template("{% if is_replayed %}<seed:think>{% endif %}")
    _, decoder = adapter.adapt_request(build_request(reasoning_effort=effort))
    chunks = [{"choices": [{"delta": delta}]} for delta in ({"content": "\n"}, {key: "Hm"})]
    stream = "".join(f"data: {json.dumps(chunk)}\n\n" for chunk in chunks).encode()
    if (effort == "none") == (key == "content"):
        assert list(decoder.decode_chunks(stream)) == chunks
    else:
        with pytest.raises(EngineError, match="reasoning_effort"):
            next(decoder.decode_chunks(stream))
