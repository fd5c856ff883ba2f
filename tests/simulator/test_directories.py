"""Homes follow the routers' `[[metros]]` and the sessions of neighbouring metros."""

import asyncio

from msgspec.structs import replace

from hearthline.testbed.scenario import Metro
from tests.support.simulator import create_cluster, run_requests


def set_metros(cluster, metros):
    router = cluster.routers["east-router-0"].router
    router.apply_config(replace(router.config, metros=metros))


def list_linked_routers(cluster):
    """Return the routers that have a link to a home of the metro `east`."""
    return sorted(
        router_id
        for router_id, each in cluster.routers.items()
        if any(node.link.peer.metro == "east" for node in each.router.fleet.nodes.values())
    )


def test_home_leaves_a_former_neighbour_and_learns_every_router_of_a_new_one():
    east = Metro("east", nodes=1, routers=1)
    cluster, linked_ids = create_cluster(metros=(east, Metro("west", nodes=1, routers=2))), []

    async def change_neighbours():
        (west,) = cluster.routers["east-router-0"].router.config.metros
        for changes in ({"is_neighbour": False}, {"link_addresses": west.link_addresses[:1]}):
            set_metros(cluster, (replace(west, **changes),))
            await asyncio.sleep(5)
            linked_ids.append(list_linked_routers(cluster))

    run_requests(cluster, [], change_neighbours)
    assert linked_ids == [["east-router-0"], ["east-router-0", "west-router-0", "west-router-1"]]
