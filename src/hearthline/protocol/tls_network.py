"""Links over TCP with mutual TLS."""

import asyncio
import functools
import logging
import socket
import ssl
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import cast

import aiohappyeyeballs

from hearthline.protocol.addresses import split_address
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.framing import MAX_FRAME_BYTES, FrameDecoder, encode_frame
from hearthline.protocol.link import (
    HandlerFactory,
    Identity,
    LinkHandler,
    Message,
    Role,
    TrustUpdate,
)
from hearthline.protocol.listener import Listener
from hearthline.protocol.messages import Goodbye
from hearthline.protocol.pki.credentials import (
    ROUTER_HOSTNAME,
    create_client_context,
    create_server_context,
    read_peer_identity,
)
from hearthline.protocol.pki.trust import TrustStore

CONNECT_TIMEOUT_S = 5.0
"""For the TCP connection, and again for the TLS handshake."""
MAX_WRITE_BUFFER_BYTES = 4 * MAX_FRAME_BYTES
"""A link whose peer leaves more than this unread is closed."""

_MAX_HANDSHAKES_PER_ITERATION = 8
_HANDSHAKE_INTERVAL_S = 0.02
"""Each takes about 5 ms, so a saturated router spends a quarter of its time on their backlog."""
_SHUTDOWN_TIMEOUT_S = 1.0
_MAX_REASON_LENGTH = 500
_TRUST_INTERVAL_S = 0.5
_NEXT_ADDRESS_DELAY_S = 0.25
_resolver_threads = ThreadPoolExecutor(16, "resolver")
"""Not the event loop's threads, in which slow lookups would delay those of the panel's host."""
_logger = logging.getLogger(__name__)


class _TlsLink(asyncio.Protocol):
    __slots__ = (
        "_create_handler",
        "_decoder",
        "_deferred",
        "_handler",
        "_is_open",
        "_network",
        "_transport",
        "peer",
        "trust_change_count",
        "version",
    )

    peer: Identity
    _transport: asyncio.Transport
    _handler: LinkHandler

    def __init__(self, create_handler: HandlerFactory, network: "TlsNetwork") -> None:
        self.trust_change_count = 0
        """`TrustStore.change_count` when the lists were last sent."""
        self._create_handler = create_handler
        self._network = network
        self._decoder = FrameDecoder()
        self._deferred = b""
        self._is_open = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(high=MAX_WRITE_BUFFER_BYTES)
        try:
            self.peer = read_peer_identity(transport.get_extra_info("ssl_object"))
        except (KeyError, ValueError):
            self._transport.abort()  # A stolen issuer can sign an incomplete subject.
            return
        self._network.links[self] = self._transport
        self._is_open = True
        self.close_if_revoked()
        self._handler = self._create_handler(self)

    def close_if_revoked(self) -> None:
        if self._network.trust.is_revoked(self.peer):
            self.close(f"the certificate of {self.peer.name}, or its issuer, is revoked")

    def data_received(self, data: bytes) -> None:
        if not self._is_open:
            return
        try:
            for message in self._decoder.decode_messages(data):
                if type(message) is Goodbye:
                    self._end_link(f"closed by peer: {message.reason}")
                elif type(message) is TrustUpdate and self.peer.role is Role.ROUTER:
                    self._merge_trust_list(message.content)
                else:
                    self._handler.handle_message(message)
                if not self._is_open:
                    return
        except ProtocolError as error:
            _logger.warning("protocol error", extra={"peer": self.peer.name, "error": str(error)})
            self.close(str(error))
        except Exception:
            _logger.exception("link handler failed", extra={"peer": self.peer.name})
            self.close("internal error")

    def pause_writing(self) -> None:
        self._end_link(f"peer left more than {MAX_WRITE_BUFFER_BYTES} bytes unread")

    def connection_lost(self, exc: Exception | None) -> None:
        self._network.links.pop(self, None)
        self._end_link(f"connection lost: {exc or 'end of stream'}")
        # A handler may outlive its link, and must not keep the TLS buffers.
        del self._transport

    @property
    def unsent_byte_count(self) -> int:
        return self._transport.get_write_buffer_size() if self._is_open else 0

    def send(self, message: Message) -> None:
        if self._is_open and not self._transport.is_closing():
            frames, self._deferred = self._deferred + encode_frame(message), b""
            self._transport.write(frames)

    def defer(self, message: Message) -> None:
        self._deferred += encode_frame(message)

    def close(self, reason: str) -> None:
        self.send(Goodbye(reason[:_MAX_REASON_LENGTH]))
        self._end_link(reason)

    def _merge_trust_list(self, content: bytes) -> None:
        try:
            self._network.trust.merge_list(content)
        except (OSError, ValueError) as error:
            fields = {"peer": self.peer.name, "error": str(error)}
            _logger.error("trust list not applied", extra=fields)

    def _end_link(self, reason: str) -> None:
        if self._is_open:
            self._is_open = False
            loop = asyncio.get_running_loop()
            loop.call_soon(self._transport.close)
            loop.call_later(_SHUTDOWN_TIMEOUT_S, self._transport.abort)
            # `create_handler` may close the link before it has returned the handler.
            loop.call_soon(self._release_handler, reason)

    def _release_handler(self, reason: str) -> None:
        handler = self._handler
        # Both refer back to this link. The cycle would keep 320 KB of TLS buffers until a rare
        # garbage collection.
        del self._handler, self._create_handler
        handler.handle_close(reason)


class TlsNetwork:
    """Dials and accepts links with the credential in `credentials_directory`."""

    def __init__(self, credentials_directory: Path, source_host: str | None = None) -> None:
        self._credentials_directory = credentials_directory
        self._source_host = source_host
        self.links: dict[_TlsLink, asyncio.Transport] = {}
        self.trust = TrustStore(credentials_directory)
        self.trust.listeners += [self._close_revoked_links, self.reload_credentials]
        self.reload_credentials()

    def reload_credentials(self) -> None:
        """Use the files' current content for the links dialled from now on."""
        self._client_context = create_client_context(
            self._credentials_directory, self.trust.authority_pem
        )

    async def distribute_trust_list(self) -> None:
        """On a router: follow the directory's trust list, and send the lists on every link."""
        trust = self.trust
        while True:
            await asyncio.sleep(_TRUST_INTERVAL_S)
            trust.reload_file()
            for link in list(self.links) if trust.version else ():
                if link.trust_change_count != trust.change_count:
                    link.trust_change_count = trust.change_count
                    for content in (trust.content, *trust.earlier_lists):
                        link.send(TrustUpdate(content))

    def secure_listener(self, listener: Listener, verify_mode: ssl.VerifyMode) -> None:
        """Make `listener` serve this credential, and follow the trusted authorities."""

        def replace_context() -> None:
            context = create_server_context(self._credentials_directory, self.trust.authority_pem)
            context.verify_mode = verify_mode
            listener.ssl_context = context

        replace_context()
        self.trust.listeners.append(replace_context)

    async def dial(self, address: str, create_handler: HandlerFactory) -> None:
        connection = await self._connect_socket(address)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            await asyncio.get_running_loop().create_connection(
                lambda: _TlsLink(create_handler, self),
                sock=connection,
                ssl=self._client_context,
                server_hostname=ROUTER_HOSTNAME,
            )

    def listen(self, address: str, create_handler: HandlerFactory) -> Listener:
        create_link = functools.partial(_TlsLink, create_handler, self)
        listener = Listener(
            address, create_link, None, _MAX_HANDSHAKES_PER_ITERATION, _HANDSHAKE_INTERVAL_S
        )
        self.secure_listener(listener, ssl.CERT_REQUIRED)
        return listener

    async def abort_connections(self) -> None:
        for transport in list(self.links.values()):
            transport.abort()
        await asyncio.sleep(0)  # A transport closes its socket in the loop's next iteration.

    def _close_revoked_links(self) -> None:
        for link in list(self.links):
            link.close_if_revoked()

    async def _connect_socket(self, address: str) -> socket.socket:
        """Return a TCP connection to the first of the host's addresses that answers."""
        try:
            remote = await _resolve_host(*split_address(address))
        except ValueError as error:  # Another router may have reported the address.
            raise OSError(f"{address} is not a valid address: {error}") from error
        local = await _resolve_host(self._source_host, 0) if self._source_host else None
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            return await aiohappyeyeballs.start_connection(
                remote, local_addr_infos=local, happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_S
            )


async def _resolve_host(host: str, port: int) -> Sequence[aiohappyeyeballs.AddrInfoType]:
    """The system's resolver bounds this call. A dead nameserver costs it 5 s by default."""
    resolve = functools.partial(socket.getaddrinfo, host, port, type=socket.SOCK_STREAM)
    return await asyncio.get_running_loop().run_in_executor(_resolver_threads, resolve)
