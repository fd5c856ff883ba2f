"""`hearthline node` as a homeowner runs it."""

import contextlib
import json
import os
import subprocess

import psutil
import pytest
import tomli_w

from hearthline.node.config import NodeConfig
from hearthline.node.state_files import WATCHDOG_PID_FILE, find_process
from tests.support.cluster import override_config
from tests.support.commands import HEARTHLINE, run_hearthline
from tests.support.waiting import wait_until

NODE_ID = "local-node-0"


@contextlib.contextmanager
def run_agent(config_path):
    """Run an agent until it has written its status. It is killed on exit."""
    with subprocess.Popen([*HEARTHLINE, "node", "--config", config_path]) as agent:
        try:
            status_path = config_path.parent / "data" / "status.json"
            status_path.unlink()
            wait_until(status_path.exists)
            yield agent
        finally:
            agent.kill()


def test_spawned_watchdog_is_kept_running_never_doubled_and_never_leaked(create_cluster):
    adjust_config = override_config(NodeConfig, watchdog="spawn")
    cluster = create_cluster(node_count=1, router_count=1, adjust_config=adjust_config)
    config_path = cluster.state_directory / NODE_ID / "node.toml"
    pid_path = config_path.parent / "data" / WATCHDOG_PID_FILE
    first = find_process(pid_path)
    first.kill()
    wait_until(lambda: find_process(pid_path) not in (None, first))
    cluster.kill_member("agent", NODE_ID)
    wait_until(lambda: find_process(pid_path) is None)

    with run_agent(config_path):
        survivor = wait_until(lambda: find_process(pid_path))
    with run_agent(config_path) as agent:
        assert find_process(pid_path) == survivor
        assert not psutil.Process(agent.pid).children()
        agent.terminate()
        assert agent.wait() == 0
        assert find_process(pid_path) is None

    with run_agent(config_path):
        wait_until(lambda: find_process(pid_path))
    cluster.kill_member("node", NODE_ID)
    wait_until(lambda: find_process(pid_path) is None)


def test_status_shows_lease_load_and_links_and_a_second_agent_is_refused(create_cluster):
    cluster = create_cluster(node_count=1, router_count=1)
    config_path = cluster.state_directory / NODE_ID / "node.toml"
    cluster.set_power(NODE_ID, 150)

    def get_capped_status():
        status = json.loads(
            run_hearthline("node", "--config", config_path, "status", "--json").stdout
        )
        return status if status["budget_watts"] == 150 else None

    assert wait_until(get_capped_status)["linked_routers"] == ["local/local-router-0"]
    text = run_hearthline("node", "status", "--config", config_path).stdout
    assert "150 W" in text
    assert "0 of 8 slots in use, 2 allowed" in text
    second_agent = run_hearthline("node", "--config", config_path)
    assert second_agent.returncode == 2
    assert "this home's agent is running" in second_agent.stderr


@pytest.mark.parametrize(
    ("arguments", "engine_keys", "message"),
    [
        ((), {}, "engines[0].pid_path is missing"),
        ((), {"pid_path": "engine.pid"}, "credentials_directory"),
        (("status",), {}, "no agent of this user is running"),
    ],
)
def test_unusable_configuration_names_its_cause(tmp_path, arguments, engine_keys, message):
    numbers = ["slots", "context_tokens", "idle_watts", "watts_per_slot"]
    numbers += ["prefill_tokens_per_s", "decode_tokens_per_s"]
    engine = {"url": "http://127.0.0.1:1", "model": "m", **dict.fromkeys(numbers, 1)}
    names = dict.fromkeys(["node_id", "metro", "credentials_directory", "state_directory"], "x")
    table = {"routers": ["127.0.0.1:1"], "panel_url": "http://127.0.0.1:1", **names}
    config_path = tmp_path / "node.toml"
    config_path.write_text(tomli_w.dumps(table | {"engines": [engine | engine_keys]}))
    result = run_hearthline("node", *arguments, "--config", config_path)
    assert result.returncode == 2
    assert message in result.stderr


def test_stale_pid_file_never_names_a_process_that_reused_the_id(tmp_path):
    pid_path = tmp_path / "engine.pid"
    pid_path.write_text(f"{os.getpid()}\n")
    assert find_process(pid_path) == psutil.Process()
    os.utime(pid_path, (0, psutil.Process().create_time() - 60))
    assert find_process(pid_path) is None
