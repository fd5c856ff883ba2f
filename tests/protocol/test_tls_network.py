"""Links on real TLS sockets."""

import asyncio
import contextlib
import gc
import socket
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import uvloop

from hearthline.process import create_loop
from hearthline.protocol import tls_network
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations


class Handler:
    def __init__(self, link, closed):
        self.link = link
        self._closed = closed

    def handle_close(self, reason):
        self._closed.set()


async def test_closed_link_is_freed_without_the_garbage_collector(tmp_path):
    authority = Authority.create(tmp_path)
    for role in (Role.NODE, Role.ROUTER):
        authority.issue_credentials(tmp_path / role, Identity(role, role, "denver"))
    closed = asyncio.Event()

    async def open_and_close_link(address):
        handlers = []  # As in the agent, the factory's closure refers to the handler.

        def create_handler(link):
            handlers.append(Handler(link, closed))
            return handlers[0]

        await TlsNetwork(tmp_path / Role.NODE).dial(address, create_handler)
        handlers[0].link.close("done")
        return weakref.ref(handlers[0])

    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservations()))
        address = f"{LOOPBACK_HOST}:{ports.reserve_free_port()}"
        router = TlsNetwork(tmp_path / Role.ROUTER)
        stack.callback(router.listen(address, lambda link: Handler(link, asyncio.Event())).close)
        gc.disable()
        stack.callback(gc.enable)
        reference = await open_and_close_link(address)
        await closed.wait()
        assert reference() is None
        await router.abort_connections()


@pytest.mark.parametrize("server_closes", [False, True])
def test_cancelled_and_failed_dials_leave_no_descriptor_and_no_error(tmp_path, server_closes):
    identity = Identity(Role.NODE, "home", "denver")
    Authority.create(tmp_path).issue_credentials(tmp_path / "home", identity)
    network, errors = TlsNetwork(tmp_path / "home"), []

    class Server(asyncio.Protocol):
        def connection_made(self, transport):
            if server_closes:
                transport.abort()

    async def dial_repeatedly():
        loop = asyncio.get_running_loop()
        loop.default_exception_handler = errors.append
        async with await loop.create_server(Server, LOOPBACK_HOST, 0) as server:
            address = "{}:{}".format(*server.sockets[0].getsockname())
            for iteration_count in [*range(20)] * 5:
                dial = asyncio.create_task(network.dial(address, pytest.fail))
                for _ in range(iteration_count):
                    await asyncio.sleep(0)
                dial.cancel()
                with pytest.raises((asyncio.CancelledError, OSError)):
                    await dial
            async with asyncio.timeout(10):
                while count_connections(server.sockets[0].getsockname()):
                    await asyncio.sleep(0.01)

    uvloop.run(dial_repeatedly(), loop_factory=create_loop)
    assert errors == []


def count_connections(remote_address):
    return sum(each.raddr == remote_address for each in psutil.Process().net_connections())


@pytest.fixture
async def router_link(tmp_path):
    """Yield a router's socket address, and a function with which a home dials it by name."""
    authority = Authority.create(tmp_path)
    for role in (Role.NODE, Role.ROUTER):
        authority.issue_credentials(tmp_path / role, Identity(role, role, "denver"))
    node, router = TlsNetwork(tmp_path / Role.NODE), TlsNetwork(tmp_path / Role.ROUTER)
    handlers = []

    def create_handler(link):
        handlers.append(Handler(link, asyncio.Event()))
        return handlers[-1]

    async def dial_router():
        await node.dial(f"router.example:{port}", create_handler)
        assert Role.ROUTER in [handler.link.peer.role for handler in handlers]

    with contextlib.ExitStack() as stack:
        port = stack.enter_context(contextlib.closing(PortReservations())).reserve_free_port()
        stack.callback(router.listen(f"{LOOPBACK_HOST}:{port}", create_handler).close)
        yield (LOOPBACK_HOST, port), dial_router
        await node.abort_connections()
        await router.abort_connections()


def build_records(*addresses):
    return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", each) for each in addresses]


async def test_dial_passes_over_an_address_that_does_not_answer(router_link, monkeypatch):
    address, dial_router = router_link
    # A listener with a full backlog drops each SYN.
    with (
        socket.create_server((LOOPBACK_HOST, 0), backlog=0) as silent,
        socket.create_connection(silent.getsockname()),
    ):
        records = build_records(silent.getsockname(), address)
        monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: records)
        await dial_router()


async def test_dead_nameserver_neither_fails_a_dial_nor_blocks_the_default_executor(
    router_link, monkeypatch
):
    address, dial_router = router_link
    second_nameserver_answered = threading.Event()

    def resolve_host(*arguments, **options):
        assert second_nameserver_answered.wait(10)
        return build_records(address)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    monkeypatch.setattr(tls_network, "CONNECT_TIMEOUT_S", 1)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    dial = asyncio.create_task(dial_router())
    await asyncio.sleep(1.1)
    await asyncio.to_thread(second_nameserver_answered.set)
    await dial
