"""Which routers a router knows, and when it is ready, as metros gain and lose their weights."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.registry.changes import SetRouting
from hearthline.registry.routing import Routing
from hearthline.testbed.scenario import Metro
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    set_routing,
    set_weights,
)
from tests.support.simulation.restores import commit_change
from tests.support.simulator import create_cluster, run_requests


def test_table_reaches_a_metro_that_forwards_nothing():
    metros = (Metro("east", nodes=1, routers=1), Metro("west", nodes=1, routers=2))
    cluster, routing = create_cluster(metros=metros), Routing(1, {"east": 1.0}, {"acme": "east"})

    async def set_table():
        await cluster.wait_until_ready()
        await commit_change(cluster, "east-router-0", SetRouting(routing))
        await asyncio.sleep(10)

    cluster.scheduler.run(set_table())
    assert [each.router.get_routing() for each in cluster.routers.values()] == [routing] * 3


def test_routers_of_a_metro_of_weight_0_are_learned():
    cluster = create_fleet()

    async def run_script():
        await cluster.wait_until_ready()
        await set_weights(cluster, east=0.0, west=1.0)
        await asyncio.sleep(30)
        router = cluster.routers[ENTRY_ROUTER].router
        metros = router.ingress.metros
        addresses = metros.list_addresses("east")
        metros._reported_addresses["east"] = []
        metros.set_addresses({"east": addresses[:1], "west": metros.list_addresses("west")})
        assert metros.list_addresses("east") != addresses
        await asyncio.sleep(65)
        assert metros.list_addresses("east") == addresses

    cluster.scheduler.run(run_script())


def test_idle_router_without_homes_is_ready_if_it_can_forward():
    names = ("east", "north", "west", "south")  # Adjacent metros share homes.
    metros = tuple(Metro(name, nodes=1, routers=1) for name in names)
    cluster = create_cluster(metros=metros, forwarding=True)

    async def run_script():
        await cluster.wait_until_ready()
        for node_id in cluster.homes:
            if not node_id.startswith("east"):
                await cluster.kill("node", node_id)
        await asyncio.sleep(20)
        service = cluster.routers["west-router-0"].router.service
        assert not cluster.routers["west-router-0"].router.readiness.is_ready
        assert service.is_ready

    cluster.scheduler.run(run_script())


@pytest.mark.parametrize("tenant_metros", [{}, {"tenant": "west"}])
def test_metro_of_weight_0_makes_an_entry_ready_only_with_a_fixed_tenant(tenant_metros):
    cluster = create_fleet()

    async def check_readiness():
        await cluster.wait_until_ready()
        router = cluster.routers[ENTRY_ROUTER].router
        weights = router.get_routing().weights | {"west": 0.0}
        await set_routing(cluster, Routing(1, weights, tenant_metros))
        for router_id in ("east-router-0", "east-router-1"):
            await cluster.kill("router", router_id)
        await asyncio.sleep(10)
        return router.service.is_ready

    assert cluster.scheduler.run(check_readiness()) == bool(tenant_metros)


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
    """Homes follow the routers' `[[metros]]` and the sessions of neighbouring metros."""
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
