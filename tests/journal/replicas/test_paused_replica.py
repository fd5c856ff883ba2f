"""A replica is paused with commits that no router saw, while others recover from an old disk."""

import asyncio
import contextlib
import functools
import os
import signal
import sys

import pytest

from hearthline.replica import operations
from hearthline.replica.rules import WITNESS_TIMEOUT_S
from hearthline.store.interface import Transaction
from hearthline.store.witness.messages import Phase
from tests.support.expected_failures import expect_failure
from tests.support.journal import WITNESS_DELAY_S, ReplicaGroup, WriteLoad, assert_recovered
from tests.support.waiting import wait_for_result

UNSEEN_COMMIT_COUNT = 200
NO_ELECTION_TIMEOUT_COMMAND = (
    sys.executable,
    "-c",
    "import runpy, hearthline.replica.rules as rules;"
    "rules.ELECTION_TIMEOUT_S = 3600;"
    "runpy.run_module('hearthline', run_name='__main__')",
)


@pytest.fixture
async def group(tmp_path):
    """A group whose routers have seen one commit, and hear from no replica afterwards."""
    with contextlib.closing(ReplicaGroup(tmp_path, 3, has_tls=True)) as group:
        await group.bootstrap()
        await commit_puts(group, b"the last commit that a router saw", 1)
        yield group


@pytest.fixture
async def start_load(group):
    async with contextlib.AsyncExitStack() as stack:

        async def start():
            load = WriteLoad(await group.open_store(), writer_count=1)
            stack.push_async_callback(load.close)
            return load

        yield start


async def commit_puts(group, key, commit_count):
    store = await group.open_store()
    for _ in range(commit_count):
        await wait_for_result(functools.partial(store.transact, Transaction(puts=[(key, b"")])))
    await store.close()
    await asyncio.sleep(WITNESS_DELAY_S)


async def test_paused_replica_with_forgotten_terms_does_not_diverge(group, start_load):
    """Only the paused replica can tell that `b` was rolled back, so `a` and `b` serve."""
    group.kill("a", "b", "c")
    group.back_up_disk("b")
    group.start("b", "c")
    await commit_puts(group, b"unseen", UNSEEN_COMMIT_COUNT)
    group.send_signal("c", signal.SIGSTOP)
    group.kill("b")
    group.restore_disk("b")
    group.start("a", "b")
    load = await start_load()
    await load.wait_for_writes(UNSEEN_COMMIT_COUNT + 50)
    group.send_signal("c", signal.SIGCONT)
    assert await load.count_lost_writes(group) == {}
    for name in "cb":
        await wait_for_result(lambda name=name: any((group.directory / name).glob("archived/*")))
    await assert_recovered(group, load)
    status = await group.run_command("a", "status")
    assert (status.returncode, status.stdout.count("may hold lost commits")) == (0, 2), status


async def test_paused_leader_confirms_no_write_that_it_does_not_store(group, start_load):
    paused = await group.wait_for_leader()
    lagging, rolled_back = (name for name in group.names if name != paused)
    group.kill(lagging)
    group.back_up_disk(rolled_back)
    await commit_puts(group, b"unseen", UNSEEN_COMMIT_COUNT)
    group.send_signal(paused, signal.SIGSTOP)
    group.kill(rolled_back)
    group.restore_disk(rolled_back)
    group.start(lagging, rolled_back)
    leader = await group.wait_for_leader()
    follower = lagging if leader == rolled_back else rolled_back

    # The old leader's etcd runs again before its supervisor, and is the new leader's only peer.
    etcd, *_ = group.list_children(paused)
    etcd.resume()
    await asyncio.sleep(1)
    group.kill(follower)
    load = await start_load()
    await asyncio.sleep(1)
    group.kill(leader)
    group.send_signal(paused, signal.SIGCONT)
    group.start(follower)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(group.wait_for_leader(), 4)
        assert await load.count_lost_writes(group) == {}
    group.start(leader)
    for name in (paused, rolled_back):
        await wait_for_result(lambda name=name: any((group.directory / name).glob("archived/*")))
    await assert_recovered(group, load)
    assert (await operations.describe_group(group.config)).is_healthy


async def test_start_does_not_await_an_election_that_needs_a_paused_etcd(start_group):
    """A paused etcd takes no part in an election, although its supervisor answers."""
    group, load = await start_group(commands={"b": NO_ELECTION_TIMEOUT_COMMAND})
    await load.wait_for_writes(200)
    etcd_pid = (await group.fetch_status("a")).etcd_pid
    os.kill(etcd_pid, signal.SIGSTOP)
    group.kill("b")
    group.start("b")
    await group.wait_for_phase("b", Phase.VOTER)
    os.kill(etcd_pid, signal.SIGCONT)
    await assert_recovered(group, load)


@expect_failure("K414: a healthy etcd is as silent until its first election")
async def test_start_does_not_await_an_etcd_that_has_never_responded(start_group):
    group, load = await start_group(commands={"b": NO_ELECTION_TIMEOUT_COMMAND})
    await load.wait_for_writes(200)

    async def pause_etcd(name):
        async def fetch_etcd_pid():
            return (status := await group.fetch_status(name)) and status.etcd_pid

        os.kill(etcd_pid := await wait_for_result(fetch_etcd_pid), signal.SIGSTOP)
        return etcd_pid

    group.kill("a", "b")
    surviving_pid = await pause_etcd("c")  # So that the etcd of `a` sees no election.
    group.start("a")
    await pause_etcd("a")
    os.kill(surviving_pid, signal.SIGCONT)
    await asyncio.sleep(WITNESS_TIMEOUT_S)  # Its supervisor then counts it as a candidate again.
    group.start("b")
    await wait_for_result(functools.partial(group.fetch_status, "b"))
    await asyncio.sleep(2 * WITNESS_TIMEOUT_S)
    assert (status := await group.fetch_status("b")).etcd_pid, status.reason
