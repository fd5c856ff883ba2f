"""The real code of earlier releases, taken from the repository's history."""

import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import pytest

RELEASE_COMMITS = {"0.6.0": "6a48a01", "0.7.0": "f0b9497", "0.8.0": "67aa66a", "0.9.0": "33e50d58"}
MIGRATED_RELEASES = ("0.6.0", "0.7.0", "0.8.0")
"""The releases whose journal has an earlier format, and which have no object store."""
_REPOSITORY = Path(__file__).parents[2]


def shift_clock(program: Sequence[str], wall_time: float, directory: Path) -> tuple[str, ...]:
    """Return a command that runs `program` with a wall clock that shows `wall_time` now."""
    if not shutil.which("cc"):
        pytest.skip("cc is not installed")
    source, library = Path(__file__).with_name("clock_offset.c"), directory / "clock_offset.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    offset_s = round(wall_time - time.time())
    return ("env", f"LD_PRELOAD={library}", f"CLOCK_OFFSET_S={offset_s}", *program)


def extract_release(release: str) -> tuple[str, ...]:
    """Return the command that runs `hearthline` of `release`, as its child processes then do.

    All tests and runs share the directory, so that the code is compiled once.
    """
    commit = RELEASE_COMMITS[release]
    directory = _REPOSITORY / ".tools" / "releases" / commit
    if not directory.exists():
        command = ["git", "archive", f"--prefix={commit}/", commit, "src", "deploy"]
        archive = subprocess.run(command, cwd=_REPOSITORY, capture_output=True)
        if archive.returncode:
            pytest.skip(f"this checkout lacks commit {commit}")
        directory.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=directory.parent) as staging_directory:
            subprocess.run(["tar", "-x", "-C", staging_directory], input=archive.stdout, check=True)
            try:
                Path(staging_directory, commit).rename(directory)
            except OSError:
                assert directory.exists()  # Another worker has extracted it meanwhile.
    return ("env", f"PYTHONPATH={directory / 'src'}", sys.executable, "-m", "hearthline")
