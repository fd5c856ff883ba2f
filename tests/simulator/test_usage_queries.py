"""Large usage queries, whose rows are scaled down by a longer pause for each (K1006)."""

import asyncio

import pytest

from hearthline.archive import meter
from hearthline.archive.tenant_rows import TenantRows
from hearthline.billing.buckets import MINUTE_S, UsageQuery
from hearthline.billing.usage import UsageRecord
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import NO_KEY
from hearthline.router.admission.tenants import Tenants
from tests.support.expected_failures import expect_failure
from tests.support.journal_simulation import call_router
from tests.support.simulator import METRO, create_cluster

ROUTER_ID = f"{METRO}-router-0"
SCALE = 1000


def time_queries(monkeypatch, row_counts):
    """Start one tenant's query for each of `row_counts`, and return the duration of each."""
    cluster, rows = create_cluster(), TenantRows()
    metering, now = (
        cluster.routers[ROUTER_ID].router.ingress.metering,
        cluster.runtime.get_wall_time(),
    )
    for tenant, row_count in enumerate(row_counts):
        for key_id in range(row_count // SCALE):
            rows.add_record(UsageRecord("id", str(tenant), "m", None, now, "", key_id=str(key_id)))
            if not key_id % 100:
                rows._close_rows()
    monkeypatch.setattr(meter, "TenantRows", lambda: rows)
    monkeypatch.setattr(meter, "_PAUSE_PER_ROW_S", 2 * SCALE * meter._PAUSE_PER_ROW_S)
    monkeypatch.setattr(Tenants, "check_key_proof", lambda *_, **__: None)
    query = UsageQuery(int(now // MINUTE_S), int(now // MINUTE_S) + 1, 1)

    async def time_query(tenant):
        await asyncio.sleep(0.1 * tenant)
        started_at = cluster.runtime.get_time()
        try:
            await metering.read_usage(str(tenant), NO_KEY, query)
        except RequestError:
            return None
        return cluster.runtime.get_time() - started_at

    async def run_queries():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        calls = (
            call_router(cluster, ROUTER_ID, lambda _, tenant=tenant: time_query(tenant))
            for tenant in range(len(row_counts))
        )
        return await asyncio.gather(*calls)

    return cluster.scheduler.run(run_queries())


def test_small_query_does_not_wait_for_large_ones(monkeypatch):
    *large_durations_s, duration_s = time_queries(monkeypatch, [1_000_000] * 4 + [SCALE])
    assert duration_s < 5 < min(large_durations_s)


@pytest.mark.parametrize(
    "row_count",
    [5_000_000, pytest.param(7_000_000, marks=expect_failure("K1006: a query has 30 s"))],
)
def test_large_query_is_answered(monkeypatch, row_count):
    assert time_queries(monkeypatch, [row_count]) != [None]
