"""The standby's process: it holds routers' sockets, and resumes those of a router that ends."""

import asyncio
import contextlib
import fcntl
import logging
import os
import signal
import socket
import struct
import termios
import time
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp

from hearthline.config import ConfigError
from hearthline.process import watch_stop_signals
from hearthline.standby.resumption import Resumption
from hearthline.standby.table import (
    HEARTBEAT,
    HEARTBEAT_INTERVAL_S,
    SLOT_BYTES,
    SLOT_INDEX,
    TRAILER,
    decode_peers,
    decode_slot,
    open_socket_address,
)

_MAX_PACKET_BYTES = 512
_BYTES_ACKED = struct.Struct("120xQ")
"""The position of `tcpi_bytes_acked` in Linux's `struct tcp_info`."""
_KEEP_ALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 1, socket.TCP_KEEPINTVL: 1, socket.TCP_KEEPCNT: 2}
_QUEUE_BYTES = struct.Struct("i")
_NO_RESET_ON_CLOSE = struct.pack("ii", 0, 0)

_logger = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class _Router:
    connection: socket.socket
    api_address: str = ""
    table_descriptor: int = -1
    trailer_offset: int | None = None
    secret: bytes = b""
    clients: dict[int, int] = field(default_factory=dict)
    """The descriptors of the clients' sockets, by slot."""


class Standby:
    """Holds the client sockets of a machine's routers, and resumes their streams after an exit.

    Its memory and descriptors are bounded by its routers' `api_connection_limit`.
    """

    def __init__(self, session: aiohttp.ClientSession) -> None:
        self.resumptions: set[asyncio.Task[None]] = set()
        self._session = session
        self._routers: list[_Router] = []
        self._loop = asyncio.get_running_loop()

    async def accept_routers(self, listener: socket.socket) -> None:
        while True:
            connection, _ = await self._loop.sock_accept(listener)
            self._routers.append(router := _Router(connection))
            self._loop.add_reader(connection, self._read_packets, router)

    async def send_heartbeats(self) -> None:
        """Show the routers and systemd that this process runs, until cancelled."""
        while True:
            for router in self._routers:
                _write_heartbeat(router)
            _notify_systemd()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _list_routers(self) -> list[tuple[str, bytes]]:
        return [(each.api_address, each.secret) for each in self._routers if each.api_address]

    def _read_packets(self, router: _Router) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, descriptors, _, _ = socket.recv_fds(router.connection, _MAX_PACKET_BYTES, 1)
                if not packet:
                    self._resume_streams(router)
                    self._remove_router(router)
                    return
                if not router.api_address:
                    router.api_address = packet.decode()
                    router.table_descriptor = next(iter(descriptors), -1)
                    _read_trailer(router)
                    continue
                (index,) = SLOT_INDEX.unpack(packet)
                if descriptors:
                    router.clients[index] = descriptors[0]
                elif index in router.clients:
                    os.close(router.clients.pop(index))

    def _resume_streams(self, router: _Router) -> None:
        """Start a `Resumption` for each open stream of `router`.

        A router closes its connection only by exiting, so it writes to no socket any more.
        """
        earlier_count, peers = len(self.resumptions), []
        if offset := router.trailer_offset:
            peers = decode_peers(os.pread(router.table_descriptor, SLOT_BYTES, offset - SLOT_BYTES))
        while router.clients:
            index, descriptor = router.clients.popitem()
            with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
                client = stack.enter_context(socket.socket(fileno=descriptor))
                slot = os.pread(router.table_descriptor, SLOT_BYTES, index * SLOT_BYTES)
                if stream := decode_slot(slot, _count_written_bytes(client)):
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_RESET_ON_CLOSE)
                    resumption = Resumption(self._session, self._list_routers, *stream, peers)
                    self.resumptions.add(task := self._loop.create_task(resumption.run(client)))
                    task.add_done_callback(self.resumptions.remove)
                    stack.pop_all()
        stream_count = len(self.resumptions) - earlier_count
        _logger.info("router ended", extra={"address": router.api_address, "streams": stream_count})

    def _remove_router(self, router: _Router) -> None:
        self._routers.remove(router)
        self._loop.remove_reader(router.connection)
        router.connection.close()
        for descriptor in {*router.clients.values(), router.table_descriptor} - {-1}:
            os.close(descriptor)


async def serve_standby(socket_path: Path) -> None:
    """Serve until a signal. SIGTERM then waits for the resumed streams, or for a second signal."""
    stop_signals = watch_stop_signals()
    connector = aiohttp.TCPConnector(
        limit=0, force_close=True, socket_factory=_create_replay_socket
    )
    async with aiohttp.ClientSession(
        connector=connector, timeout=aiohttp.ClientTimeout()
    ) as session:
        standby = Standby(session)
        with _open_listener(socket_path) as listener:
            acceptor = asyncio.create_task(standby.accept_routers(listener))
            heartbeats = asyncio.create_task(standby.send_heartbeats())
            _logger.info("standby started")
            is_draining = await stop_signals.get() == signal.SIGTERM
            # It stays in service meanwhile, because a resumption needs the routers' addresses.
            while is_draining and standby.resumptions and stop_signals.empty():
                await asyncio.wait(standby.resumptions, timeout=0.1)
            acceptor.cancel()
            heartbeats.cancel()
            await asyncio.wait([acceptor, heartbeats])


def _create_replay_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Return a socket that fails 3 s after the other machine has gone silent."""
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in _KEEP_ALIVE_OPTIONS.items():
        connection.setsockopt(socket.IPPROTO_TCP, option, value)
    return connection


def _read_trailer(router: _Router) -> None:
    with contextlib.suppress(OSError):
        offset = os.fstat(router.table_descriptor).st_size - TRAILER.size
        if offset % SLOT_BYTES == 0:
            _, router.secret = TRAILER.unpack(
                os.pread(router.table_descriptor, TRAILER.size, offset)
            )
            router.trailer_offset = offset
            _write_heartbeat(router)


def _write_heartbeat(router: _Router) -> None:
    if router.trailer_offset is not None:
        os.pwrite(router.table_descriptor, HEARTBEAT.pack(time.monotonic()), router.trailer_offset)


def _notify_systemd() -> None:
    """Reset the unit's watchdog. A hung standby would keep a dead router's connections open."""
    if address := os.environ.get("NOTIFY_SOCKET"):
        notifier = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with notifier, contextlib.suppress(OSError):
            notifier.sendto(b"WATCHDOG=1", address.replace("@", "\0", address.startswith("@")))


def _open_listener(path: Path) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
    try:
        if path.is_socket():
            path.unlink()
        with open_socket_address(path) as address:
            listener.bind(address)
        path.chmod(0o600)  # A router's address receives its clients' API keys.
    except OSError as error:
        listener.close()
        raise ConfigError(f"cannot listen on {path}: {error.strerror}") from error
    listener.listen()
    return listener


def _count_written_bytes(client: socket.socket) -> int:
    """Return all that the kernel has accepted, whether it has been acknowledged or not."""

    def read_acknowledged_bytes() -> int:
        info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED.size)
        return int(_BYTES_ACKED.unpack(info)[0])

    while True:
        acknowledged_bytes = read_acknowledged_bytes()
        queue = fcntl.ioctl(client, termios.TIOCOUTQ, bytes(_QUEUE_BYTES.size))
        if read_acknowledged_bytes() == acknowledged_bytes:
            return acknowledged_bytes + int(_QUEUE_BYTES.unpack(queue)[0])
