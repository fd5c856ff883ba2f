"""The types of calls between routers.

A subsystem declares each of its methods once, registers a handler with `Peers`, and calls it
through `Peers`. Values travel as msgpack, and are validated on arrival.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import msgspec

Request = TypeVar("Request")
Response = TypeVar("Response")
Item = TypeVar("Item")


class PeerUnavailableError(Exception):
    """The peer gave no result. A handler raises this to decline a call."""


class PeerReplyLostError(PeerUnavailableError):
    """The call was sent, so the peer may have executed it."""


class Method(Generic[Request, Response]):
    """A call with one request and one response.

    A call that `is_urgent` fails as soon as the peer is silent, unless it has got an item.
    Only routers of the callee's metro may call a method, unless it `is_fleet_wide`.
    One that `is_bulk` has a connection of its own, so that its megabytes delay no stream.
    """

    def __init__(
        self,
        name: str,
        request_type: Any,
        response_type: Any,
        *,
        is_urgent: bool = False,
        is_fleet_wide: bool = False,
        is_bulk: bool = False,
    ) -> None:
        self.name = name
        self.is_urgent = is_urgent
        self.is_fleet_wide = is_fleet_wide
        self.is_bulk = is_bulk
        self.request_decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(
            request_type
        )
        self.response_decoder: msgspec.msgpack.Decoder[Response] = msgspec.msgpack.Decoder(
            response_type
        )


class StreamMethod(Method[Request, Response], Generic[Request, Item, Response]):
    """A call whose response follows any number of items."""

    def __init__(
        self,
        name: str,
        request_type: Any,
        item_type: Any,
        response_type: Any,
        *,
        is_urgent: bool = False,
        is_fleet_wide: bool = False,
        is_bulk: bool = False,
    ) -> None:
        super().__init__(
            name,
            request_type,
            response_type,
            is_urgent=is_urgent,
            is_fleet_wide=is_fleet_wide,
            is_bulk=is_bulk,
        )
        self.item_decoder: msgspec.msgpack.Decoder[Item] = msgspec.msgpack.Decoder(item_type)


@dataclass(frozen=True, slots=True)
class IncomingCall(Generic[Item]):
    """What the handler of a `StreamMethod` gets besides the request."""

    caller_metro: str
    send_item: Callable[[Item], None]
    batch_item: Callable[[Item], None]
    """Sends an item after the event loop's iteration, in one write with those of other calls."""
    deliver_item: Callable[[Item], Awaitable[None]]
    """Sends an item, and waits until the caller has it. A call has one such wait at a time."""
