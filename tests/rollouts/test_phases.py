"""The driver's decisions on a model of a metro, with outages, pauses and deaths of the driver."""

import math
import random

import msgspec
import pytest
from msgspec.structs import replace

from hearthline.release.messages import Failure, HomeReport
from hearthline.release.plan import HomeTraits, Plan, Profile, Rollout
from hearthline.router.rollouts.gate import find_excess_misses
from hearthline.router.rollouts.phases import Coordinator, HomeView
from hearthline.router.rollouts.records import Counts, FleetState, Progress, Speed
from tests.support.expected_failures import expect_failure

HOME_COUNT, MAX_UNAVAILABLE = 60, 3
ROLLOUT = Rollout("p", {}, (0.05, 0.25, 1.0), 0.05, 5, 100, 1.3)
PLAN = Plan(1, 0, {"p": Profile()}, (ROLLOUT,))
CHOICE = PLAN.resolve_choice(HomeTraits("", "", ""))


class ModelHome:
    def __init__(self, defect):
        self.report, self.is_online, self._defect = HomeReport(plan_version=1), True, defect
        self.is_draining = self.was_updated = self.has_stalled_download = False

    @property
    def is_updated(self):
        return self.report.installation_id == CHOICE.new.id

    def has_defect(self, defect):
        return self.is_updated and self._defect == defect

    def take_step(self, directive):
        report = self.report
        if self.is_draining:
            report = replace(report, installation_id=report.staged_id, is_on_trial=True)
            report, self.is_draining = replace(report, staged_id=None), False
        elif report.obstacle:
            pass
        elif report.is_on_trial and self.has_defect("crash"):
            report = HomeReport(plan_version=1, failure=Failure(CHOICE.new.id, "it crashed"))
        elif report.is_on_trial:
            report = replace(report, is_on_trial=False)
        elif not directive or directive.installation_id == report.installation_id or report.failure:
            report = replace(report, staged_id=None)
        elif report.staged_id != directive.installation_id:
            report = replace(
                report, staged_id=None if self.has_stalled_download else directive.installation_id
            )
        else:
            self.is_draining = directive.may_switch
        self.report = report
        self.was_updated |= self.is_updated
        self.is_online &= not self.has_defect("brick")


class ModelMetro:
    def __init__(self, seed, defect=None, fault_rate=0.0):
        self.homes = {f"home-{index}": ModelHome(defect) for index in range(HOME_COUNT)}
        self.plan, self.state, self.fault_rate = PLAN, FleetState(), fault_rate
        self.coordinator, self._rng, self._now = Coordinator(Progress()), random.Random(seed), 0

    def run_steps(self, count):
        for _ in range(count):
            self._now += 1
            self._run_driver()
            for node_id, home in self.homes.items():
                if home.is_online and self._rng.random() < 0.5:
                    home.take_step(self.coordinator.directives.get(node_id))
                self._inject_fault(home)

    def count_homes(self, condition):
        return sum(bool(condition(home)) for home in self.homes.values())

    def _inject_fault(self, home):
        if self._rng.random() < 0.1 and not home.has_defect("brick"):
            home.is_online, home.report = True, replace(home.report, obstacle="")
        elif self._rng.random() < self.fault_rate:
            home.is_online = False
        elif self._rng.random() < self.fault_rate:
            home.report = replace(home.report, obstacle="paused")

    def _run_driver(self):
        if self._rng.random() < self.fault_rate:
            stored = msgspec.json.encode(self.coordinator.progress)
            self.coordinator = Coordinator(msgspec.json.decode(stored, type=Progress))
        coordinator, homes = self.coordinator, self.homes
        views = {i: HomeView(h.report, CHOICE) for i, h in homes.items() if h.is_online}
        coordinator.update(self.plan, self.state, views, self._now)
        if coordinator.stop_reason:
            self.state = replace(self.state, stopped_number=1, stop_reason=coordinator.stop_reason)
        for node_id, measurement in coordinator.measurements.items():
            token_s = 0.015 if homes[node_id].has_defect("slow") else 0.01
            indexes = [0] if homes[node_id].has_defect("second GPU") else [0, 1]
            measurement.probed_indexes = {0, 1}
            if homes[node_id].has_defect("no power for the second GPU"):
                indexes = measurement.probed_indexes = {0}
            measurement.add_round(dict.fromkeys(indexes, Speed(0.1, token_s, 0)))
        counts = {i: Counts(200, 1 + 10 * h.has_defect("late")) for i, h in homes.items()}
        refusals = {i: Counts(200, 1 + 50 * h.has_defect("refusals")) for i, h in homes.items()}
        coordinator.record_counts(counts, refusals, self._now)


@pytest.mark.parametrize("seed", range(6))
def test_good_profile_reaches_every_home_in_phases_and_within_the_bound(seed):
    metro = ModelMetro(seed, fault_rate=0.01 * (seed % 3))
    for _ in range(600):
        metro.run_steps(1)
        progress = metro.coordinator.progress
        passed_count = sum(result.state == "passed" for result in progress.results.values())
        if not metro.fault_rate:
            assert metro.count_homes(lambda h: h.is_draining or h.report.is_on_trial) <= 3
            assert metro.count_homes(lambda home: home.report.staged_id) <= 3 + 3 + 6
            assert passed_count <= math.ceil(ROLLOUT.phases[progress.phase_index] * HOME_COUNT)
        # Beyond the bound are only homes that were paused or offline in their switch.
        assert metro.count_homes(lambda h: h.is_draining and h.is_online) <= 2 * MAX_UNAVAILABLE
    assert (metro.state.stop_reason, progress.is_complete) == ("", True)
    assert metro.count_homes(lambda home: home.is_updated) == HOME_COUNT

    metro.plan = replace(PLAN, rollouts=(replace(ROLLOUT, is_withdrawn=True),))
    metro.fault_rate = 0
    metro.run_steps(300)
    assert metro.count_homes(lambda home: home.is_updated) == 0


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("defect", ["crash", "slow", "late", "refusals", "second GPU"])
def test_faulty_profile_stops_in_the_first_phase_and_reverts(seed, defect):
    metro = ModelMetro(seed, defect, fault_rate=0.01 * (seed % 2))
    metro.run_steps(150 + int(ROLLOUT.trial_s) * (defect == "second GPU"))
    assert metro.state.stop_reason
    assert metro.coordinator.progress.phase_index == 0
    assert 1 <= metro.count_homes(lambda home: home.was_updated) <= 3 + 2 * bool(metro.fault_rate)
    assert metro.count_homes(lambda home: home.is_updated) == 0


def test_homes_that_fall_silent_hold_the_phase_until_the_operator_resumes():
    metro = ModelMetro(1, "brick")
    for expected_count in (3, 6):
        metro.run_steps(100)
        assert metro.count_homes(lambda home: home.was_updated) == expected_count
        assert (metro.state.stop_reason, metro.coordinator.progress.phase_index) == ("", 0)
        metro.state = replace(metro.state, resume_count=metro.state.resume_count + 1)


def test_stalled_downloads_hold_no_phase_and_switch_later():
    metro = ModelMetro(1)
    metro.run_steps(1)
    chosen_ids = [i for i, each in metro.coordinator.directives.items() if each.installation_id]
    for node_id in chosen_ids[:2]:
        metro.homes[node_id].has_stalled_download = True
        metro.homes[node_id].report = HomeReport(plan_version=1, downloaded_percent=10)
    metro.run_steps(400)
    assert metro.coordinator.progress.is_complete
    assert metro.coordinator.progress.stage_counts == {"downloading": 2, "updated": HOME_COUNT - 2}
    for home in metro.homes.values():
        home.has_stalled_download = False
    metro.run_steps(30)
    assert metro.count_homes(lambda home: home.is_updated) == HOME_COUNT


def test_pause_lets_only_the_switching_homes_finish():
    metro = ModelMetro(1)
    while metro.count_homes(lambda home: home.is_updated) < 20:
        metro.run_steps(1)
    started_count = len(metro.coordinator.progress.results)
    metro.state = FleetState(paused_number=1)
    metro.run_steps(100)
    assert metro.count_homes(lambda home: home.is_updated) == started_count < HOME_COUNT


@pytest.mark.parametrize(
    ("updated", "earlier", "is_worse"),
    [
        ([Counts(500, 1)] * 4, [], False),
        ([Counts(500, 10)] * 4, [], True),
        ([Counts(500, 1)] * 3 + [Counts(500, 200)], [], False),  # One home's outage.
        ([Counts(500, 50)], [Counts(500, 45)], False),  # Its link was already gray.
        ([Counts(500, 50)], [Counts(500, 1)], True),
        ([], [], False),
    ],
)
def test_gate_blames_the_profile_only_for_misses_that_it_brought(updated, earlier, is_worse):
    assert bool(find_excess_misses(updated, earlier, [Counts(50_000, 100)])) == is_worse


def test_gpu_without_power_holds_no_permit_for_the_whole_trial():
    metro = ModelMetro(1, "no power for the second GPU")
    metro.run_steps(int(ROLLOUT.trial_s))
    assert (metro.state.stop_reason, metro.coordinator.progress.phase_index) == ("", 1)


@expect_failure("K1762: the budget never covers the GPU")
def test_phase_needs_a_probe_of_each_gpu():
    metro = ModelMetro(1, "no power for the second GPU")
    metro.run_steps(200)
    assert metro.coordinator.progress.phase_index == 0
