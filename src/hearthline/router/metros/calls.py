"""What routers of different metros exchange in order to forward requests.

One `SUBMIT` call carries a new request from its submission to its outcome:

| Item or response   | When                                                                    |
|--------------------|-------------------------------------------------------------------------|
| `RepeatNotice`     | The idempotency key has a claim, whose request may take long to read    |
| `SubmissionAnswer` | Always. It ends the call if the owner has nothing more to send          |
| `Confirmation`     | The owner has the receipt of that answer, and so will not cancel it     |
| `RelayedEvents`    | For a stream                                                            |
| `SubmissionEnd`    | Last                                                                    |
"""

import copy
from typing import TypeAlias

import msgspec

from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.router.metros.load import RouterLoad
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.methods import Method, StreamMethod
from hearthline.router.rpc.queries import RelayedEvents


class _Fields(msgspec.Struct, frozen=True, array_like=True):
    pass


class RouterReport(_Fields, frozen=True):
    """Part of every response."""

    clock_id: int
    """Random for each process."""
    sent_at: float
    """The time of sending, on the monotonic clock that `clock_id` names."""
    load: RouterLoad
    is_ready: bool = False
    """If so, a refusal that accompanies the report concerns only its own submission."""


class GpuLimits(_Fields, frozen=True):
    """The largest context among a metro's own GPUs that have the same model and capabilities."""

    capabilities: frozenset[str]
    context_tokens: int

    def covers(self, other: "GpuLimits") -> bool:
        return (
            self.capabilities >= other.capabilities and self.context_tokens >= other.context_tokens
        )


class RouterStatus(_Fields, frozen=True):
    report: RouterReport
    is_ready: bool
    models: list[str]
    """The models with a linked GPU that is not withheld. Every metro has the whole catalogue."""
    link_addresses: list[str]
    """The address of every router of the metro that has a session."""
    home_rtt_s: float
    slot_counts: dict[str, int] = {}
    """The metro's slots, by model."""
    has_session: bool = False
    """Whether `link_addresses` is current, also if the router has no homes and so is unready."""
    store_identity: bytes = b""
    """The identity of the router's object store, if it has read that."""
    gpu_limits: dict[str, list[GpuLimits]] = {}
    """By model. A model is absent if they are unknown."""


class ForwardedSubmission(_Fields, frozen=True):
    submission: Submission
    """Here `received_at` is on the callee's clock, and earlier by the reply's travel time."""
    clock_id: int
    has_alternative: bool = False
    """Whether another metro would probably accept the submission after a refusal."""


class SubmissionAnswer(_Fields, frozen=True, tag=1):
    report: RouterReport
    failure: Failure | None = None
    info: RequestInfo | None = None
    """The accepted request, unless there is a `failure`."""
    is_repeat: bool = False
    has_outcome: bool = False
    """The submission repeats a request that has ended."""


class Confirmation(_Fields, frozen=True, tag=2):
    """Sent only for a request without an idempotency key whose client gets an acknowledgement."""


class RepeatNotice(_Fields, frozen=True, tag=4):
    """Tells the forwarder that its submission may be a repeat, whose answer can take longer.

    A repeat has no deadline, and an old one needs up to five reads of the object store. It is also
    sent before a slow election, if the request's deadline allows that.
    """


class SubmissionEnd(_Fields, frozen=True, tag=3):
    outcome: Outcome | None
    """None for a background request."""


SubmissionItem: TypeAlias = RepeatNotice | SubmissionAnswer | Confirmation | RelayedEvents
SubmissionResponse: TypeAlias = SubmissionAnswer | SubmissionEnd

GET_STATUS = Method[None, RouterStatus](
    "get_status", None, RouterStatus, is_urgent=True, is_fleet_wide=True
)
SUBMIT = StreamMethod[ForwardedSubmission, SubmissionItem, SubmissionResponse](
    "submit",
    ForwardedSubmission,
    SubmissionItem,
    SubmissionResponse,
    is_urgent=True,
    is_fleet_wide=True,
)
SUBMIT_OVER_LONG_LINK = copy.copy(SUBMIT)
"""For a round trip that could be taken for silence, and that leaves no time for another router."""
SUBMIT_OVER_LONG_LINK.is_urgent = False
