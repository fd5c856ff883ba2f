"""What the agent concludes from the prompts that a chat template renders."""

import json

import pytest

from hearthline.node.engines.adapters import create_adapter
from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.structured import syntaxes
from hearthline.node.engines.structured.template import inspect_template
from hearthline.protocol.engine_request import rebuild_request
from tests.support.api import build_chunk_fields
from tests.support.engine_calls import (
    STREAM_HEAD,
    build_request,
    create_engine_of_kind,
    create_llama_adapter,
    encode_response,
    encode_stream,
    serve_script,
)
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
            text = call_text if "tool_calls" in message else message["content"]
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
        ("[probe_function(probe_argument='probe_value')]", None),
    ],
)
async def test_syntax_is_known_only_if_the_whole_start_of_a_call_matches(call_text, expected):
    profile = await inspect(call_text)
    assert (profile.call_syntax, profile.renders_tools, profile.renders_calls) == (
        expected,
        True,
        True,
    )


async def test_template_that_drops_calls_or_has_a_header_is_recognized():
    assert not (await inspect()).renders_calls
    assert (await inspect()).has_plain_answers
    assert not (await inspect(header="<|channel|>final")).has_plain_answers
    assert not (await inspect(ending=("", "<|thought|>"))).has_plain_answers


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
    assert profile.has_plain_answers


def adapt_request(profile, **fields):
    adapter = create_llama_adapter()
    adapter._profile = profile
    return adapter.adapt_request(rebuild_request(build_request(**fields), ()))


async def test_template_that_renders_names_gets_them_unchanged():
    message = {"role": "user", "name": "Ann", "content": "Hi"}
    body, _ = adapt_request(await inspect(has_names=True), messages=[dict(message)])
    assert body["messages"] == [message]


async def test_reasoning_that_cannot_be_turned_off_is_refused():
    with pytest.raises(EngineError, match="reasoning_effort"):
        adapt_request(await inspect(ending="<think>"), reasoning_effort="none")


@pytest.mark.parametrize("effort", ["none", "high"])
@pytest.mark.parametrize("key", ["content", "reasoning_content"])
async def test_first_output_shows_whether_a_model_without_a_switch_reasons(effort, key):
    _, decoder = adapt_request(await inspect(tokens=["<think>"]), reasoning_effort=effort)
    stream = encode_stream(build_chunk_fields({"content": "\n"}), build_chunk_fields({key: "a"}))
    chunks = decoder.decode_chunks(stream.removeprefix(STREAM_HEAD))
    if (effort == "none") == (key == "content"):
        assert len(list(chunks)) == 3
    else:
        with pytest.raises(EngineError, match="regardless"):
            next(chunks)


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
        assert await adapter._fetch_marker_ids() == {"[TOOL_CALLS]": 9}


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, "8192"),
        ({"max_position_embeddings": 32768}, "16384"),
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
