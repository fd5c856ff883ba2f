"""No other test runs the measurement scripts, so a renamed module would break them unnoticed."""

import runpy
from pathlib import Path

import pytest

SCRIPTS_DIRECTORY = Path(__file__).parents[2] / "scripts"
SCRIPT_PATHS = [SCRIPTS_DIRECTORY / "soak", *sorted(SCRIPTS_DIRECTORY.glob("*-benchmark"))]


@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.name)
def test_script_imports_and_defines_its_command(monkeypatch, path):
    monkeypatch.syspath_prepend(SCRIPTS_DIRECTORY)
    assert callable(runpy.run_path(str(path))["main"])
