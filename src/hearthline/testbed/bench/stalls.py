"""Runs the ticker beside a cluster, and reads the stalls that it recorded."""

import contextlib
import subprocess
import sys
from collections.abc import Iterator

from hearthline.testbed.bench import ticker
from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.history import Stall
from hearthline.testbed.record_file import read_records

_STALL_LOG_FILE = "stalls.jsonl"


@contextlib.contextmanager
def record_stalls(state: StateDirectory, machine: str = "") -> Iterator[None]:
    with (
        (state.path / _STALL_LOG_FILE).open("ab") as log,
        subprocess.Popen(
            [sys.executable, "-m", ticker.__name__, machine, state.data_path or state.path],
            stdin=subprocess.PIPE,
            stdout=log,
            start_new_session=True,  # It gets the CPU weight of a router.
        ) as process,
    ):
        try:
            yield
        finally:
            process.kill()


def read_stalls(state: StateDirectory) -> list[Stall]:
    path = state.path / _STALL_LOG_FILE
    return read_records(path, Stall) if path.exists() else []
