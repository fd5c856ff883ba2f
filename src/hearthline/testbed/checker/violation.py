"""A broken promise and its evidence."""

from dataclasses import dataclass
from typing import Literal, TypeAlias

from hearthline.testbed.history import Call, RequestRecord

Promise: TypeAlias = Literal["P1", "P2", "P3", "P4"]


@dataclass(frozen=True, slots=True)
class Violation:
    promise: Promise
    kind: str
    evidence: str
    observed_at: float
    request: RequestRecord | None = None
    node_id: str | None = None


def create_violation(
    promise: Promise, kind: str, record: RequestRecord, call: Call, finding: str
) -> Violation:
    """Return a violation that `call` shows. `finding` completes a sentence about the call."""
    evidence = (
        f"request {record.request_id or record.label}: the {call.kind} call to "
        f"{call.router_id} {finding}"
    )
    return Violation(promise, kind, evidence, call.ended_at, record)
