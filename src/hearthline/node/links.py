"""The links of a node: one to each router of its metro and of the neighbouring metros."""

import asyncio
import contextlib
import itertools
import logging
import math
import ssl
from collections.abc import Sequence
from typing import Protocol

from hearthline.node.config import NodeConfig
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.link import Link, Message, Network, Role
from hearthline.protocol.messages import (
    IDLE_LINK_TIMEOUT_S,
    LINK_TIMEOUT_S,
    PROTOCOL_VERSION,
    Directory,
    Welcome,
)
from hearthline.runtime import Runtime

_MIN_REDIAL_DELAY_S = 0.2
_MAX_REDIAL_DELAY_S = 1.0
"""The longest redial delay while a router is unreachable. Such a dial costs a few packets."""
_MAX_REFUSED_DELAY_S = 300.0
"""The longest redial delay while a router refuses this home. Each dial costs a TLS handshake."""
_MAX_CONCURRENT_DIALS = 8
"""The limit for the own metro, and again for all neighbours.

Without one, the handshakes all time out together.
"""
_STABLE_LINK_S = 3.0
"""A link that closes sooner counts as a failed dial, as with a router that is stopping."""

_logger = logging.getLogger(__name__)


class LinkListener(Protocol):
    def handle_link_open(self, link: Link) -> None: ...

    def handle_link_message(self, link: Link, message: Message) -> None: ...

    def handle_link_close(self, link: Link, last_heard_at: float) -> None: ...

    def has_running_attempt(self, link: Link) -> bool: ...


class Connection:
    """The `LinkHandler` of one link."""

    def __init__(self, link: Link, manager: "LinkManager", runtime: Runtime) -> None:
        self.link = link
        self.last_heard_at = runtime.get_time()
        self.is_accepted = False
        """Whether the router has sent anything but `Goodbye`."""
        self.closed = asyncio.Event()
        self.close_reason = ""
        self._manager = manager
        self._get_time = runtime.get_time
        self._handled_byte_count = link.received_byte_count

    def check_partial_input(self) -> bool:
        """Return whether a message is arriving, which on a gray link can outlast a timeout."""
        has_grown = self.link.received_byte_count > self._handled_byte_count
        if has_grown:
            self._handled_byte_count = self.link.received_byte_count
            self.last_heard_at = self._get_time()
        return has_grown

    def handle_message(self, message: Message) -> None:
        self.last_heard_at, self.is_accepted = self._get_time(), True
        self._handled_byte_count = self.link.received_byte_count
        self._manager.dispatch_message(self.link, message)

    def handle_close(self, reason: str) -> None:
        self.close_reason = reason
        self.closed.set()
        self._manager.remove_connection(self)


class LinkManager:
    """Dials the configured routers, and those in the newest `Directory` of each metro.

    A link is kept even when a directory omits its address, because that directory may be stale.
    It is only not dialled again. A link to a former neighbour is closed once it has no attempt.
    """

    def __init__(
        self, config: NodeConfig, runtime: Runtime, network: Network, listener: LinkListener
    ) -> None:
        self.connections: dict[tuple[str, str], Connection] = {}
        """The open connections, by the router's metro and name."""
        self.errors: dict[str, str] = {}
        """Why each address that should have a link has none, and any fault of the certificate."""
        self._config = config
        self._runtime = runtime
        self._network = network
        self._listener = listener
        self._local_dials = asyncio.Semaphore(_MAX_CONCURRENT_DIALS)
        self._neighbour_dials = asyncio.Semaphore(_MAX_CONCURRENT_DIALS)
        self._directories: dict[str, Directory] = {}
        self._addresses: dict[str, asyncio.Semaphore] = {}
        self._peers_by_address: dict[str, tuple[str, str]] = {}
        """The key in `connections` of the router that last answered at each of `_addresses`."""
        self._dial_tasks: dict[str, asyncio.Task[None]] = {}
        self._backoff_reset = asyncio.Event()

    def start(self) -> None:
        metro = self._config.metro
        self._apply_directory(metro, self._directories.get(metro, Directory([])))

    def get_directories(self) -> dict[str, Directory]:
        return dict(self._directories)

    def restore_directories(self, directories: dict[str, Directory]) -> None:
        """Call this before `start`."""
        self._directories = dict(directories)

    def stop(self) -> None:
        self._addresses = {}
        for task in self._dial_tasks.values():
            task.cancel()
        for connection in self.connections.values():
            connection.link.close("the node is stopping")

    def reset_backoff(self) -> None:
        """Dial at once every address that has no link, as after a renewal of the certificate."""
        self._backoff_reset.set()
        self._backoff_reset = asyncio.Event()

    def broadcast_message(self, message: Message) -> None:
        for connection in self.connections.values():
            connection.link.send(message)

    def get_oldest_contact_time(self, metro: str) -> float:
        """Return the time by which every router of `metro` was last heard from, or -infinity.

        The count covers the listed addresses at which no router has answered yet.
        """
        heard_times = sorted(
            (each.last_heard_at for key, each in self.connections.items() if key[0] == metro),
            reverse=True,
        )
        directory = self._directories.get(metro)
        groups = directory.groups if directory else []
        router_count = max(1, len(groups))
        heard_at = heard_times[router_count - 1] if len(heard_times) >= router_count else -math.inf
        for address in itertools.chain.from_iterable(groups):
            if (peer := self._peers_by_address.get(address)) and peer[0] == metro:
                connection = self.connections.get(peer)
                heard_at = min(heard_at, connection.last_heard_at if connection else -math.inf)
        return heard_at

    def close_silent_links(self, now: float) -> None:
        """Close the links that have timed out, and the idle ones of former neighbours."""
        has_running_attempt = self._listener.has_running_attempt
        for connection in self.connections.values():
            link, silence_s = connection.link, now - connection.last_heard_at
            if silence_s > IDLE_LINK_TIMEOUT_S or (
                silence_s > LINK_TIMEOUT_S and has_running_attempt(link)
            ):
                link.close(f"nothing received for {silence_s:.0f} s")
            elif not self._is_served(link.peer.metro) and not has_running_attempt(link):
                link.close(f"{link.peer.metro} is not a neighbour of {self._config.metro}")

    def dispatch_message(self, link: Link, message: Message) -> None:
        if type(message) is Directory:
            if self._addresses:
                self._apply_directory(link.peer.metro, message)
        elif type(message) is Welcome and message.version != PROTOCOL_VERSION:
            raise ProtocolError(f"protocol version {message.version} is not supported")
        else:
            self._listener.handle_link_message(link, message)

    def remove_connection(self, connection: Connection) -> None:
        peer = connection.link.peer
        if self.connections.get((peer.metro, peer.name)) is connection:
            del self.connections[peer.metro, peer.name]
            self._listener.handle_link_close(connection.link, connection.last_heard_at)

    def _is_served(self, metro: str) -> bool:
        neighbours = self._directories[self._config.metro].neighbours
        return metro == self._config.metro or neighbours is None or metro in neighbours

    def _apply_directory(self, metro: str, directory: Directory) -> None:
        self._directories[metro] = directory
        own = self._directories[self._config.metro]
        neighbours = own.neighbours or {}
        self._directories = {
            name: known
            for name, known in self._directories.items()
            if known is own or name in neighbours
        }
        groups: list[Sequence[str]] = [*neighbours.values()]
        groups += [group for known in self._directories.values() for group in known.groups]
        self._addresses = {address: self._neighbour_dials for group in groups for address in group}
        for group in (self._config.routers, *own.groups):
            self._addresses |= dict.fromkeys(group, self._local_dials)
        # In a random order, so that homes that start together do not all dial the same routers.
        for address in self._runtime.rng.sample(list(self._addresses), len(self._addresses)):
            if address not in self._dial_tasks:
                self._dial_tasks[address] = self._runtime.spawn_task(self._maintain_link(address))

    async def _maintain_link(self, address: str) -> None:
        delay_s = _MIN_REDIAL_DELAY_S
        while address in self._addresses:
            backoff_reset = self._backoff_reset
            delay_s = min(2 * delay_s, await self._run_link(address))
            if delay_s <= _MAX_REDIAL_DELAY_S:
                await asyncio.sleep(self._runtime.add_jitter(delay_s))
                continue
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._runtime.add_jitter(delay_s)):
                    await backoff_reset.wait()
        del self._dial_tasks[address]
        self._peers_by_address.pop(address, None)
        self.errors.pop(address, None)

    async def _run_link(self, address: str) -> float:
        """Dial `address`, wait until its link has closed, and return the redial delay's limit."""
        opened: list[Connection] = []

        def create_handler(link: Link) -> Connection:
            connection = Connection(link, self, self._runtime)
            opened.append(self._register_connection(connection))
            return connection

        try:
            async with self._addresses[address]:
                await self._network.dial(address, create_handler)
        except (OSError, ValueError) as error:
            self._record_error(address, f"dial failed: {str(error) or type(error).__name__}")
            is_refused = isinstance(error, ssl.SSLCertVerificationError)
            return _MAX_REFUSED_DELAY_S if is_refused else _MAX_REDIAL_DELAY_S
        self.errors.pop(address, None)
        (connection,), opened_at = opened, self._runtime.get_time()
        self._peers_by_address[address] = connection.link.peer.metro, connection.link.peer.name
        await connection.closed.wait()
        is_stable = self._runtime.get_time() - opened_at >= _STABLE_LINK_S
        if not is_stable and not connection.is_accepted:
            reason = f"the router refused this home or its certificate ({connection.close_reason})"
            self._record_error(address, reason)
            return _MAX_REFUSED_DELAY_S
        self._record_error(address, connection.close_reason)
        return _MIN_REDIAL_DELAY_S if is_stable else _MAX_REDIAL_DELAY_S

    def _register_connection(self, connection: Connection) -> Connection:
        """Return the connection that serves this peer, which may be an earlier one."""
        link = connection.link
        if link.peer.role is not Role.ROUTER:
            link.close(f"expected a router, got the role {link.peer.role}")
            return connection
        registered = self.connections.setdefault((link.peer.metro, link.peer.name), connection)
        if registered is connection:
            self._listener.handle_link_open(link)
        else:
            link.close("the node already has this link under another address")
        return registered

    def _record_error(self, address: str, error: str) -> None:
        if self.errors.get(address) != error:
            self.errors[address] = error
            details = {"node": self._config.node_id, "address": address, "error": error}
            _logger.info("no link to router", extra=details)
