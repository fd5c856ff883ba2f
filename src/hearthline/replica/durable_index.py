"""Derives from etcd's metrics a commit index that its log holds on disk. No I/O.

etcd writes a commit index to its log, then publishes it, and syncs it only with a later entry.
Metrics are served also while a member applies no entry, as during a hash.
"""

from hearthline.replica.disk_monitor import parse_metrics

_METRIC_NAMES = (
    "etcd_server_proposals_committed_total",
    "etcd_disk_wal_fsync_duration_seconds_count",
)


class DurableIndexTracker:
    """For one etcd process."""

    def __init__(self) -> None:
        self.durable_index = 0
        self._commit_index = 0
        self._fsync_count = 0
        self._written_index = 0
        """Published before `_fsync_count` was read. One scrape reads its values in any order."""

    def add_metrics(self, text: str) -> None:
        if values := parse_metrics(text, *_METRIC_NAMES):
            commit_index, fsync_count = map(int, values)
            if fsync_count > self._fsync_count:
                self.durable_index = self._written_index
            self._written_index = self._commit_index
            self._commit_index, self._fsync_count = commit_index, fsync_count
