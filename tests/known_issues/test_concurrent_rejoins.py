"""Replica `e` is paused before its removal of a voter, while replica `d` rejoins."""

import asyncio

from tests.support.expected_failures import expect_failure_if
from tests.support.replica_states import (
    MAX_CALL_COUNT,
    FakeEndpoint,
    add_learner,
    create_members,
)


@expect_failure_if("has_new_name", "K89: a replaced voter has no retirement number")
async def test_paused_replacement_leaves_at_least_four_of_five_voters(has_new_name):
    members = create_members()
    if has_new_name:
        members[4] |= {"name": "replaced", "peerURLs": ["https://127.0.0.1:1"]}
    paused, other = FakeEndpoint(members), FakeEndpoint(members)
    other.permits = asyncio.Semaphore(MAX_CALL_COUNT)
    async with asyncio.timeout(10), asyncio.TaskGroup() as tasks:
        tasks.create_task(add_learner(paused, "e"))
        while not any(each.get("isLearner") for each in members.values()):
            paused.permits.release()
            await asyncio.sleep(0)
        await add_learner(other, "d")
        for _ in range(MAX_CALL_COUNT):
            paused.permits.release()
    assert sum(not each.get("isLearner") for each in members.values()) >= 4
