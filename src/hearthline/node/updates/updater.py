"""The updater's loop: check in, download, switch, and judge the trial.

It shares no link with the agent, so a rollback also reaches a home whose agent is broken.
"""

import asyncio
import contextlib
import logging
import math
import os
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.node.config import NodeConfig
from hearthline.node.pauses import read_pause_reason
from hearthline.node.updates.client import CallError, RouterClient
from hearthline.node.updates.download import CorruptArtifactError, Downloader
from hearthline.node.updates.launch import UPDATER_START_FILE, Role, get_pid_path, is_launched
from hearthline.node.updates.power_monitor import PowerMonitor
from hearthline.node.updates.reserved_files import replace_file, reserve_space
from hearthline.node.updates.state import (
    PLAN_FILE,
    STATE_FILE,
    SWITCH_LOCK_FILE,
    TrialRecord,
    UpdateState,
    have_same_effect,
    load_state,
    save_state,
)
from hearthline.node.updates.switch import switch_installation, try_read_status
from hearthline.node.updates.targets import Targets
from hearthline.node.updates.trial import LaunchMonitor, Trial
from hearthline.protocol.pki.trust import TrustStore
from hearthline.release.messages import (
    LONG_POLL_S,
    MAX_REASON_LENGTH,
    TRIAL_POLL_S,
    CheckIn,
    CheckInReply,
    Directive,
    Failure,
    HomeReport,
)
from hearthline.release.plan import (
    Installation,
    Plan,
    SignedPlan,
)
from hearthline.release.signing import verify_plan
from hearthline.runtime import Runtime

_TICK_INTERVAL_S = 0.25
_CONFIG_INTERVAL_S = 5.0
_RETRY_DELAYS_S = (1.0, 30.0)
_MIN_CHECK_IN_INTERVAL_S = 0.1
_ERROR_DELAY_S = 30.0
_CONTACT_TIMEOUT_S = 600.0
"""A profile's updater that no router has answered by then gives way to the first installation's."""
_PERCENT_STEP = 10
_NO_REPLY = CheckInReply(None, plan_version=-1)
"""No router has this version, so the check-in that follows it is answered at once."""
_logger = logging.getLogger(__name__)


async def serve_updater(load_config: Callable[[], NodeConfig]) -> None:
    """Return when its code or its configuration has changed, for a service manager to restart."""
    config = load_config()

    def is_config_current() -> bool:
        try:
            return load_config() == config
        except ConfigError:
            return True

    if not (config.releases_directory and config.enrolment_addresses):
        raise ConfigError("the updater needs `releases_directory` and `enrolment_addresses`")
    os.umask(0o022)  # Engines run as another user.
    runtime = Runtime()
    try:
        updater = Updater(config, config.releases_directory, runtime)
    except OSError as error:
        raise ConfigError(f"releases_directory is unusable: {error}") from error
    try:
        await updater.run(is_config_current)
    finally:
        await runtime.cancel_tasks()


class Updater:
    """Polls the routers for directives, installs the home's profile, and reverts a failed trial."""

    def __init__(self, config: NodeConfig, directory: Path, runtime: Runtime) -> None:
        self._config = config
        self._directory = directory
        self._runtime = runtime
        self._downloader = Downloader(config, directory, runtime)
        (directory / SWITCH_LOCK_FILE).touch()
        for name in (STATE_FILE, PLAN_FILE):
            reserve_space(directory / name)
        self._state = load_state(directory)
        self._trial: Trial | None = None
        self._launches: dict[Role, LaunchMonitor] = {}
        self._reset_observations()
        self._set_plan(Plan())
        with contextlib.suppress(FileNotFoundError, ValueError):
            content = (directory / PLAN_FILE).read_bytes()
            self._set_plan(msgspec.json.decode(content, type=SignedPlan).decode_plan())
        self._directives: dict[str, tuple[Directive, float]] = {}
        """Each router's directive and the time of its reply, by address."""
        self._report = HomeReport()
        self._report_changed = asyncio.Event()
        self._has_contact = False
        self._disk_error = ""
        self._retry_at = -math.inf
        self._download: tuple[str, asyncio.Task[None]] | None = None
        self._power = PowerMonitor(config, runtime)

    async def run(self, is_config_current: Callable[[], bool]) -> None:
        get_time, own_code = self._runtime.get_time, self._state.proven.profile.agent
        if (trial := self._state.trial) and not self._find_blocking_reason():
            trial = replace(trial, resume_count=trial.resume_count + 1)
            with contextlib.suppress(OSError):
                await self._save_state(replace(self._state, trial=trial))
        self._publish_report(self._find_blocking_reason(), None)
        addresses = self._config.enrolment_addresses
        polls = [self._runtime.spawn_task(self._poll_router(each)) for each in addresses]
        started_at = config_read_at = get_time()
        while self._state.proven.profile.agent == own_code:
            if any(poll.done() for poll in polls):
                raise RuntimeError("a check-in loop has failed")
            is_overdue = get_time() > started_at + _CONTACT_TIMEOUT_S
            if is_overdue and is_launched() and not self._has_contact:
                return
            if get_time() > config_read_at + _CONFIG_INTERVAL_S:
                config_read_at = get_time()
                if not is_config_current():
                    return
            try:
                await self._run_tick()
            except OSError as error:
                _logger.error("update postponed", extra={"error": str(error)})
                self._disk_error, self._retry_at = str(error), get_time() + _ERROR_DELAY_S
            await asyncio.sleep(_TICK_INTERVAL_S)

    async def _run_tick(self) -> None:
        now, directive = self._runtime.get_time(), self._get_directive()
        for monitor in self._launches.values():
            monitor.observe_file(now)
        target = self._targets.select_target(self._state, directive)
        is_up_to_date = self._targets.is_up_to_date(self._state)
        if is_up_to_date:
            self._power.stop_polling()
        else:
            self._power.observe_status(try_read_status(self._config))
        blocking_reason = "" if is_up_to_date else self._find_blocking_reason()
        is_staged = target is not None and not self._downloader.list_missing(target)
        self._publish_report(blocking_reason, target.id if target and is_staged else None)
        if self._trial and blocking_reason not in ("", self._disk_error):
            self._trial.reset_timeouts()  # The model's load may have to start again.
        if self._trial and await self._evaluate_trial(self._trial, directive):
            return
        is_paused = bool(read_pause_reason(self._config, self._runtime.get_wall_time()))
        await self._manage_download(None if is_staged or is_paused else target)
        if not directive or now < self._retry_at:
            return
        state = self._state
        if target and is_staged and directive.may_switch and not blocking_reason:
            await self._start_trial(target)
        elif directive.is_final and state.final_id != state.proven.id == self._targets.new.id:
            await self._save_state(replace(state, final_id=state.proven.id))

    def _get_directive(self) -> Directive | None:
        """Return the newest, unless its router's next reply is overdue."""
        directive, replied_at = max(
            self._directives.values(), key=lambda each: each[1], default=(None, 0.0)
        )
        timeout_s = 2 * (TRIAL_POLL_S if self._trial else LONG_POLL_S)
        return directive if self._runtime.get_time() < replied_at + timeout_s else None

    def _find_blocking_reason(self) -> str:
        now, wall_time = self._runtime.get_time(), self._runtime.get_wall_time()
        if reason := read_pause_reason(self._config, wall_time):
            return reason
        if not self._power.has_power():
            return "the panel grants no power for a request"
        for role, monitor in self._launches.items():
            if monitor.is_stopped(now):
                return f"the {role} is not running"
        if not self._trial and wall_time > self._plan.expires_at:
            return "the plan has expired by this home's clock; run `hearthline release renew`"
        return self._disk_error if now < self._retry_at else ""

    def _publish_report(self, blocking_reason: str, staged_id: str | None) -> None:
        now, state = self._runtime.get_time(), self._state
        report = HomeReport(
            self._plan.version,
            self._config.hardware,
            self._targets.get_running_id(state),
            state.trial is not None,
            staged_id,
            self._downloader.downloaded_percent // _PERCENT_STEP * _PERCENT_STEP,
            blocking_reason[:MAX_REASON_LENGTH],
            self._targets.get_failure(state),
            max(monitor.count_restarts(now) for monitor in self._launches.values()),
            self._targets.is_unaffected,
        )
        if report != self._report:
            self._report = report
            self._report_changed.set()
            self._report_changed = asyncio.Event()

    async def _manage_download(self, target: Installation | None) -> None:
        if self._download:
            installation_id, task = self._download
            if not task.done() and target and target.id == installation_id:
                return
            self._download = None
            task.cancel()
            await asyncio.wait([task])
            error = None if task.cancelled() else task.exception()
            if isinstance(error, CorruptArtifactError):
                failure = Failure(installation_id, f"the download failed: {error}")
                await self._save_state(replace(self._state, failure=failure))
                if not self._targets.get_failure(self._state):
                    raise OSError(failure.reason)  # A revert is repeated after `_ERROR_DELAY_S`.
            elif error:
                raise error
        elif target and self._runtime.get_time() >= self._retry_at:
            kept = self._state.running, self._state.proven, target
            await asyncio.to_thread(self._downloader.remove_unused, kept)
            await asyncio.to_thread(self._downloader.check_space, kept)
            task = self._runtime.spawn_task(self._downloader.download_installation(target))
            self._download = target.id, task

    async def _start_trial(self, target: Installation) -> None:
        state, status = self._state, try_read_status(self._config)
        if (
            have_same_effect(target.profile, state.running.profile, self._config)
            and not state.trial
        ):
            await self._save_state(replace(state, running=target))
            return
        await self._save_state(state)  # A full disk must fail before the agent is stopped.
        gpus = status.gpus if status else []
        failed_indexes = tuple(index for index, gpu in enumerate(gpus) if gpu.has_failed)
        serving_indexes = tuple(index for index, gpu in enumerate(gpus) if gpu.completed_count)
        trial = TrialRecord(self._plan.rollouts[-1].trial_s, failed_indexes, 0, serving_indexes)
        await self._switch(replace(state, running=target, previous=state.proven, trial=trial))

    async def _evaluate_trial(self, trial: Trial, directive: Directive | None) -> bool:
        """Return whether the trial has ended. Without `directive`, its timeouts do not advance."""
        state, status, now = self._state, try_read_status(self._config), self._runtime.get_time()
        if directive:
            trial.record_time(_TICK_INTERVAL_S, status, directive)
        if trial.has_passed(status):
            await self._save_state(replace(state, trial=None, failure=None))
            _logger.info("trial passed", extra={"profile": state.running.name})
            return True
        counts = {str(role): each.count_restarts(now) for role, each in self._launches.items()}
        if (reason := trial.find_failure(status, counts)) and now >= self._retry_at:
            _logger.error("trial failed", extra={"profile": state.running.name, "reason": reason})
            failure = Failure(state.running.id, reason[:MAX_REASON_LENGTH])
            self._state = state = replace(state, failure=failure)  # Reported even if unsaved.
            if not self._targets.may_undo_switch(state):
                await self._save_state(replace(state, trial=None))
            else:
                await self._switch(replace(state, running=state.previous, trial=None))
                self._downloader.distrust_artifacts(state.running, state.previous)
            return True
        return False

    async def _switch(self, state: UpdateState) -> None:
        _logger.info("switching", extra={"profile": state.running.name})
        await switch_installation(self._config, self._directory, state)
        self._state = state
        self._reset_observations()

    def _reset_observations(self) -> None:
        config, now = self._config, self._runtime.get_time()
        roles: list[Role] = ["agent", "watchdog"] if config.watchdog == "external" else ["agent"]
        self._launches = {role: LaunchMonitor(get_pid_path(config, role), now) for role in roles}
        self._trial = Trial(self._state.trial) if self._state.trial else None

    async def _save_state(self, state: UpdateState) -> None:
        await asyncio.to_thread(save_state, self._directory, state)
        self._state, self._trial = state, self._trial if state.trial else None

    def _set_plan(self, plan: Plan) -> None:
        self._plan, self._targets = plan, Targets(plan, self._config)

    async def _poll_router(self, address: str) -> None:
        """Check in with one router until cancelled.

        Every router is asked, so that a stolen one cannot withhold a newer plan.
        """
        client, reply = RouterClient(self._config, address), _NO_REPLY
        last_error, (delay_s, max_delay_s) = "", _RETRY_DELAYS_S
        async with contextlib.aclosing(client):
            while True:
                check_in = CheckIn(self._report, reply.directive, reply.plan_version)
                try:
                    if new_reply := await self._wait_for_reply(client, check_in):
                        reply, last_error, delay_s = new_reply, "", _RETRY_DELAYS_S[0]
                except CallError as error:
                    if str(error) != last_error:
                        _logger.warning("no check-in", extra={"error": (last_error := str(error))})
                    reply = _NO_REPLY
                    self._directives.pop(address, None)
                    await asyncio.sleep(self._runtime.add_jitter(delay_s))
                    delay_s = min(2 * delay_s, max_delay_s)
                await asyncio.sleep(_MIN_CHECK_IN_INTERVAL_S)

    async def _wait_for_reply(self, client: RouterClient, check_in: CheckIn) -> CheckInReply | None:
        """Return None if the report has changed first."""
        call = asyncio.create_task(client.check_in(check_in))
        change = asyncio.create_task(self._report_changed.wait())
        try:
            await asyncio.wait([call, change], return_when=asyncio.FIRST_COMPLETED)
            reply = call.result() if call.done() else None
        finally:
            call.cancel()
            change.cancel()
        if reply:
            self._handle_reply(client.address, reply)
        return reply

    def _handle_reply(self, address: str, reply: CheckInReply) -> None:
        if not self._has_contact:
            self._has_contact = True
            (self._directory / UPDATER_START_FILE).unlink(missing_ok=True)
        if reply.plan:
            self._accept_plan(reply.plan)
        self._directives.pop(address, None)
        if reply.directive:
            self._directives[address] = reply.directive, self._runtime.get_time()

    def _accept_plan(self, signed: SignedPlan) -> None:
        try:
            plan = verify_plan(signed, TrustStore(self._config.credentials_directory).authority_pem)
            if plan.version > self._plan.version:
                replace_file(self._directory / PLAN_FILE, msgspec.json.encode(signed))
                self._set_plan(plan)
        except (OSError, ValueError) as error:
            # The next check-in asks for it again, since the trust list may only be late.
            raise CallError(f"the plan is refused: {error}") from error
