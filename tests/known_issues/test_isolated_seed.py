"""A new metro's `forwarding_weights` name another metro that is not bootstrapped."""

import asyncio

from msgspec.structs import replace

from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.network import cut_routes
from tests.support.expected_failures import expect_failure_if
from tests.support.simulation.forwarding import create_requests, set_weights, submit_keyed
from tests.support.simulator import create_cluster


@expect_failure_if("is_partitioned", "K399: an isolated metro applies its seed, which then spreads")
def test_seed_of_a_new_metro_does_not_block_the_fleets_keys(is_partitioned):
    cluster = create_cluster(metros=tuple(Metro(n, nodes=2, routers=1) for n in ("east", "north")))
    east, north = cluster.routers.values()
    north.kill()
    north._config = replace(north._config, forwarding_weights={"east": 1, "north": 0, "south": 0})

    async def add_metro():
        await cluster.wait_until_ready()
        set_weights(cluster, east.host.name, 1, east=1.0)
        await asyncio.sleep(10)
        with cut_routes(north.host, [east.host] if is_partitioned else []):
            north.start()
            await asyncio.sleep(30)
        await asyncio.sleep(60)
        return await submit_keyed(cluster, create_requests(2, output_tokens=2), east.host.name)

    assert {record.calls[0].error_code for record in cluster.scheduler.run(add_metro())} == {None}
