"""Lengthens etcd's election timeout for one election, without a restart.

etcd counts that timeout in ticks, and drops those that it misses. So an etcd that is suspended for
most of the time waits long enough for a vote that takes a slow fsync. See journal/bugs/K439.md.
"""

import asyncio
import contextlib
import math
import os
import signal
from collections.abc import Callable

from hearthline.replica.group import REQUEST_TIMEOUT_S
from hearthline.replica.replica import Replica
from hearthline.replica.rules import count_majority
from hearthline.store.etcd.maintenance import fetch_status

_POLL_INTERVAL_S = 0.1
_TIMEOUT_FSYNC_COUNT = 3
"""The lengthened timeout. A vote takes one fsync, and each message can wait for a suspension."""
_MAX_FSYNC_COUNT = 16
"""The time for about three elections."""
_SILENT_FSYNC_COUNT = 2
"""A follower of a live leader has none for up to about one fsync."""
_RUN_S = 0.005


class ElectionClock:
    def __init__(
        self, replica: Replica, etcd_pid: int, timeout_ms: int, may_resume: Callable[[], bool]
    ) -> None:
        """`may_resume` is False while another part of the supervisor may have suspended etcd."""
        self._replica = replica
        self._etcd_pid = etcd_pid
        self._timeout_s = timeout_ms / 1000
        self._tick_count = timeout_ms / replica.config.heartbeat_interval_ms
        self._may_resume = may_resume
        self._get_time = asyncio.get_running_loop().time
        self._leaderless_since = math.inf

    @property
    def is_trying(self) -> bool:
        """Whether the current election can still succeed in this way.

        At first a lost leader's report is still current, and the others' may lack a slow write.
        """
        elapsed_s = self._get_time() - self._leaderless_since
        min_duration_s = REQUEST_TIMEOUT_S + self._list_fsync_times_s()[-1]
        return 0 <= elapsed_s < max(min_duration_s, _MAX_FSYNC_COUNT * self._get_slow_fsync_s())

    async def run(self) -> None:
        """Follow one etcd process until cancelled."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if not (status := self._replica.etcd_status) or status.leader:
                self._leaderless_since = math.inf
                continue
            self._leaderless_since = min(self._leaderless_since, self._get_time())
            fsync_s = self._get_slow_fsync_s()
            # A leader sends no heartbeat during its own fsyncs, and needs answers just after them.
            delay_s = _SILENT_FSYNC_COUNT * fsync_s + self._timeout_s
            if fsync_s and self._get_time() - self._leaderless_since > delay_s:
                while self.is_trying and await self._is_electing(status.raft_index):
                    await asyncio.sleep(_RUN_S)
                    await self._suspend_etcd(_TIMEOUT_FSYNC_COUNT * fsync_s / self._tick_count)

    def _list_fsync_times_s(self) -> list[float]:
        exchange = self._replica.exchange
        reports = (each for each in exchange.get_reports().values() if not each.is_stale)
        own_time_s = exchange.get_last_write_duration_s()
        return sorted([own_time_s, *(each.last_write_duration_s for each in reports)])

    def _get_slow_fsync_s(self) -> float:
        """Return the fsync time of the fastest majority if no candidate can win in time, or 0.

        A majority's only slow replica can win as it is. Another winner would resign at once.
        """
        times_s = self._list_fsync_times_s()
        majority = count_majority(len(self._replica.config.replicas))
        is_too_slow = 2 <= majority <= len(times_s) and times_s[majority - 2] > self._timeout_s
        return times_s[majority - 1] if is_too_slow else 0.0

    async def _is_electing(self, commit_index: int) -> bool:
        """An election ends with a commit: its winner would resign beside a suspended follower."""
        status = await fetch_status(self._replica.group.get_endpoint(self._replica.config.name))
        return bool(status and not (status.leader and status.raft_index > commit_index))

    async def _suspend_etcd(self, duration_s: float) -> None:
        if not self._may_resume():
            return
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._etcd_pid, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            while not self._may_resume():
                await asyncio.sleep(_POLL_INTERVAL_S)
            os.kill(self._etcd_pid, signal.SIGCONT)
