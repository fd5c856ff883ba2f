import asyncio
import itertools
from unittest.mock import AsyncMock, Mock

from hearthline.replica.durable_index import DurableIndexTracker
from hearthline.replica.member import MemberRunner
from hearthline.replica.state import ReplicaState
from tests.support.waiting import wait_for_result


def format_metrics(commit_index, fsync_count):
    return (
        f"etcd_disk_wal_fsync_duration_seconds_count {fsync_count}\n"
        f"etcd_server_proposals_committed_total {commit_index}\n"
    )


def list_durable_indexes(*samples):
    tracker, indexes = DurableIndexTracker(), []
    for commit_index, fsync_count in samples:
        tracker.add_metrics(format_metrics(commit_index, fsync_count))
        tracker.add_metrics("")
        indexes.append(tracker.durable_index)
    return indexes


def test_index_advances_with_fsyncs_although_no_entry_is_applied():
    assert list_durable_indexes((10, 1), (20, 2), (30, 3), (40, 4)) == [0, 0, 10, 20]


def test_fsync_that_may_precede_a_commit_index_does_not_count():
    assert list_durable_indexes((10, 1), (10, 2), (10, 2), (10, 2), (10, 3)) == [0, 0, 0, 0, 10]


async def test_member_records_the_index_although_none_of_its_barriers_commits():
    replica, samples = Mock(), (format_metrics(100 + count, count) for count in itertools.count())
    replica.exchange.state = ReplicaState("a")
    replica.group.fetch_metrics = AsyncMock(side_effect=samples)
    task = asyncio.create_task(MemberRunner(replica, lambda: False)._follow_metrics())
    try:
        await wait_for_result(lambda: replica.exchange.state.durable_index >= 100)
    finally:
        task.cancel()
