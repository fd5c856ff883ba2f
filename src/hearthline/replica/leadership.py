"""When a leader with a slow disk hands over its role. No I/O.

Every commit waits for the leader's fsync, but only for the faster half of the followers'.
"""

from collections.abc import Iterable, Mapping, Sequence

SAMPLE_INTERVAL_S = 0.5
IDLE_SAMPLE_INTERVAL_S = 4.0
"""The interval while nothing suggests a slow disk.

A sample reads all of etcd's metrics, which takes 8 ms.
"""
SAMPLE_COUNT = 3
SLOW_FSYNC_S = 0.03
MIN_SPEEDUP = 3
"""If every disk is slow, a transfer only adds an election."""
MIN_TRANSFER_INTERVAL_S = 10.0


def is_disk_slow(samples_s: Sequence[float]) -> bool:
    """Return whether every mean fsync time in `samples_s` is slow. One stall is not enough."""
    return len(samples_s) >= SAMPLE_COUNT and min(samples_s) >= SLOW_FSYNC_S


def needs_samples(samples_s: Sequence[float], latest_durations_s: Iterable[float]) -> bool:
    """Return whether samples are missing, or suggest a slow disk.

    `latest_durations_s` are of any replica's last fsync, by etcd or by its supervisor.
    """
    durations_s = (*samples_s, *latest_durations_s)
    return len(samples_s) < SAMPLE_COUNT or max(durations_s) >= SLOW_FSYNC_S


def choose_successor(
    leader_samples_s: Sequence[float],
    voter_samples_s: Mapping[str, Sequence[float]],
    min_fast_count: int = 1,
) -> str | None:
    """Return the name of the voter that should lead instead, if `min_fast_count` are faster."""
    if not is_disk_slow(leader_samples_s):
        return None
    candidates = [
        (max(samples_s), name)
        for name, samples_s in voter_samples_s.items()
        if len(samples_s) >= SAMPLE_COUNT and MIN_SPEEDUP * max(samples_s) <= min(leader_samples_s)
    ]
    return min(candidates)[1] if len(candidates) >= min_fast_count else None
