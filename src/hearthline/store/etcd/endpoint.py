"""Persistent HTTP/1.1 connections to one etcd member, or to its supervisor.

This replaces aiohttp's client on the path of every request; journal/store.md has the costs.
"""

import asyncio
import ssl
from typing import cast
from urllib.parse import urlsplit

import httptools

from hearthline.protocol.pki.credentials import parse_identity
from hearthline.protocol.pki.trust import TrustStore
from hearthline.store.interface import StoreFullError, StoreUnavailableError

MAX_IDLE_CONNECTIONS = 8
MIN_IDLE_CONNECTIONS = 3
"""For a heartbeat, a batch and a retry. In a burst, etcd has no CPU time for handshakes."""
MAX_RESPONSE_BYTES = 256 << 20

_DIAL_TIMEOUT_S = 2.0
_LATE_RESPONSE_TIMEOUT_S = 1.0
"""How long a cancelled request keeps its connection. Dialling again would load a slow member."""
_REVOKED_MESSAGE = "the server's journal credential is revoked"


class _Connection(asyncio.Protocol):
    """Carries one request at a time, and returns to `idle_connections` after each response."""

    def __init__(
        self, url: str, idle_connections: list["_Connection"], trust: TrustStore | None
    ) -> None:
        self._url = url
        self._trust = trust
        self._idle_connections = idle_connections
        self._body = bytearray()
        self._response: asyncio.Future[bytearray] | None = None
        """Of the request that the member has not answered yet."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._parser = httptools.HttpResponseParser(self)
        certificate = self._trust and transport.get_extra_info("peercert")
        self._server = parse_identity(certificate) if certificate else None

    def is_revoked(self) -> bool:
        return bool(self._trust and self._server and self._trust.is_revoked(self._server))

    def send_request(self, request: bytes) -> asyncio.Future[bytearray]:
        self._response = asyncio.get_running_loop().create_future()
        self._response.add_done_callback(self._abort_if_cancelled)
        self.transport.write(request)
        return self._response

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError:
            self._abort_after_read()

    def on_body(self, chunk: bytes) -> None:
        self._body += chunk
        if len(self._body) > MAX_RESPONSE_BYTES:
            self._abort_after_read()

    def on_message_complete(self) -> None:
        response, body = self._response, self._body
        self._response, self._body = None, bytearray()
        if response is None:
            return
        if response.done():
            pass
        elif self.is_revoked():
            response.set_exception(StoreUnavailableError(f"{self._url}: {_REVOKED_MESSAGE}"))
        elif (status := self._parser.get_status_code()) == 200:
            response.set_result(body)
        else:
            error_type = StoreFullError if b"space exceeded" in body else StoreUnavailableError
            reason = body[:200].decode(errors="replace").strip()
            response.set_exception(error_type(f"{self._url}: HTTP {status}: {reason}"))
        if self._parser.should_keep_alive() and len(self._idle_connections) < MAX_IDLE_CONNECTIONS:
            self._idle_connections.append(self)
        else:
            self._abort_after_read()

    def connection_lost(self, exc: Exception | None) -> None:
        if self in self._idle_connections:
            self._idle_connections.remove(self)
        if self._response and not self._response.done():
            self._response.set_exception(StoreUnavailableError(f"{self._url}: connection lost"))
        # Without the cycle through the parser, the TLS buffers are freed now and not at the next
        # garbage collection, which can be hundreds of connections away.
        del self._parser

    def _abort_after_read(self) -> None:
        # uvloop's TLS transport logs a fatal error if it is aborted inside `data_received`.
        asyncio.get_running_loop().call_soon(self.transport.abort)

    def _abort_if_cancelled(self, response: asyncio.Future[bytearray]) -> None:
        if response.cancelled():
            loop = asyncio.get_running_loop()
            loop.call_later(_LATE_RESPONSE_TIMEOUT_S, self._abort_if_unanswered, response)

    def _abort_if_unanswered(self, response: asyncio.Future[bytearray]) -> None:
        if response is self._response:
            self.transport.abort()


class Endpoint:
    """One member's client URL. Every failure is a `StoreUnavailableError`.

    A server that `trust` has revoked gets no request, and its responses are discarded.
    """

    def __init__(
        self,
        url: str,
        ssl_context: ssl.SSLContext | None,
        path_prefix: str = "/v3/",
        trust: TrustStore | None = None,
    ) -> None:
        self.url = url
        self.member_id = 0
        """Of the member that has last answered a batch here."""
        self._trust = trust
        self._parts = urlsplit(url)
        self._ssl_context = ssl_context
        self._header_format = (
            f"POST {path_prefix}%b HTTP/1.1\r\nHost: {self._parts.netloc}\r\n"
            "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
        ).encode()
        self._idle_connections: list[_Connection] = []
        self._dial: asyncio.Task[str | None] | None = None
        """One handshake at a time, so that a slow member is not made slower."""

    def send(self, method: bytes, body: bytes) -> asyncio.Future[bytearray]:
        """POST `body` to `path_prefix` + `method`. It may take effect even after a cancellation."""
        request = self._header_format % (method, len(body), body)
        if connection := self._take_idle_connection():
            return connection.send_request(request)
        return asyncio.create_task(self._connect_and_send(request))

    async def call(self, method: bytes, body: bytes, timeout_s: float) -> bytearray:
        try:
            async with asyncio.timeout(timeout_s):
                return await self.send(method, body)
        except TimeoutError:
            raise StoreUnavailableError(f"{self.url}: no response in {timeout_s} s") from None

    def add_spare_connection(self) -> None:
        """Start a dial in the background, unless `MIN_IDLE_CONNECTIONS` are idle."""
        if len(self._idle_connections) < MIN_IDLE_CONNECTIONS:
            self._start_dial()

    def close(self) -> None:
        if self._dial:
            self._dial.cancel()
        while self._idle_connections:
            self._idle_connections.pop().transport.abort()

    def _take_idle_connection(self) -> _Connection | None:
        while self._idle_connections:
            connection = self._idle_connections.pop()
            if connection.is_revoked():
                connection.transport.abort()
            elif not connection.transport.is_closing():
                return connection
        return None

    async def _connect_and_send(self, request: bytes) -> bytearray:
        while not (connection := self._take_idle_connection()):
            # A cancelled request leaves the handshake running, for the next one to use.
            if failure := await asyncio.shield(self._start_dial()):
                raise StoreUnavailableError(f"{self.url}: {failure}")
        return await connection.send_request(request)

    def _start_dial(self) -> asyncio.Task[str | None]:
        if not self._dial or self._dial.done():
            self._dial = asyncio.create_task(self._open_connection())
        return self._dial

    async def _open_connection(self) -> str | None:
        """Add an idle connection, or return why that failed."""
        try:
            async with asyncio.timeout(_DIAL_TIMEOUT_S):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: _Connection(self.url, self._idle_connections, self._trust),
                    self._parts.hostname or "",
                    self._parts.port or 0,
                    ssl=self._ssl_context,
                )
        except OSError as error:
            return str(error) or f"no connection in {_DIAL_TIMEOUT_S} s"
        if connection.transport.is_closing():
            return "connection lost"
        if connection.is_revoked():
            connection.transport.abort()
            return _REVOKED_MESSAGE
        self._idle_connections.append(connection)
        return None
