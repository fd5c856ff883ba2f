"""An open bug of references to unfinished answers."""

from tests.support.simulation.bills import submit
from tests.support.simulation.references import count_referenced_tokens
from tests.support.simulation.requests import expect_failure
from tests.support.simulator import create_cluster, make_call


@expect_failure("K16: a request without `history`, as in format 1, keeps no streamed text")
def test_reference_to_a_cancelled_answer_without_history_has_the_text_that_was_streamed():
    cluster = create_cluster()
    owner, *_ = cluster.routers.values()

    async def refer_after_cancel():
        await cluster.wait_until_ready()
        record = await submit(cluster, owner.host.name, timeout_s=2)
        await make_call(cluster, record, "cancel", owner.host.name)
        return await count_referenced_tokens(owner, record)

    assert cluster.scheduler.run(refer_after_cancel())
