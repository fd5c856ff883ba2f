"""Homes with a real watchdog process."""

import asyncio
import contextlib
import subprocess
from asyncio import sleep
from pathlib import Path
from signal import SIGKILL, SIGSTOP

import psutil

from hearthline.node.engine_record import AgentPhase, EngineRecord, Phase
from hearthline.node.panels.http import HttpPanel
from hearthline.node.state_files import AGENT_PID_FILE, map_engine_record
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.node.watchdog.main import serve_watchdog
from hearthline.node.watchdog.processes import ExternalEngine
from hearthline.runtime import read_lease_clock
from tests.support.node import (
    ScriptedPanel,
    build_engine_config,
    build_node_config,
    run_in_virtual_time,
)
from tests.support.waiting import wait_until


class ScriptedProcess:
    def __init__(self):
        self.record = EngineRecord()
        self.process_id = 100
        self.active_count = None
        self.signals = []
        self.start_count = 0

    def find_process_id(self):
        return self.process_id

    def is_start_due(self):
        return True

    def start_process(self):
        self.start_count += 1
        self.process_id = 100 + self.start_count

    def set_stop_deadline(self, stop_at):
        self.record.stop_at = stop_at

    def is_stopped(self):
        return self.signals[-1:] == [SIGSTOP]

    def send_signal(self, number):
        self.signals.append(number)
        if number == SIGKILL:
            self.process_id = None

    async def fetch_active_count(self, timeout_s):
        await sleep(timeout_s)
        return self.active_count

    def set_counts(self, charged_count, uncancelled_count):
        self.record.charged_count, self.record.uncancelled_count = charged_count, uncancelled_count


class WatchedHome:
    def __init__(self, runtime):
        self.runtime = runtime
        self.panel = ScriptedPanel(runtime)
        self.engines = [ScriptedProcess(), ScriptedProcess()]
        self.engine = self.engines[0]
        self.is_agent_alive = True
        self.relayed_answers = []
        self.stop_deadlines_at_relay = []
        self.engine_config = build_engine_config()

    def start_watchdog(self):
        config = build_node_config(engines=(self.engine_config, build_engine_config()))
        enforcer = Enforcer(
            config, self.runtime, self.panel, self.engines, lambda: self.is_agent_alive
        )
        self.runtime.spawn_task(enforcer.run(self.record_answer))

    def record_answer(self, *answer):
        self.relayed_answers.append(answer)
        self.stop_deadlines_at_relay.append(self.engine.record.stop_at)

    def cancel_calls(self, engine, uncancelled_count=0):
        engine.record.uncancelled_count = uncancelled_count
        engine.record.cancelled_at = self.runtime.get_time()

    async def set_budget(self, budget_watts, duration_s):
        self.panel.budget_watts = budget_watts
        await sleep(duration_s)


async def create_home(runtime):
    home = WatchedHome(runtime)
    home.engine.set_counts(3, 3)
    home.start_watchdog()
    await sleep(1.001)
    return home


with_busy_home = run_in_virtual_time(create_home)


async def create_managed_home(runtime):
    home = WatchedHome(runtime)
    home.engine_config = build_engine_config(kind="llama-server", model_path=Path("model.gguf"))
    home.engine.process_id, home.panel.budget_watts = None, 0
    home.start_watchdog()
    await sleep(1.001)
    return home


async def stop_watchdog_beside_orphaned_call(
    tmp_path, monkeypatch, active_counts, budget_watts, agent_phase=AgentPhase.RUNNING
):
    """Return whether the owner's engine stays stopped. Its gauge repeats the last count."""

    async def watch_budget(panel, handle_confirmation):
        while True:
            handle_confirmation(budget_watts, read_lease_clock())
            await asyncio.sleep(0.05)

    async def fetch_active_count(engine, timeout_s):
        return active_counts.pop(0) if len(active_counts) > 1 else active_counts[0]

    monkeypatch.setattr(HttpPanel, "watch_budget", watch_budget)
    monkeypatch.setattr(ExternalEngine, "fetch_active_count", fetch_active_count)
    monkeypatch.setattr("hearthline.node.watchdog.main._ORPHAN_EXIT_TIMEOUT_S", 3, raising=False)
    monkeypatch.setattr("hearthline.node.watchdog.main._FILE_CHECK_INTERVAL_S", 0.01)
    engine = build_engine_config(kind="llama-server", pid_path=tmp_path / "engine.pid")
    config = build_node_config(state_directory=tmp_path, engines=(engine,), watchdog="external")
    record = map_engine_record(tmp_path, engine)
    record.charged_count, record.agent_phase = 1, agent_phase
    (tmp_path / AGENT_PID_FILE).touch()
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(process.kill)
        watchdog = asyncio.create_task(serve_watchdog(lambda: config))
        while not record.checked_at:
            await asyncio.sleep(0.01)
        engine.pid_path.write_text(f"{process.pid}\n")
        while not record.armed_process_id or not (budget_watts or record.phase == Phase.SUSPENDED):
            await asyncio.sleep(0.01)
        timer = psutil.Process(record.armed_process_id)
        watchdog.cancel()
        await asyncio.wait([watchdog])
        wait_until(lambda: has_exited(timer))
        # The kernel sends SIGSTOP before the timer has exited, but the engine may not have run yet.
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=3)
        return process.returncode is None


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True
