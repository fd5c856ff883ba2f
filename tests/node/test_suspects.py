"""What a GPU runs beside a request that may have crashed an engine."""

import asyncio
from asyncio import sleep
from unittest.mock import Mock

from hearthline.journal.records import Prompt, Record
from hearthline.protocol.capabilities import PromptFeatures
from hearthline.protocol.messages import (
    CRASH_START_TOKENS,
    CrashHistory,
    Decline,
    Grant,
    Priority,
    Pull,
    Stopped,
    StopReason,
)
from hearthline.router.failures import ENGINE_CRASHED
from hearthline.router.placement.demand import Demand
from hearthline.router.requests.blame import Blame
from hearthline.router.requests.events import AttemptLost, LossCause
from hearthline.router.requests.retries import RetryHistory
from tests.support.expected_failures import expect_failure
from tests.support.node import with_home
from tests.support.node_scheduling import FLEX


def describe_suspect(crash_count, token_count):
    return {"is_suspect": True, "crashes": CrashHistory(crash_count, token_count)}


@with_home()
async def test_no_prefill_starts_until_a_suspect_is_past_the_start_of_its_output(home):
    home.router.start_attempt(**describe_suspect(1, 0))
    home.engine.calls[0].emit_text(token_count=CRASH_START_TOKENS)
    assert isinstance(home.router.reserve(), Decline)
    home.engine.calls[0].emit_text()
    assert isinstance(home.router.reserve(), Pull)


@with_home()
async def test_no_prefill_starts_beside_a_suspect_of_two_crashes(home):
    home.router.start_attempt(**describe_suspect(2, 100))
    home.engine.calls[0].emit_text(token_count=1000)
    assert isinstance(home.router.reserve(), Decline)


@with_home()
async def test_two_suspects_never_reach_the_points_of_their_crashes_together(home):
    home.router.start_attempt(**describe_suspect(1, 100))
    home.engine.calls[0].emit_text(token_count=20)
    assert isinstance(home.router.reserve(**describe_suspect(1, 80)), Decline)
    assert isinstance(home.router.reserve(**describe_suspect(1, 100)), Pull)


@with_home()
async def test_crash_is_reported_for_a_prefill_that_another_has_overtaken(home):
    handle = home.router.start_attempt(prompt_tokens=4000, time_left_ms=12_000)
    await sleep(1)
    home.router.start_attempt()
    await sleep(0.02)
    home.engine.calls[1].listener.handle_failure(StopReason.ENGINE_CRASHED, "")
    await sleep(0.1)
    (stopped,) = home.router.get_messages(handle, Stopped)
    assert (stopped.reason, stopped.is_shared_crash) == (StopReason.ENGINE_FAILED, True)


@with_home()
async def test_gpu_takes_new_work_while_a_suspect_approaches_the_point_of_its_crash(home):
    home.router.start_attempt(**describe_suspect(1, 100))
    home.engine.calls[0].emit_text(token_count=80)
    handle = home.router.reserve().handle
    home.engine.calls[0].emit_text(token_count=15)
    home.router.grant(handle)
    assert home.router.get_stop_reasons(handle) == []
    assert isinstance(home.router.reserve(), Pull)


@expect_failure("K286: three requests preempt it")
@with_home()
async def test_flex_request_that_two_crashes_hit_is_not_preempted_beside_free_slots(home):
    handle = home.router.reserve(**FLEX, is_suspect=True).handle
    home.router.deliver(Grant(handle, "flex", 1, b"{}", False, crashes=CrashHistory(2, 100)))
    home.engine.calls[0].emit_text(token_count=10)
    home.router.start_attempt()
    await asyncio.sleep(0.5)
    assert home.router.get_messages(handle, Stopped) == []


def judge_crashes(token_counts):
    """Return the next record or the failure, after a crash on a new home at each token count."""
    blame = Blame(Mock(get_pool=lambda model: None), Mock(get_crash_count=lambda tenant, now: 0))
    demand = Demand("tenant", "model", Prompt(b"", 10, []), 0, 0, Priority.NEW, False)
    retries = RetryHistory(Record("session", 1, None))
    for attempt, count in enumerate(token_counts, 1):
        loss = AttemptLost(LossCause.ENGINE_CRASHED, token_count=count)
        loss = blame.record_loss(
            loss,
            Mock(gpu_index=None),
            Mock(prompt=Mock(features=PromptFeatures(has_tools=True))),
            demand,
            0.0,
        )
        record = Record("session", attempt, f"home-{attempt}")
        result = retries.decide_retry(record, loss, is_adopted=False)
    return result


async def buffer_tool_call(home, duration_s):
    for _ in range(duration_s):
        await asyncio.sleep(1)
        home.engine.calls[-1].listener.handle_progress()


@with_home()
async def test_buffered_call_without_text_survives_crashes_at_two_different_points(home):
    token_counts = []
    for duration_s in (4, 9):
        handle = home.router.start_attempt()
        await buffer_tool_call(home, duration_s)
        home.engine.calls[-1].listener.handle_failure(StopReason.ENGINE_CRASHED, "")
        home.engine.calls[-1].close()
        await asyncio.sleep(1)
        (stopped,) = home.router.get_messages(handle, Stopped)
        token_counts.append(stopped.token_count)
    assert judge_crashes(token_counts) is not ENGINE_CRASHED


@with_home()
async def test_gpu_takes_new_work_while_a_suspect_buffers_a_long_call(home):
    home.router.start_attempt(is_suspect=True, crashes=CrashHistory(1, 0))
    await buffer_tool_call(home, 20)
    assert isinstance(home.router.reserve(), Pull)
