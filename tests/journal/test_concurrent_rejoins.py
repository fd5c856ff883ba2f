"""Two of five replicas rejoin a fake etcd, and their calls interleave in every order."""

import asyncio
import itertools

import pytest

from tests.support.replica_states import (
    MAX_CALL_COUNT,
    FakeEndpoint,
    add_learner,
    create_members,
)


async def count_voters_after_rejoins(call_order):
    members = create_members()
    endpoints = {name: FakeEndpoint(members) for name in "de"}
    async with asyncio.timeout(10), asyncio.TaskGroup() as tasks:
        for name, endpoint in endpoints.items():
            tasks.create_task(add_learner(endpoint, name))
        for name in call_order:
            endpoints[name].permits.release()
            await asyncio.sleep(0)
    return sum(not each.get("isLearner") for each in members.values())


async def test_delayed_removal_leaves_at_least_four_of_five_voters():
    indexes = range(2 * MAX_CALL_COUNT)
    for selected in itertools.combinations(indexes, MAX_CALL_COUNT):
        call_order = ["d" if index in selected else "e" for index in indexes]
        assert await count_voters_after_rejoins(call_order) >= 4, call_order


@pytest.mark.parametrize("call_count", [1, 2, 3])
async def test_repeat_of_an_interrupted_rejoin_removes_the_retired_voter(call_count):
    endpoint = FakeEndpoint(members := create_members())
    endpoint.permits = asyncio.Semaphore(call_count)
    interrupted = asyncio.create_task(add_learner(endpoint, "e"))
    await asyncio.sleep(0)
    interrupted.cancel()
    endpoint.permits = asyncio.Semaphore(MAX_CALL_COUNT)
    await add_learner(endpoint, "e")
    assert [each["name"] for each in members.values() if not each.get("isLearner")] == [*"abcd"]
