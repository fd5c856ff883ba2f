"""The gRPC connections to one etcd member."""

import asyncio
import contextlib
import functools
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable

from hearthline.protocol.pki.trust import TrustStore
from hearthline.store.dialer import Dialer
from hearthline.store.etcd.grpc import FirstMessageConnection, GrpcConnection
from hearthline.store.interface import StoreUnavailableError

_MAX_SMALL_MESSAGE_BYTES = 256 << 10


class Endpoint:
    """One member's client URL. Every failure is a `StoreUnavailableError`.

    Bulk calls have a connection of their own, so that their bytes delay no heartbeat or commit.
    """

    def __init__(
        self, url: str, ssl_context: ssl.SSLContext | None, trust: TrustStore | None = None
    ) -> None:
        """`ssl_context` is from `create_grpc_context`."""
        self.url = url
        self.member_id = 0
        """The member that has last answered a batch at this endpoint."""
        self.applied_revision = 0
        """As of the latest confirmation. It only decides when to poll."""
        self.poll_lock = asyncio.Lock()
        """Held by the confirmation that polls the member while it lags."""
        self._ssl_context = ssl_context
        self._check_revocation = trust.is_revoked if trust else None
        self._dialer = self._create_dialer(GrpcConnection)
        self._bulk_dialer = self._create_dialer(GrpcConnection)

    def send(self, path: str, message: bytes, *, is_bulk: bool = False) -> asyncio.Future[bytes]:
        """Call the method at `path`. That may take effect even after a cancellation."""
        is_bulk = is_bulk or len(message) > _MAX_SMALL_MESSAGE_BYTES
        dialer = self._bulk_dialer if is_bulk else self._dialer
        if connection := dialer.get_connection():
            return connection.start_call(path, message)
        return asyncio.create_task(_connect_and_send(dialer, path, message))

    async def call(self, path: str, message: bytes, timeout_s: float) -> bytes:
        return await self._call_in_time(functools.partial(self.send, path, message), timeout_s)

    @contextlib.asynccontextmanager
    async def hold_stream(self, path: str, timeout_s: float) -> AsyncIterator[bytes]:
        """Yield the first message of a streaming call, which stays open and blocked meanwhile."""
        with contextlib.closing(self._create_dialer(FirstMessageConnection)) as dialer:
            send = functools.partial(_connect_and_send, dialer, path, b"")
            yield await self._call_in_time(send, timeout_s)

    def prepare_connection(self) -> None:
        """Dial in the background if necessary. In a burst, etcd has no CPU time for handshakes."""
        if not self._dialer.get_connection():
            self._dialer.start_dial()

    def close(self) -> None:
        self._dialer.close()
        self._bulk_dialer.close()

    def _create_dialer(self, connection_type: type[GrpcConnection]) -> Dialer[GrpcConnection]:
        create_connection = functools.partial(connection_type, self.url, self._check_revocation)
        return Dialer(self.url, self._ssl_context, create_connection)

    async def _call_in_time(self, send: Callable[[], Awaitable[bytes]], timeout_s: float) -> bytes:
        """Return the result of `send`, or raise `StoreUnavailableError` after `timeout_s`.

        A failed future in this frame would be in a reference cycle with its traceback.
        """
        try:
            async with asyncio.timeout(timeout_s):
                return await send()
        except TimeoutError:
            raise StoreUnavailableError(f"{self.url}: no response in {timeout_s} s") from None


async def _connect_and_send(dialer: Dialer[GrpcConnection], path: str, message: bytes) -> bytes:
    return await (await dialer.wait_for_connection()).start_call(path, message)
