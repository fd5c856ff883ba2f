"""How a listener accepts connections."""

import asyncio
import contextlib
import gc
import socket
import ssl
import time
from unittest import mock

import pytest
import uvloop

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.listener import Listener
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import ROUTER_HOSTNAME, create_client_context
from hearthline.protocol.tls_network import TlsNetwork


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


@pytest.mark.parametrize(("iteration_s", "expected_step"), [(0.001, 1), (0.25, 3)])
async def test_accept_interval_sets_the_connections_of_an_iteration(
    open_listener, address, monkeypatch, iteration_s, expected_step
):
    clock_s, counts = [0.0], set()
    monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: clock_s[0])
    protocols = open_listener(None, 4, 0.1)
    with contextlib.ExitStack() as stack:
        for _ in range(10):
            stack.enter_context(socket.create_connection(address))
        for _ in range(20):
            await asyncio.sleep(0)
            clock_s[0] += iteration_s
            counts.add(len(protocols))
    monkeypatch.undo()
    assert sorted(counts - {0}) == list(range(4, 11, expected_step))


async def test_peer_that_left_the_backlog_gets_no_handshake(open_listener, address):
    protocols = open_listener(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), 1)
    for _ in range(50):
        with socket.create_connection(address) as connection:
            connection.sendall(b"\x16")
    with socket.create_connection(address):
        assert (await count_by_iteration(protocols))[-1] == 1


@pytest.mark.parametrize("completes_handshake", [True, False])
async def test_closed_link_frees_its_tls_buffers_without_the_collector(
    tmp_path, address, completes_handshake
):
    Authority.create(tmp_path).issue_credentials(tmp_path / "r", Identity(Role.ROUTER, "r", "m"))
    context = create_client_context(tmp_path / "r")

    class Handler:
        def __init__(self, link):
            self.link = link

        def handle_close(self, reason):
            """Keep the link, as a router's handler does."""

    def connect_and_close():
        with socket.create_connection(address) as connection:
            if completes_handshake:
                with context.wrap_socket(connection, server_hostname=ROUTER_HOSTNAME):
                    time.sleep(0.2)
            else:
                connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
                time.sleep(0.2)

    def count_sessions():
        return sum(type(item).__name__ == "TlsSession" for item in gc.get_objects())

    listener = TlsNetwork(tmp_path / "r").listen("{}:{}".format(*address), Handler)
    gc.collect()
    gc.disable()
    try:
        initial_count = count_sessions()
        await asyncio.to_thread(connect_and_close)
        async with asyncio.timeout(5):
            while count_sessions() > initial_count:
                await asyncio.sleep(0.2)
    finally:
        gc.enable()
        listener.close()


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the kernel has no IPv6")
async def test_ipv6_wildcard_accepts_ipv4_clients(address):
    connected = asyncio.get_running_loop().create_future()

    class Protocol(asyncio.Protocol):
        connection_made = connected.set_result

    with (
        contextlib.closing(Listener(f"[::]:{address[1]}", Protocol, None)),
        socket.create_connection(address),
    ):
        transport = await connected
        assert transport.get_extra_info("peername")[0] == "::ffff:127.0.0.1"
        transport.abort()
        await asyncio.sleep(0)


@pytest.mark.parametrize("iteration_count", range(6))
def test_connection_that_opens_while_its_listener_closes_is_told_of_its_end(iteration_count):
    """K1667."""
    protocol = mock.Mock(asyncio.Protocol)

    async def open_and_close():
        listener = Listener("127.0.0.1:0", lambda: protocol, None)
        with socket.create_connection(listener._socket.getsockname()):
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            listener.close()
            protocol.eof_received.return_value = False
        await listener.abort_connections()

    uvloop.run(open_and_close())
    assert protocol.connection_lost.called == protocol.connection_made.called


def test_abort_waits_for_a_transport_that_needs_many_iterations_to_close():
    protocol = mock.Mock(asyncio.Protocol)

    async def close_later():
        for _ in range(30):
            await asyncio.sleep(0.002)
        protocol.connection_made.call_args.args[0].close()

    async def open_and_abort():
        listener = Listener("127.0.0.1:0", lambda: protocol, None)
        with socket.create_connection(listener._socket.getsockname()):
            while not protocol.connection_made.called:
                await asyncio.sleep(0)
            listener.close()
            protocol.eof_received.return_value = True
            task = asyncio.create_task(close_later())
            await listener.abort_connections()
            assert protocol.connection_lost.called
            await task

    uvloop.run(open_and_abort())
