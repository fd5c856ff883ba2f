"""What a GPU runs beside a request that may have crashed an engine."""

from asyncio import sleep

from hearthline.protocol.messages import (
    CRASH_START_TOKENS,
    CrashHistory,
    Decline,
    Pull,
    Stopped,
    StopReason,
)
from tests.support.node import with_home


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
