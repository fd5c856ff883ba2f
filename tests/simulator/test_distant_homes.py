"""A search waits for a home whose link is healthy but slower than the metro's median."""

import asyncio

import pytest

from hearthline.testbed.plan import LinkState
from hearthline.testbed.scenario import GpuClass, Links, Metro
from tests.support.simulation.bills import OWNER_ROUTER, submit
from tests.support.simulator import METRO, create_cluster


@pytest.mark.parametrize("rtt_ms", [55, 120])
def test_idle_distant_home_gets_the_requests_that_near_homes_decline(rtt_ms):
    cluster = create_cluster(
        metros=(Metro(METRO, nodes=3, dual_gpu_share=0, routers=1),),
        gpu_classes=(GpuClass("fast", 1.0, 4, 8000, 60, 0.05, 60, 50),),
        links=Links(rtt_ms=2, uplink_mbit=20),
    )

    async def fill_slots():
        await cluster.set_link(next(iter(cluster.homes)), LinkState(rtt_ms=rtt_ms))
        await cluster.wait_until_ready()
        statuses = []
        for index in range(10):
            await asyncio.sleep(0.5)
            options = {"token_count": 3000, "is_background": True, "is_streaming": False}
            record = await submit(cluster, OWNER_ROUTER, index, **options)
            statuses.append(record.calls[0].http_status)
        return statuses

    assert cluster.scheduler.run(fill_slots()) == [200] * 10
