"""When etcd needs another election timeout, which it reads only at its start. No I/O.

A voter syncs its vote before it responds. If that takes longer than the candidate's timeout, no
election ever succeeds, although a leader could commit on the same disks.
"""

import math
from typing import NamedTuple

METRIC_NAMES = (
    "etcd_server_has_leader",
    "etcd_server_proposals_committed_total",
    "etcd_disk_wal_fsync_duration_seconds_count",
)
MAX_FAILED_ELECTIONS = 10
ELECTION_WAIT_S = 2.0
"""Replaces `MAX_FAILED_ELECTIONS` on disks that are too slow for nearly every election."""
MAX_TIMEOUT_MS = 10_000
FAST_DISK_PERIOD_S = 15.0
"""The nth replica lowers its timeout after n such periods, so that they restart in turn."""

_FSYNC_MARGIN = 4
_MAX_ELECTABLE_FSYNC_FACTOR = 1.6
"""In timeouts. A candidate waits for between one and two."""


class Sample(NamedTuple):
    slowest_fsync_s: float
    """The slowest fsync of all replicas. The other fields are the values of `METRIC_NAMES`."""
    has_leader: float
    commit_index: float
    fsync_count: float


def compute_timeout_ms(configured_ms: int, fsync_ms: float) -> int:
    """Return a timeout with which an election succeeds if a vote takes `fsync_ms`."""
    if fsync_ms < configured_ms:
        return configured_ms
    return max(configured_ms, min(round(_FSYNC_MARGIN * fsync_ms), MAX_TIMEOUT_MS))


class ElectionMonitor:
    """Follows one run of etcd, whose election timeout is `current_ms`."""

    def __init__(self, configured_ms: int, current_ms: int, replica_index: int) -> None:
        self._configured_ms, self._current_ms = configured_ms, current_ms
        self._fast_period_s = FAST_DISK_PERIOD_S * (1 + replica_index)
        self._fast_since = self._baseline_at = math.inf
        self._baseline: Sample | None = None
        """The latest sample with a leader or a commit. Each later fsync stores a term or a vote."""
        self._fsync_ms = 0.0
        """The slowest since `_baseline`, because a replica that restarts etcd reports none."""

    def choose_timeout_ms(self, sample: Sample, now: float, is_redundant: bool) -> int:
        """Return the election timeout that etcd needs.

        `is_redundant` is whether a majority votes without this replica.
        """
        baseline = self._baseline
        if not baseline or sample.has_leader or sample.commit_index != baseline.commit_index:
            baseline = self._baseline = sample
            self._fsync_ms, self._baseline_at = 0.0, now
        self._fsync_ms = max(self._fsync_ms, 1000 * sample.slowest_fsync_s)
        is_slow = self._fsync_ms >= self._configured_ms
        is_fast = sample.has_leader and not is_slow
        self._fast_since = min(self._fast_since, now) if is_fast else math.inf
        # Elections cease once another replica restarts, so their count may never reach the limit.
        failed_count = sample.fsync_count - baseline.fsync_count
        has_waited = failed_count and now - self._baseline_at > ELECTION_WAIT_S
        is_too_slow = self._fsync_ms >= _MAX_ELECTABLE_FSYNC_FACTOR * self._current_ms
        if (is_slow and failed_count >= MAX_FAILED_ELECTIONS) or (is_too_slow and has_waited):
            return max(self._current_ms, compute_timeout_ms(self._configured_ms, self._fsync_ms))
        if is_redundant and now - self._fast_since >= self._fast_period_s:
            return self._configured_ms
        return self._current_ms
