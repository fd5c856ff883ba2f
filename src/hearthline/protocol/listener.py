"""A TCP listener that limits the connections that it accepts in each iteration of the loop.

uvloop's own server accepts one connection in each iteration. On a busy router, new clients would
wait in the backlog for seconds, where no deadline covers them.
"""

import asyncio
import contextlib
import logging
import math
import select
import socket
import ssl
import weakref
from collections.abc import Callable

from hearthline.protocol.addresses import split_address

_KEEPALIVE_IDLE_S = 25
_BACKLOG = 4096
_ABORT_POLL_INTERVAL_S = 0.002
_MAX_ABORT_POLL_COUNT = 250
"""The timeout of `abort_connections`. It is counted in polls, so that a stall cannot use it up."""
_ERROR_PAUSE_S = 0.1
_LOG_INTERVAL_S = 1.0
HANDSHAKE_TIMEOUT_S = 10.0
MAX_HANDSHAKE_COUNT = 2048
"""The limit on unfinished TLS handshakes, beyond which a new connection replaces the oldest."""

_logger = logging.getLogger(__name__)


class Listener:
    """Accepts TCP or TLS connections on one address.

    By default it empties its backlog. A lower `accept_limit` leaves time for other work.
    """

    def __init__(
        self,
        address: str,
        create_protocol: Callable[[], asyncio.Protocol],
        ssl_context: ssl.SSLContext | None,
        accept_limit: int = _BACKLOG,
        accept_interval_s: float = 0.0,
    ) -> None:
        """Beyond its first connection, an iteration accepts one for each `accept_interval_s`.

        So handshakes use all idle CPU time, and a bounded share of a busy loop's.
        """
        self._accept_interval_s = accept_interval_s
        self._accepted_at = -math.inf
        self._connections = weakref.WeakSet[socket.socket]()
        self._accept_limit = accept_limit
        self._next_log_at = 0.0
        self._create_protocol = create_protocol
        self.ssl_context = ssl_context
        """The TLS context. A replacement applies to the connections accepted from then on."""
        self._loop = asyncio.get_running_loop()
        self._tasks: dict[asyncio.Task[None], None] = {}
        family, *_, socket_address = socket.getaddrinfo(*split_address(address))[0]
        self._socket = socket.create_server(
            socket_address,
            family=family,
            backlog=_BACKLOG,
            dualstack_ipv6=family == socket.AF_INET6,
        )
        # Accepted sockets inherit this. Without it, a small frame waits for up to a round trip.
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        # Otherwise a NAT drops a silent call's mapping, and its reset looks like the client's own.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_S)
        self._socket.setblocking(False)
        self._resume_accepting()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        # Without a handshake, a task ends at once. If it were cancelled, uvloop would close the
        # socket without calling `connection_lost`.
        for task in self._tasks if self.ssl_context else ():
            task.cancel()

    async def abort_connections(self) -> None:
        """End the TLS shutdowns that still wait for a peer, and wait until all transports close."""
        for connection in list(self._connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        for _ in range(_MAX_ABORT_POLL_COUNT):
            await asyncio.sleep(_ABORT_POLL_INTERVAL_S)
            if not self._tasks and all(each.fileno() < 0 for each in self._connections):
                return

    def _resume_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        accepted_count, accept_limit = 0, float(self._accept_limit)
        if self._accept_interval_s:
            previous_at, self._accepted_at = self._accepted_at, self._loop.time()
            interval_count = (self._accepted_at - previous_at) / self._accept_interval_s
            accept_limit = min(accept_limit, 1 + interval_count)
        for _ in range(_BACKLOG):
            try:
                connection, (host, *_) = self._socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                # Out of descriptors, the socket would stay readable and the loop would spin.
                _logger.warning("cannot accept a connection", extra={"error": str(error)})
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_ERROR_PAUSE_S, self._resume_accepting)
                return
            if self.ssl_context and _has_peer_closed(connection):
                connection.close()  # It gave up in the backlog, so its handshake would be wasted.
                continue
            if self.ssl_context and len(self._tasks) >= MAX_HANDSHAKE_COUNT:
                next(task for task in self._tasks if not task.cancelling()).cancel()
            self._connections.add(connection)
            task = self._loop.create_task(self._open_transport(connection, host))
            self._tasks[task] = None
            task.add_done_callback(self._tasks.pop)
            accepted_count += 1
            if accepted_count + 1 > accept_limit:
                return

    async def _start_protocol(self, connection: socket.socket) -> None:
        await self._loop.connect_accepted_socket(
            self._create_protocol,
            connection,
            ssl=self.ssl_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S if self.ssl_context else None,
        )

    async def _open_transport(self, connection: socket.socket, host: str) -> None:
        try:
            await self._start_protocol(connection)
        except OSError as error:
            # The client left, or failed the TLS handshake. The traceback holds the transport,
            # which holds the error: a cycle with the TLS buffers.
            error.__traceback__ = None
            now = self._loop.time()
            if isinstance(error, ssl.SSLCertVerificationError) and now >= self._next_log_at:
                self._next_log_at = now + _LOG_INTERVAL_S
                _logger.warning("certificate refused", extra={"host": host, "error": str(error)})


def _has_peer_closed(connection: socket.socket) -> bool:
    """Return whether the peer has closed its end.

    Unlike a read, this sees the end of the stream behind unread data.
    """
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))
