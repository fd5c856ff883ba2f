"""`hearthline node` as a homeowner runs it."""

import asyncio
import contextlib
import http.server
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
from asyncio import sleep
from unittest.mock import Mock

import psutil
import pytest
import tomli_w
from msgspec.structs import replace

from hearthline.node import status
from hearthline.node.config import NodeConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.state_files import WATCHDOG_PID_FILE, find_process
from hearthline.node.tracked_engine import TrackedEngine
from hearthline.node.watchdog.launcher import WatchdogLauncher
from hearthline.node.watchdog.processes import ExternalEngine
from hearthline.runtime import Runtime, read_lease_clock
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from tests.support.cluster import override_config
from tests.support.commands import HEARTHLINE, run_hearthline
from tests.support.managed_home import ManagedHome
from tests.support.node import ScriptedEngine, build_engine_config, build_node_config, with_home
from tests.support.waiting import wait_for_result, wait_until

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
    engine = build_engine_config(pid_path=pid_path)
    config = build_node_config(state_directory=tmp_path, engines=(engine,))
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        pid_path.write_text(f"{unrelated.pid}\n")
        assert find_process(pid_path) is None
        assert ExternalEngine(config, engine, Runtime()).find_process_id() is None


def test_process_without_a_port_is_not_the_engine_that_has_become_ready(tmp_path):
    """Such as a container runtime's client, whose suspension would not stop the engine."""
    engine = build_engine_config(pid_path=tmp_path / "engine.pid")
    config = build_node_config(state_directory=tmp_path, engines=(engine,))
    watched = ExternalEngine(config, engine, Runtime(read_lease_clock))
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as client:
        engine.pid_path.write_text(f"{client.pid}\n")
        assert watched.find_process_id() == client.pid
        watched.record.ready_at = read_lease_clock()
        assert watched.find_process_id() is None
        assert b"listens on no port" in watched.record.process_error


def test_engine_is_identified_by_its_port_and_not_by_a_file_time(tmp_path):
    pid_path = tmp_path / "engine.pid"
    pid_path.write_text(f"{os.getpid()}\n")
    os.utime(pid_path, (0, 0))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        own, other = (
            build_engine_config(url=url, pid_path=pid_path),
            build_engine_config(pid_path=pid_path),
        )
        config = build_node_config(state_directory=tmp_path, engines=(own, other))
        assert ExternalEngine(config, own, Runtime()).find_process_id() == os.getpid()
        assert ExternalEngine(config, other, Runtime()).find_process_id() is None


def test_server_on_another_port_is_not_the_engine(tmp_path):
    engine = build_engine_config(pid_path=tmp_path / "engine.pid")
    engine.pid_path.write_text(f"{os.getpid()}\n")
    config = build_node_config(state_directory=tmp_path, engines=(engine,))
    with socket.create_server(("127.0.0.1", 0)):
        assert ExternalEngine(config, engine, Runtime()).find_process_id() is None


def test_new_process_with_the_old_id_is_not_taken_for_the_old_one(tmp_path):
    engine = build_engine_config(pid_path=tmp_path / "engine.pid")
    config = build_node_config(state_directory=tmp_path, engines=(engine,))
    watched = ExternalEngine(config, engine, Runtime())
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        engine.pid_path.write_text(f"{process.pid}\n")
        watched.record.process_id, watched.record.process_start_ticks = process.pid, 1
        assert watched.find_process_id() == process.pid != watched.record.process_id


def test_idle_engine_that_the_stop_timer_suspended_needs_a_lease_for_one_slot(tmp_path):
    engine = build_engine_config(pid_path=tmp_path / "engine.pid")
    config = build_node_config(state_directory=tmp_path, engines=(engine,))
    watched = ExternalEngine(config, engine, Runtime(lambda: 1.0))
    with psutil.Popen(["cat"], stdin=subprocess.PIPE) as process:
        engine.pid_path.write_text(f"{process.pid}\n")
        watched.record.process_id = watched.find_process_id()
        process.suspend()
        wait_until(watched.is_stopped)
        watched.find_process_id()
        process.kill()
    assert watched.record.suspended_count == 1


def test_stop_timer_arms_on_the_shorter_record_of_a_0_7_0_watchdog(tmp_path):
    path = tmp_path / "engine.state"
    old_size_bytes = EngineRecord.agent_checked_at.offset
    path.write_bytes(bytes(old_size_bytes))
    command = [sys.executable, "-m", "hearthline.node.watchdog.stop_timer", path, "0"]
    with subprocess.Popen([*command, str(os.geteuid())], stdin=subprocess.DEVNULL) as timer:
        assert timer.wait() == 0
    assert EngineRecord.from_buffer_copy(path.read_bytes()).armed_process_id == timer.pid


async def test_watchdog_starts_after_a_failed_write_of_its_configuration(tmp_path):
    directory, runtime = tmp_path / "missing", Runtime()
    launcher = WatchdogLauncher(build_node_config(state_directory=directory), runtime)
    task = runtime.spawn_task(launcher.supervise())
    await asyncio.sleep(0)
    directory.mkdir()
    await wait_for_result(lambda: task.done() or launcher._child, 0.01)
    assert not task.done()
    await runtime.cancel_tasks()
    await launcher.stop()


async def test_watchdog_imports_nothing_from_the_working_directory(tmp_path, monkeypatch):
    marker_path = tmp_path / "marker"
    (tmp_path / "click.py").write_text(f"open({str(marker_path)!r}, 'w').close()\n")
    monkeypatch.chdir(tmp_path)
    # The engine has no `pid_path`, so the watchdog exits after its imports.
    launcher = WatchdogLauncher(build_node_config(state_directory=tmp_path), Runtime())
    task = asyncio.create_task(launcher.supervise())
    while not (child := launcher._child):
        await asyncio.sleep(0.01)
    task.cancel()
    child.wait()
    assert not marker_path.exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_engine_of_another_user_is_found_if_it_started_before_the_watchdog(tmp_path):
    """The watchdog's unit has `CAP_KILL`, which does not show another user's descriptors."""
    script = """if True:
        import os, pathlib, socket, subprocess, sys
        from hearthline.node.watchdog.processes import ExternalEngine
        from hearthline.runtime import Runtime
        from tests.support.node import build_engine_config, build_node_config
        engine_user_id = 1_000_000 + os.getpid()  # No other process has this user.
        os.seteuid(engine_user_id)
        listener = socket.create_server(("127.0.0.1", 0))
        os.seteuid(0)
        url, directory = f"http://127.0.0.1:{listener.getsockname()[1]}", pathlib.Path(sys.argv[1])
        engine = build_engine_config(url=url, pid_path=directory / "engine.pid")
        config = build_node_config(state_directory=directory, engines=(engine,))
        for user_id in (engine_user_id, 65533):
            with subprocess.Popen(["/bin/cat"], stdin=subprocess.PIPE, user=user_id) as process:
                engine.pid_path.write_text(str(process.pid))
                print(ExternalEngine(config, engine, Runtime()).find_process_id() == process.pid)
        options = {"stdin": subprocess.PIPE, "user": engine_user_id}
        with subprocess.Popen(["/bin/cat"], **options), subprocess.Popen(
            ["/bin/cat"], **options
        ) as process:
            engine.pid_path.write_text(str(process.pid))
            print(ExternalEngine(config, engine, Runtime()).find_process_id() == process.pid)
    """
    capabilities = "--bounding-set=-all,+setuid,+setgid,+kill"
    command = ["setpriv", capabilities, sys.executable, "-c", script, tmp_path]
    assert subprocess.check_output(command, text=True).split() == ["True", "False", "False"]


class SlowPanelHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        time.sleep(0.7)
        body = json.dumps({"budget_watts": self.server.budget_watts}).encode()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))


def test_watchdog_follows_an_edited_file_and_shares_a_panel_with_one_connection(create_cluster):
    def adjust_config(member_id, config):
        if isinstance(config, FakeEngineConfig):
            return replace(config, ignore_cancels=True)
        return config

    cluster = create_cluster(node_count=2, router_count=1, adjust_config=adjust_config)
    home, donor = (ManagedHome(cluster, node.id) for node in cluster.description.nodes)
    for process_id in (donor.node.pid, donor.node.watchdog_pid):
        os.kill(process_id, signal.SIGTERM)
    cluster.kill_member("agent", NODE_ID)
    with http.server.HTTPServer(("127.0.0.1", 0), SlowPanelHandler) as panel:
        panel.budget_watts = 1000
        threading.Thread(target=panel.handle_request, daemon=True).start()
        table = tomllib.loads(home.config_path.read_text())
        table["engines"] = tomllib.loads(donor.config_path.read_text())["engines"]
        table["panel_url"] = f"http://localhost:{panel.server_port}"
        home.config_path.write_text(tomli_w.dumps(table))
        with run_agent(home.config_path):
            stream = home.create_chat("Hi", stream=True, extra_body={"fake_output_tokens": 9000})
            assert next(stream).choices
            panel.budget_watts = 0
            time.sleep(3)
            assert psutil.Process(donor.node.engines[0].pid).status() == psutil.STATUS_STOPPED


@pytest.mark.parametrize(
    ("field", "cause"), [("config_digest", "another panel"), ("timer_process_id", "stop timer")]
)
async def test_gpu_is_withheld_unless_the_watchdog_can_enforce_the_agents_lease(field, cause):
    record = EngineRecord(checked_at=time.monotonic(), **{field: 1})
    runtime, verdicts = Runtime(), []
    engine = TrackedEngine(ScriptedEngine(), record, None, runtime, needs_watchdog=True)
    runtime.spawn_task(engine.watch_health(verdicts.append))
    await wait_for_result(lambda: verdicts and cause in engine.get_unavailable_reason(), 0.01)
    assert not any(verdicts)
    setattr(record, field, 0)
    await wait_for_result(lambda: verdicts[-1], 0.01)
    await runtime.cancel_tasks()


@with_home()
async def test_status_is_published_once_its_file_can_be_created(home, tmp_path, monkeypatch):
    monkeypatch.setattr(status, "_build_status", Mock(return_value={}))
    path, agent = tmp_path / "status.json", Mock(config=Mock(state_directory=tmp_path))
    path.mkdir()
    home.runtime.spawn_task(status.publish_status(agent, [], home.runtime))
    await sleep(5)
    path.rmdir()
    await sleep(5)
    assert path.read_bytes() == b"{}"
