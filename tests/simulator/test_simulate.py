import json
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner

from hearthline.cli import main
from hearthline.testbed.scenario import Event, Links, Metro, Workload, load_scenario
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario

SMALL_SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "small.toml"


def load_short_scenario(**fields):
    fields = {"duration_s": 20, "warmup_s": 2, "events": ()} | fields
    return msgspec.structs.replace(load_scenario(SMALL_SCENARIO_PATH), **fields)


def test_command_writes_the_report_of_a_scenario(tmp_path):
    path = tmp_path / "report.json"
    arguments = ["--seed", "3", "--load-factor", "0.5", "--report", str(path)]
    result = CliRunner().invoke(main, ["simulate", str(SMALL_SCENARIO_PATH), *arguments])
    assert result.exit_code == 0, result.output
    report = json.loads(path.read_text())
    assert (report["seed"], report["links"], report["violations"]) == (3, "simulated", [])
    assert report["completed"] == report["offered"] - report["busy"] > 100


def test_missing_scenario_is_named_in_the_error():
    result = CliRunner().invoke(main, ["simulate", "absent.toml"])
    assert (result.exit_code, "absent.toml" in result.output) == (2, True)


def create_every_event():
    yield Event(3, "reclaim", share=0.5, over_s=2, for_s=6, budget_fraction=0.4)
    for index, action in enumerate(("kill", "pause", "partition", "degrade_link")):
        for role in ("node", "agent", "router", "journal", "journal_leader"):
            metro = "west" if role == "journal" else "east"
            yield Event(3 + 4 * index, action, metro, role, for_s=3)


@pytest.mark.parametrize("policy", ["hearthline", "sparrow"])
def test_every_policy_runs_every_event_in_several_metros(policy):
    scenario = load_short_scenario(
        metros=(Metro("east", 8, 0.25, 2, 5), Metro("west", 8, 0.25, 2, 3)),
        events=tuple(create_every_event()),
    )
    report = simulate_scenario(scenario, SimulationSettings(policy))
    assert report["completed"] > 0.7 * report["offered"]
    if policy == "hearthline":
        assert report["violations"] == []


def test_token_interval_does_not_change_when_streams_start_and_end(monkeypatch):
    # Pacing estimates the tokens of an undelivered batch, so it does depend on the interval.
    monkeypatch.setattr("hearthline.protocol.parameters.INITIAL_PACING_CREDIT_S", 1000.0)
    scenario = load_short_scenario(metros=(Metro("m", 1),), workload=Workload(1), links=Links())
    fine, coarse = (
        simulate_scenario(scenario, SimulationSettings("hearthline", token_interval_s))
        for token_interval_s in (0.02, 1.0)
    )
    for key in ("served_ttft_p50_ms", "served_ttft_p99_ms", "tpot_p99_ms"):
        assert coarse[key] == pytest.approx(fine[key], rel=0.001)
