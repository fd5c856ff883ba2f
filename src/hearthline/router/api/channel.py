"""A client's byte stream, with or without TLS, and how much of it the client's TCP has received.

Bytes count as delivered once they are acknowledged, or if the client itself resets the connection
before that. An offset counts the bytes on the wire from the start of the
connection, as the kernel does. See journal/acknowledged-delivery.md.
"""

import abc
import asyncio
import errno
import socket
import ssl
import struct
from collections.abc import Callable
from typing import TypeAlias, cast

import msgspec

from hearthline.protocol.batching import Batcher
from hearthline.protocol.tls_session import TlsSession
from hearthline.router.fleet.polling import get_next_step

WRITE_TIMEOUT_S = 30.0
"""A client that is behind, and acknowledges nothing for this long, is disconnected."""
WRITE_BUFFER_BYTES = 64 << 10
MAX_UNACKNOWLEDGED_REPLY_COUNT = 16
"""The limit for one connection. Only a client that pipelines its calls can have more than two."""

_MAX_BATCHED_BYTES = 4 << 10
"""More output does not wait for a batch, so `is_congested` is never late by more than this."""
_POLL_DELAY_S = 0.04
"""Linux delays an acknowledgement by 40 ms, and signals none to the event loop."""
_CLOSING_POLL_DELAY_S = 0.002
_MAX_POLL_DELAY_S = 1.0
"""Up to this, the delay doubles after each poll that leaves a reply unacknowledged."""
_TCP_INFO = struct.Struct("B51xI64xQ")
_TCP_TRANSMISSIONS = struct.Struct("2xB197xQQ")
"""`tcpi_retransmits`, `tcpi_bytes_sent` and `tcpi_bytes_retrans`, which Linux has since 4.19."""
_TCP_TIMES = struct.Struct("52xII8xI")
"""`tcpi_last_data_recv` and `tcpi_last_ack_recv` in ms, and `tcpi_rtt` in microseconds."""
_MAX_UNCHECKED_SILENCE_S = 0.1
"""A client that has been silent for longer, beyond its round trip, may have lost its network."""
_MAX_ACKNOWLEDGEMENT_DELAY_S = 0.25
"""Linux and Windows delay an acknowledgement by at most 0.2 s."""
_PATH_CHECK_TIMEOUT_S = 1.0
_MAX_PATH_POLL_DELAY_S = 0.01
_TCP_ESTABLISHED, _TCP_CLOSE = 1, 7
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)

AcknowledgementHandler: TypeAlias = Callable[[int], None]
"""Takes the offset up to which the client has acknowledged."""


class _TcpInfo(msgspec.Struct, gc=False):
    """Fields of Linux's `struct tcp_info`."""

    state: int
    last_data_recv_ms: int
    acknowledged_bytes: int


class _BorrowedSocket(socket.socket):
    """A view of a transport's socket. uvloop's own builds such an object for every call."""

    __slots__ = ()

    def __del__(self) -> None:
        self.detach()


class Channel(asyncio.Protocol, abc.ABC):
    """Reads and writes one client's socket, and tracks which bytes its TCP has acknowledged.

    A subclass supplies the application protocol.
    """

    __slots__ = (
        "_batcher",
        "_final_offset",
        "_poll_timer",
        "_tls",
        "_transport",
        "_unacknowledged",
        "_unsent",
        "_write_event",
        "is_closing",
        "is_congested",
        "is_path_checked",
        "socket",
        "written_bytes",
    )

    def __init__(self, ssl_context: ssl.SSLContext | None, batcher: Batcher) -> None:
        self.written_bytes = 0
        self.is_closing = False
        """Once true, input and writes are discarded."""
        self.is_congested = False
        """Whether the unsent bytes in the router's memory exceed `WRITE_BUFFER_BYTES`."""
        self.is_path_checked = False
        """Whether a delivery to a silent client must be preceded by `check_path`."""
        self._tls = TlsSession(ssl_context) if ssl_context else None
        self._batcher = batcher
        self._unsent = b""
        """The end of `written_bytes` that waits for a batch of writes."""
        self._unacknowledged: list[tuple[int, AcknowledgementHandler | None]] = []
        """The end of each reply that awaits its acknowledgement, in order."""
        self._final_offset: int | None = None
        """What had been acknowledged when the connection ended."""
        self._poll_timer: asyncio.TimerHandle | None = None
        self._write_event: asyncio.Event | None = None

    @abc.abstractmethod
    def handle_input(self, data: bytes) -> None: ...

    @abc.abstractmethod
    def handle_input_end(self) -> None:
        """React to the client's FIN or `close_notify`, which must lead to `close`."""

    @abc.abstractmethod
    def hold_backlog(self, byte_count: int) -> bool:
        """Return whether there is memory for `byte_count` bytes that wait for the client."""

    @abc.abstractmethod
    def handle_all_acknowledged(self) -> None:
        """React to `has_unacknowledged_reply` becoming false on an open connection."""

    @abc.abstractmethod
    def handle_end(self) -> None:
        """Free the connection's resources. This is called exactly once."""

    @abc.abstractmethod
    def is_reset_by_client(self, acknowledged_bytes: int) -> bool:
        """Return whether the client, and not its network, has sent the reset. It is called once."""

    @property
    def needs_path_check(self) -> bool:
        is_checked = self.is_path_checked and not self.is_closing
        return is_checked and self._measure_silence_s() > _MAX_UNCHECKED_SILENCE_S

    @property
    def was_path_working(self) -> bool:
        """After a reset: whether it came so soon after the client's last packet as its own does."""
        return self._measure_silence_s() < _MAX_UNCHECKED_SILENCE_S + _MAX_ACKNOWLEDGEMENT_DELAY_S

    @property
    def has_unacknowledged_reply(self) -> bool:
        return bool(self._unacknowledged)

    @property
    def has_batched_output(self) -> bool:
        """Whether the next write reaches the socket together with the previous one."""
        return bool(self._unsent)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(WRITE_BUFFER_BYTES)
        self.socket = _BorrowedSocket(fileno=transport.get_extra_info("socket").fileno())
        if self._tls and self._read_tcp_info().state != _TCP_ESTABLISHED:
            self.abort()  # The client gave up in the backlog, so its handshake would be wasted.

    def connection_lost(self, exc: Exception | None) -> None:
        self._end_connection(is_reset=isinstance(exc, ConnectionResetError))

    def data_received(self, data: bytes) -> None:
        if self.is_closing:
            return
        if not (tls := self._tls):
            self.handle_input(data)
            return
        try:
            data = tls.decrypt(data)
        except ssl.SSLError:
            self._send_bytes(tls.take_output())
            self.is_closing, self._tls = True, None
            self.handle_input_end()
            return
        self._send_bytes(tls.take_output())
        if data:
            self.handle_input(data)
        if tls.has_input_ended:
            self.handle_input_end()

    def eof_received(self) -> bool:
        self.handle_input_end()
        return True

    def pause_writing(self) -> None:
        self.is_congested = True

    def resume_writing(self) -> None:
        self.is_congested = False
        self._wake_writer()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()

    def write(self, data: bytes) -> None:
        if not self.is_closing:
            self._send_bytes(self._tls.encrypt(data) if self._tls else data)

    async def wait_until_writable(self) -> None:
        """Wait while the client is behind.

        Raise `ConnectionError` after `WRITE_TIMEOUT_S` without progress, or for lack of memory.
        """
        while self.is_congested or len(self._unacknowledged) >= MAX_UNACKNOWLEDGED_REPLY_COUNT:
            if self._final_offset is not None:
                raise ConnectionResetError("the client closed the connection")
            if not self.hold_backlog(self._transport.get_write_buffer_size()):
                raise ConnectionResetError("the tenant's unread replies exceed its memory")
            self._write_event = self._write_event or asyncio.Event()
            # Linux reports a socket as writable only once a third of its buffer is free.
            acknowledged_bytes = self._read_tcp_info().acknowledged_bytes
            try:
                async with asyncio.timeout(WRITE_TIMEOUT_S):
                    await self._write_event.wait()
            except TimeoutError:
                is_open = self._final_offset is None
                if is_open and self._read_tcp_info().acknowledged_bytes == acknowledged_bytes:
                    message = f"the client read nothing for {WRITE_TIMEOUT_S:g} s"
                    raise ConnectionResetError(message) from None

    async def check_path(self) -> None:
        """Wait until the bytes written so far are acknowledged, which a failed network resets."""
        get_time, delay_s = asyncio.get_running_loop().time, _CLOSING_POLL_DELAY_S
        timeout_at = get_time() + _PATH_CHECK_TIMEOUT_S
        while not self.is_closing and get_time() < timeout_at:
            if self._read_tcp_info().acknowledged_bytes >= self.written_bytes:
                return
            await asyncio.sleep(delay_s := min(2 * delay_s, _MAX_PATH_POLL_DELAY_S))

    def watch_acknowledgement(self, handler: AcknowledgementHandler | None) -> None:
        """Call `handler` once the bytes written so far are acknowledged, or the connection ends."""
        if self._final_offset is not None:
            if handler:
                handler(self._final_offset)
            return
        if self._unacknowledged:
            self._finish_replies(self._read_tcp_info().acknowledged_bytes)
        self._unacknowledged.append((self.written_bytes, handler))
        self._schedule_poll(_POLL_DELAY_S)

    def measure_input_wait_s(self) -> float:
        """Return the time since the socket last received data."""
        return 0.0 if self.is_closing else self._read_tcp_info().last_data_recv_ms / 1000

    def close(self) -> None:
        """Close the connection once everything written is acknowledged.

        An earlier `close_notify` could stay unread. The client's close would then be a reset, which
        acknowledges nothing.
        """
        if self._final_offset is not None:
            return
        self.is_closing = True
        self._flush_output()
        self._finish_replies(acknowledged_bytes := self._read_tcp_info().acknowledged_bytes)
        if acknowledged_bytes < self.written_bytes:
            self._unacknowledged.append((self.written_bytes, None))
            self._schedule_poll(_CLOSING_POLL_DELAY_S)
            return
        if self._tls:
            self._send_bytes(self._tls.encode_close())
            self._flush_output()
        self._transport.close()
        self._end_connection()

    def abort(self) -> None:
        """Close the connection now, and make the kernel drop what is unacknowledged."""
        if self._final_offset is None:
            self._flush_output()
            self._end_connection()
            if self._final_offset != self.written_bytes:
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            self._transport.abort()

    def _send_bytes(self, data: bytes) -> None:
        self.written_bytes += len(data)
        self._unsent += data
        if len(self._unsent) > _MAX_BATCHED_BYTES:
            self._flush_output()
        elif data:
            self._batcher.run_step(Channel._flush_output, self)

    def _flush_output(self) -> None:
        data, self._unsent = self._unsent, b""
        if data and not self._transport.is_closing():
            self._transport.write(data)

    def _schedule_poll(self, delay_s: float) -> None:
        if self._poll_timer:
            self._poll_timer.cancel()
        loop = asyncio.get_running_loop()
        due_at = loop.time() + delay_s
        if not self.is_closing:
            due_at = get_next_step(due_at)
        self._poll_timer = loop.call_at(due_at, self._poll_socket, delay_s)

    def _poll_socket(self, delay_s: float) -> None:
        info, self._poll_timer = self._read_tcp_info(), None
        self._finish_replies(info.acknowledged_bytes)
        if info.state == _TCP_CLOSE:  # After a FIN, the event loop does not notice a reset.
            if not self._transport.is_closing():  # Otherwise `connection_lost` gets the error.
                self.abort()
        elif self._unacknowledged:
            self._schedule_poll(min(2 * delay_s, _MAX_POLL_DELAY_S))
        elif self.is_closing:
            self.close()
        else:
            self.handle_all_acknowledged()

    def _finish_replies(self, offset: int, *, is_final: bool = False) -> None:
        while self._unacknowledged and (is_final or self._unacknowledged[0][0] <= offset):
            if handler := self._unacknowledged.pop(0)[1]:
                handler(offset)
            self._wake_writer()

    def _wake_writer(self) -> None:
        if self._write_event:
            self._write_event.set()
            self._write_event = None

    def _end_connection(self, *, is_reset: bool = False) -> None:
        if self._final_offset is None:
            self.is_closing, self._tls = True, None
            self._final_offset = self._read_tcp_info().acknowledged_bytes
            if self._final_offset < self.written_bytes and (is_reset or self._take_reset_error()):
                sent_bytes = self._count_sent_bytes()
                if sent_bytes > self._final_offset and self.is_reset_by_client(self._final_offset):
                    self._final_offset = sent_bytes
            if self._poll_timer:
                self._poll_timer.cancel()
                self._poll_timer = None
            self.handle_end()
            self._finish_replies(self._final_offset, is_final=True)

    def _take_reset_error(self) -> bool:
        """Return whether the connection was reset without having been closed first."""
        return self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == errno.ECONNRESET

    def _count_sent_bytes(self) -> int:
        """Return the bytes that were sent before a reset, or 0 if the last ones had timed out.

        Linux ignores what a reset acknowledges, and HAProxy closes its connections with one.
        """
        size = _TCP_TRANSMISSIONS.size
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, size).ljust(size, b"\0")
        timeout_count, sent_bytes, repeated_bytes = _TCP_TRANSMISSIONS.unpack(info)
        return 0 if timeout_count else int(sent_bytes - repeated_bytes)

    def _measure_silence_s(self) -> float:
        """Return the time since the client's last packet other than a reset, less a round trip."""
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_TIMES.size)
        data_ms, acknowledgement_ms, round_trip_us = _TCP_TIMES.unpack(info)
        return float(min(data_ms, acknowledgement_ms) / 1e3 - round_trip_us / 1e6)

    def _read_tcp_info(self) -> _TcpInfo:
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return _TcpInfo(*_TCP_INFO.unpack(info))
