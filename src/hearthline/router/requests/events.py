"""The inputs and outputs of a request's state machine."""

import enum
import math
from typing import TypeAlias

import msgspec

from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event, TokenCounts
from hearthline.protocol.messages import StopReason


class LossCause(enum.StrEnum):
    """Why an attempt did not complete. The journal, the metrics and the logs have these values."""

    CANCELLED = enum.auto()
    REJECTED = enum.auto()
    RECLAIMED = enum.auto()
    ENGINE_FAILED = enum.auto()
    INVALID_REQUEST = enum.auto()
    CONTEXT_OVERFLOW = enum.auto()
    OUTPUT_TOO_LARGE = enum.auto()
    UNKNOWN = enum.auto()
    SUPERSEDED = enum.auto()
    PREEMPTED = enum.auto()
    ENGINE_CRASHED = enum.auto()
    SHARED_CRASH = enum.auto()
    INVALID_OUTPUT = enum.auto()
    """The values up to here equal the node's `StopReason` of the same name."""
    LINK_CLOSED = enum.auto()
    STALLED = enum.auto()
    """The node sent no event within `STALL_TIMEOUT_S`."""
    SLOW = enum.auto()
    """The router replaced the attempt, because its first token was long overdue."""

    @property
    def has_ended(self) -> bool:
        """Whether the node no longer runs the attempt, so that the router need not stop it."""
        return self.name in StopReason.__members__ and self is not LossCause.SUPERSEDED


class _Value(msgspec.Struct, frozen=True, gc=False):
    """Base class of the events and the effects."""


class Submitted(_Value, frozen=True):
    """Admission has accepted a new request."""


class Adopted(_Value, frozen=True):
    """The router has claimed the record of another session."""

    has_election: bool = False
    """Whether an `ElectionRepeated` will follow."""


class Offered(_Value, frozen=True):
    """The search has found a node that holds a slot."""

    node_id: str
    send_by: float
    """The last time at which a first grant meets the deadline."""
    journal_time_s: float | None = None
    grant_due_at: float = -math.inf
    """The time until which the first grant of a keyed request waits for its commit."""
    refuse_at: float = -math.inf
    """When a refusal is due. A keyed request gets it unless its commit has succeeded."""


class SearchNarrowed(_Value, frozen=True):
    """The search avoids nodes that could take the request."""

    is_brief: bool = False
    """Whether each of them has only lost its link or its agent, and only once."""


class LinkMissing(_Value, frozen=True):
    """`SendAdopt` has found no link to the record's node."""

    wall_time: float


class FirstTokenOverdue(_Value, frozen=True):
    """The attempt is far behind its prediction, although its node answers."""

    has_tools: bool


class GrantSent(_Value, frozen=True):
    """The first grant was sent. The event's time shows whether the router stalled in the send."""


class Completed(_Value, frozen=True):
    """The attempt has sent its last event."""

    events: list[Event]
    counts: TokenCounts


class AttemptLost(_Value, frozen=True):
    """The attempt will not complete at this router."""

    cause: LossCause
    message: str = ""
    was_relayed: bool = False
    """Whether this router has written one of its events to a client."""
    wall_time: float = 0.0
    is_node_distrusted: bool = False
    """Whether the node's last refusal was wrong, and it has completed nothing since."""
    has_other_node: bool = True
    """Whether another node can serve the request.

    After a refusal, that node must not have refused it yet. After a crash, it must be usable.
    """
    larger_context_tokens: int = 0
    """The least context size worth trying after a context overflow, if some node has it."""
    token_count: int = 0
    """The tokens generated: `Stopped.token_count`, or else those that the router has received."""
    has_large_output: bool = False
    """Whether the router itself has received most of `MAX_OUTPUT_BYTES`."""
    is_tenant_blocked: bool = False
    """Whether the tenant has used up its crash budget. Set only after a crash."""
    is_known_empty: bool = False
    """Whether the node has shown that it sent no event, also to an earlier owner."""
    has_tools: bool = False
    """Whether `token_count` may omit a tool call that the engine buffered. Set after a crash."""


class AttemptStopped(_Value, frozen=True):
    """The wait for the previous attempt's node has ended."""

    is_link_lost: bool


class TransferDeclined(_Value, frozen=True):
    """No other router can reach the node either."""


class OtherNodeSeen(_Value, frozen=True):
    """A usable node has not refused the request yet, so the search only waits for a slot."""


class EffectFailed(_Value, frozen=True):
    """The router has raised an unexpected exception, so an awaited event may never come."""

    has_write: bool
    """Whether a write is in progress, which still ends with its own event."""


class Committed(_Value, frozen=True):
    """The write in progress has committed at `revision`."""

    revision: int


class KeyChecked(_Value, frozen=True):
    """The lookup of a keyed request's key has ended. This usually precedes its `Offered`."""

    may_grant_early: bool
    """Whether the request is so unlikely a repeat that its grant may precede its commit."""


class GrantDue(_Value, frozen=True):
    """A keyed request has reached `CreateRecord.grant_due_at` before its `Committed`."""

    has_stalled: bool


class CommitOverdue(_Value, frozen=True):
    """A keyed request has reached `CreateRecord.commit_due_at` before its `Committed`."""

    has_stalled: bool
    """Whether the cause is a stall of the router, rather than a slow journal."""


class WriteStalled(_Value, frozen=True):
    """A try has timed out. The write is repeated, since that try may still commit."""

    duration_s: float


class CreationDropped(_Value, frozen=True):
    """The creation can never commit: its key is taken, or it never left the router."""

    failure: Failure


class OwnershipLost(_Value, frozen=True):
    """The session has ended, or another router has changed the record."""


class Failed(_Value, frozen=True):
    """Refuse the request, or make `failure` its outcome."""

    failure: Failure


class ClientSeen(_Value, frozen=True):
    """A confirmation, or a query by ID or key, shows that a client knows the request."""


class Released(_Value, frozen=True):
    """The submitter ends the hold of `Record.is_held`."""


class KeyDecided(_Value, frozen=True):
    """The election of the request's idempotency key has ended, with or without a winner."""

    has_won: bool


class ElectionRepeated(_Value, frozen=True):
    """An adopter has asked the voters of the request's idempotency key."""

    has_won: bool | None
    """None if they have decided nothing. An earlier owner may still have acknowledged it."""


class ClientLeft(_Value, frozen=True):
    """The submitter has left without learning the ID."""


class CompletionAllowed(_Value, frozen=True):
    """A completion has a reader, or needs none and its spend limit has room for it."""


class CompletionRefused(_Value, frozen=True):
    """A spend limit has refused the result of `CommitOutcome`, and nothing was written."""

    failure: Failure


class Tick(_Value, frozen=True):
    """The periodic event on which timeouts are checked."""

    journal_time_s: float
    may_have_reader: bool
    """Whether a reader is attached, or none could find the owner because the journal is down."""


RequestEvent: TypeAlias = (
    Submitted
    | Adopted
    | Offered
    | SearchNarrowed
    | LinkMissing
    | FirstTokenOverdue
    | GrantSent
    | Completed
    | AttemptLost
    | AttemptStopped
    | TransferDeclined
    | OtherNodeSeen
    | EffectFailed
    | Committed
    | KeyChecked
    | GrantDue
    | CommitOverdue
    | WriteStalled
    | CreationDropped
    | OwnershipLost
    | Failed
    | ClientSeen
    | CompletionAllowed
    | CompletionRefused
    | ClientLeft
    | Released
    | KeyDecided
    | ElectionRepeated
    | Tick
)


class StartSearch(_Value, frozen=True):
    """Search for a GPU, in place of any running search. Answered by `Offered` or `Failed`."""

    has_waited: bool = False
    """Whether an earlier search has avoided nodes, and found no other."""


class CheckOtherNodes(_Value, frozen=True):
    """Look for a usable node that has not refused the request. Answered by `OtherNodeSeen`."""


class FlushKeyCheck(_Value, frozen=True):
    """An offer waits for `KeyChecked`, so the key's read must not wait for other keys."""


class CheckJournal(_Value, frozen=True):
    """Check that the journal is available and has space for the tenant.

    If not, `Failed` follows.
    """


class TakeHedge(_Value, frozen=True):
    """Replace a slow attempt, if another node exists and the hedge budget allows.

    Answered by `AttemptLost`.
    """


class SendGrant(_Value, frozen=True):
    """Send the prompt to the node of the current offer."""

    has_deadline: bool
    """Whether the node must reject it if it is late. If so, `GrantSent` follows."""


class SendAdopt(_Value, frozen=True):
    """Have the record's node replay its attempt. `LinkMissing` may follow."""


class StartRelay(_Value, frozen=True):
    """Write the attempt's events to the streams. They bypass the state machine from here on."""


class DropAttempt(_Value, frozen=True):
    """Forget the attempt and its events, without telling the node."""


class StopAttempt(_Value, frozen=True):
    """Make `node_id` stop `attempt`. Answered by `AttemptStopped`."""

    node_id: str
    attempt: int


class Transfer(_Value, frozen=True):
    """Offer the request to other routers. Answered by `OwnershipLost` or `TransferDeclined`."""


class CreateRecord(_Value, frozen=True):
    """Write `RequestState.record` for the first time. Answered by `Committed`."""

    grant_due_at: float = math.inf
    commit_due_at: float = math.inf
    """`CommitOverdue` precedes a commit after this time."""


class UpdateRecord(_Value, frozen=True):
    """Write the changed `RequestState.record`. Answered by `Committed`."""

    is_move: bool = False
    """Whether the commit also stores what readers have seen of the abandoned attempts."""


class CheckReader(_Value, frozen=True):
    """Answered by `CompletionAllowed` if the completion need not wait for a reader."""


class CommitOutcome(_Value, frozen=True):
    """Write the outcome and its bill. Answered by `Committed`."""

    result: Completed | Failure


class AnswerSubmitter(_Value, frozen=True):
    """Acknowledge or refuse the submission."""

    refusal: Failure | None
    """The refusal, or None for the acknowledgement."""


class AnnounceRelease(_Value, frozen=True):
    """The record without its hold is committed."""


class AnnounceMove(_Value, frozen=True):
    """End the streams that are bound to the abandoned attempt."""


class FailReaders(_Value, frozen=True):
    """Tell readers that the journal is unavailable. The request goes on."""

    is_limited_to_started_streams: bool


class BlameTenant(_Value, frozen=True):
    """Charge a crash to the tenant's crash budget."""

    is_proven: bool
    """False if the request was cancelled as a suspect, before a retry could clear it."""


class PublishOutcome(_Value, frozen=True):
    """Pass the committed outcome to the readers, and confirm a completion to its node."""


class Close(_Value, frozen=True):
    """Release everything. Remaining readers look for the new owner."""


Effect: TypeAlias = (
    StartSearch
    | CheckOtherNodes
    | FlushKeyCheck
    | CheckJournal
    | TakeHedge
    | SendGrant
    | SendAdopt
    | StartRelay
    | DropAttempt
    | StopAttempt
    | Transfer
    | CreateRecord
    | UpdateRecord
    | CheckReader
    | CommitOutcome
    | AnswerSubmitter
    | AnnounceRelease
    | AnnounceMove
    | FailReaders
    | BlameTenant
    | PublishOutcome
    | Close
)
