import asyncio
import math
import subprocess
import sys
import time

import pytest

from hearthline.node.scheduling.trial_power import YIELD_TIMEOUT_S, TrialPower
from hearthline.node.status import GpuStatus, NodeStatus
from hearthline.node.updates.state import TrialRecord, UpdateState, locate_component, save_state
from hearthline.node.updates.trial import Trial
from hearthline.release.messages import Directive
from hearthline.release.plan import Artifact, Component, Installation, Profile
from tests.support.commands import HEARTHLINE
from tests.support.node import IDLE_WATTS, with_home

LOADING = "the health check of http://127.0.0.1:18600 fails: status 503"
EXITED = "the engine exited with status 1: failed to load model"
CONFIG = """
node_id = "home"
metro = "denver"
credentials_directory = "credentials"
state_directory = "state"
releases_directory = "releases"
routers = ["127.0.0.1:1"]
panel_url = "http://127.0.0.1:1"
[[engines]]
kind = "fake"
model = "m"
url = "http://127.0.0.1:1"
idle_watts = 0
active_watts = 1
"""


def create_status(second_gpu_failure):
    gpus = [
        GpuStatus("m", 1, 1, 0, 1, 1, 1, failure, bool(failure), completed_count=not failure)
        for failure in (None, second_gpu_failure)
    ]
    return NodeStatus("home", math.inf, 100, 0, "external", gpus, ["denver/r1"], {})


@pytest.mark.parametrize(("failure", "timeout_s"), [(LOADING, 1000), (EXITED, 30)])
def test_gpu_that_stops_working_fails_the_trial(failure, timeout_s):
    trial, status = Trial(TrialRecord(1000, ())), create_status(failure)
    trial.record_time(5000, status, Directive("", is_linked=False))
    trial.record_time(timeout_s, status, Directive("", is_linked=True))
    assert (trial.has_passed(status), trial.find_failure(status, {})) == (False, None)
    trial.record_time(1, status, Directive("", is_linked=True))
    assert f"GPU 1: {failure}" in trial.find_failure(status, {})


def test_gpu_that_had_failed_before_does_not_hold_the_trial():
    assert Trial(TrialRecord(1000, (1,))).has_passed(create_status(EXITED))


def test_first_installations_updater_replaces_one_that_has_crashed(tmp_path):
    agent = Component(Artifact(("0" * 64,), 1))
    package = locate_component(tmp_path / "releases", agent) / "hearthline"
    package.mkdir(parents=True)
    (package / "__init__.py").write_text("raise SystemExit('a broken build')")
    save_state(tmp_path / "releases", UpdateState(Installation("1", "p", Profile(agent))))
    (tmp_path / "node.toml").write_text(CONFIG)
    command = [*HEARTHLINE, "node", "updater", "--config", tmp_path / "node.toml"]
    # Without `enrolment_addresses`, a working updater exits at once too.
    for expected_error in ("a broken build", "needs `releases_directory` and", "a broken build"):
        assert expected_error in subprocess.run(command, capture_output=True, text=True).stderr


@pytest.mark.parametrize(("allowed_slots", "has_passed"), [(1, False), (0, True)])
def test_each_gpu_that_served_must_complete_a_request_if_it_has_power(allowed_slots, has_passed):
    trial, status = Trial(TrialRecord(10, (), serving_gpu_indexes=(0, 1))), create_status(None)
    status.gpus[1].completed_count, status.gpus[1].allowed_slots = 0, allowed_slots
    assert trial.has_passed(status) == has_passed
    trial.record_time(11, status, Directive("", is_linked=True))
    assert has_passed or "GPU 1: no completion" in trial.find_failure(status, {})


def test_updater_is_not_dumpable(tmp_path):
    """Its user's other processes could otherwise write releases through /proc/PID/root."""
    (tmp_path / "node.toml").write_text(CONFIG)
    code = (
        "import atexit, ctypes; atexit.register(lambda: print(ctypes.CDLL(None).prctl(3)))\n"
        "from hearthline.cli import main; main()"
    )
    command = [sys.executable, "-c", code, "node", "updater", "--config", tmp_path / "node.toml"]
    assert subprocess.run(command, capture_output=True, text=True).stdout == "0\n"


@pytest.mark.parametrize(
    ("gpu_count_with_power", "has_request"), [(1, True), (1, False), (2, True)]
)
@with_home(gpu_count=2, engine_keys={"watts_per_slot": 0, "active_watts": 300})
async def test_busy_gpu_gives_its_power_to_one_that_the_trial_has_not_tested(
    home, gpu_count_with_power, has_request
):
    ledger = home.agent.ledger

    def list_usable_indexes():
        return [i for i, n in enumerate(ledger.get_allowed_slots(home.runtime.get_time())) if n]

    home.panel.budget_watts = 2 * IDLE_WATTS + 300 * gpu_count_with_power
    ledger.trial = TrialPower(ledger.gpus, (0, 1))
    await asyncio.sleep(5)
    for request_id in "ab":
        home.router.start_attempt(request_id)
        home.engine.calls[-1].emit_text()
    home.engine.calls[0].finish()
    assert list_usable_indexes() == ([0, 1] if gpu_count_with_power == 2 else [])
    home.engine.calls[1].finish()
    assert 1 in list_usable_indexes()
    if has_request:
        home.router.start_attempt("c", gpu_index=1)
        home.engines[1].calls[0].finish()
    else:
        await asyncio.sleep(YIELD_TIMEOUT_S)
    assert list_usable_indexes() == [0, 1]


@pytest.mark.parametrize("is_loaded", [True, False])
@with_home(gpu_count=2, engine_keys={"watts_per_slot": 0, "active_watts": 300})
async def test_busy_gpu_yields_for_as_long_as_its_streams_last(home, is_loaded):
    """K1762. A managed engine needs the power for its load too (K2563)."""
    ledger = home.agent.ledger
    home.panel.budget_watts = 2 * IDLE_WATTS + 300
    ledger.trial = TrialPower(ledger.gpus, (0, 1))
    await asyncio.sleep(5)
    for request_id in "ab":
        home.router.start_attempt(request_id)
        home.engine.calls[-1].emit_text()
    ledger.gpus[1].is_healthy = is_loaded
    home.engine.calls[0].finish()
    for _ in range(2 * int(YIELD_TIMEOUT_S)):
        await asyncio.sleep(1)
        home.engine.calls[1].emit_text()
        assert ledger.get_allowed_slots(home.runtime.get_time()) == [0, 0]
    home.engine.calls[1].finish()
    assert [bool(n) for n in ledger.get_allowed_slots(home.runtime.get_time())] == [
        False,
        is_loaded,
    ]


def test_trial_neither_passes_nor_fails_while_a_gpu_yields_its_power():
    trial, status = Trial(TrialRecord(10, (), serving_gpu_indexes=(0, 1))), create_status(None)
    first, second = status.gpus
    first.used_slots, first.allowed_slots = 1, 0
    second.completed_count, second.allowed_slots = 0, 0
    trial.record_time(11, status, Directive("", is_linked=True))
    assert (trial.has_passed(status), trial.find_failure(status, {})) == (False, None)
    first.used_slots = 0
    assert not trial.has_passed(status)
    second.allowed_slots = 1
    assert not trial.has_passed(status)
    second.completed_count = 1
    assert trial.has_passed(status)


@pytest.mark.parametrize(("age_s", "has_passed"), [(1, False), (3600, True)])
def test_trial_passes_after_the_clock_has_stepped_back(age_s, has_passed):
    status = create_status(None)
    status.updated_at = time.time() - age_s
    assert Trial(TrialRecord(10, ())).has_passed(status) == has_passed
