"""Work that no open call shows: agent and watchdog count it until there is evidence of its end."""

import asyncio
import math
from asyncio import sleep
from signal import SIGCONT, SIGKILL, SIGSTOP
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.node.engine_record import Phase
from hearthline.node.engines.health import HealthMonitor
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.status import _build_status
from hearthline.protocol.messages import Priority, Pull, StopReason
from tests.support.expected_failures import expect_failure, expect_failure_if
from tests.support.node import (
    FULL_WATTS,
    IDLE_WATTS,
    SLOT_WATTS,
    build_engine_config,
    run_in_virtual_time,
    with_home,
)
from tests.support.node_scheduling import create_calls, with_idle_home
from tests.support.watchdog import WatchedHome, create_managed_home

ONE_SLOT_WATTS = 2 * IDLE_WATTS + SLOT_WATTS


def create_gauge(*readings):
    return Mock(fetch_count=AsyncMock(side_effect=readings))


@pytest.mark.parametrize("has_failing_gauge", [False, True])
@with_idle_home
async def test_closed_call_frees_its_slot_but_a_cut_suspends_the_engine(home, has_failing_gauge):
    calls = create_calls(home, create_gauge(*[ValueError] * 99) if has_failing_gauge else None)
    calls.start_call(b"", Mock()).cancel()
    await sleep(600)
    assert (calls.charged_count, home.engine.signals) == (0, [])
    await home.set_budget(0, 2.9)
    assert home.engine.signals == [SIGSTOP]
    await home.set_budget(ONE_SLOT_WATTS, 10)
    assert (home.engine.signals, home.engine.record.phase) == ([SIGSTOP, SIGCONT], Phase.RUNNING)


@with_idle_home
async def test_partial_cut_counts_every_unverified_call(home):
    calls = create_calls(home)
    for call in [calls.start_call(b"", Mock()) for _ in range(3)]:
        call.cancel()
    await home.set_budget(ONE_SLOT_WATTS, 2.9)
    assert home.engine.signals == [SIGSTOP]


@pytest.mark.parametrize(("field", "value"), [("process_id", 101), ("active_count", 0)])
@with_idle_home
async def test_new_process_or_a_gauge_of_0_ends_unverified_work(home, field, value):
    create_calls(home).start_call(b"", Mock()).cancel()
    await sleep(1)
    setattr(home.engine, field, value)
    await home.set_budget(0, 10)
    assert not home.engine.signals


@with_idle_home
async def test_one_gauge_error_does_not_release_a_call(home):
    calls = create_calls(home, create_gauge(ValueError, *[1] * 99))
    calls.start_call(b"", Mock()).cancel()
    await sleep(2)
    assert calls.charged_count == 1


@with_idle_home
async def test_cut_suspends_the_work_of_an_earlier_agent(home):
    home.engine.set_counts(1, 1)
    await create_calls(home).wait_for_orphans()
    await home.set_budget(0, 2.9)
    assert home.engine.signals == [SIGSTOP]


@with_idle_home
async def test_cut_suspends_a_model_load_that_the_agent_requested(home):
    monitor = HealthMonitor(build_engine_config(kind="ollama"), home.engine.record, home.runtime)
    monitor.adapter.fetch_limits, monitor.adapter.load_model = AsyncMock(), asyncio.Event().wait
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            "hearthline.node.engines.health.fetch_body", AsyncMock(return_value=b'{"models":[]}')
        )
        home.runtime.spawn_task(monitor._require_model())
        await home.set_budget(FULL_WATTS, 1)
    await home.set_budget(0, 2.9)
    assert home.engine.signals == [SIGSTOP]


@run_in_virtual_time(create_managed_home)
async def test_agent_sees_the_load_of_a_managed_engine(home):
    calls, get_time = create_calls(home), home.runtime.get_time
    await home.set_budget(FULL_WATTS, 1)
    assert calls.count_hidden_slots(get_time(), includes_abandoned=False)
    home.engine.record.ready_at = get_time()
    await sleep(1)
    assert not calls.count_hidden_slots(get_time(), includes_abandoned=True)


@pytest.mark.parametrize("field", ["is_loading", "is_load_requested", "hidden_work_until"])
@with_home(gpu_count=2)
async def test_no_work_starts_beside_hidden_work_above_the_lease(home, field):
    record = home.agent.ledger.gpus[1].calls._record
    home.panel.budget_watts = ONE_SLOT_WATTS
    setattr(record, field, 1 << 40)
    await sleep(1)
    assert not isinstance(home.router.reserve(), Pull)
    setattr(record, field, 0)
    assert isinstance(home.router.reserve(), Pull)


@with_idle_home
async def test_watchdog_suspends_a_cancelled_prefill_before_a_live_one(home):
    await home.set_budget(ONE_SLOT_WATTS, 5)
    live, cancelled = home.engines
    cancelled.record.hidden_work_until = home.runtime.get_time() + 120
    live.set_counts(1, 1)
    live.active_count, live.record.hidden_work_until = 0, math.inf
    await sleep(5)
    assert (live.signals, cancelled.signals) == ([], [SIGSTOP])


@with_home()
async def test_repeated_stalls_are_recorded_until_the_next_output(home):
    record = home.agent.ledger.gpus[0].calls._record
    for _ in range(3):
        home.router.start_attempt()
        await sleep(15)
    assert record.failing_since
    home.router.start_attempt()
    home.engine.calls[-1].emit_text()
    assert not record.failing_since


@run_in_virtual_time(create_managed_home)
async def test_managed_engine_that_fails_every_call_is_restarted_once(home):
    await home.set_budget(FULL_WATTS, 1)
    record, get_time = home.engine.record, home.runtime.get_time
    record.ready_at = get_time()
    create_calls(home).record_repeated_failure(get_time() + 1)
    await sleep(70)
    record.ready_at = get_time()
    await sleep(600)
    assert (home.engine.start_count, home.engine.signals) == (2, [SIGKILL])


@run_in_virtual_time(create_managed_home)
async def test_managed_engine_returns_under_a_lasting_partial_cut(home):
    await home.set_budget(FULL_WATTS, 1)
    home.engine.record.ready_at = home.runtime.get_time()
    home.engine.set_counts(3, 3)
    await home.set_budget(ONE_SLOT_WATTS, 5)
    home.engine.set_counts(0, 0)
    await sleep(70)
    assert (home.engine.start_count, home.engine.signals) == (2, [SIGSTOP, SIGKILL])


@with_home(gpu_count=2)
async def test_flex_work_is_preempted_for_the_power_of_another_gpu(home):
    home.panel.budget_watts = ONE_SLOT_WATTS
    await sleep(5)
    flex_handle = home.router.start_attempt(gpu_index=1, priority=Priority.FLEX)
    home.engines[1].calls[0].emit_text()
    assert not isinstance(home.router.reserve(priority=Priority.FLEX), Pull)
    home.router.start_attempt()
    assert not home.engine.calls
    await sleep(0.1)
    assert home.router.get_stop_reasons(flex_handle) == [StopReason.PREEMPTED]
    assert len(home.engine.calls) == 1


@pytest.mark.parametrize("is_prefill", [False, True])
@with_home(gpu_count=2)
async def test_call_starts_only_after_abandoned_work_is_suspended(home, is_prefill):
    watched = WatchedHome(home.runtime)
    for process, gpu in zip(watched.engines, home.agent.ledger.gpus, strict=True):
        process.record = gpu.calls._record
    watched.panel.budget_watts = home.panel.budget_watts = ONE_SLOT_WATTS
    watched.start_watchdog()
    await sleep(5.1)
    other, now = watched.engines[1], home.runtime.get_time()
    if is_prefill:
        other.record.hidden_work_until = now + 120
    else:
        other.record.unverified_at, other.record.unverified_count = now, 1
    home.router.start_attempt()
    for _ in range(70):
        assert other.signals or not home.engine.calls
        await sleep(0.01)
    assert (len(home.engine.calls), watched.engine.signals, other.signals) == (1, [], [SIGSTOP])
    home.engine.calls[0].finish()
    await sleep(3)
    assert other.signals == [SIGSTOP, SIGCONT]


async def start_stream_beside_abandoned_work(home):
    """Return the watchdog's home. The budget covers two slots on one GPU, or one on each."""
    watched = WatchedHome(home.runtime)
    for process, gpu in zip(watched.engines, home.agent.ledger.gpus, strict=True):
        process.record = gpu.calls._record
    watched.panel.budget_watts = home.panel.budget_watts = ONE_SLOT_WATTS + SLOT_WATTS
    watched.start_watchdog()
    await sleep(5.1)
    record = watched.engine.record
    record.unverified_at, record.unverified_count = home.runtime.get_time(), 1
    home.router.start_attempt()
    home.engine.calls[0].emit_text()
    return watched


@with_home(gpu_count=2)
async def test_live_stream_is_not_suspended_for_a_call_on_another_gpu(home):
    watched = await start_stream_beside_abandoned_work(home)
    assert not home.agent.ledger.can_start_call(home.agent.ledger.gpus[1], home.runtime.get_time())
    await sleep(2)
    assert not watched.engine.signals
    home.engine.calls[0].finish()
    assert isinstance(home.router.reserve(gpu_index=1), Pull)


@run_in_virtual_time(create_managed_home)
async def test_load_ends_with_the_health_check_although_the_inspection_fails(home):
    await home.set_budget(FULL_WATTS, 1)
    monitor = HealthMonitor(build_engine_config(), home.engine.record, home.runtime)
    monitor._require_model = AsyncMock()
    monitor.adapter.fetch_limits = AsyncMock(side_effect=ValueError)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(ValueError, match=r"^$"):
        patch.setattr(
            "hearthline.node.engines.health.detect_adapter", AsyncMock(return_value=monitor.adapter)
        )
        await monitor._inspect_engine()
    await sleep(1)
    now = home.runtime.get_time()
    assert not create_calls(home).count_hidden_slots(now, includes_abandoned=False)


def record_abandoned_call(home, engine):
    engine.record.unverified_at, engine.record.unverified_count = home.runtime.get_time(), 1


@pytest.mark.parametrize("is_start_due", [False, True])
@run_in_virtual_time(create_managed_home)
async def test_abandoned_work_is_suspended_for_the_start_of_another_engine(home, is_start_due):
    managed, other = home.engines
    await home.set_budget(ONE_SLOT_WATTS, 1)
    managed.process_id, managed.is_start_due = None, lambda: is_start_due
    record_abandoned_call(home, other)
    await sleep(10)
    assert (managed.start_count, other.signals) == (1 + is_start_due, [SIGSTOP] * is_start_due)
    managed.record.ready_at = home.runtime.get_time()
    await sleep(600)
    assert (managed.signals, other.signals) == ([], [SIGSTOP, SIGCONT] * is_start_due)


@run_in_virtual_time(create_managed_home)
async def test_live_call_is_not_suspended_for_the_start_of_another_engine(home):
    managed, other = home.engines
    await home.set_budget(ONE_SLOT_WATTS, 1)
    managed.process_id = None
    other.set_counts(1, 1)
    await sleep(100)
    assert (managed.start_count, other.signals) == (1, [])


@run_in_virtual_time(create_managed_home)
async def test_two_engines_with_abandoned_work_return_under_a_budget_for_one(home):
    managed, other = home.engines
    await home.set_budget(FULL_WATTS, 1)
    managed.record.ready_at = home.runtime.get_time()
    for engine in home.engines:
        record_abandoned_call(home, engine)
    await home.set_budget(ONE_SLOT_WATTS, 70)
    managed.record.ready_at = home.runtime.get_time()
    await sleep(600)
    assert (managed.signals, other.signals) == ([SIGSTOP, SIGKILL], [SIGSTOP, SIGCONT])
    assert managed.record.phase == other.record.phase == Phase.RUNNING


@with_idle_home
async def test_abandoned_work_is_suspended_for_the_drain_of_another_engine(home):
    first, second = home.engines
    record_abandoned_call(home, first)
    second.set_counts(1, 1)
    await home.set_budget(0, 5)
    second.set_counts(0, 0)
    await home.set_budget(ONE_SLOT_WATTS, 600)
    assert (first.signals, second.signals) == ([SIGSTOP, SIGCONT] * 2, [SIGSTOP, SIGCONT])


@with_idle_home
async def test_engines_with_abandoned_work_do_not_alternate(home):
    for engine in home.engines:
        record_abandoned_call(home, engine)
    await home.set_budget(ONE_SLOT_WATTS, 600)
    assert [engine.signals for engine in home.engines] == [[SIGSTOP], []]


@with_idle_home
async def test_partial_cut_counts_abandoned_calls_that_did_not_overlap(home):
    calls = create_calls(home)
    for _ in range(3):
        calls.start_call(b"", Mock()).cancel()
        await sleep(1)
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 2.9)
    assert home.engine.signals == [SIGSTOP]


@with_idle_home
async def test_partial_cut_spares_a_stream_that_fits_beside_one_abandoned_call(home):
    calls = create_calls(home)
    cancelled_call, *other_calls = [calls.start_call(b"", Mock()) for _ in range(4)]
    cancelled_call.cancel()
    await sleep(1)
    for call in other_calls[1:]:
        call.inner_call.finish()
    await home.set_budget(2 * IDLE_WATTS + 2 * SLOT_WATTS, 2.9)
    assert not home.engine.signals


@with_idle_home
async def test_abandoned_calls_never_exceed_the_full_power_of_a_gpu(home):
    calls = create_calls(home)
    for _ in range(9):
        calls.start_call(b"", Mock()).cancel()
        await sleep(1)
    await home.set_budget(2 * IDLE_WATTS + 4 * SLOT_WATTS, 10)
    assert not home.engine.signals


@with_idle_home
async def test_refused_call_is_not_abandoned_work(home):
    call = create_calls(home).start_call(b"", Mock())
    call.handle_failure(StopReason.CONTEXT_OVERFLOW, "")
    call.cancel()
    await home.set_budget(0, 10)
    assert not home.engine.signals


@with_idle_home
async def test_gauge_that_recovers_ends_abandoned_work_without_a_cut(home):
    record_abandoned_call(home, home.engine)
    home.engine.active_count = 0
    await sleep(10)
    assert not home.engine.record.get_unverified_count()


@pytest.mark.parametrize("kind", ["ollama", None])
@with_home()
async def test_partial_cut_spares_the_stream_of_an_ollama_that_fits(node, monkeypatch, kind):
    home = WatchedHome(node.runtime)
    home.engine_config = config = build_engine_config(kind=kind)
    health, adapter = HealthMonitor(config, home.engine.record, node.runtime), OllamaAdapter(config)
    health.adapter, adapter.check_health = adapter, Mock()
    adapter.fetch_limits = AsyncMock(return_value=health.offered_limits)
    monkeypatch.setattr(
        "hearthline.node.engines.health.detect_adapter", AsyncMock(return_value=adapter)
    )
    monkeypatch.setattr("hearthline.node.engines.health.fetch_body", AsyncMock())
    await health._inspect_engine()
    home.start_watchdog()
    await sleep(1)
    calls = create_calls(home)
    kept_call, *excess_calls = [calls.start_call(b"", Mock()) for _ in range(4)]
    await home.set_budget(ONE_SLOT_WATTS, 2.3)
    for call in excess_calls:
        call.cancel()
    await sleep(60)
    assert not home.engine.signals
    kept_call.inner_call.finish()
    await home.set_budget(0, 2.9)
    assert home.engine.signals == [SIGSTOP]


async def abandon_two_calls(home):
    """Return the watchdog's home."""
    watched = WatchedHome(home.runtime)
    watched.panel, watched.engine.record = home.panel, home.agent.ledger.gpus[0].calls._record
    watched.start_watchdog()
    for _ in range(2):
        await sleep(1)
        home.agent.ledger.gpus[0].calls.start_call(b"", Mock()).cancel()
    await sleep(1)
    return watched


@pytest.mark.parametrize("priority", [Priority.NEW, Priority.FLEX])
@with_home(gpu_count=2)
async def test_admission_leaves_power_for_abandoned_calls(home, priority):
    watched = await abandon_two_calls(home)
    await watched.set_budget(2 * IDLE_WATTS + 3 * SLOT_WATTS, 5)
    home.router.start_attempt(priority=priority)
    home.engine.calls[-1].emit_text()
    assert not isinstance(home.router.reserve(), Pull)
    await sleep(3)
    assert (len(home.engine.calls), watched.engine.signals) == (3, [])


@with_home(gpu_count=2)
async def test_cut_moves_a_prefill_that_does_not_fit_beside_abandoned_calls(home):
    watched = await abandon_two_calls(home)
    handle = home.router.start_attempt()
    await watched.set_budget(2 * IDLE_WATTS + 2 * SLOT_WATTS, 1)
    assert home.router.get_stop_reasons(handle) == [StopReason.RECLAIMED]


@pytest.mark.parametrize("is_prefill", [False, True])
@with_home()
async def test_cancelled_prefill_is_a_failure_only_after_its_stall_timeout(home, is_prefill):
    def has_failed():
        return _build_status(home.agent, home.agent._engines, home.runtime).gpus[0].has_failed

    home.engine.cancel_delay_s = None
    home.router.start_attempt()
    if not is_prefill:
        home.engine.calls[0].emit_text()
    home.agent._attempts.stop_attempts("")
    await sleep(5)
    assert has_failed() != is_prefill
    await sleep(10)
    assert has_failed()


@expect_failure("K283: no evidence of the stops")
@with_idle_home
async def test_partial_cut_spares_the_stream_of_an_unknown_server_that_fits(home):
    calls = create_calls(home)
    _, *excess_calls = [calls.start_call(b"", Mock()) for _ in range(4)]
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 2.3)
    for call in excess_calls:
        call.cancel()
    await sleep(5)
    assert not home.engine.signals


@expect_failure_if("is_slow", "K920: the cancel overruns the lease")
@with_home(gpu_count=2)
async def test_engine_that_is_once_slow_to_cancel_is_not_suspended(home, is_slow):
    watched = WatchedHome(home.runtime)
    watched.panel, watched.engine.record = home.panel, home.agent.ledger.gpus[0].calls._record
    watched.engine.fetch_active_count = AsyncMock(
        side_effect=lambda _: len(home.engine.get_open_calls())
    )
    await sleep(home.agent.lease._leases[-1][0] - home.runtime.get_time())  # Both ask together.
    watched.start_watchdog()
    await sleep(1)
    home.engine.cancel_delay_s = 0.45 if is_slow else 0.05
    home.router.start_attempt()
    home.engine.calls[0].emit_text()
    await sleep(1)
    await watched.set_budget(0, 5)
    assert not watched.engine.signals
