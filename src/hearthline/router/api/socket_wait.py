"""What only the kernel knows of a socket: its data's wait, an unread close, a full buffer."""

import asyncio
import os
import select
import socket
import struct

_TCP_INFO = struct.Struct("B23xI24xI88xI")
"""`state`, `unacked`, `last_data_recv` and `notsent_bytes` of Linux's `struct tcp_info`."""
_TCP_ESTABLISHED = 1
_TCP_CLOSE = 7
_UNKNOWN_TCP_INFO = (_TCP_ESTABLISHED, 0, 0, 0)


def measure_socket_wait_s(transport: asyncio.BaseTransport | None) -> float:
    """Return the time since the connection last received data, or 0 if that is unknown."""
    return _read_tcp_info(transport)[2] / 1000


def has_peer_closed(transport: asyncio.BaseTransport) -> bool:
    """Return whether a FIN or a reset has arrived, or False if that is unknown."""
    return _read_tcp_info(transport)[0] != _TCP_ESTABLISHED


def has_peer_reset(transport: asyncio.BaseTransport) -> bool:
    """Return whether the socket is closed. A client that has read everything sends only a FIN."""
    connection = transport.get_extra_info("socket")
    if connection is not None and connection.fileno() < 0:
        return True
    return _read_tcp_info(transport)[0] == _TCP_CLOSE


def has_queued_output(transport: asyncio.BaseTransport) -> bool:
    """Return whether the kernel holds data that the peer has not acknowledged."""
    _, unacknowledged_count, _, unsent_bytes = _read_tcp_info(transport)
    return bool(unacknowledged_count or unsent_bytes)


async def wait_until_writable(transport: asyncio.BaseTransport) -> None:
    """Return once the kernel's buffer has room that the transport has not refilled."""
    loop, is_writable = asyncio.get_running_loop(), asyncio.Event()
    # The loop allows no second writer on a transport's own descriptor.
    descriptor = os.dup(transport.get_extra_info("socket").fileno())
    try:
        loop.add_writer(descriptor, is_writable.set)
        while is_send_buffer_full(transport):
            is_writable.clear()
            await is_writable.wait()
    finally:
        loop.remove_writer(descriptor)
        os.close(descriptor)


def is_send_buffer_full(transport: asyncio.BaseTransport) -> bool:
    connection, poller = transport.get_extra_info("socket"), select.poll()
    if connection is None or connection.fileno() < 0:
        return False
    poller.register(connection.fileno(), select.POLLOUT)
    return not poller.poll(0)


def _read_tcp_info(transport: asyncio.BaseTransport | None) -> tuple[int, ...]:
    connection = transport.get_extra_info("socket") if transport else None
    if connection is None or not hasattr(socket, "TCP_INFO"):
        return _UNKNOWN_TCP_INFO
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    except OSError:
        return _UNKNOWN_TCP_INFO
    return _TCP_INFO.unpack(info)
