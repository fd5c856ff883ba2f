"""What one supervisor process knows about its replica and its group."""

import asyncio
import logging
import math

from msgspec.structs import replace

from hearthline.protocol.link import Identity
from hearthline.protocol.pki.authority import read_certificate
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.disk_monitor import DiskMonitor
from hearthline.replica.exchange import StateExchange
from hearthline.replica.group import REQUEST_TIMEOUT_S, Group
from hearthline.replica.leadership import is_disk_slow
from hearthline.replica.revocations import Revocations
from hearthline.replica.rules import WITNESS_TIMEOUT_S, LogCheck, View, list_gated_names
from hearthline.replica.state import PeerReport, ReplicaState
from hearthline.store.etcd.maintenance import MemberStatus
from hearthline.store.keys import FORMAT_VERSION
from hearthline.store.witness.histories import get_generation
from hearthline.store.witness.messages import Phase, SupervisorStatus

COMMIT_TIMEOUT_S = 5.0
"""A voter through which no write has committed for this long is reported as waiting."""

_logger = logging.getLogger(__name__)
_MAX_FSYNCS_PER_WRITE = 10
"""A write waits for earlier log entries and database commits, on the leader and on a follower."""
_MAX_WRITE_TIMEOUT_S = 30.0


class Replica:
    """The state that the parts of one supervisor share: its phase, disk, group and reports."""

    def __init__(self, config: SupervisorConfig, disk: ReplicaDisk, group: Group) -> None:
        """Blocks while it reads the state from `disk`."""
        self.config = config
        self.disk = disk
        self.group = group
        state = disk.read_state(ReplicaState(config.name))
        self.exchange = StateExchange(config, disk.state_file, state, self._build_report)
        fingerprints = state.authority_fingerprints | group.authority_fingerprints
        self.exchange.state = replace(state, authority_fingerprints=fingerprints)
        self.disk_monitor = DiskMonitor(config, group)
        directory = config.credentials_directory
        self.revocations = (
            Revocations(config, directory, disk.crl_path, group) if directory else None
        )
        self._credential_expires_at = (
            read_certificate(directory).not_valid_after_utc.timestamp() if directory else None
        )
        group.connector.admit_peer = self.admit_peer
        group.get_write_timeout_s = self.compute_write_timeout_s
        self.phase = Phase.WAITING
        self.etcd_pid: int | None = None
        self.etcd_status: MemberStatus | None = None
        """The latest, while etcd runs as a voter."""
        self.etcd_responded_at = math.inf
        """Infinite until the running etcd has responded, which takes an election."""
        self.failed_start_count = 0
        self.log_check = LogCheck.FIRST_PENDING
        self.readable_index: float | None = math.inf
        """The index at which the last check of the log stopped short. None if etcd exited."""
        self.log_end = 0, 0
        """The last term and index in the log, when it last passed its check."""
        self.is_data_checked = False
        """Whether this process has found the database equal to another replica's."""
        self.needs_revision_check = False
        """Whether etcd must run out of the routers' reach, even if `is_data_checked`."""
        self.refused_snapshot_count = 0
        self.is_isolated = False
        self.is_private = False
        self.is_revision_checked = False
        self.is_recovering = False
        self.is_stopping = False
        self.committed_at = -math.inf
        """When a write last committed through this replica's etcd as a voter."""
        self._reason = "the supervisor has just started"
        self._started_at = asyncio.get_running_loop().time()
        self.ready_at = self._started_at
        """When this process announced its start, or etcd last stopped."""

    def admit_peer(self, peer: Identity) -> bool:
        """Return whether the replica `peer` may learn the secret of the epoch, and record that."""
        if self.revocations and self.revocations.trust.is_revoked(peer):
            return False
        if peer.name != self.config.name:
            self.exchange.state = self.exchange.state.add_peer(peer.serial_number)
        return True

    def set_phase(self, phase: Phase, reason: str) -> None:
        if (phase, reason) != (self.phase, self._reason):
            self.phase, self._reason = phase, reason
            _logger.info("replica phase changed", extra={"phase": phase, "reason": reason})

    def may_serve(self) -> bool:
        return self.is_data_checked and not self.needs_revision_check

    def require_scan(self) -> None:
        """Make the next start of etcd repeat every check of its log and its database."""
        self.is_data_checked, self.log_check = False, LogCheck.PENDING

    def is_voting(self) -> bool:
        idle_s = asyncio.get_running_loop().time() - self.committed_at
        return self.phase is Phase.VOTER and idle_s < COMMIT_TIMEOUT_S

    def compute_write_timeout_s(self) -> float:
        """Return the timeout for a write of a start or a comparison, given the slowest disk."""
        durations_s = [report.write_duration_s for report in self.exchange.get_reports().values()]
        fsync_s = max([self.exchange.get_write_duration_s(), *durations_s])
        return min(max(REQUEST_TIMEOUT_S, _MAX_FSYNCS_PER_WRITE * fsync_s), _MAX_WRITE_TIMEOUT_S)

    def get_status(self) -> SupervisorStatus:
        state, phase, reason = self.exchange.state, self.phase, self._reason
        header = self.etcd_status.header if self.etcd_status else None
        if gated_names := list_gated_names(state, self.exchange.get_reports()):
            reason = reason or f"its histories conflict with those of {', '.join(gated_names)}"
        if phase is Phase.VOTER and not self.is_voting():
            phase = Phase.WAITING
            reason = reason or f"no write has committed through etcd for {COMMIT_TIMEOUT_S:.0f} s"
        is_empty, has_data = self.disk.is_empty(), self.disk.has_data()
        return SupervisorStatus(
            self.config.name,
            phase,
            reason,
            self.etcd_pid,
            is_empty,
            generation=get_generation(state.histories) if is_empty else state.generation,
            cluster_id=header.cluster_id if header else 0,
            member_id=header.member_id if header else 0,
            position=self._limit_position(state.position) if has_data else None,
            epoch_number=state.epoch.number,
            has_slow_disk=is_disk_slow(self.disk_monitor.samples_s),
            has_archived_data=self.disk.has_archived_data(),
            regression=self.exchange.get_regression(),
            is_position_unchecked=has_data and self.log_check is LogCheck.FIRST_PENDING,
            damaged_position=self._limit_position(state.damaged_position) if has_data else None,
            journal_format=FORMAT_VERSION,
            credential_expires_at=self._credential_expires_at,
        )

    async def observe_group(self, should_probe: bool) -> View:
        """Return the `View` for a decision. Without `should_probe`, it shows no leader."""
        # A probe of an etcd that accepts no connection yet would take its whole timeout.
        reports = self.exchange.get_reports()
        starting_names = {n for n, each in reports.items() if each.is_isolated or each.is_private}
        names = {replica.name for replica in self.config.other_replicas} - starting_names
        statuses = await self.group.probe_members(names) if should_probe else {}
        trust = self.revocations.trust if self.revocations else None
        is_trusting = self.config.trust_disks_after_power_loss
        return View(
            replica_count=len(self.config.replicas),
            has_data=bool(self.etcd_pid) or self.disk.has_data(),
            is_etcd_running=bool(self.etcd_pid),
            check=self.exchange.check,
            uptime_s=asyncio.get_running_loop().time() - self._started_at,
            failed_start_count=self.failed_start_count,
            reports=self.exchange.get_reports(),
            router_machines=self.exchange.get_router_machines(),
            serving_names=statuses.keys(),
            revoked_serial_numbers=trust.revoked_serial_numbers if trust else frozenset(),
            authority_fingerprints=self.group.authority_fingerprints,
            machines_with_lost_writes=self.exchange.get_machines_with_lost_writes(),
            crashed_machines=set() if is_trusting else self.exchange.get_crashed_machines(),
            regression=self.exchange.get_regression(),
            peer_address=self.config.own_replica.peer_address,
            log_check=self.log_check,
            log_end=self.log_end,
            ready_s=asyncio.get_running_loop().time() - self.ready_at,
        )

    def _limit_position(self, position: tuple[int, int] | None) -> tuple[int, int] | None:
        if not position or self.readable_index is None:
            return None
        return position[0], int(min(position[1], self.readable_index))

    def _build_report(self, state: ReplicaState) -> PeerReport:
        is_candidate = not (state.stale_reason or state.is_learner or self.failed_start_count)
        silence_s = asyncio.get_running_loop().time() - self.etcd_responded_at
        is_candidate &= silence_s < WITNESS_TIMEOUT_S
        addresses = {each.name: each.peer_address for each in self.config.replicas}
        for name, report in self.exchange.get_reports().items():
            if not report.is_stale:  # Its machine may have been replaced since this start.
                addresses[name] = report.peer_addresses.get(name, addresses[name])
        return replace(
            state.build_report(self.is_voting(), self.disk_monitor.samples_s),
            peer_addresses=addresses,
            has_voted=self.committed_at > -math.inf,
            is_private=self.is_private,
            is_isolated=self.is_isolated,
            has_file_digest=True,
            trusted_fingerprints=self.group.authority_fingerprints,
            is_recovering=self.is_recovering,
            is_stopping=self.is_stopping,
            is_candidate=is_candidate and bool(state.history),
            log_end=self.log_end
            if self.log_check is LogCheck.PASSED and not self.etcd_pid
            else None,
            is_revision_checked=self.is_revision_checked,
            write_duration_s=self.exchange.get_write_duration_s(),
            last_write_duration_s=self.exchange.get_last_write_duration_s(),
            refused_snapshot_count=self.refused_snapshot_count,
        )
