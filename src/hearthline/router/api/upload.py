"""The body of a file upload, which its handler reads while it arrives."""

import asyncio
import socket

import httptools

from hearthline.protocol.errors import RequestError
from hearthline.router.api.channel import Channel
from hearthline.router.api.errors import BODY_TIMED_OUT, INVALID_FRAMING
from hearthline.router.api.messages import ChunkedDecoder

MAX_READ_BYTES = 1 << 30
"""The limit on one body, with what is discarded.

Most clients read a refusal only after sending the whole body.
"""
IDLE_TIMEOUT_S = 30.0

_PAUSE_BYTES = 1 << 20
_MAX_BUFFER_BYTES = 6 << 20
_MAX_PAUSE_S = 0.5
"""HAProxy's `tcp-ut` closes a connection whose receive window stays at 0 for 2 s."""
_RECEIVE_BUFFER_BYTES = 256 << 10
"""Linux doubles this, and reopens a window only after a read of 1/16 of the buffer or more."""


class Upload:
    """Buffers an upload's body for its handler.

    While its reader is behind, it takes one read from the socket in each `_MAX_PAUSE_S`.
    """

    def __init__(self, channel: Channel, *, is_chunked: bool) -> None:
        self.is_complete = False
        self._channel = channel
        self._buffer = bytearray()
        self._decoder = ChunkedDecoder(self._buffer) if is_chunked else None
        self._is_invalid = False
        self._has_input = asyncio.Event()
        self._resume_timer: asyncio.TimerHandle | None = None
        channel.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)

    @property
    def has_consumed_next_request(self) -> bool:
        return self._decoder is not None and self._decoder.has_consumed_next_request

    def feed_data(self, data: bytes, *, is_last: bool) -> None:
        """Buffer `data`. `is_last` says that the connection passes no further data."""
        if not self._decoder:
            self._buffer += data
            self.is_complete = is_last
        elif not self._is_invalid:
            try:
                self.is_complete = self._decoder.feed_data(data)
                self._is_invalid = is_last and not self.is_complete
            except httptools.HttpParserError:
                self._is_invalid = True
        self._has_input.set()
        if len(self._buffer) >= _PAUSE_BYTES and not (self._resume_timer or self.is_complete):
            self._channel.pause_reading()
            delay_s = _MAX_PAUSE_S if len(self._buffer) < _MAX_BUFFER_BYTES else IDLE_TIMEOUT_S
            self._resume_timer = asyncio.get_running_loop().call_later(delay_s, self.resume_reading)

    async def read_data(self) -> bytes:
        """Return the next part of the body, or nothing at its end. Raises `RequestError`."""
        while not (self._buffer or self.is_complete):
            if self._is_invalid:
                raise RequestError(INVALID_FRAMING)
            self._has_input.clear()
            try:
                await asyncio.wait_for(self._has_input.wait(), IDLE_TIMEOUT_S)
            except TimeoutError:
                raise RequestError(BODY_TIMED_OUT) from None
        data = bytes(self._buffer)
        self._buffer.clear()
        self.resume_reading()
        return data

    def resume_reading(self) -> None:
        if self._resume_timer:
            self._resume_timer.cancel()
            self._resume_timer = None
            self._channel.resume_reading()
