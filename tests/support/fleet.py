"""The input files of `hearthline fleet`."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

import tomli_w

from tests.support.commands import run_hearthline

_GPU_CLASSES = """
[[gpu_classes]]
name = "fast"
share = 1
slots = 8
prefill_tokens_per_s = 8000
decode_tokens_per_s = 100
decode_slowdown_per_stream = 0.05
idle_watts = 50
watts_per_slot = 40
"""


def prepare_bundle(
    directory: Path, scenario_text: str, machines: Iterable[tuple[str, str, list[str]]]
) -> subprocess.CompletedProcess[str]:
    """Write `directory`/bundle. Each machine is its address, its metro and its roles."""
    scenario_path, machines_path = directory / "scenario.toml", directory / "machines.toml"
    (directory / "lengths.csv").write_text("ContextTokens,GeneratedTokens\n200,40\n900,80\n")
    scenario_path.write_text(scenario_text + _GPU_CLASSES)
    tables = [dict(zip(("address", "metro", "roles"), row, strict=True)) for row in machines]
    machines_path.write_text(tomli_w.dumps({"machines": tables}))
    options = ("--machines", machines_path, "--output", directory / "bundle")
    return run_hearthline("fleet", "prepare", scenario_path, *options)
