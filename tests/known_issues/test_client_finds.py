"""Open bugs in the client, the API and the engine adapters. See `journal/bugs/`."""

import asyncio
import contextlib
import json
import logging
import os
import pwd
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from hearthline.journal.models import Model
from hearthline.journal.records import Mode
from hearthline.node.chunks import EngineError
from hearthline.node.config import EngineConfig
from hearthline.node.http import HttpPoller
from hearthline.node.kinds.llama_server import LlamaServerAdapter
from hearthline.node.kinds.ollama import OllamaAdapter
from hearthline.node.watchdog.managed_engine import _Child
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.events import ChunkSanitizer
from hearthline.router.api.parsing import build_engine_request
from hearthline.router.api.responses.endpoints import ResponsesEndpoints
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.interfaces import Submission
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES, build_chunk
from tests.support.simulator import create_cluster


def build_submission(runtime, **fields):
    request = {"model": MODEL, "messages": MESSAGES} | fields
    prompt = build_prompt("tenant", request, msgspec.json.encode(request))
    return Submission("tenant", MODEL, prompt, Mode.BACKGROUND, runtime.get_time())


def run_in_router(cluster, run_script):
    """Return the result of `run_script(router)`, run in the process of the first router."""

    async def wait_for_result():
        await cluster.wait_until_ready()
        server = next(iter(cluster.routers.values()))
        task = server.process.start_task(run_script(server.router))
        while not task.done():
            await asyncio.sleep(1)
        return task.result()

    return cluster.scheduler.run(wait_for_result())


def adapt_request(adapter_type=LlamaServerAdapter, **fields):
    """Return the engine's request body, or None if the adapter refuses `fields`."""
    limits = {"slots": 1, "context_tokens": 4096, "idle_watts": 0, "active_watts": 1}
    adapter = adapter_type(EngineConfig(model="m", url="http://127.0.0.1:1", **limits))
    try:
        return adapter.adapt_request({"model": "m", "messages": MESSAGES} | fields)[0]
    except EngineError:
        return None


def build_format(**properties):
    schema = {"type": "object", "properties": properties, "required": list(properties)}
    return {"type": "json_schema", "json_schema": {"name": "n", "strict": True, "schema": schema}}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K225: a 429 counts as a delivery")
def test_refused_fetch_does_not_erase_unstored_text(monkeypatch):
    monkeypatch.setattr("hearthline.router.api.endpoints.authenticate", lambda *_: "tenant")
    cluster = create_cluster()

    async def run_script(router):
        submission = replace(
            build_submission(router.runtime, fake_output_tokens=10), is_stored=False
        )
        request_id = (await router.service.submit(submission)).info.request_id
        await asyncio.sleep(5)
        request = Mock(path_parameter=request_id, query=b"")
        request.call.head.headers = {b"authorization": b"Bearer key"}
        request.connection.hold_outcome.side_effect = RequestError(Failure(429, "fleet_busy", ""))
        endpoints = ResponsesEndpoints(router.service, router.catalogue, router.runtime)
        with pytest.raises(RequestError):
            await endpoints._handle_retrieve(request)
        await asyncio.sleep(90)
        with contextlib.suppress(RequestError):
            return await router.service.fetch("tenant", request_id, 0)
        return None

    assert run_in_router(cluster, run_script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K226: two tool calls merge")
def test_call_with_empty_arguments_and_no_index_stays_separate():
    sanitizer, indexes = ChunkSanitizer(), []
    for name, arguments in (("get_time", ""), ("get_weather", '{"city":"Oslo"}')):
        call = {"type": "function", "function": {"name": name, "arguments": arguments}}
        chunk = sanitizer.sanitize_chunk(build_chunk({"tool_calls": [call]}), is_last=False)
        indexes.append(json.loads(chunk.json)["choices"][0]["delta"]["tool_calls"][0]["index"])
    assert indexes == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K228: a poll gets a stale answer")
async def test_answer_after_an_interim_reply_is_not_taken_for_the_next_polls():
    async def serve_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await reader.readuntil(b"\r\n\r\n")
            body = b"%d" % poll_index
            writer.write(b"HTTP/1.1 102 Processing\r\n\r\n")
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 0.5)
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n" + body)

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with contextlib.closing(HttpPoller(url)) as poller:
            for poll_index in range(2):
                with contextlib.suppress(OSError, ValueError):
                    assert await poller.fetch_body(5) == b"%d" % poll_index


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K250: a format disables the tools")
def test_llama_server_gets_no_response_format_beside_a_required_tool():
    body = adapt_request(
        tools=[{"type": "function", "function": {"name": "get_weather"}}],
        tool_choice="required",
        response_format=build_format(is_sunny={"type": "boolean"}),
    )
    assert body is None or "response_format" not in body


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K251: a number's range is ignored")
def test_llama_server_gets_no_strict_range_of_a_number():
    body = adapt_request(response_format=build_format(size={"type": "number", "minimum": 900}))
    assert '"type": "number", "minimum"' not in json.dumps(body)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K252: log probabilities are lost")
def test_llama_server_gets_no_stop_sequence_in_a_stream_with_logprobs():
    body = adapt_request(logprobs=True, stop=[" is over"])
    assert body is None or not (body.get("stop") and body["stream"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K253: a refusal is dropped")
@pytest.mark.parametrize(
    "fields",
    [{"content": None, "refusal": "No."}, {"content": [{"type": "refusal", "refusal": "No."}]}],
)
def test_llama_server_gets_a_replayed_refusal_as_content(fields):
    body = adapt_request(messages=[*MESSAGES, {"role": "assistant"} | fields, *MESSAGES])
    assert body["messages"][1]["content"] in ("No.", [{"type": "text", "text": "No."}])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K254: a home logs a customer's text")
async def test_log_of_a_managed_engine_holds_no_text_of_a_request(caplog):
    message = "Failed to parse tool call arguments as JSON: last read: '\"12 Elm Street'"
    line = f"W srv    operator(): got exception: {json.dumps({'error': {'message': message}})}"
    with caplog.at_level(logging.INFO):
        child = _Child(["/bin/echo", line], {}, pwd.getpwuid(os.geteuid()))
        with contextlib.closing(child):
            child.process.wait(10)
            child.describe_exit()
    assert "Elm Street" not in repr(list(map(vars, caplog.records)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K255: an allowed field is dropped")
def test_allowed_field_reaches_ollama_or_is_refused():
    body = adapt_request(OllamaAdapter, num_predict=3)
    assert body is None or body["options"].get("num_predict") == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K256: `reasoning` is not checked")
def test_request_for_reasoning_needs_the_capability():
    fields = {"model": "m", "messages": MESSAGES, "reasoning_effort": "high"}
    request = None
    with contextlib.suppress(RequestError):
        request = build_engine_request(fields, Model(capabilities=()))
    assert request is None
