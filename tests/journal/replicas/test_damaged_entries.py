"""A damaged key or value reaches no router, and replaces no intact database."""

import asyncio
import contextlib
import signal

import pytest

from hearthline.config import ConfigError
from hearthline.replica import operations
from hearthline.replica.group import Group
from hearthline.store.etcd.maintenance import call_method, commit_barrier
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.values import CorruptValueError, decode_value
from hearthline.store.witness.messages import Phase
from tests.support.journal import assert_recovered, corrupt_value
from tests.support.replica_damage import (
    FREQUENT_CHECKS_COMMAND,
    NO_PERIODIC_CHECKS_COMMAND,
    corrupt_revision,
    forge_value,
    remove_entry,
    start_lagging_group,  # noqa: F401
    store_value,
    wait_for_durable_index,
)
from tests.support.waiting import wait_for_result

READ = Transaction(reads=[b"KEY"])


async def restart_a_as_leader(group):
    """After a restart, etcd has no entries from before its last snapshot."""
    group.kill("a")
    group.start("a")
    await group.wait_for_voters()
    await move_leader(group, "a")


async def move_leader(group, target_name):
    parameters = {"member_id": (await group.fetch_status(target_name)).member_id}
    async with Group(group.config) as client:

        async def transfer_leadership():
            if (name := await group.wait_for_leader()) != target_name:
                await call_method(client.get_endpoint(name), Method.MOVE_LEADER, parameters, object)
            return name == target_name

        await wait_for_result(transfer_leadership)


def has_refused_snapshot(group, name):
    return "refused the leader's database" in (group.directory / f"{name}.log").read_text()


async def list_archive_flags(group):
    return [(await group.fetch_status(name)).has_archived_data for name in group.names]


async def test_one_damaged_database_does_not_overwrite_the_intact_replicas(start_lagging_group):
    """There is no race: only `a` can be elected, and its log starts after the end of `c`'s."""
    group, load, value, path = await start_lagging_group()
    group.kill("a", "b")
    corrupt_value(path, value)
    group.start("a", "c")
    assert await group.wait_for_vote_or_reason("a", "damaged") is Phase.WAITING
    group.start("b")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"KEY") == {b"KEY": value}
    assert await list_archive_flags(group) == [True, False, False]


async def test_snapshot_and_its_source_do_not_outvote_the_third_replica(start_lagging_group):
    group, load, value, path = await start_lagging_group(does_c_have_value=False)
    await load.close()
    group.kill("a", "b")
    forge_value(path, value)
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
    assert await group.read_replica("a", b"KEY") == {b"KEY": value}


@pytest.mark.parametrize("stopped_leader", ["", "a", "b"])
async def test_replica_that_was_damaged_while_serving_overwrites_no_starting_one(
    start_lagging_group, stopped_leader
):
    """Without `b`, `a` is elected even if it was a follower when `c` started."""
    group, load, value, path = await start_lagging_group()
    await restart_a_as_leader(group)
    if stopped_leader == "a":
        group.kill("b")
        await group.wait_for_phase("a", Phase.WAITING, "no write has committed")
    elif stopped_leader == "b":
        await move_leader(group, "b")
    corrupt_value(path, value)
    if stopped_leader == "b":
        group.send_signal("b", signal.SIGSTOP)
    group.start("c")
    await group.wait_for_phase("a", Phase.WAITING, "database is damaged")
    assert has_refused_snapshot(group, "c")
    if stopped_leader == "a":
        group.start("b")
    group.send_signal("b", signal.SIGCONT)
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"KEY") == {b"KEY": value}
    assert await list_archive_flags(group) == [True, False, False]


@pytest.mark.parametrize("damage", [corrupt_value, corrupt_revision])
async def test_damaged_leader_overwrites_no_replica_that_returns_from_a_pause(
    start_lagging_group, damage
):
    group, load, value, path = await start_lagging_group(False, signal.SIGSTOP)
    async with Group(group.config) as client:

        async def commit_entries():
            for _ in range(800):  # In all, more than a leader keeps, or sends to a silent member.
                await wait_for_result(lambda: commit_barrier(client.get_endpoint("a"), 10))

        await asyncio.gather(*(commit_entries() for _ in range(8)))
    await move_leader(group, "a")
    damage(path, value)
    group.send_signal("c", signal.SIGCONT)
    await wait_for_result(lambda: any((group.directory / "a").glob("archived/*")))
    assert has_refused_snapshot(group, "c")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"KEY") == {b"KEY": value}
    assert await list_archive_flags(group) == [True, False, False]


@pytest.mark.parametrize("is_c_empty", [False, True])
async def test_leader_that_differs_from_a_follower_is_copied_by_no_replica(
    start_lagging_group, is_c_empty
):
    """No scan shows which of the two is damaged, so the operator chooses."""
    group, load, value, path = await start_lagging_group()
    await restart_a_as_leader(group)
    forge_value(path, value)
    if is_c_empty:
        group.erase_disk("c")
    group.start("c")
    await wait_for_result(lambda: has_refused_snapshot(group, "c"))
    status = await group.run_command("b", "status")
    assert status.returncode == 1
    assert "data differ" in status.stderr
    group.kill("a")
    if is_c_empty:
        await operations.force_recovery(group.get_config("b"))
    group.erase_disk("a")
    group.start("a")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"KEY") == {b"KEY": value}


@pytest.mark.parametrize("damage", [forge_value, corrupt_value])
async def test_two_equal_damaged_databases_of_five_are_replaced(start_group, damage):
    group, load = await start_group(5)
    value, _ = await store_value(group, load, "d")
    group.kill(*group.names)
    for name in "de":
        damage(group.directory / name / "etcd/member/snap/db", value)
    group.start("c", "d", "e")
    for name in "de":
        assert await group.wait_for_vote_or_reason(name, "differ", "damaged") is not Phase.VOTER
    group.start("a", "b")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"KEY") == {b"KEY": value}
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
        return "no second journal replica confirms" in str(error.value)

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((store := await group.open_store(names="b")).close)
        await wait_for_result(is_read_refused)
        stack.push_async_callback((store := await group.open_store(names="bca")).close)
        result = await wait_for_result(lambda: store.transact(read))
    assert [(each.key, each.value) for each in result.entries] == [(key, value)]


async def test_damaged_revision_is_not_read_without_a_majority(start_group):
    group, load = await start_group(commands=dict.fromkeys("abc", NO_PERIODIC_CHECKS_COMMAND))
    value, path = await store_value(group, load, "b")
    corrupt_revision(path, value)
    async with contextlib.AsyncExitStack() as stack:
        group.kill("c")
        stack.push_async_callback((store := await group.open_store(names="ba")).close)

        async def is_read_refused():
            with pytest.raises(StoreUnavailableError) as error:
                await store.transact(READ)
            return "no second journal replica confirms" in str(error.value)

        await wait_for_result(is_read_refused)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_entry_without_an_intact_copy_becomes_undecodable(start_group, replica_count):
    commands = {"a": FREQUENT_CHECKS_COMMAND}
    group, load = await start_group(replica_count, commands=commands)
    value, _ = await store_value(group, load, "a")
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
            await group.wait_for_phase(name, Phase.WAITING, "database is damaged")
        positions = {n: (await group.fetch_status(n)).damaged_position for n in group.names}
        best_name = max(positions, key=lambda name: positions[name][1])
        warning = await operations.force_recovery(group.get_config(best_name))
        assert warning == "1 of its entries were damaged, and are lost"
    result = await wait_for_result(lambda: load.store.transact(READ))
    with pytest.raises(CorruptValueError):
        decode_value(result.entries[0].value, object)

    async def has_valid_checksum():
        """A router also returns shared damage as undecodable, so only the stored value shows it."""
        return (await group.read_replica("a", b"KEY"))[b"KEY"] is not None

    await wait_for_result(has_valid_checksum)
    await assert_recovered(group, load)


@pytest.mark.parametrize("damage", [corrupt_revision, remove_entry])
async def test_forced_recovery_from_a_damaged_structure_can_be_copied(start_group, damage):
    group, load = await start_group()
    value, path = await store_value(group, load, "a")
    group.kill(*group.names)
    damage(path, value)
    group.start("a")
    await group.wait_for_phase("a", Phase.WAITING, "database is damaged")
    warning = await operations.force_recovery(group.get_config("a"))
    assert warning.startswith("entries may be missing") if damage is remove_entry else not warning
    group.start("b", "c")
    await group.wait_for_voters()
    entries = (await wait_for_result(lambda: load.store.transact(READ))).entries
    assert [each.value for each in entries] == ([] if damage is remove_entry else [value])


async def test_forced_recovery_refuses_a_lagging_replica_if_all_are_damaged(start_group):
    group, load = await start_group()
    value, _ = await store_value(group, load, "c")
    await wait_for_durable_index(group, "c")
    group.kill("c")
    await load.wait_for_writes(100)  # Both others have each of these.
    await wait_for_durable_index(group, "a")
    group.kill("a", "b")
    for name in group.names:
        corrupt_value(group.directory / name / "etcd/member/snap/db", value)
    group.start(*group.names)
    for name in group.names:
        await group.wait_for_phase(name, Phase.WAITING, "database is damaged")
    with pytest.raises(ConfigError, match=r"[ab] has a more advanced log") as error:
        await operations.force_recovery(group.get_config("c"))
    assert (await group.run_command("a", "status")).stdout.count(", index ") == 3
    await operations.force_recovery(group.get_config(str(error.value)[-1]))
    await assert_recovered(group, load)
