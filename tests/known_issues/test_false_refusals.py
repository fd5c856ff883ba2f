"""Work is refused or withheld although it could run."""

import asyncio

from hearthline.journal.space import JournalSpace
from hearthline.journal.state import JournalState
from hearthline.journal.store import StoreStatus
from tests.known_issues.test_core_finds import expect_failure
from tests.simulator.test_forwarding import ENTRY_ROUTER, create_fleet, set_weights


@expect_failure("K445: adopted prompts count against one router's part of the free space")
def test_adoption_does_not_close_an_unchanged_journal():
    space = JournalSpace(JournalState(), 3600)
    space.update_limit(StoreStatus(600_000, 1_000_000), router_count=3)
    space.add_prompt_bytes("tenant", 200_000)
    had_space = space.has_space("tenant")
    space.add_prompt_bytes("tenant", 400_000)
    assert space.has_space("tenant") == had_space


@expect_failure("K446: a stored response counts as growth, which stops its tenant's queue")
def test_accepted_flex_work_runs_on_a_nearly_full_journal():
    space = JournalSpace(JournalState(), 3600)
    space.update_limit(StoreStatus(950_000, 1_000_000), router_count=1)
    space.add_prompt_bytes("tenant", 200 * 2000)
    for _ in range(200):
        assert space.has_outcome_space("tenant", 0)
        space.record_flex_outcome("tenant", 100)
        space.add_prompt_bytes("tenant", -2000)


@expect_failure("K447: a ready router of any metro makes a forwarder ready")
def test_entry_is_unready_if_only_a_metro_of_weight_0_is_ready():
    cluster = create_fleet()

    async def check_readiness():
        await cluster.wait_until_ready()
        router = cluster.routers[ENTRY_ROUTER].router
        router.forwarding.is_unused = lambda metro: False  # West has not settled yet.
        set_weights(cluster, ENTRY_ROUTER, 2, east=1.0, west=0.0)
        for router_id in ("east-router-0", "east-router-1"):
            await cluster.kill("router", router_id)
        await asyncio.sleep(10)
        return router.service.is_ready

    assert not cluster.scheduler.run(check_readiness())
