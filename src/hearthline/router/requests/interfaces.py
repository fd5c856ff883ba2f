"""The interface between the HTTP surface and the request lifecycle.

Every method raises `RequestError` for an error that the client should see. A caller whose client
disconnects cancels its task.
"""

import enum
from collections.abc import Sequence
from typing import Protocol

import msgspec

from hearthline.archive.conversation_objects import ObjectCall, ObjectReply
from hearthline.billing.prices import Rates
from hearthline.billing.spend import Reservation
from hearthline.journal.conversations import ConversationCopy
from hearthline.journal.records import AttemptOutput, Mode, Outcome, Prompt, Receipt, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.registry.key_proofs import NO_KEY, KeyProof
from hearthline.registry.routing import Route
from hearthline.router.policy import RequestPolicy, get_policy


class Submission(msgspec.Struct, frozen=True):
    """A validated request from an authenticated tenant."""

    tenant: str
    model: str
    prompt: Prompt
    mode: Mode
    received_at: float
    """The arrival time, from `Runtime.get_time`. The deadline counts from here."""
    deadline_ms: int | None = None
    include_usage: bool = False
    api_context: bytes = b""
    idempotency_key: str | None = None
    body_hash: bytes = b""
    """Identifies the client's request, if it has an `idempotency_key`."""
    waited_s: float = 0.0
    """How long the request's last byte had been in the socket at `received_at`, if known."""
    key: KeyProof = NO_KEY
    """Proof of the client's API key. A metro refuses a forwarded submission without it."""
    is_flex: bool = False
    is_stored: bool = True
    """False after an explicit `store: false`."""
    is_forwarded: bool = False
    """Whether another router has received the request, and has applied the tenant's limits."""
    needs_confirmation: bool = False
    """Whether the submitter may still reject the request.

    Nothing is relayed until its handle is confirmed or read.
    """
    route: Route = msgspec.field(default_factory=Route)
    conversation_state: bytes = b""
    """Stored as `Outcome.conversation_state`."""
    is_drain_exempt: bool = False
    """Whether the request came on a connection that was kept alive before the router's drain."""
    is_retry: bool = False
    """Whether the client has marked the request as a retry."""
    canonical_hash: bytes = b""
    """`body_hash` with `1.0` written as `1`, if that differs."""
    is_streamed_background: bool = False
    reply_delay_s: float = 0.0
    """The extra travel time of a forwarded request's reply, beyond what `received_at` allows for.
    """
    batch_id: str = ""
    """The batch that has this request as a line. The usage record names it."""
    reserved_tokens: int = 0
    """Stored as `RequestInfo.reserved_tokens`."""
    is_held: bool = False
    """Whether the request must wait for `RequestService.release_request` before it completes.

    Not for a keyed request, which an owner of release 0.9.0 would run while it is held.
    """
    history_ms: int = 0
    """The time before `received_at` in which earlier turns were read. The deadline includes it."""
    names_conversation: bool = False
    """Whether a conversation must list the request, which is therefore held, also with a key."""
    may_have_started: bool = False
    """Whether this keyed call may have started a generation, so that another awaits the vote."""
    reservation: Reservation | None = None
    """Stored as `Record.reservation`."""
    rates: Rates | None = None
    """For a batch's line, the rates when the batch was created. None selects the current ones."""

    @property
    def policy(self) -> RequestPolicy:
        return get_policy(self, is_keyed=self.idempotency_key is not None)

    def get_deadline_s(self) -> float:
        """Return the client's deadline, or else the least default one."""
        return self.deadline_ms / 1000 if self.deadline_ms else self.policy.deadline_s

    @property
    def byte_count(self) -> int:
        """The size of what a router holds, and the journal stores, until the outcome."""
        return len(self.prompt.body) + len(self.api_context) + len(self.conversation_state)


class Cursor(msgspec.Struct):
    """A reader's position. The service binds and advances it as it writes events."""

    attempt: int | None = None
    next_sequence: int = 0
    is_fresh: bool = False
    """Whether the client is known to hold no event of any attempt, as after a POST."""
    token_count: int = 0
    """The attempt's tokens before `next_sequence`, if a running attempt has advanced it."""


class PartialOutput(msgspec.Struct, frozen=True):
    """The events of an unfinished request that have been relayed to a reader."""

    info: RequestInfo
    attempt: int
    """The attempt of `events`, or 0 if the answer did not come from the owner and has none."""
    events: list[Event]
    abandoned_outputs: tuple[AttemptOutput, ...] = ()


class TurnStep(enum.IntEnum):
    """What a conversation needs from a response's metro, or that metro from the conversation's."""

    FIND = enum.auto()
    """Return the response's state. A turn that is gone gives a tombstone with its conversation."""
    READ = enum.auto()
    """Return the state for an append, also after the expiry, and keep its tie for `FIND`."""
    ERASE = enum.auto()
    CONFIRM = enum.auto()
    """The conversation has the turn, so nothing more is owed."""
    SETTLE = enum.auto()
    """Addressed to the conversation: append the response `other_id`, if that is pending."""
    LINK = enum.auto()
    """Keep the tie for `FIND`, without the response's state."""


class TurnCall(msgspec.Struct, frozen=True):
    step: TurnStep
    other_id: str = ""
    """The conversation of the addressed response, or the response of the addressed conversation."""


def get_info(state: RequestInfo | Outcome) -> RequestInfo:
    return state if isinstance(state, RequestInfo) else state.info


class Sink(Protocol):
    """The receiver of a stream's events, such as a client's connection."""

    def write_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> None:
        """Deliver validated events, of which the first has the number `sequence`.

        This runs in a node link's callback, so it must be quick, and must not raise.
        """


class RequestHandle(Protocol):
    """The submitter's view of an acknowledged request.

    The submitter of a foreground request must read it, or else call `abandon`.
    """

    @property
    def info(self) -> RequestInfo: ...

    @property
    def state(self) -> RequestInfo | Outcome:
        """The outcome, if a repeat has found the request finished."""

    @property
    def is_repeat(self) -> bool:
        """Whether an earlier submission with the same idempotency key created the request."""

    def abandon(self) -> None:
        """Report that the client left without learning the ID."""

    async def stream_events(self, cursor: Cursor, sink: Sink) -> Outcome:
        """Act as `RequestService.follow`, without reading the journal while this router owns it."""

    async def wait_for_outcome(self) -> Outcome:
        """Return the outcome. The client has no ID yet, so a cancellation acts as `abandon`."""


class RequestService(Protocol):
    """Everything that the HTTP handlers may ask of a router. `RouterService` implements it."""

    @property
    def is_ready(self) -> bool:
        """Whether the router has a journal session and a node, and is not draining."""

    def select_turn_metro(self, tenant: str, model: str, parent_metro: str) -> str | None:
        """Return the metro of a request that refers to `parent_metro`, or None for any metro."""

    @property
    def is_forwarding(self) -> bool:
        """Whether a submission needs its `Route.digest` even without an idempotency key."""

    def authenticate(self, api_key: str, is_admin: bool = False) -> str:
        """Return the tenant of `api_key`, which must be an admin key exactly if `is_admin`."""

    def authenticate_continuation(self, api_key: str) -> str:
        """Act as `authenticate` for a stream that has begun, also after its key's revocation."""

    def prove_key(self, api_key: str) -> KeyProof:
        """Return the `key` for the calls of the client that has sent `api_key`."""

    @property
    def is_draining(self) -> bool:
        """Whether clients should leave this router after their current calls."""

    def check_headers(
        self, tenant: str, byte_count: int, *, is_retry: bool = False, is_keyed: bool = False
    ) -> Failure | None:
        """Return the refusal of a submission whose body need not be read, if there is one."""

    def count_refusal(self, failure: Failure) -> None:
        """Add a refusal that the API itself decided to the metrics."""

    def get_rate_limit_headers(self, tenant: str, api_key: str) -> dict[str, str]: ...

    async def submit(self, submission: Submission) -> RequestHandle:
        """Admit, place and commit a request. After the return, its ID may go to the client.

        A repeated idempotency key gives a handle of the first request.
        """

    async def find_repeat(self, submission: Submission) -> RequestHandle | None:
        """Return a handle of the request with this idempotency key and body hash, or None.

        It creates nothing, and reads neither `model`, `prompt` nor `mode`.
        """

    async def release_request(self, info: RequestInfo, key: KeyProof) -> None:
        """Commit the end of the hold of `Submission.is_held`, or raise the request's refusal.

        If the journal does not answer, this raises a 503, although the request may run.
        """

    def report_delivery(self, info: RequestInfo, receipt: Receipt, key: KeyProof) -> None:
        """Bill what has been written to a client. No other method counts as a delivery."""

    async def describe(
        self,
        tenant: str,
        request_id: str,
        cursor: Cursor | None = None,
        key: KeyProof = NO_KEY,
        *,
        is_poll: bool = False,
        is_continuation: bool = False,
        returns_failure: bool = False,
    ) -> RequestInfo | Outcome:
        """Return at once the outcome if there is one, and check that `cursor` can be served.

        With a `cursor`, a failed request raises its stored failure, unless `returns_failure`. Here
        and below, another metro that holds the request checks `key`, the result of `prove_key`.
        With `is_poll`, the call does not wait for a silent owner.
        """

    async def read_output(
        self, tenant: str, request_id: str, key: KeyProof = NO_KEY
    ) -> PartialOutput | Outcome:
        """Return at once what a later turn of the conversation can refer to."""

    async def read_conversation(
        self, tenant: str, response_id: str, copy: ConversationCopy, key: KeyProof
    ) -> bytes:
        """Return the content of the copy in the metro of `response_id`, or nothing."""

    def write_conversation(
        self, tenant: str, response_id: str, copy: ConversationCopy, key: KeyProof
    ) -> None:
        """Start to replace that copy. A failure only makes the next turn read more outcomes."""

    def is_in_lost_metro(self, target_id: str) -> bool:
        """Return whether the operator has declared a request's or a conversation's metro lost."""

    async def is_lost_with_metro(self, target_id: str) -> bool:
        """Act as `is_in_lost_metro`, unless that metro may still serve under another name."""

    async def call_turn(
        self, tenant: str, target_id: str, call: TurnCall, key: KeyProof
    ) -> RequestInfo | Outcome:
        """Run `call` in the metro of `target_id`. The metro of `call.other_id` needs no `key`."""

    def create_conversation_id(self, tenant: str) -> str:
        """Return an ID for `/v1/conversations`, which names this metro."""

    async def call_conversation(
        self, tenant: str, conversation_id: str, call: ObjectCall, key: KeyProof
    ) -> ObjectReply:
        """Run `call` in the metro that `conversation_id` names."""

    async def follow(
        self, tenant: str, request_id: str, cursor: Cursor, sink: Sink, key: KeyProof
    ) -> Outcome:
        """Write one attempt's events from `cursor` to `sink`, and return the committed outcome.

        The caller writes the outcome's events that follow the advanced `cursor`. They include the
        one with the finish reason, which therefore waits for the commit. The outcome may be a
        failure. If the stream cannot finish but the request goes on, this raises.
        """

    async def fetch(
        self, tenant: str, request_id: str, wait_s: float | None, key: KeyProof = NO_KEY
    ) -> Outcome:
        """Return the outcome. Raises `request_pending` after `wait_s`, unless that is None."""

    async def cancel(self, tenant: str, request_id: str, key: KeyProof = NO_KEY) -> Outcome:
        """Make cancellation the outcome unless there is one, and return the outcome."""

    async def delete(self, tenant: str, request_id: str, key: KeyProof = NO_KEY) -> None:
        """Cancel the request if it is unfinished, and erase its text."""
