"""Answers homes' check-ins, and drives the metro's rollouts unless another router does.

The driver is the router whose session is in `Progress`. Once that session has ended, another with
an enrolment port takes over by compare-and-swap. It already has every home's report.
A home may lack the driver's address, so the other routers relay reports and directives.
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
from hearthline.router.audit.examiner import InconclusiveError, ProbeFailedError
from hearthline.router.core import Router
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.ledger.recent import HomeStatistics
from hearthline.router.requests.events import LossCause
from hearthline.router.rollouts import records
from hearthline.router.rollouts.gate import Measurement
from hearthline.router.rollouts.phases import Coordinator, HomeView
from hearthline.router.rollouts.records import Counts, FleetState, Progress, Speed
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.storage_errors import DamagedDataError, StorageError

_TICK_INTERVAL_S = 0.25
_STATE_INTERVAL_S = 1.0
_COUNTS_INTERVAL_S = 10.0
_COUNTS_WINDOW_LIMITS_S = (20.0, 900.0)
_OFFLINE_TIMEOUT_S = 15.0
"""How long a home counts as online after its last check-in. It outlasts an updater's restart."""
_PROBE_INTERVAL_S = 0.2
_MAX_ROUND_COUNT_WHILE_WAITING = 5
_POWER_CAUSES = (LossCause.RECLAIMED, LossCause.REJECTED)
_REFUSAL_CAUSES = (LossCause.INVALID_REQUEST, LossCause.CONTEXT_OVERFLOW, LossCause.INVALID_OUTPUT)
_RELAY_TIMEOUT_S = 2.0
_logger = logging.getLogger(__name__)


class _RelayedReport(msgspec.Struct, frozen=True):
    report: HomeReport
    age_s: float
    """The time since the home sent it."""
    remaining_s: float
    """How long the home still counts as online."""


_RELAY = Method[dict[str, _RelayedReport], dict[str, Directive]](
    "relay_check_ins", dict[str, _RelayedReport], dict[str, Directive]
)


@dataclass(slots=True)
class _Home:
    report: HomeReport
    reported_at: float = -math.inf
    seen_until: float = 0.0
    """When the home stops counting as online by its check-ins with this router."""
    relayed_until: float = 0.0
    """The same, by its check-ins with other routers."""
    choice: Choice | None = None
    runs_withdrawn_rollout: bool = False
    """Valid while `choice` is set."""
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    """Set when the reply to its check-in may differ."""

    def record_report(self, report: HomeReport, reported_at: float) -> None:
        if reported_at >= self.reported_at:
            if (self.report.hardware, self.report.installation_id) != (
                report.hardware,
                report.installation_id,
            ):
                self.choice = None
            self.report, self.reported_at = report, reported_at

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
        self._driver_address: str | None = None
        """The link address of the driver, if that is another router."""
        self._finality_checked_at = -math.inf
        router.peers.register_handler(_RELAY, self._handle_relay)

    async def handle_check_in(self, node_id: str, check_in: CheckIn) -> CheckInReply:
        report = check_in.report
        home = self._homes.setdefault(node_id, _Home(report))
        home.record_report(report, self._get_time())
        timeout_s = TRIAL_POLL_S if report.is_on_trial else LONG_POLL_S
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

    async def _handle_relay(self, reports: dict[str, _RelayedReport]) -> dict[str, Directive]:
        """Return the directives of the homes that do not check in with this router."""
        if not self._coordinator:
            raise PeerUnavailableError
        now, directives = self._get_time(), {}
        for node_id, relayed in reports.items():
            home = self._homes.setdefault(node_id, _Home(relayed.report))
            home.record_report(relayed.report, now - relayed.age_s)
            home.relayed_until = max(home.relayed_until, now + relayed.remaining_s)
            if now >= home.seen_until and node_id in self._directives:
                directives[node_id] = self._directives[node_id]
        return directives

    async def _relay_check_ins(self) -> None:
        now, directives = self._get_time(), {}
        reports = {
            node_id: _RelayedReport(home.report, now - home.reported_at, home.seen_until - now)
            for node_id, home in self._homes.items()
            if now < home.seen_until
        }
        if self._driver_address and reports:
            with contextlib.suppress(PeerUnavailableError, TimeoutError):
                async with asyncio.timeout(_RELAY_TIMEOUT_S):
                    directives = await self._router.peers.call(
                        self._driver_address, _RELAY, reports
                    )
        self._set_directives(directives)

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
        self._homes = {
            key: home
            for key, home in self._homes.items()
            if now < max(home.seen_until, home.relayed_until)
        }
        session_id = self._router.membership.session_id
        if self._coordinator and self._coordinator.progress.driver_session != session_id:
            self._release_leadership()
        if not (self._plan.rollouts and session_id):
            self._release_leadership()
            return
        if not self._state.plan:  # Its default would resume a paused or stopped rollout.
            raise DamagedDataError(
                f"{records.STATE_PATH} is damaged or missing; run `hearthline release renew`"
            )
        if not (coordinator := self._coordinator or await self._try_take_over(session_id)):
            await self._relay_check_ins()
            return
        if not self._homes:  # Homes may not reach this router's port.
            coordinator.progress.driver_session = ""
        else:
            await self._check_finality(coordinator.progress)
            views = {key: self._describe_home(key, home) for key, home in self._homes.items()}
            coordinator.silent_profiles = self._list_silent_homes()
            coordinator.update(self._plan, self._state, views, self._get_time())
        if not await self._store_progress(coordinator.progress):
            self._release_leadership()
            return
        if coordinator.stop_reason:
            progress, metro = coordinator.progress, self._router.config.metro
            reason = progress.stop_reason or f"{metro}: {coordinator.stop_reason}"
            await self._stop_rollout(progress.number, reason)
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

    def _list_silent_homes(self) -> dict[str, str]:
        """Return the profile of each linked home that takes rollouts, but has not checked in."""
        return {
            node_id: node.hello.profile
            for node_id, node in self._router.fleet.nodes.items()
            if node.is_local
            and node.hello
            and node.hello.profile is not None
            and node_id not in self._homes
        }

    async def _check_finality(self, progress: Progress) -> None:
        now, objects = self._get_time(), self._router.objects
        is_due = now >= self._finality_checked_at + _COUNTS_INTERVAL_S
        if progress.is_complete and is_due and not (progress.is_final or progress.is_reverting):
            self._finality_checked_at = now
            progress.is_final = await records.is_complete_everywhere(objects, progress.number)

    async def _try_take_over(self, session_id: str) -> Coordinator | None:
        router = self._router
        if not self._homes:
            return None
        progress, self._version = await records.read_record(router.objects, self._path, Progress)
        member = router.membership.members.get(progress.driver_session)
        has_driver = member and progress.driver_session != session_id
        self._driver_address = member.link_address if member and has_driver else None
        is_starting = self._get_time() < self._first_check_in_at + _OFFLINE_TIMEOUT_S
        if has_driver or (is_starting and self._list_silent_homes()):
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
        if not home.choice:
            home.choice = self._plan.resolve_choice(traits)
            is_included = self._plan.includes_installation(traits, report.installation_id)
            home.runs_withdrawn_rollout = not is_included
        if report.plan_version < self._plan.version and report.is_unaffected:
            report = replace(report, is_unaffected=False)  # That may be about an earlier rollout.
        gpus = self._list_usable_gpus(node_id)
        return HomeView(
            report,
            home.choice,
            is_linked=node_id in router.fleet.nodes,
            is_serving=bool(gpus),
            is_unexamined=any(gpu.is_withheld for gpu in gpus),
            is_quarantined=node_id in router.auditor.quarantines.by_home,
            runs_withdrawn_rollout=home.runs_withdrawn_rollout,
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
        counts, refusals = {}, {}
        for node_id, figures in (await self._read_figures(window_s)).items():
            cut_count, refused_count = (
                sum((figures.lost or {}).get(cause, 0) for cause in causes)
                for causes in (_POWER_CAUSES, _REFUSAL_CAUSES)
            )
            attempt_count = figures.attempts - cut_count
            counts[node_id] = Counts(attempt_count - refused_count, figures.missed - cut_count)
            refusals[node_id] = Counts(attempt_count, refused_count)
        coordinator.record_counts(counts, refusals, read_at)

    async def _probe_home(
        self, node_id: str, measurement: Measurement, baseline: Mapping[int, Speed]
    ) -> None:
        speeds = {}

        async def probe_gpu(gpu: Gpu) -> None:
            try:
                timing = await self._router.auditor.examiner.time_request(gpu)
            except ProbeFailedError:
                measurement.probed_indexes.add(gpu.index)
            except InconclusiveError:
                pass  # It has found no slot, or lost its power or link.
            else:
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
