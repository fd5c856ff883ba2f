"""Clients that are slow, silent, old or gone."""

import asyncio
import json
import socket
import time

import aiohttp
import pytest

from hearthline.protocol.events import Chunk
from hearthline.router.api import event_stream
from tests.support.api import API_KEY, MESSAGES, MODEL, build_text_events, parse_sse

CHAT = "/v1/chat/completions"
REQUEST = {"model": MODEL, "messages": MESSAGES}
STREAMED_REQUEST = REQUEST | {"stream": True}


async def send_raw_request(port, request, version="1.1"):
    """Send a POST on a socket with a small receive buffer, and read nothing."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.connect(("127.0.0.1", port))
    reader, writer = await asyncio.open_connection(sock=connection)
    body = json.dumps(request)
    writer.write(
        f"POST {CHAT} HTTP/{version}\r\nHost: test\r\nConnection: keep-alive\r\n"
        f"Authorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    return reader, writer


async def test_headers_arrive_before_the_first_event(http, service):
    service.events = service.events[-1:]
    service.is_finished.clear()
    async with http.post(CHAT, json=STREAMED_REQUEST) as response:
        assert response.status == 200


async def test_connection_is_reusable_after_a_stream(port):
    reader, writer = await send_raw_request(port, STREAMED_REQUEST)
    await reader.readuntil(b"data: [DONE]\n\n\r\n0\r\n\r\n")
    writer.write(b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n")
    assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
    writer.close()


async def test_submission_includes_its_wait_in_the_socket(port, service):
    reader, writer = await send_raw_request(port, STREAMED_REQUEST)
    time.sleep(0.2)
    await reader.readline()
    assert 0.18 < service.submissions[0].waited_s < 30
    writer.close()


async def test_http_1_0_cannot_stream_because_a_crash_would_look_like_the_end(port, service):
    reader, writer = await send_raw_request(port, STREAMED_REQUEST, "1.0")
    assert await reader.readline() == b"HTTP/1.1 400 Bad Request\r\n"
    assert not service.submissions
    writer.close()
    reader, writer = await send_raw_request(port, REQUEST, "1.0")
    assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
    writer.close()
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    line = f"GET {CHAT}/req_1?stream=true HTTP/1.0"
    writer.write(f"{line}\r\nAuthorization: Bearer {API_KEY}\r\n\r\n".encode())
    assert await reader.readline() == b"HTTP/1.1 400 Bad Request\r\n"
    writer.close()


async def test_silent_stream_gets_comments_that_the_sdk_ignores(http, sdk, service, monkeypatch):
    monkeypatch.setattr(event_stream, "KEEP_ALIVE_INTERVAL_S", 0.01)
    service.is_finished.clear()
    stream = await sdk.chat.completions.create(**STREAMED_REQUEST)
    async with http.post(CHAT, json=STREAMED_REQUEST) as response:
        await response.content.readuntil(b": keep-alive\n\n")
    service.is_finished.set()
    assert "".join([chunk.choices[0].delta.content or "" async for chunk in stream]) == "Hello"


async def test_wait_for_the_first_token_outlasts_a_gateways_30_s_idle_timeout(
    http, service, monkeypatch
):
    # After a write, the first comment can take two intervals, and the timers can be late (K2262).
    assert 2 * event_stream.KEEP_ALIVE_INTERVAL_S + 1 < 10
    monkeypatch.setattr(event_stream, "KEEP_ALIVE_INTERVAL_S", 0.01)
    service.events = service.events[-1:]
    service.is_finished.clear()
    async with http.post(CHAT, json=STREAMED_REQUEST) as response:
        for _ in range(3):
            assert await response.content.readuntil(b"\n\n") == b": keep-alive\n\n"


async def test_reader_that_pauses_receives_a_long_stream_in_order(http, service):
    service.events = build_text_events(*(f"{index} " for index in range(50_000)))
    async with http.post(CHAT, json=STREAMED_REQUEST) as response:
        await asyncio.sleep(0.2)
        *chunks, end = parse_sse(await response.read())
    assert [chunk["hearthline"]["sequence"] for chunk in chunks] == list(range(50_001))
    assert end == "[DONE]"


@pytest.mark.parametrize("request_fields", [REQUEST, STREAMED_REQUEST], ids=["whole", "streamed"])
async def test_reader_that_stalls_is_disconnected(port, service, monkeypatch, request_fields):
    monkeypatch.setattr("hearthline.router.api.channel.WRITE_TIMEOUT_S", 0.1)
    service.events = build_text_events(*["x" * 1000] * 20_000)
    reader, writer = await send_raw_request(port, request_fields)
    await service.is_waiting.wait()
    await asyncio.sleep(1)
    with pytest.raises(ConnectionResetError):
        await reader.read()
    writer.close()


async def test_client_that_leaves_without_the_id_abandons_its_request(port, service):
    service.is_finished.clear()
    _, writer = await send_raw_request(port, REQUEST)
    await service.is_waiting.wait()
    assert not service.is_abandoned.is_set()
    writer.close()
    await asyncio.wait_for(service.is_abandoned.wait(), 10)


async def test_client_that_leaves_with_the_id_keeps_its_request(port, service):
    service.is_finished.clear()
    reader, writer = await send_raw_request(port, STREAMED_REQUEST)
    await reader.readuntil(b"data: ")
    writer.close()
    await asyncio.sleep(0.1)
    service.sinks[0].write_events(1, 2, ["written after the disconnect"])
    assert not service.is_abandoned.is_set()


async def test_rendering_error_breaks_the_connection_and_not_the_link(http, service):
    service.is_finished.clear()
    response = await http.post("/v1/responses", json={"model": MODEL, "input": "", "stream": True})
    await service.is_waiting.wait()
    service.sinks[0].write_events(1, 2, [Chunk(b"not JSON")])
    with pytest.raises(aiohttp.ClientPayloadError):
        await response.read()
