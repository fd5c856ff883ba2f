"""When the harness had taken something down, according to its own fault log."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import get_args

from hearthline.testbed.history import FaultRecord, LinkAction, PanelAction
from hearthline.testbed.plan import MetroPlan, Plan

_LINK_ACTIONS = get_args(LinkAction)
_STARTING_ACTIONS = ("kill", "pause", "drain", "partition", "degrade_link")


@dataclass(slots=True)
class _Outage:
    cause: FaultRecord
    start: float
    end: float = math.inf
    is_disk_lost: bool = False
    """Whether the outage ended with a restart on an empty or old disk."""


class Outages:
    def __init__(self, plan: Plan, faults: Iterable[FaultRecord]) -> None:
        self._by_target: defaultdict[str, list[_Outage]] = defaultdict(list)
        for fault in sorted(faults, key=lambda fault: fault.started_at):
            if fault.action not in get_args(PanelAction):
                self._add_fault(fault)
        self._unavailable: dict[str, list[tuple[float, float]]] = {}
        self._data_lost_at: dict[str, float] = {}
        for metro in plan.metros.values():
            self._add_metro(metro)

    def is_disturbed(self, target_id: str, start: float, end: float) -> bool:
        """Return whether a fault affected the target's processes or link within the range."""
        return bool(self.list_overlapping(target_id, start, end))

    def list_overlapping(self, target_id: str, start: float, end: float) -> list[_Outage]:
        """Return the target's outages in the range.

        A drain is omitted, because it excuses nothing.
        """
        outages = (o for o in self._by_target.get(target_id, ()) if o.cause.action != "drain")
        return [outage for outage in outages if outage.start <= end and start <= outage.end]

    def is_unavailable(self, metro: str, start: float, end: float) -> bool:
        """Return whether the metro lacked a journal majority or a router within the range."""
        return any(since <= end and start <= until for since, until in self._unavailable[metro])

    def has_lost_disks(self, metro: str, wall_time: float) -> bool:
        """Return whether a majority of the metro's replicas had lost their disks by `wall_time`."""
        return self._data_lost_at.get(metro, math.inf) <= wall_time

    def list_freezes(self, node_id: str) -> list[tuple[float, float]]:
        """Return the intervals in which the whole home was paused."""
        return [
            (outage.start, outage.end)
            for outage in self._by_target.get(node_id, ())
            if (outage.cause.action, outage.cause.role) == ("pause", "node")
        ]

    def _add_fault(self, fault: FaultRecord) -> None:
        outages = self._by_target[fault.target_id]
        for outage in outages:
            if outage.end == math.inf and _is_superseded(outage.cause, fault):
                outage.end, outage.is_disk_lost = fault.finished_at, fault.disk != "intact"
        if fault.action in _STARTING_ACTIONS:
            outages.append(_Outage(fault, fault.started_at))

    def _add_metro(self, metro: MetroPlan) -> None:
        outages = self._list_total_outages((*metro.replica_ids, *metro.router_ids))
        times = sorted({time for outage in outages for time in (outage.start, outage.end)})
        replica_ids = set(metro.replica_ids)
        majority = len(replica_ids) // 2 + 1
        intervals = self._unavailable[metro.name] = []
        # A replica that lost its disk is up only once a majority was there to catch up from.
        lagging_ids: set[str] = set()
        for start, end in itertools.pairwise([*times, math.inf]):
            down_ids = {o.cause.target_id for o in outages if o.start <= start < o.end}
            lagging_ids |= {o.cause.target_id for o in outages if o.is_disk_lost and o.end == start}
            has_majority = len(replica_ids - down_ids - lagging_ids) >= majority
            if has_majority:
                lagging_ids &= down_ids
            if len(replica_ids & lagging_ids) >= majority:
                self._data_lost_at.setdefault(metro.name, start)
            if not has_majority or down_ids.issuperset(metro.router_ids):
                intervals.append((start, end))

    def _list_total_outages(self, target_ids: Sequence[str]) -> list[_Outage]:
        return [
            outage
            for target_id in target_ids
            for outage in self._by_target.get(target_id, ())
            if outage.cause.action != "degrade_link"
        ]


def _is_superseded(cause: FaultRecord, fault: FaultRecord) -> bool:
    """Return whether `fault` ends the outage that `cause` began on the same target."""
    if cause.action in _LINK_ACTIONS or fault.action in _LINK_ACTIONS:
        return cause.action in _LINK_ACTIONS and fault.action in _LINK_ACTIONS
    if (cause.role, fault.role) == ("agent", "node"):
        return cause.action == "pause" or fault.action == "restart"
    return cause.role == fault.role
