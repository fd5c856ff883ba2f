"""One run of etcd: its ticks, its way to becoming a voter, and the checks that end it."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from hearthline.journal.etcd.maintenance import MemberStatus, call_method, fetch_status
from hearthline.journal.store import StoreFullError, StoreUnavailableError
from hearthline.journal.supervisor import membership, rules
from hearthline.journal.supervisor.etcd_process import format_peer_url, run_etcd, run_watchdog
from hearthline.journal.supervisor.group import REQUEST_TIMEOUT_S
from hearthline.journal.supervisor.replica import Replica
from hearthline.journal.supervisor.revocations import Revocations
from hearthline.journal.supervisor.state import PeerEpoch
from hearthline.journal.witness.messages import SUPERVISORS_KEY, TICK_INTERVAL_S, Phase
from hearthline.runtime import Runtime

START_TIMEOUT_S = 60.0
"""How long etcd may take to become a voter while the group has a leader. Each timeout doubles
it, because the time to load or receive a database has no bound."""

_POLL_INTERVAL_S = 0.05
_START_CHECK_INTERVAL_S = 1.0


class MemberRunner:
    def __init__(self, replica: Replica, has_command: Callable[[], bool]) -> None:
        self._replica = replica
        self._exchange = replica.exchange
        self._endpoint = replica.group.get_endpoint(replica.config.name)
        self._has_command = has_command
        self._runtime = Runtime()
        self._start_timeout_s = START_TIMEOUT_S

    async def run_member(self, flags: Sequence[str]) -> int | None:
        """Run etcd and return its exit code, or None if the supervisor stops it."""
        replica, state = self._replica, self._exchange.state
        await self._exchange.save_state()
        if replica.revocations:
            await replica.revocations.prepare_start()
        replica.set_phase(Phase.LEARNER if state.is_learner else Phase.STARTING, "")
        async with (
            run_etcd(replica.config, replica.disk, state, flags) as process,
            run_watchdog(process.pid) as report_tick,
        ):
            replica.etcd_pid = process.pid
            spawn_task = self._runtime.spawn_task
            spawn_task(replica.disk_monitor.run(self._exchange.get_reports))
            checks = [
                spawn_task(_wait_for_exit(process)),
                spawn_task(self._add_ticks(report_tick)),
                spawn_task(self._apply_rules(state.epoch)),
                spawn_task(self._follow_status()),
                spawn_task(self._detect_failed_start()),
            ]
            if replica.revocations:
                checks.append(spawn_task(self._wait_for_revocation(replica.revocations)))
            try:
                await asyncio.wait(checks, return_when=asyncio.FIRST_COMPLETED)
                replica.set_phase(Phase.WAITING, next(c.result() for c in checks if c.done()))
                return process.returncode
            finally:
                replica.etcd_pid = replica.etcd_status = None
                await self._runtime.cancel_tasks()

    async def _add_ticks(self, report_tick: Callable[[], None]) -> str:
        while True:
            next_tick_at = self._runtime.get_time() + TICK_INTERVAL_S
            self._exchange.state = self._exchange.state.add_tick()
            try:
                await self._exchange.save_state()
                report_tick()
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

    async def _follow_status(self) -> str:
        replica = self._replica
        while True:
            # etcd responds only once it has applied a proposal that it made after starting.
            status = await fetch_status(self._endpoint)
            if status and replica.phase is not Phase.VOTER:
                try:
                    await self._advance_to_voter(status)
                except StoreUnavailableError as error:
                    replica.set_phase(replica.phase, f"cannot become a voter yet: {error}")
            if replica.phase is Phase.VOTER:
                if status:
                    replica.etcd_status, position = status, (status.raft_term, status.raft_index)
                    self._exchange.state = replace(self._exchange.state, position=position)
                await asyncio.sleep(TICK_INTERVAL_S)
            else:
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def _wait_for_revocation(self, revocations: Revocations) -> str:
        while self._replica.phase is not Phase.VOTER:
            await asyncio.sleep(TICK_INTERVAL_S)
        await revocations.wait_for_restart()
        return "restarting etcd to close the connections of revoked credentials"

    async def _detect_failed_start(self) -> str:
        """Only time with a leader counts, because without one a restart gains nothing."""
        replica, elapsed_s = self._replica, 0.0
        while elapsed_s < self._start_timeout_s:
            await asyncio.sleep(_START_CHECK_INTERVAL_S)
            if replica.phase is Phase.VOTER or not (leader := await replica.group.find_leader()):
                continue
            elapsed_s += _START_CHECK_INTERVAL_S
            with contextlib.suppress(StoreUnavailableError):
                endpoint = replica.group.get_endpoint(leader[0])
                if replica.phase is Phase.LEARNER and not await membership.has_own_member(
                    endpoint, replica.config
                ):
                    return "stopped etcd, because another replica has removed this learner"
        replica.failed_start_count += 1
        self._start_timeout_s *= 2
        return "stopped etcd, because it did not become a voter in time"

    async def _advance_to_voter(self, status: MemberStatus) -> None:
        replica = self._replica
        if status.is_learner:
            await membership.promote_if_caught_up(replica.group, replica.config.name)
        elif await replica.group.probe_member(replica.config.name):
            await self._publish_addresses(status.header.member_id)
            self._exchange.state = replace(self._exchange.state, is_learner=False)
            await asyncio.to_thread(replica.disk.delete_replaced_data)
            replica.failed_start_count, self._start_timeout_s = 0, START_TIMEOUT_S
            replica.set_phase(Phase.VOTER, "")

    async def _publish_addresses(self, member_id: int) -> None:
        config, is_plain = self._replica.config, self._exchange.state.has_plain_peer_url
        peer_url = format_peer_url(config.own_replica.peer_address, is_plain)
        await membership.update_peer_url(self._endpoint, member_id, peer_url)
        parameters = {"key": SUPERVISORS_KEY, "value": " ".join(config.supervisor_urls).encode()}
        with contextlib.suppress(StoreFullError):
            await call_method(self._endpoint, b"kv/put", parameters, object, REQUEST_TIMEOUT_S)


async def _wait_for_exit(process: asyncio.subprocess.Process) -> str:
    return f"etcd exited with code {await process.wait()}"
