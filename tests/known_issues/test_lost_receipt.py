"""A receipt follows the write to the client, so it can die with its router."""

import asyncio

from msgspec.structs import replace

from tests.support.simulation.bills import OWNER_ROUTER, TOKEN_COUNT
from tests.support.simulation.receipts import bill_delivery_during_outage
from tests.support.simulation.requests import expect_failure
from tests.support.simulator import create_cluster, make_call, submit_request


def fetch_unstored_text(monkeypatch, is_receipt_lost):
    cluster = create_cluster()
    owner_id, other_id, _ = cluster.routers

    async def fetch_after_delivery():
        await cluster.wait_until_ready()
        service = cluster.routers[owner_id].router.service
        submit = service.submit
        monkeypatch.setattr(service, "submit", lambda each: submit(replace(each, is_stored=False)))
        if is_receipt_lost:
            monkeypatch.setattr(service, "report_delivery", lambda *_: None)
        record = await submit_request(cluster, owner_id)
        await asyncio.sleep(90)
        return await make_call(cluster, record, "fetch", other_id, 1)

    return cluster.scheduler.run(fetch_after_delivery())


def test_unstored_text_is_erased_after_its_receipt(monkeypatch):
    assert fetch_unstored_text(monkeypatch, is_receipt_lost=False).http_status == 410


@expect_failure("K440: only the receipt starts the erasure")
def test_delivered_unstored_text_is_erased_without_its_receipt(monkeypatch):
    assert fetch_unstored_text(monkeypatch, is_receipt_lost=True).http_status == 410


@expect_failure("K130, K448: only a router's memory has a receipt before its commit")
def test_delivery_is_billed_if_its_router_dies_during_a_journal_outage(monkeypatch):
    async def kill_router(cluster):
        await cluster.kill("router", OWNER_ROUTER)

    assert bill_delivery_during_outage(monkeypatch, OWNER_ROUTER, kill_router) == TOKEN_COUNT
