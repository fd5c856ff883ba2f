"""A refusal reaches its client within 800 ms, and a busy reply means that homes were asked."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.testbed.plan import LinkState
from hearthline.testbed.scenario import Metro
from tests.support.expected_failures import expect_failure, expect_failure_if
from tests.support.simulation.bills import ENTRY_ROUTER, OWNER_ROUTER, create_fleet, submit
from tests.support.simulation.forwarding import submit_once, submit_to_busy_metros
from tests.support.simulator import METRO, create_cluster, create_request, submit_request

ROUTER_ID = f"{METRO}-router-0"


def submit_to_silent_homes(router_id, owner_rtt_ms=0):
    """The search lasts as long as it may."""
    cluster = create_fleet()

    async def pause_homes_and_submit():
        await cluster.wait_until_ready()
        for owner_id in cluster.plan.metros[METRO].router_ids:
            await cluster.set_link(owner_id, LinkState(rtt_ms=owner_rtt_ms))
        await asyncio.sleep(5)
        for node_id in cluster.homes:
            await cluster.pause("node", node_id)
        return (await submit(cluster, router_id)).calls[0]

    return cluster.scheduler.run(pause_homes_and_submit())


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
def test_longest_search_leaves_40_ms_for_the_reply(router_id):
    call = submit_to_silent_homes(router_id)
    assert call.http_status == 429
    assert 0.7 < call.ended_at - call.started_at <= 0.76


@pytest.mark.parametrize("rtt_ms", [150, 250])
def test_owner_allows_for_a_link_that_has_become_slow(rtt_ms):
    call = submit_to_silent_homes(ENTRY_ROUTER, rtt_ms)
    assert call.http_status == 429
    assert call.ended_at - call.started_at <= 0.8


def test_forwarded_refusal_takes_at_most_800_ms():
    calls, _ = submit_to_busy_metros(rtt_ms=780, request_count=30)
    assert max(call.ended_at - call.started_at for call in calls) <= 0.8


@pytest.mark.parametrize(
    ("read_s", "is_background", "expected_code"),
    [(0.9, False, "router_stalled"), (3, True, None), (11, True, "router_stalled")],
)
def test_idle_fleet_is_not_busy_after_a_slow_read_of_a_history(
    monkeypatch, read_s, is_background, expected_code
):
    cluster = create_cluster()
    service = cluster.routers[OWNER_ROUTER].router.service
    submit_now = service.submit

    def submit_after_slow_read(submission):
        return submit_now(replace(submission, received_at=submission.received_at - read_s))

    async def submit_turn():
        await cluster.wait_until_ready()
        return (await submit(cluster, OWNER_ROUTER, is_background=is_background)).calls[0]

    monkeypatch.setattr(service, "submit", submit_after_slow_read)
    assert cluster.scheduler.run(submit_turn()).error_code == expected_code


@expect_failure_if("is_paused", "K47: a router without CPU time sends nothing")
def test_request_is_refused_or_starts_within_800_ms(is_paused):
    cluster = create_cluster()

    async def submit_during_pause():
        await cluster.wait_until_ready()
        if is_paused:
            cluster.routers[ROUTER_ID].pause()
            asyncio.get_running_loop().call_later(2, cluster.routers[ROUTER_ID].resume)
        return await submit_request(cluster, ROUTER_ID)

    (call,) = cluster.scheduler.run(submit_during_pause()).calls
    assert (call.first_token_at or call.ended_at) - call.started_at <= 0.8


@expect_failure("K49: a refusal waits for the timeout of the record's commit")
def test_refusal_without_a_journal_takes_at_most_800_ms():
    cluster = create_cluster()

    async def submit_without_journal():
        await cluster.wait_until_ready()
        for replica_id in cluster.plan.metros[METRO].replica_ids:
            await cluster.pause("journal", replica_id)
        return await submit_request(cluster, ROUTER_ID, 2)

    (call,) = cluster.scheduler.run(submit_without_journal()).calls
    assert call.ended_at - call.started_at <= 0.8


@pytest.mark.parametrize("seed", range(3))
def test_keyed_calls_with_long_deadlines_are_refused_in_time_while_the_journal_stalls(seed):
    """K1562."""
    cluster = create_cluster(metros=(Metro(METRO, nodes=12, routers=1),), seed=seed)

    async def submit_after_delay(index):
        await asyncio.sleep(0.04 * index)
        request = replace(create_request(index), deadline_ms=3000)
        return (await submit_once(cluster, request, ROUTER_ID, idempotency_key=str(index))).calls[0]

    async def submit_during_stall():
        await cluster.wait_until_ready()
        cluster.journals[METRO].commit_delay_s = 0.4  # This lengthens the store's timeout.
        await asyncio.sleep(4)
        calls = asyncio.gather(*map(submit_after_delay, range(20)))
        cluster.journals[METRO].commit_delay_s = 5.0
        return await calls

    calls = [
        call for call in cluster.scheduler.run(submit_during_stall()) if call.http_status == 503
    ]
    assert len(calls) >= 10
    assert max(call.ended_at - call.started_at for call in calls) <= 1.8


@pytest.mark.parametrize(("pause_s", "expected_code"), [(0.3, None), (1.7, "router_stalled")])
def test_call_that_waited_for_a_paused_router_is_not_forwarded_late(pause_s, expected_code):
    """K1563."""
    cluster = create_fleet()

    async def submit_during_pause():
        await cluster.wait_until_ready()
        await cluster.pause("router", ENTRY_ROUTER)
        call = asyncio.ensure_future(submit(cluster, ENTRY_ROUTER))
        await asyncio.sleep(pause_s)
        await cluster.resume("router", ENTRY_ROUTER)
        return (await call).calls[0]

    assert cluster.scheduler.run(submit_during_pause()).error_code == expected_code


def test_wait_in_the_socket_of_a_stalled_entry_counts_against_the_deadline(monkeypatch):
    cluster = create_fleet()
    service = cluster.routers[ENTRY_ROUTER].router.service
    submit_now = service.submit
    monkeypatch.setattr(service, "submit", lambda each: submit_now(replace(each, waited_s=0.5)))

    async def submit_to_silent_homes_during_pause():
        await cluster.wait_until_ready()
        for node_id in cluster.homes:
            await cluster.pause("node", node_id)
        await cluster.pause("router", ENTRY_ROUTER)
        call = asyncio.ensure_future(submit(cluster, ENTRY_ROUTER))
        await asyncio.sleep(0.5)
        await cluster.resume("router", ENTRY_ROUTER)
        return (await call).calls[0]

    call = cluster.scheduler.run(submit_to_silent_homes_during_pause())
    assert call.http_status == 429
    assert call.ended_at - call.started_at <= 0.8
