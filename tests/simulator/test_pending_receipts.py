"""A delivery is billed although the journal was down, and its router has stopped since."""

import asyncio

import pytest

from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    TOKEN_COUNT,
)
from tests.support.simulation.receipts import bill_delivery_during_outage


def test_drain_waits_for_pending_receipts(monkeypatch):
    async def drain_router(cluster):
        await cluster.drain("router", OWNER_ROUTER)
        await asyncio.sleep(15)

    assert bill_delivery_during_outage(monkeypatch, OWNER_ROUTER, drain_router) == TOKEN_COUNT


@pytest.mark.parametrize("delay_s", [0.3, 5], ids=["during_first_try", "after_refusal"])
def test_owning_metro_keeps_a_receipt_that_it_cannot_write(monkeypatch, delay_s):
    async def kill_entry(cluster):
        await asyncio.sleep(delay_s)
        await cluster.kill("router", ENTRY_ROUTER)
        await asyncio.sleep(20)

    assert bill_delivery_during_outage(monkeypatch, ENTRY_ROUTER, kill_entry) == TOKEN_COUNT


def test_repeated_receipt_is_kept_and_billed_once(monkeypatch):
    async def count_receipts(cluster):
        await asyncio.sleep(40)
        for each in cluster.routers.values():
            assert len(each.router.service.list_pending_receipts()) <= 1

    assert bill_delivery_during_outage(monkeypatch, ENTRY_ROUTER, count_receipts) == TOKEN_COUNT


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
def test_delivery_is_billed_after_a_journal_outage_of_6_minutes(monkeypatch, router_id):
    billed_count = bill_delivery_during_outage(monkeypatch, router_id, lambda _: asyncio.sleep(360))
    assert billed_count == TOKEN_COUNT
