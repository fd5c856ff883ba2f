"""How a stopped replica starts while the group has no leader. `decisions` has the rules."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable

from hearthline.journal.supervisor import decisions
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.decisions import DiskReport
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.etcd_process import RESTART_FLAG
from hearthline.journal.supervisor.group import Group, Phase
from hearthline.journal.supervisor.log_copy import LogCopier
from hearthline.journal.supervisor.log_edits import skip_terms

_ELECTION_TIMEOUT_S = 3.0
"""After this long without a leader, a replica no longer relies on the others to elect one."""


class LeaderlessRecovery:
    def __init__(
        self,
        config: SupervisorConfig,
        disk: ReplicaDisk,
        group: Group,
        report_disk: Callable[[bytes], Awaitable[DiskReport]],
        set_phase: Callable[[Phase, str], None],
    ) -> None:
        self._config = config
        self._replica_count = len(config.replicas)
        self._disk = disk
        self._group = group
        self._copier = LogCopier(config, disk, group)
        self._report_disk = report_disk
        self._set_phase = set_phase
        self._election_deadline: float | None = None
        self._has_start_failed = False
        self._copy_counts: Counter[str] = Counter()
        """By source. After a copy that did not start, another source comes first."""

    def reset(self) -> None:
        """Call this when the group has had a leader."""
        self._election_deadline, self._has_start_failed = None, False
        self._copy_counts.clear()

    def record_failed_start(self) -> None:
        """Prefer a copy next time: the log may be a removed member's, or damaged."""
        self._has_start_failed = True

    async def plan_start(self) -> list[str] | None:
        """Return etcd's extra flags if it may start now. Otherwise record the reason."""
        now = asyncio.get_running_loop().time()
        self._election_deadline = self._election_deadline or now + _ELECTION_TIMEOUT_S
        watermark = await self._group.fetch_watermark()
        marker = watermark.marker if watermark else b""
        conditions = self._replica_count, bool(marker), now > self._election_deadline
        own, others = await self._fetch_reports(marker)
        blocker = decisions.find_start_blocker(own, others, *conditions)
        evidence = "the routers' watermark" if watermark else "the ranking of the logs"
        if blocker or self._has_start_failed:
            sources = decisions.list_copy_sources(own, others, *conditions)
            for source in sorted(sources, key=lambda item: self._copy_counts[item.name]):
                try:
                    voter_id = await self._copier.fetch_voter_id(source.name)
                    if decisions.should_replace_log(own, source, voter_id):
                        self._set_phase(Phase.WAITING, f"no leader: copying from {source.name}")
                        await self._copier.copy_log(own, source, marker)
                        self._copy_counts[source.name] += 1
                        self._set_phase(
                            Phase.STARTING, f"starting from a copy, based on {evidence}"
                        )
                        return [RESTART_FLAG]
                except OSError as error:
                    blocker = blocker and f"cannot copy the log of {source.name}: {error}"
        if not blocker:
            self._set_phase(Phase.STARTING, f"starting from disk, based on {evidence}")
            if not own.has_marker:
                # Of two replicas that decide at once, at least one sees the other as started.
                own, others = await self._fetch_reports(marker)
                blocker = decisions.find_start_blocker(own, others, *conditions)
        if not (blocker or self._has_start_failed):  # A failed start has already skipped terms.
            try:
                await asyncio.to_thread(self._skip_terms, marker)
            except OSError as error:
                blocker = f"cannot write the log: {error}"
        if blocker:
            self._set_phase(Phase.WAITING, f"no leader: {blocker}")
            return None
        return [RESTART_FLAG]

    def _skip_terms(self, marker: bytes) -> None:
        if not (tail := self._disk.read_voter_log(marker)):
            raise FileNotFoundError(f"{self._disk.etcd_directory} has no voter's log")
        skip_terms(tail)

    async def _fetch_reports(self, marker: bytes) -> tuple[DiskReport, list[DiskReport]]:
        other_reports = asyncio.gather(
            *(
                self._group.fetch_disk_report(replica, marker)
                for replica in self._config.replicas
                if replica.name != self._config.name
            )
        )
        own, responses = await asyncio.gather(self._report_disk(marker), other_reports)
        return own, list(filter(None, responses))
