"""The control loop of one replica: observe the group, decide, run etcd until it exits.

The loop keeps no state across a crash except what `ReplicaDisk` holds, and every step may be
repeated. It never restarts a running voter, except on an operator's command.
"""

import asyncio
import contextlib
import logging
import signal

from hearthline.journal.etcd.endpoint import Endpoint
from hearthline.journal.etcd.maintenance import MemberStatus, fetch_status
from hearthline.journal.store import StoreUnavailableError
from hearthline.journal.supervisor import membership
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.decisions import (
    EMPTY_LOG,
    DiskReport,
    discount_removed_member,
    find_start_blocker,
    should_start_empty,
)
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.etcd_process import format_membership_flags, run_etcd
from hearthline.journal.supervisor.group import Group, Phase, SupervisorStatus
from hearthline.journal.supervisor.raft_log import commit_whole_log
from hearthline.runtime import Runtime

_logger = logging.getLogger(__name__)
_RETRY_INTERVAL_S = 0.2
_POLL_INTERVAL_S = 0.05
_RESTART_BACKOFF_S = 1.0
_LEARNER_TIMEOUT_S = 3.0
"""A learner stops after this long without a leader. A voter that starts empty could otherwise take
the membership from it, as of some point in its replay, and etcd would refuse to start."""
_STOP_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT)


class CommandRefusedError(Exception):
    """An operator's command does not apply in the replica's state."""


class Supervisor:
    def __init__(self, config: SupervisorConfig, disk: ReplicaDisk, group: Group) -> None:
        self._config = config
        self._disk = disk
        self._group = group
        self._runtime = Runtime()
        self._phase = Phase.WAITING
        self._reason = "the supervisor has just started"
        self._etcd_pid: int | None = None
        self._bootstrap_token: str | None = None
        self._is_recovery_forced = False

    async def run(self) -> None:
        """Supervise etcd, and return if a signal from elsewhere ends it."""
        while True:
            if (flags := await self._plan_start()) is None:
                await self._sleep(_RETRY_INTERVAL_S)
                continue
            exit_code = await self._run_member(flags)
            if exit_code is None:
                self._set_phase(Phase.WAITING, "stopped etcd, because there is no leader")
                continue
            if -exit_code in _STOP_SIGNALS:
                return
            self._set_phase(Phase.WAITING, f"etcd exited with code {exit_code}")
            await self._sleep(_RESTART_BACKOFF_S)

    def get_status(self) -> SupervisorStatus:
        return SupervisorStatus(
            self._config.name, self._phase, self._reason, self._etcd_pid, self._disk.is_empty()
        )

    async def report_disk(self, marker: bytes) -> DiskReport:
        tail = await asyncio.to_thread(self._disk.read_voter_log, marker)
        status = await self._fetch_own_status() if self._phase is Phase.VOTER else None
        position = tail.position if tail else None
        return DiskReport(
            self._config.name,
            position or (EMPTY_LOG if self._phase is Phase.STARTING else None),
            has_marker=bool(tail and tail.has_marker),
            is_started=self._phase is not Phase.WAITING,
            is_serving=bool(status),
            member_id=tail.member_id if tail else 0,
        )

    def request_bootstrap(self, token: str) -> None:
        if self._phase is not Phase.WAITING or not self._disk.is_empty():
            raise CommandRefusedError("this replica already has data")
        self._bootstrap_token = token

    async def request_forced_recovery(self) -> None:
        if leader := await self._group.find_leader():
            raise CommandRefusedError(f"{leader[0]} is the leader, so no recovery is needed")
        if not await self._has_voter_log():
            raise CommandRefusedError("this replica has no voter's log")
        self._is_recovery_forced = True

    async def _plan_start(self) -> list[str] | None:
        """Return etcd's extra flags if it may start now. Otherwise record the reason."""
        if token := self._bootstrap_token:
            self._bootstrap_token = None
            return self._plan_bootstrap(token)
        leader = await self._group.find_leader()
        is_recovery_forced, self._is_recovery_forced = self._is_recovery_forced, False
        if leader:
            return await self._plan_rejoin(self._group.get_endpoint(leader[0]))
        if is_recovery_forced and await self._has_voter_log():
            self._set_phase(Phase.STARTING, "an operator forced recovery from this disk")
            await asyncio.to_thread(commit_whole_log, self._disk.etcd_directory)
            return ["--force-new-cluster"]
        return await self._plan_start_from_disk()

    def _plan_bootstrap(self, token: str) -> list[str] | None:
        if not self._disk.is_empty():
            return None
        self._set_phase(Phase.STARTING, "an operator bootstrapped the group")
        peer_urls = {
            replica.name: self._config.format_url(replica.peer_address)
            for replica in self._config.replicas
        }
        return [*format_membership_flags("new", peer_urls), f"--initial-cluster-token={token}"]

    async def _plan_rejoin(self, leader: Endpoint) -> list[str] | None:
        try:
            await membership.remove_own_member(leader, self._config)
            await asyncio.to_thread(self._disk.prepare_learner)
            peer_urls = await membership.add_own_learner(leader, self._config)
        except (OSError, StoreUnavailableError, membership.RejoinBlockedError) as error:
            self._set_phase(Phase.WAITING, f"cannot rejoin yet: {error}")
            return None
        self._set_phase(Phase.LEARNER, "catching up with the leader")
        return format_membership_flags("existing", peer_urls)

    async def _plan_start_from_disk(self) -> list[str] | None:
        watermark = await self._group.fetch_watermark()
        marker = watermark.marker if watermark else b""
        replica_count = len(self._config.replicas)
        own, others = await self._fetch_reports(marker)
        if await self._find_membership_to_restore(own, others):
            return await self._plan_empty_start(marker)
        if not (blocker := find_start_blocker(own, others, replica_count, bool(marker))):
            # Of two replicas that decide at once, at least one sees the other as started.
            evidence = "the routers' watermark" if watermark else "the ranking of the logs"
            self._set_phase(Phase.STARTING, f"starting from disk, based on {evidence}")
            own, others = await self._fetch_reports(marker)
            blocker = find_start_blocker(own, others, replica_count, bool(marker))
        if blocker:
            self._set_phase(Phase.WAITING, f"no leader: {blocker}")
            return None
        # With the state `existing`, etcd cannot create a group if it finds no log after all.
        return ["--initial-cluster-state=existing"]

    async def _plan_empty_start(self, marker: bytes) -> list[str] | None:
        self._set_phase(Phase.STARTING, "replacing a lost voter, based on the routers' watermark")
        own, others = await self._fetch_reports(marker)
        if not (peer_urls := await self._find_membership_to_restore(own, others)):
            self._set_phase(Phase.WAITING, "no leader: the other replicas have changed state")
            return None
        try:
            await asyncio.to_thread(self._disk.prepare_learner)
            await asyncio.to_thread(self._disk.mark_as_voter)
        except OSError as error:
            self._set_phase(Phase.WAITING, f"cannot replace a lost voter: {error}")
            return None
        return format_membership_flags("existing", peer_urls)

    async def _find_membership_to_restore(
        self, own: DiskReport, others: list[DiskReport]
    ) -> dict[str, str] | None:
        """Return the members' peer URLs if this replica should start with an empty log."""
        for source in others:
            if source.has_marker and (members := await self._group.fetch_members(source.name)):
                voter_ids = membership.map_voter_ids(members, self._config)
                if should_start_empty(own, others, voter_ids, len(self._config.replicas)):
                    return membership.map_peer_urls(members, self._config)
        return None

    async def _fetch_reports(self, marker: bytes) -> tuple[DiskReport, list[DiskReport]]:
        own_report = self.report_disk(marker)
        other_reports = asyncio.gather(
            *(
                self._group.fetch_disk_report(replica, marker)
                for replica in self._config.replicas
                if replica.name != self._config.name
            )
        )
        own, responses = await asyncio.gather(own_report, other_reports)
        others = list(filter(None, responses))
        for source in others:
            if source.has_marker and (members := await self._group.fetch_members(source.name)):
                own, *others = (discount_removed_member(item, members) for item in (own, *others))
                break
        return own, others

    async def _run_member(self, flags: list[str]) -> int | None:
        """Run etcd and return its exit code, or None if this supervisor stops it."""
        async with run_etcd(self._config, self._disk.etcd_directory, flags) as process:
            self._etcd_pid = process.pid
            leader_seen_at = self._runtime.get_time()
            try:
                while process.returncode is None and not self._is_recovery_forced:
                    is_voter = self._phase is Phase.VOTER
                    if not is_voter:
                        await self._advance_to_voter()
                    if self._phase is not Phase.LEARNER or await self._group.find_leader():
                        leader_seen_at = self._runtime.get_time()
                    elif self._runtime.get_time() - leader_seen_at > _LEARNER_TIMEOUT_S:
                        break
                    with contextlib.suppress(TimeoutError):
                        interval_s = _RETRY_INTERVAL_S if is_voter else _POLL_INTERVAL_S
                        await asyncio.wait_for(process.wait(), self._runtime.add_jitter(interval_s))
                return process.returncode
            finally:
                self._etcd_pid = None

    async def _advance_to_voter(self) -> None:
        # etcd responds only once it has applied a proposal that it made after starting.
        if not (status := await self._fetch_own_status()):
            return
        if status.is_learner:
            await self._promote_if_caught_up(status)
        else:
            await asyncio.to_thread(self._disk.mark_as_voter)
            self._set_phase(Phase.VOTER, "")
            await asyncio.to_thread(self._disk.delete_replaced_data)

    async def _promote_if_caught_up(self, status: MemberStatus) -> None:
        """Promote only at the leader's commit index: etcd itself accepts 90% of the log."""
        if not (leader := await self._group.find_leader()):
            return
        leader_name, leader_status = leader
        await self._sleep(_POLL_INTERVAL_S)
        progress = await self._fetch_own_status()
        if progress and progress.raft_applied_index >= leader_status.raft_index:
            await asyncio.to_thread(self._disk.mark_as_voter)
            try:
                endpoint = self._group.get_endpoint(leader_name)
                await membership.promote_learner(endpoint, status.header.member_id)
            except StoreUnavailableError as error:
                self._set_phase(Phase.LEARNER, f"cannot be promoted yet: {error}")

    async def _has_voter_log(self) -> bool:
        return (await self.report_disk(b"")).position not in (None, EMPTY_LOG)

    async def _fetch_own_status(self) -> MemberStatus | None:
        return await fetch_status(self._group.get_endpoint(self._config.name))

    async def _sleep(self, delay_s: float) -> None:
        await asyncio.sleep(self._runtime.add_jitter(delay_s))

    def _set_phase(self, phase: Phase, reason: str) -> None:
        if (phase, reason) != (self._phase, self._reason):
            self._phase, self._reason = phase, reason
            _logger.info("replica phase changed", extra={"phase": phase, "reason": reason})
