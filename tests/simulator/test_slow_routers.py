"""Routers whose event loop or journal client is starved of CPU time."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.journal.records import Mode
from hearthline.protocol.messages import Finish
from hearthline.router.submission.key_lookup import KeyLookup
from hearthline.router.submitter import Submitter
from hearthline.store import keys
from hearthline.store.interface import QueueTimeoutError
from hearthline.testbed.scenario import Event, Links, Metro
from hearthline.testbed.simulator.journal import SimulatedStore
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)


def test_creation_that_was_never_sent_is_refused_and_stores_nothing(monkeypatch):
    transact, expired_keys = SimulatedStore.transact, []

    async def expire_first_creation(store, transaction):
        if not expired_keys and any(key.startswith(keys.WORK) for key, _ in transaction.puts):
            expired_keys.append(transaction.puts[0][0])
            await asyncio.sleep(1)
            raise QueueTimeoutError("timed out in the queue")
        return await transact(store, transaction)

    monkeypatch.setattr(SimulatedStore, "transact", expire_first_creation)
    run = run_requests(create_cluster(), [create_request(output_tokens=600)])
    (record,) = run.history.requests
    assert (run.violations, run.leaks) == ([], {})
    assert [call.error_code for call in record.calls[:2]] == ["journal_unavailable", None]
    assert list(run.audit.traces) == [record.request_id]
    assert min(run.history.engine_runs, key=lambda each: each.started_at).token_count < 600


def test_router_whose_ticks_are_all_late_keeps_its_links():
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=1),))
    ((router_id, program),) = cluster.routers.items()
    links = []

    async def starve_router():
        links.extend(program.router.fleet.nodes.values())
        for _ in range(30):
            await cluster.pause("router", router_id)
            await asyncio.sleep(0.5)
            await cluster.resume("router", router_id)
            await asyncio.sleep(0.01)

    run_requests(cluster, [], starve_router)
    assert [link.is_open for link in links] == [True] * 4


async def starve_routers(cluster, stall_s):
    """For about 5 s, let the routers run for only 10 ms between stalls."""
    for _ in range(round(5 / stall_s)):
        for program in cluster.routers.values():
            program.pause()
        await asyncio.sleep(stall_s)
        for program in cluster.routers.values():
            program.resume()
        await asyncio.sleep(0.01)


@pytest.mark.parametrize("stall_s", [0.1, 0.17, 0.3])
@pytest.mark.parametrize("gray_share", [0, 0.25])
def test_router_lag_stretches_no_deadline(stall_s, gray_share):
    links = Links(rtt_ms=30, gray_share=gray_share)
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=1),), links=links)
    requests = [create_request(i, 200 * i, output_tokens=5, prompt_tokens=50) for i in range(30)]
    run = run_requests(cluster, requests, lambda: starve_routers(cluster, stall_s))
    assert {record.deadline_ms for record in run.history.requests} == {800}


@pytest.mark.parametrize(
    ("mode", "deadline_ms", "waited_s", "arrival_s", "expected_code"),
    [
        (Mode.STREAMING, None, 0.5, 3, None),
        (Mode.STREAMING, None, 0.9, 3, "router_stalled"),
        (Mode.STREAMING, None, 0.9, 8, None),
        (Mode.STREAMING, 400, 0.7, 3, "router_stalled"),
        (Mode.BACKGROUND, None, 2, 3, None),
        (Mode.BACKGROUND, 900, 2, 3, "router_stalled"),
    ],
)
def test_request_that_waited_in_its_socket_past_its_deadline_is_not_started(
    monkeypatch, mode, deadline_ms, waited_s, arrival_s, expected_code
):
    """At 8 s the stalls are over, so the wait is that of a pipelined request."""
    submit = Submitter.submit

    def submit_after_wait(handler, submission):
        changes = {"mode": mode, "deadline_ms": deadline_ms, "waited_s": waited_s}
        return submit(handler, replace(submission, **changes))

    monkeypatch.setattr(Submitter, "submit", submit_after_wait)
    cluster = create_cluster()
    request = create_request(0, 1000 * arrival_s, output_tokens=5, prompt_tokens=50)
    run = run_requests(cluster, [request], lambda: starve_routers(cluster, 0.11))
    assert run.history.requests[0].calls[0].error_code == expected_code
    assert (len(run.history.engine_runs), run.leaks) == (0 if expected_code else 1, {})


@pytest.mark.parametrize("waited_s", [0.25, 0.5])
def test_wait_behind_a_stall_counts_toward_the_time_of_a_busy_reply(monkeypatch, waited_s):
    """No home answers, so the search ends only at its time limit."""
    submit = Submitter.submit
    monkeypatch.setattr(
        Submitter, "submit", lambda self, each: submit(self, replace(each, waited_s=waited_s))
    )
    event = Event(1.4, "degrade_link", share=1, for_s=3, rtt_ms=2000, loss=0)
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=1),), events=(event,))
    (program,) = cluster.routers.values()

    async def stall_router():
        await asyncio.sleep(1)
        program.pause()
        await asyncio.sleep(0.6)
        program.resume()

    request = create_request(0, 1000 * (1.6 - waited_s), prompt_tokens=50)
    call = run_requests(cluster, [request], stall_router).history.requests[0].calls[0]
    assert call.error_code == "fleet_busy"
    assert 0.7 < call.ended_at - call.started_at < 0.81


def submit_keyed_requests(cluster, *delays_s):
    """Submit one request after each delay, all with one key, and return their records."""
    router_id, records = next(iter(cluster.routers)), []

    async def submit_requests():
        for delay_s in delays_s:
            await asyncio.sleep(delay_s)
            records.append(await submit_request(cluster, router_id, idempotency_key="key"))

    run_requests(cluster, [], submit_requests)
    return records


@pytest.mark.parametrize(
    ("event", "lookup_s", "expected_code"),
    [
        (Event(0, "reclaim", share=1), 0.3, "fleet_busy"),
        (Event(0, "reclaim", share=1), 1.5, "journal_unavailable"),
        (Event(2, "pause", role="router", share=1, for_s=0.99), 1.5, "router_stalled"),
        (Event(2.95, "partition", share=1, for_s=2), 0.09, "fleet_busy"),
        (Event(2.95, "partition", share=1, for_s=2), 1.5, "journal_unavailable"),
    ],
)
def test_slow_lookup_of_a_key_does_not_delay_a_refusal(monkeypatch, event, lookup_s, expected_code):
    """A reclaim ends the search at once, and a partition makes it use all of its 800 ms."""
    monkeypatch.setattr(KeyLookup, "_read_claim", lambda _: asyncio.sleep(lookup_s))
    (call,) = submit_keyed_requests(create_cluster(events=(event,)), 3)[0].calls
    assert call.error_code == expected_code
    assert call.ended_at - call.started_at < 0.81


def test_repeat_attaches_after_a_search_that_used_all_of_its_time():
    cluster = create_cluster()

    def delay_links(link, message):
        if isinstance(message, Finish):
            for node_id in cluster.homes:
                cluster.hosts[node_id].rtt_s = 1.0

    cluster.fabric.observers.append(delay_links)
    first, repeat = submit_keyed_requests(cluster, 0, 0)
    assert repeat.request_id == first.request_id is not None
    assert repeat.acknowledged_at - repeat.calls[0].started_at == pytest.approx(0.8, abs=0.05)
