"""The long timeouts of a request, and their interaction with an outage of the journal."""

import asyncio
import contextlib

import pytest

from hearthline.journal.clock import ClockReading
from hearthline.router.requests.state import READER_TIMEOUT_S
from hearthline.store import keys
from hearthline.store.values import decode_value
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import Engines, Event
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

LONG_OUTPUT_TOKENS = 6000
"""At least 100 s of decoding."""


def run_departed_client(*, events=(), connected_s=1.0, **submit_options):
    """Return the request's trace, when its client left, and the engine's runs."""
    cluster = create_cluster(events=events, engines=Engines(context_tokens=16_384))
    get_wall_time, router_id = cluster.runtime.get_wall_time, next(iter(cluster.routers))
    record = RequestRecord("r0", METRO, "tenant", 500, LONG_OUTPUT_TOKENS, True, 0, 0)
    recorder = CallRecorder(record, Call("submit", router_id, 0), get_wall_time)

    async def submit_and_leave():
        request = create_request(output_tokens=LONG_OUTPUT_TOKENS)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(connected_s):
                await cluster.transport.submit(router_id, request, "r0", recorder, **submit_options)
        await asyncio.sleep(100)

    run = run_requests(cluster, [], submit_and_leave)
    assert (run.violations, run.leaks) == ([], {})
    left_at = run.history.started_at + connected_s
    return run.audit.traces[record.request_id], left_at, run.history.engine_runs


@pytest.mark.parametrize("connected_s", [0.11, 1.0], ids=["in prefill", "in decoding"])
def test_request_is_cancelled_30_s_after_its_client_left(connected_s):
    trace, left_at, (engine_run,) = run_departed_client(connected_s=connected_s)
    assert trace.outcome.failure.code == "request_cancelled"
    assert engine_run.intervals[-1][1] - left_at == pytest.approx(READER_TIMEOUT_S + 0.5, abs=0.5)


@pytest.mark.parametrize("options", [{"idempotency_key": "key"}, {"is_background": True}])
def test_keyed_or_background_request_outlives_its_client(options):
    trace, _, engine_runs = run_departed_client(**options)
    assert (trace.outcome.failure, len(engine_runs)) == (None, 1)


def test_journal_outage_does_not_count_as_a_client_s_absence():
    outage = Event(2, "pause", role="journal", count=3, for_s=40)
    trace, left_at, _ = run_departed_client(events=(outage,))
    assert trace.finished_at - left_at > 40 + READER_TIMEOUT_S


def test_request_without_a_node_fails_explicitly_after_its_total_time(monkeypatch):
    """The timeout counts journal time, which loses each of its writes' duration: about 1 s here."""
    monkeypatch.setattr("hearthline.router.requests.table.REQUEST_TIMEOUT_S", 90.0)
    cluster, readings = create_cluster(events=(Event(1, "reclaim", share=1),)), {}

    def record_reading(sender, transaction, result):
        if result.is_applied and (value := dict(transaction.puts).get(keys.CLOCK)):
            readings[cluster.runtime.get_wall_time()] = decode_value(value, ClockReading).time_s

    cluster.journals[METRO].observers.append(record_reading)
    run = run_requests(cluster, [create_request(output_tokens=600)])
    (trace,) = run.audit.traces.values()
    assert (run.violations, run.leaks, trace.outcome.failure.code) == ([], {}, "no_capacity")
    due_journal_s = trace.outcome.info.created_journal_s + 90
    due_at = min(time for time, journal_s in readings.items() if journal_s > due_journal_s)
    assert 0 < trace.finished_at - due_at < 1
    assert trace.finished_at - trace.records[0][0] == pytest.approx(91, abs=2)


def test_journal_outage_during_a_move_costs_only_one_rejected_grant():
    """The journal stops between the two writes of a move, so the pull has expired by the grant."""
    cluster = create_cluster()
    journal = cluster.journals[METRO]
    record_writes = asyncio.Queue()

    def observe_transaction(sender, transaction, result):
        if any(key.startswith(keys.RECORD) for key, _ in transaction.puts):
            record_writes.put_nowait(None)

    async def interrupt_move():
        await record_writes.get()
        await asyncio.sleep(1)
        (node_id,) = [name for name, home in cluster.homes.items() if home.engines[0].outputs]
        await cluster.set_budget(node_id, 0)
        await record_writes.get()
        await asyncio.sleep(0.015)
        for replica_id in journal.replicas:
            await cluster.pause("journal", replica_id)
        await asyncio.sleep(65)
        for replica_id in journal.replicas:
            await cluster.resume("journal", replica_id)

    journal.observers.append(observe_transaction)
    run = run_requests(cluster, [create_request(output_tokens=600)], interrupt_move)
    (trace,) = run.audit.traces.values()
    assert (run.violations, trace.outcome.failure, trace.outcome.attempt) == ([], None, 3)


def test_router_that_starts_during_an_outage_leaves_one_session():
    events = (
        Event(1, "kill", role="router", for_s=2),
        Event(2, "pause", role="journal", count=3, for_s=20),
    )
    cluster = create_cluster(events=events)
    entries = cluster.journals[METRO].database.entries
    session_keys = set()
    cluster.journals[METRO].observers.append(
        lambda *_: session_keys.update(key for key in entries if key.startswith(keys.SESSION))
    )
    assert run_requests(cluster, [], lambda: asyncio.sleep(30)).leaks == {}
    assert len(session_keys) == len(cluster.routers) + 1


def test_moved_request_waits_for_a_slot_beyond_a_minute():
    cluster = create_cluster(events=(Event(1, "reclaim", share=1, for_s=100),))
    run = run_requests(cluster, [create_request(output_tokens=600)])
    (trace,) = run.audit.traces.values()
    assert (run.violations, run.leaks, trace.outcome.failure) == ([], {}, None)
    assert trace.finished_at - trace.records[0][0] > 100


@pytest.mark.parametrize("killed_index", [0, 1], ids=["owner", "relaying router"])
def test_departed_client_s_request_is_cancelled_although_a_router_dies(killed_index):
    cluster = create_cluster(engines=Engines(context_tokens=16_384))
    router_ids, get_wall_time = list(cluster.routers), cluster.runtime.get_wall_time
    record = RequestRecord("r0", METRO, "tenant", 500, LONG_OUTPUT_TOKENS, True, 0, 0)
    request = create_request(output_tokens=LONG_OUTPUT_TOKENS)

    async def read_and_leave():
        recorder = CallRecorder(record, Call("submit", router_ids[0], 0), get_wall_time)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(
                cluster.transport.submit(router_ids[0], request, "r0", recorder), 1
            )
        router = cluster.routers[router_ids[killed_index]]
        asyncio.get_running_loop().call_later(1, router.kill)
        with contextlib.suppress(ConnectionError):
            await cluster.transport.resume(
                router.host.name, "tenant", record.request_id, 1, 0, recorder
            )
        router.start()

    run = run_requests(cluster, [], read_and_leave)
    (trace,) = run.audit.traces.values()
    assert (trace.outcome.failure.code, run.leaks) == ("request_cancelled", {})
    assert READER_TIMEOUT_S < trace.finished_at - run.history.started_at - 2 < READER_TIMEOUT_S + 5
