"""How long a request waited in its socket, which only the kernel knows."""

import asyncio
import socket
import struct

_LAST_DATA_RECEIVED_MS = struct.Struct("52xI")
"""`tcpi_last_data_recv` of Linux's `struct tcp_info`."""


def measure_socket_wait_s(transport: asyncio.BaseTransport | None) -> float:
    """Return the time since the connection last received data, or 0 if that is unknown."""
    connection = transport.get_extra_info("socket") if transport else None
    if connection is None or not hasattr(socket, "TCP_INFO"):
        return 0.0
    try:
        info = connection.getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED_MS.size
        )
    except OSError:
        return 0.0
    wait_ms: int = _LAST_DATA_RECEIVED_MS.unpack(info)[0]
    return wait_ms / 1000
