"""The engine and panel clients against scripted servers on real sockets."""

import asyncio
import contextlib
import json
from unittest.mock import ANY, Mock, call

import pytest

from hearthline.config import ConfigError
from hearthline.node.calls import CallTable
from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.client import HttpEngine
from hearthline.node.engines.connection import EngineConnection
from hearthline.node.engines.gauge import ActivityGauge
from hearthline.node.engines.generic import OpenAiStreamDecoder
from hearthline.node.http import HttpPoller
from hearthline.node.panels.config import HttpPanelConfig
from hearthline.node.panels.http import HttpPanel
from hearthline.protocol.messages import StopReason
from hearthline.runtime import Runtime
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.server import serve_engine
from tests.support.api import OPENAI_SAMPLING, USAGE, build_chunk_fields, build_tool_call_deltas
from tests.support.engine_calls import (
    BODY,
    STREAM_HEAD,
    encode_response,
    encode_stream,
    serve_script,
    start_call,
)
from tests.support.fake_engine import build_chat_body, get_stats, wait_for_stat
from tests.support.node import ScriptedEngine, build_engine_config
from tests.support.waiting import wait_for_result

FINISH = build_chunk_fields({}, "stop")


def create_engine(url):
    return HttpEngine(build_engine_config(url=url), EngineRecord(), Runtime())


def serve_bytes(response, write_size=1 << 20, bodies=None):
    async def respond(body, writer):
        if not body:
            writer.write(encode_response(200, b"{}"))
            return
        if bodies is not None:
            bodies.append(body)
        for offset in range(0, len(response), write_size):
            writer.write(response[offset : offset + write_size])
            await asyncio.sleep(0)

    return serve_script(respond)


async def call_engine(response, body=BODY, **options):
    async with serve_bytes(response, **options) as url:
        recorder = start_call(create_engine(url), body)
        await recorder.closed.wait()
    return recorder


@pytest.mark.parametrize(
    ("text", "write_size"),
    [("你好🙂é✅\u2028\u0085\ndata: [DONE]\n\n", 1), ("x" * 300_000, 4096)],
    ids=["byte by byte", "300 kB"],
)
async def test_text_arrives_intact(text, write_size):
    response = encode_stream(build_chunk_fields({"content": text}), FINISH)
    assert (await call_engine(response, write_size=write_size)).output == [text]


async def test_llama_server_stream_becomes_plain_text():
    envelope = {"id": "1", "created": 1, "model": "m", "system_fingerprint": "b1"}
    chunks = [
        build_chunk_fields({"role": "assistant", "content": None}),
        *(build_chunk_fields({"content": text}) for text in "abc"),
        FINISH,
        {"choices": [], "usage": USAGE, "timings": {"cache_n": 0}},
    ]
    recorder = await call_engine(encode_stream(*(envelope | chunk for chunk in chunks)))
    assert recorder.output == [{"system_fingerprint": "b1", **chunks[1]}, "bc"]
    last_chunk = {"system_fingerprint": "b1", **FINISH}
    assert recorder.finish == (last_chunk, USAGE)


async def test_general_chunks_pass_intact_except_for_the_role():
    chunks = [
        *map(build_chunk_fields, build_tool_call_deltas()),
        build_chunk_fields({"role": "assistant", "reasoning_content": "hm"}),
        build_chunk_fields({"content": "a"}, logprobs={"content": [{"logprob": -0.5}]}),
        build_chunk_fields({"content": "b", "is_final": False}),
        build_chunk_fields({"content": "c"}) | {"citations": [1]},
    ]
    last_chunk = build_chunk_fields(
        {"content": "d"}, "length", logprobs={"content": [{"logprob": -1}]}
    )
    recorder = await call_engine(encode_stream(*chunks, last_chunk | {"usage": USAGE}, end=b""))
    for chunk in chunks:
        chunk["choices"][0]["delta"].pop("role", None)
    assert recorder.output == chunks
    reasoning_usage = {"completion_tokens_details": {"reasoning_tokens": 1}}
    assert recorder.finish == (last_chunk, USAGE | reasoning_usage)


async def test_engine_gets_sampling_fields_but_not_the_end_users_identity():
    bodies, fields = [], json.loads(BODY) | {"top_k": 20, "kwargs": {"a": 1.1}}
    private_fields = {
        "user": "u",
        "metadata": {"a": "b"},
        "safety_identifier": "s",
        "stream": False,
    }
    await call_engine(
        encode_stream(FINISH), json.dumps(fields | private_fields).encode(), bodies=bodies
    )
    stream_fields = {"stream": True, "stream_options": {"include_usage": True}}
    assert [json.loads(body) for body in bodies] == [OPENAI_SAMPLING | fields | stream_fields]


@pytest.mark.parametrize(
    "response",
    [
        b"",
        b"not HTTP\r\n\r\n",
        encode_stream(build_chunk_fields({"content": "a"})),
        encode_stream(build_chunk_fields({"content": "a"}), end=b""),
        encode_stream(end=b"data: {\n\n"),
        encode_stream(end=b'data: {"choices": "\xff"}\n\n'),
        encode_stream({"error": {"message": "out of memory", "code": 500}}, FINISH),
        encode_stream(build_chunk_fields({}, "abort")),
        encode_stream(FINISH, build_chunk_fields({"content": "late"})),
        encode_response(200, b'{"choices": []}'),
        *(encode_response(status, b"{}") for status in (301, 401, 404, 408, 429, 500, 503)),
    ],
    ids=lambda response: str(response[-30:]),
)
async def test_broken_engine_is_the_engines_failure(response):
    recorder = await call_engine(response)
    assert (recorder.failure[0], recorder.finish) == (StopReason.ENGINE_FAILED, None)


@pytest.mark.parametrize(
    ("status", "message", "reason"),
    [
        (400, "top_k is invalid", StopReason.INVALID_REQUEST),
        (422, "top_k is invalid", StopReason.INVALID_REQUEST),
        (400, "request exceeds the available context size", StopReason.CONTEXT_OVERFLOW),
        (500, "This model's maximum context length is 8192", StopReason.CONTEXT_OVERFLOW),
    ],
)
async def test_refusal_is_the_requests_failure(status, message, reason):
    error = {"error": {"message": message, "code": status}}
    for response in (encode_response(status, json.dumps(error).encode()), encode_stream(error)):
        assert (await call_engine(response)).failure == (reason, message)


@pytest.mark.parametrize(
    "body",
    [
        b"[1]",
        BODY.replace(b'"Hello"', b'[{"type":"image_url","image_url":{"url":"http://a.invalid"}}]'),
        *(BODY[:-1] + b',"%b":4}' % name for name in (b"n", b"n_cmpl", b"id_slot", b"keep_alive")),
    ],
)
async def test_invalid_or_harmful_body_never_reaches_the_engine(body):
    bodies = []
    recorder = await call_engine(b"", body, bodies=bodies)
    assert (recorder.failure[0], bodies) == (StopReason.INVALID_REQUEST, [])


async def test_crash_is_charged_to_the_call_that_has_no_token():
    has_crashed = asyncio.Event()

    async def respond(body, writer):
        if b"Hello" in body:
            writer.write(encode_stream(build_chunk_fields({"content": "a"}), end=b""))
            await has_crashed.wait()
        has_crashed.set()

    async with serve_script(respond) as url:
        engine = create_engine(url)
        running_call = start_call(engine)
        await wait_for_result(lambda: running_call.output, 0.01)
        crashing_call = start_call(engine, BODY.replace(b"Hello", b"crash"))
        await asyncio.gather(running_call.closed.wait(), crashing_call.closed.wait())
    assert running_call.failure[0] is StopReason.SHARED_CRASH
    assert crashing_call.failure[0] is StopReason.ENGINE_CRASHED


async def test_connect_timeout_just_after_the_connection_closes_its_call():
    listener, transport = Mock(), Mock(is_closing=lambda: False)
    transport.write_eof.side_effect = RuntimeError("the handler is closed")
    connection = EngineConnection(b"", OpenAiStreamDecoder(), listener)
    listener.handle_failure.side_effect = lambda *_: connection.cancel()
    connection.connection_made(transport)
    connection.abort(EngineError("cannot connect to the engine"))
    listener.handle_close.assert_called_once()
    transport.get_extra_info("socket").dup().close.assert_called_once()


async def test_every_reset_or_refused_connection_closes_its_call():
    async def respond(body, writer):
        writer.write(encode_stream(build_chunk_fields({"content": "a"}), end=b""))
        writer.transport.abort()

    async with serve_script(respond) as url:
        engine = create_engine(url)
        recorders = [start_call(engine) for _ in range(50)]
        await asyncio.gather(*(recorder.closed.wait() for recorder in recorders))
    recorders.append(start_call(engine))
    await recorders[-1].closed.wait()
    assert {recorder.failure[0] for recorder in recorders} == {StopReason.ENGINE_FAILED}


@pytest.mark.parametrize("prompt_tokens", [4, 30_000], ids=["decode", "prefill"])
async def test_call_closes_only_after_the_engine_has_freed_its_slot(prompt_tokens):
    body = json.dumps(build_chat_body(prompt_tokens, fake_output_tokens=2000)).encode()
    async with serve_engine(FakeEngineConfig(listen="127.0.0.1:0")) as url:
        engine = create_engine(url)
        never_sent = start_call(engine, body)
        never_sent.call.cancel()
        await never_sent.closed.wait()
        for count in range(1, 6):
            recorder = start_call(engine, body)
            await wait_for_stat(url, "started", count)
            recorder.call.cancel()
            await recorder.closed.wait()
        stats = await get_stats(url)
    assert (stats["active"], stats["peak_active"], stats["started"]) == (0, 1, 5)


async def test_paused_output_arrives_on_resume_and_the_end_without_one():
    writers, is_done = asyncio.Queue(), asyncio.Event()

    async def respond(body, writer):
        writers.put_nowait(writer)
        await is_done.wait()

    async with serve_script(respond) as url:
        recorder = start_call(create_engine(url))
        writer = await writers.get()
        recorder.call.pause_output()
        writer.write(encode_stream(build_chunk_fields({"content": "a"}), end=b""))
        await asyncio.sleep(0.05)
        assert not recorder.output
        recorder.call.resume_output()
        assert recorder.output == ["a"]
        recorder.call.pause_output()
        writer.write(encode_stream(FINISH).removeprefix(STREAM_HEAD))
        is_done.set()
        await recorder.closed.wait()
    assert recorder.finish == (FINISH, None)


@pytest.mark.parametrize("extra_fields", [{}, {"system_fingerprint": "b1"}])
async def test_tokens_of_one_read_are_joined_and_precede_its_later_events(extra_fields):
    deltas = [*({"content": text} for text in "abcd"), {"reasoning": "r"}, {"content": "e"}]
    chunks = [build_chunk_fields(delta) | extra_fields for delta in deltas]
    events = encode_stream(*chunks, end=b"data: {\n\n").removeprefix(STREAM_HEAD)
    listener = Mock()
    connection = EngineConnection(b"", OpenAiStreamDecoder(), listener)
    connection.data_received(
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
        + b"".join(b"%x\r\n%b\r\n" % (len(line), line) for line in events.splitlines(True))
    )
    assert listener.mock_calls[1:] == [
        call.handle_text("bcd", 3),
        call.handle_chunk(chunks[4]),
        call.handle_text("e", 1),
        call.handle_failure(StopReason.ENGINE_FAILED, ANY),
    ]


async def test_cancelled_call_stays_charged_while_the_gauge_counts_it():
    samples = asyncio.Queue()

    async def respond(body, writer):
        metrics = b'running_total 9\nrunning{model="a b"} %b\n' % await samples.get()
        writer.write(encode_response(200, metrics))

    record = EngineRecord()
    async with serve_script(respond) as url:
        gauge = ActivityGauge(url, "running")
        engine = CallTable(ScriptedEngine(), record, gauge, Runtime())
        cancelled, _ = start_call(engine), start_call(engine)
        cancelled.call.cancel()
        for _ in range(2):
            samples.put_nowait(b"2.0")
        await wait_for_result(samples.empty, 0.01)
        assert (record.charged_count, record.uncancelled_count) == (2, 1)
        assert not cancelled.closed.is_set()
        samples.put_nowait(b"1.0")
        await cancelled.closed.wait()
    assert record.charged_count == 1


async def test_only_a_valid_answer_of_the_panel_confirms():
    answers = [
        encode_response(500, b'{"budget_watts": 1}'),
        encode_response(200, b'{"budget_watts": -1}'),
        encode_response(200, b'{"budget_watts": NaN}'),
        b'HTTP/1.0 200 OK\r\n\r\n{"budget_watts": 420, "tariff": "peak"}',
    ]
    runtime, confirmations, answered_at = Runtime(), asyncio.Queue(), []

    async def respond(body, writer):
        answered_at.append(runtime.get_time())
        writer.write(answers.pop(0))

    async with serve_script(respond) as url:
        panel = HttpPanel(HttpPanelConfig(url), runtime)
        runtime.spawn_task(panel.watch_budget(lambda *values: confirmations.put_nowait(values)))
        budget_watts, asked_at, _ = await confirmations.get()
        await runtime.cancel_tasks()
    assert budget_watts == 420
    assert asked_at < answered_at[-1]


@pytest.mark.parametrize("url", ["http://:80", "http://host:99999", "http://user:key@host"])
def test_invalid_url_is_a_configuration_error(url):
    with pytest.raises(ConfigError, match="invalid URL"):
        HttpPoller(url)


async def test_silence_beside_another_calls_output_is_no_progress():
    engine, listener = create_engine("http://127.0.0.1:1"), Mock()
    engine.send_request = lambda request, call: setattr(call, "connection", Mock())
    body = b'{"model": "m", "messages": [{"role": "user", "content": "Hi"}]}'
    engine.start_call(body, listener).handle_text("a", 1)
    engine.start_call(body, Mock()).handle_text("a", 1)
    engine._check_silence()
    listener.handle_progress.assert_not_called()


@pytest.mark.parametrize(
    ("head", "is_complete"),
    [
        (b"Content-Length: 5\r\n\r\n", False),
        (b"Transfer-Encoding: chunked\r\n\r\n5\r\n", False),
        (b"\r\n", True),
    ],
)
async def test_poller_refuses_a_body_that_ends_before_its_length(head, is_complete):
    async def respond(body, writer):
        writer.write(b"HTTP/1.1 200 OK\r\n" + head + b"1000")

    async with serve_script(respond) as url:
        with contextlib.nullcontext() if is_complete else pytest.raises(ConnectionResetError):
            assert await HttpPoller(url).fetch_body(30) == b"1000"
