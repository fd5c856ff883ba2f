"""Metros that help each other and fail alone, in the simulator."""

import collections
from pathlib import Path

import msgspec
import pytest

from hearthline.testbed.checker import check_history
from hearthline.testbed.history import History
from hearthline.testbed.plan import build_plan
from hearthline.testbed.report.figures import Report, Window, build_report
from hearthline.testbed.scenario import Event, Metro, Scenario, Workload, load_scenario
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import replay_scenario
from hearthline.testbed.workload.schedule import build_requests
from tests.support.expected_failures import expect_failure

REFERENCE = load_scenario(Path(__file__).parents[2] / "scenarios" / "reference.toml")
REQUESTS_PER_HOME_S = 0.75
METROS = tuple(Metro(name, 40, 0.25, routers=2) for name in ("denver", "austin", "boise"))


def create_scenario(metros=METROS, load_factors=None, events=(), duration_s=12) -> Scenario:
    """Return the reference metro's GPUs, links and load for each home, in other metros."""
    rate = REQUESTS_PER_HOME_S * sum(metro.nodes for metro in metros)
    workload = Workload(rate, load_factors or {})
    changes = {"duration_s": duration_s, "warmup_s": 0, "metros": metros, "events": events}
    return msgspec.structs.replace(REFERENCE, workload=workload, **changes)


def create_cluster(scenario: Scenario) -> SimulatedCluster:
    return SimulatedCluster(build_plan(scenario), SimulationSettings())


def replay_cluster(cluster: SimulatedCluster, load_factor: float = 1.0) -> History:
    requests = build_requests(cluster.plan.scenario, load_factor)
    history = cluster.scheduler.run(replay_scenario(cluster, requests, lambda: None))
    assert check_history(cluster.plan, history) == []
    return history


def simulate(scenario: Scenario, *windows: Window) -> tuple[Report, collections.Counter]:
    """Return the report, and the engine starts by the request's metro and the home's metro."""
    cluster = create_cluster(scenario)
    history = replay_cluster(cluster)
    metros = {request.label: request.metro for request in history.requests}
    start_counts = collections.Counter(
        (metros[run.request_label], cluster.plan.homes[run.node_id].metro)
        for run in history.engine_runs
    )
    return build_report(cluster.plan, history, windows=windows), start_counts


@pytest.mark.parametrize(
    "changes",
    [
        {"load_factors": {"denver": 3}},
        {"events": (Event(0, "reclaim", "denver", share=0.7),)},
    ],
    ids=["hot", "power_starved"],
)
def test_metro_spills_onto_neighbours_without_delaying_their_customers(changes):
    alone, _ = simulate(create_scenario(METROS[:1], duration_s=8, **changes))
    report, start_counts = simulate(create_scenario(duration_s=8, **changes))
    assert report["per_metro"]["denver"]["on_time_share"] > alone["on_time_share"] + 0.05
    for neighbour in ("austin", "boise"):
        assert start_counts["denver", neighbour] > 0
        assert report["per_metro"][neighbour]["on_time_share"] >= 0.99


@expect_failure("K83: a speed goal; 90% are on time")
def test_hot_metros_load_reaches_metros_beyond_its_neighbours():
    """At twice the peak load, only a neighbour that passes its own work on has enough room."""
    metros = tuple(Metro(f"metro-{index}", 25, 0.25, routers=1) for index in range(5))
    load_factors = {metro.name: 2 for metro in metros} | {"metro-2": 3}
    report, start_counts = simulate(create_scenario(metros, load_factors, duration_s=10))
    assert min(metro["on_time_share"] for metro in report["per_metro"].values()) >= 0.99
    for neighbour, distant in (("metro-1", "metro-0"), ("metro-3", "metro-4")):
        assert start_counts[neighbour, distant] > 2 * start_counts[distant, neighbour]


def test_forwarding_takes_a_hot_metros_load_beyond_its_neighbours():
    """At twice the peak load, its two neighbours alone do not have enough room."""
    metros = tuple(Metro(f"metro-{index}", 25, 0.25, routers=1) for index in range(5))
    load_factors = {metro.name: 2 for metro in metros} | {"metro-2": 3}
    scenario = create_scenario(metros, load_factors, duration_s=10)
    report, start_counts = simulate(msgspec.structs.replace(scenario, forwarding=True))
    assert min(metro["on_time_share"] for metro in report["per_metro"].values()) >= 0.99
    assert min(start_counts["metro-2", name] for name in ("metro-0", "metro-4")) > 20


def test_homes_of_a_metro_without_routers_keep_serving_its_neighbours():
    events = (Event(0, "partition", "denver", "router", share=1, for_s=12),)
    scenario = create_scenario(load_factors={"austin": 2.5}, events=events)
    report, start_counts = simulate(scenario, Window(0, 12, ["denver"]))
    assert report["per_metro"]["denver"]["on_time_share"] < 0.1
    assert report["per_window"][0]["on_time_share"] >= 0.99
    assert start_counts["austin", "denver"] > 0


def test_metro_that_is_cut_off_whole_affects_no_other():
    roles = ("node", "router", "journal")
    events = tuple(Event(3, "partition", "denver", role, share=1, for_s=8) for role in roles)
    report, _ = simulate(create_scenario(events=events), Window(0, 12, ["denver"]))
    assert report["per_window"][0]["failed"] == 0
    assert report["per_window"][0]["on_time_share"] >= 0.99


def test_400_homes_serve_within_10_s_of_a_restart_of_all_routers():
    restart = Event(1, "kill", role="router", share=1, for_s=0)
    cluster = create_cluster(create_scenario(REFERENCE.metros, events=(restart,), duration_s=15))
    history = replay_cluster(cluster, load_factor=0.2)
    report = build_report(cluster.plan, history, windows=[Window(11, 15)])
    assert report["per_window"][0]["on_time_share"] >= 0.99
    assert report["completed"] == report["accepted"]


def count_messages_per_router(metro_count: int) -> float:
    """Return the messages that a router sends and receives while requests arrive."""
    metros = tuple(Metro(f"metro-{index}", 10, routers=1) for index in range(metro_count))
    cluster = create_cluster(create_scenario(metros, duration_s=5))
    times = []
    cluster.fabric.observers.append(lambda *_: times.append(cluster.runtime.get_wall_time()))
    started_at = replay_cluster(cluster).started_at
    return sum(0 <= time - started_at < 5 for time in times) / metro_count


def test_work_of_a_router_does_not_grow_with_the_number_of_metros():
    """From three metros on, every metro has two neighbours."""
    assert count_messages_per_router(30) < 1.1 * count_messages_per_router(3)
