"""Open bugs of the HTTP API. `journal/bugs/` has a file for each ID."""

import asyncio
import contextlib
import time

import pytest

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from tests.support.api import MAX_CONNECTION_COUNT, MESSAGES, MODEL
from tests.support.api_calls import encode_post
from tests.support.api_fixtures import api_server, catalogue, http, port, service  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K50: a new connection has no tenant")
async def test_new_connection_outlasts_a_flood_of_silent_ones(port):
    with contextlib.ExitStack() as stack:

        async def open_connection():
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            stack.callback(writer.close)
            return reader, writer

        reader, writer = await open_connection()
        for _ in range(MAX_CONNECTION_COUNT + 20):
            await open_connection()
        status_line = b""
        with contextlib.suppress(ConnectionError):
            writer.write(encode_post())
            status_line = await reader.readline()
    assert status_line.startswith(b"HTTP/1.1 200")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K508: repeats wait for query slots")
async def test_concurrent_repeats_get_their_busy_reply_within_800_ms(http, service):
    async def refuse_after_search(submission):
        await asyncio.sleep(0.5)
        raise RequestError(failures.FLEET_BUSY)

    async def measure_busy_reply_s():
        body, started_at = {"model": MODEL, "messages": MESSAGES}, time.monotonic()
        headers = {"Idempotency-Key": "key"}
        async with http.post("/v1/chat/completions", json=body, headers=headers) as response:
            return time.monotonic() - started_at if response.status == 429 else 0

    service.submit = refuse_after_search
    assert max(await asyncio.gather(*(measure_busy_reply_s() for _ in range(5)))) <= 0.8
