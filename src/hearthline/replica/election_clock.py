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

from hearthline.replica.replica import Replica
from hearthline.replica.rules import count_majority
from hearthline.store.etcd.maintenance import fetch_status

_POLL_INTERVAL_S = 0.1
_TIMEOUT_FSYNC_COUNT = 3
"""The lengthened timeout. A vote takes one fsync, and each message can wait for a suspension."""
_MAX_FSYNC_COUNT = 16
"""The time for about three elections."""
_RUN_S = 0.005


class ElectionClock:
    def __init__(
        self, replica: Replica, etcd_pid: int, timeout_ms: int, may_resume: Callable[[], bool]
    ) -> None:
        """`may_resume` is False while another part of the supervisor may have suspended etcd."""
        self._replica = replica
        self._etcd_pid = etcd_pid
        self._timeout_s = timeout_ms / 1000
        self._may_resume = may_resume
        self._get_time = asyncio.get_running_loop().time
        self._leaderless_since = math.inf
        self._led_at = -math.inf

    @property
    def is_trying(self) -> bool:
        """Whether the current election still has time to succeed in this way."""
        elapsed_s = self._get_time() - self._leaderless_since
        return 0 <= elapsed_s < _MAX_FSYNC_COUNT * self._list_fsync_times_s()[-1]

    async def run(self) -> None:
        """Follow one etcd process until cancelled."""
        replica = self._replica
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if not replica.etcd_status or replica.etcd_status.leader:
                self._leaderless_since = math.inf
                continue
            self._leaderless_since = min(self._leaderless_since, self._get_time())
            # A leader sends no heartbeat during its own fsync, and needs answers just after it.
            delay_s = self._list_fsync_times_s()[-1] + self._timeout_s
            if self._get_time() - self._leaderless_since > delay_s:
                while (pause_s := self._choose_pause_s()) and await self._has_no_leader():
                    await asyncio.sleep(_RUN_S)
                    await self._suspend_etcd(pause_s)

    def _list_fsync_times_s(self) -> list[float]:
        exchange = self._replica.exchange
        reports = (each for each in exchange.get_reports().values() if not each.is_stale)
        own_time_s = exchange.get_last_write_duration_s()
        return sorted([own_time_s, *(each.last_write_duration_s for each in reports)])

    def _choose_pause_s(self) -> float:
        """Return how long etcd is suspended for each of its ticks, or 0."""
        config = self._replica.config
        majority, times_s = count_majority(len(config.replicas)), self._list_fsync_times_s()
        if not (self.is_trying and 2 <= majority <= len(times_s)):
            return 0.0
        *_, voter_time_s, slowest_time_s = times_s[:majority]
        if voter_time_s <= self._timeout_s:
            # The only slow replica of this majority must lead: a leader that waits for it resigns.
            if (
                not self._replica.exchange.get_last_write_duration_s()
                <= self._timeout_s
                < slowest_time_s
            ):
                return 0.0
            # It can win once it has this replica's entries, and gets answers within its timeout.
            if self._get_time() - self._led_at < _MAX_FSYNC_COUNT * slowest_time_s:
                return self._timeout_s / 2
        tick_count = 1000 * self._timeout_s / config.heartbeat_interval_ms
        return _TIMEOUT_FSYNC_COUNT * slowest_time_s / tick_count

    async def _has_no_leader(self) -> bool:
        status = await fetch_status(self._replica.group.get_endpoint(self._replica.config.name))
        if status and status.is_leader:
            self._led_at = self._get_time()
        return bool(status and not status.leader)

    async def _suspend_etcd(self, duration_s: float) -> None:
        if not self._may_resume():
            return
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._etcd_pid, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            while not self._may_resume():
                await asyncio.sleep(_POLL_INTERVAL_S)
            os.kill(self._etcd_pid, signal.SIGCONT)
