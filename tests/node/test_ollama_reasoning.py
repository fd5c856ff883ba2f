"""`response_format` on an Ollama that applies its grammar only after some reasoning."""

import pytest

from hearthline.protocol.messages import StopReason
from tests.support.ollama import CONVERSATION, PATTERN_FORMAT, generate_without_reasoning
from tests.support.schemas import build_format
from tests.support.scripted_ollama import build_end, build_line, join_content, serve_ollama


def generate_with_reasoning(request):
    if "format" not in request:
        return [build_end(100, 1)]
    reasoning = [build_line("Hm", content="", thinking="Hm")] * 3
    answer = map(build_line, ['"', "PA", "ris", '"'])
    return [build_line("<think>", content=""), *reasoning, *answer, build_end(106, 5)]


async def test_single_turn_without_reasoning_gets_the_grammar():
    messages = [{"role": "system", "content": "Rules"}, {"role": "user", "content": "Text"}]

    def generate_lines(request):
        assert (request["system"], request["prompt"], request["think"]) == ("Rules", "Text", False)
        return [{"response": '"PAris"'}, build_end()]

    async with serve_ollama(generate_lines, "qwen3.5") as run_request:
        recorder = await run_request(
            messages=messages, response_format=PATTERN_FORMAT, reasoning_effort="none"
        )
    assert (join_content(recorder), recorder.is_provisional) == ('"PAris"', False)


async def test_single_turn_whose_model_skips_reasoning_starts_again_with_the_grammar():
    async with serve_ollama(generate_without_reasoning) as run_request:
        recorder = await run_request(response_format=PATTERN_FORMAT)
    assert (join_content(recorder), recorder.is_provisional) == ('"PAris"', False)


@pytest.mark.parametrize("parser", [None, "gemma4"])
async def test_conversation_that_has_the_grammar_is_streamed(parser):
    async with serve_ollama(lambda _: [build_line('"PAris"'), build_end()], parser) as run_request:
        recorder = await run_request(
            messages=CONVERSATION, response_format=PATTERN_FORMAT, reasoning_effort="none"
        )
    assert (join_content(recorder), recorder.is_provisional) == ('"PAris"', False)


@pytest.mark.parametrize("fields", [{}, {"reasoning_effort": "none"}])
async def test_pattern_is_not_trusted_without_a_grammar(fields):
    async with serve_ollama(generate_without_reasoning, "qwen3.5") as run_request:
        recorder = await run_request(
            messages=CONVERSATION, response_format=PATTERN_FORMAT, **fields
        )
    assert recorder.failure[0] is StopReason.INVALID_OUTPUT


@pytest.mark.parametrize(
    "response_format", [{"type": "json_object"}, build_format({"type": "object"}, strict=False)]
)
@pytest.mark.parametrize("text", ["{}", "Paris"])
async def test_answer_without_a_grammar_is_withheld_and_checked(response_format, text):
    lines = [build_line("</think>", content=""), build_line(text), build_end()]
    async with serve_ollama(lambda _: lines, "qwen3.5") as run_request:
        recorder = await run_request(
            messages=CONVERSATION, response_format=response_format, logprobs=True, stop="@"
        )
    assert recorder.is_provisional
    assert bool(recorder.finish) == (text == "{}")


@pytest.mark.parametrize(
    ("max_tokens", "text", "finish_reason"), [(6, '"PA', "length"), (8, '"PAris"', "stop")]
)
async def test_reasoning_counts_as_completion_and_against_the_limit(
    max_tokens, text, finish_reason
):
    async with serve_ollama(generate_with_reasoning, "qwen3.5") as run_request:
        recorder = await run_request(response_format=PATTERN_FORMAT, max_tokens=max_tokens)
    chunk, usage = recorder.finish
    assert (join_content(recorder), chunk["choices"][0]["finish_reason"]) == (text, finish_reason)
    assert (usage["prompt_tokens"], usage["completion_tokens"]) == (100, max_tokens)
    assert not recorder.is_provisional


async def test_context_overflow_in_the_prompt_probe_is_reported():
    lines = [{"error": "the input length exceeds the context length"}]
    async with serve_ollama(lambda _: lines, "qwen3.5") as run_request:
        recorder = await run_request(response_format=PATTERN_FORMAT)
    assert recorder.failure[0] is StopReason.CONTEXT_OVERFLOW


async def test_stop_sequence_matches_only_in_the_content():
    def generate_lines(request):
        if "stop" in request["options"] or request["options"].get("num_predict") == 1:
            return [build_end(100, 1)]
        reasoning = build_line("A.\nB", content="", thinking="A.\nB")
        answer = build_line("Yes."), build_line("\n", content=""), build_line("B", content="\nB")
        return [reasoning, *answer, build_line("C"), build_end(100, 6)]

    async with serve_ollama(generate_lines, "qwen3.5") as run_request:
        recorder = await run_request(stop=".\nB")
    chunk, usage = recorder.finish
    assert (join_content(recorder), chunk["choices"][0]["finish_reason"]) == ("Yes", "stop")
    assert (usage["prompt_tokens"], usage["completion_tokens"]) == (100, 4)


async def test_effort_none_is_refused_if_the_model_reasons_anyway():
    lines = [build_line("Hm", content="", thinking="Hm"), build_end()]
    async with serve_ollama(lambda _: lines, "qwen3-vl-thinking") as run_request:
        recorder = await run_request(reasoning_effort="none")
    assert (recorder.finish, recorder.output) == (None, [])
    assert recorder.failure[0] is StopReason.INVALID_REQUEST


async def test_homes_own_reasoning_setting_refuses_no_request():
    lines = [build_line("Hm", content="", thinking="Hm"), build_line("Yes"), build_end()]
    settings = {"extra_request_fields": {"think": False}}
    async with serve_ollama(lambda _: lines, "qwen3-vl-thinking", **settings) as run_request:
        recorder = await run_request()
    assert recorder.failure is None
    assert join_content(recorder) == "Yes"


async def test_logprobs_omit_the_first_generations_discarded_token():
    lines = [build_line("Hm", content="", thinking="Hm"), build_line("The", content="")]
    async with serve_ollama(lambda _: [*lines, build_line('"PAris"'), build_end()]) as run_request:
        recorder = await run_request(response_format=PATTERN_FORMAT, logprobs=True)
    logprobs = [chunk["choices"][0].get("logprobs") or {} for chunk in recorder.output]
    tokens = [entry["token"] for part in logprobs for entry in part.get("content", ())]
    assert tokens == ["Hm", '"PAris"']
