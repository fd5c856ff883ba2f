"""Holds a replica's state, saves it, and exchanges it with the other supervisors and the routers.

No incarnation, epoch or own tick is reported before it is on disk.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.replica.config import ReplicaConfig, SupervisorConfig
from hearthline.replica.group import REQUEST_TIMEOUT_S, Group
from hearthline.replica.rules import Check
from hearthline.replica.state import PeerReport, ReplicaState
from hearthline.store.witness.histories import Histories, MemberKey
from hearthline.store.witness.messages import TICK_INTERVAL_S, WitnessRequest
from hearthline.store.witness.state_file import StateFile

MAX_ROUTER_MACHINES = 256
ROUTER_RETENTION_S = 600.0
"""A machine counts as recently seen until it has been silent this long while another was not."""

_REGRESSION_RETENTION_S = 3.0
_MAX_CLUSTER_COUNT = 16
_WRITE_SAMPLE_COUNT = 3


class StateExchange:
    """Owns a replica's `ReplicaState`, and merges into it what supervisors and routers report."""

    def __init__(
        self,
        config: SupervisorConfig,
        state_file: StateFile[ReplicaState],
        state: ReplicaState,
        build_report: Callable[[ReplicaState], PeerReport],
    ) -> None:
        self.state = state
        """The latest state, which may not be on disk yet."""
        self.check = Check.COMPARING
        self.router_revisions: dict[int, int] = {}
        """The highest revision that a router has reported, by cluster ID."""
        self.stopping_names: set[str] = set()
        """The replicas that have reported `is_stopping` since a planned stop cleared this set."""
        self._config = config
        self._file = state_file
        self._build_report = build_report
        self._loop = asyncio.get_running_loop()
        self._saved_state = state
        self._save_lock = asyncio.Lock()
        self._has_news = {replica.name: asyncio.Event() for replica in config.other_replicas}
        self._reports: dict[str, tuple[PeerReport, float]] = {}
        self._replacement_name: str | None = None
        self._routers_seen_at: dict[str, float] = {}
        self._remembering_machines: set[str] = set()
        self._current_machines: set[str] = set()
        """The `_remembering_machines` with a router that knows its last commit."""
        self._routers_reachable_since = self._loop.time()
        self._regression = "", -math.inf
        self._write_durations_s: deque[float] = deque(maxlen=_WRITE_SAMPLE_COUNT)

    def get_write_duration_s(self) -> float:
        """Return the duration of the quickest recent write of the state, which takes one fsync."""
        return min(self._write_durations_s, default=0.0)

    def get_last_write_duration_s(self) -> float:
        return self._write_durations_s[-1] if self._write_durations_s else 0.0

    def get_reports(self) -> dict[str, PeerReport]:
        """Return the reports of the supervisors that answer now."""
        oldest = self._loop.time() - REQUEST_TIMEOUT_S
        return {name: report for name, (report, at) in self._reports.items() if at > oldest}

    def get_router_machines(self) -> set[str]:
        return self._routers_seen_at.keys() & self._remembering_machines

    def get_machines_with_lost_writes(self) -> set[str]:
        return self._routers_seen_at.keys() - self._remembering_machines

    def get_crashed_machines(self) -> set[str]:
        return self.get_router_machines() - self._current_machines

    def get_regression(self) -> str:
        regression, reported_at = self._regression
        is_recent = self._loop.time() - reported_at < _REGRESSION_RETENTION_S
        return self.state.current_regression or (regression if is_recent else "")

    def get_saved_state(self) -> ReplicaState:
        """Return what may be reported. The other replicas' latest ticks need not be on disk."""
        if self._has_only_unsaved_ticks():
            return replace(self._saved_state, witnessed=self.state.witnessed)
        return self._saved_state

    def build_own_report(self) -> PeerReport:
        return self._build_report(self.get_saved_state())

    async def save_state(self) -> None:
        """Make the current state durable, or raise `OSError`."""
        # A cancelled write would continue in its thread, and could overwrite a later one.
        await asyncio.shield(self._write_state())

    async def receive_report(self, report: PeerReport) -> None:
        is_listed = report.name in self._has_news
        if not (is_listed or self._admit_replacement(report)):
            raise ValueError(f"`name` is {report.name}, expected one of {list(self._has_news)}")
        state = self.state.receive_report(report, self.check is Check.VERIFIED)
        if state.epoch != self.state.epoch:  # Only this process can have passed on that secret.
            trusted_fingerprints = self._build_report(state).trusted_fingerprints
            state = replace(state, authority_fingerprints=trusted_fingerprints)
        self.state = state
        if is_listed and report.is_stopping:
            self.stopping_names.add(report.name)
        if is_listed and not self._is_from_replaced_machine(report):
            self._reports[report.name] = report, self._loop.time()
        await self._save_unless_only_ticks()

    def _admit_replacement(self, report: PeerReport) -> bool:
        """Return whether the unlisted sender is a new replica that takes an absent one's place.

        It can then join before this supervisor restarts with the new `replicas`. It counts toward
        no majority here until that restart.
        """
        names = {replica.name for replica in self._config.replicas}
        dropped_names = names - report.peer_addresses.keys()
        if (
            len(report.peer_addresses) == len(names)
            and dropped_names.isdisjoint([self._config.name, *self.get_reports()])
            and len(dropped_names) == 1
            and not _find_latest_member(self.state.histories, report.name)
        ):
            self._replacement_name = report.name
        return report.name == self._replacement_name

    def _is_from_replaced_machine(self, report: PeerReport) -> bool:
        """Such a machine is a witness if it runs again, but does not speak for its successor."""
        name = report.name
        configured_address = self._config.get_replica(name).peer_address
        address = report.peer_addresses.get(name, configured_address)
        if (current := self.get_reports().get(name)) and not current.is_stale:
            members = [_find_latest_member(each.histories, name) for each in (report, current)]
            is_outdated = report.is_stale or members[0] < members[1]
            if is_outdated and address != current.peer_addresses.get(name, configured_address):
                return True
        return report.is_stale and address != configured_address

    async def receive_witness_request(self, request: WitnessRequest) -> None:
        now, seen_at = self._loop.time(), self._routers_seen_at
        if now - max(seen_at.values(), default=-math.inf) > 2 * REQUEST_TIMEOUT_S:
            self._routers_reachable_since = now
        if request.machine in seen_at or len(seen_at) < MAX_ROUTER_MACHINES:
            seen_at[request.machine] = now
            if not request.has_forgotten:
                self._remembering_machines.add(request.machine)
            if not (request.has_forgotten or request.has_lost_power):
                self._current_machines.add(request.machine)
        machines = set(self.state.router_machines)
        if request.is_router and request.machine in seen_at:
            machines.add(request.machine)
        if self._routers_reachable_since < (oldest := now - ROUTER_RETENTION_S):
            self._routers_seen_at = {name: at for name, at in seen_at.items() if at > oldest}
            machines &= self._routers_seen_at.keys()
            self._remembering_machines &= self._routers_seen_at.keys()
            self._current_machines &= self._routers_seen_at.keys()
        self._record_commit(*request.last_commit)
        if request.regression:
            self._regression = f"the router on {request.machine} reports: {request.regression}", now
        state = self.state.receive_histories(request.histories, self.check is Check.VERIFIED)
        self.state = replace(state, router_machines=frozenset(machines))
        await self._save_unless_only_ticks()

    async def run_exchanges(self, group: Group, replica: ReplicaConfig) -> None:
        """Send `replica` each saved state, and poll it while there is none, until cancelled."""
        has_news = self._has_news[replica.name]
        while True:
            has_news.clear()
            report = await group.exchange_reports(replica, self.build_own_report())
            if report and report.name == replica.name:
                await self.receive_report(report)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1.5 * TICK_INTERVAL_S):
                    await has_news.wait()

    def _record_commit(self, cluster_id: int, revision: int) -> None:
        revisions = self.router_revisions
        revisions[cluster_id] = max(revisions.pop(cluster_id, 0), revision)
        if len(revisions) > _MAX_CLUSTER_COUNT:
            del revisions[next(iter(revisions))]

    async def _write_state(self) -> None:
        async with self._save_lock:
            # The first write is also the first sample of the disk's speed.
            if (state := self.state) != self._saved_state or not self._write_durations_s:
                started_at = self._loop.time()
                await asyncio.to_thread(self._file.write_value, state)
                self._write_durations_s.append(self._loop.time() - started_at)
                self._saved_state = state
                for has_news in self._has_news.values():
                    has_news.set()

    async def _save_unless_only_ticks(self) -> None:
        """Save the state, unless only ticks have changed.

        The next periodic save covers the other replicas' ticks, and reports any failure.
        """
        if not self._has_only_unsaved_ticks():
            with contextlib.suppress(OSError):
                await self.save_state()

    def _has_only_unsaved_ticks(self) -> bool:
        return _omit_ticks(self.state) == _omit_ticks(self._saved_state)


def _omit_ticks(state: ReplicaState) -> object:
    counts = [(history.member, history.incarnation_count) for history in state.witnessed]
    return counts, state.epoch, state.stale_reason, state.has_forked, state.regression


def _find_latest_member(histories: Histories, name: str) -> MemberKey | tuple[()]:
    return max((each.member for each in histories if each.member.name == name), default=())
