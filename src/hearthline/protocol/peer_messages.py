"""Messages on a link between two routers. `messages` has the encoding.

The router that dials is the caller. It sends `PeerPing` first, and makes no call before the
`PeerPong`. A router of another release closes the link at that unknown tag, and so counts as down.

A call is one `Call`, any number of `StreamItem` messages, and one `Reply`, all with the `handle`
that the caller has picked. `router/rpc/methods.py` gives their payloads types.
"""

from typing import TypeAlias

from hearthline.protocol.errors import Failure
from hearthline.protocol.messages import Counters, Fields


class PeerPing(Fields, frozen=True, tag=40):
    """Caller to callee: a probe, which `PeerPong` answers."""

    counters: Counters | None = None
    """The sender's counters, only for a router of the same metro."""


class PeerPong(Fields, frozen=True, tag=41):
    """Callee to caller: the answer to a `PeerPing`."""


class Call(Fields, frozen=True, tag=42):
    """Caller to callee: the start of a call."""

    handle: int
    method: str
    payload: bytes
    is_compressed: bool = False


class StreamItem(Fields, frozen=True, tag=43):
    """Callee to caller: a part of a streamed reply."""

    handle: int
    payload: bytes
    needs_receipt: bool = False


class ItemReceipt(Fields, frozen=True, tag=46):
    """Caller to callee: the caller was still waiting for the call when it got such an item."""

    handle: int


class Reply(Fields, frozen=True, tag=44):
    """Callee to caller: the end of a call. With neither field, the callee has declined it."""

    handle: int
    payload: bytes | None = None
    failure: Failure | None = None


class Abort(Fields, frozen=True, tag=45):
    """Caller to callee: cancel the call's handler."""

    handle: int


PeerMessage: TypeAlias = PeerPing | PeerPong | Call | StreamItem | ItemReceipt | Reply | Abort
