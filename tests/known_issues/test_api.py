"""Open bugs of the HTTP API. `journal/bugs/` has a file for each ID."""

import asyncio
import contextlib
import json
import subprocess

import pytest

from tests.api.conftest import api_server, http, port, service  # noqa: F401
from tests.api.test_gate import encode_post
from tests.e2e.test_node_sdk import SDK_DIRECTORY, requires_node_sdk
from tests.support.api import API_KEY, MAX_CONNECTION_COUNT, MESSAGES, MODEL, build_chunk

PRINT_REASONING = """
import OpenAI from "openai";
const [baseURL, apiKey, request] = process.argv.slice(1);
const stream = new OpenAI({ baseURL, apiKey }).chat.completions.stream(JSON.parse(request));
process.stdout.write((await stream.finalChatCompletion()).choices[0].message.reasoning);
"""
REQUEST = {"model": MODEL, "messages": MESSAGES}


@requires_node_sdk
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K160: the SDK keeps one fragment")
async def test_node_sdk_assembles_the_whole_reasoning(port, service):  # noqa: F811
    deltas = {"role": "assistant", "reasoning": "First. "}, {"reasoning": "Second."}
    service.events = [*map(build_chunk, deltas), build_chunk({"content": "a"}, "stop")]
    arguments = f"http://127.0.0.1:{port}/v1", API_KEY, json.dumps(REQUEST)
    command = ["node", "--input-type=module", "--eval", PRINT_REASONING, *arguments]
    output = await asyncio.to_thread(subprocess.check_output, command, cwd=SDK_DIRECTORY)
    assert output == b"First. Second."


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
