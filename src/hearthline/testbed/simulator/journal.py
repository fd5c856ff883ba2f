"""A model of a replicated journal: when it answers, how late, and what a timeout hides.

The model never loses a committed write. That is the job of etcd and of the replica supervisor,
which are tested on real processes. Timings follow measurements of etcd with Hearthline's flags.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

from hearthline.replica.rules import WITNESS_TIMEOUT_S, count_majority
from hearthline.store.answer_timeout import AnswerTimeout
from hearthline.store.interface import (
    Result,
    StoreFullError,
    StoreStatus,
    StoreUnavailableError,
    Transaction,
)
from hearthline.testbed.simulator.database import MemoryDatabase
from hearthline.testbed.simulator.network import Host
from hearthline.testbed.simulator.scheduler import Process, ProcessState, Scheduler

_HEARTBEAT_INTERVAL_S = 0.05
_ELECTION_RANGE_S = (0.15, 0.3)
_RESTART_RANGE_S = (0.5, 1.5)
_CATCH_UP_RANGE_S = (1.0, 4.0)
_MEDIAN_LATENCY_S = 0.005
_LATENCY_SIGMA = 0.4
_ATTEMPT_TIMEOUTS_S = (0.1, 0.1, 0.15, 0.25, 0.4)
_LATE_ATTEMPT_TIMEOUT_S = 0.5
_MAX_COMMIT_DELAY_S = 8.0
_HELD_PROPOSAL_SHARE = 0.2
"""The share of the proposals made without a leader that the next leader commits."""

_T = TypeVar("_T")


@dataclass(slots=True, eq=False)
class Replica:
    host: Host
    state: ProcessState = ProcessState.RUNNING
    is_voter: bool = True
    has_intact_disk: bool = True
    promoted_at: float | None = None
    restarted_at: float | None = None

    @property
    def is_reachable(self) -> bool:
        return self.state is ProcessState.RUNNING and not self.host.is_partitioned

    def restart(self, *, has_intact_disk: bool) -> None:
        self.state = ProcessState.RUNNING
        self.is_voter = False
        self.promoted_at = self.restarted_at = None
        self.has_intact_disk &= has_intact_disk


class SimulatedJournal:
    """One metro's replicas."""

    def __init__(self, scheduler: Scheduler, hosts: Sequence[Host], quota_bytes: int) -> None:
        self.database = MemoryDatabase(quota_bytes)
        self.replicas = {host.name: Replica(host) for host in hosts}
        self.leader: Replica | None = self.replicas[hosts[0].name]
        self.fault_probability = 0.0
        """Share of calls in which a reply is lost or a proposal is delayed for seconds."""
        self.commit_delay_s = 0.0
        """Slow disks: proposals commit in groups, each of which takes this long."""
        self.reply_delay_s_by_host: dict[str, float] = {}
        self.observers: list[Callable[[Process, Transaction, Result], None]] = []
        """Called with its sender when a transaction has run, before the sender can know."""
        self.held_copies: list[Callable[[], None]] = []
        """The proposals that a hung replica has received too, and has yet to forward."""
        self._is_holding_copies = False
        self.process = Process(scheduler, f"{hosts[0].metro}-journal")
        self._majority = count_majority(len(hosts))
        self._elected_at: float | None = None
        self._held_proposals: list[Callable[[], None]] = []
        self.process.call_soon(self._run_heartbeat)

    def list_voters(self) -> list[Replica]:
        """Return the caught-up replicas that can be reached."""
        return [each for each in self.replicas.values() if each.is_voter and each.is_reachable]

    def draw_latency_s(self, client: Host) -> float:
        """Return the time of one call: to the leader, and from it to the nearest majority."""
        leader_host = self.leader.host if self.leader else client
        delays_s = sorted(
            self._draw_link_delay_s(voter.host) + leader_host.get_site_rtt_s(voter.host)
            for voter in self.list_voters()
        )
        latency_s = self.process.runtime.rng.lognormvariate(
            math.log(_MEDIAN_LATENCY_S), _LATENCY_SIGMA
        )
        if self.leader and len(delays_s) >= self._majority:
            latency_s += self._draw_link_delay_s(self.leader.host) + delays_s[self._majority - 1]
        return latency_s + client.get_site_rtt_s(leader_host)

    def propose(self, commit: Callable[[], None]) -> None:
        """Call `commit` now if there is a leader. Otherwise call it later, or never."""
        if self._is_holding_copies:
            self.held_copies.append(commit)
        if delay_s := self.commit_delay_s:
            self.process.call_later(2 * delay_s - self.process.time() % delay_s, commit)
        elif self._has_quorum():
            commit()
        elif self.process.runtime.rng.random() < _HELD_PROPOSAL_SHARE:
            self._held_proposals.append(commit)

    @contextlib.contextmanager
    def hold_copies(self) -> Iterator[None]:
        """Keep a copy of each proposal until `release_copies`."""
        self._is_holding_copies = True
        try:
            yield
        finally:
            self._is_holding_copies = False

    def release_copies(self) -> None:
        copies, self.held_copies = self.held_copies, []
        for commit in copies:
            self.process.call_soon(self.propose, commit)

    def _draw_link_delay_s(self, host: Host) -> float:
        is_lost = host.loss and self.process.runtime.rng.random() < host.loss
        return 2 * host.rtt_s + 0.2 if is_lost else host.rtt_s

    def _has_quorum(self) -> bool:
        voters = self.list_voters()
        return len(voters) >= self._majority and self.leader in voters

    def _run_heartbeat(self) -> None:
        self.process.call_later(_HEARTBEAT_INTERVAL_S, self._run_heartbeat)
        if not self._has_quorum():
            self.leader = None
            self._elect_leader()
        self._start_replicas()

    def _elect_leader(self) -> None:
        now, rng, voters = self.process.time(), self.process.runtime.rng, self.list_voters()
        if len(voters) < self._majority:
            self._elected_at = None
        elif self._elected_at is None:
            self._elected_at = now + rng.uniform(*_ELECTION_RANGE_S)
        elif now >= self._elected_at:
            self.leader, self._elected_at = rng.choice(voters), None
            proposals, self._held_proposals = self._held_proposals, []
            for commit in proposals:
                commit()

    def _start_replicas(self) -> None:
        now = self.process.time()
        for replica in self.replicas.values():
            if replica.is_voter or not (replica.is_reachable and self._can_start(replica, now)):
                replica.promoted_at = None
            elif replica.promoted_at is None:
                range_s = _RESTART_RANGE_S if replica.has_intact_disk else _CATCH_UP_RANGE_S
                replica.promoted_at = now + self.process.runtime.rng.uniform(*range_s)
            elif now >= replica.promoted_at:
                replica.is_voter = replica.has_intact_disk = True

    def _can_start(self, replica: Replica, now: float) -> bool:
        """Return whether `replica` may start.

        A stale disk needs a leader. Another needs a majority, and waits a while for the rest.
        """
        if not replica.has_intact_disk:
            return self.leader is not None
        if replica.restarted_at is None:
            replica.restarted_at = now
        is_overdue = now - replica.restarted_at >= WITNESS_TIMEOUT_S
        reachable_count = sum(other.is_reachable for other in self.replicas.values())
        return reachable_count >= (self._majority if is_overdue else len(self.replicas))


class SimulatedStore:
    """One router's client of the journal. It implements `journal.store.Store`.

    Like the etcd client it repeats a call that gets no answer, so a transaction may run twice,
    commit although the call fails, or commit long afterwards.
    """

    def __init__(self, journal: SimulatedJournal, host: Host, process: Process) -> None:
        self._journal = journal
        self._host = host
        self._process = process
        self._rng = journal.process.runtime.rng
        self._previous_batch_at = self._batch_at = 0.0
        self._timeout = AnswerTimeout()

    async def transact(self, transaction: Transaction) -> Result:
        if transaction.may_be_stale:
            return await self._read_stale_entries(transaction)
        # As in `CommitQueue`, a transaction that may wait joins the next batch.
        now = self._process.time()
        if self._batch_at <= now:
            self._previous_batch_at, self._batch_at = self._batch_at, math.inf
        due_at = max(now, self._previous_batch_at + transaction.max_delay_s)
        self._batch_at = min(self._batch_at, due_at)
        if delay_s := self._batch_at - now:
            await asyncio.sleep(delay_s)
        is_urgent, apply = transaction.is_urgent, partial(self._apply_transaction, transaction)
        measurement = self._timeout.measure_heartbeat(self._process.time)
        with measurement if is_urgent else contextlib.nullcontext():
            return await self._call_journal(apply, is_urgent=is_urgent)

    def call_before_batch(self, callback: Callable[[], None], max_delay_s: float) -> None:
        callback()

    async def get_status(self) -> StoreStatus:
        return await self._call_journal(self._journal.database.get_status)

    async def reclaim_space(self) -> None:
        await self.get_status()

    async def close(self) -> None:
        """Do nothing, because there is no connection to close."""

    async def _read_stale_entries(self, transaction: Transaction) -> Result:
        """Read from the nearest replica alone."""
        await asyncio.sleep(_MEDIAN_LATENCY_S / 2 + self._host.rtt_s)
        if self._host.is_partitioned or not self._journal.list_voters():
            raise StoreUnavailableError("no replica answered a stale read")
        if self._rng.random() < self._journal.fault_probability:
            raise StoreUnavailableError("every replica that answered a stale read was behind")
        return self._journal.database.apply_transaction(transaction)

    def _apply_transaction(self, transaction: Transaction) -> Result:
        result = self._journal.database.apply_transaction(transaction)
        for observer in self._journal.observers:
            observer(self._process, transaction, result)
        return result

    async def _call_journal(self, operation: Callable[[], _T], *, is_urgent: bool = False) -> _T:
        faulty_attempt_count = 0
        if self._rng.random() < self._journal.fault_probability:
            faulty_attempt_count = self._rng.choice((1, 2, len(_ATTEMPT_TIMEOUTS_S)))
        reply: asyncio.Future[_T | StoreFullError | None]

        def handle_answer(answer: object) -> None:
            _resolve_reply(reply, answer)  # A late answer to an earlier attempt counts too.

        timeouts_s = itertools.chain(_ATTEMPT_TIMEOUTS_S, itertools.repeat(_LATE_ATTEMPT_TIMEOUT_S))
        waited_s = 0.0
        for index, timeout_s in enumerate(timeouts_s):
            if waited_s >= self._timeout.get_timeout_s(is_urgent=is_urgent):
                break
            reply, waited_s = self._process.create_future(), waited_s + timeout_s
            self._send_attempt(operation, handle_answer, is_faulty=index < faulty_attempt_count)
            timer = self._process.call_later(timeout_s, handle_answer, None)
            answer = await reply
            timer.cancel()
            if isinstance(answer, StoreFullError):
                raise answer
            if answer is not None:
                return answer
        raise StoreUnavailableError(f"no answer in {waited_s:g} s")

    def _send_attempt(
        self,
        operation: Callable[[], object],
        handle_answer: Callable[[object], None],
        *,
        is_faulty: bool,
    ) -> None:
        if self._host.is_partitioned or self._rng.random() < self._host.loss:
            return
        journal = self._journal
        one_way_s = (journal.draw_latency_s(self._host) + self._host.rtt_s) / 2
        is_delayed = is_faulty and self._rng.random() < 0.5
        delay_s = _MAX_COMMIT_DELAY_S * self._rng.random() ** 2 if is_delayed else 0.0

        def commit() -> None:
            try:
                answer = operation()
            except StoreFullError as error:
                answer = error
            if not (is_faulty or self._host.is_partitioned):
                due_at = self._process.time() + one_way_s
                due_at += journal.reply_delay_s_by_host.get(self._host.name, 0.0)
                self._process.deliver_at(due_at, handle_answer, answer)

        proposed_at = self._process.time() + one_way_s + delay_s
        journal.process.deliver_at(proposed_at, journal.propose, commit)


def _resolve_reply(reply: asyncio.Future[Any], answer: object) -> None:
    if not reply.done():
        reply.set_result(answer)
