"""Events, adoption, fencing and the limits of an attempt."""

import json
from asyncio import sleep

import pytest

from hearthline.node.attempts import RETENTION_S
from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.messages import (
    Adopt,
    Cancel,
    Confirm,
    Decline,
    Events,
    Finish,
    Pull,
    StopReason,
)
from tests.support.node import ScriptedCall, with_home


def get_events(router, handle):
    events = []
    for message in router.get_messages(handle, Events | Finish):
        assert message.sequence == len(events)
        events += message.events
    return events


@with_home()
async def test_first_token_is_sent_at_once_and_later_ones_after_50_ms(home):
    handle = home.router.start_attempt()
    for text in "abc":
        home.engine.calls[0].emit_text(text)
    await sleep(0.049)
    (first,) = get_events(home.router, handle)
    assert json.loads(first.json)["choices"][0]["delta"] == {"role": "assistant", "content": "a"}
    await sleep(0.002)
    assert get_events(home.router, handle)[1:] == ["bc"]


@pytest.mark.parametrize(("tokens_per_s", "frames_per_s"), [(100, 5), (15, 15)])
@with_home()
async def test_only_a_stream_ahead_of_its_reader_gets_larger_frames(
    home, tokens_per_s, frames_per_s
):
    handle = home.router.start_attempt()
    for _ in range(10 * tokens_per_s):
        home.engine.calls[0].emit_text()
        await sleep(1 / tokens_per_s)
    await sleep(0.2)
    frames = home.router.get_messages(handle, Events)
    assert len(frames) == pytest.approx(10 * frames_per_s, abs=3)
    assert frames[-1].token_count == 10 * tokens_per_s


@pytest.mark.parametrize("interval_ms", [250, 500])
@pytest.mark.parametrize("tokens_per_s", [10, 25, 100])
@pytest.mark.parametrize("send_token", [ScriptedCall.emit_text, ScriptedCall.write_token])
@with_home()
async def test_stream_follows_the_routers_period_without_delaying_a_reader(
    home, tokens_per_s, interval_ms, send_token
):
    handle, get_time = home.router.reserve().handle, home.runtime.get_time
    home.router.grant(handle, flush_interval_ms=interval_ms, flush_offset_ms=133)
    started_at, frame_times_ms = get_time(), []
    for time_ms in range(0, 8000, 10):
        await sleep(started_at + time_ms / 1000 - get_time())
        if time_ms % (1000 // tokens_per_s) == 0:
            send_token(home.engine.calls[0])
        frames = home.router.get_messages(handle, Events)
        frame_times_ms += [time_ms] * (len(frames) - len(frame_times_ms))
        assert frames[-1].token_count >= min(tokens_per_s, 20) * (time_ms - interval_ms / 4) / 1000
    phases_ms = {time_ms % interval_ms for time_ms in frame_times_ms if time_ms > 6000}
    assert (phases_ms == {140}) == (tokens_per_s > 20)


@pytest.mark.parametrize(("offset_ms", "is_shared"), [(141, True), (183, False)])
@with_home()
async def test_streams_of_nearly_equal_phase_share_a_flush(home, offset_ms, is_shared):
    handles = [home.router.reserve().handle for _ in range(2)]
    for handle, flush_offset_ms in zip(handles, (133, offset_ms), strict=True):
        home.router.grant(handle, flush_interval_ms=250, flush_offset_ms=flush_offset_ms)
    count_differences = []
    for _ in range(1000):
        for call in home.engine.calls:
            call.emit_text()
        await sleep(0.005)
        first, second = (len(home.router.get_messages(handle, Events)) for handle in handles)
        count_differences.append(first - second)
    assert len(home.engine.calls) == 2
    assert (len(set(count_differences[-200:])) == 1) == is_shared


@with_home()
async def test_tokens_wake_the_agent_only_after_a_flush_without_output(home):
    handle = home.router.reserve().handle
    home.router.grant(handle, flush_interval_ms=250)
    (call,) = home.engine.calls
    for burst_count in (1, 2):
        for _ in range(200):
            call.write_token()
            await sleep(0.01)
        await sleep(0.6)
        assert home.router.get_messages(handle, Events)[-1].token_count == 200 * burst_count
        assert call.wake_count == 1 + burst_count


@with_home(coalesce_ms=0)
async def test_coalescing_can_be_turned_off(home):
    handle = home.router.reserve().handle
    home.router.grant(handle, flush_interval_ms=250)
    for text in 10 * "abc":
        home.engine.calls[0].emit_text(text)
    assert len(home.router.get_messages(handle, Events)) == 30


@with_home()
async def test_non_streaming_work_sends_a_frame_a_second(home):
    handle = home.router.start_attempt(is_streaming=False)
    for _ in range(250):
        home.engine.calls[0].emit_text()
        await sleep(0.01)
    assert len(home.router.get_messages(handle, Events)) == 3


@pytest.mark.parametrize("usage", [None, {"prompt_tokens": -1, "completion_tokens": 1}, {"a": 1}])
@with_home()
async def test_unusable_usage_is_replaced_by_own_counts(home, usage):
    handle = home.router.start_attempt(prompt_tokens=10)
    home.engine.calls[0].emit_text("a b c", 3)
    home.engine.calls[0].finish(usage)
    (finish,) = home.router.get_messages(handle, Finish)
    expected = {"prompt_tokens": 10, "completion_tokens": 3, "total_tokens": 13}
    assert json.loads(finish.usage) == expected | {"prompt_tokens_details": {"cached_tokens": 0}}


@with_home()
async def test_adoption_replays_the_same_events_and_continues(home):
    handle = home.router.start_attempt("request")
    for text in "abcdef":
        home.engine.calls[0].emit_text(text)
        await sleep(0.03)
    home.other_router.deliver(Adopt(70, "request", 1, revision=5))
    home.engine.calls[0].finish()
    before, after = get_events(home.router, handle), get_events(home.other_router, 70)
    assert after[: len(before)] == before
    assert "".join(after[1:-1]) == "bcdef"
    assert home.router.get_stop_reasons(handle) == [StopReason.SUPERSEDED]
    assert len(home.engine.calls) == 1


@pytest.mark.parametrize("message_type", [Adopt, Cancel])
@with_home()
async def test_stale_router_can_neither_steal_nor_cancel(home, message_type):
    home.router.start_attempt("request")
    home.other_router.deliver(Adopt(70, "request", 1, revision=5))
    home.router.deliver(message_type(80, "request", 1, revision=4))
    home.engine.calls[0].finish()
    assert home.router.get_stop_reasons(80) == [StopReason.SUPERSEDED]
    assert home.other_router.get_messages(70, Finish)


@pytest.mark.parametrize(
    ("message_type", "reason"), [(Adopt, StopReason.UNKNOWN), (Cancel, StopReason.CANCELLED)]
)
@with_home()
async def test_tombstone_rejects_a_late_grant(home, message_type, reason):
    pull = home.router.reserve()
    home.other_router.deliver(message_type(70, "request", 1, revision=5))
    home.router.grant(pull.handle, "request")
    assert home.other_router.get_stop_reasons(70) == [reason]
    assert home.router.get_stop_reasons(pull.handle) == [StopReason.REJECTED]
    assert not home.engine.calls


@with_home()
async def test_slot_stays_charged_until_the_engine_has_stopped(home):
    home.engine.cancel_delay_s = 0.3
    for index in range(4):
        home.router.start_attempt(f"request-{index}")
    home.router.deliver(Cancel(70, "request-0", 1, revision=1))
    await sleep(0.29)
    assert isinstance(home.router.reserve(), Decline)
    assert not home.router.get_stop_reasons(70)
    await sleep(0.02)
    assert home.router.get_stop_reasons(70) == [StopReason.CANCELLED]
    assert isinstance(home.router.reserve(), Pull)


@with_home()
async def test_every_cancel_of_a_stopping_attempt_is_answered(home):
    home.router.start_attempt("request")
    home.router.deliver(Cancel(70, "request", 1, revision=1))
    home.router.deliver(Cancel(71, "request", 1, revision=1))
    await sleep(0.02)
    assert [len(home.router.get_stop_reasons(handle)) for handle in (70, 71)] == [1, 1]


@with_home()
async def test_engine_that_ignores_a_cancel_gets_no_work_until_it_stops(home):
    home.engine.cancel_delay_s = None
    home.router.start_attempt("request")
    home.router.deliver(Cancel(70, "request", 1, revision=1))
    await sleep(1.01)
    assert home.router.get_stop_reasons(70) == [StopReason.CANCELLED]
    assert home.router.get_states()[0].allowed_slots == 0
    home.engine.calls[0].finish()
    assert home.router.get_states()[0].allowed_slots == 4
    assert not home.router.get_messages(70, Finish)


@pytest.mark.parametrize("is_adopted", [False, True])
@with_home()
async def test_attempt_stops_after_10_s_unclaimed(home, is_adopted):
    home.router.start_attempt("request")
    home.router.close()
    for second in range(12):
        assert not home.engine.calls[0].is_cancelled or second > 10
        if is_adopted and second == 8:
            home.other_router.deliver(Adopt(70, "request", 1, revision=5))
        home.engine.calls[0].emit_text()
        await sleep(1)
    assert home.engine.calls[0].is_cancelled != is_adopted


@with_home()
async def test_finished_attempt_is_kept_until_confirmed_or_expired(home):
    for request_id in ("confirmed", "expired"):
        home.router.start_attempt(request_id)
        home.engine.calls[-1].finish()
    await sleep(RETENTION_S - 1)
    home.router.deliver(Confirm("confirmed", 1))
    home.other_router.deliver(Adopt(70, "confirmed", 1, revision=5))
    home.other_router.deliver(Adopt(71, "expired", 1, revision=5))
    await sleep(2.1)
    home.other_router.deliver(Adopt(72, "expired", 1, revision=6))
    assert home.other_router.get_messages(71, Finish)
    assert [home.other_router.get_stop_reasons(h) for h in (70, 72)] == [[StopReason.UNKNOWN]] * 2


@with_home()
async def test_adopter_learns_why_an_attempt_failed(home):
    home.router.start_attempt("request")
    home.engine.calls[0].listener.handle_failure(StopReason.CONTEXT_OVERFLOW, "x" * 9000)
    await sleep(0.02)
    home.other_router.deliver(Adopt(70, "request", 1, revision=5))
    assert home.other_router.get_stop_reasons(70) == [StopReason.CONTEXT_OVERFLOW]


@with_home()
async def test_full_buffer_declines_new_work_and_evicts_nothing(home):
    for index in range(6):
        home.router.start_attempt(f"request-{index}")
        home.engine.calls[-1].emit_text("x" * (3 << 20))
        home.engine.calls[-1].finish()
    assert isinstance(home.router.reserve(), Decline)
    home.other_router.deliver(Adopt(70, "request-0", 1, revision=5))
    assert home.other_router.get_messages(70, Finish)
    home.other_router.deliver(Confirm("request-0", 1))
    assert isinstance(home.router.reserve(), Pull)


@pytest.mark.parametrize("is_finished", [False, True])
@with_home()
async def test_oversized_output_stops_the_attempt(home, is_finished):
    handle = home.router.start_attempt()
    for _ in range(2):
        home.engine.calls[0].emit_text("x" * (MAX_OUTPUT_BYTES // 2))
    if is_finished:
        home.engine.calls[0].finish()
    await sleep(0.1)
    assert home.router.get_stop_reasons(handle) == [StopReason.OUTPUT_TOO_LARGE]


@with_home()
async def test_another_requests_long_prefill_is_not_a_stall(home):
    handle = home.router.start_attempt()
    home.engine.calls[0].emit_text()
    home.router.start_attempt(prompt_tokens=16_000, time_left_ms=40_000)
    while len(home.engine.calls) < 2:
        home.engine.calls[0].emit_text()
        await sleep(0.01)
    await sleep(25)
    home.engine.calls[1].emit_text()
    await sleep(5)
    assert not home.router.get_stop_reasons(handle)


@with_home()
async def test_stalled_call_fails_while_other_requests_are_served(home):
    handle = home.router.start_attempt()
    home.engine.calls[0].emit_text()
    for _ in range(13):
        home.router.start_attempt()
        await sleep(0.02)
        home.engine.calls[-1].finish()
        await sleep(1)
    assert home.router.get_stop_reasons(handle) == [StopReason.ENGINE_FAILED]


@with_home()
async def test_unhealthy_engine_is_reported_and_returns(home):
    for is_healthy, allowed_slots in ((False, 0), (True, 4)):
        home.engine.set_health(is_healthy)
        report = home.other_router.received[-1]
        assert (report.ping_id, report.states[0].allowed_slots) == (0, allowed_slots)


@pytest.mark.parametrize(
    ("reason", "allowed_slots"), [(StopReason.ENGINE_FAILED, 0), (StopReason.INVALID_REQUEST, 4)]
)
@with_home()
async def test_only_the_engines_own_failures_suspend_it_briefly(home, reason, allowed_slots):
    for _ in range(3):
        home.router.start_attempt()
        home.engine.calls[-1].listener.handle_failure(reason, "failed")
        await sleep(0.02)
    assert home.router.get_states()[0].allowed_slots == allowed_slots
    await sleep(3)
    assert home.router.get_states()[0].allowed_slots == 4
