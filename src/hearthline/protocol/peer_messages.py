"""Messages on a link between two routers. `messages` has the encoding and the version rules.

The router that dials is the caller. It sends `Ping` first, with `max_version`, and a callee that
supports protocol 2 answers that with `Welcome`. Every `Ping` also gets a `Report`.
"""

import enum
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
    token_count: int = 0
    """The attempt's tokens up to the last of `events`, or 0 from release 0.7.0 and earlier."""


class Reply(Fields, frozen=True, tag=34):
    """Router to router: the end of a call. With neither field, the caller should ask again."""

    handle: int
    answer: bytes | None
    failure: Failure | None


class Abort(Fields, frozen=True, tag=35):
    """Router to router: the client of this call has left."""

    handle: int


class Method(enum.IntEnum):
    """Selects the handler of an `Invoke`, which defines its payload and its result."""

    FORWARDING = 0
    """Between metros: a submission, the lookup of an idempotency key, or a poll."""
    TRANSFER = 1
    """Within a metro: take over a record, if the callee can reach its home."""
    REGISTRY = 2
    """Between metros: return the registry entries that differ from some digests."""
    ADMIN = 3
    """A query of the admin port."""
    ERASURE = 4
    """Within a metro: store or look up a delete. Sent only if the callee's session offers it."""
    RATE_GRANT = 5
    """Within a metro: count a request against a rate limit. Sent on the same condition."""
    RATE_REFUND = 6
    """Undo the `RATE_GRANT` of a request that was then refused."""


class Invoke(Fields, frozen=True, tag=61):
    """Protocol 2, router to router: any call but a client's query. The `Reply` has its result."""

    handle: int
    method: Method
    payload: bytes
    is_compressed: bool = False


PeerMessage: TypeAlias = Call | Invoke | Relay | Reply | Abort
