"""A simulated fleet for repeats of background requests."""

import asyncio

from tests.support.simulation.forwarding import (
    create_requests,
    set_weights,
    submit_once,
)


async def start_fleet(cluster):
    await cluster.wait_until_ready()
    await set_weights(cluster, east=1.0, west=0.0)
    await submit_once(cluster, create_requests(1, output_tokens=1)[0])
    await asyncio.sleep(2)
