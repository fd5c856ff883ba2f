"""A forwarded receipt is billed although routers of release 0.7.0 in its metro ignore it."""

import asyncio

import pytest

from hearthline.router.lookup.resolver import Resolver
from hearthline.testbed.simulator.network import cut_routes
from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    TOKEN_COUNT,
    create_fleet,
    run_and_read_bills,
    submit,
)
from tests.support.simulation.receipts import (
    LONG_TOKEN_COUNT,
    OTHER_ROUTER,
    check_bill,
    cut_entry_from_owner,
    emulate_older_callees,
    start_unread_request,
)
from tests.support.simulator import make_call


def test_background_requests_are_billed_without_a_fetch(monkeypatch):
    dropped_receipts, cluster = emulate_older_callees(monkeypatch, OTHER_ROUTER), create_fleet()

    async def run_script():
        owner = cluster.routers[OWNER_ROUTER].router
        for index in range(24):
            record = await submit(
                cluster, ENTRY_ROUTER, index, is_streaming=False, is_background=True
            )
            if record.request_id in owner.requests.by_id:
                request_ids.append(record.request_id)
            await asyncio.sleep(0.5)

    request_ids = []
    bills, _ = run_and_read_bills(cluster, run_script)
    assert dropped_receipts and {bills[each][1] for each in request_ids} == {TOKEN_COUNT}


@pytest.mark.parametrize("ending", ["close", "close_and_delete", "cancel"])
def test_receipt_waits_for_an_upgraded_router(monkeypatch, ending):
    emulate_older_callees(monkeypatch, OTHER_ROUTER)
    cluster, records = create_fleet(), []

    async def run_script():
        token_count = TOKEN_COUNT if ending == "close" else LONG_TOKEN_COUNT
        records.append(record := await start_unread_request(cluster, token_count))
        with cut_entry_from_owner(cluster):
            stream = make_call(cluster, record, "resume", ENTRY_ROUTER, None, 0, timeout_s=2)
            stream = asyncio.ensure_future(stream)
            await asyncio.sleep(1.7)
            if ending == "cancel":
                await make_call(cluster, record, "cancel", OWNER_ROUTER)
            elif ending == "close_and_delete":
                with cut_routes(cluster.hosts[ENTRY_ROUTER], [cluster.hosts[OTHER_ROUTER]]):
                    await stream
                    await make_call(cluster, record, "delete", OWNER_ROUTER)
            await stream
            await asyncio.sleep(10)

    check_bill(cluster, run_script, records)


def test_older_router_bills_a_whole_completion_while_no_other_is_reachable(monkeypatch):
    emulate_older_callees(monkeypatch, OTHER_ROUTER)
    cluster, queries, answer_peer = create_fleet(), [], Resolver.answer_peer

    async def record_query(self, query, sink, peer_metro):
        queries.append(query)
        return await answer_peer(self, query, sink, peer_metro)

    async def run_script():
        record = await start_unread_request(cluster)
        with cut_entry_from_owner(cluster):
            await make_call(cluster, record, "fetch", ENTRY_ROUTER, 20)
            await asyncio.sleep(3)
            assert not cluster.routers[ENTRY_ROUTER].router.service.list_pending_receipts()

    monkeypatch.setattr(Resolver, "answer_peer", record_query)
    run_and_read_bills(cluster, run_script)
    assert [query.receipt.is_complete for query in queries if query.is_delivery] == [True]


def test_each_older_router_gets_a_receipt_once(monkeypatch):
    dropped_receipts = emulate_older_callees(monkeypatch, OWNER_ROUTER, OTHER_ROUTER)
    cluster = create_fleet()

    async def run_script():
        record = await start_unread_request(cluster, LONG_TOKEN_COUNT)
        with cut_entry_from_owner(cluster):
            await make_call(cluster, record, "resume", ENTRY_ROUTER, None, 0, timeout_s=2)
            await asyncio.sleep(20)
        await asyncio.sleep(15)
        assert not cluster.routers[ENTRY_ROUTER].router.service.list_pending_receipts()

    run_and_read_bills(cluster, run_script)
    assert len(dropped_receipts) == 2
