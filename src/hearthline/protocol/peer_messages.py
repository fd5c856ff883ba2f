"""Messages on a link between two routers. `messages` has the encoding and the version rules.

The router that dials is the caller. It sends `Ping` first, with `max_version`, and a callee that
supports protocol 2 answers that with `Welcome`. Every `Ping` also gets a `Report`.
"""

from typing import TypeAlias

from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.protocol.messages import Fields


class Call(Fields, frozen=True, tag=32):
    """Router to router: answer a client's query about a request."""

    handle: int
    query: bytes


class Relay(Fields, frozen=True, tag=33):
    """Router to router: events for a call that follows a stream."""

    handle: int
    attempt: int
    sequence: int
    events: list[Event]


class Reply(Fields, frozen=True, tag=34):
    """Router to router: the end of a call. With neither field, the caller should ask again."""

    handle: int
    answer: bytes | None
    failure: Failure | None


class Abort(Fields, frozen=True, tag=35):
    """Router to router: the client of this call has left."""

    handle: int


class Transfer(Fields, frozen=True, tag=48):
    """Protocol 2, within a metro: take over this record, if the callee can reach its home.

    The `Reply` holds a boolean. With an empty `request_id`, it says whether any home is linked.
    """

    handle: int
    request_id: str
    revision: int


class PullRegistry(Fields, frozen=True, tag=60):
    """Protocol 2, between metros: return the registry entries that differ from these digests."""

    handle: int
    digests: bytes


class Invoke(Fields, frozen=True, tag=61):
    """Protocol 2, between metros: a call about forwarding. The `Reply` holds its result."""

    handle: int
    payload: bytes
    is_admin: bool = False
    """The payload is instead a query of the admin port, which may come from the same metro."""


PeerMessage: TypeAlias = Call | Transfer | PullRegistry | Invoke | Relay | Reply | Abort
