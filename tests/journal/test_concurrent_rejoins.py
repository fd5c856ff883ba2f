"""Two of five replicas rejoin a fake etcd, and their calls interleave in every order."""

import asyncio
import itertools

import msgspec
import pytest

from hearthline.config import load_config
from hearthline.replica import membership
from hearthline.replica.config import SupervisorConfig

MAX_CALL_COUNT = 6
REPLICAS = [
    {"name": name}
    | {
        f"{kind}_address": f"127.0.0.1:{10 * ord(name) + offset}"
        for offset, kind in enumerate(("client", "peer", "supervisor"))
    }
    for name in "abcde"
]


class FakeEndpoint:
    """Applies one call for each release of `permits`."""

    def __init__(self, members):
        self.members, self.permits = members, asyncio.Semaphore(0)

    async def call(self, method, body, timeout_s):
        await self.permits.acquire()
        parameters = msgspec.json.decode(body)
        if method.endswith(b"update"):
            self.members[parameters["ID"]].update(parameters)
        elif method.endswith(b"remove"):
            self.members.pop(parameters["ID"], None)
        elif method.endswith(b"add"):  # As if the other learner were removed for its silence.
            self.members[100] = {"ID": 100, **parameters}
        return msgspec.json.encode({"header": {}, "members": list(self.members.values())})


def create_members():
    return {
        index: {"ID": index, "name": each["name"], "peerURLs": [f"https://{each['peer_address']}"]}
        for index, each in enumerate(REPLICAS)
    }


def add_learner(endpoint, name):
    table = {"name": name, "data_directory": "data", "replicas": REPLICAS}
    config = load_config(None, SupervisorConfig, table)
    return membership.add_learner(endpoint, config, f"https://{config.own_replica.peer_address}")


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
