"""Heavy clients. They use raw sockets, so that one process can saturate a router."""

import asyncio
import base64
import itertools
import json
import random
import resource
import time
import uuid
from collections import Counter
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field

import uvloop

from hearthline.testbed.fake_engine.config import MODEL

CHAT, RESPONSES = "/v1/chat/completions", "/v1/responses"
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
_MAX_CONNECTION_COUNT = 8000
_CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)


def build_chat(content: object = "Hi", token_count: int = 1, **fields: object) -> dict:
    messages = [{"role": "user", "content": content}]
    return {"model": MODEL, "messages": messages, "fake_output_tokens": token_count, **fields}


def generate_text(length: int) -> str:
    """Return text that does not compress."""
    return base64.b64encode(random.Random(length).randbytes(length * 3 // 4)).decode()


@dataclass
class HeavyClient:
    port: int
    api_key: str
    statuses: Counter = field(default_factory=Counter)
    refusal_times_s: list[float] = field(default_factory=list)

    def encode_call(
        self, path: str, fields: dict | None = None, *, is_keyed: bool = False
    ) -> bytes:
        body = json.dumps(fields) if fields else ""
        key = f"Idempotency-Key: {uuid.uuid4()}\r\n" if is_keyed else ""
        return (
            f"{'POST' if fields else 'GET'} {path} HTTP/1.1\r\nHost: localhost\r\n{key}"
            f"Authorization: Bearer {self.api_key}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        ).encode()

    async def send_at_rate(self, rate_per_s: float, encode_call: Callable[[], bytes]) -> None:
        """An open loop: a call that finds no idle connection opens one."""
        idle: list[Connection] = []
        tasks: set[asyncio.Task] = set()
        started_at = time.monotonic()
        for index in itertools.count():
            if (
                delay_s := started_at + index / rate_per_s - time.monotonic()
            ) > 0 or index % 50 == 0:
                await asyncio.sleep(max(delay_s, 0.001))
            if len(tasks) >= _MAX_CONNECTION_COUNT:
                self.statuses["unsent"] += 1
                continue
            tasks.add(task := asyncio.create_task(self._make_call(idle, encode_call())))
            task.add_done_callback(tasks.discard)

    async def repeat_call(self, connection_count: int, data: bytes, pause_s: float = 0) -> None:
        """A closed loop on each connection, which ignores `Retry-After`."""

        async def run_connection() -> None:
            idle: list[Connection] = []
            while True:
                await self._make_call(idle, data)
                await asyncio.sleep(pause_s)

        await asyncio.gather(*(run_connection() for _ in range(connection_count)))

    async def hold_connections(self, connection_count: int, data: bytes) -> None:
        """Send `data` on each connection, and never read."""
        writers = []
        for _ in range(connection_count):
            try:
                _, writer = await asyncio.open_connection("127.0.0.1", self.port)
                writer.transport.pause_reading()
                writers.append(writer)
                writer.write(data)
                await writer.drain()
                self.statuses["opened"] += 1
            except _CONNECTION_ERRORS:
                self.statuses["closed"] += 1
        await asyncio.Event().wait()

    async def _make_call(self, idle: list[Connection], data: bytes) -> None:
        started_at = time.monotonic()
        try:
            reader, writer = (
                idle.pop() if idle else await asyncio.open_connection("127.0.0.1", self.port)
            )
            if writer.is_closing():
                raise ConnectionResetError
            writer.write(data)
            head = await reader.readuntil(b"\r\n\r\n")
            if length := head.partition(b"Content-Length: ")[2].partition(b"\r")[0]:
                body = await reader.readexactly(int(length))
            else:
                while len(await reader.readexactly(int(await reader.readuntil(), 16) + 2)) > 2:
                    pass
        except _CONNECTION_ERRORS:
            self.statuses["closed"] += 1
            return
        idle.append((reader, writer))
        if head[9:12] == b"200":
            self.statuses["ok"] += 1
        else:
            self.statuses[body.split(b'"', 6)[5].decode()] += 1  # The error's `code`.
            self.refusal_times_s.append(time.monotonic() - started_at)


def run_client(behaviour: Coroutine, duration_s: float, handle_end: Callable[[], None]) -> None:
    """Run `behaviour`, and call `handle_end` after `duration_s`, with its connections open."""

    async def run_behaviour() -> None:
        asyncio.get_running_loop().call_later(duration_s, handle_end)
        await behaviour

    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    uvloop.run(run_behaviour())
