"""Which reservations pull, and which grants start."""

from asyncio import sleep

import pytest

from hearthline.node.ledger import MAX_HOLD_S, MAX_QUEUE_LENGTH
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.messages import (
    Decline,
    Directory,
    Prefix,
    Priority,
    Pull,
    Release,
    StopReason,
)
from tests.support.node import IDLE_WATTS, SLOT_WATTS, ScriptedRouter, with_home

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
    assert home.router.reserve(100).first_token_ms == pytest.approx(150 + 400 + 100 + 10, abs=1)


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
    queued = home.other_router.reserve(time_left_ms=10**6)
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
async def test_another_metros_new_work_leaves_headroom_on_a_gpu_that_was_just_full(home):
    neighbour = home.network.routers["n:1"] = ScriptedRouter("n", "boulder")
    home.router.deliver(Directory([["n:1"]]))
    await sleep(0.01)
    for _ in range(4):
        home.router.start_attempt()
    await sleep(0.1)
    home.engine.calls[0].finish()
    await sleep(0.01)
    assert isinstance(neighbour.reserve(), Decline)
    assert isinstance(neighbour.reserve(priority=Priority.ACCEPTED, hold_ms=100), Pull)
    await sleep(1.5)
    assert isinstance(neighbour.reserve(), Pull)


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


async def serve_request(home, prefill_s, cached_share=0.0, **fields):
    """Serve 1,000 estimated tokens, which the engine counts as 1,300, and decode at 70 tokens/s."""
    handle = home.router.start_attempt(prompt_tokens=1000, time_left_ms=10_000, **fields)
    await sleep(prefill_s)
    for _ in range(100):
        await sleep(1 / 70)
        home.engine.calls[-1].emit_text()
    details = {"cached_tokens": int(1300 * cached_share)}
    home.engine.calls[-1].finish(
        {"prompt_tokens": 1300, "completion_tokens": 100, "prompt_tokens_details": details}
    )
    return home.router.get_messages(handle, Pull)[0]


@with_home()
async def test_rates_are_learned_from_a_slow_and_variable_engine(home):
    for index in range(20):
        cached_share = 0.75 * (index % 2)
        prefill_s = 1000 * (1 - cached_share) / 700 * (0.8, 1.0, 1.2)[index % 3]
        await serve_request(home, prefill_s, cached_share)
    (state,) = home.router.get_states()
    assert state.prefill_tokens_per_s == pytest.approx(700, rel=0.06)
    assert state.decode_tokens_per_s == pytest.approx(70, rel=0.06)


@with_home()
async def test_served_prefix_is_discounted_until_the_engine_stops_caching_it(home):
    prefixes = [Prefix(7, 500), Prefix(8, 1000)]
    assert (await serve_request(home, 1.0, prefixes=prefixes)).cached_tokens == 0
    follow_up = home.router.reserve(900, prefixes=[Prefix(7, 500), Prefix(9, 900)])
    assert follow_up.cached_tokens == 500
    assert follow_up.first_token_ms == pytest.approx(410, abs=10)
    pulls = [await serve_request(home, 1.0, prefixes=prefixes) for _ in range(15)]
    assert pulls[0].cached_tokens == 1000
    assert pulls[-1].cached_tokens < 100


@with_home()
async def test_cache_size_is_learned_from_the_ages_of_hits_and_misses(home):
    def is_expected_in_cache(fingerprint):
        pull = home.router.reserve(1000, prefixes=[Prefix(fingerprint, 1000)], **NO_DEADLINE)
        home.router.deliver(Release(pull.handle))
        return pull.cached_tokens == 1000

    for fingerprint in range(8):
        await serve_request(home, 1.0, prefixes=[Prefix(fingerprint, 1000)])
    await serve_request(home, 1.0, prefixes=[Prefix(4, 1000)])
    assert [f for f in range(8) if is_expected_in_cache(f)] == [4, 5, 6, 7]
    await serve_request(home, 0.01, cached_share=1.0, prefixes=[Prefix(2, 1000)])
    assert [f for f in range(8) if is_expected_in_cache(f)] == [2, 3, 4, 5, 6, 7]


@with_home()
async def test_old_prefixes_are_evicted(home):
    for fingerprint in range(100):
        await serve_request(home, 1.0, prefixes=[Prefix(fingerprint, 1000)])
    pulls = [home.router.reserve(1000, prefixes=[Prefix(f, 1000)], **NO_DEADLINE) for f in (0, 99)]
    assert [pull.cached_tokens for pull in pulls] == [0, 1000]


@with_home()
async def test_no_pull_can_make_an_earlier_hold_miss_its_deadline(home):
    hold = home.router.reserve(300, time_left_ms=600)
    assert isinstance(home.router.reserve(500, **NO_DEADLINE), Decline)
    assert isinstance(home.router.reserve(200, **NO_DEADLINE), Pull)
    home.router.deliver(Release(hold.handle))
    assert isinstance(home.router.reserve(500, **NO_DEADLINE), Pull)


@with_home()
async def test_reservation_that_only_holds_block_pulls_when_one_is_released(home):
    holds = []
    while isinstance(reply := home.router.reserve(1), Pull):
        holds.append(reply)
    assert reply.is_queued
    home.router.deliver(Release(holds[0].handle))
    assert isinstance(home.router.get_messages(reply.handle)[-1], Pull)
