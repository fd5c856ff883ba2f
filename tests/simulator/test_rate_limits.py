"""A rate limit applies to all of a metro's routers together."""

import asyncio

from hearthline.router.admission.tenants import Tenants
from hearthline.testbed.scenario import Metro
from tests.simulator.test_blame_evidence import submit_background
from tests.simulator.test_crash_isolation import GPU_CLASS
from tests.support.simulator import METRO, create_cluster, create_request


def create_metro(node_count, router_count):
    metro = Metro(METRO, nodes=node_count, routers=router_count)
    return create_cluster(metros=(metro,), gpu_classes=(GPU_CLASS,))


def get_error_code(record):
    return record.calls[0].error_code


def test_uneven_traffic_below_the_rate_limit_is_not_refused(monkeypatch):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 10.0)
    cluster = create_metro(1, 21)
    main_id, *other_ids = cluster.routers

    async def send_requests():
        await cluster.wait_until_ready()
        tasks, request = [], create_request(0, 0, 1, 10)
        for index in range(180):
            router_id = main_id if index % 9 else other_ids[index // 9]
            tasks.append(asyncio.create_task(submit_background(cluster, router_id, request)))
            await asyncio.sleep(1 / 9)
        return await asyncio.gather(*tasks)

    codes = set(map(get_error_code, cluster.scheduler.run(send_requests())))
    assert "rate_limit_exceeded" not in codes
