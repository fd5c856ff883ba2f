"""A tenant's outcomes have filled its share of the journal before a router's restart."""

import asyncio

from hearthline.testbed.scenario import GpuClass, Journal, Metro
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.simulator import METRO, create_cluster, submit_request


@expect_failure_if("is_restarted", "K392: the size of a tenant's outcomes is only in memory")
def test_tenant_whose_outcomes_fill_its_share_stays_refused(monkeypatch, is_restarted):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 2, 8000, 4000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=1_200_000),
    )
    (router_id,) = cluster.routers

    async def submit_large_request():
        return (await submit_request(cluster, router_id, 4000)).calls[0].error_code

    async def submit_beyond_share():
        await cluster.wait_until_ready()
        for _ in range(40):
            error_code = await submit_large_request()
            await asyncio.sleep(1)
        check_setup(error_code == "journal_unavailable", "the tenant to fill its share")
        if is_restarted:
            await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(10)
        return await submit_large_request()

    assert cluster.scheduler.run(submit_beyond_share()) == "journal_unavailable"
