"""The links of a node: one to each router of its metro, and one to each neighbouring metro."""

import asyncio
import logging
from collections.abc import Sequence
from typing import Protocol, TypeAlias

from hearthline.node.config import NodeConfig
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.link import Link, Message, Network, Role
from hearthline.protocol.messages import (
    LINK_TIMEOUT_S,
    MIN_PROTOCOL_VERSION,
    PROTOCOL_VERSION,
    Directory,
    Welcome,
)
from hearthline.runtime import Runtime

_MIN_REDIAL_DELAY_S = 0.2
_MAX_REDIAL_DELAY_S = 1.0
_MAX_CONCURRENT_DIALS = 8
"""Unbounded handshakes with a large metro's routers all time out together, and never succeed."""
_STABLE_LINK_S = 3.0
"""A link that closes sooner counts as a failed dial, as with a router that is draining."""

_logger = logging.getLogger(__name__)

_GroupKey: TypeAlias = tuple[str, ...]


class LinkListener(Protocol):
    def handle_link_open(self, link: Link) -> None: ...

    def handle_link_message(self, link: Link, message: Message) -> None: ...

    def handle_link_close(self, link: Link, last_heard_at: float) -> None: ...


class Connection:
    """The `LinkHandler` of one link."""

    def __init__(self, link: Link, manager: "LinkManager", runtime: Runtime) -> None:
        self.link = link
        self.last_heard_at = runtime.get_time()
        self.closed = asyncio.Event()
        self.close_reason = ""
        self._manager = manager
        self._get_time = runtime.get_time

    def handle_message(self, message: Message) -> None:
        self.last_heard_at = self._get_time()
        self._manager.dispatch_message(self.link, message)

    def handle_close(self, reason: str) -> None:
        self.close_reason = reason
        self.closed.set()
        self._manager.remove_connection(self)


class LinkManager:
    """Dials the configured routers and the groups of the newest `Directory`.

    A link is kept even when a directory omits it, because that directory may be stale and the
    link may carry attempts. It is only not dialled again.
    """

    def __init__(
        self, config: NodeConfig, runtime: Runtime, network: Network, listener: LinkListener
    ) -> None:
        self.connections: dict[tuple[str, str], Connection] = {}
        self.errors: dict[str, str] = {}
        """Why each address that should have a link has none."""
        self._config = config
        self._runtime = runtime
        self._network = network
        self._listener = listener
        self._dial_slots = asyncio.Semaphore(_MAX_CONCURRENT_DIALS)
        self._groups: dict[_GroupKey, Sequence[str]] = {}
        self._dial_tasks: dict[_GroupKey, asyncio.Task[None]] = {}

    def start(self) -> None:
        self._set_directory([])

    def stop(self) -> None:
        self._groups = {}
        for task in self._dial_tasks.values():
            task.cancel()
        for connection in self.connections.values():
            connection.link.close("the node is stopping")

    def broadcast_message(self, message: Message) -> None:
        for connection in self.connections.values():
            connection.link.send(message)

    def defer_to_metro(self, message: Message) -> None:
        for connection in self.connections.values():
            if connection.link.peer.metro == self._config.metro:
                connection.link.defer(message)

    def close_silent_links(self, now: float) -> None:
        for connection in self.connections.values():
            if now - connection.last_heard_at > LINK_TIMEOUT_S:
                connection.link.close(f"nothing received for {LINK_TIMEOUT_S} s")

    def dispatch_message(self, link: Link, message: Message) -> None:
        if type(message) is Directory:
            if link.peer.metro == self._config.metro and self._groups:
                self._set_directory(message.groups)
        elif type(message) is Welcome:
            if not MIN_PROTOCOL_VERSION <= message.version <= PROTOCOL_VERSION:
                raise ProtocolError(f"protocol version {message.version} is not supported")
            link.version = message.version
        else:
            self._listener.handle_link_message(link, message)

    def remove_connection(self, connection: Connection) -> None:
        key = self._get_peer_key(connection.link)
        if self.connections.get(key) is connection:
            del self.connections[key]
            self._listener.handle_link_close(connection.link, connection.last_heard_at)

    def _set_directory(self, groups: Sequence[Sequence[str]]) -> None:
        seeds = [[address] for address in self._config.routers]
        self._groups = {tuple(sorted(group)): group for group in (*seeds, *groups) if group}
        # In a random order, so that homes that start together do not all dial the same routers.
        for key in self._runtime.rng.sample(list(self._groups), len(self._groups)):
            if key not in self._dial_tasks:
                self._dial_tasks[key] = self._runtime.spawn_task(self._maintain_link(key))

    async def _maintain_link(self, key: _GroupKey) -> None:
        runtime = self._runtime
        failure_count, delay_s = 0, _MIN_REDIAL_DELAY_S
        while addresses := self._groups.get(key):
            if await self._run_link(addresses[failure_count % len(addresses)]) < _STABLE_LINK_S:
                failure_count, delay_s = failure_count + 1, min(2 * delay_s, _MAX_REDIAL_DELAY_S)
            else:
                failure_count, delay_s = 0, _MIN_REDIAL_DELAY_S
            await asyncio.sleep(runtime.add_jitter(delay_s))
        del self._dial_tasks[key]
        for address in key:
            self.errors.pop(address, None)

    async def _run_link(self, address: str) -> float:
        """Dial `address`, wait until its router's link has closed, and return its duration."""
        opened: list[Connection] = []

        def create_handler(link: Link) -> Connection:
            connection = Connection(link, self, self._runtime)
            opened.append(self._register_connection(connection))
            return connection

        try:
            async with self._dial_slots:
                await self._network.dial(address, create_handler)
        except (OSError, ValueError) as error:
            self._record_error(address, f"dial failed: {error!r}")
            return 0.0
        self.errors.pop(address, None)
        opened_at = self._runtime.get_time()
        await opened[0].closed.wait()
        self._record_error(address, opened[0].close_reason)
        return self._runtime.get_time() - opened_at

    def _register_connection(self, connection: Connection) -> Connection:
        """Return the connection that serves this peer, which may be an earlier one."""
        link = connection.link
        if link.peer.role is not Role.ROUTER:
            link.close(f"expected a router, got the role {link.peer.role}")
            return connection
        registered = self.connections.setdefault(self._get_peer_key(link), connection)
        if registered is connection:
            self._listener.handle_link_open(link)
        else:
            link.close("the node already has this link under another address")
        return registered

    def _get_peer_key(self, link: Link) -> tuple[str, str]:
        peer = link.peer
        return (peer.metro, peer.name if peer.metro == self._config.metro else "")

    def _record_error(self, address: str, error: str) -> None:
        if self.errors.get(address) != error:
            self.errors[address] = error
            details = {"node": self._config.node_id, "address": address, "error": error}
            _logger.info("no link to router", extra=details)
