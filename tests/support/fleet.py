"""The input files of `hearthline fleet`."""

import subprocess
import tomllib
from collections.abc import Iterable
from pathlib import Path

import tomli_w

from tests.support.bench import FAST_GPU_CLASS, write_lengths
from tests.support.commands import run_hearthline


def prepare_bundle(
    directory: Path, scenario_text: str, machines: Iterable[tuple[str, str, list[str]]]
) -> subprocess.CompletedProcess[str]:
    """Write `directory`/bundle. Each machine is its address, its metro and its roles."""
    scenario_path, machines_path = directory / "scenario.toml", directory / "machines.toml"
    write_lengths(directory, short_output_tokens=40)
    scenario_path.write_text(
        tomli_w.dumps(tomllib.loads(scenario_text) | {"gpu_classes": [FAST_GPU_CLASS]})
    )
    tables = [dict(zip(("address", "metro", "roles"), row, strict=True)) for row in machines]
    machines_path.write_text(tomli_w.dumps({"machines": tables}))
    options = ("--machines", machines_path, "--output", directory / "bundle")
    return run_hearthline("fleet", "prepare", scenario_path, *options)
