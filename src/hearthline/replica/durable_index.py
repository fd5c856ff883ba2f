"""Derives a commit index that etcd's log holds on disk. No I/O.

etcd works in rounds. Each publishes a commit index, and appends it to a buffer for the log. A round
with new entries then writes the buffer to the file, and syncs it. So a commit index is on disk once
the file has changed after its publication, and a later round has begun.
"""


class DurableIndexTracker:
    """For one etcd process."""

    def __init__(self) -> None:
        self.durable_index = 0
        self.commit_index = 0
        self._log_version: object = None
        self._written_index = 0
        """In the file, but not known to be synced."""

    def add_sample(self, version_before: object, commit_index: int, version_after: object) -> None:
        """Pass values in the order of their reads. Each write changes the log file's version."""
        if commit_index > self.commit_index:
            self.durable_index = self._written_index
        if version_before != self._log_version:
            self._written_index = self.commit_index
        self.commit_index, self._log_version = max(self.commit_index, commit_index), version_after
