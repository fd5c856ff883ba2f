"""When a stopped replica may vote again. No I/O.

A disk that was rolled back looks valid to its own replica, so a replica normally rejoins as a new
learner. Only a group without a leader starts replicas from their disks, under one invariant:

    The started voters that lack an acknowledged write never form a majority.

Raft then elects a replica that has every such write. An acknowledged write is in a majority of
the logs, so a majority can lack it only if it includes a bad disk. To keep that true while
members are replaced, the voters never number fewer than the replicas less one.

A replica that must not or cannot start from its disk copies a complete log: `list_copy_sources`.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec


class LogPosition(NamedTuple):
    """The last entry of a Raft log. The order is that of Raft's elections."""

    term: int
    entry_index: int


EMPTY_LOG = LogPosition(0, 0)
"""The position of a replica that is being bootstrapped, until etcd writes its first entry."""


class DiskReport(msgspec.Struct, frozen=True):
    name: str
    position: LogPosition | None
    """None for an empty disk, and for a learner, whose acknowledgements never counted."""
    has_marker: bool = False
    """Whether the log contains the marker of the routers' watermark."""
    is_started: bool = False
    """Whether etcd runs, or is about to."""
    is_serving: bool = False
    """Whether etcd responds, as a voter."""
    member_id: int = 0
    """The member that wrote the log. Every rejoin takes a new ID."""
    can_send_copy: bool = True
    """Only sent. Without it, a supervisor of release 0.5 starts a stale log instead of copying."""


class Member(msgspec.Struct, frozen=True):
    """An entry of etcd's membership."""

    member_id: int = msgspec.field(name="ID")
    peer_urls: Sequence[str] = msgspec.field(name="peerURLs")
    name: str = ""
    """Empty until the member has started."""
    is_learner: bool = msgspec.field(name="isLearner", default=False)


def count_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


def find_start_blocker(
    own: DiskReport,
    others: Sequence[DiskReport],
    replica_count: int,
    has_watermark: bool,
    is_election_overdue: bool = False,
) -> str | None:
    """Return why `own` must not start from its disk, or None if it may.

    `others` are the reports of the supervisors that responded. `has_watermark` means that every
    router reported its watermark. `is_election_overdue` ends a wait that only saves work.
    """
    blocker = _find_recovery_blocker([own, *others], replica_count, has_watermark)
    if own.position is None:
        reason = "this replica has no voter's log, so it needs a copy (or a first bootstrap)"
        return f"{reason}; {blocker}" if blocker else reason
    serving_count = sum(other.is_serving for other in others)
    if serving_count >= count_majority(replica_count) and not is_election_overdue:
        return "a majority of the replicas is running and should elect a leader"
    if blocker:
        return blocker
    if not has_watermark:
        return _check_ranking(own, own.position, others)
    if own.has_marker:
        return None
    return "this replica lacks the last committed write, so it needs a copy of a complete log"


def list_copy_sources(
    own: DiskReport,
    others: Sequence[DiskReport],
    replica_count: int,
    has_watermark: bool,
    is_election_overdue: bool,
) -> list[DiskReport]:
    """Return the replicas whose log has every acknowledged write and may be copied, best first.

    Until the election is overdue, `own` copies only the best log, and only if it is needed.
    """
    if _find_recovery_blocker([own, *others], replica_count, has_watermark):
        return []
    majority = count_majority(replica_count)
    if has_watermark:
        sources = [other for other in others if other.has_marker]
    else:
        # Fewer logs than a majority can all be old, and then no comparison would show it.
        positions = [report.position for report in (own, *others) if report.position]
        if len(positions) < majority:
            return []
        sources = [other for other in others if other.position == max(positions)]
    sources.sort(key=lambda source: source.position or EMPTY_LOG, reverse=True)
    if is_election_overdue:
        return sources
    if sum(other.is_started or other.has_marker for other in others) >= majority:
        return []
    return [source for source in sources if source.position == sources[0].position]


def should_replace_log(own: DiskReport, source: DiskReport, voter_id: int) -> bool:
    """Return whether `own` takes a copy from `source`, whose membership lists it as `voter_id`.

    A voter's complete log is never shortened, because its last entries may be committed.
    """
    is_ahead = own.has_marker and (own.position or EMPTY_LOG) > (source.position or EMPTY_LOG)
    return not (is_ahead and own.member_id == voter_id)


def _find_recovery_blocker(
    reports: Sequence[DiskReport], replica_count: int, has_watermark: bool
) -> str | None:
    """Return why `reports` do not prove that one of them has every acknowledged write."""
    majority = count_majority(replica_count)
    if not has_watermark:
        required_count = min(replica_count, replica_count - majority + 2)
        if len(reports) >= required_count:
            return None
        return (
            f"{len(reports)} of {replica_count} replicas are reachable; recovery needs "
            f"{required_count}, or a majority and the commit watermark of every router"
        )
    logs = [report for report in reports if report.position]
    if len(logs) < majority and len(reports) < replica_count:
        return f"{len(logs)} replicas with a log are reachable, and a majority is {majority}"
    if not any(report.has_marker for report in logs):
        return "no reachable replica has the last write that the routers saw commit"
    return None


def _check_ranking(
    own: DiskReport, position: LogPosition, others: Sequence[DiskReport]
) -> str | None:
    """Apply the rule without a watermark, which assumes at most one bad disk."""
    is_most_advanced = all(not other.position or other.position <= position for other in others)
    # If this log lacks a write, so does a lower one, and that replica stays out of the election.
    # Names break ties, or several equal logs would all stay out.
    is_lower_excluded = any(
        not other.position
        or ((other.position, other.name) < (position, own.name) and not other.is_started)
        for other in others
    )
    if is_most_advanced or is_lower_excluded:
        return None
    return "this replica is the least advanced of the stopped ones, and will rejoin as a learner"


def find_rejoin_blocker(
    own: Member | None, members: Sequence[Member], replica_count: int
) -> str | None:
    """Return why a stopped replica, whose entry is `own`, must not become a learner yet."""
    voter_count = sum(not member.is_learner for member in members)
    if own and not own.is_learner and voter_count < replica_count:
        return (
            f"the group has {voter_count} of {replica_count} voters: another replica rejoins first"
        )
    for member in members:
        if member.is_learner and member != own:
            return f"the learner at {member.peer_urls[0]} must be promoted first"
    return None
