"""A damaged key or value reaches no router, and replaces no intact database."""

import asyncio
import contextlib
import sys

import pytest

from hearthline.config import ConfigError
from hearthline.replica import operations
from hearthline.replica.group import Group
from hearthline.store.etcd.maintenance import call_method
from hearthline.store.etcd.store import MAX_TRY_TIMEOUT_S, EtcdStore
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.values import CorruptValueError, decode_value
from hearthline.store.witness.messages import Phase
from tests.support.journal import assert_recovered, corrupt_value
from tests.support.replica_damage import (
    FREQUENT_CHECKS_COMMAND,
    NO_PERIODIC_CHECKS_COMMAND,
    start_lagging_group,  # noqa: F401
    store_value,
    wait_for_durable_index,
)
from tests.support.waiting import wait_for_result

READ = Transaction(reads=[b"key"])
NO_SCAN_REQUESTS_COMMAND = (
    sys.executable,
    "-c",
    "import asyncio, runpy, hearthline.replica.supervisor as supervisor;"
    "supervisor.request_peer_scans = lambda *_: asyncio.sleep(0);"
    "runpy.run_module('hearthline', run_name='__main__')",
)
"""As if the other replica's etcd was restarting, or was damaged just after the scan."""


async def restart_a_as_leader(group):
    """After a restart, etcd has no entries from before its last snapshot."""
    group.kill("a")
    group.start("a")
    await group.wait_for_voters()
    await move_leader(group, "a")


async def move_leader(group, target_name):
    parameters = {"targetID": (await group.fetch_status(target_name)).member_id}
    async with Group(group.config) as client:

        async def transfer_leadership():
            if (name := await group.wait_for_leader()) != target_name:
                method = b"maintenance/transfer-leadership"
                await call_method(client.get_endpoint(name), method, parameters, object)
            return name == target_name

        await wait_for_result(transfer_leadership)


def has_found_damage(group, name):
    return "differs from its checksum" in (group.directory / f"{name}.log").read_text()


async def list_archive_flags(group):
    return [(await group.fetch_status(name)).has_archived_data for name in group.names]


async def test_one_damaged_database_does_not_overwrite_the_intact_replicas(start_lagging_group):
    """There is no race: only `a` can be elected, and its log starts after the end of `c`'s."""
    group, load, value, path = await start_lagging_group(has_checksum=True)
    group.kill("a", "b")
    corrupt_value(path, value)
    group.start("a", "c")
    assert await group.wait_for_vote_or_reason("a", "differ") is Phase.WAITING
    group.start("b")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"key") == {b"key": value}
    assert await list_archive_flags(group) == [True, False, False]


async def test_snapshot_and_its_source_do_not_outvote_the_third_replica(start_lagging_group):
    group, load, value, path = await start_lagging_group(
        has_checksum=False, does_c_have_value=False
    )
    await load.close()
    group.kill("a", "b")
    corrupt_value(path, value)
    witness = await group.open_store(router_id="router")
    group.start("a", "c")
    await group.wait_for_voters()
    await witness.close()
    group.start("b")
    assert await group.wait_for_vote_or_reason("b", "no independent majority") is Phase.STARTING
    assert (await group.run_command("a", "status")).returncode == 1

    group.kill("a", "c")
    await operations.force_recovery(group.get_config("b"))
    group.start("a", "c")
    load.resume(await group.open_store(router_id="router"))
    await assert_recovered(group, load)
    assert await group.read_replica("a", b"key") == {b"key": value}


async def test_copied_damage_without_checksum_is_not_served(start_lagging_group):
    group, load, value, path = await start_lagging_group(has_checksum=False)
    group.kill("a", "b")
    corrupt_value(path, value)
    group.start("a", "c")
    assert await group.wait_for_vote_or_reason("c", "differ") is not Phase.VOTER
    assert (await group.fetch_status("a")).phase is not Phase.VOTER
    group.start("b")
    assert await group.wait_for_vote_or_reason("b", "no independent majority") is Phase.STARTING
    assert (await group.run_command("a", "status")).returncode == 1

    group.kill("a", "c")
    await operations.force_recovery(group.get_config("b"))
    group.start("a", "c")
    await assert_recovered(group, load)
    assert await group.read_replica("a", b"key") == {b"key": value}


@pytest.mark.parametrize("is_b_stopped", [False, True])
async def test_replica_that_was_damaged_while_serving_sends_no_snapshot_to_a_starting_one(
    start_lagging_group, is_b_stopped
):
    group, load, value, path = await start_lagging_group(has_checksum=True)
    await restart_a_as_leader(group)
    if is_b_stopped:
        group.kill("b")
        await group.wait_for_phase("a", Phase.WAITING, "no write has committed")
    corrupt_value(path, value)
    group.start("c")
    await wait_for_result(lambda: has_found_damage(group, "a") or has_found_damage(group, "c"))
    assert not has_found_damage(group, "c")
    if is_b_stopped:
        group.start("b")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"key") == {b"key": value}
    assert await list_archive_flags(group) == [True, False, False]


async def test_damaged_follower_stops_before_a_lagging_replica_starts(start_lagging_group):
    """It would send its database if the leader died before `c` had caught up."""
    group, load, value, path = await start_lagging_group(has_checksum=True)
    await restart_a_as_leader(group)
    await move_leader(group, "b")
    corrupt_value(path, value)
    group.start("c")
    await group.wait_for_phase("c", Phase.VOTER)
    assert has_found_damage(group, "a")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"key") == {b"key": value}


async def test_restart_in_a_new_peer_epoch_verifies_the_checksums(start_lagging_group):
    group, load, value, path = await start_lagging_group(has_checksum=True)
    await restart_a_as_leader(group)
    group.kill("b")
    await group.wait_for_phase("a", Phase.WAITING, "no write has committed")
    corrupt_value(path, value)
    group.commands["c"] = NO_SCAN_REQUESTS_COMMAND
    group.start("c")
    await wait_for_result(lambda: has_found_damage(group, "a") or has_found_damage(group, "c"))
    await group.wait_for_phase("a", Phase.WAITING, "needs a leader")
    group.start("b")
    await assert_recovered(group, load)
    assert await group.read_replica("a", b"key") == {b"key": value}
    assert await list_archive_flags(group) == [True, False, False]


async def test_snapshot_from_a_leader_that_was_damaged_while_serving_is_refused(
    start_lagging_group,
):
    group, load, value, path = await start_lagging_group(has_checksum=True)
    await restart_a_as_leader(group)
    corrupt_value(path, value)
    group.commands["c"] = NO_SCAN_REQUESTS_COMMAND
    group.start("c")
    assert await group.wait_for_vote_or_reason("c", "differ from their checksums") is Phase.WAITING
    await group.wait_for_phase("a", Phase.WAITING, "differ from their checksums")

    group.kill("a", "c")
    await operations.force_recovery(group.get_config("b"))
    group.start("a", "c")
    await assert_recovered(group, load)
    assert await group.read_replica("a", b"key") == {b"key": value}


@pytest.mark.parametrize("has_checksum", [False, True])
async def test_two_equal_damaged_databases_of_five_are_replaced(start_group, has_checksum):
    group, load = await start_group(5)
    value, _ = await store_value(group, load, "d", has_checksum)
    group.kill(*group.names)
    for name in "de":
        corrupt_value(group.directory / name / "etcd/member/snap/db", value)
    group.start("c", "d", "e")
    for name in "de":
        assert await group.wait_for_vote_or_reason(name, "differ") is not Phase.VOTER
    group.start("a", "b")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"key") == {b"key": value}
    assert await list_archive_flags(group) == [False, False, False, True, True]


@pytest.mark.parametrize("damaged_part", ["key", "value"])
async def test_entry_that_is_damaged_on_a_serving_replica_is_read_elsewhere(
    start_group, damaged_part
):
    group, load = await start_group(commands={"b": NO_PERIODIC_CHECKS_COMMAND})
    key, value = b"a key to damage", b"a value to damage"
    await wait_for_result(lambda: load.store.transact(Transaction(puts=[(key, value)])))
    _, path = await store_value(group, load, "b")
    corrupt_value(path, key if damaged_part == "key" else value)
    read = Transaction(reads=[key])

    async def is_read_refused():
        with pytest.raises(StoreUnavailableError) as error:
            await store.transact(read)
        return "differs from its checksum" in str(error.value)

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((store := await group.open_store(names="b")).close)
        await wait_for_result(is_read_refused)
        stack.push_async_callback((store := await group.open_store(names="bca")).close)
        result = await wait_for_result(lambda: store.transact(read))
    assert [(each.key, each.value) for each in result.entries] == [(key, value)]


async def test_damaged_value_without_checksum_is_read_elsewhere(start_group, monkeypatch):
    monkeypatch.setattr(EtcdStore, "_choose_member", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr("hearthline.store.etcd.store.MIN_TRY_TIMEOUT_S", MAX_TRY_TIMEOUT_S)
    group, load = await start_group(commands=dict.fromkeys("abc", NO_PERIODIC_CHECKS_COMMAND))
    value, path = await store_value(group, load, "b")
    corrupt_value(path, value)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((store := await group.open_store(names="bca")).close)
        assert (await wait_for_result(lambda: store.transact(READ))).entries[0].value == value
        group.kill("c")
        stack.push_async_callback((store := await group.open_store(names="ba")).close)

        async def is_read_refused():
            with pytest.raises(StoreUnavailableError) as error:
                await store.transact(READ)
            return "differs from another member's" in str(error.value)

        await wait_for_result(is_read_refused)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_entry_without_an_intact_copy_becomes_undecodable(start_group, replica_count):
    commands = {"a": FREQUENT_CHECKS_COMMAND}
    group, load = await start_group(replica_count, commands=commands)
    value, _ = await store_value(group, load, "a", has_checksum=True)
    if replica_count > 1:
        await load.close()  # The forced recovery can keep only the writes on the chosen disk.
        assert await load.count_lost_writes(group) == {}
    group.kill(*group.names)
    for name in group.names:
        corrupt_value(group.directory / name / "etcd/member/snap/db", value)
    if replica_count > 1:
        load.resume(await group.open_store(router_id="router"))
    group.start(*group.names)
    if replica_count > 1:
        for name in group.names:
            await group.wait_for_phase(name, Phase.WAITING, "differ from their checksums")
        positions = {n: (await group.fetch_status(n)).damaged_position for n in group.names}
        best_name = max(positions, key=lambda name: positions[name][1])
        warning = await operations.force_recovery(group.get_config(best_name))
        assert warning == "1 of its entries were damaged, and are lost"
    result = await wait_for_result(lambda: load.store.transact(READ))
    with pytest.raises(CorruptValueError):
        decode_value(result.entries[0].value, object)

    async def has_valid_checksum():
        """A router also returns shared damage as undecodable, so only the stored value shows it."""
        return (await group.read_replica("a", b"key"))[b"key"] is not None

    await wait_for_result(has_valid_checksum)
    await assert_recovered(group, load)


async def test_forced_recovery_refuses_a_lagging_replica_if_all_are_damaged(start_group):
    group, load = await start_group()
    value, _ = await store_value(group, load, "c", has_checksum=True)
    await wait_for_durable_index(group, "c")
    group.kill("c")
    await load.wait_for_writes(100)  # Both others have each of these.
    await wait_for_durable_index(group, "a")
    group.kill("a", "b")
    for name in group.names:
        corrupt_value(group.directory / name / "etcd/member/snap/db", value)
    group.start(*group.names)
    for name in group.names:
        await group.wait_for_phase(name, Phase.WAITING, "differ from their checksums")
    with pytest.raises(ConfigError, match=r"[ab] has a more advanced log") as error:
        await operations.force_recovery(group.get_config("c"))
    assert (await group.run_command("a", "status")).stdout.count(", index ") == 3
    await operations.force_recovery(group.get_config(str(error.value)[-1]))
    await assert_recovered(group, load)
