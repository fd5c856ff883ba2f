"""A persistent HTTP/1.1 connection to one supervisor, for the exchanges of every tick.

A call takes less than half the CPU time of aiohttp's client; see journal/store.md.
"""

import asyncio
import ssl
from urllib.parse import urlsplit

import httptools

from hearthline.store.dialer import (
    MAX_RESPONSE_BYTES,
    REVOKED_MESSAGE,
    Connection,
    Dialer,
    RevocationCheck,
)
from hearthline.store.interface import StoreUnavailableError


class _HttpConnection(Connection):
    """Carries one request at a time."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._parser = httptools.HttpResponseParser(self)
        self._body = bytearray()
        self._response: asyncio.Future[bytearray] | None = None

    async def fetch_response(self, request: bytes) -> bytearray:
        self._response = self._loop.create_future()
        self._transport.write(request)
        try:
            return await self._response
        except asyncio.CancelledError:
            self.abort()
            raise

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError:
            self.abort()

    def on_body(self, chunk: bytes) -> None:
        self._body += chunk
        if len(self._body) > MAX_RESPONSE_BYTES:
            self.abort()

    def on_message_complete(self) -> None:
        body, self._body = self._body, bytearray()
        if self.is_revoked():
            self._fail_request(REVOKED_MESSAGE)
        elif (status := self._parser.get_status_code()) != 200:
            self._fail_request(f"HTTP {status}: {body[:200].decode(errors='replace').strip()}")
        elif self._response and not self._response.done():
            self._response.set_result(body)
        if not self._parser.should_keep_alive():
            self.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._fail_request("connection lost")
        # Without the cycle through the parser, the TLS buffers are freed now and not at the next
        # garbage collection, which can be hundreds of connections away.
        del self._parser

    def _fail_request(self, reason: str) -> None:
        if self._response and not self._response.done():
            self._response.set_exception(self.create_error(reason))


class SupervisorEndpoint:
    """Posts JSON to one supervisor. Every failure is a `StoreUnavailableError`."""

    def __init__(
        self,
        url: str,
        path: str,
        ssl_context: ssl.SSLContext | None,
        check_revocation: RevocationCheck,
    ) -> None:
        self._url = url
        self._dialer = Dialer(url, ssl_context, lambda: _HttpConnection(url, check_revocation))
        self._lock = asyncio.Lock()
        self._header = (
            f"POST {path} HTTP/1.1\r\nHost: {urlsplit(url).netloc}\r\n"
            "Content-Type: application/json\r\nContent-Length: "
        ).encode()

    async def post_json(self, body: bytes, timeout_s: float) -> bytearray:
        request = b"%b%d\r\n\r\n%b" % (self._header, len(body), body)
        try:
            async with asyncio.timeout(timeout_s), self._lock:
                return await (await self._dialer.wait_for_connection()).fetch_response(request)
        except TimeoutError:
            raise StoreUnavailableError(f"{self._url}: no response in {timeout_s} s") from None

    def close(self) -> None:
        self._dialer.close()
