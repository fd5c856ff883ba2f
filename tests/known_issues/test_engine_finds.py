"""The agent's part of bugs that were found on real engines."""

import pytest

from hearthline.node.chunks import EngineError
from tests.node.test_call_arguments import decode_raw_calls
from tests.node.test_llama_forced_calls import CALL, TEXT, run_forced_request
from tests.node.test_llama_templates import inspect_template
from tests.node.test_long_integers import rewrite_argument, rewrite_format
from tests.node.test_ollama_images import adapt_image, create_vision_adapter, encode_image
from tests.node.test_ollama_reasoning import (
    CONVERSATION,
    PATTERN_FORMAT,
    generate_without_reasoning,
)
from tests.node.test_ollama_tools import fetch_answer
from tests.node.test_schema_alternatives import find_refusal
from tests.node.test_structured_output import build_tool
from tests.support.engine_calls import adapt_request, build_request, read_recording
from tests.support.scripted_ollama import build_line, serve_ollama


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K328: the model never sees `name`")
def test_name_of_a_user_reaches_ollama():
    body, _ = adapt_request("ollama", messages=[{"role": "user", "name": "Ann", "content": "Hi"}])
    assert "Ann" in str(body)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K339: nothing decodes it")
async def test_image_with_an_intact_container_and_corrupt_data_is_refused():
    image = encode_image("GIF", "P")
    with pytest.raises(EngineError):
        adapt_image(await create_vision_adapter(), image[:-40] + b"\xff" * 38 + image[-2:])


@pytest.mark.xfail(strict=True, raises=EngineError, reason="K340: Ollama has no escape for it")
async def test_text_with_an_image_marker_is_served():
    adapter = await create_vision_adapter()
    assert adapter.adapt_request(build_request("What does [img-0] mean?"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K357: the template renders it")
def test_pattern_of_a_tool_does_not_lengthen_the_prompt():
    tools = [build_tool({"properties": {"a": {"pattern": "." * 20}}}, strict=True)]
    assert len(str(adapt_request("llama-server", tools=tools)[0]["tools"])) < 2 * len(str(tools))


@pytest.mark.xfail(strict=True, raises=EngineError, reason="K360: only the prompt's tags count")
async def test_model_that_reasons_without_a_tag_in_its_prompt_takes_an_effort():
    adapter = await inspect_template("{% if is_replayed %}<seed:think>{% endif %}")
    assert adapter.adapt_request(build_request(reasoning_effort="high"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K368: no `pattern` is run")
def test_patterns_that_differ_only_in_order_are_told_apart():
    schema = {"oneOf": [{"pattern": "^[0-9][a-z]$"}, {"pattern": "^[a-z][0-9]$"}]}
    assert find_refusal(schema, '"1a"', strict=True) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K384: Ollama applies no grammar")
async def test_conversation_without_reasoning_gets_the_grammar():
    async with serve_ollama(generate_without_reasoning, "qwen3.5") as run_request:
        recorder = await run_request(
            messages=CONVERSATION, response_format=PATTERN_FORMAT, reasoning_effort="none"
        )
    assert recorder.finish


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K398: a prefill's text is continued")
async def test_forced_call_follows_a_prefill():
    messages = [{"role": "user", "content": "Go"}, {"role": "assistant", "content": "Sure."}]
    recorder, _ = await run_forced_request([TEXT] * 500, [CALL], messages=messages)
    assert recorder.finish[0]["choices"][0]["finish_reason"] == "tool_calls"


def decode_raw_call():
    """The model wrote an XML-style call with the argument `"    return x"`."""
    _, decoder = adapt_request("llama-server", logprobs=True, tools=[build_tool({})])
    *chunks, last, _ = decoder.decode_chunks(read_recording("llama_raw_call.sse"))
    return [chunk["choices"][0] for chunk in chunks], last["usage"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K416: the engine drops one space")
def test_raw_argument_keeps_its_indentation():
    calls = [
        call for choice in decode_raw_call()[0] for call in choice["delta"].get("tool_calls", ())
    ]
    assert "    return x" in "".join(call["function"]["arguments"] for call in calls)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K418: the engine sends no chunk")
def test_logprobs_have_the_tokens_of_a_calls_syntax():
    choices, usage = decode_raw_call()
    entry_count = sum(len(choice.get("logprobs", {}).get("content", ())) for choice in choices)
    assert entry_count >= usage["completion_tokens"] - 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K415: only the prompt is searched")
def test_computed_integer_can_have_more_than_16_digits():
    assert "maximum" in rewrite_format({"type": "integer"}, "What is 2 to the power of 60?")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K415: tools get no 64-bit bounds")
def test_call_can_copy_an_integer_of_more_than_16_digits():
    assert "maximum" in rewrite_argument({"type": "integer"})


@pytest.mark.xfail(strict=True, raises=EngineError, reason="K416: digits stay a string")
async def test_raw_argument_is_a_number_if_the_string_is_invalid():
    schema = {"anyOf": [{"type": "integer"}, {"enum": ["auto"]}]}
    assert await decode_raw_calls(schema, '{"a":"5"}') == ['{"a":5}']


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K396: `logprobs` lacks the bytes")
async def test_text_after_a_character_of_several_tokens_is_restored():
    content, _ = await fetch_answer([build_line("<tool_call> \ufffd\ufffd ok", content="")])
    assert content.endswith(" ok")
