"""The previous release's real code, taken from the repository's history."""

import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

PREVIOUS_RELEASE_COMMIT = "6a48a01"
_REPOSITORY = Path(__file__).parents[2]
_RELEASE_DIRECTORY = _REPOSITORY / ".tools" / f"release-{PREVIOUS_RELEASE_COMMIT}"
"""Shared by all tests and runs, so that the code is compiled once."""


def extract_previous_release() -> tuple[str, ...]:
    """Return the command that runs `hearthline` 0.6.0. Its child processes run 0.6.0 too."""
    source_directory = _RELEASE_DIRECTORY / "src"
    if not source_directory.exists():
        command = ["git", "archive", PREVIOUS_RELEASE_COMMIT, "src"]
        archive = subprocess.run(command, cwd=_REPOSITORY, capture_output=True)
        if archive.returncode:
            pytest.skip(f"this checkout lacks commit {PREVIOUS_RELEASE_COMMIT}")
        _RELEASE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=_RELEASE_DIRECTORY) as directory:
            subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
            try:
                Path(directory, "src").rename(source_directory)
            except OSError:
                assert source_directory.exists()  # Another worker has extracted it meanwhile.
    return ("env", f"PYTHONPATH={source_directory}", sys.executable, "-m", "hearthline")
