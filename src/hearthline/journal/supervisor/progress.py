"""Detects an etcd process that runs without progress, so that its start is decided again."""

import asyncio

from hearthline.journal.etcd.maintenance import fetch_status
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.group import Group
from hearthline.journal.supervisor.membership import map_voter_ids

STALL_TIMEOUT_S = 20
_CHECK_INTERVAL_S = 1


class ProgressMonitor:
    """Progress is a write to etcd's files.

    Checks are counted instead of seconds, so that a pause of the supervisor is no stall. The
    timeout doubles with each stall until the replica votes, because etcd writes nothing while it
    loads a database, however large.
    """

    def __init__(self, config: SupervisorConfig, disk: ReplicaDisk, group: Group) -> None:
        self._config = config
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
        if last_write != self._last_write or not await self._may_need_restart(is_voter):
            self._last_write, self._stalled_s = last_write, 0
            return False
        self._stalled_s += _CHECK_INTERVAL_S
        if self._stalled_s < self._timeout_s:
            return False
        self._timeout_s *= 2
        return True

    async def _may_need_restart(self, is_voter: bool) -> bool:
        """A voter that is idle, paused or cut off from its leader gains nothing from a restart."""
        if not (leader := await self._group.find_leader()):
            return not is_voter and not await self._is_ready_for_election()
        if not is_voter:
            return True
        own, (_, status) = await fetch_status(self._group.get_endpoint(self._config.name)), leader
        return bool(
            own and own.leader == status.leader and own.raft_applied_index < status.raft_index
        )

    async def _is_ready_for_election(self) -> bool:
        """Return whether etcd responds, and every running member agrees on this replica's ID.

        It then only waits for others, which may be copying its files.
        """
        names = [replica.name for replica in self._config.replicas]
        memberships = await asyncio.gather(*map(self._group.fetch_members, names))
        voter_ids = {
            map_voter_ids(members, self._config).get(self._config.name)
            for members in filter(None, memberships)
        }
        return bool(memberships[names.index(self._config.name)]) and len(voter_ids) == 1
