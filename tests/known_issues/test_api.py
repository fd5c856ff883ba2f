"""Open bugs of the HTTP API. `journal/bugs/` has a file for each ID."""

import asyncio
import contextlib

import pytest

from tests.api.conftest import api_server, http, port, service  # noqa: F401
from tests.api.test_gate import encode_post
from tests.support.api import MAX_CONNECTION_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K50: a new connection has no tenant")
async def test_new_connection_outlasts_a_flood_of_silent_ones(port):  # noqa: F811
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
