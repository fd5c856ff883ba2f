"""The driver's and the updaters' decisions together, under seeded commands and faults."""

import random
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from hearthline.node.config import EngineConfig
from hearthline.node.updates.state import TrialRecord, UpdateState, have_same_effect
from hearthline.node.updates.targets import Targets
from hearthline.release.messages import Failure, HomeReport
from hearthline.release.plan import (
    Artifact,
    Component,
    HomeTraits,
    Plan,
    Profile,
    Rollout,
    parse_newest_number,
)
from hearthline.router.rollouts.phases import Coordinator, HomeView
from hearthline.router.rollouts.records import FleetState, Progress, Speed
from tests.support.node import build_node_config

MODELS = ("first", "second")


def build_engine(model):
    return EngineConfig(
        kind="fake", model=model, model_path=Path("v0"), idle_watts=1, active_watts=1
    )


class Home:
    """The steps of `Updater`, without its files, processes and calls."""

    def __init__(self, node_id, model):
        self.config = build_node_config(node_id=node_id, engines=(build_engine(model),))
        self.traits = HomeTraits(node_id, self.config.metro, "")
        self.state, self.staged_id, self.is_online = UpdateState(), None, True
        self.fails_reverts, self.slow_numbers = False, set()
        self.set_plan(Plan())

    def set_plan(self, plan):
        self.plan, self.targets = plan, Targets(plan, self.config)

    def add_gpu(self, model):
        self.config = replace(self.config, engines=(*self.config.engines, build_engine(model)))
        self.set_plan(self.plan)

    def build_report(self):
        state, targets = self.state, self.targets
        return HomeReport(
            self.plan.version,
            installation_id=targets.get_running_id(state),
            is_on_trial=bool(state.trial),
            staged_id=self.staged_id,
            failure=targets.get_failure(state),
            is_unaffected=targets.is_unaffected,
        )

    def take_step(self, directive):
        state, target = self.state, self.targets.select_target(self.state, directive)
        is_staged, self.staged_id = target and self.staged_id == target.id, target and target.id
        is_revert = not {*state.previous.rollout_numbers} <= {*state.running.rollout_numbers}
        if state.trial and self.fails_reverts and is_revert:
            running = state.previous if self.targets.may_undo_switch(state) else state.running
            failure = Failure(state.running.id, "the GPU is busy")
            self.state = replace(state, running=running, trial=None, failure=failure)
        elif state.trial:
            self.state = replace(state, trial=None, failure=None)
        elif is_staged and directive.may_switch:
            is_same = have_same_effect(target.profile, state.running.profile, self.config)
            trial = None if is_same else TrialRecord(10, ())
            self.state = replace(state, running=target, previous=state.running, trial=trial)
            self.staged_id = None
        elif directive and directive.is_final and state.running.id == self.targets.new.id:
            self.state = replace(state, final_id=state.running.id)


class Metro:
    def __init__(self, seed, models):
        self.rng, self.plan, self.state, self._now = random.Random(seed), Plan(), FleetState(), 0
        self.homes = {f"home-{i}": Home(f"home-{i}", model) for i, model in enumerate(models)}
        self.coordinator = Coordinator(Progress())

    @property
    def progress(self):
        return self.coordinator.progress

    @property
    def is_stopped(self):
        return 0 < self.state.stopped_number == len(self.plan.rollouts)

    def start_rollout(self, model=None, pattern="*", phases=(0.2, 1.0)):
        """Without `model`, the profile changes a setting of every home."""
        if self.is_stopped:
            self.withdraw_rollout(len(self.plan.rollouts))
        number = len(self.plan.rollouts) + 1
        profile = Profile(settings={"stall_timeout_s": 10 + number})
        if model:
            profile = Profile(models={model: Component(Artifact((f"{number:064}",), 1))})
        rollout = Rollout(f"p{number}", {"home": (pattern,)}, phases, 0.2, 2, 10, 1.3)
        profiles = self.plan.profiles | {rollout.profile: profile}
        self._replace_plan(profiles=profiles, rollouts=(*self.plan.rollouts, rollout))

    def withdraw_rollout(self, number):
        rollouts = list(self.plan.rollouts)
        rollouts[number - 1] = replace(rollouts[number - 1], is_withdrawn=True)
        self._replace_plan(rollouts=tuple(rollouts))

    def stop_rollout(self, reason="another metro"):
        if not (self.progress.is_final and self.progress.number == len(self.plan.rollouts)):
            number = len(self.plan.rollouts)
            self.state = replace(self.state, stopped_number=number, stop_reason=reason)

    def replace_driver(self):
        stored = msgspec.json.encode(self.progress)
        self.coordinator = Coordinator(msgspec.json.decode(stored, type=Progress))

    def run_steps(self, count):
        for _ in range(count):
            self._now += 1
            self._run_driver()
            for node_id, home in self.homes.items():
                if home.is_online and self.rng.random() < 0.7:
                    if home.plan is not self.plan:
                        home.set_plan(self.plan)
                    previous = home.state.running
                    home.take_step(self.coordinator.directives.get(node_id))
                    if home.state.running != previous:
                        self._check_switch(home, previous)

    def _check_switch(self, home, previous):
        number, running = len(self.plan.rollouts), home.state.running
        assert running in (home.targets.old, home.targets.new)
        was_in, is_in = (number in each.rollout_numbers for each in (previous, running))
        if self.is_stopped:
            assert was_in or not is_in, "it has entered a stopped rollout"
        elif was_in and not is_in and not self.plan.rollouts[-1].is_withdrawn:
            result = self.progress.results.get(home.traits.home)
            assert result and result.state in ("failed", "skipped"), "it has left a sound rollout"

    def _replace_plan(self, **changes):
        self.plan = replace(self.plan, version=self.plan.version + 1, **changes)

    def _run_driver(self):
        views = {}
        for node_id, home in self.homes.items():
            if home.is_online:
                report = home.build_report()
                report = replace(
                    report, is_unaffected=report.is_unaffected and home.plan is self.plan
                )
                is_included = self.plan.includes_installation(home.traits, report.installation_id)
                choice = self.plan.resolve_choice(home.traits)
                views[node_id] = HomeView(report, choice, runs_withdrawn_rollout=not is_included)
        self.coordinator.update(self.plan, self.state, views, self._now)
        if self.coordinator.stop_reason:
            self.stop_rollout(self.coordinator.stop_reason)
        for node_id, measurement in self.coordinator.measurements.items():
            home = self.homes[node_id]
            is_slow = home.slow_numbers.intersection(home.state.running.rollout_numbers)
            measurement.add_round({0: Speed(0.1, 0.05 if is_slow else 0.01, 0)})
        self.coordinator.record_counts({}, {}, self._now)

    def run_random_command(self):
        rng, number = self.rng, len(self.plan.rollouts)
        home = rng.choice(list(self.homes.values()))
        match rng.randrange(10):
            case 0 | 1:
                self.start_rollout(rng.choice([None, *MODELS]), rng.choice(["*", "*", "*[0-3]"]))
            case 2:
                self.withdraw_rollout(rng.randint(1, number))
            case 3:
                self.stop_rollout()
            case 4:
                self.state = replace(self.state, paused_number=rng.choice([0, number]))
            case 5:
                self.replace_driver()
            case 6:
                home.is_online = not home.is_online
            case 7:
                home.fails_reverts = True
            case 8:
                home.add_gpu(rng.choice(MODELS))
            case 9:
                self.progress.is_final = self.progress.is_complete and not self.is_stopped


@pytest.mark.parametrize("seed", [*range(30), 322, 599, 1497, 2346, 3866])
def test_every_home_reaches_the_installation_that_the_plan_names(seed):
    metro = Metro(seed, MODELS * 4)
    metro.start_rollout()
    for _ in range(20):
        metro.run_steps(metro.rng.choice([1, 3, 10, 60]))
        metro.run_random_command()
    for home in metro.homes.values():
        home.is_online, home.fails_reverts = True, False
    metro.state = replace(metro.state, paused_number=0, resume_count=1)
    metro.run_steps(200)
    for node_id, home in metro.homes.items():
        result = metro.progress.results.get(node_id)
        is_final = parse_newest_number(home.state.final_id or "") == len(metro.plan.rollouts)
        is_old = metro.is_stopped or (result and result.reason and not is_final)
        expected = home.targets.old if is_old else home.targets.new
        if node_id not in metro.progress.earlier_failures:
            assert (home.state.running, home.state.trial) == (expected, None), node_id
    assert metro.progress.stage_counts.keys() <= {"updated", "failed"}


def test_first_phase_has_a_home_that_the_profile_changes():
    metro = Metro(0, ["first"] * 18 + ["second"] * 2)
    metro.start_rollout("second", phases=(0.01, 1.0))
    while metro.progress.phase_index == 0:
        metro.run_steps(1)
    assert sum(bool(home.state.running.profile.models) for home in metro.homes.values()) == 1
    assert (metro.progress.selected_count, metro.progress.unaffected_count) == (2, 18)


def test_next_rollout_does_not_give_a_home_the_profile_that_it_has_failed():
    metro = Metro(0, ["first"] * 3)
    late_home = metro.homes["home-2"]
    late_home.is_online, late_home.slow_numbers = False, {1}
    metro.start_rollout("first")
    metro.run_steps(60)
    late_home.is_online = True
    metro.run_steps(60)
    metro.start_rollout(pattern="home-0")
    metro.run_steps(60)
    assert metro.progress.is_complete and late_home.state.running.id == ""
    assert "it has failed rollout 1: GPU 0 is slow" in metro.progress.notes["home-2"]

    late_home.slow_numbers = set()
    metro.start_rollout(pattern="home-2")
    metro.plan.profiles["p3"] = metro.plan.profiles["p1"]  # The same profile again.
    metro.run_steps(60)
    assert metro.progress.is_complete and metro.progress.stage_counts == {"updated": 1}
    assert late_home.state.running.rollout_numbers == (1, 3)


def test_stop_outlasts_the_loss_of_its_record_and_status_shows_an_offline_home():
    metro = Metro(0, ["first"] * 3)
    metro.start_rollout()
    metro.run_steps(60)
    metro.homes["home-2"].is_online = False
    metro.stop_rollout()
    metro.run_steps(1)
    metro.state = FleetState()
    metro.run_steps(60)
    assert metro.state.stop_reason == "another metro"
    assert [bool(home.state.running.id) for home in metro.homes.values()] == [False, False, True]
    assert metro.progress.notes == {"home-2": "it is offline, and has not reverted"}
