"""The production HTTP server of a simulated router, and a client's calls to it."""

import asyncio
import contextlib
import json
import types
from dataclasses import dataclass, field

import httptools

from hearthline.router.api.batches.endpoints import serve_batches
from hearthline.router.api.channel import _TcpInfo
from hearthline.router.api.connection import ClientConnection
from hearthline.router.api.conversations.jobs import serve_conversations
from hearthline.router.api.organization.routes import build_organization_routes
from hearthline.router.api.server import ApiServer

_ONE_WAY_DELAY_S = 0.002
_TCP_ESTABLISHED = 1


@dataclass
class Reply:
    status: int = 0
    """0 if the connection ended before the whole response."""
    headers: dict[str, str] = field(default_factory=dict)
    content: bytes = b""

    @property
    def body(self) -> dict:
        """The JSON body, the last `response` of a Responses stream, or else nothing."""
        if "event-stream" not in self.headers.get("content-type", ""):
            return json.loads(self.content) if self.status else {}
        lines = [each for each in self.content.split(b"\n")[:-1] if each.startswith(b"data: {")]
        events = [json.loads(each.removeprefix(b"data: ")) for each in lines]
        return next((each["response"] for each in reversed(events) if "response" in each), {})

    @property
    def is_retryable(self) -> bool:
        """Whether OpenAI's SDKs would send the call again."""
        if advice := self.status and self.headers.get("x-should-retry"):
            return advice == "true"
        return self.status in (0, 429) or self.status >= 500


class _Connection(ClientConnection):
    """A connection without a socket. Its `Exchange` is the transport."""

    def connection_made(self, transport):
        self._limit.add_connection(self)
        self._transport = transport
        self.socket = types.SimpleNamespace(setsockopt=lambda *_: None, getsockopt=lambda *_: 0)

    def _read_tcp_info(self):
        return _TcpInfo(_TCP_ESTABLISHED, 0, self._transport.received_bytes)


def start_api_server(router) -> ApiServer:
    """Start the public port's handlers and loops. Call this in the router's process."""
    memory = router.memory.create_part(128 << 20)
    server = ApiServer(router.service, router.catalogue, router.runtime, 1000, memory)
    server.application.add_routes(build_organization_routes(router))
    for loop in server.start(), *serve_batches(server, router), *serve_conversations(router):
        router.runtime.spawn_task(loop)
    return server


class Exchange:
    """One connection with one call. It has the methods of a transport and of a parser's handler."""

    def __init__(self, server, process):
        self.received_bytes = 0
        self._process = process
        self._client = process.scheduler.main_process
        self._reply, self._result = Reply(), self._client.create_future()
        self._parser = httptools.HttpResponseParser(self)
        self._connection = _Connection(
            server.gate, server._limit, server.application.serve_request, None
        )

    async def send_request(self, data: bytes) -> Reply:
        process, connection = self._process, self._connection
        if process.has_exited:
            return self._reply
        process.exit_callbacks[self.close] = None
        process.call_later(_ONE_WAY_DELAY_S, connection.connection_made, self)
        process.call_later(_ONE_WAY_DELAY_S, connection.data_received, data)
        try:
            return await self._result
        finally:
            del process.exit_callbacks[self.close]
            process.call_later(_ONE_WAY_DELAY_S, connection.connection_lost, None)

    def disconnect(self):
        """Close the client's end now."""
        with contextlib.suppress(asyncio.InvalidStateError):
            self._result.set_result(self._reply)

    def write(self, data):
        self._client.call_later(_ONE_WAY_DELAY_S, self._receive_data, bytes(data))

    def close(self):
        self._client.call_later(_ONE_WAY_DELAY_S, self.disconnect)

    abort = close

    def is_closing(self):
        return False

    def pause_reading(self):
        """The whole request arrives in one read."""

    resume_reading = pause_reading

    def on_header(self, name, value):
        self._reply.headers[name.decode().lower()] = value.decode()

    def on_body(self, data):
        self._reply.content += data

    def on_message_complete(self):
        self._reply.status = self._parser.get_status_code()
        self.disconnect()

    def _receive_data(self, data):
        if not self._result.done():
            self.received_bytes += len(data)
            self._parser.feed_data(data)


def encode_request(method, path, body, headers) -> bytes:
    content = (
        body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
    )
    headers = {"Content-Type": "application/json", "Content-Length": len(content), **headers}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"{method} /v1/{path} HTTP/1.1\r\n{lines}\r\n".encode() + content
