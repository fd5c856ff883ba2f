"""One run of etcd: its ticks, its way to becoming a voter, and the checks that end it."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path

from msgspec.structs import replace

from hearthline.replica import election_timeout, membership, rules
from hearthline.replica.data_check import DataCheck, Verdict
from hearthline.replica.database_scan import DAMAGE_REASON, scan_file
from hearthline.replica.disk_monitor import parse_metrics
from hearthline.replica.election_clock import ElectionClock
from hearthline.replica.erasure import FileEraser
from hearthline.replica.etcd_process import format_peer_url, run_watchdog
from hearthline.replica.isolation import IsolatedEtcd
from hearthline.replica.log_progress import LogProgress
from hearthline.replica.member_process import MemberProcess
from hearthline.replica.replica import Replica
from hearthline.replica.revocations import Revocations
from hearthline.replica.snapshot_gate import SnapshotGate, open_snapshot_gate
from hearthline.replica.state import PeerEpoch
from hearthline.replica.watchdog import TICK_TIMEOUT_S
from hearthline.runtime import Runtime
from hearthline.store.checksums import add_checksum
from hearthline.store.etcd.codec import Header
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.maintenance import (
    MemberStatus,
    call_method,
    commit_barrier,
    fetch_status,
)
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import StoreFullError, StoreUnavailableError
from hearthline.store.witness.messages import SUPERVISORS_KEY, TICK_INTERVAL_S, Phase

START_TIMEOUT_S = 60.0
"""How long etcd may take to become a voter while the group has a leader. Each timeout doubles
it, because the time to load or receive a database has no bound. Each passed check of the data
starts it again."""

DATA_CHECK_INTERVAL_S = 30.0
"""The mean time between comparisons of a serving member's data, if they are quick."""

ARCHIVE_AGE_INTERVAL_S = 60

_logger = logging.getLogger(__name__)
_INSTALLATION_PERIOD_S = 30.0
_DATA_CHECK_INTERVAL_FACTOR = 300
"""The least mean time between two comparisons, as a multiple of their duration."""
_DISPUTE_INTERVAL_S = 1.0
_DISPUTE_REASON = "its data differ from another replica's, and no independent majority agrees yet"
_DIFFERENCE_REASON = "its data differ from the majority's"
_COMMIT_RECENCY_S = 1.5
_ELECTION_CHECK_INTERVAL_S = 1.0
_FIRST_ELECTION_TIMEOUT_S = 10.0
_MEMBERSHIP_INTERVAL_S = 2.0
_POLL_INTERVAL_S = 0.05
_MAX_CATCH_UP_ENTRY_COUNT = 4500
"""A leader keeps at least 5,000 entries for a follower, and adds more until that one connects."""
_START_CHECK_INTERVAL_S = 1.0


class MemberRunner:
    """Starts one etcd process, promotes it to a voter, and runs the checks that can stop it."""

    def __init__(self, replica: Replica, has_command: Callable[[], bool]) -> None:
        self._replica = replica
        self._exchange = replica.exchange
        self._data_check = DataCheck(replica.config, replica.group, replica.exchange.get_reports)
        self._process = MemberProcess(replica)
        self._has_command = has_command
        self._runtime = Runtime()
        self._start_timeout_s = START_TIMEOUT_S
        self._start_elapsed_s = 0.0
        self._ticked_at = -math.inf
        self._check_lock = asyncio.Lock()
        """Held during each check of a start or a snapshot. Their requests have own timeouts."""
        self._snapshot_count = 0
        """How many of a leader's databases etcd has been allowed to install."""
        self._may_install_until = 0.0
        """A copy from a verified source or a defragmentation is due, or the latter was killed."""
        self._is_source_verified = False
        """True from the checks of one copy of a database, until etcd has installed the next."""
        self._election_timeout_ms = replica.config.election_timeout_ms

    @property
    def _endpoint(self) -> Endpoint:
        return self._replica.group.get_endpoint(self._replica.config.name)

    async def start_etcd(self, flags: Sequence[str], *, is_private: bool) -> IsolatedEtcd:
        """Return an etcd that nobody can reach yet. `run_member` continues with it, if it can."""
        await self._exchange.save_state()
        if self._replica.revocations:
            await self._replica.revocations.prepare_start()
        self._election_timeout_ms = self._choose_first_election_timeout_ms(is_overdue=False)
        timeout_ms = self._election_timeout_ms
        return await self._process.start_etcd(flags, timeout_ms, is_private=is_private)

    async def stop_etcd(self) -> None:
        await self._process.stop_etcd()

    async def run_member(self, flags: Sequence[str], *, is_private: bool = False) -> int | None:
        """Run etcd and return its exit code, or None if the supervisor stops it.

        With `is_private`, routers cannot reach it until its data is checked.
        """
        replica, epoch = self._replica, self._exchange.state.epoch
        replica.set_phase(Phase.LEARNER if self._exchange.state.is_learner else Phase.STARTING, "")
        async with contextlib.AsyncExitStack() as stack:
            gate = stack.enter_context(open_snapshot_gate(replica.disk.database_path))
            stack.push_async_callback(self.stop_etcd)
            process = (await self.start_etcd(flags, is_private=is_private)).process
            gate.attach_process(process.pid, may_resume=self._may_install())
            report_tick = await stack.enter_async_context(run_watchdog(process.pid))
            replica.etcd_pid, replica.is_private = process.pid, is_private
            spawn_task, progress = self._runtime.spawn_task, LogProgress(replica)
            spawn_task(replica.disk_monitor.run(self._exchange))
            checks = [
                _wait_for_exit(process, gate),
                self._add_ticks(gate, report_tick),
                self._apply_rules(epoch),
                self._detect_failed_start(),
                progress.follow_metrics(),
                self._adapt_election_timeout(gate, process.pid),
                self._check_received_databases(gate, report_tick),
                self._scan_after_refusals(),
                self._join_and_serve(gate, progress),
            ]
            if replica.revocations:
                checks.append(self._wait_for_revocation(replica.revocations))
            try:
                replica.set_phase(Phase.WAITING, await self._run_checks(*checks))
                return None if gate.is_closed() else process.returncode
            finally:
                replica.etcd_pid = replica.etcd_status = None
                replica.is_private = replica.is_revision_checked = False
                replica.etcd_responded_at = math.inf
                replica.ready_at = self._runtime.get_time()
                await self._runtime.cancel_tasks()

    async def _run_checks(self, *checks: Coroutine[None, None, str]) -> str:
        """Return the result of the check that ends first, and cancel the others."""
        tasks = [self._runtime.spawn_task(check) for check in checks]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return next(task.result() for task in tasks if task.done())
        finally:
            for task in tasks:
                task.cancel()

    async def _join_and_serve(self, gate: SnapshotGate, progress: LogProgress) -> str:
        replica = self._replica
        await self._verify_source_in_advance()
        gate.choose_signal(may_resume=self._may_install())
        self._process.admit_peers()
        reason = ""
        if replica.is_private:
            reason = await self._run_checks(self._check_data_once(), progress.follow_status())
            if not replica.may_serve():
                return reason
        if not self._process.admit_routers():
            return f"restarting etcd at its client address, because {reason}"
        replica.is_private = replica.is_revision_checked = False
        eraser = FileEraser(replica, self._allow_defragmentation)
        return await self._run_checks(
            self._become_voter(progress),
            self._check_data_periodically(),
            self._remove_unlisted_voters(),
            self._age_archived_data(),
            eraser.pad_log(),
            eraser.defragment_in_turn(),
        )

    async def _verify_source_in_advance(self) -> None:
        """Spare a replica that is behind the leader's log the first copy, which would end etcd.

        That needs a majority of independent databases that are equal without this one.
        """
        replica, state = self._replica, self._exchange.state
        reports = self._exchange.get_reports()
        names = [n for n, each in reports.items() if each.is_voter and not each.is_unconfirmed_copy]
        if self._may_install() or len(names) < rules.count_majority(len(replica.config.replicas)):
            return
        leader = await replica.group.find_leader(names)
        if leader and leader[1].raft_index - state.durable_index > _MAX_CATCH_UP_ENTRY_COUNT:
            with contextlib.suppress(StoreUnavailableError):
                async with self._check_lock:
                    if await self._data_check.check_source(leader[0], names):
                        self._may_install_until = time.monotonic() + _INSTALLATION_PERIOD_S

    async def _add_ticks(self, gate: SnapshotGate, report_tick: Callable[[], None]) -> str:
        while True:
            next_tick_at = self._runtime.get_time() + TICK_INTERVAL_S
            self._exchange.state = self._exchange.state.add_tick()
            try:
                await self._exchange.save_state()
                gate.choose_signal(may_resume=self._may_install())
                # The watchdog resumes etcd after a late tick.
                if not (gate.is_closed() and gate.is_alive()):
                    report_tick()
                    self._ticked_at = self._runtime.get_time()
            except OSError as error:
                return f"stopped etcd, because its history cannot be recorded: {error}"
            await asyncio.sleep(next_tick_at - self._runtime.get_time())

    async def _apply_rules(self, epoch: PeerEpoch) -> str:
        exchange = self._exchange
        while not self._has_command():
            should_probe = rules.needs_leader_probe(exchange.state, exchange.get_reports())
            view = await self._replica.observe_group(should_probe)
            if exchange.state.epoch != epoch:
                return "restarting etcd in a new peer epoch"
            if rules.decide_action(exchange.state, view) != rules.Run():
                return "stopped etcd"
            await asyncio.sleep(TICK_INTERVAL_S / 2)
        return "stopped etcd for an operator's command"

    async def _become_voter(self, progress: LogProgress) -> str:
        replica = self._replica
        progress.record_status(await self._wait_for_commit())
        await asyncio.to_thread(replica.disk.delete_replaced_data)
        replica.failed_start_count, self._start_timeout_s = 0, START_TIMEOUT_S
        replica.committed_at = self._runtime.get_time()
        replica.set_phase(Phase.VOTER, "")
        return await progress.follow_status()

    async def _adapt_election_timeout(self, gate: SnapshotGate, etcd_pid: int) -> str:
        """Slow etcd's clock during an election on slow disks, or else restart it."""
        replica, config = self._replica, self._replica.config
        current_ms = self._election_timeout_ms

        def may_resume() -> bool:
            has_ticked = self._runtime.get_time() - self._ticked_at < TICK_TIMEOUT_S
            return has_ticked and not gate.is_closed()

        clock = ElectionClock(replica, etcd_pid, current_ms, may_resume)
        self._runtime.spawn_task(clock.run())
        monitor = election_timeout.ElectionMonitor(
            config.election_timeout_ms, current_ms, config.replicas.index(config.own_replica)
        )
        timeout_ms, due_at = current_ms, self._runtime.get_time() + _FIRST_ELECTION_TIMEOUT_S
        while timeout_ms == current_ms:
            await asyncio.sleep(_ELECTION_CHECK_INTERVAL_S)
            is_committing = self._runtime.get_time() - replica.committed_at < _COMMIT_RECENCY_S
            if is_committing and current_ms == config.election_timeout_ms:
                continue  # Neither a longer nor a shorter timeout is needed.
            if clock.is_trying:
                continue
            text = await replica.group.fetch_metrics(config.name)
            if values := parse_metrics(text, *election_timeout.METRIC_NAMES):
                reports = self._exchange.get_reports().values()
                samples_s = [replica.disk_monitor.samples_s, *(r.fsync_samples_s for r in reports)]
                slowest_fsync_s = max(min(each, default=0.0) for each in samples_s)
                voter_count = sum(report.is_voter for report in reports)
                timeout_ms = monitor.choose_timeout_ms(
                    election_timeout.Sample(slowest_fsync_s, *values),
                    self._runtime.get_time(),
                    is_redundant=voter_count >= rules.count_majority(len(config.replicas)),
                )
            elif replica.etcd_responded_at == math.inf and self._runtime.get_time() > due_at:
                timeout_ms = self._choose_first_election_timeout_ms(is_overdue=True)
        self._election_timeout_ms = timeout_ms
        return f"restarting etcd with an election timeout of {timeout_ms} ms, to match the disks"

    def _choose_first_election_timeout_ms(self, *, is_overdue: bool) -> int:
        """Return the election timeout for etcd's start.

        etcd serves no metrics before its first election, so the supervisors' writes decide.
        """
        reports = self._exchange.get_reports().values()
        durations_s = [report.write_duration_s for report in reports if not report.is_stale]
        if not is_overdue:
            durations_s.clear()  # A faster majority may be about to start.
        durations_s.append(self._exchange.get_write_duration_s())
        majority = rules.count_majority(len(self._replica.config.replicas))
        if majority == 1 or sum(report.is_voter for report in reports) >= majority:
            return self._election_timeout_ms
        return election_timeout.compute_timeout_ms(
            self._election_timeout_ms,
            1000 * max(sorted(filter(None, durations_s))[:majority], default=0),
        )

    async def _wait_for_commit(self) -> MemberStatus:
        """Return etcd's status once it is a voter, and a write has committed through it."""
        replica = self._replica
        while True:
            # etcd responds only once it has applied a proposal that it made after starting.
            if status := await fetch_status(self._endpoint):
                replica.log_check = rules.LogCheck.PENDING
                try:
                    if status.is_learner:
                        await membership.promote_if_caught_up(replica.group, replica.config.name)
                    elif await replica.group.probe_member(replica.config.name):
                        await self._publish_addresses(status.header.member_id)
                        self._exchange.state = replace(self._exchange.state, is_learner=False)
                        return status
                except StoreUnavailableError as error:
                    replica.set_phase(replica.phase, f"cannot become a voter yet: {error}")
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _check_data_once(self) -> str:
        replica = self._replica
        header, expected_revision = await self._fetch_revisions()
        regression = ""
        if header.revision < expected_revision:
            regression = (
                f"the journal went back from revision {expected_revision} to {header.revision} "
                f"on {replica.config.name} and the replicas that ran with it"
            )
            if await self._data_check.is_majority_behind(header.cluster_id, expected_revision):
                return await self._mark_regressed(regression)
        replica.is_revision_checked, replica.needs_revision_check = not regression, bool(regression)
        if replica.may_serve():
            return "no commit is missing"
        replica.set_phase(Phase.STARTING, "comparing its data with another replica's")
        while (verdict := await self._compare_at_start()) is not Verdict.INTACT:
            if verdict is Verdict.DAMAGED:
                return self._mark_data_damaged(_DIFFERENCE_REASON)
            if verdict is Verdict.DISPUTED:
                replica.set_phase(Phase.STARTING, _DISPUTE_REASON)
                await asyncio.sleep(_DISPUTE_INTERVAL_S)
            await asyncio.sleep(_POLL_INTERVAL_S)
        if regression:  # Its database is not the cause, because the majority's is equal.
            return await self._mark_regressed(regression)
        async with self._check_lock:
            await self._confirm_copy()
            self._start_elapsed_s = 0.0
        replica.is_data_checked = True
        return "its data is intact"

    async def _compare_at_start(self) -> Verdict:
        async with self._check_lock:
            verdict = await self._data_check.check_own_data()
            if verdict in (Verdict.INTACT, Verdict.DAMAGED):
                self._start_elapsed_s = 0.0
            return verdict

    async def _fetch_revisions(self) -> tuple[Header, int]:
        """Return the header of a commit through this voter, and the routers' revision before it."""
        while True:
            await self._wait_for_commit()
            router_revisions = dict(self._exchange.router_revisions)
            with contextlib.suppress(StoreUnavailableError):
                timeout_s = self._replica.compute_write_timeout_s()
                header = await commit_barrier(self._endpoint, timeout_s)
                return header, router_revisions.get(header.cluster_id, 0)

    async def _mark_regressed(self, regression: str) -> str:
        _logger.error("the journal has lost commits", extra={"error": regression})
        self._exchange.state = self._exchange.state.mark_regressed(regression)
        await self._exchange.save_state()
        return f"stopped etcd, because {regression}"

    async def _check_data_periodically(self) -> str:
        while self._replica.phase is not Phase.VOTER:
            await asyncio.sleep(_POLL_INTERVAL_S)
        interval_s = DATA_CHECK_INTERVAL_S
        while True:
            await self._confirm_copy()
            await asyncio.sleep(self._runtime.add_jitter(interval_s))
            duration_s = 0.0
            for check, damage_reason in (
                (self._data_check.scan_own_data, DAMAGE_REASON),
                (self._compare_if_redundant, _DIFFERENCE_REASON),
            ):
                started_at = self._runtime.get_time()
                if (verdict := await check()) is Verdict.DAMAGED:
                    return self._mark_data_damaged(damage_reason)
                if verdict is Verdict.INTACT:
                    duration_s += self._runtime.get_time() - started_at
            interval_s = max(DATA_CHECK_INTERVAL_S, _DATA_CHECK_INTERVAL_FACTOR * duration_s)

    async def _compare_if_redundant(self) -> Verdict:
        """Compare the data only while a majority votes without this replica.

        Otherwise each hash stalls all confirmed commits, and the voters are too few to outvote it.
        """
        voter_count = sum(report.is_voter for report in self._exchange.get_reports().values())
        if voter_count < rules.count_majority(len(self._replica.config.replicas)):
            return Verdict.UNKNOWN
        return await self._data_check.check_own_data()

    async def _check_received_databases(
        self, gate: SnapshotGate, report_tick: Callable[[], None]
    ) -> str:
        """Let etcd install only a database that has passed a scan, from an undisputed source.

        The first copy ends a voter's etcd. If that copy passes, the next one only suspends it.
        """
        replica, accepted_inode = self._replica, 0
        while True:
            paths = await gate.wait_for_files()
            try:
                for path in paths:
                    is_installed = path == replica.disk.database_path
                    if not (is_installed and path.stat().st_ino == accepted_inode):
                        await self._check_database(path)
                    accepted_inode = path.stat().st_ino if path.exists() and not is_installed else 0
                    self._is_source_verified = not is_installed
                if not gate.is_alive():
                    if paths == [replica.disk.database_path]:
                        self._may_install_until = time.monotonic() + _INSTALLATION_PERIOD_S
                    return "restarting etcd, which may now install the leader's database"
                if accepted_inode:
                    await self._mark_as_copy()
                report_tick()
            except (OSError, StoreUnavailableError) as error:
                self._is_source_verified = False
                replica.refused_snapshot_count += 1
                replica.require_scan()
                return f"refused the leader's database: {error}"
            gate.resume_process()

    async def _allow_defragmentation(self) -> None:
        self._may_install_until = time.monotonic() + _INSTALLATION_PERIOD_S
        await asyncio.sleep(2 * TICK_INTERVAL_S)  # Each tick chooses the gate's signal.

    def _may_install(self) -> bool:
        """Return whether etcd may replace its database file.

        A learner has no data to lose. During a space alarm, a router defragments the file.
        """
        status = self._replica.etcd_status
        is_due = bool(status and status.has_space_alarm)
        is_due |= time.monotonic() < self._may_install_until
        return self._is_source_verified or self._exchange.state.is_learner or is_due

    async def _check_database(self, path: Path) -> None:
        """Raise `StoreUnavailableError` if the file is damaged, or its source is disputed."""
        replica = self._replica
        names = [each.name for each in replica.config.other_replicas]
        async with self._check_lock:
            if not path.exists():  # etcd has installed it, and that file is scanned next.
                await self._mark_as_copy()
            elif damage := await scan_file(path):
                raise StoreUnavailableError(str(damage))
            is_received = path != replica.disk.database_path
            if is_received and (leader := await replica.group.find_leader(names)):
                await self._data_check.check_source(leader[0], names)
            self._start_elapsed_s = 0.0

    async def _mark_as_copy(self) -> None:
        self._snapshot_count += 1
        self._exchange.state = replace(self._exchange.state, is_unconfirmed_copy=True)
        await self._exchange.save_state()

    async def _scan_after_refusals(self) -> str:
        """Scan this database whenever another replica has refused one.

        Another replica has refused a database, which may be this one's, or differ from it.
        """
        replica, reports = self._replica, self._exchange.get_reports()
        counts = {name: report.refused_snapshot_count for name, report in reports.items()}
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            previous_counts, reports = counts, self._exchange.get_reports()
            counts = counts | {name: each.refused_snapshot_count for name, each in reports.items()}
            if all(count in (0, previous_counts.get(name)) for name, count in counts.items()):
                continue
            if replica.etcd_status:
                if await self._data_check.scan_own_data() is Verdict.DAMAGED:
                    return self._mark_data_damaged(DAMAGE_REASON)
            elif not self._exchange.state.is_learner:  # etcd serves no copy before a commit.
                replica.require_scan()
                return "restarting etcd to scan its database, after another replica refused one"

    async def _confirm_copy(self) -> None:
        """Confirm this replica's copied database if it equals all the others.

        A copy that equals every other database is as good a witness as its source.
        """
        snapshot_count = self._snapshot_count
        if (
            self._exchange.state.is_unconfirmed_copy
            and await self._data_check.is_equal_to_all()
            and snapshot_count == self._snapshot_count
        ):
            self._exchange.state = replace(self._exchange.state, is_unconfirmed_copy=False)

    def _mark_data_damaged(self, reason: str) -> str:
        _logger.error("this replica's database is damaged", extra={"reason": reason})
        self._exchange.state = self._exchange.state.mark_damaged(reason)
        return f"stopped etcd, because {reason}"

    async def _remove_unlisted_voters(self) -> str:
        """Remove the voters that are no longer configured.

        The first replica does so, once all vote and have the same list of replicas.
        """
        replica, config = self._replica, self._replica.config
        names = {each.name for each in config.replicas}
        while True:
            await asyncio.sleep(_MEMBERSHIP_INTERVAL_S)
            reports = self._exchange.get_reports().values()
            agreeing_count = sum(r.is_voter and r.peer_addresses.keys() == names for r in reports)
            is_responsible = config.name == min(names) and replica.is_voting()
            if is_responsible and agreeing_count == len(config.other_replicas) > 0:
                with contextlib.suppress(StoreUnavailableError):
                    timeout_s = replica.compute_write_timeout_s()
                    await membership.remove_unlisted_voter(self._endpoint, config, timeout_s)

    async def _age_archived_data(self) -> str:
        while True:
            await asyncio.sleep(ARCHIVE_AGE_INTERVAL_S)
            try:
                if self._replica.is_voting():
                    await asyncio.to_thread(
                        self._replica.disk.age_archived_data, ARCHIVE_AGE_INTERVAL_S
                    )
            except OSError as error:
                _logger.warning("cannot expire archived data", extra={"error": str(error)})

    async def _wait_for_revocation(self, revocations: Revocations) -> str:
        while self._replica.phase is not Phase.VOTER and not self._replica.is_private:
            await asyncio.sleep(TICK_INTERVAL_S)
        await revocations.wait_for_restart()
        return "restarting etcd to close the connections of revoked credentials"

    async def _detect_failed_start(self) -> str:
        """Return when etcd has taken too long to become a voter.

        Only time with a leader counts, because without one a restart gains nothing.
        """
        replica, self._start_elapsed_s = self._replica, 0.0
        while not await self._is_start_overdue():
            await asyncio.sleep(_START_CHECK_INTERVAL_S)
            if replica.phase is Phase.VOTER or not (leader := await replica.group.find_leader()):
                continue
            self._start_elapsed_s += _START_CHECK_INTERVAL_S
            with contextlib.suppress(StoreUnavailableError):
                endpoint = replica.group.get_endpoint(leader[0])
                if replica.phase is Phase.LEARNER and not await membership.has_own_member(
                    endpoint, replica.config
                ):
                    return "stopped etcd, because another replica has removed this learner"
        self._start_timeout_s *= 2
        return "stopped etcd, because it did not become a voter in time"

    async def _is_start_overdue(self) -> bool:
        """Wait for the result of a running check, whose duration grows with the database."""
        if self._start_elapsed_s < self._start_timeout_s:
            return False
        async with self._check_lock:
            return self._start_elapsed_s >= self._start_timeout_s

    async def _publish_addresses(self, member_id: int) -> None:
        config = self._replica.config
        peer_url = format_peer_url(config.own_replica.peer_address)
        timeout_s = self._replica.compute_write_timeout_s()
        await membership.update_peer_url(self._endpoint, member_id, peer_url, timeout_s)
        if self._replica.is_private:
            return  # A put would raise the revision, which could hide a regression.
        value = add_checksum(SUPERVISORS_KEY, " ".join(config.supervisor_urls).encode())
        parameters = {"key": SUPERVISORS_KEY, "value": value}
        with contextlib.suppress(StoreFullError):
            await call_method(self._endpoint, Method.PUT, parameters, object, timeout_s)


async def _wait_for_exit(process: asyncio.subprocess.Process, gate: SnapshotGate) -> str:
    exit_code = await process.wait()
    if gate.is_closed():
        await asyncio.Event().wait()  # `_check_received_databases` ends the run.
    return f"etcd exited with code {exit_code}"
