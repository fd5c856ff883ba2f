"""The rule of `hearthline.node.watchdog.exits`, as a table, on real processes and a mock Ollama."""

import contextlib
import os
import pwd
import signal
import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import psutil
import pytest
import tomli_w

from hearthline.config import ConfigError
from hearthline.node.config import load_node_config
from hearthline.node.engine_record import Phase
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    GUARD_PID_FILE,
    WATCHDOG_PID_FILE,
    find_process,
    map_engine_record,
)
from hearthline.node.status import read_status
from hearthline.node.time_budget import NOTICE_S
from hearthline.node.watchdog import exits
from hearthline.router.config import ModelConfig, RouterConfig
from hearthline.runtime import read_lease_clock
from tests.support.cluster import override_config, start_cluster
from tests.support.expected_failures import expect_failure
from tests.support.sdk import cancel_chat
from tests.support.waiting import wait_until
from tests.support.watchdog import has_exited

NODE_ID = "local-node-0"
MODEL = "mock-ollama"
SCRIPT_PATH = Path(__file__).parents[1] / "support" / "mock_engine.py"
AS_OTHER_USER = (
    *("setpriv", "--reuid=65534"),
    *("--inh-caps=+dac_override", "--ambient-caps=+dac_override"),  # To read Python's files.
)
WITHOUT_CAP_KILL = ("setpriv", "--bounding-set=-kill", "--inh-caps=-kill")

CUT = "cut_power restore_power"
"""The engine must be stopped during the cut."""
EXITS = [
    # watchdog, engine, its work, steps, its final state
    ("external", "owner", "abandoned", "stop_agent stop_watchdog stop_guard", "running"),
    ("external", "owner", "abandoned", "stop_watchdog stop_agent stop_guard", "running"),
    ("external", "owner", "abandoned", f"stop_both wait_for_guard {CUT} stop_guard", "running"),
    ("external", "owner", "abandoned", "cut_power stop_agent stop_watchdog", "stopped"),
    ("external", "owner", "abandoned", "cut_power stop_agent stop_watchdog stop_guard", "running"),
    (
        "external",
        "owner",
        "abandoned",
        "cut_power stop_watchdog stop_agent restore_power",
        "running",
    ),
    ("external", "owner", "abandoned", "stop_watchdog stop_guard", "stopped"),
    ("external", "owner", "abandoned", f"kill_agent stop_watchdog {CUT}", "running"),
    ("external", "owner", "abandoned", "kill_agent stop_watchdog stop_guard", "stopped"),
    ("external", "owner", "abandoned", "kill_watchdog stop_agent", "stopped"),
    ("external", "owner", "abandoned", "stop_agent kill_watchdog", "stopped"),
    ("external", "owner", "abandoned", "stop_agent stop_watchdog kill_guard", "stopped"),
    (
        "external",
        "owner",
        "abandoned",
        "cut_power delete_pid stop_watchdog wait_for_guard",
        "stopped",
    ),
    ("external", "owner", "abandoned", f"delete_pid stop_agent stop_watchdog {CUT}", "running"),
    ("external", "owner", "hidden", f"stop_agent stop_watchdog {CUT}", "running"),
    ("external", "owner", "hidden", f"write_stale_pid {CUT} stop_both {CUT}", "running"),  # K2442
    ("external", "owner", "none", "kill_agent kill_watchdog", "running"),
    ("external", "owner", "none", "stop_agent stop_watchdog", "running"),
    ("external", "owner", "prefill", f"stop_both wait_for_guard {CUT}", "running"),
    ("external", "owner", "prefill", "stop_watchdog stop_agent stop_guard", "running"),
    ("external", "owner", "prefill", f"stop_agent {CUT} stop_watchdog stop_guard", "running"),
    ("external", "managed", "prefill", "stop_both", "exited"),
    ("external", "managed", "prefill", "stop_watchdog", "exited"),
    ("spawn", "owner", "abandoned", f"stop_agent {CUT}", "running"),
    ("spawn", "owner", "abandoned", "cut_power stop_both restore_power", "running"),
    ("spawn", "owner", "abandoned", f"kill_agent {CUT} stop_watchdog stop_guard", "stopped"),
    ("spawn", "owner", "prefill", "stop_both stop_guard", "running"),
    ("spawn", "owner", "prefill", f"stop_agent {CUT} stop_guard", "running"),
    ("spawn", "managed", "prefill", "stop_agent", "exited"),
    ("spawn", "managed", "prefill", "stop_both", "exited"),
    ("spawn", "managed", "prefill", "kill_agent cut_power kill_watchdog", "exited"),
]


def has_timer_exited(process_id):
    with contextlib.suppress(psutil.NoSuchProcess):
        return has_exited(psutil.Process(process_id))
    return True


class Home:
    """Takes the identity and the panel of the cluster's home."""

    def __init__(self, cluster, directory, stack, watchdog_mode, is_managed, has_other_user=False):
        self.cluster, self.stack, self.has_call = cluster, stack, False
        self.directory = directory
        table = tomllib.loads((cluster.state_directory / NODE_ID / "node.toml").read_text())
        url, program = table["engines"][0]["url"], directory / "ollama"
        program.write_text(f'#!/bin/sh\nexec "{sys.executable}" "{SCRIPT_PATH}" ollama "$@"\n')
        program.chmod(0o755)
        engine = {"kind": "ollama", "model": MODEL, "url": url, "idle_watts": 5, "active_watts": 30}
        if is_managed:
            engine |= {"model_path": str(SCRIPT_PATH), "program": str(program)}
        else:
            process = self.start_process(
                "env", f"OLLAMA_HOST={url}", *AS_OTHER_USER * has_other_user, program, "serve"
            )
            (directory / "engine.pid").write_text(f"{process.pid}\n")
            engine["pid_path"] = str(directory / "engine.pid")
        table |= {
            "engines": [engine],
            "engine_user": pwd.getpwuid(os.geteuid()).pw_name,
            "state_directory": str(directory),
            "watchdog": watchdog_mode,
        }
        config_path = directory / "node.toml"
        config_path.write_text(tomli_w.dumps(table))
        self.record = record = map_engine_record(
            directory, *load_node_config(config_path, {}).engines
        )
        cluster.set_power(NODE_ID, 1000)
        self.command = command = (
            sys.executable,
            "-m",
            "hearthline",
            "node",
            "--config",
            config_path,
        )
        self.agent = self.start_process(*WITHOUT_CAP_KILL * has_other_user, *command)
        if watchdog_mode == "external":
            self.start_process(*command, "watchdog")
        wait_until(
            lambda: record.ready_at and record.armed_process_id == record.timer_process_id > 0
        )
        self.watchdog = find_process(directory / WATCHDOG_PID_FILE)
        self.engine = psutil.Process(record.process_id)

    def start_process(self, *command):
        def kill_group():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

        process = self.stack.enter_context(subprocess.Popen(command, start_new_session=True))
        self.stack.callback(kill_group)
        return process

    def start_work(self, work):
        record = self.record
        if work == "abandoned":
            record.unverified_count, record.unverified_at = 1, read_lease_clock()
        elif work == "hidden":
            record.hidden_work_until = read_lease_clock() + 120
        elif work == "prefill":
            client = self.cluster.create_client().with_options(max_retries=20)
            stream = client.chat.completions.create(
                model=MODEL,
                messages=[{"role": "user", "content": "prefill"}],
                stream=True,
                extra_headers={"Hearthline-Deadline-Ms": "60000"},
            )
            self.stack.enter_context(stream)
            self.stack.callback(cancel_chat, client, stream.response.headers["x-request-id"])
            self.has_call = wait_until(lambda: record.uncancelled_count)

    def run_steps(self, steps):
        """Return the engine's state once no stop timer is left to expire."""
        for step in steps.split():
            getattr(self, step)()
        wait_until(lambda: has_exited(self.watchdog), timeout_s=30)
        timer_id = self.record.timer_process_id
        wait_until(lambda: self.find_guard() or has_timer_exited(timer_id))
        return wait_until(self.get_engine_state)

    def stop_agent(self):
        self.agent.terminate()
        if self.has_call:
            wait_until(lambda: self.record.agent_phase)
            self.agent.terminate()
        assert self.agent.wait(60) == 0 and self.record.has_agent_exited

    def stop_watchdog(self):
        self.watchdog.terminate()
        wait_until(lambda: has_exited(self.watchdog))

    def stop_both(self):
        self.watchdog.terminate()
        self.stop_agent()

    def kill_agent(self):
        self.agent.kill()
        self.agent.wait()

    def kill_watchdog(self):
        self.watchdog.kill()

    def cut_power(self):
        self.cluster.set_power(NODE_ID, 0)
        wait_until(lambda: self.get_engine_state() == "stopped")

    def restore_power(self):
        assert self.get_engine_state() == "stopped"
        self.cluster.set_power(NODE_ID, 1000)
        wait_until(lambda: self.get_engine_state() != "stopped", timeout_s=30)
        wait_until(lambda: self.record.phase == Phase.RUNNING or has_exited(self.engine))

    def delete_pid(self):
        (self.directory / "engine.pid").unlink()

    def write_stale_pid(self):
        (process := subprocess.Popen(["true"])).wait()
        (self.directory / "engine.pid").write_text(f"{process.pid}\n")
        wait_until(lambda: self.record.process_error)

    def remove_engine(self):
        """Replace it in the file by one that does not run."""
        table = tomllib.loads((path := self.directory / "node.toml").read_text())
        table["engines"][0] |= {"url": "http://127.0.0.1:1", "pid_path": str(path.with_name("no"))}
        path.write_text(tomli_w.dumps(table))

    def find_guard(self):
        return find_process(self.directory / GUARD_PID_FILE)

    def wait_for_guard(self):
        wait_until(lambda: has_exited(self.watchdog))
        return wait_until(lambda: self.record.checked_at and self.find_guard())

    def stop_guard(self):
        (guard := self.wait_for_guard()).terminate()
        wait_until(lambda: has_exited(guard))

    def kill_guard(self):
        (guard := self.wait_for_guard()).kill()
        wait_until(lambda: has_exited(guard))

    def wait_for_timer(self):
        wait_until(lambda: has_timer_exited(self.record.armed_process_id))

    def get_engine_state(self):
        """Return None while the engine is runnable, as it is with a pending signal."""
        if has_exited(self.engine):
            return "exited"
        states = {psutil.STATUS_SLEEPING: "running", psutil.STATUS_STOPPED: "stopped"}
        return states.get(self.engine.status())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    adjust_config = override_config(RouterConfig, models={MODEL: ModelConfig()})
    options = {"node_count": 1, "router_count": 1, "adjust_config": adjust_config}
    with start_cluster(tmp_path_factory.mktemp("exits"), **options) as cluster:
        cluster.kill_member("node", NODE_ID)
        yield cluster


@pytest.mark.parametrize(("watchdog_mode", "engine", "work", "steps", "expected_state"), EXITS)
def test_engine_state_after_exits(
    cluster, tmp_path, watchdog_mode, engine, work, steps, expected_state
):
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, watchdog_mode, engine == "managed")
        home.start_work(work)
        assert home.run_steps(steps) == expected_state


@pytest.mark.parametrize("is_during_cut", [False, True])
def test_restarted_watchdog_controls_an_engine_that_it_cannot_identify(
    cluster, tmp_path, is_during_cut
):
    """K2390."""
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False)
        home.start_work("abandoned")
        if is_during_cut:
            home.cut_power()
        home.delete_pid()
        home.stop_watchdog()
        home.wait_for_guard()
        home.start_process(*home.command, "watchdog")
        wait_until(lambda: not home.find_guard())
        home.cut_power()
        home.restore_power()
        assert wait_until(home.get_engine_state) == "running"


@expect_failure("K2375: a silent panel is a cut")
def test_engine_runs_after_a_clean_stop_of_the_home_and_its_panel(cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False)
        home.start_work("abandoned")
        home.run_steps("stop_agent stop_watchdog wait_for_guard")
        with pytest.raises(ConfigError, match=f"kill {home.find_guard().pid}"):
            read_status(load_node_config(tmp_path / "node.toml"))
        stack.callback(cluster.set_panel_silent, NODE_ID, False)
        cluster.set_panel_silent(NODE_ID, True)
        wait_until(lambda: read_lease_clock() > home.record.lease_asked_at + 4)
        assert wait_until(home.get_engine_state) == "running"


def test_guard_yields_to_the_next_watchdog(cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False)
        home.start_work("abandoned")
        home.stop_watchdog()
        guard = home.wait_for_guard()
        home.start_process(*home.command, "watchdog")
        wait_until(lambda: has_exited(guard))
        home.start_work("prefill")


@pytest.mark.parametrize(
    ("restarts_watchdog", "has_cut"), [(True, False), (True, True), (False, False)]
)
def test_engine_that_has_left_the_home_keeps_running(cluster, tmp_path, restarts_watchdog, has_cut):
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False)
        home.start_work("abandoned")
        home.stop_agent()
        if has_cut:
            home.cut_power()
        if restarts_watchdog:
            home.stop_watchdog()
            home.wait_for_guard()
        home.remove_engine()
        home.start_process(*home.command, *["watchdog"] * restarts_watchdog)
        if has_cut:
            wait_until(lambda: find_process(tmp_path / WATCHDOG_PID_FILE))
            deadline = read_lease_clock() + 1.5
            wait_until(lambda: read_lease_clock() > deadline)
            home.restore_power()
        wait_until(lambda: not (home.record.timer_process_id or home.find_guard()), timeout_s=30)
        home.wait_for_timer()
        assert wait_until(home.get_engine_state) == "running"


@pytest.mark.parametrize(
    ("budget_watts", "expected_state", "expected_watts"), [(40, "running", 5), (34, "stopped", 34)]
)
def test_removed_engine_resumes_only_with_watts_that_the_home_has_given_up(
    cluster, tmp_path, budget_watts, expected_state, expected_watts
):
    """K2391. The removed engine needs 35 W."""

    def has_expected_lease():
        with contextlib.suppress(ConfigError):
            return read_status(config).budget_watts == expected_watts

    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False)
        home.start_work("abandoned")
        home.stop_agent()
        home.cut_power()
        home.stop_watchdog()
        guard = home.wait_for_guard()
        stack.callback(lambda: guard.is_running() and guard.kill())
        home.remove_engine()
        config = load_node_config(tmp_path / "node.toml")
        home.start_process(*home.command, "watchdog")
        home.start_process(*home.command)
        wait_until(lambda: find_process(tmp_path / AGENT_PID_FILE))
        wait_until(lambda: find_process(tmp_path / WATCHDOG_PID_FILE))
        deadline = read_lease_clock() + 1.5
        wait_until(lambda: read_lease_clock() > deadline)
        usable_at = read_lease_clock() + NOTICE_S
        cluster.set_power(NODE_ID, budget_watts)
        while (state := home.get_engine_state()) and read_lease_clock() < usable_at:
            assert state == "stopped"
            time.sleep(0.05)
        wait_until(has_expected_lease)
        wait_until(lambda: home.get_engine_state() == expected_state)
        assert has_expected_lease()


def test_replacement_gets_a_guard_beside_that_of_a_removed_engine(cluster, tmp_path):
    """K2445. The budget covers only the replacement."""
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False)
        home.start_work("abandoned")
        home.cut_power()
        home.run_steps("stop_agent stop_watchdog")
        old_guard, old_engine = home.wait_for_guard(), home.engine
        stack.callback(old_guard.kill)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        process = home.start_process("env", f"OLLAMA_HOST={url}", tmp_path / "ollama", "serve")
        (tmp_path / "engine.pid").write_text(f"{process.pid}\n")
        table = tomllib.loads((path := tmp_path / "node.toml").read_text())
        table["engines"][0] |= {"url": url, "active_watts": 10}
        path.write_text(tomli_w.dumps(table))
        home.engine = psutil.Process(process.pid)
        home.record = map_engine_record(tmp_path, *load_node_config(path, {}).engines)
        cluster.set_power(NODE_ID, 20)
        home.watchdog = psutil.Process(home.start_process(*home.command, "watchdog").pid)
        wait_until(lambda: home.record.process_id and home.find_guard() != old_guard, timeout_s=20)
        home.start_work("abandoned")
        home.stop_watchdog()
        stack.callback(home.wait_for_guard().kill)
        home.cut_power()
        cluster.set_power(NODE_ID, 20)
        wait_until(lambda: home.get_engine_state() == "running")
        assert old_engine.status() == psutil.STATUS_STOPPED


async def test_guard_exits_once_the_engine_has_run_for_the_hidden_work_timeout(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr(exits, "HIDDEN_WORK_TIMEOUT_S", 0.5)
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False)
        home.start_work("abandoned")
        assert home.run_steps("stop_agent kill_watchdog") == "stopped"
        await exits.serve_guard(load_node_config(tmp_path / "node.toml"))
        home.wait_for_timer()
        assert wait_until(home.get_engine_state) == "running"


def test_external_watchdog_renews_the_lease_of_an_agent_that_is_draining(cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=True)
        home.start_work("prefill")
        home.agent.terminate()
        wait_until(lambda: home.record.agent_phase)
        home.watchdog.terminate()
        deadline = read_lease_clock() + 2
        wait_until(lambda: home.record.lease_asked_at > deadline or has_exited(home.watchdog))
        assert not has_exited(home.engine)
        home.stop_watchdog()


@pytest.mark.parametrize(
    ("steps", "expected_state"),
    [
        ("stop_watchdog stop_agent stop_guard", "running"),
        ("cut_power stop_watchdog stop_agent restore_power", "running"),
        ("cut_power stop_watchdog", "stopped"),
        ("cut_power stop_watchdog kill_agent", "stopped"),
    ],
)
def test_state_of_another_users_engine_after_exits(cluster, tmp_path, steps, expected_state):
    if subprocess.run([*AS_OTHER_USER, "true"], check=False).returncode:
        pytest.skip("changing the user needs root with CAP_DAC_OVERRIDE")
    with contextlib.ExitStack() as stack:
        home = Home(cluster, tmp_path, stack, "external", is_managed=False, has_other_user=True)
        home.start_work("abandoned")
        assert home.run_steps(steps) == expected_state
