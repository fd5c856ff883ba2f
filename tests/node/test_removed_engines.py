"""Guards with several removed engines, whose processes only sleep."""

import asyncio
import contextlib
import subprocess

import psutil
import pytest

from hearthline.node.engine_record import EXITED_DIGEST, Phase
from hearthline.node.panels.config import FixedPanelConfig
from hearthline.node.state_files import WATCHDOG_PID_FILE, lock_pid_file, map_engine_record
from hearthline.node.watchdog import exits, removed_engines
from hearthline.node.watchdog.processes import _read_start_ticks
from hearthline.runtime import read_lease_clock
from tests.support.node import build_engine_config, build_node_config


class RemovedEngine:
    def __init__(self, stack, directory, port, active_watts):
        child = stack.enter_context(subprocess.Popen(["sleep", "600"], start_new_session=True))
        stack.callback(child.kill)
        self.process = psutil.Process(child.pid)
        self.process.suspend()
        (pid_path := directory / f"{port}.pid").write_text(str(child.pid))
        self.config = build_engine_config(
            url=f"http://127.0.0.1:{port}",
            pid_path=pid_path,
            slots=1,
            idle_watts=0,
            active_watts=active_watts,
            watts_per_slot=0,
        )
        self.record = record = map_engine_record(directory, self.config)
        record.process_id, record.process_start_ticks = child.pid, _read_start_ticks(child.pid)
        record.phase, record.config_digest = Phase.SUSPENDED, EXITED_DIGEST
        record.suspended_count = record.unverified_count = 1
        record.unverified_at = read_lease_clock()


@pytest.mark.parametrize(
    ("first_watts", "guard_count"), [(400, 1), (200, 2)], ids=["K2561", "K2562"]
)
async def test_only_an_engine_that_fits_reserves_watts_and_resumes(
    tmp_path, monkeypatch, first_watts, guard_count
):
    async def start_guard(*engines):
        config = build_node_config(
            state_directory=tmp_path,
            engines=tuple(engine.config for engine in engines),
            panel=FixedPanelConfig(300),
            panel_url=None,
        )
        stack.callback(asyncio.create_task(exits.serve_guard(config)).cancel)
        async with asyncio.timeout(60):
            while not any(engine.record.checked_at for engine in engines):
                await asyncio.sleep(0.05)

    monkeypatch.setattr(removed_engines, "NOTICE_S", 0.2)
    with contextlib.ExitStack() as stack:
        stack.enter_context(lock_pid_file(tmp_path / WATCHDOG_PID_FILE))
        first, second = (
            RemovedEngine(stack, tmp_path, *each) for each in [(1, first_watts), (2, 150)]
        )
        await (start_guard(first, second) if guard_count == 1 else start_guard(second))
        async with asyncio.timeout(60):
            while second.record.phase != Phase.RUNNING:
                await asyncio.sleep(0.05)
        if guard_count == 2:
            await start_guard(first)
        await asyncio.sleep(1)
        reserved_until = second.record.reserved_until
        await asyncio.sleep(1)
        assert second.record.reserved_until == reserved_until > read_lease_clock()
        assert (first.record.reserved_until, first.process.status()) == (0, psutil.STATUS_STOPPED)
