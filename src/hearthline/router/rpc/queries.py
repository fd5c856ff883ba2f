"""A client's query about an accepted request, in the form in which routers forward it."""

import enum
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from hearthline.archive.conversation_objects import ObjectCall, ObjectReply
from hearthline.journal.conversations import ConversationCopy
from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.journal.requests import OwnershipLostError
from hearthline.protocol.events import Event
from hearthline.registry.key_proofs import NO_KEY, KeyProof
from hearthline.router.requests.interfaces import Cursor, PartialOutput, Sink, TurnCall
from hearthline.router.rpc.methods import IncomingCall, PeerUnavailableError, StreamMethod
from hearthline.router.rpc.peers import Peers


class Operation(enum.IntEnum):
    DESCRIBE = enum.auto()
    """Answered at once, with the outcome if there is one."""
    POLL = enum.auto()
    """Like `DESCRIBE`, but from the journal unless the owner replies at once."""
    READ_OUTPUT = enum.auto()
    """Like `DESCRIBE`, with `Answer.output` if the request is unfinished."""
    RECORD_RECEIPT = enum.auto()
    READ_CONVERSATION = enum.auto()
    WRITE_CONVERSATION = enum.auto()
    """Like `READ_CONVERSATION`, it uses `request_id` only to find the metro."""
    FOLLOW = enum.auto()
    FETCH = enum.auto()
    CANCEL = enum.auto()
    DELETE = enum.auto()
    ABANDON = enum.auto()
    """The client left without learning the ID."""
    CHECK_CLAIM = enum.auto()
    """Like `DESCRIBE` without a `key`. Another metro learns only whether the request has ended."""
    CALL_CONVERSATION = enum.auto()
    """A call on an object of `/v1/conversations`, whose ID is `request_id` with another prefix."""
    RELEASE = enum.auto()
    """Answered once the record's hold has ended, or with the outcome."""


class Query(msgspec.Struct):
    operation: Operation
    tenant: str
    request_id: str
    cursor: Cursor | None = None
    wait_s: float | None = None
    """The time left before the answer to a `FETCH` is `request_pending`."""
    is_from_submitter: bool = False
    """Whether the caller has forwarded the request.

    The callee answers from memory or not at all.
    """
    unreachable_addresses: tuple[str, ...] = ()
    """The routers of the callee's metro to which the caller has lost its links."""
    key: KeyProof = NO_KEY
    """The proof of the API key, sent only between metros. The request's metro checks it."""
    is_continuation: bool = False
    """Part of a call that was accepted earlier, so `key` may have been revoked since."""
    receipt: Receipt | None = None
    """The receipt of a `RECORD_RECEIPT`, whose answer has no outcome."""
    conversation: ConversationCopy | None = None
    object_call: ObjectCall | None = None
    is_indirect: bool = False
    """Whether the query has its ID from a conversation, and so shows no client that knows it."""
    turn_call: TurnCall | None = None
    """Replaces `operation`, which is then the nearest one that release 0.9.0 knows."""
    keeps_hold: bool = False
    """Whether a repeat's caller sends `RELEASE` itself, which release 0.9.0 omits for a key."""


class Answer(msgspec.Struct, frozen=True):
    info: RequestInfo
    outcome: Outcome | None
    """None if the request is unfinished, and the operation does not wait for its end."""
    output: PartialOutput | None = None
    conversation: bytes = b""
    object_reply: ObjectReply | None = None


class RelayedEvents(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=0):
    attempt: int
    sequence: int
    events: list[Event]
    token_count: int
    """The attempt's tokens up to the last of `events`."""

    def write_to(self, cursor: Cursor, sink: Sink) -> None:
        cursor.attempt, cursor.token_count = self.attempt, self.token_count
        cursor.next_sequence = self.sequence + len(self.events)
        sink.write_events(self.attempt, self.sequence, self.events)


@dataclass(slots=True)
class RelaySink:
    """A `Sink` that passes the events at `cursor` to the calling router."""

    call: IncomingCall[Any]
    cursor: Cursor | None
    has_sent_token: bool = False
    """The first token is never delayed."""

    def write_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> None:
        token_count = self.cursor.token_count if self.cursor else 0
        send_item = self.call.batch_item if self.has_sent_token else self.call.send_item
        self.has_sent_token = token_count > 0
        send_item(RelayedEvents(attempt, sequence, list(events), token_count))


QUERY = StreamMethod[Query, RelayedEvents, Answer](
    "query", Query, RelayedEvents, Answer, is_fleet_wide=True
)


def is_same_request(info: RequestInfo, expected: RequestInfo | Query) -> bool:
    """Check a reply from another metro, because the caller follows and bills what that names."""
    return info.request_id == expected.request_id and info.tenant == expected.tenant


def build_continuation(
    operation: Operation, info: RequestInfo, key: KeyProof, receipt: Receipt | None = None
) -> Query:
    return Query(
        operation, info.tenant, info.request_id, key=key, is_continuation=True, receipt=receipt
    )


def send_query(
    peers: Peers, address: str, query: Query, sink: Sink | None, metro: str | None = None
) -> Awaitable[Answer]:
    """Ask the router at `address`, which must be of `metro`, or by default of this metro.

    The query's cursor advances with each relayed event.
    """

    def write_events(relayed: RelayedEvents) -> None:
        if sink and query.cursor:
            relayed.write_to(query.cursor, sink)

    return peers.call_stream(address, QUERY, query, write_events, metro=metro)


def serve_queries(
    peers: Peers, answer_query: Callable[[Query, Sink, str], Awaitable[Answer]]
) -> None:
    """Register `answer_query`, whose last argument is the caller's metro."""

    async def handle_query(query: Query, call: IncomingCall[RelayedEvents]) -> Answer:
        sink = RelaySink(call, query.cursor)
        try:
            return await answer_query(query, sink, call.caller_metro)
        except OwnershipLostError:
            raise PeerUnavailableError from None

    peers.register_stream_handler(QUERY, handle_query)
