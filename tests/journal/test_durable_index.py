from hearthline.journal.supervisor.durable_index import DurableIndexTracker


def list_durable_indexes(*samples):
    tracker, indexes = DurableIndexTracker(), []
    for commit_index, fsync_count in samples:
        tracker.add_metrics(
            f"etcd_disk_wal_fsync_duration_seconds_count {fsync_count}\n"
            f"etcd_server_proposals_committed_total {commit_index}\n"
        )
        tracker.add_metrics("")
        indexes.append(tracker.durable_index)
    return indexes


def test_index_advances_with_fsyncs_although_no_entry_is_applied():
    assert list_durable_indexes((10, 1), (20, 2), (30, 3), (40, 4)) == [0, 0, 10, 20]


def test_fsync_that_may_precede_a_commit_index_does_not_count():
    assert list_durable_indexes((10, 1), (10, 2), (10, 2), (10, 2), (10, 3)) == [0, 0, 0, 0, 10]
