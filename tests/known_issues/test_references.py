"""An open bug of references to unfinished answers."""

from tests.known_issues.test_core_finds import expect_failure
from tests.simulator.test_references import (
    count_referenced_tokens,
    set_partition,
    store_responses,
    stream_until_fault,
)
from tests.support.simulator import create_cluster


@expect_failure("K16: only the owner and the home have the text of a running attempt")
def test_reference_after_the_loss_of_owner_and_home_has_the_text_that_was_streamed(monkeypatch):
    store_responses(monkeypatch)
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    def lose_owner_and_homes():
        owner.kill()
        set_partition(cluster, True)

    async def refer_after_adoption():
        record = await stream_until_fault(cluster, owner, lose_owner_and_homes)
        return await count_referenced_tokens(other, record)

    assert cluster.scheduler.run(refer_after_adoption())
