"""`force-recovery` chooses by what a disk really holds, and keeps all of it."""

import asyncio
import contextlib
import os
import re
import signal

import pytest
from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.replica import operations
from hearthline.replica.disk import ReplicaDisk
from hearthline.store.interface import Transaction
from hearthline.store.witness.messages import Phase
from tests.support.journal import WITNESS_DELAY_S, ReplicaGroup, assert_recovered
from tests.support.replica_damage import roll_back_unwitnessed
from tests.support.waiting import wait_for_result


@pytest.mark.parametrize(("replica_count", "peer_host"), [(3, "0.0.0.0"), (5, "127.0.0.1")])
async def test_follower_keeps_the_entries_that_it_does_not_know_to_be_committed(
    tmp_path, replica_count, peer_host
):
    """To etcd, 0.0.0.0 is no loopback address, so it is dialled like another machine."""
    group = ReplicaGroup(tmp_path, replica_count, has_tls=True, peer_host=peer_host)
    with contextlib.closing(group):
        await group.bootstrap()
        leader = await group.wait_for_leader()
        survivor, *others = (name for name in group.names if name != leader)
        group.kill(*others[: replica_count // 2])
        store, expected = await group.open_store(), {}
        for index in range(20):
            write = Transaction(puts=[(b"key/%d" % index, os.urandom(8))], max_delay_s=0)
            await wait_for_result(lambda write=write: store.transact(write))
            expected.update(write.puts)
        group.send_signal(survivor, signal.SIGKILL)
        group.kill(*group.processes)
        await store.close()
        group.start(survivor)
        await group.wait_for_phase(survivor, Phase.WAITING, "replicas are reachable")
        assert not await operations.force_recovery(group.get_config(survivor))
        assert await group.read_replica(survivor, b"key/") == expected


async def test_recovery_waits_for_a_slow_replay(start_group):
    """The database is from before the writes, as after a sync that has stalled."""
    group, load = await start_group()
    group.back_up_disk("a")
    group.kill("c")
    for index in range(40):
        write = Transaction(puts=[(b"large/%d" % index, os.urandom(1 << 19))])
        await wait_for_result(lambda write=write: load.store.transact(write))
    await load.wait_for_writes()
    group.kill("a", "b")
    database_path = "etcd/member/snap/db"
    (group.directory / "backup" / database_path).replace(group.directory / "a" / database_path)
    # Each etcd runs for 10 ms at a time, with pauses of 200 ms, for its first 8 s.
    cycle = "kill -STOP $$ && sleep .2 && kill -CONT $$ && sleep .01"
    throttle = f"for _ in $(seq 40); do {cycle} || break; done"
    group.wrap_etcd("a", f"{{ ({throttle}) >/dev/null 2>&1 & }}")
    group.start("a")
    await group.wait_for_phase("a", Phase.WAITING)
    await operations.force_recovery(group.get_config("a"))
    assert await load.count_lost_writes(group) == {}


async def test_recovery_prefers_an_intact_disk_to_a_later_one_with_empty_files(start_group):
    group, load = await start_group()
    await asyncio.sleep(WITNESS_DELAY_S)
    expected = dict(load.acknowledged)
    await load.wait_for_writes()
    await asyncio.sleep(WITNESS_DELAY_S)
    group.kill("c")
    await load.wait_for_writes()
    await asyncio.sleep(WITNESS_DELAY_S)
    group.kill("a", "b")
    for path in group.directory.glob("[ab]/etcd/member/*/*"):
        path.write_bytes(b"")
    group.start("a")
    await group.wait_for_phase("a", Phase.WAITING)
    with pytest.raises(ConfigError, match=r"is (empty|unusable)"):
        await operations.force_recovery(group.get_config("a"))
    group.start("b", "c")
    await wait_for_result(lambda: group.fetch_status("c"))
    with pytest.raises(ConfigError, match="pass --name c"):
        await operations.force_recovery(group.get_config("a"))
    await operations.force_recovery(group.get_config("c"))
    load.acknowledged = expected
    await assert_recovered(group, load)


async def test_intact_replica_stays_out_of_a_journal_that_has_gone_back(start_group):
    group, load = await start_group()
    await roll_back_unwitnessed(group, load)
    await wait_for_result(lambda: load.store.witness.regression)
    group.start("a")
    assert await group.wait_for_vote_or_reason("a", "went back") is Phase.WAITING
    assert not await operations.force_recovery(group.get_config("a"))
    await assert_recovered(group, load)


async def test_repeated_recoveries_under_load_lose_only_what_the_disk_lacked(start_group):
    group, load = await start_group()
    for survivor in "ba":
        await load.wait_for_writes(100)
        kept = dict(load.acknowledged)
        await group.read_replica(survivor, b"KEY")  # It has then applied those.
        await load.wait_for_writes(20)
        group.kill(survivor)
        await load.wait_for_writes()
        group.kill(*group.processes)
        logged_keys = set(re.findall(rb"LOAD/\d{9}", group.get_log_path(survivor).read_bytes()))
        kept |= {key: load.acknowledged[key] for key in logged_keys & load.acknowledged.keys()}
        assert len(kept) < len(load.acknowledged)
        group.start(survivor)
        await group.wait_for_phase(survivor, Phase.WAITING, "replicas are reachable")
        load.acknowledged = kept
        assert not await operations.force_recovery(group.get_config(survivor))
        group.start(*(name for name in group.names if name != survivor))
        await assert_recovered(group, load)


async def test_recovery_refuses_a_replica_whose_log_is_shorter_than_its_index_shows(start_group):
    """K367. `c` has recorded the commit index of `a`, as if it lacked only the last entries."""
    group, load = await start_group(5)
    group.kill("c")
    await load.wait_for_writes()
    await group.read_replica("a", b"LOAD/")
    await load.close()
    group.kill(*group.processes)
    for name in "ac":
        with contextlib.closing(ReplicaDisk(group.directory / name).state_file) as file:
            file.write_value(replace(file.read_value(), position=(2, 1)))
    group.start("a", "c")
    for name in "ac":
        await group.wait_for_phase(name, Phase.WAITING, "replicas are reachable")
    with pytest.raises(ConfigError, match="a has a more advanced log"):
        await operations.force_recovery(group.get_config("c"))
