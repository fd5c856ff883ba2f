"""The power lease as the agent enforces it."""

import random
from asyncio import sleep

import pytest

from hearthline.node.attempts import RETENTION_S
from hearthline.node.power import PowerLease
from hearthline.protocol.messages import (
    Cancel,
    Decline,
    Finish,
    Priority,
    Pull,
    Release,
    StopReason,
)
from tests.support.expected_failures import expect_failure
from tests.support.node import FULL_WATTS, IDLE_WATTS, SLOT_WATTS, with_home

STREAM_LEASE_S = 2.75
"""Not imported from `time_budget`, so that a longer lease fails these tests."""


def start_streams(home, token_counts):
    """Only the last of `token_counts` may be 0, because its prefill delays all later calls."""
    handles = []
    for token_count in token_counts:
        handles.append(home.router.start_attempt())
        if token_count:
            home.engine.calls[-1].emit_text("text", token_count)
    return handles


def list_cancelled(home):
    return [call.is_cancelled for call in home.engine.calls]


def test_lease_equals_the_maximum_of_unexpired_confirmations():
    rng, lease, confirmations, now = random.Random(1), PowerLease(2.5), [], 0.0
    for _ in range(2000):
        now += rng.expovariate(1.5)
        if rng.random() < 0.7:
            confirmations.append((now, rng.choice([0, 100, 200, 300])))
            lease.confirm_budget(confirmations[-1][1], asked_at=now)
        unexpired = [watts for asked_at, watts in confirmations[-50:] if now < asked_at + 2.5]
        assert lease.get_running_watts(now) == max(unexpired, default=0)
        assert lease.get_newest_watts(now) == (unexpired[-1] if unexpired else 0)


def test_late_answer_leases_only_the_rest_of_its_time():
    lease = PowerLease(2.5)
    lease.confirm_budget(500, asked_at=10)
    assert (lease.get_newest_watts(12.4), lease.get_newest_watts(12.5)) == (500, 0)


@with_home()
async def test_unseen_work_moves_at_once_and_streams_use_the_notice(home):
    finishing, long = start_streams(home, [5, 5])
    background = home.router.start_attempt(is_streaming=False)
    home.engine.calls[2].emit_text()
    unseen = home.router.start_attempt()
    home.panel.budget_watts = 0
    await sleep(0.3)
    assert list_cancelled(home) == [False, False, True, True]
    assert home.other_router.received[-1].states[0].allowed_slots == 0
    await sleep(STREAM_LEASE_S - 0.6)
    home.engine.calls[0].finish()
    await sleep(0.3)
    assert home.router.get_messages(finishing, Finish)
    for handle in (unseen, long, background):
        assert home.router.get_stop_reasons(handle) == [StopReason.RECLAIMED]


@with_home()
async def test_partial_cut_stops_only_the_excess_with_the_least_output(home):
    start_streams(home, [50, 5, 20, 0])
    home.panel.budget_watts = IDLE_WATTS + 2 * SLOT_WATTS
    await sleep(1)
    assert list_cancelled(home) == [False, False, False, True]
    await sleep(4)
    assert list_cancelled(home) == [False, True, False, True]


@with_home()
async def test_power_that_returns_within_the_notice_stops_no_stream(home):
    start_streams(home, [5])
    home.panel.budget_watts = 0
    await sleep(1.5)
    home.panel.budget_watts = FULL_WATTS
    await sleep(4)
    assert list_cancelled(home) == [False]
    assert isinstance(home.router.reserve(), Pull)


@with_home()
async def test_silent_panel_is_a_cut(home):
    start_streams(home, [5, 0])
    home.panel.budget_watts = None
    await sleep(STREAM_LEASE_S)
    assert not home.engine.get_open_calls()
    assert isinstance(home.router.reserve(), Decline)


@with_home()
async def test_cut_drops_holds(home):
    pull = home.router.reserve(hold_ms=2000)
    home.panel.budget_watts = IDLE_WATTS
    await sleep(0.3)
    home.router.grant(pull.handle)
    assert home.router.get_stop_reasons(pull.handle) == [StopReason.REJECTED]


@with_home()
async def test_stopping_the_agent_moves_its_work(home):
    (handle,) = start_streams(home, [5])
    await home.agent.stop()
    await sleep(5)
    assert home.router.get_stop_reasons(handle) == [StopReason.RECLAIMED]
    assert home.router.handler is None


@pytest.mark.parametrize(("slot_count", "allowed_slots"), [(3, 0), (4, 4)])
@with_home(engine_keys={"active_watts": None})
async def test_by_default_one_stream_needs_the_watts_of_all_slots(home, slot_count, allowed_slots):
    start_streams(home, [5])
    home.panel.budget_watts = IDLE_WATTS + slot_count * SLOT_WATTS
    await sleep(STREAM_LEASE_S)
    assert list_cancelled(home) == [not allowed_slots]
    assert home.router.get_states()[0].allowed_slots == allowed_slots


@with_home(gpu_count=2, engine_keys={"active_watts": 3 * SLOT_WATTS})
async def test_budget_for_one_gpu_keeps_the_gpu_with_more_streams(home):
    for gpu_index, token_count in ((0, 90), (1, 5), (1, 5)):
        home.router.start_attempt(gpu_index=gpu_index)
        home.engines[gpu_index].calls[-1].emit_text("text", token_count)
    home.panel.budget_watts = 2 * IDLE_WATTS + 5 * SLOT_WATTS
    await sleep(STREAM_LEASE_S)
    assert [len(engine.get_open_calls()) for engine in home.engines] == [0, 2]
    assert [state.allowed_slots for state in home.router.get_states()] == [0, 4]


@pytest.mark.parametrize("cancel_delay_s", [0.01, 0.23])
@with_home()
async def test_stream_is_cancelled_one_learned_stop_time_before_its_lease_ends(
    home, cancel_delay_s
):
    home.engine.cancel_delay_s = cancel_delay_s
    first_handle, _ = start_streams(home, [5, 5])
    home.router.deliver(Cancel(70, f"a-{first_handle}", 1, revision=1))
    await sleep(1)
    home.panel.budget_watts = 0
    await sleep(STREAM_LEASE_S - 0.15)
    assert home.engine.get_open_calls()
    await sleep(0.14)
    assert not home.engine.get_open_calls()


def act_randomly(home, rng, handles):
    router = home.router
    open_calls = [call for engine in home.engines for call in engine.get_open_calls()]
    match rng.randrange(8):
        case 0 | 1:
            fields = {"queue_ms": rng.choice([0, 500]), "hold_ms": rng.choice([0, 300])}
            fields |= rng.choice(
                [{}, {}, {"priority": Priority.FLEX}, {"prompt_tokens": 2000, "time_left_ms": 9000}]
            )
            handles.append(router.reserve(gpu_index=rng.randrange(2), **fields).handle)
        case 2 | 3 if handles:
            router.grant(handles.pop(), is_streaming=rng.random() < 0.8)
        case 4 if handles:
            router.deliver(Release(handles.pop(0)))
        case 5 if open_calls:
            rng.choice(open_calls).emit_text()
        case 6 if open_calls and rng.random() < 0.3:
            rng.choice(open_calls).finish()
        case 7 if handles:
            router.deliver(Cancel(10**6, f"a-{handles[-1] - rng.randrange(20)}", 1, revision=1))


@pytest.mark.parametrize("seed", range(5))
@with_home(gpu_count=2)
async def test_random_traffic_never_exceeds_slots_or_lease(home, seed):
    rng, handles, budgets = random.Random(seed), [], []
    for _ in range(2000):
        now = home.runtime.get_time()
        budgets = [entry for entry in budgets if entry[0] > now - STREAM_LEASE_S]
        budgets.append((now, home.panel.budget_watts or 0))
        if rng.random() < 0.01:
            home.panel.budget_watts = rng.choice([None, 0, 250, 400, 700, FULL_WATTS])
        act_randomly(home, rng, handles)
        counts = [len(engine.get_open_calls()) for engine in home.engines]
        draw_watts = 2 * IDLE_WATTS + sum(counts) * SLOT_WATTS
        assert max(counts) <= 4
        assert not any(counts) or draw_watts <= max(watts for _, watts in budgets)
        await sleep(rng.uniform(0, 0.06))
    assert all(engine.calls for engine in home.engines)
    await sleep(2 * RETENTION_S)
    assert not any(home.agent.count_resources().values())


@expect_failure("K53: nothing signals the engine")
@with_home()
async def test_home_without_a_watchdog_stops_an_engine_that_ignores_cancels(home):
    home.engine.cancel_delay_s = None
    home.router.start_attempt()
    home.panel.budget_watts = 0
    await sleep(3)
    assert home.engine.calls[0].is_closed
