"""The load generator on real sockets: its workers, and what it records of HTTP responses."""

import asyncio
import json
import time

import pytest

from hearthline.testbed.checker import check_history
from hearthline.testbed.cluster.records import read_engine_log
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.server import serve_engine
from hearthline.testbed.history import Call, EventSpan, History, TextSpan
from hearthline.testbed.load.generator import LoadGenerator
from hearthline.testbed.load.http import HttpTransport, Target
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.workload.bodies import plan_requests
from hearthline.testbed.workload.trace import TraceRow
from tests.support.histories import NODE_ID, create_plan, create_record

STREAM_HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nX-Request-Id: id0\r\n"
    b"Transfer-Encoding: chunked\r\n\r\n"
)
BODY_END = b"0\r\n\r\n"


async def test_workers_verify_every_answer_of_a_real_engine(tmp_path):
    config = FakeEngineConfig(
        listen="127.0.0.1:0",
        slots=64,
        prefill_tokens_per_s=1e6,
        decode_tokens_per_s=2000,
        log_path=tmp_path / "engine.log",
    )
    rows = [
        TraceRow(10 * i, "m", "t", "c" * (i > 37), 50 + i, 1 + i, i % 2 == 0) for i in range(40)
    ]
    progress = []
    async with serve_engine(config) as url:
        target = Target(config.model, {"t": "key"}, {"m": {"m-router-0": url}}, False)
        async with LoadGenerator(plan_requests(rows, 1), target, worker_count=2) as load:
            started_at = time.time()
            await load.replay(started_at, progress.append)
            records = await load.fetch_again()

    runs = read_engine_log(config.log_path, NODE_ID, 0)
    assert [get_status(record) for record in records] == ["completed"] * 40
    assert {run.label for run in runs} == {record.label for record in records}
    assert {run.label for run in runs if run.cached_tokens} <= {"r38", "r39"}
    violations = check_history(create_plan(), History(started_at, records, runs))
    assert [violation for violation in violations if violation.promise != "P4"] == []
    assert (progress[-1].offered, progress[-1].counts.completed) == (40, 40)


def encode_chunk(text):
    return b"%x\r\n%b\r\n" % (len(text), text)


def encode_event(sequence, content, finish_reason=None, request_id="id0"):
    payload = {
        "id": request_id,
        "choices": [{"delta": {"content": content}, "finish_reason": finish_reason}],
        "hearthline": {"attempt": 2, "sequence": sequence},
    }
    return encode_chunk(b"data: %b\n\n" % json.dumps(payload).encode())


async def record_response(response):
    """Resume a stream from a server that sends `response` in fragments and closes."""
    heads = []

    async def serve_client(reader, writer):
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        for start in range(0, len(response), 37):
            writer.write(response[start : start + 37])
            await asyncio.sleep(0.001)
        writer.close()

    call = Call("resume", "router", 0)
    async with await asyncio.start_server(serve_client, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        transport = HttpTransport(Target("model", {"t": "key"}, {"m": {"router": url}}))
        recorder = CallRecorder(create_record(call), call, time.time)
        try:
            await transport.resume("router", "t", "id0", 2, 5, recorder)
        except ConnectionError:
            assert call.result == "broken"
        transport.close()
    assert b"/id0?stream=true&attempt=2&starting_after=4 " in heads[0]
    return call


async def test_stream_is_recorded_across_fragments():
    events = [encode_event(5, "a.5 "), encode_chunk(b": ping\n\n"), encode_event(6, "a.6 ", "stop")]
    call = await record_response(STREAM_HEAD + b"".join(events) + BODY_END)
    assert (call.result, call.foreign_id) == ("completed", None)
    assert (call.text, call.events) == ([TextSpan("a", 5, 2)], [EventSpan(2, 5, 2)])


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (encode_event(5, "a.5 ", "stop"), "broken"),
        (encode_event(5, "a.5 ") + BODY_END, "broken"),
        (b"not a chunk\r\n", "broken"),
        (encode_chunk(b"data: [DONE]\n\n") + BODY_END, "completed"),
    ],
)
async def test_stream_completes_only_with_a_finish_and_a_clean_end(body, expected):
    assert (await record_response(STREAM_HEAD + body)).result == expected


async def test_error_event_names_the_next_attempt():
    frame = b'event: error\ndata: {"error":{"code":"attempt_abandoned","next_attempt":3}}\n\n'
    call = await record_response(STREAM_HEAD + encode_chunk(frame) + BODY_END)
    assert (call.result, call.error_code, call.next_attempt) == ("error", "attempt_abandoned", 3)


async def test_foreign_id_and_invalid_json_are_recorded():
    body = encode_event(5, "a.5 ", request_id="id1") + encode_chunk(b"data: {\n\n") + BODY_END
    call = await record_response(STREAM_HEAD + body)
    assert (call.foreign_id, call.text[-1].run) == ("id1", "")


async def test_error_page_of_a_proxy_is_an_error():
    call = await record_response(b"HTTP/1.1 503 No\r\nContent-Length: 6\r\n\r\n<html>")
    assert (call.result, call.http_status, call.error_code) == ("error", 503, "http_503")


@pytest.mark.parametrize(("interval_ms", "expected_count"), [(0, 2), (5, 1)])
async def test_simultaneous_requests_get_more_workers(monkeypatch, interval_ms, expected_count):
    monkeypatch.setattr("os.sched_getaffinity", lambda pid: set(range(32)))
    rows = [TraceRow(interval_ms * index, "m", "t", "", 10, 1, True) for index in range(100)]
    target = Target("model", {"t": "key"}, {"m": {"router": "http://127.0.0.1:1"}})
    async with LoadGenerator(plan_requests(rows, 1), target) as load:
        assert len(load.list_worker_pids()) == expected_count
