"""A client's query about an accepted request, in the form in which routers forward it."""

import enum

import msgspec

from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.router.requests.interfaces import Cursor, PartialOutput


class Operation(enum.IntEnum):
    DESCRIBE = 0
    FOLLOW = 1
    FETCH = 2
    CANCEL = 3
    DELETE = 4
    ABANDON = 5
    """Only with `is_from_submitter`: the client left without learning the ID."""


class Query(msgspec.Struct):
    operation: Operation
    tenant: str
    request_id: str
    cursor: Cursor | None = None
    wait_s: float | None = None
    """For `FETCH`: the time left before the answer is `request_pending`."""
    is_delivery: bool = False
    """For release 0.7.0 and earlier, which have no `receipt`: the answer is billed in full."""
    is_from_submitter: bool = False
    """From the router that forwarded the request. The callee answers from memory or not at all."""
    unreachable_addresses: tuple[str, ...] = ()
    """The routers of the callee's metro to which the caller has lost its links."""
    key_hash: str = ""
    """Of a client's new call. The metro that holds the request checks the API key again."""
    receipt: Receipt | None = None
    """For `DESCRIBE` and `ABANDON`. The answer then has no outcome."""
    needs_output: bool = False
    """For `DESCRIBE`: an unfinished request's answer has `output`."""
    is_poll: bool = False
    """For `DESCRIBE`: the answer comes from the journal unless the owner replies at once."""


class Answer(msgspec.Struct, frozen=True):
    info: RequestInfo
    outcome: Outcome | None
    """None only for `DESCRIBE` of an unfinished request."""
    output: PartialOutput | None = None
    retention_s: float | None = None
    """Of the request's metro, for a caller in another one. Release 0.7.0 omits it."""
