"""A callback-based HTTP/1.1 server for the fake engine and the fake panel.

They need what aiohttp's server does not give: control over the order of events at a half-close,
and a small import cost, because a benchmark runs 500 engine processes.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from http import HTTPStatus
from typing import cast

import httptools
import msgspec

from hearthline.config import ConfigError
from hearthline.protocol.addresses import split_address

MAX_REQUEST_BYTES = 8 << 20
_LISTEN_BACKLOG = 4096
_RESPONSE = b"HTTP/1.1 %d %b\r\nContent-Type: %b\r\nContent-Length: %d\r\n\r\n%b"
_STREAM_HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
)
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Request:
    method: str
    path: str
    body: bytes


RequestHandler = Callable[[Request, "Connection"], None]
"""Responds now or later. A `msgspec.DecodeError` that it raises becomes a 400."""


class Connection(asyncio.Protocol):
    """One client connection, with at most one request in progress."""

    _transport: asyncio.Transport

    def __init__(self, handle_request: RequestHandler, connections: set["Connection"]) -> None:
        self.on_disconnect: Callable[[], None] | None = None
        """Called once if the client closes or half-closes before the response ends. The
        connection then stays open until the response ends or `close` is called."""
        self._handle_request = handle_request
        self._connections = connections
        self._parser = httptools.HttpRequestParser(self)
        self._url = b""
        self._body_parts: list[bytes] = []
        self._request_bytes = 0
        self._requests: list[Request] = []
        self._keep_alive = True

    def send_response(self, status: HTTPStatus, content_type: bytes, body: bytes) -> None:
        self._write(_RESPONSE % (status, status.phrase.encode(), content_type, len(body), body))
        self._end_response()

    def send_json(self, status: HTTPStatus, content: object) -> None:
        self.send_response(status, b"application/json", msgspec.json.encode(content))

    def send_error(self, status: HTTPStatus, message: str, **fields: object) -> None:
        """Send an error in the format of llama-server. `fields` add or replace keys."""
        error = {"code": status.value, "message": message, "type": "invalid_request_error"}
        self.send_json(status, {"error": error | fields})

    def begin_stream(self) -> None:
        self._write(_STREAM_HEAD)

    def send_chunk(self, content: bytes) -> None:
        self._write(b"%x\r\n%b\r\n" % (len(content), content))

    def end_stream(self, content: bytes) -> None:
        self._write(b"%x\r\n%b\r\n0\r\n\r\n" % (len(content), content))
        self._end_response()

    def close(self) -> None:
        self._transport.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._connections.add(self)

    def data_received(self, data: bytes) -> None:
        self._request_bytes += len(data)
        if self._request_bytes > MAX_REQUEST_BYTES:
            message = f"request exceeds {MAX_REQUEST_BYTES} bytes"
            self._reject(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, message)
            return
        was_idle = not self._requests
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._reject(HTTPStatus.BAD_REQUEST, f"invalid HTTP request: {error}")
            return
        if len(self._requests) > 1:
            self.close()  # Pipelining is not supported.
        elif self._requests and was_idle:
            try:
                self._handle_request(self._requests[0], self)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                self.send_error(HTTPStatus.BAD_REQUEST, f"invalid request body: {error}")

    def eof_received(self) -> bool:
        self._keep_alive = False
        return self._notify_disconnect()

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.discard(self)
        self._notify_disconnect()

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_body(self, body: bytes) -> None:
        self._body_parts.append(body)

    def on_message_complete(self) -> None:
        path = self._url.partition(b"?")[0].decode("latin-1")
        method = self._parser.get_method().decode()
        self._requests.append(Request(method, path, b"".join(self._body_parts)))
        self._keep_alive = self._parser.should_keep_alive()
        self._url, self._body_parts, self._request_bytes = b"", [], 0

    def _notify_disconnect(self) -> bool:
        callback, self.on_disconnect = self.on_disconnect, None
        if callback:
            callback()
        return callback is not None

    def _reject(self, status: HTTPStatus, message: str) -> None:
        if not self._requests:
            self.send_error(status, message)
        self.close()

    def _write(self, content: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(content)

    def _end_response(self) -> None:
        self.on_disconnect = None
        self._requests.clear()
        if not self._keep_alive:
            self.close()


@contextlib.asynccontextmanager
async def serve_http(address: str, handle_request: RequestHandler) -> AsyncIterator[str]:
    """Listen on `HOST:PORT` (0 picks a free port) and yield the base URL."""
    connections: set[Connection] = set()
    try:
        server = await asyncio.get_running_loop().create_server(
            lambda: Connection(handle_request, connections),
            *split_address(address),
            backlog=_LISTEN_BACKLOG,
        )
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot listen on {address}: {error}") from error
    try:
        yield f"http://{address.rpartition(':')[0]}:{server.sockets[0].getsockname()[1]}"
    finally:
        server.close()
        for connection in list(connections):
            connection.close()


async def serve_forever(server: contextlib.AbstractAsyncContextManager[str]) -> None:
    """Log the URL of `server` and keep it open until cancelled."""
    async with server as url:
        _logger.info("listening", extra={"url": url})
        await asyncio.Event().wait()
