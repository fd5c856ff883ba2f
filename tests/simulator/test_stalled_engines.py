"""A home pulls no request for an engine that has stalled since its last health check."""

import asyncio

from hearthline.testbed.scenario import Metro
from tests.support.simulator import METRO, create_cluster, submit_request


def is_refused_or_on_time(*, stalls_after_pull):
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),))
    (home,), (program,) = cluster.homes.values(), cluster.agents.values()

    async def submit_during_stall():
        await cluster.wait_until_ready()
        request = asyncio.create_task(submit_request(cluster, f"{METRO}-router-0", 2))
        while stalls_after_pull and not program.agent.count_resources()["holds"]:
            await asyncio.sleep(0.001)
        for engine in home.engines:
            engine.pause()
            asyncio.get_running_loop().call_later(1.5, engine.resume)
        return await request

    (call,) = cluster.scheduler.run(submit_during_stall()).calls
    return call.http_status != 200 or call.first_token_at - call.started_at <= 0.8


def test_request_behind_a_stalled_engine_is_refused_or_starts_in_time():
    assert is_refused_or_on_time(stalls_after_pull=False)
