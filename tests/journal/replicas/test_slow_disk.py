"""`scripts/journal-benchmark slow-disk` measures the times."""

import asyncio
import contextlib
import functools
import re

from prometheus_client import CollectorRegistry

from hearthline.replica.group import Group
from hearthline.store.witness.metrics import WitnessCollector
from tests.support.journal import ReplicaGroup, assert_recovered, start_router_load
from tests.support.waiting import wait_for_result


async def test_leader_with_a_slow_disk_hands_over_unless_every_disk_is_slow(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3)))
        group.enable_fsync_delays()
        await group.bootstrap()
        load = await start_router_load(group)
        stack.push_async_callback(load.close)
        (registry := CollectorRegistry()).register(WitnessCollector(load.store.witness))

        def count_transfers():
            return sum(
                p.read_text().count("transferred leadership") for p in tmp_path.glob("*.log")
            )

        def count_slow_disks():
            return registry.get_sample_value("hearthline_journal_slow_disks")

        # One router's requests reach every member within a few seconds.
        async with Group(group.config) as client:

            async def has_served_load(name):
                pattern = r'grpc_server_started_total\{grpc_method="Txn".*\} (\d+)'
                return int(re.search(pattern, await client.fetch_metrics(name))[1]) > 10

            for name in group.names:
                await wait_for_result(functools.partial(has_served_load, name))

        slow_name = await group.wait_for_leader()
        group.set_fsync_delay(0.06, slow_name)
        await wait_for_result(lambda: count_transfers() and count_slow_disks())
        assert await group.wait_for_leader() != slow_name
        group.set_fsync_delay(0.06, *group.names)
        await wait_for_result(lambda: count_slow_disks() == 3)
        transfer_count = count_transfers()
        await asyncio.sleep(2)
        assert count_transfers() == transfer_count
        group.set_fsync_delay(0, *group.names)
        await assert_recovered(group, load)


async def test_leader_is_elected_although_each_fsync_exceeds_the_election_timeout(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=125)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        leader_name = await group.wait_for_leader()
        group.set_fsync_delay(0.3, *group.names)
        group.kill(leader_name)
        assert await group.wait_for_leader() != leader_name
