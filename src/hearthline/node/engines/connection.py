"""One streaming HTTP request to an engine, on a connection of its own.

A cancel closes only the write side, so the engine's own close shows when it has noticed.
"""

import asyncio
import contextlib
import logging
import socket
from typing import cast

import httptools

from hearthline.node.engines.chunks import ChunkTranslator, EngineError, Suspect, classify_error
from hearthline.node.engines.generic import StreamDecoder
from hearthline.node.http import PARSER_ERRORS, Endpoint
from hearthline.node.interfaces import EngineListener
from hearthline.node.output import OutputTooLargeError
from hearthline.protocol.messages import StopReason

_CONNECT_TIMEOUT_S = 2.0
_MAX_ERROR_BODY_BYTES = 1 << 16
_MAX_WITHHELD_BYTES = 1 << 15
_READ_BYTES = 1 << 16
_logger = logging.getLogger(__name__)


class EngineConnection(asyncio.Protocol):
    """Sends one request to an engine, and passes the decoded stream to an `EngineListener`."""

    def __init__(self, request: bytes, decoder: StreamDecoder, listener: EngineListener) -> None:
        self.suspect = Suspect.NOTHING
        """The likely cause of the failure that the listener receives."""
        self._request = request
        self._listener = listener
        self._body = bytearray()
        """The body's part in the current read, which is decoded at once however it is chunked."""
        self.on_body = self._body.extend
        self._parser = httptools.HttpResponseParser(self)
        self.decoder = decoder
        self._translator = ChunkTranslator(listener)
        self._transport: asyncio.Transport | None = None
        self._socket: socket.socket | None = None
        self._status = 0
        self._error_body = b""
        self._has_ended = False
        """Whether the call has finished, failed or been cancelled. Later output is discarded."""
        self._is_closed = False

    async def send_request(self, endpoint: Endpoint) -> None:
        """Raise `OSError`, without any call of the listener, if the engine cannot be reached."""
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            await endpoint.open_connection(
                lambda host: loop.create_connection(lambda: self, host, endpoint.port)
            )

    def abort(self, error: EngineError) -> None:
        """End a call whose connection has failed or timed out."""
        # After a timeout, uvloop has closed the transport, but `is_closing` is still false.
        self._transport = None
        self._report_failure(error)
        self.connection_lost(None)

    def cancel(self) -> None:
        self._has_ended = True
        if self._transport is not None and not self._transport.is_closing():
            # An error means that the engine has reset the connection, which `connection_lost` sees.
            with contextlib.suppress(OSError):
                self._transport.write_eof()

    def has_hidden_output(self) -> bool:
        return self.decoder.has_hidden_output()

    def get_prompt_tokens(self) -> int:
        return self.decoder.get_prompt_tokens()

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
        if self._has_ended:
            transport.close()
        else:
            self._socket = transport.get_extra_info("socket").dup()
            self._transport.write(self._request)
        self._request = b""

    def data_received(self, data: bytes) -> None:
        try:
            try:
                self._parser.feed_data(data)
            finally:
                self._decode_body()
        except Exception as error:
            if error.__context__ or not isinstance(error, PARSER_ERRORS):
                _logger.exception("processing the engine's output failed")
            self._report_failure(EngineError(f"the engine sent invalid HTTP: {error}"))

    def connection_lost(self, exc: Exception | None) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None
        if not self._is_closed:
            self._is_closed = True
            self._end_response()
            self.decoder.close()
            self._listener.handle_close()
            # Reference cycles would keep the output alive until a rare garbage collection.
            del self._listener, self._translator, self._parser

    def on_headers_complete(self) -> None:
        self._status = self._parser.get_status_code()

    def _decode_body(self) -> None:
        data = bytes(self._body)
        self._body.clear()
        if self._has_ended or not data:
            return
        if self._status != 200:
            self._error_body += data[: _MAX_ERROR_BODY_BYTES - len(self._error_body)]
            return
        try:
            for chunk in self.decoder.decode_chunks(data):
                if chunk is None:
                    self._end_response()
                elif not self._has_ended:
                    self._translator.translate_chunk(chunk)
            self._translator.flush_text()
        except EngineError as error:
            self._report_failure(error)
        except OutputTooLargeError as error:
            self._report_failure(EngineError(str(error), StopReason.OUTPUT_TOO_LARGE))

    def on_message_complete(self) -> None:
        self._decode_body()
        if self._status == 200 and not self._has_ended:
            try:
                self.decoder.check_end()
            except EngineError as error:
                self._report_failure(error)
        self._end_response()
        if self._transport is not None:
            self._transport.abort()

    def _report_failure(self, error: EngineError) -> None:
        if not self._has_ended:
            self._translator.flush_text()
        if not self._has_ended:  # The listener may have cancelled the call for that text.
            self._has_ended, self.suspect = True, error.suspect
            self._listener.handle_failure(error.reason, str(error))

    def _end_response(self) -> None:
        if self._has_ended:
            return
        if self._status not in (0, 200):
            self._report_failure(classify_error(self._status, self._error_body))
            return
        try:
            self._translator.finish_stream()
        except EngineError as error:
            self._report_failure(error)
        # An engine that keeps the response open after its last event must not keep the slot.
        self.cancel()
