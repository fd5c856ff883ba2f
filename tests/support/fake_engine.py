"""A client for tests that talk to a fake engine, or to a proxy in front of it."""

import asyncio
import json
from typing import Any
from urllib.parse import urlsplit

import aiohttp

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.waiting import wait_for_result

CHAT_PATH = "/v1/chat/completions"


def build_chat_body(prompt_tokens: int = 4, **fields: Any) -> dict[str, Any]:
    messages = [{"role": "user", "content": "word" * prompt_tokens}]
    return {"model": MODEL, "messages": messages, **fields}


async def call_json(method: str, url: str, body: Any = None) -> tuple[int, Any]:
    async with aiohttp.request(method, url, json=body) as response:
        return response.status, await response.json()


async def get_stats(url: str) -> dict[str, int]:
    return (await call_json("GET", f"{url}/stats"))[1]


async def wait_for_stat(url: str, name: str, minimum: int) -> None:
    async def has_minimum() -> bool:
        return (await get_stats(url))[name] >= minimum

    await wait_for_result(has_minimum, 0.01)


async def open_chat(url: str, **fields: Any) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Send a request on a raw socket, which the test can half-close."""
    address = urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    body = json.dumps(build_chat_body(**fields)).encode()
    writer.write(
        f"POST {CHAT_PATH} HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
    )
    return reader, writer
