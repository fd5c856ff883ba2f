"""What the agent concludes from the prompts that a chat template renders."""

import asyncio
import html
import json

import pytest
from msgspec.structs import replace

from hearthline.node.engines.adapters import create_adapter
from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.structured import syntaxes
from hearthline.node.engines.structured.parser import AnswerParser
from hearthline.node.engines.structured.template import inspect_template
from hearthline.protocol.engine_request import rebuild_request
from hearthline.protocol.messages import StopReason
from tests.support.api import build_chunk_fields
from tests.support.engine_calls import (
    STREAM_HEAD,
    TOOLS,
    build_request,
    create_engine_of_kind,
    create_llama_adapter,
    encode_response,
    encode_stream,
    serve_script,
    start_call,
)
from tests.support.exact_answers import STRING, Answer, assemble_answer, build_object, build_tool
from tests.support.grammars import Matcher, build_plan
from tests.support.node import build_engine_config

ARGUMENTS = '{"probe_argument": "probe_value"}'
GLM_CALL = (
    "<tool_call>probe_function\n<arg_key>probe_argument</arg_key>\n"
    "<arg_value>probe_value</arg_value>\n</tool_call>"
)


async def inspect(call_text="", header="", ending="", tokens=(), template_text="", has_names=False):
    """`ending` follows the generation prompt. A pair is for reasoning off and on."""

    async def render_prompt(request):
        turns = [json.dumps(request.get("tools"))]
        for message in request["messages"]:
            text = message["content"] or ""
            if "tool_calls" in message:
                text = call_text(message) if callable(call_text) else call_text
            prefix = header * (message["role"] == "assistant" and "tool_calls" not in message)
            turns.append(
                f"<{message['role']}>{message.get('name', '') * has_names}{prefix}{text}<end>"
            )
        is_enabled = request.get("chat_template_kwargs", {}).get("enable_thinking", True)
        return (
            "".join(turns)
            + "<assistant>"
            + (ending if isinstance(ending, str) else ending[is_enabled])
        )

    return await inspect_template(render_prompt, dict.fromkeys(tokens, 1), template_text)


@pytest.mark.parametrize(
    ("call_text", "expected"),
    [
        (
            f'<|python_tag|>{{"name": "probe_function", "parameters": {ARGUMENTS}}}',
            syntaxes.BARE_JSON,
        ),
        (f"[TOOL_CALLS]probe_function[CALL_ID]call00001[ARGS]{ARGUMENTS}", syntaxes.MISTRAL),
        (
            f'[TOOL_CALLS] [{{"name":"probe_function","arguments":{ARGUMENTS}}}]',
            syntaxes.MISTRAL_LIST,
        ),
        (f'<call>{{"name": "probe_function", "parameters": {ARGUMENTS}}}</call>', None),
        (f'<tool_call>{{"name": "probe_function", "arguments": {json.dumps(ARGUMENTS)}}}', None),
        (GLM_CALL, syntaxes.GLM),
        (GLM_CALL.replace("\n", ""), syntaxes.GLM),
        (GLM_CALL.replace("probe_value", '"probe_value"'), None),
        (f"<tool_calls>{GLM_CALL}</tool_calls>", None),
    ],
)
async def test_syntax_is_known_only_if_the_whole_start_of_a_call_matches(call_text, expected):
    profile = await inspect(call_text)
    assert (profile.call_syntax, profile.renders_tools) == (expected, True)


def build_renderer(start, template, separator, end, member="", encode_value=None):
    """`template` has the fields `name` and `arguments`, which is JSON without a `member`."""

    def render_call(function):
        arguments = function["arguments"]
        if member:
            values = json.loads(arguments).items()
            arguments = "".join(member.format(k, encode_value(v)) for k, v in values).rstrip(", ")
        return template.format(name=function["name"], arguments=arguments)

    def render_calls(message):
        calls = separator.join(render_call(call["function"]) for call in message["tool_calls"])
        reasoning = message.get("reasoning") and f"<|plan|>{message['reasoning']}<|act|>"
        return f"{reasoning or ''}{start}{calls}{end}"

    return render_calls


def encode_raw_value(value):
    return value if isinstance(value, str) else json.dumps(value)


def encode_typed_value(value):
    return f' raw="{isinstance(value, str)}">{encode_raw_value(value)}'


def encode_cdata(value):
    return f"<![CDATA[{value}]]>" if "<" in str(value) else encode_raw_value(value)


RENDERERS = {
    "fenced": build_renderer(
        "<|calls|>", "<|call|>{name}\n```\n{arguments}\n```", "\n", "<|done|>"
    ),
    "list": build_renderer("[", '{{"tool": "{name}", "input": {arguments}}}', ", ", "]"),
    "name as key": build_renderer("<tools>[", '{{"{name}": {arguments}}}', ", ", "]</tools>"),
    "repeated name": build_renderer("", '<|to|>{name}{{"f":"{name}","a":{arguments}}}', "", ""),
    "python": build_renderer("<calls>", "{name}({arguments})", "\n", "</calls>", "{}={}, ", repr),
    "tags": build_renderer(
        "", "<f={name}>\n{arguments}</f>", "\n", "", "<p={}>{}</p>\n", encode_raw_value
    ),
    "CDATA": build_renderer("", "<f={name}>{arguments}</f>", "", "", "<p={}>{}</p>", encode_cdata),
    "typed tags": build_renderer(
        "<fs>", '<f n="{name}">{arguments}</f>', "", "</fs>", '<p n="{}"{}</p>', encode_typed_value
    ),
}


@pytest.mark.parametrize("name", RENDERERS)
async def test_derived_syntax_allows_and_reads_the_calls_that_its_template_renders(name):
    profile = await inspect(RENDERERS[name])
    parameters = build_object(text=STRING, count={"type": "integer"}, items={"type": "array"})
    tools = [build_tool(one, parameters, strict=True) for one in ("get", "get_all")]
    plan = build_plan(profile.call_syntax, profile.reasoning_tags, tools=tools)
    arguments = {"text": " 1\n<", "count": 10**30, "items": [{"a": None}]}
    calls = [("get_all", arguments), ("get", arguments | {"text": "12"})]
    functions = [{"name": one, "arguments": json.dumps(value)} for one, value in calls]
    text = RENDERERS[name]({"reasoning": "r", "tool_calls": [{"function": f} for f in functions]})
    matcher = Matcher(plan)
    assert matcher.allows_text(text) and not matcher.allows_text(text.replace("0" * 30, ".5"))
    parser = AnswerParser(plan, matcher.compiled.argument_types, "reasoning")
    assert assemble_answer([parser.parse_text(text, is_last=True)]) == Answer("", calls, "r")


async def test_template_that_escapes_its_values_has_no_syntax():
    def encode_value(value):
        return html.escape(encode_raw_value(value), quote=False)

    renderer = build_renderer("", "<f={name}>{arguments}</f>", "", "", "<p={}>{}</p>", encode_value)
    assert (await inspect(renderer)).call_syntax is None


@pytest.mark.parametrize("effort", [None, "none", "high"])
async def test_tools_need_reasoning_off_if_its_tags_are_unknown(effort):
    adapter = create_llama_adapter()
    adapter._profile = await inspect(RENDERERS["list"])
    changes = {"reasoning_tags": None, "has_reasoning_switch": True, "reasons_by_default": True}
    adapter._profile = replace(adapter._profile, **changes)
    request = rebuild_request(build_request(tools=TOOLS, reasoning_effort=effort), ())
    # The engine is unreachable.
    with pytest.raises(OSError if effort == "none" else EngineError):
        await adapter.prepare_call(request)


async def test_vllm_gets_the_reasoning_effort_of_gpt_oss():
    """Its `/tokenize` always writes the default effort. Here a token is a character."""

    async def respond(body, writer):
        request = json.loads(body)
        text = request.get("prompt", "Reasoning: medium. Reasoning: medium?")
        reply = {"tokens": list(text.encode()), "prompt": ""}
        writer.write(encode_response(200, json.dumps(reply).encode()))

    async with serve_script(respond) as url:
        adapter = create_engine_of_kind("vllm", url).health.adapter
        adapter._profile = await inspect(header="<|channel|>final<|message|>")
        fields = {"reasoning_effort": "high", "response_format": {"type": "json_object"}}
        call = await adapter.prepare_call(rebuild_request(build_request(**fields), ()))
    assert bytes(call.body["prompt"]) == b"Reasoning: high. Reasoning: medium?"


async def test_template_that_has_a_header_is_recognized():
    assert (await inspect()).framing == syntaxes.Framing(end_markers=("<end>",))
    assert (await inspect(header="<|final|>")).framing.text_headers == ("<|final|>",)
    assert (await inspect(ending=("", "<|thought|>"))).framing is None
    assert (await inspect(tokens=["<|tool_call_start|>"])).call_syntax == syntaxes.LFM


@pytest.mark.parametrize(
    ("settings", "can_reason", "always_reasons"),
    [
        ({}, False, False),
        ({"ending": "<think>\n"}, True, True),
        ({"ending": "<think></think>\n"}, False, False),
        ({"ending": ("<think></think>", "")}, True, False),
        ({"tokens": ["[THINK]"]}, True, False),
        ({"template_text": "content.split('<think>')"}, True, False),
    ],
)
async def test_reasoning_is_recognized(settings, can_reason, always_reasons):
    profile = await inspect(**settings)
    assert (profile.can_reason(), profile.always_reasons) == (can_reason, always_reasons)
    assert profile.framing


def adapt_request(profile, **fields):
    adapter = create_llama_adapter()
    adapter._profile = profile
    return adapter.adapt_request(rebuild_request(build_request(**fields), ()))


async def test_template_that_renders_names_gets_them_unchanged():
    message = {"role": "user", "name": "Ann", "content": "Hi"}
    body, _ = adapt_request(await inspect(has_names=True), messages=[dict(message)])
    assert body["messages"] == [message]


@pytest.mark.parametrize(
    ("ending", "served_effort", "refused_effort"),
    [("", "none", "high"), ("<think>", "high", "none"), ("<think></think>\n", "none", "high")],
)
async def test_reasoning_effort_that_the_template_cannot_apply_is_refused(
    ending, served_effort, refused_effort
):
    async def respond(body, writer):
        request = json.loads(body or "{}")
        if request.get("stream"):
            key = "reasoning_content" if ending == "<think>" else "content"
            writer.write(encode_stream(build_chunk_fields({key: "a"}, "stop")))
            return
        reply = {"total_slots": 1, "default_generation_settings": {"n_ctx": 9}}
        reply |= {"chat_template": ending, "prompt": f"Hi{ending}", "data": [{"id": "test-model"}]}
        writer.write(encode_response(200, json.dumps(reply).encode()))

    async with serve_script(respond) as url:
        engine = create_engine_of_kind("llama-server", url)
        await engine.health.adapter.fetch_limits()
        served, refused = (
            start_call(engine, json.dumps(build_request(reasoning_effort=effort)).encode())
            for effort in (served_effort, refused_effort)
        )
        await asyncio.gather(served.closed.wait(), refused.closed.wait())
    assert served.finish and not refused.output
    assert refused.failure[0] is StopReason.INVALID_REQUEST
    assert "reasoning_effort" in refused.failure[1]


@pytest.mark.parametrize("effort", ["none", "high"])
@pytest.mark.parametrize("hint", [{"tokens": ["<think>"]}, {"template_text": "split('<think>')"}])
@pytest.mark.parametrize("key", ["content", "reasoning_content"])
async def test_first_output_shows_whether_a_model_without_a_switch_reasons(hint, effort, key):
    _, decoder = adapt_request(await inspect(**hint), reasoning_effort=effort)
    stream = encode_stream(build_chunk_fields({"content": "\n"}), build_chunk_fields({key: "a"}))
    chunks = decoder.decode_chunks(stream.removeprefix(STREAM_HEAD))
    if (effort == "none") == (key == "content"):
        assert len(list(chunks)) == 3
    else:
        with pytest.raises(EngineError, match="regardless"):
            next(chunks)


@pytest.mark.parametrize(
    ("condition", "is_enabled"),
    [
        ("enable_thinking is defined and enable_thinking", False),
        ("enable_thinking | default(false)", False),
        ("enable_thinking | default(true)", None),
        ("enable_thinking is not defined or enable_thinking", None),
        ("enable_thinking.malformed(", None),
    ],
)
async def test_llama_server_gets_the_templates_default_of_reasoning(condition, is_enabled):
    """Without a switch in the request, it turns reasoning on, and vLLM does not."""
    reply = {"total_slots": 1, "default_generation_settings": {"n_ctx": 9}, "prompt": "Hi"}
    reply["chat_template"] = f"Hi{{% if {condition} %}}<think>{{% endif %}}"
    reply["data"] = [{"id": "test-model"}]

    async def respond(body, writer):
        writer.write(encode_response(200, json.dumps(reply).encode()))

    async with serve_script(respond) as url:
        adapter = create_engine_of_kind("llama-server", url).health.adapter
        await adapter.fetch_limits()
    for fields, expected in (({}, is_enabled), ({"reasoning_effort": "high"}, True)):
        body, _ = adapter.adapt_request(rebuild_request(build_request(**fields), ()))
        assert body.get("chat_template_kwargs", {}).get("enable_thinking") is expected


async def test_call_that_the_template_would_drop_becomes_text():
    call = {"id": "c", "type": "function", "function": {"name": "f", "arguments": '{"a": 1}'}}
    messages = [{"role": "assistant", "tool_calls": [call]}, {"role": "tool", "content": "5"}]
    body, _ = adapt_request(await inspect(), messages=messages)
    expected = '<tool_call>\n{"name": "f", "arguments": {"a": 1}}\n</tool_call>'
    assert body["messages"][0] == {"role": "assistant", "content": expected}


async def test_template_gets_the_schema_and_the_engines_compiler_does_not():
    function = {"name": "f", "description": "A", "parameters": {"pattern": "." * 20}}
    tools = [{"type": "function", "function": function}]
    body, _ = adapt_request(await inspect(), tools=tools, tool_choice="none")
    assert body["chat_template_kwargs"]["tools"] == tools
    assert "pattern" not in json.dumps(body["tools"])


async def test_special_tokens_of_mistrals_own_tokenizer_are_found():
    """The replies are those of vLLM 0.33 with `--tokenizer-mode mistral`."""
    names = [f"<SPECIAL_{index}>" for index in range(64)]
    names[:4], names[9] = ["<unk>", "<s>", "</s>", "[INST]"], "[TOOL_CALLS]"

    async def respond(body, writer):
        reply = {"tokens": [1091, 9197, 8568, 74483, 1083, 1093], "prompt": "".join(names)}
        writer.write(encode_response(200, json.dumps(reply).encode()))

    async with serve_script(respond) as url:
        adapter = create_engine_of_kind("vllm", url).health.adapter
        assert await adapter._fetch_marker_ids(["[TOOL_CALLS]", "[ARGS]"]) == {"[TOOL_CALLS]": 9}


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, "8192"),
        ({"max_position_embeddings": 32768}, "16384"),
        ({"max_position_embeddings": None, "text_config": {"max_position_embeddings": 99}}, "99"),
        ({"rope_scaling": {"factor": 4}}, "16384"),
    ],
)
def test_vllm_starts_with_a_context_and_a_tokenizer_that_fit_the_model(
    tmp_path, settings, expected
):
    (tmp_path / "config.json").write_text(json.dumps({"max_position_embeddings": 8192} | settings))
    config = build_engine_config(kind="vllm", model_path=tmp_path, pid_path=None, context_tokens=0)
    arguments = create_adapter(config).build_command().arguments
    assert arguments[arguments.index("--max-model-len") + 1] == expected
    assert "--tokenizer-mode" not in arguments
    for name in ("tokenizer.json", "tokenizer.model.v3"):
        (tmp_path / name).touch()
    assert create_adapter(config).build_command().arguments[-2:] == ["--tokenizer-mode", "hf"]
