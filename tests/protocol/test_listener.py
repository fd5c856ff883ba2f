"""How a listener accepts connections."""

import asyncio
import contextlib
import socket
import ssl

import pytest

from hearthline.protocol.listener import Listener


@pytest.fixture
def address():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()


@pytest.fixture
async def open_listener(address):
    """Return a function that listens on `address`, and returns the list of its protocols."""
    protocols, listeners = [], []

    class Protocol(asyncio.Protocol):
        transport = None

        def __init__(self):
            protocols.append(self)

        def connection_made(self, transport):
            self.transport = transport

    def start_listener(*arguments):
        listeners.append(Listener("{}:{}".format(*address), Protocol, *arguments))
        return protocols

    yield start_listener
    listeners[0].close()
    for protocol in protocols:
        if protocol.transport:
            protocol.transport.abort()
    await asyncio.sleep(0.01)


async def count_by_iteration(protocols: list) -> list[int]:
    counts = []
    for _ in range(20):
        await asyncio.sleep(0)
        counts.append(len(protocols))
    return counts


async def test_accepted_socket_sends_small_writes_at_once(open_listener, address):
    protocols = open_listener(None)
    with socket.create_connection(address):
        await count_by_iteration(protocols)
        accepted_socket = protocols[0].transport.get_extra_info("socket")
        assert accepted_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)


async def test_accept_limit_spreads_a_backlog_over_iterations(open_listener, address):
    protocols = open_listener(None, 3)
    with contextlib.ExitStack() as stack:
        for _ in range(12):
            stack.enter_context(socket.create_connection(address))
        assert sorted({0, *await count_by_iteration(protocols)}) == [0, 3, 6, 9, 12]


async def test_peer_that_left_the_backlog_gets_no_handshake(open_listener, address):
    protocols = open_listener(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), 1)
    for _ in range(50):
        with socket.create_connection(address) as connection:
            connection.sendall(b"\x16")
    with socket.create_connection(address):
        assert (await count_by_iteration(protocols))[-1] == 1
