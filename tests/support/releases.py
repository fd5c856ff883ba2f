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
    source_directory = _REPOSITORY / ".tools" / f"release-{commit}" / "src"
    if not source_directory.exists():
        command = ["git", "archive", commit, "src"]
        archive = subprocess.run(command, cwd=_REPOSITORY, capture_output=True)
        if archive.returncode:
            pytest.skip(f"this checkout lacks commit {commit}")
        source_directory.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=source_directory.parent) as directory:
            subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
            try:
                Path(directory, "src").rename(source_directory)
            except OSError:
                assert source_directory.exists()  # Another worker has extracted it meanwhile.
    return ("env", f"PYTHONPATH={source_directory}", sys.executable, "-m", "hearthline")


def extract_previous_release() -> tuple[str, ...]:
    return extract_release("0.6.0")
