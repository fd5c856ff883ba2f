"""Answers homes' check-ins, and drives the metro's rollouts unless another router does.

The driver is the router whose session is in `Progress`. Once that session has ended, another with
an enrolment port takes over by compare-and-swap. It already has every home's report.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from hearthline.protocol.pki.trust import TrustStore
from hearthline.release.messages import (
    LONG_POLL_S,
    TRIAL_POLL_S,
    CheckIn,
    CheckInReply,
    Directive,
    HomeReport,
)
from hearthline.release.plan import Choice, HomeTraits, Plan, SignedPlan
from hearthline.router.audit.examiner import InconclusiveError
from hearthline.router.core import Router
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.ledger.recent import HomeStatistics
from hearthline.router.requests.events import LossCause
from hearthline.router.rollouts import records
from hearthline.router.rollouts.gate import Measurement
from hearthline.router.rollouts.phases import Coordinator, HomeView
from hearthline.router.rollouts.records import Counts, FleetState, Progress, Speed
from hearthline.storage_errors import StorageError

_TICK_INTERVAL_S = 0.25
_STATE_INTERVAL_S = 1.0
_COUNTS_INTERVAL_S = 10.0
_COUNTS_WINDOW_LIMITS_S = (20.0, 900.0)
_OFFLINE_TIMEOUT_S = 15.0
"""How long a home counts as online after its last check-in. It outlasts an updater's restart."""
_PROBE_INTERVAL_S = 0.2
_MAX_ROUND_COUNT_WHILE_WAITING = 5
_POWER_CAUSES = (LossCause.RECLAIMED, LossCause.REJECTED)
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Home:
    report: HomeReport
    seen_until: float = 0.0
    choice: Choice | None = None
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    """Set when the reply to its check-in may differ."""

    def wake_check_in(self) -> None:
        self.changed.set()
        self.changed = asyncio.Event()


class RolloutDriver:
    """Keeps homes' reports, runs the `Coordinator` if this router leads, and stores progress."""

    def __init__(
        self,
        router: Router,
        trust: TrustStore,
        read_figures: Callable[[float], Awaitable[Mapping[str, HomeStatistics]]],
    ) -> None:
        """`read_figures` returns each home's figures, from all routers, for a window in seconds."""
        self._router = router
        self._get_time = router.runtime.get_time
        self._trust = trust
        self._read_figures = read_figures
        self._homes: dict[str, _Home] = {}
        self._has_homes = asyncio.Event()
        self._first_check_in_at = math.inf
        self._state, self._state_read_at = FleetState(), -math.inf
        self._plan = Plan()
        self._signed_plan: SignedPlan | None = None
        self._coordinator: Coordinator | None = None
        """None unless this router is the driver."""
        self._stored = b""
        self._version: str | None = None
        self._directives: Mapping[str, Directive] = {}
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._counting: asyncio.Task[None] | None = None

    async def handle_check_in(self, node_id: str, check_in: CheckIn) -> CheckInReply:
        report = check_in.report
        home = self._homes.setdefault(node_id, _Home(report))
        if home.report.hardware != report.hardware:
            home.choice = None
        home.report, timeout_s = report, TRIAL_POLL_S if report.is_on_trial else LONG_POLL_S
        home.seen_until = poll_ends_at = self._get_time() + timeout_s + _OFFLINE_TIMEOUT_S
        self._first_check_in_at = min(self._first_check_in_at, self._get_time())
        self._has_homes.set()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    known = check_in.directive, check_in.offered_version
                    while known == (self._directives.get(node_id), self._plan.version):
                        await home.changed.wait()
        finally:
            if home.seen_until == poll_ends_at:
                home.seen_until = self._get_time() + _OFFLINE_TIMEOUT_S
        is_new = self._plan.version > max(report.plan_version, check_in.offered_version)
        plan = self._signed_plan if is_new else None
        return CheckInReply(self._directives.get(node_id), self._plan.version, plan)

    async def run(self) -> None:
        await self._has_homes.wait()
        await self._router.jobs.run_job(
            "rollouts",
            self._try_tick,
            lambda: _TICK_INTERVAL_S if self._is_active() else _STATE_INTERVAL_S,
            is_assigned=lambda: True,
        )

    async def _try_tick(self) -> None:
        try:
            await self._run_tick()
        except StorageError:
            self._release_leadership()
            raise

    def _is_active(self) -> bool:
        progress = self._coordinator and self._coordinator.progress
        return bool(
            progress and progress.stage_counts.keys() - {"updated", "failed", "unavailable"}
        )

    async def _run_tick(self) -> None:
        now, objects = self._get_time(), self._router.objects
        if now >= self._state_read_at + _STATE_INTERVAL_S - _TICK_INTERVAL_S:
            self._state_read_at = now
            self._set_state((await records.read_record(objects, records.STATE_PATH, FleetState))[0])
        self._homes = {key: home for key, home in self._homes.items() if now < home.seen_until}
        session_id = self._router.membership.session_id
        if self._coordinator and self._coordinator.progress.driver_session != session_id:
            self._release_leadership()
        if not (self._plan.rollouts and session_id):
            return
        if not (coordinator := self._coordinator or await self._try_take_over(session_id)):
            return
        if not self._homes:  # Homes may not reach this router's port.
            coordinator.progress.driver_session = ""
        else:
            views = {key: self._describe_home(key, home) for key, home in self._homes.items()}
            coordinator.update(self._plan, self._state, views, self._get_time())
        if not await self._store_progress(coordinator.progress):
            self._release_leadership()
            return
        if coordinator.stop_reason:
            await self._stop_rollout(coordinator.progress.number, coordinator.stop_reason)
        self._set_directives(coordinator.directives)
        self._start_measurements(coordinator)

    def _set_state(self, state: FleetState) -> None:
        previous, self._state = self._state, state
        if state.plan and state.plan != self._signed_plan:
            try:
                plan = verify_signed_plan(state.plan, self._trust)
            except ValueError as error:
                if state.plan != previous.plan:
                    _logger.error("plan refused", extra={"error": str(error)})
                return
            self._plan, self._signed_plan = plan, state.plan
            for home in self._homes.values():
                home.choice = None
                home.wake_check_in()

    async def _try_take_over(self, session_id: str) -> Coordinator | None:
        router = self._router
        is_starting = self._get_time() < self._first_check_in_at + _OFFLINE_TIMEOUT_S
        expected_ids = (
            node.node_id
            for node in router.fleet.nodes.values()
            if node.is_local and node.hello and node.hello.profile is not None
        )
        if not self._homes or (is_starting and not self._homes.keys() >= set(expected_ids)):
            return None
        progress, self._version = await records.read_record(router.objects, self._path, Progress)
        if progress.driver_session in router.membership.members.keys() - {session_id}:
            return None
        self._stored, progress.driver_session = msgspec.json.encode(progress), session_id
        self._coordinator = Coordinator(progress)
        _logger.info("driving rollouts", extra={"rollout": len(self._plan.rollouts)})
        return self._coordinator

    @property
    def _path(self) -> str:
        return records.get_progress_path(self._router.config.metro)

    def _release_leadership(self) -> None:
        self._coordinator = None
        self._set_directives({})

    async def _store_progress(self, progress: Progress) -> bool:
        objects, data = self._router.objects, msgspec.json.encode(progress)
        if data == self._stored:
            return True
        if not await records.write_object(objects, self._path, data, self._version):
            return False
        if not (stored := await objects.get_object(self._path)) or stored.data != data:
            return False
        self._stored, self._version = data, stored.version
        return True

    async def _stop_rollout(self, number: int, reason: str) -> None:
        reason = f"{self._router.config.metro}: {reason}"

        def record_stop(state: FleetState) -> FleetState:
            is_first = state.stopped_number < number
            return replace(state, stopped_number=number, stop_reason=reason) if is_first else state

        self._set_state(await records.change_state(self._router.objects, record_stop))
        _logger.error("rollout stopped", extra={"rollout": number, "reason": reason})

    def _set_directives(self, directives: Mapping[str, Directive]) -> None:
        previous, self._directives = self._directives, directives
        for node_id, home in self._homes.items():
            if previous.get(node_id) != directives.get(node_id):
                home.wake_check_in()

    def _describe_home(self, node_id: str, home: _Home) -> HomeView:
        router, report = self._router, home.report
        traits = HomeTraits(node_id, router.config.metro, report.hardware)
        home.choice = home.choice or self._plan.resolve_choice(traits)
        gpus = self._list_usable_gpus(node_id)
        return HomeView(
            report,
            home.choice,
            is_linked=node_id in router.fleet.nodes,
            is_serving=bool(gpus),
            is_unexamined=any(gpu.is_withheld for gpu in gpus),
            is_quarantined=node_id in router.auditor.quarantines.by_home,
        )

    def _list_usable_gpus(self, node_id: str) -> list[Gpu]:
        node = self._router.fleet.nodes.get(node_id)
        return [gpu for gpu in node.gpus if gpu.state.allowed_slots] if node else []

    def _start_measurements(self, coordinator: Coordinator) -> None:
        spawn_task, progress = self._router.runtime.spawn_task, coordinator.progress
        self._probes = {key: task for key, task in self._probes.items() if not task.done()}
        for node_id, measurement in coordinator.measurements.items():
            is_waiting = node_id not in progress.permits
            is_done = is_waiting and measurement.round_count >= _MAX_ROUND_COUNT_WHILE_WAITING
            if not (is_done or node_id in self._probes) and self._list_usable_gpus(node_id):
                result = progress.results.get(node_id)
                baseline = result.baseline if result else measurement.speeds
                self._probes[node_id] = spawn_task(self._probe_home(node_id, measurement, baseline))
        due_at = min(coordinator.counts_read_at + _COUNTS_INTERVAL_S, coordinator.soak_ends_at)
        is_open = not (progress.is_complete or progress.is_reverting)
        if is_open and self._get_time() >= due_at and (not self._counting or self._counting.done()):
            self._counting = spawn_task(self._read_counts(coordinator))

    async def _read_counts(self, coordinator: Coordinator) -> None:
        read_at, (shortest_s, longest_s) = self._get_time(), _COUNTS_WINDOW_LIMITS_S
        window_s = min(max(self._plan.rollouts[-1].soak_s, shortest_s), longest_s)
        counts = {}
        for node_id, figures in (await self._read_figures(window_s)).items():
            cut_count = sum((figures.lost or {}).get(cause, 0) for cause in _POWER_CAUSES)
            counts[node_id] = Counts(figures.attempts - cut_count, figures.missed - cut_count)
        coordinator.record_counts(counts, read_at)

    async def _probe_home(
        self, node_id: str, measurement: Measurement, baseline: Mapping[int, Speed]
    ) -> None:
        speeds = {}

        async def probe_gpu(gpu: Gpu) -> None:
            with contextlib.suppress(InconclusiveError):
                timing = await self._router.auditor.examiner.time_request(gpu)
                earlier = baseline.get(gpu.index)  # A new agent has not learned the slowdown yet.
                slowdown = earlier.decode_slowdown if earlier else gpu.state.decode_slowdown
                token_s = timing.token_s / (1 + slowdown * timing.other_stream_count)
                speeds[gpu.index] = Speed(timing.first_token_s, token_s, slowdown)

        await asyncio.gather(*map(probe_gpu, self._list_usable_gpus(node_id)))
        measurement.add_round(speeds)
        await asyncio.sleep(_PROBE_INTERVAL_S)


def verify_signed_plan(signed: SignedPlan, trust: TrustStore) -> Plan:
    """Return the plan in `signed` if the roots have signed it, or raise `ValueError`."""
    from hearthline.release.signing import verify_plan  # Most routers never need `tuf`.

    return verify_plan(signed, trust.authority_pem)
