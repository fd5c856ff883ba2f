"""Real supervisors and etcd processes fail under write load. No acknowledged write may be lost."""

import asyncio
import contextlib
import functools
import os
import shutil
import signal
import time

import psutil
import pytest

from hearthline.store.interface import Transaction
from hearthline.store.witness.messages import Phase
from tests.support.commands import HEARTHLINE
from tests.support.journal import WITNESS_DELAY_S, assert_recovered
from tests.support.replica_campaign import CampaignSettings, run_campaign
from tests.support.replica_damage import assert_unavailable, lose_majority_with_stale_disks
from tests.support.waiting import wait_for_result

MAJORITY_RECOVERY_TIMEOUT_S = 15


async def restart_until_learner(group, name):
    """Return once the learner's etcd has started, well before its promotion."""
    group.kill(name)
    group.erase_disk(name)
    group.start(name)
    await wait_for_result((group.directory / name / "etcd").exists, 0.001)


async def test_intact_disk_restarts_and_an_old_disk_rejoins_and_then_counts(start_group):
    group, load = await start_group(has_tls=True)
    leader = await group.wait_for_leader()
    member_id = (await group.fetch_status(leader)).member_id
    group.back_up_disk(leader)
    group.kill(leader)
    addresses = (
        group.config.get_replica(leader).peer_address,
        group.describe_replica(leader)["peer_address"],
    )
    group.config_path.write_text(group.config_path.read_text().replace(*addresses))
    group.start(leader)
    assert (await group.wait_for_phase(leader, Phase.VOTER)).member_id == member_id
    assert f"https://{addresses[1]}" in await group.list_voter_urls()
    group.kill(leader)
    group.restore_disk(leader)
    group.start(leader)
    assert (await group.wait_for_phase(leader, Phase.VOTER)).member_id != member_id
    group.kill(next(name for name in group.names if name != leader))
    await assert_recovered(group, load)
    assert not (group.directory / leader / "replaced").exists()


@pytest.mark.parametrize(
    ("replica_count", "killed_names", "started_names", "has_router_disk"),
    [(3, "abc", "ab", True), (5, "abcde", "ace", True), (3, "bc", "b", False)],
)
async def test_bare_majority_serves_after_the_router_has_restarted(
    start_group, replica_count, killed_names, started_names, has_router_disk
):
    group, load = await start_group(replica_count, has_tls=True)
    await load.close()
    group.kill(*killed_names)
    if not has_router_disk:
        shutil.rmtree(group.directory / "witnesses")
    load.resume(await group.open_store(router_id="router"))
    group.commands = dict.fromkeys(started_names, HEARTHLINE)  # The limit includes their imports.
    started_at = time.monotonic()
    group.start(*started_names)
    await load.wait_for_writes(1)
    assert time.monotonic() - started_at < MAJORITY_RECOVERY_TIMEOUT_S
    group.start(absent_name := min(set(killed_names) - set(started_names)))
    await assert_recovered(group, load)
    assert "replacing this disk" not in (group.directory / f"{absent_name}.log").read_text()


async def test_paused_leader_is_bypassed_and_serves_no_stale_read(start_group):
    group, load = await start_group()
    leader = await group.wait_for_leader()
    idle_store = await group.open_store(names=[leader])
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


@pytest.mark.parametrize(("disk", "reason"), [("old", "rolled back"), ("empty", "is empty")])
async def test_stale_majority_waits_for_the_replica_with_the_last_writes(start_group, disk, reason):
    """Only the router, which has restarted too, can tell that the old disk is not intact."""
    group, load = await start_group()
    await lose_majority_with_stale_disks(group, load, disk)
    await load.close()
    load.resume(await group.open_store(router_id="router"))
    group.start("b", "c")
    await group.wait_for_phase("c", Phase.STARTING)
    await group.wait_for_phase("b", Phase.WAITING, reason)
    await assert_unavailable(load.store)
    group.start("a")
    await assert_recovered(group, load)


async def test_voter_and_supervisor_fail_while_a_learner_catches_up(start_group):
    group, load = await start_group()
    await restart_until_learner(group, "c")
    group.kill("b", "c")
    group.start("b", "c")
    await assert_recovered(group, load)


async def test_dead_learner_of_five_replicas_does_not_block_another_rejoin(start_group):
    group, load = await start_group(5)
    group.back_up_disk("d")
    await restart_until_learner(group, "e")
    group.kill("e")
    await asyncio.sleep(WITNESS_DELAY_S)
    group.kill("d")
    group.restore_disk("d")
    group.start("d")
    await group.wait_for_voters()
    group.start("e")
    await assert_recovered(group, load)


async def test_etcd_stops_while_its_supervisor_hangs_and_dies_with_it(start_group):
    group, load = await start_group(1)
    etcd = psutil.Process((await group.fetch_status("a")).etcd_pid)
    group.processes["a"].send_signal(signal.SIGSTOP)
    await wait_for_result(lambda: etcd.status() == psutil.STATUS_STOPPED)
    group.processes["a"].send_signal(signal.SIGCONT)
    await load.wait_for_writes()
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


async def test_old_disk_never_elects_a_lagging_replica_that_was_paused(start_group):
    group, load = await start_group()
    group.send_signal("c", signal.SIGSTOP)
    group.back_up_disk("b")
    # These values fill the socket buffers of `c`, which therefore never receives the next writes.
    for _ in range(16):
        transaction = Transaction(puts=[(b"large", os.urandom(1 << 19))])
        await wait_for_result(functools.partial(load.store.transact, transaction))
    await asyncio.sleep(WITNESS_DELAY_S)
    await load.wait_for_writes()
    group.kill("a", "b")
    group.restore_disk("b")
    group.start("b")
    group.send_signal("c", signal.SIGCONT)
    await group.wait_for_phase("b", Phase.WAITING, "rolled back")
    await assert_unavailable(load.store)
    group.start("a")
    await assert_recovered(group, load)


async def test_random_faults_lose_nothing_and_end_in_recovery(tmp_path):
    """`scripts/journal-faults` runs many more rounds."""
    settings = CampaignSettings(seed=16, replica_count=3, round_count=1)
    (result,) = [result async for result in run_campaign(tmp_path, settings)]
    assert result.bad_disk_count > 0


async def test_client_follows_the_leader(start_group):
    group, load = await start_group(3)
    for _ in range(2):
        leader_name = await group.wait_for_leader()
        url = group.config.format_url(group.config.get_replica(leader_name).client_address)
        await wait_for_result(lambda url=url: load.store._endpoints[0].url == url)
        group.kill(leader_name)
