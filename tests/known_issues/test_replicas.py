"""Open bugs of the journal's replicas."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.journal.etcd.codec import Header
from hearthline.journal.etcd.maintenance import MemberStatus
from hearthline.journal.store import StoreUnavailableError, Transaction
from hearthline.journal.supervisor import member, rules
from hearthline.journal.supervisor.state import ReplicaState
from hearthline.journal.witness.messages import Phase
from tests.journal.replicas.test_damaged_disks import store_value
from tests.journal.replicas.test_forced_recovery import roll_back_unwitnessed
from tests.journal.test_recovery_rules import create_states, decide_action
from tests.support.journal import ReplicaGroup, corrupt_value, start_router_load
from tests.support.waiting import wait_for_result


@pytest.fixture
async def running_group(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        await group.bootstrap()
        load = await start_router_load(group, max_delay_s=0)
        yield group, load
        await load.close()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K282: a damaged leader's Raft snapshot overwrites a lagging replica, and both outvote "
    "the intact one",
)
async def test_one_damaged_database_does_not_overwrite_the_intact_replicas(tmp_path):
    """There is no race: only `a` can be elected, and its log starts after the end of `c`'s."""

    def list_snapshots():
        return set((tmp_path / "a/etcd/member/snap").glob("*.snap"))

    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3)))
        group.wrap_etcd("a", 'set -- "$@" --snapshot-count=50')
        await group.bootstrap()
        load = await start_router_load(group, max_delay_s=0)
        stack.push_async_callback(load.close)
        value, path = await store_value(group, load, "a")
        await group.read_replica("c", b"key")
        group.kill("c")
        await load.wait_for_writes(100)
        for _ in range(3):  # The first can be for an old index, and the last not yet in the log.
            previous_paths = list_snapshots()
            await wait_for_result(lambda paths=previous_paths: list_snapshots() - paths)
        group.kill("a", "b")
        corrupt_value(path, value)

        group.start("a", "c")
        await group.wait_for_vote_or_reason("c", "differ")
        group.start("b")
        await group.wait_for_voters()
        assert await group.read_replica("b", b"key") == {b"key": value}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K3: nothing shows a loss of a disk's last 0.5 s"
)
async def test_disk_that_has_lost_its_last_moments_does_not_vote(running_group):
    group, load = running_group
    await roll_back_unwitnessed(group, load)
    assert await group.wait_for_vote_or_reason("b", "needs a leader") is not Phase.VOTER


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K5, K90: a value that is damaged while its replica serves is read until a comparison",
)
async def test_value_that_is_damaged_on_one_serving_replica_is_never_read(running_group):
    group, load = running_group
    value, path = await store_value(group, load, "b")
    await load.close()
    group.kill("c")  # No comparison can then replace the disk before the read.
    corrupt_value(path, value)
    load.resume(store := await group.open_store(names="b"))
    result = await wait_for_result(lambda: store.transact(Transaction(reads=[b"key"])))
    assert result.entries[0].value == value


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K28: a start waits up to 60 s for silent routers"
)
def test_bare_majority_with_one_router_starts_within_15_seconds():
    a, b, _ = create_states()
    b = replace(b, router_machines=frozenset("xyz"))
    assert isinstance(decide_action(a, [b], router_machines={"x"}, uptime_s=15), rules.Announce)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K287: slow commits do not advance durable_index"
)
async def test_durable_index_advances_while_each_commit_takes_3_seconds(monkeypatch):
    replica, barrier_count, is_finished = Mock(), 0, asyncio.Event()
    replica.exchange.state = ReplicaState("a")

    async def fetch_status(endpoint):
        return MemberStatus(Header(), leader=1, raft_term=1, raft_index=100 + barrier_count)

    async def commit_barrier(endpoint, timeout_s):
        nonlocal barrier_count
        barrier_count += 1
        if barrier_count == 5:
            is_finished.set()
        if timeout_s < 3:
            raise StoreUnavailableError("the entry commits after timeout_s")

    monkeypatch.setattr(member, "fetch_status", fetch_status)
    monkeypatch.setattr(member, "commit_barrier", commit_barrier)
    task = asyncio.create_task(member.MemberRunner(replica, lambda: False)._record_log_progress())
    try:
        await wait_for_result(is_finished.is_set)
    finally:
        task.cancel()
    assert replica.exchange.state.durable_index >= 100
