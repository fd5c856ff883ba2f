"""Streaming clients that cost little CPU, and the counters of the processes that serve them."""

import asyncio
import dataclasses
import functools
import time
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import cast

import msgspec
import psutil

from hearthline.protocol.addresses import split_address
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.workload.bodies import Request, build_text
from hearthline.testbed.workload.schedule import list_tenants

WARMUP_S = 4


@dataclasses.dataclass
class Call:
    due_at: float
    is_refused: bool = False
    first_token_s: float = float("inf")
    chunk_times: list[float] = dataclasses.field(default_factory=list)


class Client(asyncio.Protocol):
    """A keep-alive connection that costs much less CPU than the router's end."""

    def __init__(self, idle_clients: list["Client"]) -> None:
        self._idle_clients = idle_clients

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def send_call(self, call: Call, data: bytes) -> None:
        self._call = call
        self._transport.write(data)

    def data_received(self, data: bytes) -> None:
        call = self._call
        call.is_refused |= data.startswith((b"HTTP/1.1 4", b"HTTP/1.1 5"))
        if b'"content"' in data:
            call.chunk_times.append(time.monotonic())
        if b'"role":"assistant"' in data:
            call.first_token_s = time.monotonic() - call.due_at
        if data.endswith(b"}" if call.is_refused else b"\r\n0\r\n\r\n"):
            self._idle_clients.append(self)


async def send_requests(address: str, requests: list[tuple[float, bytes]]) -> list[Call]:
    idle_clients: list[Client] = []
    calls, loop, started_at = [], asyncio.get_running_loop(), time.monotonic()

    async def connect_and_send(call: Call, data: bytes) -> None:
        create_client = functools.partial(Client, idle_clients)
        _, client = await loop.create_connection(create_client, *split_address(address))
        client.send_call(call, data)

    async with asyncio.TaskGroup() as group:
        for due_s, data in requests:
            call = Call(started_at + due_s)
            if call.due_at > time.monotonic():
                await asyncio.sleep(call.due_at - time.monotonic())
            if idle_clients:
                idle_clients.pop().send_call(call, data)
            else:
                group.create_task(connect_and_send(call, data))
            if due_s >= WARMUP_S:
                calls.append(call)
    return calls


def encode_requests(
    requests: list[Request], api_keys: Sequence[str], *, key_share: float = 0.0
) -> list[tuple[float, bytes]]:
    keys_by_tenant, encoded = dict(zip(list_tenants(requests), api_keys, strict=True)), []
    for index, request in enumerate(requests):
        row, is_keyed = request.row, index * key_share % 1 < key_share
        message = {"role": "user", "content": build_text(request.text_key, 4 * row.prompt_tokens)}
        body = msgspec.json.encode(
            {"model": MODEL, "messages": [message], "stream": True, "max_tokens": row.output_tokens}
        )
        key_header = f"Idempotency-Key: {uuid.uuid4()}\r\n" if is_keyed else ""
        head = (
            f"POST /v1/chat/completions HTTP/1.1\r\nHost: router\r\nContent-Length: {len(body)}\r\n"
            f"{key_header}Authorization: Bearer {keys_by_tenant[row.tenant]}\r\n\r\n"
        )
        encoded.append((row.arrival_ms / 1000, head.encode() + body))
    return encoded


def read_counters(process: psutil.Process) -> dict[str, float]:
    paths = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return {
        "cpu_ms": sum(int(path.read_text().split()[0]) for path in paths) / 1e6,
        "kernel_ms": 1000 * process.cpu_times().system,
        "reads": process.io_counters().read_count,
        "writes": process.io_counters().write_count,
        "wake_ups": process.num_ctx_switches().voluntary,
    }
