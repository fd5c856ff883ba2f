"""Homes with a real watchdog process."""

import contextlib
from asyncio import sleep
from pathlib import Path
from signal import SIGKILL, SIGSTOP

import psutil

from hearthline.node.engine_record import EngineRecord
from hearthline.node.watchdog.enforcer import Enforcer
from tests.support.node import (
    ScriptedPanel,
    build_engine_config,
    build_node_config,
    run_in_virtual_time,
)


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


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True
