"""What the journal stores about a request.

A request is a `Record` and its `Work` while unfinished, and an `Outcome` afterwards.
"""

import enum

import msgspec
from msgspec.structs import replace

from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.protocol.messages import Prefix
from hearthline.store.values import Stored

MAX_ABANDONED_ATTEMPTS = 8
NEVER_FETCHED_STATUS = "never_fetched"
HISTORY_MARGIN_FRACTION = 0.1
"""Of the retention. A `history` may depend on outcomes this much older, which are kept longer."""
LARGE_WORK_BYTES = 32 << 10

_COUNT_FIELDS = ("prompt_tokens", "completion_tokens", "cached_tokens", "gpu_ms")


class Mode(enum.IntEnum):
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
    """Journal time at admission, or None if release 0.6.0 admitted the request."""
    key_id: str = ""
    """The ID of the API key that submitted the request."""
    is_flex: bool = False
    is_stored: bool = True
    """False for `store: false`: the outcome's text is erased a minute after its delivery."""
    is_streamed_background: bool = False
    """A background request with `stream: true`."""


class Prompt(Stored, frozen=True):
    body: bytes
    """The Chat Completions request for the engine."""
    token_count: int
    """Estimated."""
    prefixes: list[Prefix]


class Work(Stored, frozen=True):
    """The part of an unfinished request that never changes, and may be large."""

    info: RequestInfo
    prompt: Prompt
    history: bytes = b""
    """Format 2. It becomes `Outcome.history` of a completion."""
    context_tokens: int = 0
    """The model's largest context at admission. A smaller one's overflow does not fail it."""


class AbandonedAttempt(Stored, frozen=True):
    attempt: int
    node_id: str | None
    abandoned_at: float
    """Wall time."""
    cause: str
    token_count: int | None = None
    """The tokens that it had generated, or None if release 0.7.0 or earlier wrote the record."""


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
    """For operators: the last `MAX_ABANDONED_ATTEMPTS`, oldest first."""
    assigned_journal_s: float | None = None
    """When `node_id` was chosen, unless that was at the request's creation."""
    large_work_bytes: int = 0
    """The size of a `Work` above `LARGE_WORK_BYTES`, which bounds an adopter's reads."""
    has_receipts: bool = False
    """False if release 0.7.0 or earlier wrote the record. Its owner then stored no `Receipt`."""


class FirstTokenTiming(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """For operators: the parts of the time until the owner could relay the first token."""

    socket_ms: int
    """Before the router read the request."""
    placement_ms: int
    """Until the grant, with any forwarding and any earlier attempt that gave no token."""
    network_ms: int
    """The round-trip time of the home's link."""
    home_ms: int
    """The home's queue and the prefill."""
    journal_ms: int
    """How long the token waited for the request's commit."""


class AttemptOutput(Stored, frozen=True):
    attempt: int
    events: list[Event]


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
    """A tombstone: the text was erased."""
    abandoned_attempts: tuple[AbandonedAttempt, ...] = ()
    is_usage_deferred: bool = False
    """Format 1's counterpart of `adjustment`. See `format_1_usage.py`."""
    adjustment: "UsageRecord | None" = None
    """The most that deliveries of the outcome add to its bill. See `deliveries.py`."""
    history: bytes = b""
    """Opaque to the lifecycle: what the API needs to continue the conversation, up to 1 MiB."""
    prompt_tokens: int = 0
    """Only for a failure, which has no `usage`: the estimated size of the prompt."""
    timing: FirstTokenTiming | None = None
    """None if there was no token, or if another router had accepted the request."""
    open_bill: "OpenBill | None" = None
    """Only for a failure. Release 0.7.0 would bill an `adjustment` in full for any query."""
    abandoned_outputs: tuple[AttemptOutput, ...] = ()
    """Only with `history`: what was streamed before a move, for references to its items."""
    writer_id: str = ""
    """The router that counts it in its tenant's share. Release 0.7.0 stores none."""
    open_bill_copy: "OpenBill | None" = None
    """In the tombstone under a `TEXT` key, whose `open_bill` a rewrite by release 0.7.0 drops.
    It is current only while both keys exist."""

    @property
    def has_deferred_usage(self) -> bool:
        return self.is_usage_deferred or bool(self.open_bill and self.open_bill.is_deferred)

    @property
    def awaits_receipt(self) -> bool:
        return self.is_usage_deferred or self.adjustment is not None or self.open_bill is not None


class UsageRecord(Stored, frozen=True):
    """The billing record that is committed with each outcome, and outlives it."""

    request_id: str
    tenant: str
    model: str
    node_id: str | None
    finished_at: float
    status: str
    """`completed`, `never_fetched`, or the failure's code."""
    prompt_tokens: int = 0
    completion_tokens: int = 0
    is_estimated: bool = False
    """The node's counts were implausible, and these are the router's estimates."""
    key_id: str = ""
    cached_tokens: int = 0
    """The part of `prompt_tokens` that the engine had cached."""
    gpu_ms: int = 0
    """How long the billed attempt held its slot."""
    is_adjustment: bool = False
    """The counts add to those of the request's first record."""

    @property
    def has_counts(self) -> bool:
        return any(getattr(self, name) for name in _COUNT_FIELDS)

    def add_counts(self, other: "UsageRecord", sign: int = 1) -> "UsageRecord":
        """Return a copy with `sign` times the counts of `other` added. No count falls below 0."""
        sums = {name: getattr(self, name) + sign * getattr(other, name) for name in _COUNT_FIELDS}
        return replace(self, **{name: max(0, count) for name, count in sums.items()})

    def clear_counts(self, status: str) -> "UsageRecord":
        return replace(self.add_counts(self, sign=-1), status=status, is_estimated=False)

    def limit_tokens(self, token_count: int) -> "UsageRecord":
        """Return a copy with at most `token_count` completion tokens, and their GPU time."""
        token_count = min(token_count, self.completion_tokens)
        gpu_ms = self.gpu_ms * token_count // max(1, self.completion_tokens)
        return replace(self, completion_tokens=token_count, gpu_ms=gpu_ms)


class OpenBill(Stored, frozen=True):
    """How far the receipts of its streams can still raise the bill of a failed request."""

    total: UsageRecord
    """What the last owner has seen of the attempt."""
    max_tokens: int
    """Above `total` after an adoption, since an earlier owner may have relayed more."""
    billed_tokens: int | None = None
    """None if not even the prompt is billed."""
    is_deferred: bool = False
    """Format 1. With `is_usage_deferred`, release 0.7.0 would close the bill at any query."""

    def compute_usage(self, token_count: int) -> UsageRecord:
        token_count = min(token_count, self.max_tokens)
        return replace(self.total.limit_tokens(token_count), completion_tokens=token_count)

    def deduct_tokens(self, billed_tokens: int) -> "OpenBill | None":
        """Return what remains open once `billed_tokens` are billed in all."""
        is_open = billed_tokens < self.max_tokens
        return replace(self, billed_tokens=billed_tokens) if is_open else None


class Receipt(Stored, frozen=True):
    """What the router that holds a client's connection has written to it. Nothing else is billed.

    There is none for a call that the system broke. For a background request, any receipt shows
    that the client has its acknowledgement.
    """

    attempt: int | None = None
    token_count: int = 0
    """Of `attempt`, up to the end of a stream."""
    is_complete: bool = False
    """The whole outcome was written."""
    is_small: bool = False
    """The outcome is known to be small enough to be read beside other tenants' commits."""
    is_presumed: bool = False
    """A router of release 0.7.0 stopped reading, which does not show that its client closed."""

    @property
    def position(self) -> tuple[int, int]:
        return self.attempt or 0, self.token_count

    def get_token_count(self, attempt: int) -> int:
        return self.token_count if self.attempt in (None, attempt) else 0


class Hold(enum.IntEnum):
    """How long a `PendingUsage` waits for a delivery of its outcome before it is batched."""

    NONE = 0
    RESUME = 1
    """The client got a part of the completion, and may resume its stream."""
    RETENTION = 2
    """No receipt has arrived, and the outcome expires when this hold ends. With `is_delivery`, the
    value is an adjustment that further receipts may raise."""


class TextState(enum.IntEnum):
    STORED = 0
    """The text is in the outcome for the whole retention. Otherwise it has a `TEXT` key."""
    UNDELIVERED = 1
    DELIVERED = 2


class PendingUsage(Stored, frozen=True):
    """What an outcome leaves for billing and expiry, until it is moved into a batch."""

    usage: UsageRecord
    idempotency_hash: bytes = b""
    is_packable: bool = False
    """Whether the outcome is small enough for a pack."""
    written_journal_s: float = 0.0
    hold: Hold = Hold.NONE
    text_state: TextState = TextState.STORED
    is_delivery: bool = False
    """It was written after the outcome, whose expiry follows from the original value."""
    has_history: bool = False

    @property
    def awaits_delivery(self) -> bool:
        """Whether a delivery of the outcome would rewrite this value."""
        return self.hold is not Hold.NONE or self.text_state is TextState.UNDELIVERED

    @property
    def is_open(self) -> bool:
        """Whether it holds the request's first record, and a receipt may still change that."""
        return self.awaits_delivery and not self.usage.is_adjustment


class IdempotencyClaim(Stored, frozen=True):
    request_id: str
    body_hash: bytes
    canonical_hash: bytes = b""


def extend_history(
    record: Record, cause: str, now: float, token_count: int | None = None
) -> tuple[AbandonedAttempt, ...]:
    """Return `record.abandoned_attempts` with the record's own attempt added."""
    latest = AbandonedAttempt(record.attempt, record.node_id, now, cause, token_count)
    return (*record.abandoned_attempts, latest)[-MAX_ABANDONED_ATTEMPTS:]
