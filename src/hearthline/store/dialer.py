"""TLS connections to one server of the journal: an etcd member, or its supervisor."""

import asyncio
import ssl
from collections.abc import Callable
from typing import Generic, TypeAlias, TypeVar, cast
from urllib.parse import urlsplit

from hearthline.protocol.link import Identity
from hearthline.protocol.pki.credentials import parse_identity
from hearthline.store.interface import StoreUnavailableError

MAX_RESPONSE_BYTES = 256 << 20
REVOKED_MESSAGE = "the server's journal credential is revoked"

_DIAL_TIMEOUT_S = 2.0

RevocationCheck: TypeAlias = Callable[[Identity], bool] | None
"""Returns whether a server is revoked. It is None without TLS."""


class Connection(asyncio.Protocol):
    """Base class of the connections to a journal's server.

    A revoked server gets no request, and its responses are discarded.
    """

    def __init__(self, url: str, check_revocation: RevocationCheck) -> None:
        self.url = url
        self.is_retired = False
        """Whether it takes no further request."""
        self._check_revocation = check_revocation
        self._loop = asyncio.get_running_loop()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        certificate = transport.get_extra_info("peercert")
        self._server = parse_identity(certificate) if certificate else None

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_retired = True

    def is_revoked(self) -> bool:
        return bool(
            self._server and self._check_revocation and self._check_revocation(self._server)
        )

    def is_usable(self) -> bool:
        if self.is_revoked():
            self.abort()
        return not (self.is_retired or self._transport.is_closing())

    def abort(self) -> None:
        if not self._transport.is_closing():
            # uvloop's TLS transport logs a fatal error if it is aborted inside `data_received`.
            self._loop.call_soon(self._transport.abort)
        self.is_retired = True

    def create_error(self, reason: str) -> StoreUnavailableError:
        return StoreUnavailableError(f"{self.url}: {reason}")


_C = TypeVar("_C", bound=Connection)


class Dialer(Generic[_C]):
    """Keeps one connection, and has one handshake at a time, which spares a slow server."""

    def __init__(
        self, url: str, ssl_context: ssl.SSLContext | None, create_connection: Callable[[], _C]
    ) -> None:
        self._url = url
        self._ssl_context = ssl_context
        self._create_connection = create_connection
        self._connection: _C | None = None
        self._dial: asyncio.Task[str | None] | None = None

    def get_connection(self) -> _C | None:
        return self._connection if self._connection and self._connection.is_usable() else None

    async def wait_for_connection(self) -> _C:
        while not (connection := self.get_connection()):
            # A cancelled caller leaves the handshake running, for the next one to use.
            if failure := await asyncio.shield(self.start_dial()):
                raise StoreUnavailableError(f"{self._url}: {failure}")
        return connection

    def start_dial(self) -> asyncio.Task[str | None]:
        if not self._dial or self._dial.done():
            self._dial = asyncio.create_task(self._open_connection())
        return self._dial

    def close(self) -> None:
        if self._dial:
            self._dial.cancel()
        if self._connection:
            self._connection.abort()

    async def _open_connection(self) -> str | None:
        """Return why the dial has failed, if it has."""
        parts = urlsplit(self._url)
        try:
            async with asyncio.timeout(_DIAL_TIMEOUT_S):
                _, connection = await asyncio.get_running_loop().create_connection(
                    self._create_connection,
                    parts.hostname or "",
                    parts.port or 0,
                    ssl=self._ssl_context,
                )
        except OSError as error:
            return str(error) or f"no connection in {_DIAL_TIMEOUT_S} s"
        if not connection.is_usable():
            return REVOKED_MESSAGE if connection.is_revoked() else "connection lost"
        self._connection = connection
        return None
