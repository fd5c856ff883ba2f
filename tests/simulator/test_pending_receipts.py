"""A delivery is billed although the journal was down, and its router has stopped since."""

import asyncio

import pytest

from tests.simulator.test_bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    TOKEN_COUNT,
    create_fleet,
    run_and_read_bills,
    submit,
)
from tests.simulator.test_overlap import cut_journal_routes
from tests.support.simulator import METRO


def bill_delivery_during_outage(monkeypatch, router_id, run_during_outage):
    """The journal fails between the reply and its receipt. Return the billed completion tokens."""
    cluster, cut_hosts = create_fleet(), []
    service = cluster.routers[router_id].router.service
    report_delivery = service.report_delivery
    cut_journal_routes(monkeypatch, cut_hosts)

    def cut_journal_and_report(*arguments):
        cut_hosts.extend(host for host in cluster.hosts.values() if host.metro == METRO)
        report_delivery(*arguments)

    async def run_script():
        service.report_delivery = cut_journal_and_report
        assert (await submit(cluster, router_id)).calls[0].result == "completed"
        await run_during_outage(cluster)
        cut_hosts.clear()
        await asyncio.sleep(15)
        if cluster.routers[router_id].process.has_exited:
            cluster.routers[router_id].start()

    ((_, token_count),) = run_and_read_bills(cluster, run_script)[0].values()
    return token_count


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
