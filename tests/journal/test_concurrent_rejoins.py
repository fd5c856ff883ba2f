"""Two of five replicas rejoin a fake etcd, and their calls interleave in every order."""

import asyncio
import contextlib
import itertools

import pytest

from hearthline.store.interface import StoreUnavailableError
from tests.support.replica_states import (
    MAX_CALL_COUNT,
    FakeEndpoint,
    add_learner,
    create_members,
)


async def count_voters_after_rejoins(call_order, replaced_names):
    members = create_members()
    for member in members.values():
        if member["name"] in replaced_names:
            member |= {
                "name": f"old-{member['name']}",
                "peer_urls": [f"https://old:{member['member_id']}"],
            }
    endpoints = {name: FakeEndpoint(members) for name in "de"}

    async def try_rejoin(name):
        with contextlib.suppress(StoreUnavailableError):  # The other has removed the same voter.
            await add_learner(endpoints[name], name)

    async with asyncio.timeout(10), asyncio.TaskGroup() as tasks:
        for name in endpoints:
            tasks.create_task(try_rejoin(name))
        for name in call_order:
            endpoints[name].permits.release()
            await asyncio.sleep(0)
    return sum(not each.get("is_learner") for each in members.values())


@pytest.mark.parametrize("replaced_names", ["", "e", "de"])
async def test_delayed_removal_leaves_at_least_four_of_five_voters(replaced_names):
    """The replicas `replaced_names` have new names, so their predecessors are still voters."""
    indexes = range(2 * MAX_CALL_COUNT)
    for selected in itertools.combinations(indexes, MAX_CALL_COUNT):
        call_order = ["d" if index in selected else "e" for index in indexes]
        assert await count_voters_after_rejoins(call_order, replaced_names) >= 4, call_order


@pytest.mark.parametrize("call_count", [1, 2, 3])
async def test_repeat_of_an_interrupted_rejoin_removes_the_retired_voter(call_count):
    endpoint = FakeEndpoint(members := create_members())
    endpoint.permits = asyncio.Semaphore(call_count)
    interrupted = asyncio.create_task(add_learner(endpoint, "e"))
    await asyncio.sleep(0)
    interrupted.cancel()
    endpoint.permits = asyncio.Semaphore(MAX_CALL_COUNT)
    await add_learner(endpoint, "e")
    assert [each["name"] for each in members.values() if not each.get("is_learner")] == [*"abcd"]


async def test_rejoin_also_removes_the_voter_that_an_earlier_one_has_left():
    endpoint = FakeEndpoint(members := create_members())
    members[9] = {"member_id": 9, "name": "d", "peer_urls": ["https://127.1.0.9:0"]}
    endpoint.permits = asyncio.Semaphore(MAX_CALL_COUNT + 1)
    await add_learner(endpoint, "e")
    assert [each["name"] for each in members.values() if not each.get("is_learner")] == [*"abcd"]
