"""A watchdog with the user and capabilities of its systemd unit, beside an engine of root."""

import asyncio
import contextlib
import subprocess
import sys

import psutil
import pytest

from hearthline.node.state_files import map_engine_record
from hearthline.node.watchdog.exit_handover import HandoverReceiver
from tests.support.node import build_engine_config
from tests.support.waiting import wait_until

CAPABILITIES = "+setuid,+kill,+dac_override"  # The last is for Python's files.
AS_WATCHDOG = (
    *("setpriv", "--reuid=65534"),
    *(f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}"),
)
HANDOVER_SCRIPT = """
import os, pathlib, sys, types
from hearthline.node.watchdog.exit_handover import send_continue_signals
targets = tuple(map(int, sys.argv[2:]))
send_continue_signals(types.SimpleNamespace(path=pathlib.Path(sys.argv[1])), targets, 0)
os.kill(targets[0], 0)
"""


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


async def test_handover_keeps_the_watchdogs_capabilities(tmp_path, processes):
    record = map_engine_record(tmp_path, build_engine_config())
    for process in processes:
        process.suspend()
    wait_until(lambda: count_stopped(processes) == len(processes))
    with contextlib.closing(HandoverReceiver()) as receiver:
        receiver.open_socket(tmp_path)
        with run_as_watchdog(processes, "-c", HANDOVER_SCRIPT, record.path) as watchdog:
            assert await asyncio.to_thread(watchdog.wait) == 0
        assert count_stopped(processes) == len(processes)
        receiver.continue_engine(record)
    wait_until(lambda: not count_stopped(processes))
