"""What routers of different metros exchange in order to forward requests."""

import msgspec

from hearthline.journal.records import RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.router.metros.load import RouterLoad
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.methods import Method


class _Fields(msgspec.Struct, frozen=True, array_like=True):
    pass


class RouterReport(_Fields, frozen=True):
    """Part of every response."""

    clock_id: int
    """Random for each process."""
    sent_at: float
    """On the monotonic clock that `clock_id` names."""
    load: RouterLoad


class RouterStatus(_Fields, frozen=True):
    report: RouterReport
    is_ready: bool
    models: list[str]
    """Those with a linked GPU that is not withheld. Every metro has the whole catalogue."""
    link_addresses: list[str]
    """Of every router of the metro that has a session."""


class ForwardedSubmission(_Fields, frozen=True):
    submission: Submission
    """Its `received_at` is on the callee's clock, and earlier by the reply's travel time."""
    clock_id: int


class SubmissionAnswer(_Fields, frozen=True):
    report: RouterReport
    failure: Failure | None = None
    info: RequestInfo | None = None
    """Unless there is a `failure`."""
    is_repeat: bool = False
    has_outcome: bool = False
    """The submission repeats a request that has ended."""


GET_STATUS = Method[None, RouterStatus]("get_status", None, RouterStatus, is_urgent=True)
SUBMIT = Method[ForwardedSubmission, SubmissionAnswer](
    "submit", ForwardedSubmission, SubmissionAnswer, is_urgent=True
)
