"""The `hearthline` command as a user runs it."""

import contextlib
import subprocess
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import psutil

from hearthline.testbed.cluster.description import (
    DESCRIPTION_FILE,
    ClusterDescription,
    read_description,
)
from tests.support.waiting import wait_until

HEARTHLINE = (sys.executable, "-m", "hearthline")


def run_hearthline(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [*HEARTHLINE, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=150)


def find_children(argument_part: str) -> list[psutil.Process]:
    """Return the children with `argument_part` in their command line. A zombie has none."""
    children = []
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if argument_part in " ".join(child.cmdline()):
                children.append(child)
    return children


@dataclass
class UpProcess:
    process: subprocess.Popen[bytes]
    description: ClusterDescription
    output_path: Path

    def wait_for_output(self, text: str) -> str:
        wait_until(lambda: text in self.output_path.read_text() or self.process.poll() is not None)
        output = self.output_path.read_text()
        assert text in output
        return output

    def list_descendants(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children(recursive=True)


@contextlib.contextmanager
def run_up(
    state_directory: Path, *arguments: str, program: Sequence[str] = HEARTHLINE
) -> Iterator[UpProcess]:
    """Run `hearthline up` with two homes on free ports, from the parent of `state_directory`."""
    output_path = state_directory.with_suffix(".out")
    command = [*program, "up", "--state-dir", state_directory.name, "--port", "0", "--nodes", "2"]
    with output_path.open("wb") as output:
        process = subprocess.Popen(
            [*command, *arguments], cwd=state_directory.parent, stdout=output, stderr=output
        )
    try:
        wait_until(lambda: "is ready" in output_path.read_text() or process.poll() is not None)
        assert (state_directory / DESCRIPTION_FILE).exists(), output_path.read_text()
        yield UpProcess(process, read_description(state_directory), output_path)
    finally:
        process.terminate()
        process.wait()
