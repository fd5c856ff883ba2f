"""Routers whose event loop or journal client is starved of CPU time."""

import asyncio

import pytest

from hearthline.journal import keys
from hearthline.journal.requests import RequestJournal
from hearthline.journal.store import QueueTimeoutError
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import Event, Metro
from hearthline.testbed.simulator.journal import SimulatedStore
from tests.support.simulator import METRO, create_cluster, create_request, run_requests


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
    assert run.history.engine_runs[0].token_count < 600


def test_router_whose_ticks_are_all_late_keeps_its_links():
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=1),))
    ((router_id, program),) = cluster.routers.items()
    links = []

    async def starve_router():
        links.extend(program.router.context.fleet.nodes.values())
        for _ in range(30):
            await cluster.pause("router", router_id)
            await asyncio.sleep(0.5)
            await cluster.resume("router", router_id)
            await asyncio.sleep(0.01)

    run_requests(cluster, [], starve_router)
    assert [link.is_open for link in links] == [True] * 4


@pytest.mark.parametrize(
    ("lookup_s", "expected_code"), [(0.3, "fleet_busy"), (1.5, "journal_unavailable")]
)
def test_slow_lookup_of_a_key_does_not_delay_a_refusal(monkeypatch, lookup_s, expected_code):
    monkeypatch.setattr(RequestJournal, "read_claim", lambda *_: asyncio.sleep(lookup_s))
    cluster = create_cluster(events=(Event(0, "reclaim", share=1),))
    get_wall_time, router_id = cluster.runtime.get_wall_time, next(iter(cluster.routers))
    call = Call("submit", router_id, 0)
    recorder = CallRecorder(
        RequestRecord("r0", METRO, "tenant", 500, 90, True, 0, 0), call, get_wall_time
    )

    async def submit_keyed_request():
        await asyncio.sleep(3)
        async with asyncio.timeout(0.9):
            await cluster.transport.submit(
                router_id, create_request(), "r0", recorder, idempotency_key="key"
            )

    run_requests(cluster, [], submit_keyed_request)
    assert call.error_code == expected_code
