"""Unusual answers of a panel."""

import asyncio
import contextlib

import pytest

from hearthline.node.http import HttpPoller
from hearthline.node.panel import _Answer


@pytest.mark.parametrize("values", [(True, 10), (100, True)])
def test_boolean_announcement_is_ignored(values):
    assert _Answer(500, *values).get_announcement() is None


async def test_answer_after_an_interim_reply_is_not_taken_for_the_next_polls():
    async def serve_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await reader.readuntil(b"\r\n\r\n")
            body = b"%d" % poll_index
            writer.write(b"HTTP/1.1 102 Processing\r\n\r\n")
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 0.5)
            writer.write(
                b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\n" + body
            )

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with contextlib.closing(HttpPoller(url)) as poller:
            for poll_index in range(2):
                assert await poller.fetch_body(5) == b"%d" % poll_index
