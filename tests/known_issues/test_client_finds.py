"""Open bugs in the client, the API and the engine adapters. See `journal/bugs/`."""

import asyncio
import contextlib

import msgspec
import pytest

from hearthline.journal.records import Mode
from hearthline.node.http import HttpPoller
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.interfaces import Submission
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES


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
