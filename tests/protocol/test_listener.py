"""How a listener accepts connections."""

import asyncio
import socket

from hearthline.protocol.listener import Listener


async def test_accepted_socket_sends_small_writes_at_once():
    connected = asyncio.get_running_loop().create_future()

    class Protocol(asyncio.Protocol):
        def connection_made(self, transport):
            connected.set_result(transport)

    with socket.create_server(("127.0.0.1", 0)) as probe:
        host, port = probe.getsockname()
    listener = Listener(f"{host}:{port}", Protocol, None)
    with socket.create_connection((host, port)):
        transport = await connected
        accepted_socket = transport.get_extra_info("socket")
        has_no_delay = accepted_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
        transport.abort()
    listener.close()
    assert has_no_delay
