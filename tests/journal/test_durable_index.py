import asyncio
import itertools
from unittest.mock import AsyncMock, Mock

from hearthline.replica.log_progress import DurableIndexTracker, LogProgress
from hearthline.replica.state import ReplicaState
from tests.support.waiting import wait_for_result


def list_durable_indexes(*samples):
    """Each sample is the log file's version, the commit index, and the version again."""
    tracker, indexes = DurableIndexTracker(), []
    for sample in samples:
        tracker.add_sample(*sample)
        indexes.append(tracker.durable_index)
    return indexes


def test_index_advances_with_the_writes_of_the_log():
    assert list_durable_indexes((1, 10, 1), (2, 20, 2), (3, 30, 3), (4, 40, 4)) == [0, 0, 10, 20]


def test_write_that_may_precede_a_commit_index_does_not_count():
    assert list_durable_indexes((1, 10, 2), (2, 11, 2), (2, 12, 2), (2, 13, 2)) == [0, 0, 0, 0]


def test_write_counts_only_once_a_later_round_has_begun():
    samples = (1, 10, 1), (1, 10, 2), (2, 11, 2), (3, 12, 3), (4, 12, 4), (4, 13, 4)
    assert list_durable_indexes(*samples) == [0, 0, 0, 0, 0, 12]


async def test_member_records_the_index_although_it_answers_no_status():
    replica = Mock()
    samples = (f"etcd_server_proposals_committed_total {n}\n" for n in itertools.count(100))
    replica.exchange.state = ReplicaState("a")
    replica.group.fetch_metrics = AsyncMock(side_effect=samples)
    replica.disk.read_log_version = Mock(side_effect=itertools.count())
    task = asyncio.create_task(LogProgress(replica).follow_metrics())
    try:
        await wait_for_result(lambda: replica.exchange.state.durable_index >= 100)
    finally:
        task.cancel()
