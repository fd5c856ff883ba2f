import time

import pytest

from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.declared_faults import DeclaredFault, convert_faults
from tests.support.commands import run_hearthline
from tests.support.fleet import prepare_bundle

SCENARIO = """
duration_s = 10
workload = {requests_per_s = 20}
metros = [{name = "denver", nodes = 5, routers = 2}]
"""
MACHINES = [
    ("127.0.0.1", "denver", ["router", "journal", "load"]),
    ("127.0.0.2", "denver", ["router", "journal", "homes"]),
    ("127.0.0.3", "denver", ["journal", "homes", "load"]),
]


@pytest.fixture(scope="module")
def bundle_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bundle")
    assert prepare_bundle(directory, SCENARIO, MACHINES).returncode == 0
    return directory / "bundle"


def test_each_member_and_request_has_exactly_one_machine(bundle_path):
    bundle = Bundle(bundle_path)
    assignments, metro = bundle.assignments.values(), bundle.plan.metros["denver"]
    member_ids = [member_id for each in assignments for member_id in each.member_ids]
    assert sorted(member_ids) == sorted(
        ["object-store", *metro.router_ids, *metro.replica_ids, *bundle.plan.homes]
    )
    assert [len(each.replica_ids) for each in assignments] == [1, 1, 1]
    labels = [request.label for each in assignments for request in bundle.read_requests(each)]
    assert len(labels) == len(set(labels)) == bundle.manifest.request_count


@pytest.mark.parametrize("action", ["power_loss", "partition"])
def test_declared_fault_excuses_only_its_machines_and_seconds(bundle_path, action):
    bundle = Bundle(bundle_path)
    fault = DeclaredFault(action, ("127.0.0.1", "127.0.0.3"), at_s=2, for_s=3)
    outages = Outages(bundle.plan, convert_faults([fault], bundle.assignments, started_at=100))
    assert outages.is_disturbed("denver-router-0", 103, 103)
    assert not outages.is_disturbed("denver-router-1", 100, 110)
    assert [outages.is_unavailable("denver", at, at) for at in (101, 103, 106)] == [0, 1, 0]


@pytest.mark.parametrize(
    ("events", "machines", "message"),
    [
        ("", MACHINES[1:], "2 machines with the role 'journal', expected at least 3"),
        ("", [*MACHINES, MACHINES[0]], "has the address 127.0.0.1 twice"),
        ("", [*MACHINES, ("127.0.0.4", "boise", ["load"])], "is 'boise', expected one of"),
        ('{at_s = 1, action = "partition", role = "router"}', MACHINES, "events[0] (partition"),
    ],
)
def test_impossible_run_is_refused_when_it_is_prepared(tmp_path, events, machines, message):
    result = prepare_bundle(tmp_path, f"{SCENARIO}events = [{events}]\n", machines)
    assert result.returncode == 2
    assert message in result.stderr


@pytest.mark.parametrize(
    ("address", "delay_s", "message"),
    [("127.0.0.9", 60, "no machine with the address"), ("127.0.0.1", -60, "--start-at was")],
)
def test_run_refuses_a_wrong_address_or_time(bundle_path, tmp_path, address, delay_s, message):
    options = ("--address", address, "--start-at", int(time.time()) + delay_s)
    result = run_hearthline("fleet", "run", bundle_path, *options, "--state-dir", tmp_path)
    assert result.returncode == 2
    assert message in result.stderr


def test_report_refuses_a_damaged_file(bundle_path, tmp_path):
    (path := tmp_path / "records.zst").write_bytes(b"truncated")
    result = run_hearthline("fleet", "report", bundle_path, path)
    assert result.returncode == 2
    assert str(path) in result.stderr


def test_load_balancer_is_refused_instead_of_ignored(tmp_path):
    result = prepare_bundle(tmp_path, f"load_balancer = true\n{SCENARIO}", MACHINES)
    assert (result.returncode, "load_balancer" in result.stderr) == (2, True)
