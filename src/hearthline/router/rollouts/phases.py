"""The decisions of a metro's driver: which homes download and switch, and when a phase ends.

Everything that a later driver needs is in `Progress`. It repeats only probes and the soak.
"""

import collections
import math
import zlib
from collections.abc import Mapping
from dataclasses import dataclass, replace

import msgspec

from hearthline.release.messages import MAX_RESTART_COUNT, Directive, HomeReport
from hearthline.release.plan import Choice, Plan, parse_newest_number
from hearthline.router.rollouts import gate
from hearthline.router.rollouts.records import (
    MAX_NOTE_COUNT,
    Counts,
    EarlierFailure,
    FleetState,
    HomeResult,
    Progress,
    Stage,
)

TOLERATED_FAILURE_SHARE = 0.05
"""The share of a phase's homes that may fail, rounded down.

One failure stops a phase of under 20.
"""

_MAX_BASELINE_ROUND_COUNT = 5
_POWER_TIMEOUT_S = 60.0
"""How long a home keeps its permit for a GPU that has had no power for a probe."""
_MIN_PASSED_SHARE = 0.5
"""The share of a phase's homes that must pass.

The others may be unavailable, and switch when they return.
"""
_SPARE_SHARE = 0.1
"""The share of extra homes that download for a phase, and that the last phase may end without.

Otherwise the slowest link would set each phase's length (journal/rollouts.md).
"""
_MIN_SPARE_COUNT = 2


@dataclass(frozen=True, slots=True)
class HomeView:
    """A home whose updater is checking in."""

    report: HomeReport
    choice: Choice
    is_linked: bool = True
    is_serving: bool = True
    is_unexamined: bool = False
    is_quarantined: bool = False
    runs_withdrawn_rollout: bool = False

    @property
    def is_selected(self) -> bool:
        return self.choice.old.id != self.choice.new.id and not self.report.is_unaffected

    @property
    def newest_number(self) -> int:
        """The newest rollout that the home runs."""
        return parse_newest_number(self.report.installation_id)

    def has_failed(self, installation_id: str) -> bool:
        failure = self.report.failure
        return failure is not None and failure.installation_id == installation_id


class Coordinator:
    """Advances one metro through a rollout's phases, and decides each home's `Directive`."""

    def __init__(self, progress: Progress) -> None:
        self.progress = progress
        self.directives: dict[str, Directive] = {}
        """Each home's directive, which may be sent once `progress` is stored."""
        self.measurements: dict[str, gate.Measurement] = {}
        """The measurements of the homes that the driver should probe."""
        self.stop_reason: str | None = None
        self.soak_ends_at = math.inf
        self.counts_read_at = -math.inf
        self.silent_profiles: Mapping[str, str] = {}
        """The profile of each linked home whose updater does not check in."""
        self._counts: Mapping[str, Counts] = {}
        self._refusals: Mapping[str, Counts] = {}

    def record_counts(
        self, counts: Mapping[str, Counts], refusals: Mapping[str, Counts], read_at: float
    ) -> None:
        self._counts, self._refusals, self.counts_read_at = counts, refusals, read_at

    def update(
        self, plan: Plan, state: FleetState, homes: Mapping[str, HomeView], now: float
    ) -> None:
        """Update the progress and the directives from `homes`. `plan` must have a rollout."""
        self._plan, self._rollout, self._homes, self._now = plan, plan.rollouts[-1], homes, now
        self._apply_commands(state)
        progress = self.progress
        # A home that lacks a failed rollout gets it with this one, so it must be tested.
        self._homes = homes = {
            node_id: _mark_affected(home) if node_id in progress.earlier_failures else home
            for node_id, home in homes.items()
        }
        progress.plan_version, progress.withdrawn_count = plan.version, plan.count_withdrawals()
        selected = {node_id: home for node_id, home in homes.items() if home.is_selected}
        self._count_homes()
        self._quota = self._compute_quota()
        cohort: list[str] = []
        self.stop_reason, self._missing_member_count = None, 0
        if progress.stop_reason and state.stopped_number != progress.number:
            self.stop_reason = progress.stop_reason
        if not progress.is_reverting:
            for node_id, home in selected.items():
                self._evaluate_home(node_id, home)
            self.stop_reason = None if progress.is_complete else self._find_stop_reason()
            if state.paused_number != progress.number and not self.stop_reason:
                cohort = self._select_cohort(selected)
                self._advance_phase(cohort)
        self._remove_outdated_results()
        targets = {i: self._select_target(i, home, i in cohort) for i, home in homes.items()}
        self._update_permits(targets)
        self._publish_directives(targets)

    def _select_target(self, node_id: str, home: HomeView, is_in_cohort: bool) -> str:
        """Return the ID of the installation that `home` should run. Nothing else decides that."""
        progress, result = self.progress, self.progress.results.get(node_id)
        has_failed = result is not None and result.state in ("failed", "skipped")
        is_reached = is_in_cohort or result is not None or home.newest_number == progress.number
        if (is_reached or home.report.is_unaffected) and not (has_failed or progress.is_reverting):
            return home.choice.new.id
        failure = progress.earlier_failures.get(node_id)
        is_held = failure is not None and home.newest_number < failure.number
        return home.report.installation_id if is_held else home.choice.old.id

    def _count_homes(self) -> None:
        """Count the homes that have the plan. The others cannot tell whether it affects them."""
        progress, version = self.progress, self._plan.version
        homes = [home for home in self._homes.values() if home.report.plan_version >= version]
        selected_count = sum(home.is_selected for home in homes)
        progress.selected_count = max(progress.selected_count, selected_count)
        if len(homes) == len(self._homes) or progress.selected_count:
            unaffected_count = sum(home.report.is_unaffected for home in homes)
            progress.unaffected_count = max(progress.unaffected_count, unaffected_count)

    def _apply_commands(self, state: FleetState) -> None:
        number, progress = len(self._plan.rollouts), self.progress
        if progress.number != number:
            failures = progress.earlier_failures | {
                node_id: EarlierFailure(progress.number, result.reason)
                for node_id, result in progress.results.items()
                if result.state == "failed" and node_id not in progress.earlier_failures
            }
            progress = Progress(progress.driver_session, number=number, permits=progress.permits)
            self.progress, self.soak_ends_at = progress, math.inf
            progress.resume_count, progress.earlier_failures = -1, failures
        if state.stopped_number == number:
            progress.stop_reason = state.stop_reason
        is_stopped = bool(progress.stop_reason) and not progress.is_final
        commands = self._rollout.is_withdrawn or is_stopped, state.resume_count
        if commands != (progress.is_reverting, progress.resume_count):
            progress.is_reverting, progress.resume_count = commands
            progress.permits = [each for each in progress.permits if each in self._homes]
            for node_id in self._list_lost_ids():
                progress.results[node_id].state = "skipped"

    def _remove_outdated_results(self) -> None:
        progress, rollouts = self.progress, self._plan.rollouts
        for node_id, failure in list(progress.earlier_failures.items()):
            home = self._homes.get(node_id)
            is_withdrawn = any(
                r.is_withdrawn for r in rollouts[failure.number - 1 : failure.number]
            )
            # A retry keeps its entry until the next rollout.
            has_passed = home and failure.number <= home.newest_number < progress.number
            if is_withdrawn or has_passed or (home and home.runs_withdrawn_rollout):
                del progress.earlier_failures[node_id]
        for node_id, result in list(progress.results.items()):
            if (home := self._homes.get(node_id)) and not result.reason:
                is_old = home.newest_number < progress.number and node_id not in progress.permits
                if home.report.is_unaffected or (progress.is_reverting and is_old):
                    del progress.results[node_id]

    def _list_lost_ids(self) -> list[str]:
        """Return the homes that fell silent during their switch. A power cut can cause that too."""
        results = self.progress.results
        return [i for i in results if results[i].state == "pending" and i not in self._homes]

    def _compute_quota(self) -> int:
        share = self._rollout.phases[self.progress.phase_index]
        return math.ceil(round(share * self.progress.selected_count, 6))

    def _compute_permit_limit(self) -> int:
        home_count = self.progress.selected_count or len(self._homes)
        return max(1, int(round(self._rollout.max_unavailable * home_count, 6)))

    def _evaluate_home(self, node_id: str, home: HomeView) -> None:
        report, results = home.report, self.progress.results
        is_new = report.installation_id == home.choice.new.id
        result = results.get(node_id)
        if result and result.state == "skipped" and not result.reason:
            result.state = "pending"  # It was lost, and has returned.
        if result and result.state in ("failed", "skipped"):
            return
        is_reached = home.newest_number == self.progress.number
        if result and result.state == "passed" and is_reached and self.progress.is_complete:
            return  # A later switch, as for an older rollout's withdrawal, is no test of this one.
        if report.failure and home.has_failed(home.choice.new.id):
            is_blamed = result is None or bool(result.baseline)  # Without one, it is the download.
            reason = report.failure.reason
            results[node_id] = HomeResult("failed" if is_blamed else "skipped", reason=reason)
        elif not is_new:
            if result and not is_reached and node_id not in self.progress.permits:
                del results[node_id]
        elif not report.is_on_trial:
            result = results.setdefault(node_id, HomeResult())
            if result.state == "pending" or not self.progress.is_complete:
                self._evaluate_updated_home(node_id, home, result)

    def _evaluate_updated_home(self, node_id: str, home: HomeView, result: HomeResult) -> None:
        measurement, rollout = self.measurements.get(node_id), self._rollout
        if home.report.restart_count > MAX_RESTART_COUNT:
            result.reason = f"its agent or watchdog exited {home.report.restart_count} times"
        elif home.is_quarantined and result.baseline:
            result.reason = "it failed an audit"
        elif measurement and measurement.installation_id == home.report.installation_id:
            slowdown = gate.find_slowdown(result.baseline, measurement.speeds, rollout.max_slowdown)
            is_unexamined = home.is_unexamined and not home.is_quarantined
            untested = result.baseline.keys() - measurement.speeds.keys()
            elapsed_s = self._now - measurement.started_at
            if (is_overdue := elapsed_s > rollout.trial_s) or elapsed_s > _POWER_TIMEOUT_S:
                untested &= measurement.probed_indexes  # The others have had no power.
            if slowdown and measurement.answered_count >= gate.SLOW_PROBE_COUNT:
                result.reason = slowdown
            elif measurement.speeds and not (slowdown or is_unexamined or untested):
                result.state = "passed"
            elif is_overdue:
                cause = "passed no audit" if is_unexamined else "completed too few probes"
                subject = f"GPU {min(untested)}" if untested else "it"
                result.reason = slowdown or f"{subject} {cause} in {rollout.trial_s:g} s"
        if result.reason:
            result.state = "failed" if result.baseline else "skipped"

    def _find_stop_reason(self) -> str | None:
        results, counts, refusals = self.progress.results, self._counts, self._refusals
        failed_ids = [node_id for node_id in results if results[node_id].state == "failed"]
        if len(failed_ids) > self._count_tolerated():
            others = f" (and {len(failed_ids) - 1} other homes)" * (len(failed_ids) > 1)
            return f"{failed_ids[-1]}{others}: {results[failed_ids[-1]].reason}"
        passed_ids = [node_id for node_id in results if results[node_id].state == "passed"]
        return gate.find_excess_misses(
            (counts[node_id] for node_id in passed_ids if node_id in counts),
            (results[node_id].earlier_counts for node_id in passed_ids),
            (counts[node_id] for node_id in counts if node_id not in results),
        ) or gate.find_excess_misses(
            (refusals[node_id] for node_id in passed_ids if node_id in refusals),
            (results[node_id].earlier_refusals for node_id in passed_ids),
            (refusals[node_id] for node_id in refusals if node_id not in results),
            "refused or answered invalidly",
        )

    def _count_tolerated(self) -> int:
        return int(TOLERATED_FAILURE_SHARE * self._quota)

    def _select_cohort(self, selected: Mapping[str, HomeView]) -> list[str]:
        """Return the homes to download to. The first `_missing_member_count` to finish switch."""
        results = self.progress.results

        def rank_home(node_id: str) -> tuple[bool, bool, int]:
            home = selected[node_id]
            is_started = home.report.staged_id is not None or home.report.downloaded_percent > 0
            order = zlib.crc32(f"{node_id}/{self.progress.number}".encode())
            return not is_started, not home.is_serving, order

        member_count = sum(
            result.state == "passed" or (result.state == "pending" and not self._is_deferred(i))
            for i, result in results.items()
        )
        busy_ids = {*results, *self.progress.permits}
        busy_ids |= {i for i in selected if selected[i].newest_number == self.progress.number}
        candidates = [i for i in selected if i not in busy_ids and not self._is_deferred(i)]
        is_last = self._quota == self.progress.selected_count
        self._missing_member_count = (
            len(candidates) if is_last else max(0, self._quota - member_count)
        )
        # Homes that all download together share the routers' bandwidth, and all finish last.
        download_count = min(self._missing_member_count, self._compute_permit_limit())
        spare_count = max(_MIN_SPARE_COUNT, int(_SPARE_SHARE * self._quota))
        return sorted(candidates, key=rank_home)[: download_count + spare_count]

    def _is_deferred(self, node_id: str) -> bool:
        home = self._homes.get(node_id)
        return home is not None and bool(home.report.obstacle)

    def _advance_phase(self, cohort: list[str]) -> None:
        progress, results = self.progress, self.progress.results
        if progress.is_complete or len(self._list_lost_ids()) > self._count_tolerated():
            return
        passed_count = sum(result.state == "passed" for result in results.values())
        is_switching = any(
            results[i].state == "pending" and not self._is_deferred(i)
            for i in results.keys() & self._homes.keys()
        )
        is_filled = not self._missing_member_count or (
            len(cohort) <= _SPARE_SHARE * self._quota
            and all(self._homes[node_id].report.staged_id is None for node_id in cohort)
        )
        is_proven = passed_count >= max(1, _MIN_PASSED_SHARE * self._quota)
        if is_filled and is_proven and not is_switching:
            self.soak_ends_at = min(self.soak_ends_at, self._now + self._rollout.soak_s)
        if self.counts_read_at >= self.soak_ends_at:
            self.soak_ends_at = math.inf
            progress.is_complete = progress.phase_index == len(self._rollout.phases) - 1
            progress.phase_index += not progress.is_complete

    def _update_permits(self, targets: Mapping[str, str]) -> None:
        progress, homes, measurements = self.progress, self._homes, {}
        permits = dict.fromkeys(i for i in progress.permits if i not in homes)
        held_ids = set(progress.permits)
        ready_ids: list[str] = []
        new_ids: list[str] = []
        for node_id, home in homes.items():
            report, result = home.report, progress.results.get(node_id)
            is_moving = report.installation_id != targets[node_id]
            is_judged = not progress.is_reverting and result and result.state == "pending"
            is_kept = self._keeps_failed_rollout(home, result)
            if report.obstacle or (is_moving and home.has_failed(targets[node_id])):
                continue
            if _needs_no_restart(home) and node_id not in held_ids:
                continue
            if not is_moving and (report.is_on_trial or is_judged):
                permits[node_id] = None
                measurements[node_id] = self._get_measurement(node_id, home)
            elif is_moving and (report.is_on_trial or (node_id in held_ids and not is_kept)):
                permits[node_id] = None
            elif is_moving and report.staged_id == targets[node_id]:
                is_new = self._enters_rollout(home, targets[node_id]) and not result
                (new_ids if is_new else ready_ids).append(node_id)
        limit = self._compute_permit_limit()
        # The next homes are probed while the present ones switch.
        new_ids.sort(key=lambda i: (i not in self.measurements, not homes[i].is_serving))
        for node_id in [*ready_ids, *new_ids[: self._missing_member_count]][:limit]:
            home, result = homes[node_id], None
            if self._enters_rollout(home, targets[node_id]):
                measurement = self._get_measurement(node_id, home)
                is_measured = measurement.answered_count >= gate.BASELINE_PROBE_COUNT
                is_measured |= measurement.round_count >= _MAX_BASELINE_ROUND_COUNT
                measurements[node_id] = measurement
                if home.is_serving and not is_measured:
                    continue
                baseline = {} if home.is_quarantined else dict(measurement.speeds)
                result = HomeResult("pending", baseline, self._counts.get(node_id, Counts()))
                result.earlier_refusals = self._refusals.get(node_id, Counts())
            if len(permits) < limit:
                permits[node_id] = None
                if result:
                    progress.results[node_id] = result
        progress.permits, self.measurements = sorted(permits), measurements

    def _keeps_failed_rollout(self, home: HomeView, result: HomeResult | None) -> bool:
        """A home refuses to leave a final rollout, even if a newer GPU fails with it."""
        is_switching = home.report.staged_id is not None or home.report.is_on_trial
        has_failed = self.progress.is_final and result is not None and bool(result.reason)
        return has_failed and not (is_switching or home.runs_withdrawn_rollout)

    def _enters_rollout(self, home: HomeView, target_id: str) -> bool:
        is_forward = target_id == home.choice.new.id and home.newest_number != self.progress.number
        return home.is_selected and is_forward

    def _get_measurement(self, node_id: str, home: HomeView) -> gate.Measurement:
        measurement, installation_id = self.measurements.get(node_id), home.report.installation_id
        if not measurement or measurement.installation_id != installation_id:
            measurement = gate.Measurement(installation_id, self._now)
        if home.report.is_on_trial:
            measurement.started_at = self._now  # The updater has its own timeout.
        return measurement

    def _publish_directives(self, targets: Mapping[str, str]) -> None:
        progress, permits = self.progress, set(self.progress.permits)
        stage_counts = collections.Counter[Stage]()
        notes = {i: result.reason for i, result in progress.results.items() if result.reason}
        for node_id in sorted(permits - self._homes.keys()):
            notes[node_id] = "silent since its switch; `rollout resume` goes on without it"
            stage_counts["switching"] += 1
        for node_id, note in self._describe_silent_homes().items():
            if node_id not in permits:
                notes[node_id] = note
                stage_counts["unavailable"] += 1
        self.directives = {}
        # The driver stores the stop before it sends these, and the next update begins the revert.
        is_stopping = bool(self.stop_reason) and not progress.is_reverting
        for node_id, home in self._homes.items():
            result = progress.results.get(node_id)
            has_passed = home.report.is_unaffected or bool(result and result.state == "passed")
            may_switch = not is_stopping and (node_id in permits or _needs_no_restart(home))
            self.directives[node_id] = Directive(
                targets[node_id], may_switch, progress.is_final and has_passed, home.is_linked
            )
            stage, note = self._describe_home(home, result, targets[node_id], node_id in permits)
            failure = progress.earlier_failures.get(node_id)
            if failure and targets[node_id] not in (home.choice.old.id, home.choice.new.id):
                stage, note = "failed", f"it has failed rollout {failure.number}: {failure.reason}"
            if stage:
                stage_counts[stage] += 1
            if note:
                notes.setdefault(node_id, note)
        progress.stage_counts = dict(sorted(stage_counts.items()))
        progress.notes = dict(list(notes.items())[:MAX_NOTE_COUNT])

    def _describe_silent_homes(self) -> dict[str, str]:
        progress = self.progress
        notes = {
            node_id: "it is offline, and has not reverted"
            for node_id, result in progress.results.items()
            if progress.is_reverting and node_id not in self._homes and not result.reason
        }
        for node_id, profile in self.silent_profiles.items():
            name = f"the profile {profile}" if profile else "its first installation"
            notes[node_id] = f"it runs {name}, and its updater does not check in"
        return notes

    def _describe_home(
        self, home: HomeView, result: HomeResult | None, target_id: str, has_permit: bool
    ) -> tuple[Stage | None, str]:
        report, is_moving = home.report, home.report.installation_id != target_id
        if report.failure and is_moving and home.has_failed(target_id):
            return "failed", report.failure.reason
        obstacle = report.obstacle
        if report.plan_version < self._plan.version and is_moving:
            obstacle = obstacle or "it has not accepted the newest plan"
        is_backward = self.progress.is_reverting or bool(result and result.reason)
        has_passed = result is not None and result.state == "passed"
        is_backward |= home.runs_withdrawn_rollout or (has_passed and report.is_on_trial)
        if self._keeps_failed_rollout(home, result):
            return "failed", ""
        if is_backward and (is_moving or report.is_on_trial):
            return "unavailable" if report.obstacle else "reverting", obstacle
        if result and result.reason:
            return "failed", ""
        if _needs_no_restart(home):
            return None, ""
        if self.progress.is_reverting or not (home.is_selected or is_moving or has_permit):
            return None, ""
        if has_permit:
            return "switching", ""
        if has_passed and not is_moving:
            return "updated", ""
        if obstacle:
            return "unavailable" if report.obstacle else "waiting", obstacle
        if is_moving and report.staged_id != target_id:
            return "downloading", f"{report.downloaded_percent}% downloaded"
        return "waiting", ""


def _needs_no_restart(home: HomeView) -> bool:
    """Return whether the home's switch would only change its installation's ID."""
    report, ids = home.report, (home.choice.old.id, home.choice.new.id)
    return report.is_unaffected and report.installation_id in ids and not report.is_on_trial


def _mark_affected(home: HomeView) -> HomeView:
    return replace(home, report=msgspec.structs.replace(home.report, is_unaffected=False))
