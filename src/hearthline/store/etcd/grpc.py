"""Unary gRPC calls, multiplexed on one HTTP/2 connection.

It has only what a client of etcd needs. journal/grpc.md compares it with grpcio and grpclib.
"""

import asyncio
import functools
import struct
from urllib.parse import unquote

import hpack
import msgspec

from hearthline.store.dialer import MAX_RESPONSE_BYTES, REVOKED_MESSAGE, Connection, RevocationCheck
from hearthline.store.interface import StoreFullError, StoreUnavailableError

PROBE_TIMEOUT_S = 1.0
"""A connection that stays silent for this long after a cancellation takes no further call."""

_DATA, _HEADERS, _RESET, _SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
_END_STREAM = _ACK = 1
_END_HEADERS = 4
_HEADER_TABLE_SIZE, _ENABLE_PUSH, _INITIAL_WINDOW_SIZE = 1, 2, 4
_CANCEL_CODE = (8).to_bytes(4)
_MAX_FRAME_BYTES = 16_384
_MAX_STREAM_ID = (1 << 31) - 1
_DEFAULT_WINDOW_BYTES = 65_535
_RECEIVE_WINDOW_BYTES = 1 << 30
"""The window exceeds `MAX_RESPONSE_BYTES`, so that no stream needs an update."""
_FRAME_HEADER = struct.Struct(">IBI")
"""The length and the type; the flags; the stream ID."""
_MESSAGE_HEADER = struct.Struct(">BI")
"""Whether the message is compressed, and its length."""
_SETTING = struct.Struct(">HI")


def _encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes = b"") -> bytes:
    return _FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id) + payload


def _encode_preface(stream_window_bytes: int) -> bytes:
    # Without a header table, each block of headers can be decoded by itself, or skipped.
    settings = (
        (_HEADER_TABLE_SIZE, 0),
        (_ENABLE_PUSH, 0),
        (_INITIAL_WINDOW_SIZE, stream_window_bytes),
    )
    payload = b"".join(_SETTING.pack(*each) for each in settings)
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + _encode_frame(_SETTINGS, 0, 0, payload)


class _Call(msgspec.Struct):
    response: asyncio.Future[bytes]
    request: bytes
    """The framed message, until all of it is sent."""
    window_bytes: int
    sent_bytes: int = 0
    body: bytearray = msgspec.field(default_factory=bytearray)


class GrpcConnection(Connection):
    """An HTTP/2 client connection that sends each call on a stream of its own."""

    _stream_window_bytes = _RECEIVE_WINDOW_BYTES

    def __init__(self, url: str, check_revocation: RevocationCheck) -> None:
        super().__init__(url, check_revocation)
        self._calls: dict[int, _Call] = {}
        """The open calls by stream ID."""
        self._stream_id = -1
        self._input = b""
        self._output: list[bytes] = []
        self._has_unsent_data = False
        self._window_bytes = self._initial_window_bytes = _DEFAULT_WINDOW_BYTES
        self._unacknowledged_bytes = 0
        self._probe_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._output.append(_encode_preface(self._stream_window_bytes))
        self._add_frame(_WINDOW_UPDATE, 0, 0, _RECEIVE_WINDOW_BYTES.to_bytes(4))
        self._flush_output()

    def start_call(self, path: str, message: bytes) -> asyncio.Future[bytes]:
        """Return the future of the response's message. The connection must be usable."""
        self._stream_id = stream_id = self._stream_id + 2
        self.is_retired = stream_id == _MAX_STREAM_ID
        response = _Response(loop=self._loop)
        response.connection, response.stream_id = self, stream_id
        request = _MESSAGE_HEADER.pack(0, len(message)) + message
        self._calls[stream_id] = call = _Call(response, request, self._initial_window_bytes)
        self._add_frame(_HEADERS, _END_HEADERS, stream_id, _encode_headers(self.url, path))
        self._add_data(stream_id, call)
        self._flush_output()
        return response

    def cancel_call(self, stream_id: int) -> None:
        """Reset the call's stream, and find out whether the server or the path to it has died."""
        if self._remove_call(stream_id):
            self._add_frame(_RESET, 0, stream_id, _CANCEL_CODE)
            if not self._probe_timer:
                # Settings must be acknowledged, and unlike pings, etcd does not limit their rate.
                self._add_frame(_SETTINGS, 0, 0)
                self._probe_timer = self._loop.call_later(PROBE_TIMEOUT_S, self._retire)
            self._flush_output()

    def data_received(self, data: bytes) -> None:
        if self._probe_timer:
            self._probe_timer.cancel()
            self._probe_timer = None
        data, start = self._input + data, 0
        while (payload_start := start + _FRAME_HEADER.size) <= len(data):
            length_and_type, flags, stream_id = _FRAME_HEADER.unpack_from(data, start)
            if (length := length_and_type >> 8) > _MAX_FRAME_BYTES:
                self._fail_calls("the response is not HTTP/2")
                return
            if payload_start + length > len(data):
                break
            start = payload_start + length
            frame_type, payload = length_and_type & 0xFF, data[payload_start:start]
            if stream_id:
                self._handle_stream_frame(frame_type, flags, stream_id, payload)
            else:
                self._handle_connection_frame(frame_type, flags, payload)
        self._input = data[start:]
        if self._has_unsent_data:
            self._has_unsent_data = False
            # The shortest first, so that a large request delays no other.
            for stream_id, call in sorted(self._calls.items(), key=lambda e: len(e[1].request)):
                self._add_data(stream_id, call)
        self._flush_output()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._fail_calls(f"connection lost: {exc}" if exc else "connection lost")

    def _handle_stream_frame(
        self, frame_type: int, flags: int, stream_id: int, payload: bytes
    ) -> None:
        if frame_type == _DATA:
            self._unacknowledged_bytes += len(payload)
            if 2 * self._unacknowledged_bytes > _RECEIVE_WINDOW_BYTES:
                self._add_frame(_WINDOW_UPDATE, 0, 0, self._unacknowledged_bytes.to_bytes(4))
                self._unacknowledged_bytes = 0
        if not (call := self._calls.get(stream_id)):
            return
        if frame_type == _DATA:
            call.body += payload
            if len(call.body) > MAX_RESPONSE_BYTES:
                self._fail_calls(f"a response exceeds {MAX_RESPONSE_BYTES} bytes")
            elif flags & _END_STREAM:
                self._finish_call(stream_id, "the response has no gRPC status")
        elif frame_type == _HEADERS and flags & _END_STREAM:
            self._finish_call(stream_id, _decode_failure(payload))
        elif frame_type == _WINDOW_UPDATE:
            call.window_bytes += int.from_bytes(payload)
        elif frame_type == _RESET:
            call.request = b""
            self._finish_call(stream_id, f"stream reset with code {int.from_bytes(payload)}")

    def _handle_connection_frame(self, frame_type: int, flags: int, payload: bytes) -> None:
        if frame_type == _WINDOW_UPDATE:
            self._window_bytes += int.from_bytes(payload)
        elif frame_type == _PING and not flags & _ACK:
            self._add_frame(_PING, _ACK, 0, payload)
        elif frame_type == _SETTINGS and not flags & _ACK and not len(payload) % _SETTING.size:
            previous_bytes, settings = self._initial_window_bytes, _SETTING.iter_unpack(payload)
            self._initial_window_bytes = dict(settings).get(_INITIAL_WINDOW_SIZE, previous_bytes)
            for call in self._calls.values():
                call.window_bytes += self._initial_window_bytes - previous_bytes
            self._add_frame(_SETTINGS, _ACK, 0)
        elif frame_type == _GOAWAY:
            self._retire()
            for stream_id in [each for each in self._calls if each > int.from_bytes(payload[:4])]:
                self._finish_call(stream_id, "the server is closing the connection")

    def _add_data(self, stream_id: int, call: _Call) -> None:
        request = call.request
        while (start := call.sent_bytes) < len(request):
            max_bytes = min(_MAX_FRAME_BYTES, self._window_bytes, call.window_bytes)
            if max_bytes <= 0:
                self._has_unsent_data = True
                return
            payload = request[start : start + max_bytes]
            self._window_bytes -= len(payload)
            call.window_bytes -= len(payload)
            call.sent_bytes += len(payload)
            self._add_frame(
                _DATA, _END_STREAM * (call.sent_bytes == len(request)), stream_id, payload
            )
        call.request = b""

    def _add_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes = b"") -> None:
        self._output.append(_encode_frame(frame_type, flags, stream_id, payload))

    def _flush_output(self) -> None:
        if self._output:
            if not self._transport.is_closing():
                self._transport.write(b"".join(self._output))
            self._output.clear()

    def _finish_call(self, stream_id: int, failure: str) -> None:
        if not (call := self._remove_call(stream_id)):
            return
        if call.request:  # The server has answered before the end of the request.
            self._add_frame(_RESET, 0, stream_id, _CANCEL_CODE)
        body, message_start = call.body, _MESSAGE_HEADER.size
        if self.is_revoked():
            call.response.set_exception(self.create_error(REVOKED_MESSAGE))
        elif failure:
            error_type = StoreFullError if "space exceeded" in failure else StoreUnavailableError
            call.response.set_exception(error_type(f"{self.url}: {failure}"))
        elif body[:message_start] != _MESSAGE_HEADER.pack(0, max(0, len(body) - message_start)):
            call.response.set_exception(self.create_error("the response is not one gRPC message"))
        else:
            call.response.set_result(bytes(memoryview(body)[message_start:]))

    def _fail_calls(self, failure: str) -> None:
        self.abort()
        for stream_id in list(self._calls):
            self._finish_call(stream_id, failure)

    def _remove_call(self, stream_id: int) -> _Call | None:
        call = self._calls.pop(stream_id, None)
        if self.is_retired and not self._calls:
            self.abort()
        return call

    def _retire(self) -> None:
        """Take no new calls. The open ones continue, because the server may only be slow."""
        self.is_retired = True
        if not self._calls:
            self.abort()


class FirstMessageConnection(GrpcConnection):
    """A gRPC connection for streaming calls of which only the first message is needed.

    A streaming call returns its first message. Flow control then blocks the server's handler.
    """

    _stream_window_bytes = _DEFAULT_WINDOW_BYTES

    def _handle_stream_frame(
        self, frame_type: int, flags: int, stream_id: int, payload: bytes
    ) -> None:
        super()._handle_stream_frame(frame_type, flags, stream_id, payload)
        if (call := self._calls.get(stream_id)) and len(call.body) >= _MESSAGE_HEADER.size:
            end = _MESSAGE_HEADER.size + _MESSAGE_HEADER.unpack_from(call.body)[1]
            if len(call.body) >= end:
                del call.body[end:]
                self._finish_call(stream_id, "")


class _Response(asyncio.Future[bytes]):
    """Cancels its call without a done callback, which would cost every call a turn of the loop."""

    connection: GrpcConnection
    stream_id: int

    def cancel(self, msg: object = None) -> bool:
        self.connection.cancel_call(self.stream_id)
        return super().cancel(msg)


@functools.lru_cache(maxsize=256)
def _encode_headers(url: str, path: str) -> bytes:
    scheme, _, authority = url.partition("://")
    headers = {":method": "POST", ":scheme": scheme, ":path": path, ":authority": authority}
    headers |= {"content-type": "application/grpc", "te": "trailers"}
    never_indexed = [hpack.NeverIndexedHeaderTuple(*each) for each in headers.items()]
    return hpack.Encoder().encode(never_indexed, huffman=False)


@functools.lru_cache(maxsize=16)
def _decode_failure(header_block: bytes) -> str:
    """Return the error that a response's last headers state, or "" for a success."""
    try:
        headers = {str(name): str(value) for name, value in hpack.Decoder().decode(header_block)}
    except hpack.HPACKError as error:
        return f"invalid response headers: {error}"
    if (status := headers.get("grpc-status")) is None:
        return f"HTTP {headers.get(':status')} without a gRPC status"
    message = unquote(headers.get("grpc-message", ""))[:200]
    return "" if status == "0" else f"gRPC status {status}: {message}"
