"""An open bug of references to unfinished answers."""

from tests.known_issues.test_core_finds import expect_failure
from tests.simulator.test_references import (
    count_referenced_tokens,
    store_responses,
    stream_until_fault,
)
from tests.support.simulator import create_cluster


@expect_failure("K16: only the owner's memory has the text of an abandoned attempt")
def test_reference_after_a_move_and_an_adoption_has_the_text_that_was_streamed(monkeypatch):
    store_responses(monkeypatch)
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    def partition_homes():
        for home in cluster.homes.values():
            home.host.is_partitioned = True

    async def refer_after_adoption():
        record = await stream_until_fault(cluster, owner, partition_homes)
        owner.kill()
        for home in cluster.homes.values():
            home.host.is_partitioned = False
        return await count_referenced_tokens(other, record)

    assert cluster.scheduler.run(refer_after_adoption())
