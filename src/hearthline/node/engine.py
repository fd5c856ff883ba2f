"""The client of an OpenAI-compatible engine.

Each call has a connection of its own. A cancel closes only the write side, so the engine's own
close shows when it has noticed.
"""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Callable
from typing import cast

import httptools
import msgspec

from hearthline.node.chunks import ChunkTranslator, EngineError, classify_error
from hearthline.node.config import EngineConfig
from hearthline.node.http import PARSER_ERRORS, Endpoint, HttpPoller, parse_endpoint
from hearthline.node.interfaces import EngineCall, EngineListener
from hearthline.node.output import OutputTooLargeError
from hearthline.node.sse import SseDecoder
from hearthline.protocol.messages import StopReason
from hearthline.runtime import Runtime

_CONNECT_TIMEOUT_S = 2.0
_HEALTH_TIMEOUT_S = 2.0
_HEALTHY_INTERVAL_S = 1.0
_UNHEALTHY_INTERVAL_S = 0.25
_MAX_ERROR_BODY_BYTES = 1 << 16
_MAX_WITHHELD_BYTES = 1 << 15
_READ_BYTES = 1 << 16
_STREAM_FIELDS = {"stream": True, "stream_options": {"include_usage": True}}
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_logger = logging.getLogger(__name__)


class _HttpCall(asyncio.Protocol):
    """The protocol of one connection, and the callbacks of its `HttpResponseParser`."""

    def __init__(self, request: bytes, listener: EngineListener) -> None:
        self._request = request
        self._listener = listener
        self._parser = httptools.HttpResponseParser(self)
        self._decoder = SseDecoder()
        self._translator = ChunkTranslator(listener)
        self._transport: asyncio.Transport | None = None
        self._socket: socket.socket | None = None
        self._status = 0
        self._error_body = b""
        self._is_settled = False
        """Whether the call has finished, failed or been cancelled. Later output is discarded."""
        self._is_closed = False

    def cancel(self) -> None:
        self._is_settled = True
        if self._transport is not None and not self._transport.is_closing():
            # An error means that the engine has reset the connection, which `connection_lost` sees.
            with contextlib.suppress(OSError):
                self._transport.write_eof()

    def pause_output(self) -> None:
        # Unlike `pause_reading`, a low-water mark lets the engine's close wake the loop at once.
        if self._socket is not None:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, _MAX_WITHHELD_BYTES)

    def resume_output(self) -> None:
        if self._socket is None:
            return
        try:
            data = self._socket.recv(_READ_BYTES, socket.MSG_DONTWAIT)
        except OSError:
            data = b""  # Nothing was withheld, or the transport is about to see a reset.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        if data:
            self.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._is_settled:
            transport.close()
        else:
            self._socket = transport.get_extra_info("socket").dup()
            self._transport.write(self._request)
        self._request = b""

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except PARSER_ERRORS as error:
            if error.__context__:
                _logger.exception("processing the engine's output failed")
            self.report_failure(EngineError(f"the engine sent invalid HTTP: {error}"))

    def connection_lost(self, exc: Exception | None) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None
        if not self._is_closed:
            self._is_closed = True
            self._end_response()
            self._listener.handle_close()
            # Reference cycles would keep the output alive until a rare garbage collection.
            del self._listener, self._translator, self._parser

    def on_headers_complete(self) -> None:
        self._status = self._parser.get_status_code()

    def on_body(self, data: bytes) -> None:
        if self._is_settled:
            return
        if self._status != 200:
            self._error_body += data[: _MAX_ERROR_BODY_BYTES - len(self._error_body)]
            return
        try:
            for payload in self._decoder.decode_payloads(data):
                if payload == b"[DONE]":
                    self._end_response()
                elif payload and not self._is_settled:
                    self._translator.translate_payload(payload)
        except EngineError as error:
            self.report_failure(error)
        except OutputTooLargeError as error:
            self.report_failure(EngineError(str(error), StopReason.OUTPUT_TOO_LARGE))

    def on_message_complete(self) -> None:
        self._end_response()
        if self._transport is not None:
            self._transport.abort()

    def report_failure(self, error: EngineError) -> None:
        if not self._is_settled:
            self._is_settled = True
            self._listener.handle_failure(error.reason, str(error))

    def _end_response(self) -> None:
        if self._is_settled:
            return
        if self._status not in (0, 200):
            self.report_failure(classify_error(self._status, self._error_body))
            return
        try:
            self._translator.finish_stream()
        except EngineError as error:
            self.report_failure(error)
        # An engine that keeps the response open after its last event must not keep the slot.
        self.cancel()


class HttpEngine:
    def __init__(self, config: EngineConfig, runtime: Runtime) -> None:
        root_url = config.url.rstrip("/")
        self._endpoint = parse_endpoint(f"{root_url}/v1/chat/completions")
        self._health_poller = HttpPoller(root_url + config.health_path)
        self._fixed_fields = config.extra_request_fields | _STREAM_FIELDS
        self._runtime = runtime
        self._handle_health: Callable[[bool], None] = lambda _: None

    def start_call(self, body: bytes, listener: EngineListener) -> EngineCall:
        try:
            request = self._encode_request(body)
        except (ValueError, RecursionError) as error:
            call = _HttpCall(b"", listener)
            failure = EngineError(f"invalid request body: {error}", StopReason.INVALID_REQUEST)
            asyncio.get_running_loop().call_soon(_abort_call, call, failure)
        else:
            call = _HttpCall(request, listener)
            self._runtime.spawn_task(self._connect_call(call, self._endpoint))
        return call

    async def watch_health(self, handle_health: Callable[[bool], None]) -> None:
        self._handle_health = handle_health
        last_error = ""
        with contextlib.closing(self._health_poller):
            while True:
                try:
                    await self._health_poller.fetch_body(_HEALTH_TIMEOUT_S)
                    last_error = ""
                except (OSError, ValueError) as error:
                    if repr(error) != last_error:
                        last_error = repr(error)
                        details = {"engine": self._endpoint.authority, "error": last_error}
                        _logger.warning("the engine's health check failed", extra=details)
                handle_health(not last_error)
                interval_s = _UNHEALTHY_INTERVAL_S if last_error else _HEALTHY_INTERVAL_S
                await asyncio.sleep(self._runtime.add_jitter(interval_s))

    def _encode_request(self, body: bytes) -> bytes:
        body = msgspec.json.encode(_decode_fields(body) | self._fixed_fields)
        headers = (
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
            "Connection: close\r\n"
        )
        return self._endpoint.encode_request("POST", headers) + body

    async def _connect_call(self, call: _HttpCall, endpoint: Endpoint) -> None:
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                await loop.create_connection(lambda: call, endpoint.host, endpoint.port)
        except OSError as error:
            self._handle_health(False)
            _abort_call(call, EngineError(f"cannot connect to the engine: {error!r}"))


def _abort_call(call: _HttpCall, error: EngineError) -> None:
    call.report_failure(error)
    call.connection_lost(None)
