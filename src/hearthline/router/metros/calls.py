"""What routers of different metros exchange."""

from typing import TypeAlias

import msgspec

from hearthline.journal.records import IdempotencyClaim, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.registry.routing import ForwardingTable
from hearthline.router.metros.load import RouterLoad
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.methods import Method


class _Fields(msgspec.Struct, frozen=True, omit_defaults=True):
    pass


class GetStatus(_Fields, frozen=True, tag=True):
    settled_ids: dict[str, str] | None = None
    """The caller's, if they have changed. So an owner learns them without polling."""


class Submit(_Fields, frozen=True, tag=True):
    submission: Submission
    """Its `received_at` is on the callee's clock, and earlier by the reply's travel time."""
    clock_id: int


class FindClaim(_Fields, frozen=True, tag=True):
    """Answered only after the callee has committed the caller's table, which fences its creates."""

    idempotency_hash: bytes


Operation: TypeAlias = GetStatus | Submit | FindClaim


class Invocation(_Fields, frozen=True):
    operation: Operation
    table_digest: bytes
    table: ForwardingTable | None = None
    """Sent unless the callee's last reply had `table_digest`."""


class RouterStatus(_Fields, frozen=True):
    is_ready: bool
    models: list[str]
    """Those with a linked GPU that is not withheld. Every metro has the whole catalogue."""
    link_addresses: list[str]
    """Of every router of the metro that has a session."""
    settled_id: str = ""
    """The lowest routing of which the metro may hold an idempotency key."""


class Response(_Fields, frozen=True):
    clock_id: int = 0
    """Random for each process."""
    sent_at: float = 0.0
    """On the monotonic clock that `clock_id` names."""
    table_digest: bytes = b""
    table: ForwardingTable | None = None
    """Sent if it differs from the caller's."""
    failure: Failure | None = None
    status: RouterStatus | None = None
    claim: IdempotencyClaim | None = None
    info: RequestInfo | None = None
    load: RouterLoad = RouterLoad()
    has_outcome: bool = False
    """The submission repeats a request that has ended."""
    is_repeat: bool = False


FORWARD = Method[Invocation, Response]("forward", Invocation, Response, is_urgent=True)
