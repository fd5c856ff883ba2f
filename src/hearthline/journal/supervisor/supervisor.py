"""The control loop of one replica: observe the group, decide, run etcd until it exits.

The loop keeps no state across a crash except what `ReplicaDisk` holds, and every step may be
repeated. It restarts a running voter only on an operator's command, or if it stops replicating.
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
from hearthline.journal.supervisor.decisions import EMPTY_LOG, DiskReport
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.etcd_process import (
    RESTART_FLAG,
    format_membership_flags,
    run_etcd,
)
from hearthline.journal.supervisor.group import Group, Phase, SupervisorStatus
from hearthline.journal.supervisor.log_edits import commit_whole_log
from hearthline.journal.supervisor.progress import ProgressMonitor
from hearthline.journal.supervisor.recovery import LeaderlessRecovery
from hearthline.runtime import Runtime

_logger = logging.getLogger(__name__)
_RETRY_INTERVAL_S = 0.2
_POLL_INTERVAL_S = 0.05
_RESTART_BACKOFF_S = 1.0
_LEARNER_TIMEOUT_S = 3.0
"""A learner stops after this long without a leader. It may have been promoted, and then be needed
with a complete log."""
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
        self._recovery = LeaderlessRecovery(config, disk, group, self.report_disk, self._set_phase)
        self._progress = ProgressMonitor(config, disk, group)

    async def run(self) -> None:
        """Supervise etcd, and return if a signal from elsewhere ends it."""
        while True:
            if (flags := await self._plan_start()) is None:
                await self._sleep(_RETRY_INTERVAL_S)
                continue
            if (exit_code := await self._run_member(flags)) is None:
                continue
            if -exit_code in _STOP_SIGNALS:
                return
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
            self._recovery.reset()
            return await self._plan_rejoin(self._group.get_endpoint(leader[0]))
        if is_recovery_forced and await self._has_voter_log():
            self._set_phase(Phase.STARTING, "an operator forced recovery from this disk")
            await asyncio.to_thread(commit_whole_log, self._disk.etcd_directory)
            return ["--force-new-cluster"]
        return await self._recovery.plan_start()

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
            member_id, cluster_id = await membership.add_own_learner(leader, self._config)
            await asyncio.to_thread(self._disk.create_learner_log, member_id, cluster_id)
        except (OSError, StoreUnavailableError, membership.RejoinBlockedError) as error:
            self._set_phase(Phase.WAITING, f"cannot rejoin yet: {error}")
            return None
        self._set_phase(Phase.LEARNER, "catching up with the leader")
        return [RESTART_FLAG]

    async def _run_member(self, flags: list[str]) -> int | None:
        """Run etcd and return its exit code, or None if this supervisor stops it."""
        async with run_etcd(self._config, self._disk.etcd_directory, flags) as process:
            self._etcd_pid = process.pid
            try:
                reason, exit_code = await self._monitor_member(process), process.returncode
            finally:
                self._etcd_pid = None
        if self._phase is Phase.STARTING:
            self._recovery.record_failed_start()
        else:
            self._recovery.reset()
        self._set_phase(Phase.WAITING, reason)
        return exit_code

    async def _monitor_member(self, process: asyncio.subprocess.Process) -> str:
        """Return why etcd has ended or must end."""
        leader_seen_at = self._runtime.get_time()
        while process.returncode is None:
            if self._is_recovery_forced:
                return "stopped etcd for a forced recovery"
            is_voter = self._phase is Phase.VOTER
            if not is_voter:
                await self._advance_to_voter()
            if self._phase is not Phase.LEARNER or await self._group.find_leader():
                leader_seen_at = self._runtime.get_time()
            elif self._runtime.get_time() - leader_seen_at > _LEARNER_TIMEOUT_S:
                return "stopped etcd, because there is no leader"
            if await self._progress.detect_stall(self._runtime.get_time(), process.pid, is_voter):
                return "stopped etcd, because it made no progress"
            with contextlib.suppress(TimeoutError):
                interval_s = _RETRY_INTERVAL_S if is_voter else _POLL_INTERVAL_S
                await asyncio.wait_for(process.wait(), self._runtime.add_jitter(interval_s))
        return f"etcd exited with code {process.returncode}"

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
