"""A watchdog with the user and capabilities of its systemd unit, beside an engine of root."""

import contextlib
import subprocess
import sys

import psutil
import pytest

from hearthline.node.state_files import map_engine_record
from tests.support.node import build_engine_config
from tests.support.waiting import wait_until

CAPABILITIES = "+setuid,+kill,+dac_override"  # The last is for Python's files.
AS_WATCHDOG = (
    *("setpriv", "--reuid=65534"),
    *(f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}"),
)


@pytest.fixture
def processes():
    if subprocess.run([*AS_WATCHDOG, "true"], check=False).returncode:
        pytest.skip("changing the user needs root with CAP_DAC_OVERRIDE")
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(psutil.Popen(["sleep", "600"])) for _ in range(2)]
        for process in processes:
            stack.callback(process.kill)
        yield processes


def count_stopped(processes):
    return sum(process.status() == psutil.STATUS_STOPPED for process in processes)


def run_as_watchdog(processes, *arguments):
    command = [*AS_WATCHDOG, sys.executable, "-B", *arguments, *(str(p.pid) for p in processes)]
    return subprocess.Popen(command, stdin=subprocess.PIPE)


def test_stop_timer_stops_every_process(tmp_path, processes):
    record = map_engine_record(tmp_path, build_engine_config())
    record.stop_at = 1.0
    module = "hearthline.node.watchdog.stop_timer"
    with run_as_watchdog(processes, "-m", module, record.path, "1", "0") as timer:
        record.timer_process_id = timer.pid
    assert record.armed_process_id == timer.pid
    wait_until(lambda: count_stopped(processes) == len(processes))
