import json
from pathlib import Path

import psutil
import pytest

from hearthline.testbed.history import read_history
from tests.support.commands import run_hearthline
from tests.support.links import requires_links

FLEET = """
duration_s = 6
warmup_s = 1
workload = {requests_per_s = 4, tenants = 3, stream_share = 0.8, lengths = "lengths.csv"}

[[gpu_classes]]
name = "fast"
share = 1
slots = 8
prefill_tokens_per_s = 8000
decode_tokens_per_s = 100
decode_slowdown_per_stream = 0.05
idle_watts = 50
watts_per_slot = 40

[[metros]]
name = "denver"
nodes = 5
routers = 2
"""


def write_scenario(directory: Path, events: list[dict], extra_tables: str = "") -> Path:
    (directory / "lengths.csv").write_text(
        "TIMESTAMP,ContextTokens,GeneratedTokens\n"
        "2024-01-01 00:00:00,200,40\n2024-01-01 00:00:01,900,80\n"
    )
    event_tables = (
        "[[events]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in event.items())
        for event in events
    )
    (directory / "scenario.toml").write_text(FLEET + extra_tables + "".join(event_tables))
    return directory / "scenario.toml"


def run_bench(scenario_path: Path, *arguments: object) -> tuple[dict, set[tuple[str, str]]]:
    """Return the report, and the action and role of each fault that was applied."""
    report_path, state_directory = map(scenario_path.with_name, ("report.json", "state"))
    result = run_hearthline(
        "bench", scenario_path, "--report", report_path, "--state-dir", state_directory, *arguments
    )
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(report_path.read_text())
    assert report["violations"] == []
    assert report["unexpected_exits"] == []
    assert report["completed"] > 0
    commands = [process.info["cmdline"] or [] for process in psutil.process_iter(["cmdline"])]
    assert not [command for command in commands if str(state_directory) in " ".join(command)]
    faults = read_history(state_directory / "history.msgpack").faults
    return report, {(fault.action, fault.role) for fault in faults}


def test_process_and_power_events_run_on_loopback_with_packed_homes(tmp_path):
    events = [
        {"at_s": 1, "action": "reclaim", "for_s": 4},
        {"at_s": 1, "action": "kill", "role": "node", "restart_disk": "empty", "for_s": 1},
        {"at_s": 2, "action": "pause", "role": "agent", "for_s": 1},
        {"at_s": 2, "action": "kill", "role": "router", "for_s": 1},
        {"at_s": 4, "action": "kill", "role": "journal_leader", "restart_disk": "old", "for_s": 1},
    ]
    scenario_path = write_scenario(tmp_path, events)
    report, faults = run_bench(scenario_path, "--links", "none", "--homes-per-process", 8)
    assert faults == {
        ("set_budget", "node"),
        ("pause", "agent"),
        ("resume", "agent"),
        *((verb, role) for verb in ("kill", "restart") for role in ("node", "router", "journal")),
    }
    assert report["links"] == "none"
    assert report["router_cpu_ms_per_request"] > 0
    assert report["resources"]["roles"]["router"]["peak_process_rss_mb"] > 0


@requires_links
def test_link_events_run_across_two_metros(tmp_path):
    events = [
        {"at_s": 1, "action": "degrade_link", "metro": "denver", "for_s": 2},
        {"at_s": 1, "action": "degrade_link", "role": "router", "rtt_ms": 20, "for_s": 1},
        {"at_s": 2, "action": "partition", "metro": "denver", "for_s": 1},
        {"at_s": 3, "action": "partition", "metro": "denver", "role": "journal", "for_s": 1},
    ]
    extra_tables = """
[[metros]]
name = "boulder"
nodes = 2
journal_replicas = 1

[links]
rtt_ms = [10, 20]
inter_metro_rtt_ms = 30
"""
    report, faults = run_bench(write_scenario(tmp_path, events, extra_tables))
    assert {("degrade_link", "router"), ("partition", "node"), ("partition", "journal")} <= faults
    assert report["links"] in ("netem", "tun")
    assert report["link_statistics"]["packet_count"] > 0


@pytest.mark.parametrize("action", ["partition", "degrade_link"])
def test_link_event_without_namespaces_is_an_error(tmp_path, action):
    scenario_path = write_scenario(tmp_path, [{"at_s": 1, "action": action}])
    result = run_hearthline("bench", scenario_path, "--links", "none")
    assert result.returncode == 2
    assert f"events[0] ({action}) needs network namespaces" in result.stderr
