"""Calls that the API tests share."""

import asyncio
import json
import subprocess

from tests.support.api import (
    API_KEY,
    MESSAGES,
    MODEL,
    ScriptedService,
    build_chunk,
)
from tests.support.node_sdk import SDK_DIRECTORY

CHAT = "/v1/chat/completions"
REQUEST = {"model": MODEL, "messages": MESSAGES}


class UnbilledService(ScriptedService):
    """Its requests complete before a cancel."""

    async def fetch(self, tenant, request_id, wait_s=None, key=None):
        return await super().fetch(tenant, request_id, wait_s)

    async def cancel(self, tenant, request_id, key=None):
        return await self.fetch(tenant, request_id)


async def wait_for_handlers(api_server):
    """Wait until no handler runs, and each reply is acknowledged or its connection has ended."""
    async with asyncio.timeout(20):
        while any(
            connection.is_serving or connection.has_unacknowledged_reply
            for connection in api_server.list_connections()
        ):
            await asyncio.sleep(0.01)
    await asyncio.sleep(0.01)  # An aborted connection is gone before its handler has ended.


BODY = json.dumps(REQUEST).encode()


def encode_head(*headers, line=f"POST {CHAT}", key=API_KEY):
    lines = [f"{line} HTTP/1.1", "Host: test", f"Authorization: Bearer {key}", *headers, "", ""]
    return "\r\n".join(lines).encode()


def encode_post(*headers, key=API_KEY):
    return encode_head(f"Content-Length: {len(BODY)}", *headers, key=key) + BODY


async def read_status(reader):
    head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 20)
    await reader.readexactly(int(head.partition(b"Content-Length: ")[2].partition(b"\r")[0] or 0))
    return int(head[9:12])


BASE_URLS = ["http://127.0.0.1:1/v1", "http://127.0.0.1:2/v1"]
"""For mock transports, which open no socket."""
PRINT_RESULTS = """
import OpenAI from "openai";
const [baseURL, apiKey, request] = process.argv.slice(1);
const stream = new OpenAI({ baseURL, apiKey }).chat.completions.stream(JSON.parse(request));
let reasoning = "";
stream.on("chunk", (chunk) => (reasoning += chunk.choices[0].delta.reasoning ?? ""));
let doneCount = 0;
stream.on("tool_calls.function.arguments.done", () => doneCount++);
const { message } = (await stream.finalChatCompletion()).choices[0];
process.stdout.write(JSON.stringify([message, reasoning, doneCount]));
"""
CALL = {"id": "c", "type": "function", "function": {"name": "f", "arguments": "{}"}}
CALL_DELTA = {"tool_calls": [{"index": 0} | CALL]}


async def run_stream_helper(port, service, last_deltas):
    deltas = {"role": "assistant", "reasoning": "1"}, {"reasoning": "2"}
    service.events = [*map(build_chunk, deltas), "a", *map(build_chunk, last_deltas[:-1])]
    service.events.append(build_chunk(last_deltas[-1], "stop"))
    request = json.dumps({"model": MODEL, "messages": MESSAGES})
    arguments = f"http://127.0.0.1:{port}/v1", API_KEY, request
    command = ["node", "--input-type=module", "--eval", PRINT_RESULTS, *arguments]
    output = await asyncio.to_thread(subprocess.check_output, command, cwd=SDK_DIRECTORY)
    return json.loads(output)
