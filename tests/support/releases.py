"""The previous release's real code, taken from the repository's history."""

import subprocess
import sys
from pathlib import Path

import pytest

PREVIOUS_RELEASE_COMMIT = "6a48a01"


def extract_previous_release(output_directory: Path) -> tuple[str, ...]:
    """Return the command that runs `hearthline` 0.6.0. Its child processes run 0.6.0 too."""
    command = ["git", "archive", PREVIOUS_RELEASE_COMMIT, "src"]
    archive = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
    if archive.returncode:
        pytest.skip(f"this checkout lacks commit {PREVIOUS_RELEASE_COMMIT}")
    output_directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-x", "-C", output_directory], input=archive.stdout, check=True)
    return ("env", f"PYTHONPATH={output_directory / 'src'}", sys.executable, "-m", "hearthline")
