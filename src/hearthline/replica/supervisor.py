"""The control loop of one replica: it carries out the decisions of `rules`, and commands.

Only `ReplicaState` and the directories survive a crash, and every step may be repeated.
"""

import asyncio
import contextlib
import dataclasses
import logging
import math
import secrets
import shutil
import signal
import time
from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.replica import (
    database_scan,
    isolation,
    membership,
    rules,
    snapshots,
    temporary_quorum,
)
from hearthline.replica.etcd_process import (
    RESTART_FLAGS,
    format_membership_flags,
    format_peer_url,
)
from hearthline.replica.log_progress import read_log_end
from hearthline.replica.member import MemberRunner
from hearthline.replica.replica import Replica
from hearthline.replica.state import (
    Entropy,
    PeerEpoch,
    ReplicaState,
    create_first_epoch,
)
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.histories import get_generation
from hearthline.store.witness.messages import Phase

_logger = logging.getLogger(__name__)
_RETRY_INTERVAL_S = 0.1
_RESTART_BACKOFF_S = 1.0
_REPLAY_STALL_TIMEOUT_S = 2.0
"""Multiplied by the number of the attempt, up to `_MAX_REPLAY_STALL_TIMEOUT_S`."""
_MAX_REPLAY_STALL_TIMEOUT_S = 10.0
_STOP_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT)

_ServerFactory = Callable[[], contextlib.AbstractAsyncContextManager[None]]


def draw_entropy() -> Entropy:
    return Entropy(secrets.token_bytes(35), time.time_ns() // 1_000_000)


class Supervisor:
    """Starts, stops and rebuilds one replica's etcd, and runs operators' commands.

    A command that does not apply in the replica's state raises `ConfigError`.
    """

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._config, self._disk, self._exchange = replica.config, replica.disk, replica.exchange
        self._step_lock = asyncio.Lock()
        """Held by the control loop during each step, and by a command while it changes the disk."""
        self._restore_lock = asyncio.Lock()
        self._is_stop_requested = False
        self._runner = MemberRunner(replica, lambda: self._is_stop_requested)
        self._first_start_flags: Sequence[str] | None = None

    async def run(self, serve_client_address: _ServerFactory) -> None:
        """Supervise etcd, and return if a signal from elsewhere ends it."""
        await asyncio.to_thread(shutil.rmtree, self._disk.scratch_directory, ignore_errors=True)
        try:
            while True:
                try:
                    async with self._step_lock:
                        exit_code = await self._run_step(serve_client_address)
                except (OSError, StoreUnavailableError) as error:
                    self._replica.set_phase(Phase.WAITING, f"cannot start yet: {error}")
                    exit_code = 1
                if exit_code is not None:
                    if -exit_code in _STOP_SIGNALS:
                        return
                    await asyncio.sleep(_RESTART_BACKOFF_S)
        finally:
            await self._runner.stop_etcd()

    async def bootstrap(self, epoch: PeerEpoch) -> None:
        self._check_empty()
        async with self._stop_control_loop():
            self._check_empty()
            urls = {item.name: format_peer_url(item.peer_address) for item in self._config.replicas}
            token_flag = f"--initial-cluster-token={epoch.generation}"
            state = self._exchange.state.start_generation(epoch, draw_entropy())
            await self._start_member(state, [*format_membership_flags("new", urls), token_flag])

    async def force_recovery(self) -> str:
        """Make this replica's data the start of a new generation. Return a warning, or ""."""
        config, disk, exchange = self._config, self._disk, self._exchange
        if exchange.state.is_learner or not disk.has_data():
            raise ConfigError("this replica has no voter's log")
        async with self._use_restore_directory() as directory, self._stop_control_loop():
            self._replica.set_phase(Phase.WAITING, "an operator forced recovery from this disk")
            path, warning = directory / "snapshot", ""
            replay = await self._replay_log(_MAX_REPLAY_STALL_TIMEOUT_S)
            if replay.is_complete:
                exchange.state = exchange.state.mark_stale("a forced recovery was interrupted")
                await exchange.save_state()
                if not await self._save_whole_log(path):
                    warning = "the entries that it did not know to be committed are lost"
            elif replay.progress or await self._can_etcd_start():
                warning = "its log is damaged, so the writes after the damage may be lost"
            else:
                raise ConfigError(
                    "etcd does not start even from an empty directory; check the free disk space, "
                    "etcd_command and this replica's addresses"
                )
            if warning:
                path = await snapshots.find_own_database(config, disk)
                _logger.warning("recovering from the database alone", extra={"reason": warning})
            data_directory = directory / "etcd"
            await snapshots.restore_database(config, path, data_directory, has_checksum=not warning)
            damage_warning = await self._install_generation(data_directory)
            return "; ".join(filter(None, (warning, damage_warning)))

    async def restore(self, chunks: AsyncIterable[bytes]) -> None:
        """Make a backup the start of a new generation. An invalid backup changes nothing."""
        async with self._use_restore_directory() as directory:
            path, data_directory = directory / "backup", directory / "etcd"
            with path.open("wb") as file:
                async for chunk in chunks:
                    await asyncio.to_thread(file.write, chunk)
            try:
                await snapshots.restore_database(
                    self._config, path, data_directory, has_checksum=True
                )
            except ConfigError as error:
                raise ConfigError(f"cannot restore the backup: {error}") from error
            async with self._stop_control_loop():
                await self._install_generation(data_directory)

    async def _run_step(self, serve_client_address: _ServerFactory) -> int | None:
        """Carry out one decision. Return etcd's exit code, if it ran and ended by itself."""
        exchange = self._exchange
        flags, self._first_start_flags = self._first_start_flags, None
        if flags and not exchange.state.stale_reason:
            return await self._run_member(flags)
        decision, view = await self._wait_for_decision(serve_client_address)
        match decision:
            case rules.Announce(needs_gate):
                state = exchange.state.add_incarnation(draw_entropy())
                exchange.state = state.advance_epoch(draw_entropy()) if needs_gate else state
                exchange.check = rules.Check.ANNOUNCED
                self._replica.ready_at = asyncio.get_running_loop().time()
            case rules.AdvanceEpoch():
                state = exchange.state.remove_peers(view.revoked_serial_numbers)
                state = replace(
                    state, authority_fingerprints=frozenset(view.authority_fingerprints)
                )
                exchange.state = state.advance_epoch(draw_entropy())
            case rules.CheckLog():
                return await self._check_log(view)
            case rules.Rejoin():
                await self._runner.stop_etcd()
                await self._rejoin(decision, view)
            case rules.Run():
                exchange.check = rules.Check.VERIFIED
                self._replica.needs_revision_check = rules.needs_revision_check(view)
                return await self._restart_member()
        await exchange.save_state()
        return None

    async def _wait_for_decision(
        self, serve_client_address: _ServerFactory
    ) -> tuple[rules.Decision, rules.View]:
        """Return a decision that is current, or a `Wait` that has been carried out."""
        decision, view = await self._decide_action()
        if not isinstance(decision, rules.Wait):
            return decision, view
        self._replica.set_phase(Phase.WAITING, decision.reason)
        # The etcd that has checked the log waits too, unless its addresses or files are needed.
        is_recovery = view.regression or any(each.is_recovering for each in view.reports.values())
        if decision.needs_router or is_recovery or self._exchange.state.stale_reason:
            await self._runner.stop_etcd()
        await asyncio.sleep(_RETRY_INTERVAL_S)
        if decision.needs_router:
            # A router that has lost its own state knows only etcd's addresses.
            async with serve_client_address():
                while not self._is_stop_requested and (await self._decide_action())[0] == decision:
                    await asyncio.sleep(_RETRY_INTERVAL_S)
        return decision, view

    async def _decide_action(self) -> tuple[rules.Decision, rules.View]:
        view = await self._replica.observe_group(should_probe=True)
        return rules.decide_action(self._exchange.state, view), view

    async def _check_log(self, view: rules.View) -> int | None:
        replica, exchange = self._replica, self._exchange
        if not replica.failed_start_count and replica.readable_index is not None:
            replica.set_phase(Phase.WAITING, "checking its log")

        def should_stop() -> bool:
            current = dataclasses.replace(view, reports=exchange.get_reports())
            return self._is_stop_requested or not rules.needs_log_check(exchange.state, current)

        timeout_s = (1 + replica.failed_start_count) * _REPLAY_STALL_TIMEOUT_S
        replay = await self._replay_and_scan(
            min(timeout_s, _MAX_REPLAY_STALL_TIMEOUT_S), should_stop
        )
        if replay.is_complete:
            replica.log_end = await asyncio.to_thread(read_log_end, self._disk.log_directory)
            replica.log_check, replica.readable_index = rules.LogCheck.PASSED, math.inf
        elif progress := replay.progress:
            replica.log_check = rules.LogCheck.PENDING
            replica.readable_index = progress.applied_index
            replica.failed_start_count += 1
            reason = (
                f"its log ends at index {progress.applied_index}, "
                f"expected at least {exchange.state.durable_index}"
            )
            replica.set_phase(Phase.WAITING, reason)
            # A sole voter elects itself, and appends entries that would hide the damage in time.
            if progress.has_leader and 0 < progress.commit_index <= progress.applied_index:
                exchange.state = exchange.state.mark_stale(reason)
                await exchange.save_state()
        elif replay.exit_code is not None:
            replica.log_check, replica.readable_index = rules.LogCheck.PENDING, None
            replica.set_phase(Phase.WAITING, f"etcd exited with code {replay.exit_code}")
        return await self._count_failed_start(replay.exit_code)

    async def _replay_and_scan(
        self, stall_timeout_s: float, should_stop: Callable[[], bool]
    ) -> isolation.Replay:
        """Replay the log, and record any damage in the database.

        A sole replica has nothing to rejoin, so it starts, and then repairs what it can.
        """
        replica, exchange, path = self._replica, self._exchange, self._disk.database_path
        needs_scan = bool(self._config.other_replicas) and not replica.is_data_checked
        await self._runner.stop_etcd()
        if exchange.state.stale_reason or replica.readable_index != math.inf:
            replay = await self._replay_log(stall_timeout_s, should_stop)
        else:  # Nothing suggests damage, so this process can become the member.
            etcd = await self._runner.start_etcd(RESTART_FLAGS, is_private=True)
            replay, inode = await asyncio.gather(
                isolation.wait_for_replay(
                    etcd, replica.group, exchange.state.durable_index, stall_timeout_s, should_stop
                ),
                database_scan.find_intact_inode(path) if needs_scan else asyncio.sleep(0),
            )
            # At its start, etcd finishes the installation of a leader's database.
            if replay.is_complete and (not needs_scan or inode == path.stat().st_ino):
                return replay
            await self._runner.stop_etcd()
        if replay.is_complete and needs_scan and not exchange.state.stale_reason:
            replica.set_phase(Phase.WAITING, "scanning its database")
            if await database_scan.scan_file(path):
                exchange.state = exchange.state.mark_damaged(database_scan.DAMAGE_REASON)
                await exchange.save_state()
        return replay

    async def _replay_log(
        self, stall_timeout_s: float, should_stop: Callable[[], bool] = lambda: False
    ) -> isolation.Replay:
        replica, state = self._replica, self._exchange.state
        if replica.revocations:
            await replica.revocations.prepare_start()
        return await isolation.replay_log(
            self._config,
            self._disk,
            replica.group,
            state.durable_index,
            stall_timeout_s,
            should_stop,
        )

    async def _save_whole_log(self, output_path: Path) -> bool:
        """Save a backup with every entry of this replica's log.

        The other replicas stop etcd meanwhile, because their writes would be discarded.
        """
        self._replica.is_recovering = True
        try:
            return await temporary_quorum.save_whole_log(
                self._config, self._disk, self._replica.group, output_path
            )
        finally:
            self._replica.is_recovering = False

    async def _restart_member(self) -> int | None:
        replica = self._replica
        if replica.may_serve() or not self._config.other_replicas:
            return await self._run_member(RESTART_FLAGS)
        exit_code = await self._runner.run_member(RESTART_FLAGS, is_private=True)
        if replica.may_serve() and not self._config.credentials_directory:
            self._first_start_flags = RESTART_FLAGS  # Without TLS, it had another client address.
        return await self._count_failed_start(exit_code)

    async def _run_member(self, flags: Sequence[str]) -> int | None:
        return await self._count_failed_start(await self._runner.run_member(flags))

    async def _count_failed_start(self, exit_code: int | None) -> int | None:
        """Count an exit of etcd against its data, unless etcd fails without that data too."""
        if exit_code is not None and -exit_code not in _STOP_SIGNALS:
            self._replica.require_scan()  # A damaged page makes etcd panic.
            count = self._replica.failed_start_count
            self._replica.failed_start_count = count + 1 if await self._can_etcd_start() else 0
        return exit_code

    async def _can_etcd_start(self) -> bool:
        return await isolation.check_empty_start(self._config, self._disk, self._replica.group)

    async def _rejoin(self, decision: rules.Rejoin, view: rules.View) -> None:
        """Join the group as a new member.

        The data is moved only once the group has accepted the new member.
        """
        config, exchange, group = self._config, self._exchange, self._replica.group
        voter = group.get_endpoint(decision.source)
        if view.has_data:
            await membership.check_not_replaced(voter, config)
            self._replica.set_phase(
                Phase.WAITING, f"replacing this disk, because {decision.reason}"
            )
        should_remove = partial(rules.should_remove_learner, state=exchange.state, view=view)
        await membership.prepare_join(voter, config, should_remove, group.get_write_timeout_s())
        peer_url = format_peer_url(config.own_replica.peer_address)
        join_index, flags = await membership.add_learner(
            voter, config, peer_url, group.get_write_timeout_s()
        )
        state = exchange.state.mark_stale(decision.reason)
        exchange.state = replace(state, has_forked=decision.should_archive)
        await exchange.save_state()
        await asyncio.to_thread(self._disk.move_data_aside, decision.should_archive)
        if decision.should_archive:
            fields = {"reason": decision.reason}
            _logger.warning("archived data that may hold lost commits", extra=fields)
        state = exchange.state.join_group(join_index, view.reports[decision.source], draw_entropy())
        await self._start_member(state, flags)

    async def _install_generation(self, data_directory: Path) -> str:
        """Return a warning, or "". A damaged entry would stop each replica that copies it."""
        exchange = self._exchange
        try:
            if self._replica.revocations:
                await self._replica.revocations.prepare_start()
            warning = await database_scan.prepare_restored_data(
                self._config, self._disk, self._replica.group, data_directory
            )
        except (ConfigError, StoreUnavailableError) as error:
            warning = f"its database could not be verified: {error}"
        if warning:
            _logger.warning("the new journal may be incomplete", extra={"reason": warning})
        exchange.state = exchange.state.mark_stale("a restore was interrupted")
        await exchange.save_state()
        await asyncio.to_thread(self._disk.install_data, data_directory)
        epoch = create_first_epoch(get_generation(exchange.state.histories), draw_entropy())
        state = exchange.state.start_generation(epoch, draw_entropy())
        await self._start_member(state, RESTART_FLAGS)
        return warning

    async def _start_member(self, state: ReplicaState, flags: Sequence[str]) -> None:
        """Adopt `state` as that of a new member.

        A new member has no past to compare, so the next step starts it.
        """
        self._exchange.state, self._exchange.check = state, rules.Check.VERIFIED
        self._first_start_flags, self._replica.failed_start_count = flags, 0
        self._replica.is_data_checked, self._replica.readable_index = True, math.inf
        self._replica.log_check = rules.LogCheck.PENDING
        await self._exchange.save_state()

    def _check_empty(self) -> None:
        if self._first_start_flags or self._replica.etcd_pid or not self._disk.is_empty():
            raise ConfigError("this replica already has data")

    @contextlib.asynccontextmanager
    async def _stop_control_loop(self) -> AsyncIterator[None]:
        if self._is_stop_requested:
            raise ConfigError("another command is running")
        self._is_stop_requested = True
        try:
            async with self._step_lock:
                await self._runner.stop_etcd()
                yield
        finally:
            self._is_stop_requested = False

    @contextlib.asynccontextmanager
    async def _use_restore_directory(self) -> AsyncIterator[Path]:
        if self._restore_lock.locked():
            raise ConfigError("another restore or forced recovery is running")
        directory = self._disk.restore_directory
        async with self._restore_lock:
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
            directory.mkdir(mode=0o700)
            try:
                yield directory
            finally:
                await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
