"""What the watchdog does to a managed engine during a pause or quiet hours."""

import asyncio
import os
import pwd
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.node.engine_record import WAITING_FOR_POWER
from hearthline.node.panels.http import HttpPanel
from hearthline.node.pauses import set_paused
from hearthline.node.state_files import AGENT_PID_FILE, lock_pid_file, map_engine_record
from hearthline.node.watchdog.enforcer import HANG_TIMEOUT_S, LOAD_TIMEOUT_S, Enforcer
from hearthline.node.watchdog.main import serve_watchdog
from hearthline.node.watchdog.managed_engine import ManagedEngine
from hearthline.runtime import Runtime, read_lease_clock
from tests.support.node import (
    FULL_WATTS,
    build_engine_config,
    build_node_config,
    run_in_virtual_time,
)
from tests.support.watchdog import WatchedHome

ENGINE = build_engine_config(kind="ollama", model_path=Path("model"))


async def create_loading_home(runtime):
    home, config = WatchedHome(runtime), build_node_config(engines=(ENGINE,))
    home.is_paused = Mock(return_value=False)
    enforcer = Enforcer(config, runtime, home.panel, [home.engine], lambda: True, home.is_paused)
    await asyncio.sleep(1)
    runtime.spawn_task(enforcer.run(Mock()))
    await asyncio.sleep(1)
    return home


with_loading_home = run_in_virtual_time(create_loading_home)


@pytest.mark.parametrize("quiet_hours", [(), ("00:00-24:00",)])
async def test_managed_engine_starts_only_after_the_pause(tmp_path, monkeypatch, quiet_hours):
    async def watch_budget(panel, handle_confirmation):
        while True:
            handle_confirmation(FULL_WATTS, read_lease_clock())
            await asyncio.sleep(0.05)

    has_started = asyncio.Event()
    monkeypatch.setattr(HttpPanel, "watch_budget", watch_budget)
    monkeypatch.setattr(ManagedEngine, "start_process", lambda _: has_started.set())
    config = build_node_config(
        state_directory=tmp_path,
        engines=(ENGINE,),
        engine_user=pwd.getpwuid(os.geteuid()).pw_name,
        watchdog="external",
        quiet_hours=quiet_hours,
    )
    record = map_engine_record(tmp_path, ENGINE)
    set_paused(config, not quiet_hours)
    async with asyncio.timeout(30), asyncio.TaskGroup() as tasks:
        watchdog = tasks.create_task(serve_watchdog(lambda: config))
        while not 0 < record.lease_asked_at < record.checked_at:
            await asyncio.sleep(0.001)
        assert not has_started.is_set()
        set_paused(config := replace(config, quiet_hours=()), False)
        with lock_pid_file(tmp_path / AGENT_PID_FILE):
            await has_started.wait()
        watchdog.cancel()


@with_loading_home
async def test_load_that_a_cut_suspended_continues_only_after_the_pause(home):
    await home.set_budget(0, 5)
    home.is_paused.return_value = True
    await home.set_budget(FULL_WATTS, 2 * LOAD_TIMEOUT_S)
    assert home.engine.signals == [SIGSTOP]
    home.is_paused.return_value = False
    await asyncio.sleep(10)
    assert home.engine.signals == [SIGSTOP, SIGCONT]


@with_loading_home
async def test_hang_timeout_starts_with_a_deferred_load(home):
    record = home.engine.record
    record.ready_at = record.unhealthy_since = home.runtime.get_time()
    record.health_error = f"the model is not loaded: {WAITING_FOR_POWER}".encode()
    await asyncio.sleep(2 * LOAD_TIMEOUT_S)
    record.is_load_requested = True
    await asyncio.sleep(HANG_TIMEOUT_S - 1)
    assert not home.engine.signals
    await asyncio.sleep(2)
    assert home.engine.signals == [SIGKILL]


@pytest.mark.parametrize("has_served", [False, True])
async def test_deferred_restart_is_a_failure_only_after_a_failed_start(tmp_path, has_served):
    engine = replace(ENGINE, kind="llama-server", program="false")
    user_name = pwd.getpwuid(os.geteuid()).pw_name
    config = build_node_config(state_directory=tmp_path, engines=(engine,), engine_user=user_name)
    watched = ManagedEngine(config, engine, Runtime(read_lease_clock))
    watched.start_process()
    watched.record.ready_at = read_lease_clock() * has_served
    async with asyncio.timeout(30):
        while watched.find_process_id() or b"status 1" not in watched.record.process_error:
            await asyncio.sleep(0.01)
    assert watched.record.process_error.decode().endswith(WAITING_FOR_POWER) == has_served
