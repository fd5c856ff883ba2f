"""A reference to an unfinished answer."""

import asyncio

from tests.support.simulator import create_cluster, submit_request


def test_reference_after_an_adoption_has_the_text_that_was_streamed():
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def read_after_adoption():
        await cluster.wait_until_ready()
        submission = asyncio.ensure_future(submit_request(cluster, owner.host.name, 900))
        await asyncio.sleep(2)
        owner.kill()
        request_id = (await submission).request_id
        await asyncio.sleep(5)
        read = other.process.start_task(other.router.service.read_output("tenant", request_id))
        await asyncio.sleep(1)
        return read.result()

    assert cluster.scheduler.run(read_after_adoption()).events
