"""What the journal stores about a request.

A request is a `Record` and its `Work` while unfinished, and an `Outcome` afterwards.
"""

import enum
import math

import msgspec

from hearthline.billing.prices import Rates
from hearthline.billing.spend import Reservation
from hearthline.billing.usage import UNKNOWN_ATTEMPT, Delivery
from hearthline.protocol.capabilities import PromptFeatures
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.protocol.messages import Prefix
from hearthline.store.values import Stored

MAX_ABANDONED_ATTEMPTS = 8
LARGE_WORK_BYTES = 32 << 10


class Mode(enum.IntEnum):
    """How the client receives the result."""

    STREAMING = 0
    BLOCKING = 1
    """The client waits for the whole completion, and learns the ID only with it."""
    BACKGROUND = 2


class RequestInfo(Stored, frozen=True):
    """The facts about a request that are fixed at admission."""

    request_id: str
    tenant: str
    model: str
    created_at: float
    """Wall time."""
    deadline_ms: int
    mode: Mode
    include_usage: bool = False
    api_context: bytes = b""
    """Opaque to the lifecycle: what the API needs to render the request again, up to 1 MiB."""
    idempotency_hash: bytes = b""
    """Hash of the tenant and its `Idempotency-Key`."""
    created_journal_s: float | None = None
    """Journal time at admission, if it is known."""
    key_id: str = ""
    """The ID of the API key that submitted the request."""
    is_flex: bool = False
    is_stored: bool = True
    """False for `store: false`: the outcome's text is erased a minute after its delivery."""
    is_streamed_background: bool = False
    """Whether the request is a background request with `stream: true`."""
    body_hash: bytes = b""
    key_retention_s: float = 0.0
    """How long the claim of the idempotency key is kept. That claim also has `body_hash`."""
    rates: Rates | None = None
    """The rates of the model's price, if it has one."""
    project_id: str = ""
    batch_id: str = ""
    reserved_tokens: int = 0
    """The output tokens reserved against a limit on tokens, or 0 without a limit."""
    is_turn: bool = False
    """Whether a completion owes an append to the conversation that `api_context` names."""


class Prompt(Stored, frozen=True):
    """The engine's input, with what placement needs to know about it."""

    body: bytes
    """The Chat Completions request for the engine."""
    token_count: int
    """The estimated size of the prompt."""
    prefixes: list[Prefix]
    features: PromptFeatures = PromptFeatures()


class Work(Stored, frozen=True):
    """The part of an unfinished request that never changes, and may be large."""

    info: RequestInfo
    prompt: Prompt
    conversation_state: bytes = msgspec.field(default=b"", name="history")
    """Becomes `Outcome.conversation_state` if the request completes."""
    context_tokens: int = 0
    """The model's largest context at admission. A smaller one's overflow does not fail it."""
    tokenizer_path: str = ""
    """The model's at admission, since the operator may remove the model before the outcome."""


class AbandonedAttempt(Stored, frozen=True):
    """An attempt that ended without a completion."""

    attempt: int
    node_id: str | None
    abandoned_at: float
    """Wall time."""
    cause: str
    token_count: int | None = None
    """The tokens that the attempt had generated, if that is known."""


class Record(Stored, frozen=True):
    """The state of an unfinished request. It is small, because a sweep reads every record."""

    owner: str
    """The session of the router that may change the record."""
    attempt: int
    node_id: str | None
    """The node of `attempt`, or None while the request is moving."""
    started_count: int = 1
    """Attempts that were granted, less those that the node rejected."""
    was_restarted: bool = False
    """Whether a client may have seen events of an earlier attempt."""
    previous_node_id: str | None = None
    """While the request is moving, the node that may still run the previous attempt."""
    abandoned_attempts: tuple[AbandonedAttempt, ...] = ()
    """The last `MAX_ABANDONED_ATTEMPTS` attempts that were abandoned, oldest first."""
    assigned_journal_s: float | None = None
    """When `node_id` was chosen, unless that was at the request's creation."""
    large_work_bytes: int = 0
    """The size of a `Work` above `LARGE_WORK_BYTES`, which bounds an adopter's reads."""
    is_held: bool = False
    """Whether the submitter has yet to release the request.

    Until then its only possible outcome is a refusal.
    """
    reservation: Reservation | None = None
    """Set if the request has a spend limit."""


class FirstTokenTiming(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The parts of the time until the owner could relay the first token."""

    socket_ms: int
    """The wait before the router read the request."""
    placement_ms: int
    """The time until the grant, with any forwarding and any earlier attempt without a token."""
    network_ms: int
    """The round-trip time of the home's link."""
    home_ms: int
    """The home's queue and the prefill."""
    journal_ms: int
    """How long the token waited for the request's commit."""


class AttemptOutput(Stored, frozen=True):
    attempt: int
    events: list[Event]


class KeyStatus(enum.IntEnum):
    """What the owner of a finished request knew about the election of its idempotency key."""

    WON = 0
    """The request won its key, or has none."""
    REFUSED = 1
    """No client can have seen the request."""
    UNKNOWN = 2
    """An earlier owner may have acknowledged it."""


class Outcome(Stored, frozen=True):
    """The final state of a request: a completion, or a failure if `failure` is set."""

    info: RequestInfo
    attempt: int
    node_id: str | None
    finished_at: float
    """Wall time."""
    was_restarted: bool = False
    events: list[Event] = []
    usage: bytes = b""
    """A JSON object."""
    failure: Failure | None = None
    is_deleted: bool = False
    """Whether this is a tombstone, whose text was erased."""
    abandoned_attempts: tuple[AbandonedAttempt, ...] = ()
    conversation_state: bytes = msgspec.field(default=b"", name="history")
    """Opaque to the lifecycle: what the API needs to continue the conversation, up to 1 MiB."""
    prompt_tokens: int = 0
    """The estimated size of the prompt. Set only for a failure, which has no `usage`."""
    timing: FirstTokenTiming | None = None
    """None if there was no token, or if another router had accepted the request."""
    abandoned_outputs: tuple[AttemptOutput, ...] = ()
    """Output streamed before a move. With `conversation_state`, a later turn may refer to it."""
    retention_s: int = 0
    """The minimum retention of an outcome with `conversation_state`. Its commit sets this."""
    key_status: KeyStatus = KeyStatus.WON
    expires_journal_s: float = math.inf
    """Its commit sets this. It applies only to that journal's copy, and not to the archive's."""
    has_spend_limit: bool = False
    """Whether it counts against a spend limit while it is unread."""


class Receipt(Stored, frozen=True):
    """What the router that holds a client's connection has written to it. Nothing else is billed.

    There is none for a call that the system broke. For a background request, any receipt shows
    that the client has its acknowledgement.
    """

    attempt: int | None = None
    token_count: int = 0
    """The tokens of `attempt` that were written, up to the end of a stream."""
    is_complete: bool = False
    """Whether the whole outcome was written."""
    has_unstored_text: bool = False
    """Whether a complete delivery has made the text of `store: false` due for erasure."""

    def convert_to_delivery(self, wall_time: float) -> Delivery:
        """Return the `Delivery` to bill.

        It has no token count if no token of a whole outcome was streamed.
        """
        has_count = self.token_count or not self.is_complete
        token_counts = {self.attempt or UNKNOWN_ATTEMPT: self.token_count} if has_count else {}
        return Delivery(token_counts, self.is_complete, wall_time)


def append_abandoned_attempt(
    record: Record, cause: str, now: float, token_count: int | None = None
) -> tuple[AbandonedAttempt, ...]:
    """Return `record.abandoned_attempts` with the record's own attempt added."""
    latest = AbandonedAttempt(record.attempt, record.node_id, now, cause, token_count)
    return (*record.abandoned_attempts, latest)[-MAX_ABANDONED_ATTEMPTS:]
