"""Simulated receipts that are late, pending or forwarded."""

import asyncio

from hearthline.store import keys
from hearthline.testbed.history import RequestRecord
from hearthline.testbed.simulator.network import cut_routes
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
from tests.support.simulator import METRO

OTHER_ROUTER = f"{METRO}-router-1"
LONG_TOKEN_COUNT = 6000


def find_running_request(cluster):
    """Return a record for further calls about the only unfinished request."""
    entries = cluster.journals[METRO].database.entries
    (key,) = (each for each in entries if each.startswith(keys.RECORD))
    record = RequestRecord("other", METRO, "tenant", 0, 0, False, 0, 0)
    record.request_id = key.removeprefix(keys.RECORD).decode()
    return record


def check_bill(cluster, run_script, records, max_in_flight_tokens=0):
    """Return the trace of the only request, which must have paid for what `records` received."""
    bills, traces = run_and_read_bills(cluster, run_script)
    ((prompt_tokens, token_count),), (trace,) = bills.values(), traces.values()
    received_count = max(map(count_received_tokens, records))
    assert 0 < received_count <= token_count <= received_count + max_in_flight_tokens
    assert prompt_tokens > 0
    return trace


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


def cut_entry_from_owner(cluster):
    return cut_routes(cluster.hosts[ENTRY_ROUTER], [cluster.hosts[OWNER_ROUTER]])


async def start_unread_request(cluster, token_count=TOKEN_COUNT):
    """Return a record of a running request of `OWNER_ROUTER`, whose first stream is closed."""
    await submit(cluster, OWNER_ROUTER, timeout_s=0.5, token_count=token_count)
    return find_running_request(cluster)
