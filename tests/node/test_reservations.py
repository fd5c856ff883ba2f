"""Which reservations pull, and which grants start."""

from asyncio import sleep

import pytest

from hearthline.node.scheduling.ledger import MAX_HOLD_S, MAX_QUEUE_LENGTH
from hearthline.protocol import parameters
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.messages import (
    Decline,
    Priority,
    Pull,
    Release,
    StopReason,
)
from tests.support.node import IDLE_WATTS, SLOT_WATTS, with_home

NO_DEADLINE = {"time_left_ms": 10**9, "queue_ms": 10**6}


@with_home()
async def test_400_reservations_pull_only_the_free_slots(home):
    replies = [home.router.reserve() for _ in range(400)]
    assert [type(reply) for reply in replies] == [Pull] * 4 + [Decline] * 396


@with_home()
async def test_pull_predicts_backlog_and_the_holds(home):
    assert home.router.reserve(400).first_token_ms == pytest.approx(410, abs=1)
    home.router.start_attempt(prompt_tokens=200)
    await sleep(0.05)
    short_pull = home.router.reserve(50, **NO_DEADLINE)
    assert short_pull.first_token_ms == pytest.approx(160 + 410 + 60, abs=1.5)
    # A new stream gains 4.5 ms of pacing credit in each ms that it decodes.
    pacing_ms = (1010 - 1000 * parameters.INITIAL_PACING_CREDIT_S) / 4.5
    long_pull = home.router.reserve(1000, time_left_ms=600_000, target_ms=800)
    assert long_pull.first_token_ms == pytest.approx(630 + 1010 + pacing_ms, abs=1.5)


@pytest.mark.parametrize("time_left_ms", [-5, 0, 500])
@with_home()
async def test_reservation_that_cannot_meet_its_deadline_is_not_queued(home, time_left_ms):
    reply = home.router.reserve(600, time_left_ms=time_left_ms, queue_ms=1000)
    assert isinstance(reply, Decline)
    assert not reply.is_queued


@with_home()
async def test_pull_is_granted_once_and_only_on_its_link(home):
    handle = home.router.start_attempt("first")
    home.router.grant(handle, "second")
    home.other_router.grant(home.router.reserve().handle, "third")
    assert len(home.engine.calls) == 1
    assert home.router.get_stop_reasons(handle) == [StopReason.REJECTED]


@with_home()
async def test_grant_is_rejected_when_other_grants_took_its_time(home):
    first, second = home.router.reserve(600), home.other_router.reserve(600)
    home.router.grant(first.handle)
    home.other_router.grant(second.handle)
    assert home.other_router.get_stop_reasons(second.handle) == [StopReason.REJECTED]
    assert len(home.engine.calls) == 1


@pytest.mark.parametrize(
    ("delay_s", "other_pull_count", "is_started"),
    [(0.5, 3, True), (0.5, 4, False), (2.0, 0, False)],
)
@with_home()
async def test_grant_after_its_hold_is_checked_afresh(home, delay_s, other_pull_count, is_started):
    pull = home.router.reserve()
    await sleep(delay_s)
    assert all(isinstance(home.other_router.reserve(), Pull) for _ in range(other_pull_count))
    home.router.grant(pull.handle)
    assert bool(home.engine.calls) == is_started


@with_home()
async def test_holds_that_are_never_granted_end_and_serve_the_queue(home):
    for _ in range(4):
        home.router.reserve(hold_ms=10**9)
    queued = home.other_router.reserve(**NO_DEADLINE)
    await sleep(MAX_HOLD_S + 0.01)
    assert home.other_router.get_messages(queued.handle, Pull)


@with_home()
async def test_accepted_work_takes_the_next_free_slot(home):
    for _ in range(4):
        home.router.start_attempt()
    released = home.router.reserve(priority=Priority.ACCEPTED, **NO_DEADLINE)
    new = home.router.reserve(**NO_DEADLINE)
    accepted = home.router.reserve(priority=Priority.ACCEPTED, **NO_DEADLINE)
    home.router.deliver(Release(released.handle))
    home.engine.calls[0].finish()
    pulled = [bool(home.router.get_messages(r.handle, Pull)) for r in (released, new, accepted)]
    assert pulled == [False, False, True]


@with_home()
async def test_queue_is_bounded_and_yields_to_accepted_work(home):
    replies = [home.router.reserve(**NO_DEADLINE) for _ in range(MAX_QUEUE_LENGTH + 10)]
    assert sum(reply.is_queued for reply in replies[4:]) == MAX_QUEUE_LENGTH
    assert home.router.reserve(priority=Priority.ACCEPTED, **NO_DEADLINE).is_queued
    displaced = replies[4 + MAX_QUEUE_LENGTH - 1]
    assert not home.router.get_messages(displaced.handle)[-1].is_queued


@with_home()
async def test_queued_reservation_does_not_pull_after_its_queue_time(home):
    for _ in range(4):
        home.router.start_attempt()
    queued = home.router.reserve(queue_ms=100)
    await sleep(0.2)
    home.engine.calls[0].finish()
    assert queued.is_queued
    assert not home.router.get_messages(queued.handle, Pull)


@pytest.mark.parametrize("is_granted", [True, False])
@with_home()
async def test_reservation_behind_a_hold_is_answered_when_the_hold_ends(home, is_granted):
    for _ in range(3):
        home.router.start_attempt()
    hold = home.router.reserve(time_left_ms=10**6, hold_ms=2000)
    queued = home.other_router.reserve(time_left_ms=10**6, target_ms=10**6)
    await sleep(0.5)
    if is_granted:
        home.router.grant(hold.handle)
    else:
        home.router.deliver(Release(hold.handle))
    replies = home.other_router.get_messages(queued.handle, (Pull, Decline))
    assert [type(reply) for reply in replies] == [Decline, Decline if is_granted else Pull]
    assert home.agent.count_resources()["queued_reservations"] == 0


@with_home()
async def test_closed_link_frees_its_holds(home):
    for _ in range(4):
        home.router.reserve()
    home.router.close()
    await sleep(0.01)
    assert isinstance(home.other_router.reserve(), Pull)


@with_home()
async def test_kept_slots_stay_free_for_other_reservations(home):
    replies = [home.router.reserve(kept_slots=2, **NO_DEADLINE) for _ in range(3)]
    replies += [home.router.reserve() for _ in range(3)]
    assert [type(reply) for reply in replies] == [Pull, Pull, Decline, Pull, Pull, Decline]


@with_home()
async def test_max_backlog_counts_holds_and_the_request_itself(home):
    replies = [home.router.reserve(tokens, max_backlog_ms=200) for tokens in (250, 100, 100, 50)]
    assert [type(reply) for reply in replies] == [Decline, Pull, Decline, Pull]


@with_home()
async def test_gpu_has_one_suspect_at_a_time(home):
    home.router.start_attempt(is_suspect=True)
    assert isinstance(home.router.reserve(is_suspect=True), Decline)
    home.engine.calls[0].finish()
    assert [type(home.router.reserve(is_suspect=True)) for _ in range(2)] == [Pull, Decline]


@with_home(gpu_count=2)
async def test_two_gpus_share_one_budget(home):
    home.panel.budget_watts = 2 * IDLE_WATTS + 3 * SLOT_WATTS
    await sleep(0.3)
    home.router.start_attempt(gpu_index=0)
    home.router.start_attempt(gpu_index=0)
    assert [state.allowed_slots for state in home.router.get_states()] == [3, 1]
    assert [type(home.router.reserve(gpu_index=i)) for i in (1, 1, 0)] == [Pull, Decline, Decline]


@pytest.mark.parametrize("gpu_index", [-1, 1])
@with_home()
async def test_unknown_gpu_is_a_protocol_error(home, gpu_index):
    with pytest.raises(ProtocolError, match="gpu_index"):
        home.router.reserve(gpu_index=gpu_index)


@with_home()
async def test_no_pull_can_make_an_earlier_hold_miss_its_deadline(home):
    hold = home.router.reserve(400)
    assert isinstance(decline := home.router.reserve(300, time_left_ms=500), Decline)
    assert isinstance(home.router.reserve(50, time_left_ms=500), Pull)
    home.router.deliver(Release(hold.handle))
    assert isinstance(home.router.get_messages(decline.handle)[-1], Pull)


@pytest.mark.parametrize("hold_result", ["released", "granted", "kept"])
@with_home()
async def test_late_offer_is_deferred_while_only_a_hold_makes_it_late(home, hold_result):
    hold = home.other_router.reserve(500)
    reply = home.router.reserve(500, time_left_ms=3000, target_ms=800)
    await sleep(0.1)
    assert home.router.get_messages(reply.handle) == [reply]
    assert reply.is_queued
    if hold_result == "released":
        home.other_router.deliver(Release(hold.handle))
    elif hold_result == "granted":
        home.other_router.grant(hold.handle)
    else:
        await sleep(0.2)
    (pull,) = home.router.get_messages(reply.handle, Pull)
    assert (pull.first_token_ms < 700) == (hold_result == "released")


@with_home()
async def test_reservation_that_only_holds_block_pulls_when_one_is_released(home):
    holds = []
    while isinstance(reply := home.router.reserve(1, queue_ms=100), Pull):
        holds.append(reply)
    assert reply.is_queued
    home.router.deliver(Release(holds[0].handle))
    assert isinstance(home.router.get_messages(reply.handle)[-1], Pull)
