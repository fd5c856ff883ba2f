import shutil
from pathlib import Path

import pytest

from hearthline.testbed.outcomes import find_first_response
from tests.support.bench import FAST_GPU_CLASS, run_bench, write_scenario
from tests.support.commands import run_hearthline
from tests.support.links import requires_links

DENVER = {"name": "denver", "nodes": 5, "routers": 2}


def write_events(directory: Path, events: list[dict], **keys: object) -> Path:
    fleet = {"duration_s": 6, "warmup_s": 1, "gpu_classes": [FAST_GPU_CLASS], "metros": [DENVER]}
    return write_scenario(directory, 4, short_output_tokens=40, events=events, **fleet | keys)


def run_events(scenario_path: Path, *arguments: object) -> tuple[dict, set[tuple[str, str]]]:
    """Return the report, and the action and role of each fault that was applied."""
    report, history = run_bench(scenario_path, *arguments)
    assert report["unexpected_exits"] == []
    return report, {(fault.action, fault.role) for fault in history.faults}


def test_process_and_power_events_run_on_loopback_with_packed_homes(tmp_path):
    events = [
        {"at_s": 1, "action": "reclaim", "for_s": 4},
        {"at_s": 1, "action": "kill", "role": "node", "restart_disk": "empty", "for_s": 1},
        {"at_s": 2, "action": "pause", "role": "agent", "for_s": 1},
        {"at_s": 2, "action": "kill", "role": "router", "for_s": 1},
        {"at_s": 4, "action": "kill", "role": "journal_leader", "restart_disk": "old", "for_s": 1},
    ]
    scenario_path = write_events(tmp_path, events)
    report, faults = run_events(scenario_path, "--links", "none", "--homes-per-process", 8)
    assert faults == {
        ("set_budget", "node"),
        ("pause", "agent"),
        ("resume", "agent"),
        *((verb, role) for verb in ("kill", "restart") for role in ("node", "router", "journal")),
    }
    assert report["links"] == "none"
    assert report["router_cpu_ms_per_request"] > 0
    assert {"router", "etcd", "supervisor"} == report["server_cpu_parts_ms"].keys()
    assert report["server_cpu_ms_per_request"] > report["router_cpu_ms_per_request"]
    assert report["resources"]["roles"]["router"]["peak_process_rss_mb"] > 0


@requires_links
def test_link_events_run_across_two_metros(tmp_path):
    events = [
        {"at_s": 1, "action": "degrade_link", "metro": "denver", "for_s": 2},
        {"at_s": 1, "action": "degrade_link", "role": "router", "rtt_ms": 20, "for_s": 1},
        {"at_s": 2, "action": "partition", "metro": "denver", "for_s": 1},
        {"at_s": 3, "action": "partition", "metro": "denver", "role": "journal", "for_s": 1},
    ]
    metros = [DENVER, {"name": "boulder", "nodes": 2, "journal_replicas": 1}]
    links = {"rtt_ms": [10, 20], "inter_metro_rtt_ms": 30}
    report, faults = run_events(write_events(tmp_path, events, metros=metros, links=links))
    assert {("degrade_link", "router"), ("partition", "node"), ("partition", "journal")} <= faults
    assert report["links"] in ("netem", "tun")
    assert report["link_statistics"]["packet_count"] > 0


@pytest.mark.parametrize("action", ["partition", "degrade_link"])
def test_link_event_without_namespaces_is_an_error(tmp_path, action):
    scenario_path = write_events(tmp_path, [{"at_s": 1, "action": action}])
    result = run_hearthline("bench", scenario_path, "--links", "none")
    assert result.returncode == 2
    assert f"events[0] ({action}) needs network namespaces" in result.stderr


@requires_links
@pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")
def test_generated_balancer_ends_the_streams_of_a_silent_router(tmp_path):
    scenario_path = write_scenario(
        tmp_path,
        6,
        duration_s=5,
        metros=[DENVER | {"journal_replicas": 1}],
        load_balancer=True,
        clients={"stock_sdk": True},
        events=[{"at_s": 3, "action": "partition", "role": "router", "for_s": 10}],
    )
    _, history = run_bench(scenario_path)
    responses = filter(None, map(find_first_response, history.requests))
    cut_times = [call.ended_at for call in responses if call.result == "broken"]
    assert cut_times
    assert max(cut_times) < history.started_at + 10
