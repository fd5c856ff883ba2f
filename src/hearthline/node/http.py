"""A minimal HTTP/1.1 client on httptools, for the panel and the engines.

A general client cannot half-close a connection, which is how a call is cancelled, and it would add
a third to the memory of both the agent and the watchdog.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any, TypeVar
from urllib.parse import urlsplit

import httptools
import msgspec

from hearthline.config import ConfigError

MAX_RESPONSE_BYTES = 1 << 20

PARSER_ERRORS = (httptools.HttpParserError, httptools.HttpParserUpgrade)

_MAX_QUOTED_BYTES = 200
_T = TypeVar("_T")


@dataclass(frozen=True, slots=True)
class Endpoint:
    host: str
    port: int
    uses_tls: bool
    authority: str
    target: str

    def encode_request(self, method: str, headers: str = "") -> bytes:
        """Return the request's head. Each line of `headers` ends with CRLF."""
        return (
            f"{method} {self.target} HTTP/1.1\r\nHost: {self.authority}\r\n{headers}\r\n".encode()
        )

    def encode_post(self, fields: dict[str, Any]) -> bytes:
        """Return a whole request with `fields` as its JSON body, the last of its connection."""
        body = msgspec.json.encode(fields)
        headers = f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
        return self.encode_request("POST", f"{headers}Connection: close\r\n") + body

    async def open_connection(self, connect: Callable[[str], Awaitable[_T]]) -> _T:
        """Return `connect(host)`. `localhost` bypasses the resolver, which dead DNS can block."""
        if self.host != "localhost":
            return await connect(self.host)
        with contextlib.suppress(OSError):
            return await connect("::1")
        return await connect("127.0.0.1")


def parse_endpoint(url: str, default_port: int = 0) -> Endpoint:
    try:
        parts = urlsplit(url)
        port = parts.port
    except ValueError as error:
        raise ConfigError(f"invalid URL {url!r}: {error}") from error
    if not parts.hostname or "@" in parts.netloc:
        raise ConfigError(f"invalid URL for host {parts.hostname!r}: expected SCHEME://HOST[:PORT]")
    uses_tls = parts.scheme == "https"
    target = (parts.path or "/") + (f"?{parts.query}" if parts.query else "")
    port = port or default_port or (443 if uses_tls else 80)
    return Endpoint(parts.hostname, port, uses_tls, parts.netloc, target)


class StatusError(ValueError):
    """A response has another status than 200."""

    def __init__(self, status: int, body: bytes) -> None:
        text = " ".join(body[:_MAX_QUOTED_BYTES].decode(errors="replace").split())
        super().__init__(f"HTTP status {status}, expected 200: {text}")
        self.status, self.body = status, body


class _Response:
    """The callbacks of one `HttpResponseParser`."""

    def __init__(self) -> None:
        self.parser = httptools.HttpResponseParser(self)
        self.body = b""
        self.status = 0
        self.is_complete = False
        self.is_reusable = False
        self.is_framed = False
        """Whether the body has a length or chunks. Otherwise the connection's close ends it."""

    def on_header(self, name: bytes, value: bytes) -> None:
        self.is_framed |= name.lower() in (b"content-length", b"transfer-encoding")

    def on_headers_complete(self) -> None:
        self.status = self.parser.get_status_code()

    def on_body(self, data: bytes) -> None:
        self.body += data

    def on_message_complete(self) -> None:
        if self.status < HTTPStatus.OK:  # An interim reply precedes the answer.
            self.status = 0
            return
        self.is_complete = True
        self.is_reusable = self.parser.should_keep_alive()


class HttpPoller:
    """Fetches one URL repeatedly over a persistent connection, one request at a time."""

    def __init__(
        self,
        url: str,
        body: dict[str, Any] | None = None,
        max_bytes: int = MAX_RESPONSE_BYTES,
        headers: str = "",
    ) -> None:
        """With `body`, the method is POST. A GET has `headers`, each of which ends with CRLF."""
        self._max_bytes = max_bytes
        self._endpoint = parse_endpoint(url)
        self._request = self._endpoint.encode_request(
            "GET", f"{headers}Cache-Control: no-cache\r\n"
        )
        if body is not None:
            self._request = self._endpoint.encode_post(body)
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def fetch_body(self, timeout_s: float) -> bytes:
        """Return the body of a 200 response. Raise `OSError`, or `ValueError` for any other."""
        response = _Response()
        try:
            async with asyncio.timeout(timeout_s):
                await self._exchange_messages(response)
        except PARSER_ERRORS as error:
            raise ValueError(f"invalid HTTP response: {error}") from error
        finally:
            # A late answer must never pass for the answer to the next request.
            if not response.is_reusable:
                self.close()
            del response.parser  # It forms a reference cycle.
        if response.status != 200:
            raise StatusError(response.status, response.body)
        return response.body

    def close(self) -> None:
        if self._streams:
            self._streams[1].transport.abort()
            self._streams = None

    async def _exchange_messages(self, response: _Response) -> None:
        if self._streams is None or self._streams[0].at_eof() or self._streams[1].is_closing():
            self.close()
            endpoint = self._endpoint
            tls: dict[str, Any] = {"ssl": True, "server_hostname": endpoint.host}
            options = tls if endpoint.uses_tls else {}
            self._streams = await endpoint.open_connection(
                lambda host: asyncio.open_connection(host, endpoint.port, **options)
            )
        reader, writer = self._streams
        writer.write(self._request)
        received_bytes = 0
        while not response.is_complete and (data := await reader.read(MAX_RESPONSE_BYTES)):
            received_bytes += len(data)
            if received_bytes > self._max_bytes:
                raise ValueError(f"the response exceeds {self._max_bytes} bytes")
            response.parser.feed_data(data)
        if not response.status:
            raise ConnectionResetError("the connection closed before a response")
        if response.is_framed and not response.is_complete:
            raise ConnectionResetError("the connection closed within a response")


async def fetch_body(
    url: str,
    timeout_s: float,
    body: dict[str, Any] | None = None,
    max_bytes: int = MAX_RESPONSE_BYTES,
) -> bytes:
    """Act as `HttpPoller.fetch_body`, on a connection of its own."""
    with contextlib.closing(HttpPoller(url, body, max_bytes)) as poller:
        return await poller.fetch_body(timeout_s)
