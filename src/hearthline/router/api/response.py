"""Writes the response of a call that has a handler."""

import asyncio
import functools
import time
from email.utils import formatdate
from http.client import responses as status_phrases

import msgspec

from hearthline.journal.records import Receipt, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.router.api.errors import build_error_headers, render_error
from hearthline.router.api.gate import Call, Gate
from hearthline.router.api.socket_wait import (
    has_peer_closed,
    has_peer_reset,
    is_send_buffer_full,
    wait_until_writable,
)

WRITE_TIMEOUT_S = 30.0
"""A client that does not accept one write within this time is disconnected."""
WRITE_BUFFER_BYTES = 64 << 10

_SLICE_BYTES = 16 << 10
"""One TLS record."""
_TIMEOUT_MESSAGE = f"the client did not read a write within {WRITE_TIMEOUT_S:g} s"
_format_date = functools.lru_cache(maxsize=1)(functools.partial(formatdate, usegmt=True))


class Response(msgspec.Struct, gc=False):
    """A response that is not streamed."""

    body: bytes
    """JSON, or empty with `status` 204."""
    status: int = 200
    headers: dict[str, str] = {}
    delivery: tuple[RequestInfo, Receipt] | None = None
    """To be reported once the whole response is written."""


def create_error_response(failure: Failure, *, may_retry: bool = True) -> Response:
    body = msgspec.json.encode({"error": render_error(failure)})
    return Response(body, failure.status, build_error_headers(failure, may_retry=may_retry))


class ResponseWriter:
    """Its methods raise `ConnectionError` if the client has left or does not read."""

    __slots__ = (
        "_call",
        "_gate",
        "_has_head",
        "_resumed",
        "is_keep_alive",
        "transport",
    )

    def __init__(self, transport: asyncio.Transport, gate: Gate, call: Call) -> None:
        self.transport = transport
        self.is_keep_alive = call.head.is_keep_alive
        self._gate = gate
        self._call = call
        self._has_head = False
        self._resumed: asyncio.Event | None = None
        """Exists while the transport's buffer is above its limit."""

    def pause_writing(self) -> None:
        self._resumed = asyncio.Event()

    def resume_writing(self) -> None:
        if self._resumed:
            self._resumed.set()
            self._resumed = None

    async def send_response(self, response: Response) -> None:
        headers, body = response.headers, response.body
        if body:
            headers |= {"Content-Type": "application/json", "Content-Length": str(len(body))}
        data = self._encode_response(response.status, headers, body)
        await self.finish_response(data, is_delivery=response.delivery is not None)

    def start_stream(self, headers: dict[str, str]) -> None:
        """Send the head of a 200 of unknown length. The caller frames the body in chunks."""
        headers["Transfer-Encoding"] = "chunked"
        self.transport.set_write_buffer_limits(high=WRITE_BUFFER_BYTES)  # TLS starts with 512 KiB.
        self._write(self._encode_response(200, headers, b""))

    async def finish_response(self, data: bytes, *, is_delivery: bool = True) -> None:
        """Write the last bytes, and wait until the transport has passed them on."""
        # A TLS transport reports a FIN without `close_notify` only some iterations later.
        if is_delivery and not self.transport.is_closing() and has_peer_closed(self.transport):
            raise ConnectionResetError("the client closed the connection")
        if len(data) > WRITE_BUFFER_BYTES:
            await self._write_slices(data)
        else:
            self._write(data)
        if self.transport.get_write_buffer_size():
            self.transport.set_write_buffer_limits(high=1, low=0)
            await self.drain_buffer()
            if has_peer_reset(self.transport):  # A reset empties uvloop's buffer too.
                raise ConnectionResetError("the client reset the connection")
            self.transport.set_write_buffer_limits(high=WRITE_BUFFER_BYTES)
        if self.transport.get_extra_info("sslcontext") and is_send_buffer_full(self.transport):
            await self._drain_underlying_buffer()

    async def _drain_underlying_buffer(self) -> None:
        """A TLS transport does not report the buffer between it and the kernel."""
        try:
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                await wait_until_writable(self.transport)
        except TimeoutError:
            raise ConnectionResetError(_TIMEOUT_MESSAGE) from None
        if has_peer_reset(self.transport):
            raise ConnectionResetError("the client reset the connection")

    async def drain_buffer(self) -> None:
        if self._resumed:
            try:
                async with asyncio.timeout(WRITE_TIMEOUT_S):
                    await self._resumed.wait()
            except TimeoutError:
                raise ConnectionResetError(_TIMEOUT_MESSAGE) from None

    async def _write_slices(self, data: bytes) -> None:
        """A TLS transport passes a write of any size to a buffer that it does not report."""
        self.transport.set_write_buffer_limits(high=WRITE_BUFFER_BYTES)
        try:
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                for start in range(0, len(data), _SLICE_BYTES):
                    await self.drain_buffer()
                    self._write(data[start : start + _SLICE_BYTES])
        except TimeoutError:
            raise ConnectionResetError(_TIMEOUT_MESSAGE) from None

    def _write(self, data: bytes) -> None:
        if self.transport.is_closing():
            raise ConnectionResetError("the client closed the connection")
        self.transport.write(data)

    def _encode_response(self, status: int, headers: dict[str, str], body: bytes) -> bytes:
        if self._has_head:
            raise ConnectionAbortedError("an error followed the head of a stream")
        self._has_head = True
        head = f"HTTP/1.1 {status} {status_phrases.get(status, '')}\r\n"
        head += f"Date: {_format_date(int(time.time()))}\r\n"
        for name, value in headers.items():
            head += f"{name}: {value}\r\n"
        self.is_keep_alive &= not self._gate.service.is_draining
        return self._gate.encode_response(self._call, head.encode(), body, self.is_keep_alive)
