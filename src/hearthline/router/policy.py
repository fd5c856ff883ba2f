"""The classes of request, and what each means for queueing, the journal and the client.

Admission and the request lifecycle read only a `RequestPolicy`, never the flags that select it. A
new class of work is one more value here.
"""

import enum
import itertools
from dataclasses import dataclass, replace
from typing import Protocol

from hearthline.journal.records import Mode
from hearthline.protocol.messages import Priority
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S


class CommitOrder(enum.Enum):
    """When a new request's record is committed."""

    WITH_GRANT = enum.auto()
    """The commit overlaps the prefill."""
    BEFORE_GRANT = enum.auto()
    """A repeat of the idempotency key then starts no work. The grant waits only while it can."""
    BEFORE_SEARCH = enum.auto()
    """The request is acknowledged without a node, and then starts like moved work."""


@dataclass(frozen=True, slots=True)
class RequestPolicy:
    """How a request is treated. The defaults are those of a streamed chat."""

    priority: Priority = Priority.NEW
    """The queue of its first search. Work in `Priority.FLEX` waits for idle GPUs, and yields."""
    deadline_s: float = TARGET_FIRST_TOKEN_S
    """The default first-token deadline. For `Priority.NEW` it grows with the prompt."""
    commit_order: CommitOrder = CommitOrder.WITH_GRANT
    has_first_token_target: bool = True
    """Whether a late first token counts as a miss."""
    is_streamed: bool = True
    """Whether a client waits for each token, so that the node sends it soon."""
    is_relayed: bool = True
    """Whether readers get events before the outcome. Otherwise no client notices a restart."""
    is_id_disclosed: bool = True
    """Whether the client learns the ID before the outcome, and so can follow the request."""
    is_background: bool = False
    """Whether the client disconnects after the acknowledgement, and fetches the result later."""
    is_keyed: bool = False
    """Whether the request has an idempotency key, by which a repeat can find it."""

    @property
    def is_flex(self) -> bool:
        return self.priority is Priority.FLEX

    @property
    def needs_reader(self) -> bool:
        """Whether the request is cancelled after `READER_TIMEOUT_S` without a waiting client."""
        return not (self.is_keyed or self.is_background)


class RequestOptions(Protocol):
    """The client's choices, as a submission and the journal both have them."""

    @property
    def mode(self) -> Mode: ...

    @property
    def is_flex(self) -> bool: ...

    @property
    def is_streamed_background(self) -> bool: ...


STREAMING = RequestPolicy()
BLOCKING = RequestPolicy(has_first_token_target=False, is_streamed=False, is_id_disclosed=False)
BACKGROUND = RequestPolicy(
    deadline_s=10.0, has_first_token_target=False, is_streamed=False, is_background=True
)

_FLEX_DEADLINE_S = 600.0
_BACKGROUND_FLEX_DEADLINE_S = 3600.0


def build_policy(
    mode: Mode, is_flex: bool = False, is_streamed_background: bool = False, is_keyed: bool = False
) -> RequestPolicy:
    policy = {Mode.STREAMING: STREAMING, Mode.BLOCKING: BLOCKING, Mode.BACKGROUND: BACKGROUND}[mode]
    if is_streamed_background:
        policy = replace(policy, is_streamed=True)
    if is_keyed:
        policy = replace(policy, commit_order=CommitOrder.BEFORE_GRANT, is_keyed=True)
    if is_flex:
        policy = replace(
            policy,
            priority=Priority.FLEX,
            deadline_s=_BACKGROUND_FLEX_DEADLINE_S if policy.is_background else _FLEX_DEADLINE_S,
            commit_order=CommitOrder.BEFORE_SEARCH,
            has_first_token_target=False,
            is_streamed=False,
            is_relayed=False,
        )
    return policy


_POLICIES = {
    (mode, *flags): build_policy(mode, *flags)
    for mode in Mode
    for flags in itertools.product((False, True), repeat=3)
}


def get_policy(options: RequestOptions, *, is_keyed: bool) -> RequestPolicy:
    return _POLICIES[options.mode, options.is_flex, options.is_streamed_background, is_keyed]
