"""Faults that something other than the harness caused, which the checker must be told of."""

from collections.abc import Iterable, Iterator
from typing import Annotated, Literal

import msgspec

from hearthline.config import Config
from hearthline.testbed.fleet.machines import Assignment, find_assignment
from hearthline.testbed.history import FaultRecord, LinkAction, ProcessAction, TargetRole
from hearthline.testbed.plan import OBJECT_STORE_ID
from hearthline.testbed.scenario import NonNegative

_ACTIONS: dict[str, tuple[ProcessAction | LinkAction, ProcessAction | LinkAction]] = {
    "power_loss": ("kill", "restart"),
    "partition": ("partition", "heal_link"),
}


class DeclaredFault(Config, frozen=True):
    """Times are seconds of the scenario, and must enclose the fault."""

    action: Literal["power_loss", "partition"]
    machines: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    at_s: NonNegative
    for_s: NonNegative | None = None
    """The time until the processes ran again, or the partition ended.

    None if that never happened.
    """


class FaultsFile(Config, frozen=True):
    faults: tuple[DeclaredFault, ...]


def convert_faults(
    faults: Iterable[DeclaredFault], assignments: dict[str, Assignment], started_at: float
) -> Iterator[FaultRecord]:
    """Yield the records that the harness would have written for each affected member."""
    for fault in faults:
        start_action, end_action = _ACTIONS[fault.action]
        start = started_at + fault.at_s
        for address in fault.machines:
            for role, member_id in _list_members(find_assignment(assignments, address)):
                yield FaultRecord(start_action, role, member_id, start, start)
                if fault.for_s is not None:
                    end = start + fault.for_s
                    yield FaultRecord(end_action, role, member_id, end, end)


def _list_members(assignment: Assignment) -> Iterator[tuple[TargetRole, str]]:
    yield from (("router", router_id) for router_id in assignment.router_ids)
    yield from (("journal", replica_id) for replica_id in assignment.replica_ids)
    if assignment.has_object_store:
        yield "object_store", OBJECT_STORE_ID
    yield from (("node", home.node_id) for home in assignment.homes)
