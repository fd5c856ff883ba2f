"""Each faulty release stops in the first phase, and its home reverts."""

import pytest

from tests.support.rollouts import build_agent_wheel, corrupt_chunks, start_updated_fleet


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with start_updated_fleet(tmp_path_factory.mktemp("fleet"), 2, is_managed=False) as fleet:
        yield fleet


def check_stop(fleet, agents, expected_cause, expected_restart_count):
    status = fleet.wait_for_end()
    assert status["state"] == "stopped", status
    assert expected_cause in status["stop_reason"]
    assert status["metros"]["local"]["phase"] == 1
    assert sum(not agent.is_running() for agent in agents) == expected_restart_count
    for node_id in fleet.node_ids:
        fleet.wait_until_serving(node_id, "")
    assert expected_cause in fleet.run_command("rollout", "status", exit_code=1)


@pytest.mark.parametrize(
    ("fault", "trial_s", "expected_cause"),
    [
        ("crashing", 60, "the agent exited 3 times"),
        ("unable-to-dial", 5, "the agent had no link for 5 s"),
        ("slow", 60, "is slow: first token"),
    ],
)
def test_faulty_agent_reverts(fleet, tmp_path, fault, trial_s, expected_cause):
    agents = [fleet.find_process(node_id, "agent") for node_id in fleet.node_ids]
    fleet.start_rollout("--agent", build_agent_wheel(tmp_path, "99.0", fault), trial_s=trial_s)
    check_stop(fleet, agents, expected_cause, 1)


def test_corrupt_download_restarts_no_agent(fleet, tmp_path):
    agents = [fleet.find_process(node_id, "agent") for node_id in fleet.node_ids]
    wheels = build_agent_wheel(tmp_path, "99.1")
    profile = fleet.run_command("release", "publish", "--agent", wheels).strip()
    corrupt_chunks(fleet.cluster.state_directory)
    fleet.run_command("rollout", "start", profile)
    check_stop(fleet, agents, "is corrupt", 0)
