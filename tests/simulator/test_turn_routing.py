"""A turn leaves its parent's metro if that metro is not known to serve the model."""

import asyncio

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.simulation.forwarding import ENTRY_ROUTER, create_fleet, set_weights


def select_metros_after(change_fleet):
    """Return a turn's metro before and after the change."""
    cluster = create_fleet()
    service = cluster.routers[ENTRY_ROUTER].router.service

    def select_metro():
        return service.select_turn_metro("tenant", MODEL, "west")

    async def run_script():
        await cluster.wait_until_ready()
        await asyncio.sleep(3)
        first_metro = select_metro()
        await change_fleet(cluster)
        await asyncio.sleep(60)
        return first_metro, select_metro()

    return cluster.scheduler.run(run_script())


def test_turn_leaves_a_metro_that_has_lost_its_homes():
    async def partition_homes(cluster):
        for node_id in cluster.homes:
            cluster.hosts[node_id].is_partitioned = True

    assert select_metros_after(partition_homes) == ("west", None)


def test_turn_leaves_a_metro_of_weight_0():
    async def drain_west(cluster):
        await set_weights(cluster, east=1.0, west=0.0)

    assert select_metros_after(drain_west) == ("west", None)


def test_turn_stays_in_a_metro_of_weight_0_if_no_other_has_its_model():
    async def drain_west_and_partition_east(cluster):
        await set_weights(cluster, east=1.0, west=0.0)
        for node_id in cluster.homes:
            cluster.hosts[node_id].is_partitioned = node_id.startswith("east")
        for router_id in ("east-router-0", "east-router-1"):
            cluster.routers[router_id].router.fleet.list_models = list

    assert select_metros_after(drain_west_and_partition_east) == ("west", "west")


def test_turn_stays_in_a_metro_of_weight_0_while_the_others_are_down():
    async def drain_west_and_partition_east(cluster):
        await set_weights(cluster, east=1.0, west=0.0)
        for router_id in ("east-router-0", "east-router-1"):
            cluster.hosts[router_id].is_partitioned = True

    assert select_metros_after(drain_west_and_partition_east) == ("west", "west")
