"""A delivery is billed although the journal was down, and its router has stopped since."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.testbed.scenario import Metro
from tests.support.expected_failures import expect_failure
from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    TOKEN_COUNT,
    count_received_tokens,
    create_fleet,
    run_and_read_bills,
    submit,
)
from tests.support.simulation.failover import cut_journal_routes
from tests.support.simulation.receipts import LONG_TOKEN_COUNT, bill_delivery_during_outage
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


def test_drain_waits_for_pending_receipts(monkeypatch):
    async def drain_router(cluster):
        await cluster.drain("router", OWNER_ROUTER)
        await asyncio.sleep(15)

    assert bill_delivery_during_outage(monkeypatch, OWNER_ROUTER, drain_router) == TOKEN_COUNT


def test_drained_router_exits_during_a_journal_outage(monkeypatch):
    """K1603."""
    exits = []

    async def drain_router(cluster):
        await cluster.drain("router", OWNER_ROUTER)
        await asyncio.sleep(20)
        exits.append(cluster.routers[OWNER_ROUTER].process.has_exited)

    billed_count = bill_delivery_during_outage(monkeypatch, OWNER_ROUTER, drain_router)
    assert (billed_count, exits) == (TOKEN_COUNT, [True])


@pytest.mark.parametrize("router_id", [ENTRY_ROUTER, OWNER_ROUTER])
def test_repeats_of_forwarded_receipts_do_not_prolong_a_drain(monkeypatch, router_id):
    """K2171."""
    metros = Metro("entry", nodes=0, routers=2), Metro(METRO, nodes=8, routers=2)
    cluster, cut_hosts, deliveries = create_cluster(metros=metros, forwarding=True), [], []
    cut_journal_routes(monkeypatch, cut_hosts)
    simulated = cluster.routers[ENTRY_ROUTER]
    report_delivery = simulated.router.service.report_delivery
    simulated.router.service.report_delivery = lambda *arguments: deliveries.append(arguments)

    async def report_deliveries():
        for arguments in deliveries:
            report_delivery(*arguments)
            await asyncio.sleep(0.1)

    async def run_script():
        for _ in range(30):
            assert (await submit(cluster, ENTRY_ROUTER)).calls[0].result == "completed"
        cut_hosts.extend(host for host in cluster.hosts.values() if host.metro == METRO)
        simulated.process.start_task(report_deliveries())
        await asyncio.sleep(4)
        await cluster.drain("router", router_id)
        await asyncio.sleep(15)
        assert cluster.routers[router_id].process.has_exited
        cut_hosts.clear()
        await asyncio.sleep(15)

    bills = run_and_read_bills(cluster, run_script)[0]
    assert [token_count for _, token_count in bills.values()] == [TOKEN_COUNT] * 30


def test_routers_that_drain_together_keep_their_receipts(monkeypatch):
    async def drain_routers(cluster):
        router_ids = cluster.plan.metros[METRO].router_ids
        await asyncio.gather(*(cluster.drain("router", each) for each in router_ids))
        await asyncio.sleep(20)

    assert bill_delivery_during_outage(monkeypatch, OWNER_ROUTER, drain_routers) == TOKEN_COUNT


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


def test_receipt_outlasts_a_later_crash_during_a_journal_outage(monkeypatch):
    """K130 and K448."""

    async def kill_router(cluster):
        await asyncio.sleep(3)
        await cluster.kill("router", OWNER_ROUTER)

    assert bill_delivery_during_outage(monkeypatch, OWNER_ROUTER, kill_router) == TOKEN_COUNT


@expect_failure("K130, K448: only a router's memory has a receipt before its commit")
def test_delivery_is_billed_if_its_router_dies_during_a_journal_outage(monkeypatch):
    async def kill_router(cluster):
        await cluster.kill("router", OWNER_ROUTER)

    assert bill_delivery_during_outage(monkeypatch, OWNER_ROUTER, kill_router) == TOKEN_COUNT


@expect_failure("K2616: the replay of a cancelled request has no tokens to count")
def test_stream_that_is_cancelled_after_its_entry_router_is_killed_is_billed():
    """The simulator has no standby, so the test requests the replay as the standby does."""
    cluster, records = create_fleet(), []

    async def cancel_before_replay():
        stream = asyncio.ensure_future(submit(cluster, ENTRY_ROUTER, token_count=LONG_TOKEN_COUNT))
        await asyncio.sleep(3)
        cluster.routers[ENTRY_ROUTER].kill()
        records.append(record := await stream)
        await make_call(cluster, record, "cancel", OWNER_ROUTER)
        cluster.routers[ENTRY_ROUTER].start()
        await asyncio.sleep(3)
        replay = await make_call(cluster, record, "resume", ENTRY_ROUTER, None, 0)
        assert replay.error_code == "request_cancelled"

    ((_, billed_count),) = run_and_read_bills(cluster, cancel_before_replay)[0].values()
    assert billed_count == count_received_tokens(records[0]) > 0
