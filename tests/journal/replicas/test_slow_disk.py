"""`scripts/journal-benchmark slow-disk` measures the times."""

import asyncio
import contextlib
import operator
import os
import signal

from prometheus_client import CollectorRegistry

from hearthline.replica import operations
from hearthline.replica.etcd_process import compute_batch_limits
from hearthline.store.interface import ABSENT, PRESENT, StoreUnavailableError, Transaction
from hearthline.store.witness.metrics import WitnessCollector
from tests.support.expected_failures import expect_failure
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
    """K439."""
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=125)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        leader_name = await group.wait_for_leader()
        etcd_processes = {name: group.list_children(name)[0] for name in group.names}
        group.set_fsync_delay(0.3, *group.names)
        group.kill(leader_name)
        assert (successor_name := await group.wait_for_leader()) != leader_name
        assert etcd_processes[successor_name].is_running()


@expect_failure("K439: a leader resigns while it waits for its only follower's fsync")
async def test_replica_leads_a_lagging_one_with_a_slow_disk_without_a_restart(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=125)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        leader_name = await group.wait_for_leader()
        fast_name, slow_name = sorted(set(group.names) - {leader_name})
        etcd_process, store = group.list_children(fast_name)[0], await group.open_store()
        group.send_signal(slow_name, signal.SIGSTOP)
        for _ in range(32):  # More than the sockets can buffer.
            write = Transaction(puts=[(b"filler", os.urandom(1 << 19))])
            await wait_for_result(lambda write=write: store.transact(write))
        await store.close()
        group.kill(leader_name)
        group.set_fsync_delay(0.3, slow_name)
        group.send_signal(slow_name, signal.SIGCONT)

        async def has_ended():
            return not etcd_process.is_running() or await operations.find_leader(group.config)

        await wait_for_result(has_ended)
        assert etcd_process.is_running()


@expect_failure("K880: each commit waits for an fsync", raises=StoreUnavailableError)
async def test_commit_succeeds_while_other_work_stalls_the_disk(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 1)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback((store := await group.open_store()).close)
            group.set_fsync_delay(20, "a")
            await store.transact(Transaction(puts=[(b"key", b"")]))


async def test_overlapping_batches_keep_each_chain_and_the_fence_through_faults(tmp_path):
    """Each writer replaces its key by compare-and-swap, on condition of one session."""
    revisions = [[ABSENT] for _ in range(12)]

    async def write_until_fenced(index):
        key, chain = b"CHAIN/%d" % index, revisions[index]
        while True:
            await asyncio.sleep(0.02 * index)
            conditions, value = [(b"session", PRESENT), (key, chain[-1])], b"%d" % len(chain)
            write = Transaction(conditions, [(key, value)], conflict_reads=[key, b"session"])
            result = await wait_for_result(lambda write=write: store.transact(write))
            if result.is_applied:
                chain.append(result.revision)
            elif (entry := result.find_entry(key)).value == value:  # An earlier try committed.
                chain.append(entry.revision)
            else:
                assert entry.revision == chain[-1] and not result.find_entry(b"session")
                return

    async def wait_for_progress():
        counts = [len(chain) + 2 for chain in revisions]
        await wait_for_result(lambda: all(map(operator.ge, map(len, revisions), counts)))

    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3)))
        group.enable_fsync_delays()
        await group.bootstrap()
        store = await group.open_store(router_id="router")
        stack.push_async_callback(store.close)
        await wait_for_result(lambda: store.transact(Transaction(puts=[(b"session", b"")])))
        await wait_for_result(lambda: len(store.witness.statuses) == 3)
        async with asyncio.TaskGroup() as writers:
            for index in range(len(revisions)):
                writers.create_task(write_until_fenced(index))
            for names in ([await group.wait_for_leader()], group.names):
                group.set_fsync_delay(0.04, *group.names)
                await wait_for_progress()
                group.kill(*names)  # Their databases lack the last second of the log.
                group.set_fsync_delay(0, *group.names)
                group.start(*names)
                await group.wait_for_voters()
            group.set_fsync_delay(0.04, *group.names)
            await wait_for_progress()
            fence = Transaction([(b"fence", ABSENT)], [(b"fence", b"")], [b"session"])
            await wait_for_result(lambda: store.transact(fence))
        read = await wait_for_result(lambda: store.transact(Transaction(reads=[b"fence"])))
        assert all(chain == sorted(set(chain)) for chain in revisions)
        assert max(map(max, revisions)) <= read.get_revision(b"fence")
        expected = {b"CHAIN/%d" % i: b"%d" % (len(chain) - 1) for i, chain in enumerate(revisions)}
        for name in group.names:
            assert await group.read_replica(name, b"CHAIN/") == expected


async def test_etcd_starts_with_larger_batches_on_a_slow_disk(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 1)) as group:
        group.enable_fsync_delays()
        group.set_fsync_delay(0.06, "a")
        await group.bootstrap()
        environment = group.list_children("a")[0].environ()
    fast_limits = compute_batch_limits(0.001)
    assert fast_limits["ETCD_EXPERIMENTAL_COMPACTION_BATCH_LIMIT"] == "10000"
    assert all(int(environment[name]) == 5 * int(limit) for name, limit in fast_limits.items())
