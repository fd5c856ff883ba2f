"""Small scenarios, run by `hearthline bench` on real processes and judged by its checker."""

import json
from pathlib import Path
from typing import Any

import psutil
import tomli_w

from hearthline.testbed.history import History, read_history
from hearthline.testbed.outcomes import get_status
from tests.support.commands import run_hearthline

GPU_CLASS = {
    "name": "gpu",
    "share": 1,
    "slots": 8,
    "prefill_tokens_per_s": 8000,
    "decode_tokens_per_s": 20,
    "decode_slowdown_per_stream": 0.02,
    "idle_watts": 50,
    "watts_per_slot": 40,
}
"""Slow decoding keeps streams open across a fault at little CPU cost."""

FAST_GPU_CLASS = GPU_CLASS | {
    "name": "fast",
    "decode_tokens_per_s": 100,
    "decode_slowdown_per_stream": 0.05,
}
LOOPBACK = ("--links", "none")


def write_lengths(directory: Path, short_output_tokens: int) -> None:
    (directory / "lengths.csv").write_text(
        f"ContextTokens,GeneratedTokens\n200,{short_output_tokens}\n900,80\n"
    )


def write_scenario(
    directory: Path,
    requests_per_s: float,
    bursts: tuple[dict, ...] = (),
    short_output_tokens: int = 20,
    **keys: Any,
) -> Path:
    """Write a scenario. On `GPU_CLASS` its answers take 1 s or 4 s by default."""
    write_lengths(directory, short_output_tokens)
    workload = {
        "requests_per_s": requests_per_s,
        "tenants": 3,
        "stream_share": 0.8,
        "lengths": "lengths.csv",
        "bursts": bursts,
    }
    path = directory / "scenario.toml"
    path.write_text(tomli_w.dumps({"gpu_classes": [GPU_CLASS], "workload": workload, **keys}))
    return path


def run_bench(scenario_path: Path, *arguments: object) -> tuple[dict[str, Any], History]:
    """Assert that the run keeps every promise and leaves no process, and return its records."""
    report_path, state_directory = map(scenario_path.with_name, ("report.json", "state"))
    result = run_hearthline(
        "bench", scenario_path, "--report", report_path, "--state-dir", state_directory, *arguments
    )
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(report_path.read_text())
    assert report["violations"] == []
    assert report["completed"] > 0
    commands = [process.info["cmdline"] or [] for process in psutil.process_iter(["cmdline"])]
    assert not [command for command in commands if str(state_directory) in " ".join(command)]
    return report, read_history(state_directory / "history.msgpack")


def assert_accepted_requests_completed(report: dict[str, Any]) -> None:
    assert report["accepted"] == report["completed"] == report["fetched_again"]


def assert_service_recovered(history: History) -> None:
    last_request = max(history.requests, key=lambda record: record.scheduled_at)
    assert get_status(last_request) == "completed", last_request
