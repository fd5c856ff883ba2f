"""A request is billed beside a router of release 0.7.0, which has no receipts."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.journal.records import Record
from hearthline.router.billing.receipts import ReceiptSender
from hearthline.router.requests import table
from hearthline.router.rpc.peers import Peers
from hearthline.store import keys
from hearthline.testbed.history import RequestRecord
from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    TOKEN_COUNT,
    count_received_tokens,
    create_fleet,
    run_and_read_bills,
    stop_router,
    submit,
)
from tests.support.simulation.receipts import OTHER_ROUTER, check_bill
from tests.support.simulator import METRO, make_call


@pytest.fixture
def cluster(monkeypatch):
    call_peer = Peers.call

    async def call_without_receipt(self, address, query, sink):
        return await call_peer(self, address, replace(query, is_delivery=True), sink)

    monkeypatch.setattr(Peers, "call", call_without_receipt)
    monkeypatch.setattr(ReceiptSender, "send_receipt", lambda self, info, receipt: None)
    return create_fleet()


def test_background_response_is_billed_without_a_fetch(cluster):
    bills, _ = run_and_read_bills(
        cluster, lambda: submit(cluster, ENTRY_ROUTER, is_streaming=False, is_background=True)
    )
    assert [token_count for _, token_count in bills.values()] == [TOKEN_COUNT]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_stopped_stream_is_billed_as_far_as_it_was_relayed(cluster, is_cancelled):
    records = []

    async def cancel_request():
        await asyncio.sleep(2)
        entries = cluster.journals[METRO].database.entries
        (key,) = (each for each in entries if each.startswith(keys.RECORD))
        record = RequestRecord("cancel", METRO, "tenant", 0, 0, False, 0, 0)
        record.request_id = key.removeprefix(keys.RECORD).decode()
        await make_call(cluster, record, "cancel", ENTRY_ROUTER)

    async def run_script():
        calls = [submit(cluster, ENTRY_ROUTER, timeout_s=None if is_cancelled else 2)]
        if is_cancelled:
            calls.append(cancel_request())
        records.extend(await asyncio.gather(*calls))

    bills, _ = run_and_read_bills(cluster, run_script)
    received_count = count_received_tokens(records[0])
    assert 10 < received_count < TOKEN_COUNT
    assert bills[records[0].request_id][1] == pytest.approx(received_count, abs=5)


def test_stream_that_a_move_broke_is_free_after_a_timeout_of_the_peer_link(cluster):
    records = []

    async def inject_faults():
        await asyncio.sleep(1.5)
        (home,) = (each for each in cluster.homes.values() if each.engines[0].outputs)
        cluster.routers[ENTRY_ROUTER].process.pause()
        await asyncio.sleep(6.5)
        cluster.routers[ENTRY_ROUTER].process.resume()
        await asyncio.sleep(2)
        home.panel.set_budget(0)

    async def run_script():
        submission = submit(cluster, ENTRY_ROUTER, token_count=1800)
        records.append((await asyncio.gather(submission, inject_faults()))[0])

    bills, traces = run_and_read_bills(cluster, run_script)
    (trace,) = traces.values()
    assert (trace.outcome.attempt, trace.outcome.failure) == (2, None)
    assert records[0].calls[0].error_code == "attempt_abandoned"
    assert list(bills.values()) == [(0, 0)]


def test_cancelled_stream_on_an_older_router_of_the_same_metro_is_billed(cluster):
    records = []

    async def run_script():
        records.append(record := await submit(cluster, OWNER_ROUTER, timeout_s=0.5))
        stream = asyncio.ensure_future(make_call(cluster, record, "resume", OTHER_ROUTER, None, 0))
        await asyncio.sleep(1.5)
        await make_call(cluster, record, "cancel", OTHER_ROUTER)
        await stream

    assert check_bill(cluster, run_script, records).outcome.failure


def test_adopted_background_response_is_billed_without_a_fetch(monkeypatch):
    def create_older_record(*arguments, has_receipts=False, **fields):
        return Record(*arguments, **fields)

    monkeypatch.setattr(table, "Record", create_older_record)
    monkeypatch.setattr(ReceiptSender, "send_receipt", lambda self, info, receipt: None)
    cluster = create_fleet()

    async def run_script():
        await submit(cluster, OWNER_ROUTER, is_streaming=False, is_background=True)
        await stop_router(cluster.routers[OWNER_ROUTER], "kill")

    bills, _ = run_and_read_bills(cluster, run_script)
    assert [token_count for _, token_count in bills.values()] == [TOKEN_COUNT]
