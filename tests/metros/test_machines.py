"""`hearthline fleet` on "machines" that are network namespaces of this host."""

import contextlib
import json
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from hearthline.testbed.fleet.archive import read_archive
from hearthline.testbed.fleet.records import LoadFinished, MachineRecords, read_machine_log
from hearthline.testbed.links import Endpoint, MetroTopology, open_links
from tests.support.commands import HEARTHLINE, run_hearthline
from tests.support.fleet import prepare_bundle
from tests.support.links import requires_links
from tests.support.waiting import wait_until

STARTUP_S = 15
HOME_RTT_MS = 200

SCENARIO = f"""
duration_s = 10
workload = {{requests_per_s = 4, tenants = 2, lengths = "lengths.csv"}}
metros = [{{name = "denver", nodes = 4, routers = 2, journal_replicas = 1}}]
links = {{rtt_ms = {HOME_RTT_MS}}}
events = [{{at_s = 1, action = "reclaim"}}]
"""


class MachineProcess:
    def __init__(self, directory: Path, endpoint: Endpoint, started_at: int) -> None:
        self.endpoint = endpoint
        self.state_directory = directory / endpoint.host
        self._arguments = [directory / "bundle", "--state-dir", self.state_directory]
        self._started_at = started_at
        self.start()

    def start(self) -> None:
        options = ["--address", self.endpoint.host, "--start-at", self._started_at]
        options += ["--data-dir", f"{self.state_directory}-data", "--homes-per-process", 4]
        command = [*HEARTHLINE, "fleet", "run", *map(str, self._arguments + options)]
        with self.endpoint.enter_temporarily():
            self.process = subprocess.Popen(command)

    def kill(self) -> None:
        descendants = psutil.Process(self.process.pid).children(recursive=True)
        self.process.kill()
        self.process.wait()
        psutil.wait_procs(descendants, timeout=10)

    def stop(self) -> int:
        self.process.terminate()
        return self.process.wait()

    def has_finished_load(self) -> bool:
        assert self.process.poll() is None
        return LoadFinished() in read_machine_log(self.state_directory)

    def collect_records(self) -> Path:
        path = Path(f"{self.state_directory}.zst")
        result = run_hearthline("fleet", "collect", *self._arguments, "--output", path)
        assert result.returncode == 0, result.stderr
        return path


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    """The servers' machine is killed under load and restarted, the other killed at the end."""
    directory = tmp_path_factory.mktemp("fleet")
    with contextlib.ExitStack() as stack:
        links = stack.enter_context(open_links(None, [MetroTopology({}, ["servers", "homes"])]))
        endpoints = [links.get_endpoint(name) for name in ("servers", "homes")]
        roles = [["router", "journal"], ["homes", "load"]]
        machines = [(e.host, "denver", own) for e, own in zip(endpoints, roles, strict=True)]
        assert prepare_bundle(directory, SCENARIO, machines).returncode == 0
        started_at = int(time.time()) + STARTUP_S
        servers, homes = (MachineProcess(directory, each, started_at) for each in endpoints)
        stack.callback(servers.stop)
        stack.callback(homes.stop)

        time.sleep(started_at + 4 - time.time())
        servers.kill()
        servers.start()
        wait_until(homes.has_finished_load, timeout_s=120)
        homes.kill()
        assert servers.stop() == 0
    (directory / "faults.toml").write_text(
        f'faults = [{{action = "power_loss", machines = ["{endpoints[0].host}"], at_s = 4}}]'
    )
    return directory, [servers.collect_records(), homes.collect_records()]


def read_report(directory: Path, *arguments: object) -> dict:
    path = directory / "report.json"
    result = run_hearthline("fleet", "report", directory / "bundle", *arguments, "--report", path)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(path.read_text())


@requires_links
def test_every_acknowledged_request_survives_the_restart_of_a_machine(finished_run):
    directory, record_paths = finished_run
    report = read_report(directory, *record_paths, "--faults", directory / "faults.toml")
    assert report["violations"] == []
    assert report["unexpected_exits"] == []
    assert report["fetched_again"] == report["accepted"] > 0
    assert report["attempts_per_request"] >= 1


@requires_links
def test_report_has_each_machine_and_window(finished_run):
    directory, record_paths = finished_run
    arguments = ("--faults", directory / "faults.toml", "--window", 0, 3)
    report = read_report(directory, *record_paths, *arguments)
    assert [machine["roles"] for machine in report["machines"].values()] == [
        ["journal", "router"],
        ["homes", "load"],
    ]
    home_machine = list(report["machines"].values())[1]
    assert home_machine["cpu_s"]["agent"] > 0
    assert 0 <= home_machine["stolen_cores"] < home_machine["core_count"]
    (window,) = report["per_window"]
    assert window["offered"] == sum(second["offered"] for second in report["per_second"][:3])


@requires_links
def test_home_links_are_shaped_across_machines(finished_run):
    history = read_archive(finished_run[1][1], MachineRecords).history
    calls = [call for request in history.requests for call in request.calls if call.text]
    delays_s = [call.first_token_at - call.started_at for call in calls if call.kind == "submit"]
    # A reservation and a grant each take one round trip.
    assert min(delays_s) > 2 * HOME_RTT_MS / 1000


@requires_links
def test_records_of_a_killed_machine_hold_its_events(finished_run):
    history = read_archive(finished_run[1][1], MachineRecords).history
    assert [fault.action for fault in history.faults] == ["set_budget"]
    assert sum(change.budget_watts == 0 for change in history.budget_changes) == 1


@requires_links
def test_missing_machine_makes_the_run_invalid(finished_run):
    directory, (server_records, _) = finished_run
    reasons = read_report(directory, server_records)["invalid_reasons"]
    assert any(reason.startswith("no records") for reason in reasons)
    assert any(reason.startswith("0 of ") for reason in reasons)
