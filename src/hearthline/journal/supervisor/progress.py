"""Detects an etcd process that runs without progress, so that its start is decided again."""

import asyncio

from hearthline.journal.etcd.maintenance import fetch_status
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.group import Group

STALL_TIMEOUT_S = 20
_CHECK_INTERVAL_S = 1


class ProgressMonitor:
    """Progress is a write to etcd's files.

    Checks are counted instead of seconds, so that a pause of the supervisor is no stall. The
    timeout doubles with each stall until the replica votes, because etcd writes nothing while it
    loads a database, however large.
    """

    def __init__(self, name: str, disk: ReplicaDisk, group: Group) -> None:
        self._name = name
        self._disk = disk
        self._group = group
        self._timeout_s = STALL_TIMEOUT_S
        self._stalled_s = 0
        self._next_check_at = 0.0
        self._last_write: tuple[int, int] | None = None

    async def detect_stall(self, now: float, etcd_pid: int, is_voter: bool) -> bool:
        if now < self._next_check_at:
            return False
        self._next_check_at = now + _CHECK_INTERVAL_S
        if is_voter:
            self._timeout_s = STALL_TIMEOUT_S
        last_write = etcd_pid, await asyncio.to_thread(self._disk.read_modification_time_ns)
        if last_write != self._last_write or (is_voter and not await self._is_behind_own_leader()):
            self._last_write, self._stalled_s = last_write, 0
            return False
        self._stalled_s += _CHECK_INTERVAL_S
        if self._stalled_s < self._timeout_s:
            return False
        self._timeout_s *= 2
        return True

    async def _is_behind_own_leader(self) -> bool:
        """A voter that is idle, paused or cut off from its leader gains nothing from a restart."""
        own = await fetch_status(self._group.get_endpoint(self._name))
        if not (own and own.leader) or not (leader := await self._group.find_leader()):
            return False
        _, status = leader
        return own.leader == status.leader and own.raft_applied_index < status.raft_index
