import asyncio
import contextlib
import re

import aiohttp
import openai
import pytest

from hearthline.config import ConfigError
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.run_log import read_runs
from hearthline.testbed.fake_engine.server import serve_engine
from hearthline.testbed.http_server import MAX_REQUEST_BYTES
from tests.support.fake_engine import (
    CHAT_PATH,
    build_chat_body,
    call_json,
    get_stats,
    open_chat,
    wait_for_stat,
)

ENDLESS = {"fake_output_tokens": 30_000}


@pytest.fixture
def log_path(tmp_path):
    return tmp_path / "engine.jsonl"


@pytest.fixture
async def start_engine(log_path):
    async with contextlib.AsyncExitStack() as stack:

        async def start(**settings):
            defaults = {"listen": "127.0.0.1:0", "log_path": log_path, "decode_tokens_per_s": 1000}
            config = FakeEngineConfig(**defaults | settings)
            return await stack.enter_async_context(serve_engine(config))

        yield start


async def test_sdk_streams_one_event_for_each_token(start_engine, log_path):
    url = await start_engine(model="100%d")
    body = build_chat_body(
        10, stream=True, stream_options={"include_usage": True}, extra_body={"fake_label": "r7"}
    )
    async with openai.AsyncOpenAI(base_url=f"{url}/v1", api_key="unused") as client:
        *tokens, finish, usage = [c async for c in await client.chat.completions.create(**body)]
        assert [model.id async for model in client.models.list()] == ["100%d"]
    (run,) = read_runs(log_path)
    deltas = [chunk.choices[0].delta for chunk in tokens]
    assert [delta.content for delta in deltas] == [f"{run.start.run}.{i} " for i in range(64)]
    assert [delta.role for delta in deltas] == ["assistant"] + [None] * 63
    assert finish.choices[0].finish_reason == "stop"
    assert (usage.usage.prompt_tokens, usage.usage.completion_tokens) == (10, 64)
    assert (run.start.user, run.stop.reason, run.stop.token_count) == ("r7", "stop", 64)
    assert await get_stats(url) == {"active": 0, "peak_active": 1, "started": 1, "tokens": 64}


async def test_stream_interval_sends_all_tokens_in_few_writes(start_engine):
    url = await start_engine(stream_interval_s=0.1)
    body = build_chat_body(stream=True, fake_output_tokens=300)
    async with aiohttp.request("POST", url + CHAT_PATH, json=body) as response:
        chunks = [chunk async for chunk, _ in response.content.iter_chunks()]
    indexes = re.findall(rb'"[0-9a-f]{12}\.(\d+) "', b"".join(chunks))
    assert list(map(int, indexes)) == list(range(300))
    assert len(chunks) < 15


@pytest.mark.parametrize(
    ("fields", "token_count", "finish_reason"),
    [
        ({"fake_output_tokens": 1}, 1, "stop"),
        ({"fake_output_tokens": 5, "max_tokens": 5}, 5, "stop"),
        ({"max_tokens": 3}, 3, "length"),
        ({"max_completion_tokens": 2, "max_tokens": None}, 2, "length"),
        ({"fake_output_tokens": 500, "max_tokens": 10**9}, 96, "length"),
        ({"metadata": {"fake_output_tokens": "7", "other": "x"}}, 7, "stop"),
    ],
)
async def test_output_length_and_finish_reason(start_engine, fields, token_count, finish_reason):
    url = await start_engine(context_tokens=100)
    _, completion = await call_json("POST", url + CHAT_PATH, build_chat_body(**fields))
    (choice,) = completion["choices"]
    indexes = re.findall(r"[0-9a-z]+\.(\d+) ", choice["message"]["content"])
    assert indexes == [str(index) for index in range(token_count)]
    assert choice["finish_reason"] == finish_reason


async def test_repeated_prompt_reports_cached_tokens_and_gets_a_new_tag(start_engine):
    url = await start_engine()
    parts = [{"type": "text", "text": "é" * 100}, {"type": "image_url", "image_url": {}}]
    body = {"messages": [{"content": parts}, {"content": None}], "fake_output_tokens": 1}
    first, second = [(await call_json("POST", url + CHAT_PATH, body))[1] for _ in range(2)]
    assert first["usage"]["prompt_tokens"] == 50
    assert first["usage"]["prompt_tokens_details"] == {"cached_tokens": 0}
    assert second["usage"]["prompt_tokens_details"] == {"cached_tokens": 48}
    assert first["choices"] != second["choices"]


async def test_context_overflow_is_a_400_also_when_streaming(start_engine):
    url = await start_engine(context_tokens=100)
    status, body = await call_json("POST", url + CHAT_PATH, build_chat_body(100, stream=True))
    expected = {"code": 400, "type": "exceed_context_size_error", "n_prompt_tokens": 100}
    assert status == 400
    assert body["error"].items() >= (expected | {"n_ctx": 100}).items()
    assert (await get_stats(url))["started"] == 0


@pytest.mark.parametrize(
    "body",
    [
        b"{",
        b"[]",
        b'{"messages":[]}',
        b'{"messages":[{"content":"\xff"}]}',
        b'{"messages":[{}],"fake_output_tokens":0}',
        b'{"messages":[{}],"metadata":{"fake_output_tokens":"x"}}',
        b'{"x":' + b"[" * 100_000,
    ],
    ids=range(7),
)
async def test_malformed_body_is_a_400(start_engine, body):
    async with aiohttp.request("POST", await start_engine() + CHAT_PATH, data=body) as response:
        assert response.status == 400
        assert "invalid request body" in (await response.json())["error"]["message"]


@pytest.mark.parametrize(
    ("request_bytes", "status"),
    [
        (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", b"400"),
        (b"GET /other HTTP/1.0\r\n\r\n", b"404"),
        (
            b"POST / HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n".ljust(MAX_REQUEST_BYTES + 1),
            b"413",
        ),
    ],
    ids=["http2", "path", "size"],
)
async def test_unusable_request_gets_an_error_and_a_close(start_engine, request_bytes, status):
    port = int((await start_engine()).rpartition(":")[2])
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(request_bytes)
    assert (await reader.read()).split()[1] == status
    writer.close()


async def test_work_beyond_the_slots_queues_and_counts_as_active(start_engine, log_path):
    url = await start_engine(slots=1)
    _, blocker = await open_chat(url, **ENDLESS)
    await wait_for_stat(url, "started", 1)
    queued = asyncio.create_task(call_json("POST", url + CHAT_PATH, build_chat_body(max_tokens=2)))
    await wait_for_stat(url, "active", 2)
    async with aiohttp.request("GET", f"{url}/metrics") as response:
        assert "\nfake_engine_active_requests 2\n" in await response.text()
    blocker.close()
    assert (await queued)[0] == 200
    first, second = read_runs(log_path)
    assert (first.start.queued, second.start.queued) == (False, True)
    assert second.intervals[0][0] >= first.stop.time_s


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize("stat", ["started", "tokens"], ids=["prefill", "decode"])
async def test_half_close_frees_the_slot_before_the_engine_closes(
    start_engine, log_path, stream, stat
):
    url = await start_engine(prefill_tokens_per_s=0.001 if stat == "started" else 1000)
    reader, writer = await open_chat(url, stream=stream, **ENDLESS)
    await wait_for_stat(url, stat, 1)
    writer.write_eof()
    assert b"[DONE]" not in await reader.read()
    assert read_runs(log_path)[0].stop.reason == "cancelled"
    assert (await get_stats(url))["active"] == 0
    writer.close()


async def test_engine_that_ignores_cancels_finishes_the_run(start_engine, log_path):
    url = await start_engine(ignore_cancels=True, slots=1)
    _, closed = await open_chat(url, stream=True)
    closed.close()
    await wait_for_stat(url, "started", 1)
    reader, half_closed = await open_chat(url, stream=True)
    half_closed.write_eof()
    assert b"[DONE]" in await reader.read()
    assert [run.stop.token_count for run in read_runs(log_path)] == [64, 64]
    half_closed.close()


async def test_slot_limit_of_zero_refuses_work_and_aborts_after_the_grace(start_engine, log_path):
    url = await start_engine(decode_tokens_per_s=100)
    reader, writer = await open_chat(url, stream=True, **ENDLESS)
    await wait_for_stat(url, "started", 1)
    await call_json("PUT", f"{url}/slot-limit", {"slots": 0, "grace_s": 0.2})
    assert (await call_json("GET", f"{url}/health"))[0] == 503
    assert (await call_json("POST", url + CHAT_PATH, build_chat_body()))[0] == 503
    assert b"[DONE]" not in await reader.read()
    (run,) = read_runs(log_path)
    assert run.stop.reason == "aborted"
    assert run.stop.time_s - run.start.time_s >= 0.19
    await call_json("PUT", f"{url}/slot-limit", {"slots": 8})
    assert (await call_json("GET", f"{url}/health"))[0] == 200
    writer.close()


async def test_partial_slot_limit_aborts_only_the_newest_runs(start_engine, log_path):
    url = await start_engine(decode_tokens_per_s=100)
    connections = []
    for run_count in (1, 2):
        connections.append(await open_chat(url, **ENDLESS))
        await wait_for_stat(url, "started", run_count)
    await call_json("PUT", f"{url}/slot-limit", {"slots": 1})
    assert await connections[1][0].read() == b""
    assert [run.stop is None for run in read_runs(log_path)] == [True, False]
    for _, writer in connections:
        writer.close()


async def test_address_in_use_is_a_config_error(start_engine):
    address = (await start_engine()).removeprefix("http://")
    with pytest.raises(ConfigError, match=f"cannot listen on {address}"):
        await start_engine(listen=address)
