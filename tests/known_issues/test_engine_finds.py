"""The agent's part of bugs that were found on real engines."""

import json

import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.llama.forced_calls import find_call_marker
from hearthline.protocol.events import Chunk, ChunkSanitizer
from tests.support.engine_calls import adapt_request, build_request, read_recording
from tests.support.llama import adapt_json_mode, build_step, decode_argument, decode_steps
from tests.support.ollama import (
    CONVERSATION,
    PATTERN_FORMAT,
    adapt_image,
    create_vision_adapter,
    encode_image,
    fetch_answer,
    generate_without_reasoning,
)
from tests.support.schemas import (
    allows_string,
    build_tool,
    find_refusal,
    is_integer_served,
    rewrite_format,
)
from tests.support.scripted_ollama import build_end, build_line, join_content, serve_ollama


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K299: llama-server omits some entries",
)
def test_logprobs_have_an_entry_for_each_token():
    _, decoder = adapt_request("llama-server", logprobs=True)
    *chunks, last, _ = decoder.decode_chunks(read_recording("llama_multibyte_logprobs.sse"))
    entries = [chunk["choices"][0].get("logprobs") for chunk in chunks]
    entry_count = sum(len(logprobs["content"]) for logprobs in entries if logprobs)
    assert entry_count == last["usage"]["completion_tokens"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K339: nothing decodes it")
async def test_image_with_an_intact_container_and_corrupt_data_is_refused():
    image = encode_image("GIF", "P")
    with pytest.raises(EngineError):
        adapt_image(await create_vision_adapter(), image[:-40] + b"\xff" * 38 + image[-2:])


@pytest.mark.xfail(strict=True, raises=EngineError, reason="K340: Ollama has no escape for it")
async def test_text_with_an_image_marker_is_served():
    adapter = await create_vision_adapter()
    assert adapter.adapt_request(build_request("What does [img-0] mean?"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K384: Ollama applies no grammar")
async def test_conversation_without_reasoning_gets_the_grammar():
    async with serve_ollama(generate_without_reasoning, "qwen3.5") as run_request:
        recorder = await run_request(
            messages=CONVERSATION, response_format=PATTERN_FORMAT, reasoning_effort="none"
        )
    assert recorder.finish


def decode_raw_call():
    """The model wrote an XML-style call with the argument `"    return x"`."""
    _, decoder = adapt_request("llama-server", logprobs=True, tools=[build_tool({})])
    *chunks, last, _ = decoder.decode_chunks(read_recording("llama_raw_call.sse"))
    return [chunk["choices"][0] for chunk in chunks], last["usage"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K418: the engine sends no chunk")
def test_logprobs_have_the_tokens_of_a_calls_syntax():
    choices, usage = decode_raw_call()
    entry_count = sum(len(choice.get("logprobs", {}).get("content", ())) for choice in choices)
    assert entry_count >= usage["completion_tokens"] - 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K396: `logprobs` lacks the bytes")
async def test_text_after_a_character_of_several_tokens_is_restored():
    content, _ = await fetch_answer([build_line("<tool_call> \ufffd\ufffd ok", content="")])
    assert content.endswith(" ok")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K328: a model would copy a prefix")
def test_name_of_an_assistant_reaches_ollama():
    messages = [{"role": "assistant", "name": "Ann", "content": "Hi"}]
    assert "Ann" in str(adapt_request("ollama", messages=messages)[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K368: no `pattern` is run")
def test_patterns_that_differ_only_in_their_inner_order_are_told_apart():
    schema = {"oneOf": [{"pattern": "[0-9][a-z]"}, {"pattern": "[a-z][0-9]"}]}
    assert find_refusal(schema, '"1a"', strict=True) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K398: no prefill reaches a header")
def test_call_that_starts_in_the_header_has_a_marker():
    assert find_call_marker("assistant to=functions.f<|message|>{}", "assistant<|message|>Yes")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K415: the engine's bounds have 64 bits"
)
def test_integer_can_have_more_than_64_bits():
    assert rewrite_format({"type": "integer"}, str(2**70))["maximum"] >= 2**70


@pytest.mark.xfail(strict=True, raises=EngineError, reason="K416: the engine never sends the token")
async def test_raw_argument_keeps_an_indentation_that_is_a_token_of_its_own():
    """Token 8 was the tab. A fix needs more data from the engine, and these steps must gain it."""
    assert await decode_argument((7, "\n", '"a":"'), (9, "x", "x")) == "\tx"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K452: the engine never sends the token"
)
async def test_last_tokens_that_begin_the_marker_are_delivered():
    choices = await decode_steps([build_step(1, " <", " ")], last_token_count=2)
    assert choices[-1]["delta"].get("content") == "<tool"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K357: the template renders it")
def test_pattern_does_not_lengthen_a_prompt_whose_tools_cannot_be_replaced():
    tools = [build_tool({"properties": {"a": {"pattern": "." * 20}}}, strict=True)]
    assert len(str(adapt_request("llama-server", tools=tools)[0]["tools"])) < 2 * len(str(tools))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K416: a draft's token has no entry")
async def test_raw_argument_keeps_a_space_that_is_in_a_drafted_token():
    assert await decode_argument((7, "\n", '"a":"'), (8, "", "return"), draft_n=4) == " return"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K460: only `.Content` is rendered")
async def test_earlier_call_reaches_a_template_without_tool_calls():
    def generate_lines(request):
        return [build_line(str([each.get("content") for each in request["messages"]])), build_end()]

    call = {"id": "c", "type": "function", "function": {"name": "get_time", "arguments": "{}"}}
    messages = [{"role": "assistant", "tool_calls": [call]}, {"role": "tool", "content": "5"}]
    template = "{{ range .Messages }}{{ .Role }}{{ .Content }}{{ end }}"
    async with serve_ollama(generate_lines, template=template) as run_request:
        assert "get_time" in join_content(await run_request(messages=messages))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K226: it equals a repeated name")
def test_calls_of_one_function_without_index_and_id_stay_separate():
    calls = [{"function": {"name": "get_time", "arguments": ""}}] * 2
    raw = json.dumps({"choices": [{"delta": {"tool_calls": calls}}]}).encode()
    chunk = json.loads(ChunkSanitizer().sanitize_chunk(Chunk(raw), is_last=False).json)
    assert [call["index"] for call in chunk["choices"][0]["delta"]["tool_calls"]] == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K523: the grammar allows 9 digits")
def test_time_can_have_picoseconds():
    assert allows_string("03:04:05.123456789012Z", True, format="time")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K529: the engine allows 16 digits")
def test_truncated_fraction_is_detected():
    assert not is_integer_served("Copy 0.30000000000000004", "0.3000000000000000", type="number")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K537: the class is ASCII")
def test_word_class_of_an_enforced_schema_allows_unicode_letters():
    assert allows_string("José", True, pattern=r"^\w+$")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K540: the engine excludes prefixes")
def test_additional_key_can_be_a_prefix_of_a_declared_name():
    schema = rewrite_format({"properties": {"username": {}}, "additionalProperties": True})
    assert "anyOf" in schema or "user" in schema["properties"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K532: Ollama omits the tags' tokens")
async def test_usage_at_a_stop_sequence_counts_the_reasoning_tags():
    lines = [build_line("Hm", content="", thinking="Hm"), build_line("a"), build_line("@")]
    async with serve_ollama(lambda _: [*lines, build_end(10, 5)]) as run_request:
        recorder = await run_request(stop="@")
    assert recorder.finish[1]["completion_tokens"] == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K530: the engine needs plain names")
def test_object_stays_open_beside_a_name_outside_ascii():
    schema = rewrite_format({"properties": {"größe": {}}, "additionalProperties": True})
    assert schema["additionalProperties"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K529: it gets the engine's numbers")
async def test_json_mode_of_a_reasoning_model_allows_every_number():
    body, _ = await adapt_json_mode("<think>")
    assert "grammar" in body


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K551: RFC 3339 has no fraction")
def test_duration_can_have_a_fraction():
    assert allows_string("PT1.5S", True, format="duration")
