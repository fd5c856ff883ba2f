"""A replica whose log or database is damaged neither decides an election nor answers a router."""

import asyncio
import contextlib
import resource
import sys

import pytest

from hearthline.replica import operations
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.witness.messages import Phase
from tests.support.journal import (
    BLOCK_BYTES,
    ReplicaGroup,
    WriteLoad,
    assert_recovered,
    start_router_load,
)
from tests.support.replica_damage import (
    FREQUENT_CHECKS_COMMAND,
    forge_value,
    store_value,
    wait_for_durable_index,
)
from tests.support.waiting import wait_for_result


@pytest.mark.parametrize("damage", ["zeroed block", "older log"])
async def test_damaged_log_does_not_elect_a_lagging_replica(start_group, damage):
    group, load = await start_group()
    group.kill("c")
    group.back_up_disk("b")
    block_index = group.get_log_size("b") // BLOCK_BYTES + 1
    await load.wait_for_writes(100)
    await wait_for_durable_index(group, "b")
    group.kill("a", "b")
    if damage == "zeroed block":
        group.zero_log_block("b", block_index)
    else:
        group.roll_back_etcd("b")
    group.start("b", "c")
    assert await group.wait_for_vote_or_reason("b", "log ends", "exited") is Phase.WAITING
    group.start("a")
    await assert_recovered(group, load)


@pytest.mark.parametrize("stopped_names", ["b", "abc"])
async def test_damaged_database_answers_no_router_and_is_replaced(start_group, stopped_names):
    group, load = await start_group(has_tls=True)
    value, path = await store_value(group, load, "b")
    group.kill(*stopped_names)
    forge_value(path, value)
    group.start(*stopped_names)
    assert await group.read_replica("b", b"KEY") == {b"KEY": value}
    await assert_recovered(group, load)
    assert [(await group.fetch_status(name)).has_archived_data for name in "abc"] == [0, 1, 0]


async def test_bare_majority_with_different_data_waits_for_the_third_replica(start_group):
    group, load = await start_group()
    value, path = await store_value(group, load, "b")
    group.kill(*group.names)
    forge_value(path, value)
    group.start("a", "b")
    assert await group.wait_for_vote_or_reason("b", "data differ") is Phase.STARTING
    with pytest.raises(StoreUnavailableError):
        await load.store.transact(Transaction(reads=[b"KEY"]))
    group.start("c")
    await assert_recovered(group, load)
    assert await group.read_replica("b", b"KEY") == {b"KEY": value}


async def test_log_that_loses_commits_of_its_data_comparison_does_not_vote(start_group):
    group, load = await start_group()
    value, path = await store_value(group, load, "b")
    group.kill(*group.names)
    forge_value(path, value)
    group.start("a", "b")
    await group.wait_for_phase("a", Phase.STARTING, "data differ")
    group.back_up_disk("a")
    for _ in range(2):
        await wait_for_durable_index(group, "a")
    group.kill("a", "b")
    group.roll_back_etcd("a")
    group.start("a", "c")
    assert await group.wait_for_vote_or_reason("a", "log ends", "exited") is Phase.WAITING


async def test_database_that_is_damaged_while_it_serves_is_replaced(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3)))
        group.commands["b"] = FREQUENT_CHECKS_COMMAND
        await group.bootstrap()
        load = await start_router_load(group)
        stack.push_async_callback(load.close)
        value, path = await store_value(group, load, "b")

        forge_value(path, value)
        await wait_for_result(lambda: any((tmp_path / "b").glob("archived/*")))
        await assert_recovered(group, load)


async def test_voter_deletes_its_archived_data_after_the_retention(start_group):
    command = (
        sys.executable,
        "-c",
        "import runpy, hearthline.replica.member as member, hearthline.replica.disk as disk;"
        "member.ARCHIVE_AGE_INTERVAL_S = disk.ARCHIVE_RETENTION_S = 1;"
        "runpy.run_module('hearthline', run_name='__main__')",
    )
    group, _ = await start_group(1, commands={"a": command})
    (archive_path := group.directory / "a/archived/copy").mkdir(parents=True)
    await wait_for_result(lambda: not archive_path.exists())


async def test_damaged_leader_is_the_source_of_no_backup(start_group, tmp_path):
    """An empty replica gets its log, which is intact."""
    group, load = await start_group()
    leader = await group.wait_for_leader()
    empty, _ = (name for name in group.names if name != leader)
    value, path = await store_value(group, load, leader)
    group.kill(empty)
    group.erase_disk(empty)

    async def is_inconsistent():
        forge_value(path, value)
        return (await operations.describe_group(group.config)).inconsistency

    await wait_for_result(is_inconsistent)
    backup = await group.run_command(leader, "backup", str(tmp_path / "backup"))
    assert (backup.returncode != 0, "differ" in backup.stderr) == (True, True)
    group.start(empty)
    assert await group.read_replica(empty, b"KEY") == {b"KEY": value}


async def test_replicas_lose_nothing_and_resume_by_themselves_once_space_is_freed(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        await group.bootstrap()
        async with contextlib.AsyncExitStack() as stack:
            load = WriteLoad(await group.open_store())
            stack.push_async_callback(load.close)
            await load.wait_for_writes()

            leader = await group.wait_for_leader()
            group.set_file_size_limit(0, *group.names)
            await group.wait_for_phase(leader, Phase.WAITING)
            with pytest.raises(StoreUnavailableError):
                await load.store.transact(Transaction(puts=[(b"key", b"value")]))
            await asyncio.sleep(2)  # The supervisors try to restart etcd on the full disks.

            group.set_file_size_limit(resource.RLIM_INFINITY, *group.names)
            await group.wait_for_voters()
            assert await load.find_lost_keys() == []
