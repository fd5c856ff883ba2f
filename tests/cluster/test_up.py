import json
import os
import re
import shutil
import signal
import socket
import stat
import subprocess

import openai
import psutil
import pytest

from hearthline.node.config import load_node_config
from hearthline.node.pauses import set_paused
from tests.support.cluster import fetch_json, start_cluster
from tests.support.commands import UpProcess, run_hearthline, run_up
from tests.support.operations import administer_cluster
from tests.support.sdk import build_chat_request
from tests.support.waiting import wait_until

MESSAGES = [{"role": "user", "content": "Hello"}]


@pytest.fixture(scope="module")
def state_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("up") / "state with spaces"


@pytest.fixture(scope="module")
def up(state_directory):
    with run_up(state_directory) as up:
        yield up


def create_client(up: UpProcess, router_index: int = 0) -> openai.OpenAI:
    url = up.description.routers[router_index].url
    return openai.OpenAI(base_url=f"{url}/v1", api_key=up.description.api_keys[0], max_retries=0)


def set_power(state_directory, node_id, watts):
    return run_hearthline(
        "power", "set", "--state-dir", state_directory, "--node", node_id, "--watts", watts
    )


def test_description_is_private_and_names_a_process_for_each_member(up, state_directory):
    path = state_directory / "cluster.json"
    description = json.loads(path.read_text())
    engines = [engine for node in description["nodes"] for engine in node["engines"]]
    pids = {member["pid"] for member in [*description["routers"], *description["nodes"], *engines]}
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert len(set(description["api_keys"])) == 2
    assert len(pids) == 6
    assert pids <= {process.pid for process in up.list_descendants()}


def test_every_listener_is_on_loopback(up):
    hosts = {
        connection.laddr.ip
        for process in up.list_descendants()
        for connection in process.net_connections()
        if connection.status == psutil.CONN_LISTEN
    }
    assert hosts == {"127.0.0.1"}


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_printed_request_streams_an_answer(up):
    command = re.search(r"^curl .*?\n\n", up.wait_for_output("Ctrl-C"), re.DOTALL | re.MULTILINE)
    response = subprocess.run(command[0], shell=True, capture_output=True, text=True, check=True)
    assert response.stdout.endswith("data: [DONE]\n\n")


def test_power_set_changes_one_panel(up, state_directory):
    node, other_node = up.description.nodes
    assert set_power(state_directory, node.id, 120.5).returncode == 0
    assert fetch_json(node.panel_url) == {"budget_watts": 120.5}
    assert fetch_json(other_node.panel_url) == {"budget_watts": other_node.full_draw_watts}


@pytest.mark.parametrize(
    ("node_id", "watts", "expected_text"),
    [
        ("absent", 0, "no node 'absent'"),
        ("local-node-0", -1, "watts"),
        ("local-node-0", "nan", "watts"),
    ],
)
def test_power_set_rejects_bad_input(up, state_directory, node_id, watts, expected_text):
    result = set_power(state_directory, node_id, watts)
    assert result.returncode == 2
    assert expected_text in result.stderr


def test_power_set_without_a_cluster_is_an_error(tmp_path):
    assert "no cluster is running" in set_power(tmp_path, "local-node-0", 0).stderr


def test_directory_in_use_is_an_error_that_leaves_the_cluster_intact(up, state_directory):
    result = run_hearthline("up", "--state-dir", state_directory, "--port", 0)
    assert result.returncode == 2
    assert "in use by a running cluster" in result.stderr
    assert (state_directory / "cluster.json").exists()


def test_busy_port_is_an_error(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        result = run_hearthline("up", "--state-dir", tmp_path, "--port", port)
    assert result.returncode == 2
    assert f"port {port} of 127.0.0.1 is already in use" in result.stderr


def test_dead_process_is_reported_and_not_restarted(tmp_path):
    with run_up(tmp_path / "state") as up:
        router_pids = {each.pid for each in up.description.routers}

        def count_processes():
            """Omit the routers' own children, which count tokens."""
            return sum(each.ppid() not in router_pids for each in up.list_descendants())

        router, process_count = up.description.routers[0], count_processes()
        os.kill(router.pid, signal.SIGKILL)
        up.wait_for_output(f"{router.id} (PID {router.pid}) was killed by signal 9")
        with create_client(up, router_index=1) as client:
            completion = client.chat.completions.create(
                model=up.description.model, messages=MESSAGES
            )
        assert completion.choices[0].finish_reason == "stop"
        assert count_processes() == process_count - 1


@pytest.mark.parametrize(
    ("journal", "stop_signal"), [("sqlite", signal.SIGINT), ("etcd", signal.SIGKILL)]
)
def test_stop_ends_paused_processes_and_restart_keeps_keys_and_outcomes(
    tmp_path, journal, stop_signal
):
    with run_up(tmp_path / "state", "--journal", journal) as up, create_client(up) as client:
        completion = client.chat.completions.create(model=up.description.model, messages=MESSAGES)
        api_keys, descendants = up.description.api_keys, up.list_descendants()
        for member in [*up.description.journal, *up.description.nodes]:
            os.kill(member.pid, signal.SIGSTOP)
        up.process.send_signal(stop_signal)
        assert up.process.wait() == (0 if stop_signal == signal.SIGINT else -stop_signal)
        wait_until(lambda: all(map(has_ended, descendants)))
    assert not (tmp_path / "state" / "cluster.json").exists()

    other_journal = {"sqlite": "etcd", "etcd": "sqlite"}[journal]
    result = run_hearthline(
        "up", "--state-dir", tmp_path / "state", "--journal", other_journal, "--port", 0
    )
    assert f"holds the outcomes of local in {journal}" in result.stderr

    with run_up(tmp_path / "state", "--journal", journal) as up, create_client(up, 1) as client:
        assert up.description.api_keys == api_keys
        assert client.chat.completions.retrieve(completion.id).choices == completion.choices


def has_ended(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_restart_does_not_wait_for_a_revoked_home(tmp_path):
    for is_first_run in (True, False):
        with start_cluster(tmp_path, node_count=2, router_count=1) as cluster:
            if is_first_run:
                administer_cluster(cluster, "home", "revoke", "local-node-0")
            with cluster.create_client() as client:
                assert client.chat.completions.create(**build_chat_request()).choices


def test_cluster_with_a_paused_home_is_ready(tmp_path):
    with start_cluster(tmp_path, node_count=2, router_count=1) as cluster:
        set_paused(load_node_config(cluster.state_directory / "local-node-0/node.toml", {}), True)
        status_url = f"{cluster.description.routers[0].admin_url}/status"
        wait_until(lambda: fetch_json(status_url)["local_node_count"] == 1)
        cluster.wait_until_ready()
        assert fetch_json(status_url)["local_node_count"] == 1
