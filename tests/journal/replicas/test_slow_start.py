"""Replicas elect their first leader although each fsync exceeds `election_timeout_ms`."""

import contextlib

import psutil

from hearthline.journal.supervisor import operations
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
