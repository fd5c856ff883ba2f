"""An open bug of references to unfinished answers."""

import asyncio

from tests.known_issues.test_core_finds import expect_failure
from tests.support.simulator import create_cluster, submit_request


@expect_failure("K16: the text of an abandoned attempt is discarded")
def test_reference_after_a_move_has_the_text_that_was_streamed():
    cluster = create_cluster()
    owner, *_ = cluster.routers.values()

    async def read_after_move():
        await cluster.wait_until_ready()
        submission = asyncio.ensure_future(submit_request(cluster, owner.host.name, 900))
        await asyncio.sleep(2)
        for home in cluster.homes.values():
            home.host.is_partitioned = True
        request_id = (await submission).request_id
        read = owner.process.start_task(owner.router.service.read_output("tenant", request_id))
        await asyncio.sleep(1)
        return read.result()

    assert cluster.scheduler.run(read_after_move()).events
