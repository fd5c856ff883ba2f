"""The control loop of one replica: it carries out the decisions of `rules`, and commands.

Only `ReplicaState` and the directories survive a crash, and every step may be repeated.
"""

import asyncio
import contextlib
import logging
import secrets
import shutil
import signal
import time
from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.journal.store import StoreUnavailableError
from hearthline.journal.supervisor import membership, rules, snapshots
from hearthline.journal.supervisor.etcd_process import (
    RESTART_FLAGS,
    format_membership_flags,
    format_peer_url,
)
from hearthline.journal.supervisor.member import MemberRunner
from hearthline.journal.supervisor.replica import Replica
from hearthline.journal.supervisor.state import (
    CREDENTIAL_EPOCH,
    Entropy,
    PeerEpoch,
    ReplicaState,
    create_first_epoch,
)
from hearthline.journal.witness.histories import get_generation
from hearthline.journal.witness.messages import Phase

_logger = logging.getLogger(__name__)
_RETRY_INTERVAL_S = 0.1
_RESTART_BACKOFF_S = 1.0
_STOP_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT)

_ServerFactory = Callable[[], contextlib.AbstractAsyncContextManager[None]]


def draw_entropy() -> Entropy:
    return Entropy(secrets.token_bytes(35), time.time_ns() // 1_000_000)


class Supervisor:
    """A command that does not apply in the replica's state raises `ConfigError`."""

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

    async def bootstrap(self, epoch: PeerEpoch) -> None:
        self._check_empty()
        async with self._stop_control_loop():
            self._check_empty()
            urls = {item.name: format_peer_url(item.peer_address) for item in self._config.replicas}
            token_flag = f"--initial-cluster-token={epoch.generation}"
            state = self._exchange.state.start_generation(epoch, draw_entropy())
            await self._start_member(state, [*format_membership_flags("new", urls), token_flag])

    async def force_recovery(self) -> None:
        """Make this replica's data the start of a new generation."""
        if self._exchange.state.is_learner or not self._disk.has_data():
            raise ConfigError("this replica has no voter's log")
        async with self._use_restore_directory() as directory, self._stop_control_loop():
            self._replica.set_phase(Phase.WAITING, "an operator forced recovery from this disk")
            path = await snapshots.replay_log(
                self._config, self._disk, self._replica.group, self._exchange.state
            )
            data_directory = directory / "etcd"
            await snapshots.restore_database(self._config, path, data_directory, has_checksum=False)
            await self._install_generation(data_directory)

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
            case rules.AdvanceEpoch():
                state = exchange.state.remove_peers(view.revoked_serial_numbers)
                exchange.state = state.advance_epoch(draw_entropy())
            case rules.Rejoin():
                await self._rejoin(decision, view)
            case rules.Run():
                exchange.check = rules.Check.VERIFIED
                return await self._run_member(RESTART_FLAGS)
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

    async def _run_member(self, flags: Sequence[str]) -> int | None:
        exit_code = await self._runner.run_member(flags)
        self._replica.failed_start_count += exit_code is not None
        return exit_code

    async def _rejoin(self, decision: rules.Rejoin, view: rules.View) -> None:
        """The data is moved only after the removal, which commits without this replica."""
        config, exchange = self._config, self._exchange
        if view.has_data:
            self._replica.set_phase(
                Phase.WAITING, f"replacing this disk, because {decision.reason}"
            )
        voter = self._replica.group.get_endpoint(decision.source)
        should_remove = partial(rules.should_remove_member, state=exchange.state, view=view)
        await membership.remove_members(voter, config, should_remove)
        state = exchange.state.mark_stale(decision.reason)
        exchange.state = replace(state, has_forked=decision.should_archive)
        await exchange.save_state()
        await asyncio.to_thread(self._disk.move_data_aside, decision.should_archive)
        if decision.should_archive:
            fields = {"reason": decision.reason}
            _logger.warning("archived data that may hold lost commits", extra=fields)
        source = view.reports.get(decision.source)
        has_epoch = source and source.epoch != CREDENTIAL_EPOCH
        is_plain = not (has_epoch or config.credentials_directory)
        peer_url = format_peer_url(config.own_replica.peer_address, is_plain)
        join_index, flags = await membership.add_learner(voter, config, peer_url)
        state = exchange.state.join_group(join_index, source, draw_entropy())
        await self._start_member(replace(state, has_plain_peer_url=is_plain), flags)

    async def _install_generation(self, data_directory: Path) -> None:
        exchange = self._exchange
        exchange.state = exchange.state.mark_stale("a restore was interrupted")
        await exchange.save_state()
        await asyncio.to_thread(self._disk.install_data, data_directory)
        epoch = create_first_epoch(get_generation(exchange.state.histories), draw_entropy())
        state = exchange.state.start_generation(epoch, draw_entropy())
        await self._start_member(state, RESTART_FLAGS)

    async def _start_member(self, state: ReplicaState, flags: Sequence[str]) -> None:
        """A new member has no past to compare, so the next step starts it."""
        self._exchange.state, self._exchange.check = state, rules.Check.VERIFIED
        self._first_start_flags, self._replica.failed_start_count = flags, 0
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
