"""The real code of earlier releases, taken from the repository's history."""

import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

RELEASE_COMMITS = {"0.6.0": "6a48a01", "0.7.0": "f0b9497", "0.8.0": "67aa66a"}
_REPOSITORY = Path(__file__).parents[2]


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
