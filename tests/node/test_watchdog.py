"""The watchdog's decisions, in virtual time."""

from asyncio import sleep
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

from hearthline.node.state_files import EngineRecord, Phase
from hearthline.node.watchdog.enforcer import Enforcer
from tests.support.node import (
    FULL_WATTS,
    IDLE_WATTS,
    SLOT_WATTS,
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

    def find_process_id(self):
        return self.process_id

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

    def start_watchdog(self):
        config = build_node_config(engines=(build_engine_config(),) * 2)
        enforcer = Enforcer(
            config, self.runtime, self.panel, self.engines, lambda: self.is_agent_alive
        )
        self.runtime.spawn_task(enforcer.run())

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


@pytest.mark.parametrize("budget_watts", [0, 2 * IDLE_WATTS + 2 * SLOT_WATTS, None])
@with_busy_home
async def test_overrunning_engine_is_suspended_between_2_5_and_3_s(home, budget_watts):
    await home.set_budget(budget_watts, 2.5)
    assert not home.engine.signals
    await sleep(0.4)
    assert [engine.signals for engine in home.engines] == [[SIGSTOP], []]


@with_busy_home
async def test_clean_reclaim_sends_no_signal(home):
    await home.set_budget(0, 2.3)
    home.engine.set_counts(0, 0)
    await sleep(10)
    assert not home.engine.signals


@with_busy_home
async def test_gauge_overrides_the_stale_count_of_a_dead_agent(home):
    home.engine.active_count = 0
    await home.set_budget(0, 10)
    assert not home.engine.signals


@with_busy_home
async def test_partial_cut_suspends_only_as_many_engines_as_necessary(home):
    home.engines[1].set_counts(2, 2)
    await home.set_budget(2 * IDLE_WATTS + 2 * SLOT_WATTS, 10)
    assert [engine.signals for engine in home.engines] == [[SIGSTOP], []]


@with_busy_home
async def test_engine_resumes_only_with_cancelled_work_and_a_lease_that_covers_it(home):
    await home.set_budget(0, 3)
    await home.set_budget(FULL_WATTS, 5)
    await home.set_budget(2 * IDLE_WATTS + 2 * SLOT_WATTS, 1)
    home.engine.set_counts(3, 0)
    await sleep(5)
    assert home.engine.signals == [SIGSTOP]
    await home.set_budget(FULL_WATTS, 1)
    assert home.engine.record.phase == Phase.DRAINING
    home.engine.set_counts(0, 0)
    await sleep(5)
    assert (home.engine.signals, home.engine.record.phase) == ([SIGSTOP, SIGCONT], Phase.RUNNING)


@with_busy_home
async def test_resumed_engine_that_keeps_its_old_work_is_killed(home):
    await home.set_budget(0, 3)
    home.cancel_calls(home.engine)
    await home.set_budget(FULL_WATTS, 5)
    assert home.engine.signals == [SIGSTOP, SIGCONT, SIGKILL]
    home.engine.set_counts(0, 0)
    home.engine.process_id = 101
    await sleep(1)
    assert home.engine.record.phase == Phase.RUNNING


@pytest.mark.parametrize("active_count", [None, 3])
@with_busy_home
async def test_engine_that_ignored_a_cancel_is_killed_when_power_returns(home, active_count):
    home.engine.active_count = active_count
    await home.set_budget(0, 2.25)
    home.cancel_calls(home.engine)
    await sleep(10)
    assert home.engine.signals == [SIGSTOP]
    await home.runtime.cancel_tasks()
    home.start_watchdog()
    await home.set_budget(FULL_WATTS, 5)
    assert home.engine.signals == [SIGSTOP, SIGKILL]


@with_busy_home
async def test_engine_that_had_no_time_to_read_a_cancel_is_resumed(home):
    await home.set_budget(0, 2.65)
    home.cancel_calls(home.engine)
    await sleep(1)
    await home.set_budget(FULL_WATTS, 1)
    assert home.engine.signals == [SIGSTOP, SIGCONT]


@with_busy_home
async def test_gauge_shows_that_the_engine_obeyed_a_paused_agent(home):
    home.cancel_calls(home.engine, uncancelled_count=2)
    home.engine.active_count = 2
    await home.set_budget(0, 3)
    home.engine.set_counts(2, 0)
    await home.set_budget(FULL_WATTS, 1)
    assert home.engine.signals == [SIGSTOP, SIGCONT]


@pytest.mark.parametrize(("active_count", "expected_signal"), [(None, SIGCONT), (1, SIGKILL)])
@with_busy_home
async def test_only_a_gauge_shows_that_work_outlived_the_agent(home, active_count, expected_signal):
    home.is_agent_alive, home.engine.active_count = False, active_count
    await home.set_budget(0, 3)
    home.engine.set_counts(3, 0)
    await home.set_budget(FULL_WATTS, 1)
    assert home.engine.signals == [SIGSTOP, expected_signal]


@with_busy_home
async def test_partial_cut_suspends_the_engine_with_cancelled_work_first(home):
    home.engines[1].set_counts(1, 1)
    home.cancel_calls(home.engines[1])
    await home.set_budget(2 * IDLE_WATTS + 3 * SLOT_WATTS, 10)
    assert [engine.signals for engine in home.engines] == [[], [SIGSTOP]]


@with_busy_home
async def test_restarted_watchdog_resumes_what_its_predecessor_suspended(home):
    await home.set_budget(0, 3)
    await home.runtime.cancel_tasks()
    home.engine.set_counts(0, 0)
    home.start_watchdog()
    await home.set_budget(FULL_WATTS, 1)
    assert home.engine.signals == [SIGSTOP, SIGCONT]


@with_busy_home
async def test_watchdog_that_starts_without_a_panel_enforces_0_watts(home):
    await home.runtime.cancel_tasks()
    home.start_watchdog()
    await home.set_budget(None, 1)
    assert home.engine.signals == [SIGSTOP]


@pytest.mark.parametrize(("budget_watts", "expected_signals"), [(FULL_WATTS, []), (0, [SIGSTOP])])
@with_busy_home
async def test_new_work_is_suspended_unless_the_budget_rises(home, budget_watts, expected_signals):
    home.engine.set_counts(1, 1)
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 5)
    home.engine.set_counts(3, 3)
    await sleep(0.45)
    await home.set_budget(budget_watts, 0.55)
    assert home.engine.signals == expected_signals
