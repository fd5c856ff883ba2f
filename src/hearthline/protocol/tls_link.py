"""One link on a TCP socket. Its input either wakes the event loop, or waits for a poll."""

import asyncio
import contextlib
import copy
import logging
import os
import select
import socket
import ssl
from collections.abc import Sequence
from typing import cast

from hearthline.protocol.batching import Batcher
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.framing import MAX_FRAME_BYTES, FrameDecoder, encode_frame
from hearthline.protocol.link import (
    CONNECTION_LOST,
    HandlerFactory,
    Identity,
    LinkHandler,
    Message,
    Role,
    TrustUpdate,
)
from hearthline.protocol.messages import Goodbye
from hearthline.protocol.pki.credentials import read_peer_identity
from hearthline.protocol.pki.trust import TrustStore
from hearthline.protocol.tls_session import TlsSession

MAX_WRITE_BUFFER_BYTES = 4 * MAX_FRAME_BYTES
"""A link whose peer leaves more than this unread is closed."""
MAX_POLLED_BYTES = 16 << 10
"""The event loop reads any further input of a polled link, so polls do not limit its rate."""
MAX_BATCHED_BYTES = 16 << 10
"""More input or output of one link does not wait for a batch."""

_SHUTDOWN_TIMEOUT_S = 1.0
_MAX_REASON_LENGTH = 500
_logger = logging.getLogger(__name__)


class LinkTable:
    """The links of one process."""

    def __init__(self, trust: TrustStore, batcher: Batcher) -> None:
        self.trust = trust
        self.batcher = batcher
        self.links: dict[TlsLink, asyncio.Transport] = {}
        self._polled_links: dict[int, TlsLink] = {}
        """Each open link that has ever been polled, by descriptor."""
        self._epoll: select.epoll | None = None

    def add_polled_link(self, descriptor: int, link: "TlsLink") -> None:
        if descriptor not in self._polled_links:
            self._epoll = self._epoll or select.epoll()
            self._epoll.register(descriptor, select.EPOLLIN)
            self._polled_links[descriptor] = link

    def remove_polled_link(self, descriptor: int) -> None:
        if self._polled_links.pop(descriptor, None) and self._epoll:
            self._epoll.unregister(descriptor)

    def poll_links(self) -> None:
        """Run each stage for all links before the next, so that its code stays cached."""
        if not self._epoll:
            return
        links = [self._polled_links[descriptor] for descriptor, _ in self._epoll.poll(0)]
        inputs = list(map(TlsLink.read_socket, links))
        batches = list(map(TlsLink.decode_input, links, inputs))
        for link, messages in zip(links, batches, strict=True):
            link.deliver_messages(messages)


class TlsLink(asyncio.Protocol):
    """A `Link` over TCP and TLS, which frames messages and defers writes."""

    __slots__ = (
        "_create_handler",
        "_decoder",
        "_descriptor",
        "_handler",
        "_handshake",
        "_is_open",
        "_is_reading",
        "_table",
        "_tls",
        "_transport",
        "_unread",
        "_unsent",
        "peer",
        "received_byte_count",
        "trust_change_count",
    )

    peer: Identity
    _transport: asyncio.Transport
    _descriptor: int
    _handler: LinkHandler

    def __init__(self, tls: TlsSession, create_handler: HandlerFactory, table: LinkTable) -> None:
        self.received_byte_count = 0
        self.trust_change_count = 0
        """`TrustStore.change_count` when the lists were last sent."""
        self._tls = tls
        self._create_handler = create_handler
        self._table = table
        self._decoder = FrameDecoder()
        self._unread = self._unsent = b""
        """Ciphertext and frames that wait for their batch, and frames that `defer` has held."""
        self._handshake: asyncio.Future[OSError | None] = asyncio.get_running_loop().create_future()
        self._is_open = False
        self._is_reading = True

    async def open(self, connection: socket.socket, timeout_s: float) -> None:
        """Return after the handshake and the call of `create_handler`, or raise `OSError`."""
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_connection(lambda: self, sock=connection)
        try:
            # The handshake must not start earlier: a cancel of `create_connection` closes the
            # transport without `connection_lost`, and an open link would then raise at each send.
            if not self._handshake.done():
                transport.write(self._tls.take_output())
            async with asyncio.timeout(timeout_s):
                if error := await self._handshake:
                    raise copy.copy(error)  # The traceback holds `error`, in this frame.
        except BaseException:
            transport.abort()
            raise

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(high=MAX_WRITE_BUFFER_BYTES)
        self._descriptor = transport.get_extra_info("socket").fileno()

    def data_received(self, data: bytes) -> None:
        self._unread += data
        if len(self._unread) > MAX_BATCHED_BYTES or not self._is_open:
            self._process_input()
        else:
            self._table.batcher.run_step(TlsLink._process_input, self)

    def pause_writing(self) -> None:
        self._end_link(f"peer left more than {MAX_WRITE_BUFFER_BYTES} bytes unread")

    def connection_lost(self, exc: Exception | None) -> None:
        self._table.links.pop(self, None)
        self._handle_failure(ConnectionResetError(str(exc or "end of stream")))
        # A handler may outlive its link, and must not keep the TLS buffers.
        del self._transport, self._tls

    def read_socket(self) -> bytes:
        """Return the input of a polled link. The transport takes over at its end or an error."""
        if self._is_reading:
            return b""
        try:
            data = os.read(self._descriptor, MAX_POLLED_BYTES)
        except OSError:
            data = b""
        if not 0 < len(data) < MAX_POLLED_BYTES:
            self.set_polled(False)
        return data

    def decode_input(self, data: bytes = b"") -> Sequence[Message]:
        data, self._unread = self._unread + data, b""
        if not self._is_open and self._handshake.done():
            return ()
        tls = self._tls
        self.received_byte_count += len(data)
        try:
            try:
                data = tls.decrypt(data)
            finally:
                if not self._is_open:
                    self._transport.write(tls.take_output())
            if not self._is_open and tls.is_established:
                self._start_handler()
            if tls.has_input_ended:
                reason = f"{CONNECTION_LOST}: end of stream"
                asyncio.get_running_loop().call_soon(self._end_link, reason)
            return self._decoder.decode_messages(data) if self._is_open else ()
        except ssl.SSLError as error:
            self._handle_failure(error.with_traceback(None))
        except ProtocolError as error:
            self._reject_input(error)
        return ()

    def deliver_messages(self, messages: Sequence[Message]) -> None:
        try:
            for message in messages:
                if not self._is_open:
                    return
                if type(message) is Goodbye:
                    self._end_link(f"closed by peer: {message.reason}")
                elif type(message) is TrustUpdate and self.peer.role is Role.ROUTER:
                    self._merge_trust_list(message.content)
                else:
                    self._handler.handle_message(message)
        except ProtocolError as error:
            self._reject_input(error)
        except Exception:
            _logger.exception("link handler failed", extra={"peer": self.peer.name})
            self.close("internal error")

    @property
    def unsent_byte_count(self) -> int:
        return self._transport.get_write_buffer_size() + len(self._unsent) if self._is_open else 0

    def send(self, message: Message) -> None:
        self._unsent += encode_frame(message)
        if len(self._unsent) > MAX_BATCHED_BYTES:
            self.flush_output()
        else:
            self._table.batcher.run_step(TlsLink.flush_output, self)

    def defer(self, message: Message) -> None:
        self._unsent += encode_frame(message)

    def flush_output(self) -> None:
        frames, self._unsent = self._unsent, b""
        if frames and self._is_open and not self._transport.is_closing():
            self._transport.write(self._tls.encrypt(frames))

    def set_polled(self, is_polled: bool) -> None:
        if is_polled != self._is_reading or not self._is_open or self._transport.is_closing():
            return
        self._is_reading = not is_polled
        if is_polled:
            self._table.add_polled_link(self._descriptor, self)
            self._transport.pause_reading()
        else:
            self._transport.resume_reading()

    def close(self, reason: str) -> None:
        self.send(Goodbye(reason[:_MAX_REASON_LENGTH]))
        self.flush_output()
        self._end_link(reason)

    def close_if_revoked(self) -> None:
        if self._table.trust.is_revoked(self.peer):
            self.close(f"the certificate of {self.peer.name}, or its issuer, is revoked")

    def _process_input(self) -> None:
        if self._unread:
            self.deliver_messages(self.decode_input())

    def _start_handler(self) -> None:
        try:
            self.peer = read_peer_identity(self._tls.ssl_object)
        except (KeyError, ValueError):  # A stolen issuer can sign an incomplete subject.
            self._handle_failure(ConnectionAbortedError("the peer's certificate has no identity"))
            return
        self._table.links[self] = self._transport
        self._is_open = True
        self._handshake.set_result(None)
        self.close_if_revoked()
        self._handler = self._create_handler(self)

    def _handle_failure(self, error: OSError) -> None:
        if not self._handshake.done():
            self._handshake.set_result(error)
        elif self._is_open:
            self._transport.abort()
            self._end_link(f"{CONNECTION_LOST}: {error}")

    def _reject_input(self, error: ProtocolError) -> None:
        _logger.warning("protocol error", extra={"peer": self.peer.name, "error": str(error)})
        self.close(str(error))

    def _merge_trust_list(self, content: bytes) -> None:
        try:
            self._table.trust.merge_list(content)
        except (OSError, ValueError) as error:
            fields = {"peer": self.peer.name, "error": str(error)}
            _logger.error("trust list not applied", extra=fields)

    def _end_link(self, reason: str) -> None:
        if not self._is_open:
            return
        self.set_polled(False)
        self._is_open = False
        self._table.remove_polled_link(self._descriptor)
        loop = asyncio.get_running_loop()
        if not self._transport.is_closing():
            # With unread input, a close would reset the connection and discard the last messages.
            self._transport.write(self._tls.encode_close())
            with contextlib.suppress(OSError, RuntimeError):
                self._transport.write_eof()
            loop.call_later(_SHUTDOWN_TIMEOUT_S, self._transport.abort)
        # `create_handler` may close the link before it has returned the handler.
        loop.call_soon(self._release_handler, reason)

    def _release_handler(self, reason: str) -> None:
        handler = self._handler
        # Both refer back to this link, in a cycle that only a rare garbage collection would free.
        del self._handler, self._create_handler
        handler.handle_close(reason)
