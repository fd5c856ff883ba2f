"""Links on real TLS sockets."""

import asyncio
import contextlib
import gc
import weakref

from hearthline.protocol.authority import Authority
from hearthline.protocol.link import Identity, Role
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
