"""Replicas elect their first leader although each fsync exceeds `election_timeout_ms`."""

import asyncio
import contextlib
import shutil

import psutil

from hearthline.replica import operations
from hearthline.store.witness.messages import Phase
from tests.support.expected_failures import expect_failure
from tests.support.journal import ReplicaGroup
from tests.support.waiting import wait_for_result

FSYNC_MS = 400


async def test_supervisor_that_starts_on_a_slow_disk_allows_time_for_a_vote(tmp_path):
    """It checks etcd's flag, because a candidate that lacks CPU time can win by chance."""
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        group.enable_fsync_delays()
        group.set_fsync_delay(FSYNC_MS / 1000, *group.names)
        group.start(*group.names)
        for name in group.names:
            await wait_for_result(lambda name=name: group.fetch_status(name))
        await operations.bootstrap_group(group.config)

        async def fetch_etcd_pid():
            status = await group.fetch_status("a")
            return status and status.etcd_pid

        arguments = psutil.Process(await wait_for_result(fetch_etcd_pid)).cmdline()
        flags = dict(each.split("=", 1) for each in arguments if "=" in each)
        assert int(flags["--election-timeout"]) > FSYNC_MS
        assert await group.wait_for_leader()


async def test_empty_replica_begins_to_rejoin_voters_with_slow_disks(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=3000)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        group.kill("c")
        shutil.rmtree(tmp_path / "c")
        await group.wait_for_leader()
        group.set_fsync_delay(1.1, "a", "b")
        group.start("c")

        async def has_joined():
            return (status := await group.fetch_status("c")) and not status.is_empty

        await wait_for_result(has_joined)


async def test_slow_disk_that_no_majority_needs_does_not_raise_the_timeout(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=500)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        group.set_fsync_delay(0.7, "c")
        await asyncio.sleep(3)  # Its last three writes are then slow.
        group.kill("a", "b")
        group.start("a", "b")
        status = await group.wait_for_phase("a", Phase.VOTER)
        assert "--election-timeout=500" in psutil.Process(status.etcd_pid).cmdline()


@expect_failure("K533: each check of a start is a series of commits", raises=TimeoutError)
async def test_replicas_on_slow_disks_serve_within_30_seconds_of_a_power_cut(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=3000)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        group.set_fsync_delay(0.7, *group.names)
        group.kill(*group.names)
        group.start(*group.names)
        await asyncio.wait_for(group.wait_for_phase("a", Phase.VOTER), 30)
