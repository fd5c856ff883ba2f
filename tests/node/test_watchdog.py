"""The watchdog's decisions, in virtual time."""

import math
from asyncio import sleep
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

from hearthline.node.engine_record import Phase
from hearthline.node.time_budget import KILL_TIMER_S
from tests.support.expected_failures import expect_failure
from tests.support.node import (
    FULL_WATTS,
    IDLE_WATTS,
    SLOT_WATTS,
    run_in_virtual_time,
)
from tests.support.watchdog import (
    create_managed_home,
    with_busy_home,
)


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
async def test_watchdog_that_starts_without_a_panel_or_a_lease_enforces_0_watts(home):
    await home.runtime.cancel_tasks()
    for engine in home.engines:
        engine.record.lease_asked_at = 0
    home.start_watchdog()
    await home.set_budget(None, 1)
    assert home.engine.signals == [SIGSTOP]


@with_busy_home
async def test_new_work_is_suspended_unless_the_watchdog_has_relayed_a_rise(home):
    home.engine.set_counts(1, 1)
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 5)
    home.panel.budget_watts += SLOT_WATTS
    while home.relayed_answers[-1][0] != home.panel.budget_watts:
        await sleep(0.001)
    home.engine.set_counts(2, 2)
    await sleep(5)
    assert not home.engine.signals
    home.engine.set_counts(3, 3)
    await sleep(0.4)
    assert home.engine.signals == [SIGSTOP]


@with_busy_home
async def test_restarted_watchdog_honours_the_inherited_lease_and_no_more(home):
    await home.runtime.cancel_tasks()
    home.start_watchdog()
    await home.set_budget(None, 2.5)
    assert not home.engine.signals
    await sleep(0.4)
    assert home.engine.signals == [SIGSTOP]


@with_busy_home
async def test_stop_deadline_is_always_ahead_and_within_3_s_of_any_cut(home):
    rng, record, get_time = home.runtime.rng, home.engine.record, home.runtime.get_time
    covered_at = get_time()
    for _ in range(2000):
        if home.panel.budget_watts == FULL_WATTS:
            covered_at = get_time()
        if rng.random() < 0.05:
            home.panel.budget_watts = rng.choice([FULL_WATTS, 2 * IDLE_WATTS + SLOT_WATTS, 0, None])
        assert record.stop_at > get_time()
        if record.phase != Phase.RUNNING:
            home.engine.set_counts(0, 0)
        elif record.charged_count:
            assert record.stop_at < covered_at + 3
        elif home.relayed_answers[-1][0] == home.panel.budget_watts == FULL_WATTS:
            home.engine.set_counts(3, 3)
        await sleep(0.07)
    assert home.engine.signals.count(SIGSTOP) > 3


@with_busy_home
async def test_stop_deadline_is_extended_before_the_agent_gets_a_renewal(home):
    await sleep(5)
    expected_deadlines = [answer[1] + KILL_TIMER_S for answer in home.relayed_answers]
    assert len(expected_deadlines) > 10
    assert home.stop_deadlines_at_relay[1:] == expected_deadlines[1:]


@pytest.mark.parametrize("budget_watts", [0, 2 * IDLE_WATTS + SLOT_WATTS])
@with_busy_home
async def test_cut_does_not_extend_the_stop_deadline_of_work_since_the_last_check(
    home, budget_watts
):
    home.engine.set_counts(0, 0)
    await sleep(1.1)
    expected_deadline = home.engine.record.stop_at
    home.engine.set_counts(3, 3)
    home.panel.budget_watts = budget_watts
    while not home.engine.signals:
        assert home.runtime.get_time() < home.engine.record.stop_at <= expected_deadline + 1e-9
        await sleep(0.01)


@with_busy_home
async def test_prefill_that_no_gauge_shows_is_suspended_and_then_resumed(home):
    home.engine.set_counts(0, 0)
    home.engine.record.hidden_work_until = home.runtime.get_time() + 60
    await home.set_budget(0, 2.9)
    assert home.engine.signals == [SIGSTOP]
    await sleep(600)
    await home.set_budget(FULL_WATTS, 10)
    await home.set_budget(0, 2.9)
    assert home.engine.signals == [SIGSTOP, SIGCONT, SIGSTOP]
    await home.set_budget(FULL_WATTS, 60)
    await home.set_budget(0, 10)
    assert home.engine.signals == [SIGSTOP, SIGCONT] * 2


@with_busy_home
async def test_gauge_of_0_does_not_override_an_open_prefill(home):
    home.engine.active_count, home.engine.record.hidden_work_until = 0, math.inf
    await home.set_budget(0, 2.9)
    assert home.engine.signals == [SIGSTOP]


@run_in_virtual_time(create_managed_home)
async def test_managed_engine_loads_its_model_only_under_a_lease(home):
    assert home.engine.start_count == 0
    await home.set_budget(FULL_WATTS, 1)
    await home.set_budget(0, 2.9)
    assert (home.engine.start_count, home.engine.signals) == (1, [SIGSTOP])
    await home.set_budget(FULL_WATTS, 10)
    home.engine.record.ready_at = home.runtime.get_time()
    await home.set_budget(0, 10)
    assert (home.engine.start_count, home.engine.signals) == (1, [SIGSTOP, SIGCONT])


@pytest.mark.parametrize("field", ["unhealthy_since", "cancelled_at"])
@run_in_virtual_time(create_managed_home)
async def test_managed_engine_that_hangs_is_restarted(home, field):
    await home.set_budget(FULL_WATTS, 1)
    home.engine.record.ready_at = home.runtime.get_time()
    setattr(home.engine.record, field, home.runtime.get_time())
    await sleep(59)
    assert not home.engine.signals
    await sleep(120)
    assert (home.engine.start_count, home.engine.signals) == (2, [SIGKILL])


@pytest.mark.parametrize("is_agent_alive", [True, False])
@with_busy_home
async def test_calls_of_an_agent_that_hangs_are_suspended_after_10_s(home, is_agent_alive):
    home.is_agent_alive = is_agent_alive
    home.engine.record.agent_checked_at = home.runtime.get_time()
    await sleep(9.5)
    assert not home.engine.signals
    await sleep(1)
    assert [engine.signals for engine in home.engines] == [[SIGSTOP] * is_agent_alive, []]
    home.engine.set_counts(0, 0)
    await sleep(5)
    assert home.engine.record.phase == Phase.RUNNING


@run_in_virtual_time(create_managed_home)
async def test_managed_engine_never_continues_calls_that_have_moved(home):
    await home.set_budget(FULL_WATTS, 1)
    home.engine.record.ready_at = home.runtime.get_time()
    home.engine.set_counts(2, 2)
    await home.set_budget(0, 4.5)
    home.cancel_calls(home.engine)
    await sleep(1.5)
    assert home.engine.signals == [SIGSTOP]
    await home.set_budget(FULL_WATTS, 1)
    assert (home.engine.start_count, home.engine.signals) == (2, [SIGSTOP, SIGKILL])


@pytest.mark.parametrize("has_loaded", [False, True])
@with_busy_home
async def test_load_of_an_owners_engine_is_under_the_lease_after_a_kill(home, has_loaded):
    await home.set_budget(0, 2.25)
    home.cancel_calls(home.engine)
    await sleep(1)
    await home.set_budget(FULL_WATTS, 1)
    home.engine.set_counts(0, 0)
    home.engine.process_id = 101
    await sleep(1)
    if has_loaded:
        home.engine.record.loaded_at = home.engine.record.ready_at = home.runtime.get_time()
    await home.set_budget(0, 2.9)
    await home.set_budget(FULL_WATTS, 10)
    assert home.engine.signals == [SIGSTOP, SIGKILL] + [SIGSTOP, SIGCONT] * (not has_loaded)


@pytest.mark.parametrize(("slot_count", "expected"), [(0, [SIGSTOP]), (1, [SIGSTOP, SIGKILL])])
@with_busy_home
async def test_owners_engine_is_restarted_under_a_lasting_cut_that_covers_a_slot(
    home, slot_count, expected
):
    await home.set_budget(2 * IDLE_WATTS + slot_count * SLOT_WATTS, 5)
    home.engine.set_counts(0, 0)
    await sleep(55)
    assert home.engine.signals == [SIGSTOP]
    await sleep(600)
    assert home.engine.signals == expected


@with_busy_home
async def test_power_that_returns_in_steps_continues_an_owners_engine(home):
    await home.set_budget(0, 100)
    home.engine.set_counts(0, 0)
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 30)
    await home.set_budget(FULL_WATTS, 5)
    assert home.engine.signals == [SIGSTOP, SIGCONT]


@pytest.mark.parametrize("restart_delay_s", [5, 5.1, 5.2])
@with_busy_home
async def test_owners_engine_that_restarts_during_a_cut_is_suspended_at_once(home, restart_delay_s):
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 5)
    home.engine.set_counts(0, 0)
    await sleep(60)
    await home.set_budget(0, restart_delay_s)
    home.engine.process_id = 101
    await sleep(0.03)
    assert home.engine.signals == [SIGSTOP, SIGKILL, SIGSTOP]


@expect_failure("K404: it must run to read cancels")
@with_busy_home
async def test_owners_engine_never_continues_calls_that_have_moved(home):
    await home.set_budget(0, 4.5)
    home.cancel_calls(home.engine)
    await sleep(1.5)
    await home.set_budget(10_000, 1)
    assert SIGCONT not in home.engine.signals
