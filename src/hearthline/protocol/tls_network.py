"""Links over TCP with mutual TLS."""

import asyncio
import functools
import socket
import ssl
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohappyeyeballs

from hearthline.protocol.addresses import split_address
from hearthline.protocol.batching import Batcher
from hearthline.protocol.link import HandlerFactory, TrustUpdate
from hearthline.protocol.listener import HANDSHAKE_TIMEOUT_S, Listener
from hearthline.protocol.pki.credentials import (
    ROUTER_HOSTNAME,
    create_client_context,
    create_server_context,
)
from hearthline.protocol.pki.trust import TrustStore
from hearthline.protocol.tls_link import LinkTable, TlsLink
from hearthline.protocol.tls_session import TlsSession

CONNECT_TIMEOUT_S = 5.0
"""The timeout of the TCP connection, and again of the TLS handshake."""

_MAX_HANDSHAKES_PER_ITERATION = 8
_HANDSHAKE_INTERVAL_S = 0.02
"""Each takes about 5 ms, so a saturated router spends a quarter of its time on their backlog."""
_TRUST_INTERVAL_S = 0.5
_NEXT_ADDRESS_DELAY_S = 0.25
_resolver_threads = ThreadPoolExecutor(16, "resolver")
"""Separate threads, because in the event loop's, slow lookups would delay the panel's."""


class _LinkListener(Listener):
    """Leaves the handshake to `TlsLink`."""

    def __init__(self, address: str, create_handler: HandlerFactory, table: LinkTable) -> None:
        self._create_handler = create_handler
        self._table = table
        limits = _MAX_HANDSHAKES_PER_ITERATION, _HANDSHAKE_INTERVAL_S
        super().__init__(address, asyncio.Protocol, None, *limits)

    async def _start_protocol(self, connection: socket.socket) -> None:
        assert self.ssl_context, "a link's listener has no `ssl_context`"
        link = TlsLink(TlsSession(self.ssl_context), self._create_handler, self._table)
        await link.open(connection, HANDSHAKE_TIMEOUT_S)


class TlsNetwork:
    """Dials and accepts links with the credential in `credentials_directory`."""

    def __init__(
        self,
        credentials_directory: Path,
        source_host: str | None = None,
        batcher: Batcher | None = None,
    ) -> None:
        self._credentials_directory = credentials_directory
        self._source_host = source_host
        self.trust = TrustStore(credentials_directory)
        self._table = LinkTable(self.trust, batcher or Batcher())
        self.links = self._table.links
        self.trust.listeners += [self._close_revoked_links, self.reload_credentials]
        self.reload_credentials()

    def reload_credentials(self) -> None:
        """Use the files' current content for the links dialled from now on."""
        self._client_context = create_client_context(
            self._credentials_directory, self.trust.authority_pem
        )

    async def distribute_trust_list(self) -> None:
        """Follow the directory's trust list, and send the lists on every link. Routers run this."""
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
        session = TlsSession(self._client_context, ROUTER_HOSTNAME)
        await TlsLink(session, create_handler, self._table).open(connection, CONNECT_TIMEOUT_S)

    def listen(self, address: str, create_handler: HandlerFactory) -> Listener:
        listener = _LinkListener(address, create_handler, self._table)
        self.secure_listener(listener, ssl.CERT_REQUIRED)
        return listener

    def poll_links(self) -> None:
        self._table.poll_links()

    async def abort_connections(self) -> None:
        for link, transport in list(self.links.items()):
            link.flush_output()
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
    """Resolve `host` in a thread.

    The system's resolver bounds this call. A dead nameserver costs it 5 s by default.
    """
    resolve = functools.partial(socket.getaddrinfo, host, port, type=socket.SOCK_STREAM)
    return await asyncio.get_running_loop().run_in_executor(_resolver_threads, resolve)
