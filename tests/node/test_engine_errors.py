"""An engine's error gets its true cause, whatever the request says."""

import asyncio
import json

import pytest

from hearthline.node.engines.adapters import create_adapter
from hearthline.protocol.messages import StopReason
from tests.support.api import build_chunk_fields
from tests.support.engine_calls import (
    STREAM_HEAD,
    TOOLS,
    build_request,
    create_engine_of_kind,
    encode_chunked_response,
    encode_response,
    encode_stream,
    read_recording,
    run_request,
    serve_script,
    start_call,
)
from tests.support.node import build_engine_config

OLLAMA_PROBE_END = b'{"done": true, "done_reason": "length", "prompt_eval_count": 37}\n'


@pytest.mark.parametrize("status", [400, 500])
@pytest.mark.parametrize(
    "query", [b"largest context window", b"CUDA out of memory", b"EngineCore encountered an issue"]
)
async def test_quoted_text_does_not_decide_the_cause(status, query):
    body = read_recording("llama_quoted_arguments.json").replace(b"QUERY", query)
    assert query in body
    recorder = await run_request("llama-server", lambda _: encode_response(status, body))
    assert recorder.failure[0] is StopReason.INVALID_REQUEST


@pytest.mark.parametrize(
    ("kind", "name"),
    [("llama-server", "llama_context_overflow.json"), ("ollama", "ollama_context_overflow.json")],
)
async def test_context_overflow_is_recognized(kind, name):
    recorder = await run_request(kind, lambda _: encode_response(400, read_recording(name)))
    assert recorder.failure[0] is StopReason.CONTEXT_OVERFLOW


async def test_death_of_ollamas_runner_is_no_refusal():
    response = encode_chunked_response(read_recording("ollama_runner_death.jsonl"))
    recorder = await run_request("ollama", lambda _: response)
    assert recorder.failure[0] is StopReason.ENGINE_CRASHED


async def test_ollamas_limit_on_repeated_tokens_truncates_the_answer():
    """Routers bill a finished attempt, and blame no home for it."""
    lines, requests = read_recording("ollama_repeated_token.jsonl"), []

    def build_response(request):
        requests.append(request)
        return encode_chunked_response(OLLAMA_PROBE_END if len(requests) > 1 else lines)

    recorder = await run_request("ollama", build_response, max_completion_tokens=500)
    assert recorder.failure is None
    chunk, usage = recorder.finish
    assert chunk["choices"][0]["finish_reason"] == "length"
    assert usage == {"prompt_tokens": 37, "completion_tokens": len(lines.splitlines())}
    assert [request["options"]["num_predict"] for request in requests] == [500, 1]
    assert requests[0]["messages"] == requests[1]["messages"]


async def test_ollamas_broken_response_is_no_truncated_answer():
    response = encode_chunked_response(read_recording("ollama_repeated_token.jsonl"))
    recorder = await run_request("ollama", lambda _: response.removesuffix(b"0\r\n\r\n"))
    assert recorder.failure[0] is StopReason.ENGINE_FAILED


async def test_ollamas_limit_on_repeated_tokens_is_a_refusal_before_any_output():
    recorder = await run_request("ollama", lambda _: encode_chunked_response(b"{}\n"))
    reason, message = recorder.failure
    assert (reason, "repeats" in message) == (StopReason.INVALID_REQUEST, True)


async def test_answer_that_llama_server_cannot_parse_is_truncated():
    error = {"code": 500, "message": "Failed to parse input at pos 22: Paris,\ufffd"}
    usage = {"prompt_tokens": 33, "completion_tokens": 1}
    responses = [
        encode_stream({"choices": [{"delta": {"content": "Paris,"}}]}, {"error": error}),
        encode_stream({"choices": [{"finish_reason": "length"}], "usage": usage}),
    ]
    recorder = await run_request("llama-server", lambda _: responses.pop(0))
    assert recorder.failure is None
    assert (recorder.output, recorder.finish[1]) == (["Paris,"], usage)
    assert recorder.finish[0]["choices"][0]["finish_reason"] == "length"


async def test_refusal_in_an_sse_error_field_is_reported():
    response = STREAM_HEAD + b'error: {"code": 400, "message": "no grammar"}\n\ndata: [DONE]\n\n'
    recorder = await run_request("llama-server", lambda _: response)
    assert recorder.failure == (StopReason.INVALID_REQUEST, "no grammar")


@pytest.mark.parametrize(
    ("max_tokens", "free_tokens", "expected_limits", "is_served"),
    [
        (8924, 9000, [8924], True),
        (8924, 8000, [8924, None], True),
        (8924, 0, [8924, None], False),
        (8500, 8000, [8500], False),
    ],
)
async def test_default_limit_of_logprobs_causes_no_refusal(
    max_tokens, free_tokens, expected_limits, is_served
):
    limits = []

    def build_response(request):
        limits.append(request.get("max_tokens"))
        if request.get("max_tokens", 1) <= free_tokens:
            return encode_stream(build_chunk_fields({}, "stop"))
        return encode_response(400, b'{"message": "This model\'s maximum context length is 9"}')

    recorder = await run_request("vllm", build_response, logprobs=True, max_tokens=max_tokens)
    assert (limits, bool(recorder.finish), not recorder.failure) == (
        expected_limits,
        is_served,
        is_served,
    )


async def test_ollama_without_a_chat_template_is_withheld():
    async def fetch_limits(description):
        async def respond(body, writer):
            writer.write(encode_response(200, description if body else b'{"version": "0.24.0"}'))

        async with serve_script(respond) as url:
            return await create_adapter(build_engine_config(kind="ollama", url=url)).fetch_limits()

    description = read_recording("ollama_show_unknown_template.json")
    with pytest.raises(ValueError, match="no chat template"):
        await fetch_limits(description)
    assert await fetch_limits(description.replace(b"\\nTEMPLATE", b"\\nRENDERER a\\nTEMPLATE"))
    assert await fetch_limits(read_recording("ollama_show_known_template.json"))


@pytest.mark.parametrize("choice", ["auto", "required", "none"])
async def test_cancel_stops_a_request_with_tools_on_ollama(choice):
    """With `tools`, Ollama would buffer a call, and no output would show the prefill's end."""
    has_started, requests = asyncio.Event(), []

    async def handle_connection(reader, writer):
        requests.append(request := await reader.readuntil(b'"shift"'))
        if b'"raw":true' in request:
            writer.write(encode_response(200, b'{"done": true, "done_reason": "stop"}\n'))
        else:
            has_started.set()
            if b'"tools"' not in request:
                await asyncio.sleep(0.05)
                writer.write(STREAM_HEAD + b'{"message": {"content": "a"}}\n')
            await reader.read()
        writer.close()

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        body = json.dumps(build_request(tools=TOOLS, tool_choice=choice)).encode()
        recorder = start_call(create_engine_of_kind("ollama", url), body)
        if choice == "none":
            await has_started.wait()
            recorder.call.cancel()
        await asyncio.wait_for(recorder.closed.wait(), 20)
    if choice == "none":
        assert (recorder.output, recorder.failure) == ([], None)
    else:
        assert (recorder.failure[0], requests) == (StopReason.INVALID_REQUEST, [])
