"""The interface to the network, which TLS sockets and the simulator both implement."""

import enum
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol, TypeAlias

from hearthline.protocol.messages import Fields, NodeMessage
from hearthline.protocol.peer_messages import PeerMessage


class TrustUpdate(Fields, frozen=True, tag=62):
    """A router's trust list, sent on any link. The network layer consumes it."""

    content: bytes


Message: TypeAlias = NodeMessage | PeerMessage | TrustUpdate

CONNECTION_LOST = "connection lost"
"""Starts the reason of a close that neither end has chosen, so that the peer may still be alive."""
REPLACED_LINK_REASON = f"{CONNECTION_LOST}: the node opened a newer link"
SERIAL_RANDOM_BITS = 64
"""A certificate's serial number is its generation, followed by this many random bits."""
GENERATIONS_PER_ENROLMENT = 1 << 12
"""An enrolment starts at a multiple of this, which no renewal of an earlier machine reaches."""
_MAX_GENERATION = 1 << 32


class Role(enum.StrEnum):
    NODE = "node"
    ROUTER = "router"
    JOURNAL = "journal"


@dataclass(frozen=True, slots=True)
class Identity:
    """Who is at the other end of a link, as its certificate states."""

    role: Role
    name: str
    metro: str
    serial_number: int = field(default=0, compare=False)
    expires_at: float = field(default=math.inf, compare=False)
    """Wall time."""
    issuer_serial_number: int = field(default=0, compare=False)
    """The serial number of the issuer that signed a home's certificate, or 0 if a root did."""
    fingerprint: str = field(default="", compare=False)

    @property
    def generation(self) -> int:
        """Orders a home's certificates without a clock. A wholly random serial gives 0."""
        generation = self.serial_number >> SERIAL_RANDOM_BITS
        return generation if generation < _MAX_GENERATION else 0


class Link(Protocol):
    """An ordered, reliable, authenticated channel. No method raises or calls the handler."""

    @property
    def peer(self) -> Identity: ...

    @property
    def unsent_byte_count(self) -> int:
        """The size of the write buffer, or 0 if the link is closed."""

    @property
    def received_byte_count(self) -> int:
        """The bytes that have arrived so far, including those of an incomplete message."""

    def send(self, message: Message) -> None:
        """Send `message`, or drop it if the link is closed."""

    def defer(self, message: Message) -> None:
        """Send `message` before the next one passed to `send`, which saves a system call."""

    def set_polled(self, is_polled: bool) -> None:
        """Set whether input and the peer's close wait for `Network.poll_links`."""

    def close(self, reason: str) -> None:
        """Deliver no more messages. `handle_close` follows in a later loop iteration."""


class LinkHandler(Protocol):
    def handle_message(self, message: Message) -> None:
        """Process one message. An exception closes the link."""

    def handle_close(self, reason: str) -> None:
        """Handle the link's close. Called exactly once, whichever end closed it."""


HandlerFactory: TypeAlias = Callable[[Link], LinkHandler]


class Network(Protocol):
    async def dial(self, address: str, create_handler: HandlerFactory) -> None:
        """Open a link to the router at `address` (HOST:PORT), or raise `OSError` in bounded time.

        `create_handler` is called before this returns, and may already send.
        """

    def poll_links(self) -> None:
        """Deliver the input that polled links have received."""
