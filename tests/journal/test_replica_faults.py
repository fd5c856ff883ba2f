"""Real supervisors and etcd processes fail under write load. No acknowledged write may be lost."""

import asyncio
import contextlib
import functools
import os
import resource
import signal
import subprocess

import psutil
import pytest

from hearthline.journal.store import StoreUnavailableError, Transaction
from hearthline.journal.supervisor.group import Group, Phase
from hearthline.journal.supervisor.raft_log import read_log_tail
from tests.support.journal import ReplicaGroup, WriteLoad
from tests.support.replica_campaign import CampaignSettings, run_campaign
from tests.support.waiting import wait_for_result


@pytest.fixture
async def start_group(tmp_path):
    """Return an async function that starts a group and a write load on it."""
    async with contextlib.AsyncExitStack() as stack:

        async def start(replica_count=3, has_watermark=False, has_tls=False):
            group = ReplicaGroup(tmp_path, replica_count, has_tls)
            stack.callback(group.close)
            await group.bootstrap()
            load = WriteLoad(await group.open_store())
            stack.push_async_callback(load.close)
            if has_watermark:
                await stack.enter_async_context(group.serve_watermark(load.store))
            await load.wait_for_writes()
            return group, load

        yield start


async def run_command(group, name, *arguments):
    command = group.format_command(name, *arguments)
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def assert_recovered(group, load):
    await group.wait_for_voters()
    assert await load.find_lost_keys() == []


async def restart_until_learner(group, name):
    """Return once the learner's etcd has started, well before its promotion."""
    group.kill(name)
    group.start(name)
    directory = group.directory / name
    await wait_for_result(
        lambda: (directory / "learner").exists() and (directory / "etcd/member/snap/db").exists(),
        0.001,
    )


async def lose_majority_with_stale_disks(group, load, disk):
    """Leave the last writes on `a` alone: `c` missed them, and `b` has an old or empty disk."""
    group.back_up_disk("b")
    await load.wait_for_writes()
    group.kill("c")
    await load.wait_for_writes()
    group.kill("a", "b")
    (group.restore_disk if disk == "old" else group.erase_disk)("b")


async def test_replica_rejoins_with_an_old_disk_and_then_counts(start_group):
    group, load = await start_group(has_tls=True)
    leader = await group.wait_for_leader()
    group.back_up_disk(leader)
    await load.wait_for_writes()
    group.kill(leader)
    group.restore_disk(leader)
    group.start(leader)
    await group.wait_for_voters()
    group.kill(next(name for name in group.names if name != leader))
    await assert_recovered(group, load)
    assert not (group.directory / leader / "replaced").exists()


async def test_paused_leader_is_bypassed_and_serves_no_stale_read(start_group):
    group, load = await start_group()
    leader = await group.wait_for_leader()
    idle_store = await group.open_store()
    await idle_store.get_status()  # It now prefers the leader.
    os.kill((await group.fetch_status(leader)).etcd_pid, signal.SIGSTOP)
    await load.wait_for_writes()
    key = next(reversed(load.acknowledged))
    read = asyncio.create_task(
        wait_for_result(lambda: idle_store.transact(Transaction(reads=[key])))
    )
    await asyncio.sleep(0.01)
    group.send_signal(leader, signal.SIGCONT)
    assert [entry.key for entry in (await read).entries] == [key]
    await idle_store.close()
    await assert_recovered(group, load)


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_stale_majority_waits_for_the_replica_with_the_last_writes(start_group, disk):
    group, load = await start_group()
    await lose_majority_with_stale_disks(group, load, disk)
    group.start("b", "c")
    await group.wait_for_phase("c", Phase.WAITING, "2 of 3 replicas are reachable")
    with pytest.raises(StoreUnavailableError):
        await load.store.transact(Transaction())
    group.start("a")
    await assert_recovered(group, load)


async def test_watermark_exposes_a_stale_majority(start_group):
    group, load = await start_group(has_watermark=True)
    await lose_majority_with_stale_disks(group, load, "old")
    group.start("b", "c")
    for name in "bc":
        await group.wait_for_phase(name, Phase.WAITING, "no reachable replica has the last write")
    group.kill("b", "c")
    group.start("a")
    await group.wait_for_phase("a", Phase.WAITING, "1 replicas with a log are reachable")
    assert "has every acknowledged write" in (await run_command(group, "a", "status")).stdout
    group.start("c")
    await assert_recovered(group, load)


async def test_one_of_two_killed_replicas_returns_with_watermark(start_group):
    group, load = await start_group(has_watermark=True)
    survivor_pid = (await group.fetch_status("a")).etcd_pid
    group.kill("b")
    await load.wait_for_writes()
    group.kill("c")
    with (database_path := group.directory / "b/etcd/member/snap/db").open("rb") as database:
        group.start("b")
        await assert_recovered(group, load)
        assert database_path.stat().st_ino == os.fstat(database.fileno()).st_ino
    assert (await group.fetch_status("a")).etcd_pid == survivor_pid


async def test_voter_and_supervisor_fail_while_a_learner_catches_up(start_group):
    group, load = await start_group()
    await restart_until_learner(group, "c")
    group.kill("b", "c")
    assert (group.directory / "c" / "replaced").exists()
    group.start("b", "c")
    await assert_recovered(group, load)


async def test_five_replicas_rejoin_in_turn_and_restart_with_four(start_group):
    group, load = await start_group(5)
    group.kill("d", "e")
    group.erase_disk("d")
    group.start("d", "e")
    await group.wait_for_voters()
    group.back_up_disk("c")
    group.kill("d", "e")
    await load.wait_for_writes()
    group.kill("a", "b", "c")
    group.restore_disk("c")
    group.start("c", "d", "e")
    await group.wait_for_phase("d", Phase.WAITING, "3 of 5 replicas are reachable")
    group.start("b")
    await assert_recovered(group, load)


async def test_operator_forces_recovery_from_one_disk(start_group):
    group, load = await start_group()
    group.kill("c")
    await load.wait_for_writes()
    group.kill("a", "b")
    group.erase_disk("b")
    group.start("a", "c")
    await group.wait_for_phase("a", Phase.WAITING, "2 of 3 replicas are reachable")
    assert "--accept-data-loss" in (await run_command(group, "a", "force-recovery")).stderr
    refusal = await run_command(group, "c", "force-recovery", "--accept-data-loss")
    assert "a has a more advanced log" in refusal.stderr
    assert (await run_command(group, "a", "force-recovery", "--accept-data-loss")).returncode == 0
    group.start("b")
    await assert_recovered(group, load)
    status = await run_command(group, "a", "status")
    assert (status.returncode, status.stdout.count("voter")) == (0, 2)


@pytest.mark.parametrize(("disk", "killed_names"), [("empty", "bc"), ("old", "abc")])
async def test_disk_lost_during_a_rejoin_needs_no_operator(start_group, disk, killed_names):
    group, load = await start_group(has_watermark=True)
    if disk == "old":  # The rejoin gives `b` a member ID that its backup does not have.
        group.back_up_disk("b")
        group.kill("b")
        group.start("b")
        await assert_recovered(group, load)
    await restart_until_learner(group, "c")
    group.kill(*killed_names)
    (group.restore_disk if disk == "old" else group.erase_disk)("b")
    group.start(*killed_names)
    await assert_recovered(group, load)


async def test_learner_stops_without_a_leader_and_rejoins_later(start_group):
    group, load = await start_group(has_watermark=True)
    await restart_until_learner(group, "c")
    group.kill("b")
    group.erase_disk("b")
    await group.wait_for_phase("c", Phase.WAITING, "no leader")
    group.start("b")
    await assert_recovered(group, load)


async def test_last_log_is_not_trusted_without_the_last_write(start_group):
    group, load = await start_group(has_watermark=True)
    await lose_majority_with_stale_disks(group, load, "empty")
    group.erase_disk("a")
    group.start("a", "b", "c")
    await group.wait_for_phase("c", Phase.WAITING, "no reachable replica has the last write")
    with pytest.raises(StoreUnavailableError):
        await load.store.transact(Transaction())
    for name in "ab":
        assert (await group.fetch_status(name)).is_empty


async def test_etcd_and_its_supervisor_die_together(start_group):
    group, load = await start_group(1)
    etcd = psutil.Process((await group.fetch_status("a")).etcd_pid)
    group.processes["a"].kill()

    async def check_etcd_exit():
        with contextlib.suppress(psutil.NoSuchProcess):
            return etcd.status() == psutil.STATUS_ZOMBIE
        return True

    await wait_for_result(check_etcd_exit)
    group.kill("a")
    group.start("a")
    await assert_recovered(group, load)
    os.kill((await group.fetch_status("a")).etcd_pid, signal.SIGKILL)
    assert await asyncio.to_thread(group.processes["a"].wait) == 1


async def test_old_disk_with_an_outdated_membership_does_not_block_empty_disks(start_group):
    """An etcd without a log takes its member ID from the running peer with the lowest URL."""
    group, load = await start_group(5, has_watermark=True, has_tls=True)
    old_name = min(group.config.replicas, key=lambda replica: replica.peer_address).name
    *empty_names, intact_name = (name for name in group.names if name != old_name)
    group.back_up_disk(old_name)
    group.kill(empty_names[0])
    group.start(empty_names[0])
    await assert_recovered(group, load)
    group.kill(old_name, *empty_names)
    group.restore_disk(old_name)
    for name in empty_names:
        group.erase_disk(name)
    group.start(old_name, *empty_names)
    group.set_file_size_limit(0, *empty_names)  # The old disk's replica starts etcd first.
    async with Group(group.config) as client:
        members = await client.fetch_members(intact_name)

        async def has_current_membership():
            return await client.fetch_members(old_name) == members

        await wait_for_result(has_current_membership)
    group.set_file_size_limit(resource.RLIM_INFINITY, *empty_names)
    await assert_recovered(group, load)


async def test_old_disk_never_elects_a_lagging_replica_that_was_paused(start_group):
    group, load = await start_group(has_watermark=True)
    group.back_up_disk("b")
    group.send_signal("c", signal.SIGSTOP)
    # These values fill the socket buffers of `c`, which therefore never receives the next writes.
    for _ in range(16):
        transaction = Transaction(puts=[(b"large", os.urandom(1 << 19))])
        await wait_for_result(functools.partial(load.store.transact, transaction))
    await load.wait_for_writes()
    group.kill("b")
    group.restore_disk("b")
    group.start("b")
    supervisor = psutil.Process(group.processes["b"].pid)
    await wait_for_result(
        lambda: any(item.name() == "etcd" for item in supervisor.children()), 0.001
    )
    group.kill("a")
    group.send_signal("c", signal.SIGCONT)
    await assert_recovered(group, load)


async def test_old_disk_with_the_last_write_does_not_elect_a_second_leader_in_a_term(tmp_path):
    """Raft would treat the two leaders' entries as equal, and the replicas would diverge."""
    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3)))
        await group.bootstrap()
        store = await group.open_store()
        stack.push_async_callback(store.close)
        await stack.enter_async_context(group.serve_watermark(store))
        await wait_for_result(lambda: store.transact(Transaction(puts=[(b"key", b"value")])))
        first_leader = await group.wait_for_leader()
        old_name, paused_name = (name for name in group.names if name != first_leader)
        marker = (await store.get_watermark()).marker
        await wait_for_result(
            lambda: read_log_tail(tmp_path / old_name / "etcd", marker).has_marker
        )
        group.back_up_disk(old_name)
        group.kill(first_leader)
        await group.wait_for_leader()
        group.send_signal(paused_name, signal.SIGSTOP)
        group.kill(old_name)
        forgotten_term = read_log_tail(tmp_path / old_name / "etcd").term
        group.restore_disk(old_name)
        group.start(first_leader, old_name)
        await group.wait_for_phase(old_name, Phase.VOTER)
        assert read_log_tail(tmp_path / old_name / "etcd").position.term > forgotten_term


async def test_replica_rejoins_while_another_is_paused(start_group):
    """Without a log, etcd would wait for the paused member's version."""
    group, load = await start_group(5)
    group.send_signal("e", signal.SIGSTOP)
    group.kill("a")
    group.start("a")
    await group.wait_for_phase("a", Phase.VOTER)
    group.send_signal("e", signal.SIGCONT)
    await assert_recovered(group, load)


async def test_random_faults_lose_nothing_and_end_in_recovery(tmp_path):
    """`scripts/journal-faults` runs many more rounds."""
    settings = CampaignSettings(seed=16, replica_count=3, round_count=1)
    (result,) = [result async for result in run_campaign(tmp_path, settings)]
    assert result.bad_disk_count > 0
