"""The order and pacing of prefills, and flex work."""

import asyncio
import json
import random
from asyncio import sleep

import pytest

from hearthline.node.attempts import FLEX_WAIT_TIMEOUT_S
from hearthline.protocol import parameters
from hearthline.protocol.messages import (
    Cancel,
    Decline,
    Finish,
    Grant,
    Prefix,
    Pull,
    StopReason,
)
from tests.support.node import with_home
from tests.support.node_scheduling import FLEX

LONG = {"prompt_tokens": 4000, "time_left_ms": 12_000}


def start_flex(home, prompt_tokens=10):
    pull = home.router.reserve(**FLEX)
    assert isinstance(pull, Pull)
    home.router.deliver(
        Grant(pull.handle, f"flex-{pull.handle}", 1, b"{}", False, prompt_tokens=prompt_tokens)
    )
    return pull.handle


def build_usage(prompt_tokens, cached_tokens):
    details = {"cached_tokens": cached_tokens}
    return {
        "prompt_tokens": prompt_tokens,
        "completion_tokens": 1,
        "prompt_tokens_details": details,
    }


@with_home()
async def test_engine_gets_one_prefill_at_a_time_by_due_time(home):
    handles = [home.router.start_attempt(target_ms=target_ms) for target_ms in (700, 600, 500)]
    finished_handles = []
    for _ in handles:
        (call,) = home.engine.get_open_calls()
        call.finish()
        finished_handles.append(home.router.received[-1].handle)
    assert finished_handles == [handles[0], handles[2], handles[1]]


@with_home()
async def test_second_long_prefill_needs_ample_time(home):
    replies = [home.router.reserve(1000, time_left_ms=limit) for limit in (5000, 5000, 60_000)]
    assert [type(reply) for reply in replies] == [Pull, Decline, Pull]


@with_home()
async def test_overtaken_prefill_is_resubmitted_and_its_own_work_is_not_a_cache_hit(home):
    handle = home.router.start_attempt(prefixes=[Prefix(7, 4000)], **LONG)
    await sleep(1)
    home.router.start_attempt()
    cancelled_call, short_call = home.engine.calls
    assert cancelled_call.is_cancelled
    cancelled_call.emit_text("discarded")
    await sleep(0.02)
    short_call.finish()
    expected_rate = home.router.get_states()[0].prefill_tokens_per_s
    await sleep(0.1)
    home.engine.calls[2].finish(build_usage(4000, cached_tokens=1024))
    (_, finish) = home.router.get_messages(handle)
    assert len(finish.events) == 1
    assert json.loads(finish.usage)["prompt_tokens_details"] == {"cached_tokens": 0}
    assert home.router.get_states()[0].prefill_tokens_per_s == expected_rate


@pytest.mark.parametrize(("kept_tokens", "reply_type"), [(0, Decline), (2560, Pull)])
@with_home()
async def test_prefill_is_overtaken_only_if_its_resubmission_is_on_time(
    home, kept_tokens, reply_type
):
    home.router.start_attempt(**LONG)
    await sleep(3)
    home.router.start_attempt()
    await sleep(0.02)
    home.engine.calls[1].finish()
    home.engine.calls[2].finish(build_usage(4000, kept_tokens))
    home.router.start_attempt(prompt_tokens=4000, time_left_ms=6000)
    await sleep(3)
    assert type(home.router.reserve()) is reply_type


@pytest.mark.parametrize("has_slot_caches", [False, True])
@with_home()
async def test_request_follows_and_reuses_a_long_prefill_of_its_prefix(home, has_slot_caches):
    home.agent.ledger.gpus[0].calls.has_slot_caches = lambda: has_slot_caches
    home.router.start_attempt(prefixes=[Prefix(7, 4000)], **LONG)
    await sleep(1)
    reply = home.router.reserve(
        4100, prefixes=[Prefix(7, 4000), Prefix(8, 4100)], time_left_ms=12_000
    )
    if has_slot_caches:
        assert isinstance(reply, Decline)
        return
    assert reply.cached_tokens == 4000 and 3000 < reply.first_token_ms < 4000
    home.router.grant(reply.handle)
    await sleep(3)
    (first_call,) = home.engine.calls
    assert not first_call.is_cancelled
    first_call.finish()
    await sleep(0.1)
    assert len(home.engine.calls) == 2


@with_home()
async def test_unexpected_cache_miss_does_not_delay_the_next_prefill(home):
    prefixes = [Prefix(7, 4000)]
    home.router.start_attempt(prefixes=prefixes, **LONG)
    await sleep(4)
    home.engine.calls[0].finish()
    home.router.start_attempt(prefixes=prefixes, **LONG)
    home.router.start_attempt()
    await sleep(0.3)
    assert [call.is_cancelled for call in home.engine.calls[1:]] == [True, False]


@with_home()
async def test_resubmission_after_a_cache_miss_reports_no_cached_tokens(home):
    prefixes = [Prefix(7, 4000)]
    home.router.start_attempt(prefixes=prefixes, **LONG)
    await sleep(4)
    home.engine.calls[0].finish()
    handle = home.router.start_attempt(prefixes=prefixes, **LONG)
    await sleep(2)
    home.router.start_attempt()
    await sleep(0.02)
    home.engine.calls[2].finish()
    await sleep(0.1)
    home.engine.calls[3].finish(build_usage(4000, cached_tokens=2048))
    (finish,) = home.router.get_messages(handle, Finish)
    assert json.loads(finish.usage)["prompt_tokens_details"] == {"cached_tokens": 0}


@with_home()
async def test_stream_keeps_its_mean_time_per_token_beside_a_flood_of_prompts(home):
    home.router.start_attempt()
    (stream,), started_at, token_count = home.engine.calls, home.runtime.get_time(), 500
    for _ in range(token_count):
        stream.emit_text()
        if isinstance(reply := home.router.reserve(500), Pull):
            home.router.grant(reply.handle)
        while (call := home.engine.get_open_calls()[-1]) is not stream:
            await sleep(0.51)
            call.finish()
        await sleep(0.01)
    token_s = (home.runtime.get_time() - started_at) / token_count
    assert token_s == pytest.approx(parameters.PACED_TOKEN_S, rel=0.05)


@pytest.mark.parametrize("seed", range(3))
@with_home()
async def test_every_granted_request_meets_its_deadline_on_a_predictable_engine(home, seed):
    rng, loop, get_time = random.Random(seed), asyncio.get_running_loop(), home.runtime.get_time
    start_call, lateness_s, grant_count = home.engine.start_call, [], 0

    def end_prefill(call, deadline_at):
        if not call.is_cancelled:
            lateness_s.append(get_time() - deadline_at)
            call.emit_text()
            loop.call_later(rng.uniform(0, 2), call.finish)

    def start_timed_call(body, listener):
        call, (prompt_tokens, deadline_at) = start_call(body, listener), json.loads(body)
        loop.call_later(0.01 + prompt_tokens / 1000, end_prefill, call, deadline_at)
        return call

    home.engine.start_call = start_timed_call
    for index in range(1000):
        prompt_tokens, time_left_s = int(2 ** rng.uniform(3, 12)), rng.choice([0.8, 0.8, 3, 10])
        reply = home.router.reserve(prompt_tokens, time_left_ms=int(1000 * time_left_s))
        if isinstance(reply, Pull) and rng.random() < 0.7:
            body = json.dumps([prompt_tokens, get_time() + time_left_s]).encode()
            home.router.deliver(Grant(reply.handle, str(index), 1, body, True))
            grant_count += 1
        await sleep(rng.expovariate(3))
    await sleep(10)
    assert len(home.engine.calls) > len(lateness_s) == grant_count > 100
    assert max(lateness_s) <= 0


@with_home()
async def test_waiting_attempt_stops_without_an_engine_call(home):
    home.router.start_attempt()
    home.router.start_attempt("cancelled")
    handle = home.router.start_attempt()
    home.router.deliver(Cancel(70, "cancelled", 1, revision=1))
    home.engine.set_health(False)
    home.engine.calls[0].close()
    await sleep(1.1)
    assert home.router.get_stop_reasons(70) == [StopReason.CANCELLED]
    assert home.router.get_stop_reasons(handle) == [StopReason.ENGINE_FAILED]
    assert len(home.engine.calls) == 1


@pytest.mark.parametrize(("max_overrun_ms", "reasons"), [(-200, []), (-500, [StopReason.REJECTED])])
@with_home()
async def test_max_overrun_limits_the_start_of_the_engine_call(home, max_overrun_ms, reasons):
    home.router.start_attempt(prompt_tokens=400)
    handle = home.router.reserve().handle
    home.router.deliver(Grant(handle, "request", 1, b"{}", True, max_overrun_ms=max_overrun_ms))
    assert home.router.get_stop_reasons(handle) == reasons


@with_home()
async def test_attempt_behind_an_overrunning_prefill_is_rejected_at_its_deadline(home):
    home.router.start_attempt()
    handle = home.router.reserve().handle
    home.router.deliver(Grant(handle, "request", 1, b"{}", True, max_overrun_ms=100))
    await sleep(0.91)
    assert home.router.get_stop_reasons(handle) == [StopReason.REJECTED]
    home.engine.calls[0].finish()
    assert len(home.engine.calls) == 1


@with_home()
async def test_buffered_tool_call_neither_blocks_prefills_nor_changes_the_rates(home):
    (expected_state,) = home.router.get_states()
    home.router.start_attempt(prompt_tokens=200)
    await sleep(5)
    home.router.start_attempt()
    home.engine.calls[0].listener.handle_progress()
    assert len(home.engine.get_open_calls()) == 2
    home.engine.calls[0].finish({"prompt_tokens": 200, "completion_tokens": 480})
    assert home.router.get_states()[0].prefill_tokens_per_s == expected_state.prefill_tokens_per_s


@with_home()
async def test_flex_pulls_in_arrival_order_while_no_interactive_work_or_prefill_runs(home):
    home.router.start_attempt()
    home.engine.calls[0].emit_text()
    first, second = home.other_router.reserve(**FLEX), home.router.reserve(**FLEX)
    assert first.is_queued
    home.engine.calls[0].finish()
    assert home.other_router.get_messages(first.handle, Pull)
    home.other_router.grant(first.handle)
    assert not home.router.get_messages(second.handle, Pull)
    home.engine.calls[1].emit_text()
    assert home.router.get_messages(second.handle, Pull)


@with_home()
async def test_interactive_request_preempts_the_newest_flex_attempt(home):
    handles = []
    for _ in range(4):
        handles.append(start_flex(home))
        home.engine.calls[-1].emit_text()
    pull = home.router.reserve()
    assert (pull.preempts_flex, pull.states[0].used_slots, pull.states[0].flex_slots) == (
        True,
        0,
        4,
    )
    home.router.grant(pull.handle)
    assert len(home.engine.calls) == 4
    await sleep(0.02)
    assert len(home.engine.calls) == 5
    assert [home.router.get_stop_reasons(h) for h in handles] == [
        [],
        [],
        [],
        [StopReason.PREEMPTED],
    ]


@with_home()
async def test_flex_hold_gives_way_to_an_interactive_request(home):
    pull = home.router.reserve(**FLEX)
    assert all(isinstance(home.router.reserve(), Pull) for _ in range(4))
    home.router.grant(pull.handle)
    assert home.router.get_stop_reasons(pull.handle) == [StopReason.REJECTED]


@pytest.mark.parametrize("stream_s", [3, round(FLEX_WAIT_TIMEOUT_S) + 2])
@with_home()
async def test_flex_prefill_waits_for_interactive_work_until_its_timeout(home, stream_s):
    handle = start_flex(home, prompt_tokens=8000)
    home.router.start_attempt()
    for _ in range(stream_s):
        home.engine.calls[1].emit_text()
        await sleep(1)
        assert home.engine.get_open_calls() == [home.engine.calls[1]]
    for _ in range(2):
        home.engine.calls[-1].finish()
    is_finished = bool(home.router.get_messages(handle, Finish))
    assert is_finished == (stream_s < FLEX_WAIT_TIMEOUT_S)
    assert home.router.get_stop_reasons(handle) == ([] if is_finished else [StopReason.PREEMPTED])
