"""Reservation of loopback ports for processes that bind them later, or bind them again."""

import errno
import random
import socket

from hearthline.config import ConfigError

LOOPBACK_HOST = "127.0.0.1"
PORT_RANGE = range(10_000, 32_768)
"""The ports below the ephemeral range, so that no outgoing connection takes one between two runs.
"""

_MAX_ATTEMPT_COUNT = 1000


class PortReservations:
    """Holds each port with a socket that is bound and does not listen.

    Linux lets a server with SO_REUSEADDR listen on such a port, and refuses it to the exclusive
    bind of `reserve_free_port`, so clusters that start at the same time cannot collide.
    """

    def __init__(self) -> None:
        self._sockets: dict[int, socket.socket] = {}

    def reserve_port(self, port: int) -> int:
        """Reserve `port`, or raise `ConfigError` if it is in use."""
        if not self._bind_port(port, is_exclusive=False):
            raise ConfigError(f"port {port} of {LOOPBACK_HOST} is already in use")
        return port

    def reserve_free_port(self, preferred_port: int | None = None) -> int:
        if preferred_port and self._bind_port(preferred_port, is_exclusive=False):
            return preferred_port
        return self.reserve_free_range(1)

    def reserve_free_range(self, port_count: int) -> int:
        """Return the first of `port_count` consecutive ports that nobody else has reserved."""
        rng = random.SystemRandom()
        for _ in range(_MAX_ATTEMPT_COUNT):
            first_port = rng.randint(PORT_RANGE.start, PORT_RANGE.stop - port_count)
            if all(self._bind_port(first_port + i, is_exclusive=True) for i in range(port_count)):
                return first_port
        raise ConfigError(f"no free port from {PORT_RANGE.start} to {PORT_RANGE.stop - 1}")

    def close(self) -> None:
        while self._sockets:
            self._sockets.popitem()[1].close()

    def _bind_port(self, port: int, *, is_exclusive: bool) -> bool:
        if port in self._sockets or port > 0xFFFF:
            return False
        holder = socket.socket()
        # A given port may still have the previous run's connections in TIME_WAIT.
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, not is_exclusive)
        try:
            holder.bind((LOOPBACK_HOST, port))
        except OSError as error:
            holder.close()
            if error.errno == errno.EADDRINUSE:
                return False
            raise ConfigError(f"cannot bind port {port}: {error.strerror}") from error
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        self._sockets[port] = holder
        return True
