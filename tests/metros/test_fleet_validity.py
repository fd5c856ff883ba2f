"""A simulated run with an entry, whose records are divided among three machines."""

import json

import pytest

from hearthline.protocol.request_ids import parse_metro
from hearthline.testbed.fleet import records
from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.report import build_fleet_report
from hearthline.testbed.history import History, Stall
from hearthline.testbed.report.figures import Window
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import replay_scenario
from hearthline.testbed.workload.schedule import list_tenants
from tests.support.commands import run_hearthline
from tests.support.fleet import prepare_bundle

SCENARIO = """
duration_s = 4
forwarding = true
workload = {requests_per_s = 10, tenants = 2, lengths = "lengths.csv"}
metros = [
  {name = "east", nodes = 4, journal_replicas = 1},
  {name = "west", nodes = 4, journal_replicas = 1},
  {name = "entry", nodes = 0, journal_replicas = 1, routers = 2, traffic_share = 1},
]
"""
MACHINES = [
    ("east-host", "east", ["router", "journal", "homes"]),
    ("west-host", "west", ["router", "journal", "homes"]),
    ("entry-host", "entry", ["router", "journal", "load"]),
]


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bundle")
    assert prepare_bundle(directory, SCENARIO, MACHINES).returncode == 0
    bundle = Bundle(directory / "bundle")
    entry = bundle.assignments["entry-host"]
    requests = bundle.read_requests(entry)
    cluster = SimulatedCluster(bundle.plan, SimulationSettings(), list_tenants(requests))
    history = cluster.scheduler.run(replay_scenario(cluster, requests, lambda: None))
    owners = records.compute_owners(bundle, entry)
    for record in history.requests:
        record.owner = owners[record.label]
    return bundle, history


def build_part(bundle, address, history):
    launch = records.Launch(bundle.manifest.bundle_id, address, history.started_at, "none")
    entries = [launch, records.MetroReady(history.started_at), records.LoadFinished()]
    return records.MachineRecords(launch, entries, history)


def test_computed_owner_is_the_metro_that_accepted_the_request(finished_run):
    _, history = finished_run
    pairs = {(record.owner, parse_metro(record.request_id)) for record in history.requests}
    assert pairs == {("east", "east"), ("west", "west")}


def test_stalled_machine_invalidates_only_its_metro_and_window(finished_run):
    bundle, history = finished_run
    started_at = history.started_at
    parts = [
        build_part(bundle, "entry-host", history),
        build_part(bundle, "east-host", History(started_at)),
        build_part(
            bundle, "west-host", History(started_at, stalls=[Stall("timer", started_at + 3, 0.5)])
        ),
    ]
    report = build_fleet_report(bundle, parts, [], [Window(0, 2), Window(2, 4)])
    assert (report["valid"], list(report["invalid_metros"])) == (False, ["west"])
    assert sum("second 3" in reason for reason in report["invalid_reasons"]) == 1
    first, second = report["per_window"]
    assert first["without_invalid_metros"]["offered"] == first["offered"]
    east_count = second["per_metro"]["east"]["offered"]
    assert second["without_invalid_metros"]["offered"] == east_count < second["offered"]


def test_screening_prints_speed_and_lateness():
    figures = json.loads(run_hearthline("fleet", "screen", "--duration-s", 0.1).stdout)
    assert figures["work_ms"] > 0
    assert figures["lateness_p99_ms"] >= 0
