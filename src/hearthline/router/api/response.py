"""Writes the response of a call that has a handler."""

import functools
import time
from email.utils import formatdate
from http.client import responses as status_phrases

import msgspec

from hearthline.journal.records import Receipt, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.router.api.calls import Call
from hearthline.router.api.channel import Channel
from hearthline.router.api.errors import build_error_headers, render_error
from hearthline.router.api.gate import Gate
from hearthline.router.api.inputs import get_api_key
from hearthline.standby.table import SlotWriter

_format_date = functools.lru_cache(maxsize=1)(functools.partial(formatdate, usegmt=True))


class Response(msgspec.Struct, gc=False):
    """A response that is not streamed."""

    body: bytes
    """JSON, or empty with `status` 204."""
    status: int = 200
    headers: dict[str, str] = {}
    delivery: tuple[RequestInfo, Receipt] | None = None
    """The receipt to report once the client has acknowledged the whole response."""


def create_error_response(failure: Failure, *, may_retry: bool = True) -> Response:
    body = msgspec.json.encode({"error": render_error(failure)})
    return Response(body, failure.status, build_error_headers(failure, may_retry=may_retry))


class ResponseWriter:
    """Writes one call's response, as a whole, a stream or a download.

    Its methods raise `ConnectionError` if the client has left or does not read.
    """

    __slots__ = ("_call", "_gate", "_has_head", "channel", "is_keep_alive")

    def __init__(self, channel: Channel, gate: Gate, call: Call) -> None:
        self.channel = channel
        self.is_keep_alive = call.head.is_keep_alive
        self._gate = gate
        self._call = call
        self._has_head = False

    async def send_response(self, response: Response) -> None:
        headers, body, delivery = response.headers, response.body, response.delivery
        if body:
            headers |= {"Content-Type": "application/json", "Content-Length": str(len(body))}
        data = self._encode_response(response.status, headers, body)
        if delivery and self.channel.needs_path_check:
            self._write(data[:1])
            await self.channel.check_path()
            data = data[1:]
        self._write(data)
        self.watch_delivery(delivery)
        await self.channel.wait_until_writable()

    def start_stream(self, headers: dict[str, str], standby_slot: SlotWriter | None) -> None:
        """Send the head of a 200 of unknown length. The caller frames the body in chunks."""
        headers["Transfer-Encoding"] = "chunked"
        head = self._encode_response(200, headers, b"")
        if standby_slot:
            standby_slot.record_write(self.channel.written_bytes + len(head), b"", 0)
        self._write(head)

    def start_download(self, headers: dict[str, str]) -> None:
        """Send the head of a 200 with a `Content-Length`. The caller then calls `send_data`."""
        self._write(self._encode_response(200, headers, b""))

    async def send_data(self, data: bytes) -> None:
        self._write(data)
        await self.channel.wait_until_writable()

    def watch_delivery(self, delivery: tuple[RequestInfo, Receipt] | None) -> None:
        """Report `delivery` if the client acknowledges everything that is written so far."""
        service, end_offset = self._gate.service, self.channel.written_bytes
        headers = self._call.head.headers

        def report_delivery(acknowledged_bytes: int) -> None:
            if delivery and acknowledged_bytes >= end_offset:
                service.report_delivery(*delivery, service.prove_key(get_api_key(headers)))

        self.channel.watch_acknowledgement(report_delivery)

    def _write(self, data: bytes) -> None:
        if self.channel.is_closing:
            raise ConnectionResetError("the client closed the connection")
        self.channel.write(data)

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
