"""What routers know of a home's slots, which the dashboard shows."""

import asyncio

from hearthline.testbed.scenario import Metro
from tests.support.simulator import METRO, create_cluster, submit_request


def test_every_router_learns_that_work_has_stopped_after_a_power_cut():
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=5),))
    (node_id,) = cluster.homes

    async def count_used_slots():
        await cluster.wait_until_ready()
        await submit_request(cluster, f"{METRO}-router-0", 3000, is_background=True)
        await asyncio.sleep(1)
        await cluster.set_budget(node_id, 0)
        await asyncio.sleep(3)
        nodes = [each.router.fleet.nodes[node_id] for each in cluster.routers.values()]
        return sum(gpu.state.used_slots for node in nodes for gpu in node.gpus)

    assert cluster.scheduler.run(count_used_slots()) == 0
