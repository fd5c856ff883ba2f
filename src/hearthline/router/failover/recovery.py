"""Changes of ownership: every unfinished request gets a live owner that can reach its home.

A claim is a compare-and-swap on the record, and a node obeys only the highest revision. So taking a
request from a live owner is as safe as taking it from a dead one, and loses no GPU work.
"""

import asyncio
import contextlib
import logging
import math
import zlib
from collections import defaultdict
from collections.abc import Sequence

from hearthline.journal.records import LARGE_WORK_BYTES, Record, Work
from hearthline.journal.requests import OwnershipLostError, VersionedRecord
from hearthline.protocol.messages import MAX_UNCLAIMED_COUNT, Cancel
from hearthline.protocol.request_ids import parse_metro
from hearthline.router.failover.attempt_hold import hold_attempt
from hearthline.router.failover.byte_limiter import ByteLimiter
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.state import Phase
from hearthline.router.requests.table import RequestTable
from hearthline.store.interface import StoreUnavailableError

_SWEEP_INTERVAL_S_PER_ROUTER = 5.0
_RESWEEP_DELAY_S = 0.5
_NO_FLEET_PASS_COUNT = 12
"""Passes that a router without homes leaves to others before it claims orphans itself."""
_MAX_CLAIM_COUNT = 128
"""The limit on the claims that await their commit."""
_MAX_READ_BYTES = 4 << 20
"""The limit on the prompts being read, for started requests and again for queued flex work."""
_READ_RETRY_TIMEOUT_S = 30.0
_UNCLAIMED_RETRY_DELAY_S = 0.5
_PROBE_TIMEOUT_S = 0.5
"""The time that a probe may take beyond two round trips."""
_MIN_PROBE_POLL_S = 0.005
_MAX_PROBE_POLL_S = 0.05

_logger = logging.getLogger(__name__)


def _is_queued_flex(record: Record) -> bool:
    """Return whether `record` is queued flex work. Only that is created without a node."""
    return record.node_id is None and record.attempt == 1


class Recovery:
    """Adopts the requests of ended sessions, and those that nodes report as unclaimed."""

    def __init__(self, metro: str, dependencies: Dependencies, requests: RequestTable) -> None:
        self._metro = metro
        self._runtime = dependencies.runtime
        self._journal = dependencies.journal
        self._membership = dependencies.membership
        self._readiness = dependencies.readiness
        self._fleet = dependencies.fleet
        self._metrics = dependencies.metrics
        self._has_flex_memory = dependencies.admission.can_adopt_flex
        self._requests = requests
        self._is_due = asyncio.Event()
        self._membership.takeover_listeners.append(self._handle_takeover)
        self._claim_slots = asyncio.Semaphore(_MAX_CLAIM_COUNT)
        self._running_reads = ByteLimiter(_MAX_READ_BYTES)
        self._queued_reads = ByteLimiter(_MAX_READ_BYTES)
        self._adoptions: dict[str, asyncio.Event] = {}
        """An event for the end of each adoption whose claim has been sent, by request ID."""
        self._unclaimed_ids = defaultdict[str, set[str]](set)
        """The requests that each node has reported, and that are being taken over."""
        self._was_sweep_interrupted = False

    def request_sweep(self) -> None:
        if self._membership.session_id in self._membership.list_watchers():
            self._is_due.set()

    def _handle_takeover(self) -> None:
        if any(each.state.phase is Phase.RUNNING for each in self._requests.by_id.values()):
            self._is_due.set()

    def handle_unclaimed(self, node_id: str, request_ids: Sequence[str]) -> None:
        """Take over attempts that their node will soon stop, without waiting for a sweep."""
        pending = self._unclaimed_ids[node_id]
        for request_id in request_ids:
            is_known = request_id in pending or request_id in self._adoptions
            if is_known or parse_metro(request_id) != self._metro:
                continue
            if len(pending) < MAX_UNCLAIMED_COUNT and not self._readiness.is_withdrawn:
                pending.add(request_id)
                self._runtime.spawn_task(self._adopt_unclaimed(node_id, request_id))

    async def run(self) -> None:
        pass_index = 0
        while True:
            interval_s = _SWEEP_INTERVAL_S_PER_ROUTER * max(1, len(self._membership.members))
            with contextlib.suppress(TimeoutError):
                delay_s = self._runtime.add_jitter(_RESWEEP_DELAY_S if pass_index else interval_s)
                await asyncio.wait_for(self._is_due.wait(), delay_s)
            self._is_due.clear()
            has_orphans = await self._sweep_records(pass_index)
            pass_index = pass_index + 1 if has_orphans else 0

    async def wait_for_adoption(self, request_id: str) -> None:
        """Return once this router is not adopting the request."""
        if adoption_end := self._adoptions.get(request_id):
            await adoption_end.wait()

    async def take_over_request(
        self, current: VersionedRecord, *, needs_node: bool, is_owner_down: bool = False
    ) -> bool:
        """Claim a request although its owner may be alive, and return whether that succeeded.

        With `needs_node`, do so only if this router can continue it without a restart. If two
        routers have lost the owner (`is_owner_down`), a link that seems to work is proof enough.
        """
        node_id = current.record.node_id or current.record.previous_node_id
        node = self._fleet.nodes.get(node_id or "")
        needs_probe = needs_node and not (
            is_owner_down and node and not node.health.is_unresponsive
        )
        if needs_probe and not (await self.probe_node(node_id) if node_id else self._fleet.nodes):
            return False
        # A committed claim must be adopted even if the caller is cancelled.
        task = self._runtime.spawn_task(self._adopt_request(current, is_forced=True))
        await asyncio.wait([task])
        is_taken = not task.cancelled() and task.result()
        if is_taken and node_id and not needs_node:  # The node may never tell the previous owner.
            self._runtime.spawn_task(self._membership.announce_takeover())
        return is_taken

    async def probe_node(self, node_id: str) -> bool:
        """Return whether the node answers a ping.

        The link to a dead home may not have timed out yet.
        """
        if not (node := self._fleet.nodes.get(node_id)):
            return False
        sent_at = self._runtime.get_time()
        timeout_at = sent_at + _PROBE_TIMEOUT_S + 2 * node.health.rtt_s
        node.send_ping(sent_at)
        while node.is_open and (now := self._runtime.get_time()) < timeout_at:
            # The checks are most frequent around the time at which the answer is expected.
            distance_s = abs(sent_at + node.health.rtt_s - now)
            await asyncio.sleep(min(max(_MIN_PROBE_POLL_S, distance_s), _MAX_PROBE_POLL_S))
            if node.gpus[0].state_at > sent_at:
                return node.is_open
        return False

    async def _adopt_unclaimed(self, node_id: str, request_id: str) -> None:
        with contextlib.suppress(StoreUnavailableError):
            found = await self._journal.read_record(request_id)
            # A home's word counts only for its own attempts.
            is_running = found and found.record.node_id == node_id
            if found and is_running and request_id not in self._adoptions:
                is_own = found.record.owner == self._membership.session_id
                if not is_own or self._is_orphan(found):
                    await self.take_over_request(found, needs_node=True)
            node = self._fleet.nodes.get(node_id)
            if not found and node and self._membership.is_session_certain:
                # The request has ended, or its first grant has no commit and so no client.
                node.link.send(Cancel(node.allocate_handle(), request_id, 1, revision=0))
        await asyncio.sleep(_UNCLAIMED_RETRY_DELAY_S)
        self._unclaimed_ids[node_id].discard(request_id)

    async def _sweep_records(self, pass_index: int) -> bool:
        """Claim this router's part of the orphans, and return whether there were any."""
        unseen = {name: each for name, each in self._requests.by_id.items() if each.state.revision}
        has_orphans = False
        claims: list[asyncio.Task[bool]] = []
        queued: list[VersionedRecord] = []
        may_restart, self._was_sweep_interrupted = not self._was_sweep_interrupted, False
        try:
            async for page in self._journal.scan_records(
                self._metro, self._runtime.get_wall_time()
            ):
                for current in page:
                    if current.record.owner == self._membership.session_id:
                        unseen.pop(current.request_id, None)
                    is_queued = _is_queued_flex(current.record)
                    if not self._is_orphan(current) or (is_queued and not self._has_flex_memory()):
                        continue
                    has_orphans = True
                    if not self._should_claim(current, pass_index):
                        continue
                    if is_queued:
                        queued.append(current)
                    else:
                        claims.append(self._runtime.spawn_task(self._adopt_request(current)))
                if may_restart and self._is_due.is_set() and not (has_orphans or pass_index):
                    # A session has ended. Most of its records are in the first pages.
                    self._was_sweep_interrupted = True
                    return False
        except StoreUnavailableError:
            has_orphans, unseen = True, {}
        await asyncio.gather(*claims)
        queued.sort(key=lambda each: each.request_id)  # IDs sort by creation time.
        await asyncio.gather(*map(self._runtime.spawn_task, map(self._adopt_request, queued)))
        # A request that waits or runs makes no write, which would show that it was taken over.
        for request in unseen.values():
            if request.state.phase in (Phase.WAITING, Phase.RUNNING):
                request.handle_event(events.OwnershipLost())
        return has_orphans

    def _is_orphan(self, current: VersionedRecord) -> bool:
        """Return whether the record has no live owner.

        This is a guess from stale knowledge. The claim's conditions make it safe.
        """
        owner = current.record.owner
        if owner == self._membership.session_id:
            request_id = current.request_id
            return request_id not in self._requests.by_id and request_id not in self._adoptions
        return owner not in self._membership.members

    def _should_claim(self, orphan: VersionedRecord, pass_index: int) -> bool:
        if not self._fleet.nodes:
            return pass_index >= _NO_FLEET_PASS_COUNT
        if self._readiness.is_starting and orphan.record.node_id not in self._fleet.nodes:
            return False  # Its home may still be waiting for a handshake.
        # The first pass divides the orphans among the watchers. Later ones take what is left.
        watchers = self._membership.list_watchers()
        if pass_index or not watchers:
            return True
        index = zlib.crc32(orphan.request_id.encode()) % len(watchers)
        return watchers[index] == self._membership.session_id

    async def _adopt_request(self, previous: VersionedRecord, *, is_forced: bool = False) -> bool:
        """Claim the record, and then read the prompt, so that no read delays an attempt's claim."""
        request_id, membership = previous.request_id, self._membership
        work_bytes = max(LARGE_WORK_BYTES, previous.record.large_work_bytes)
        is_backlog = _is_queued_flex(previous.record) and not is_forced
        async with contextlib.AsyncExitStack() as stack:
            if is_backlog:
                byte_count = max(2 * LARGE_WORK_BYTES, work_bytes)
                await stack.enter_async_context(self._queued_reads.hold_bytes(byte_count))
            try:
                async with self._claim_slots:
                    if not (session_id := self._get_claiming_session(previous, is_forced)):
                        return False
                    self._adoptions[request_id] = asyncio.Event()
                    stack.callback(lambda: self._adoptions.pop(request_id).set())
                    current = await self._journal.claim_request(
                        previous, session_id, is_forced=is_forced
                    )
                if current.record.node_id:
                    hold = hold_attempt(self._fleet, membership, current)
                    stack.callback(self._runtime.spawn_task(hold).cancel)
                current, work = await self._read_work(current, 0 if is_backlog else work_bytes)
            except OwnershipLostError:
                return False
            except StoreUnavailableError:
                if is_forced:
                    self._is_due.set()  # If the claim has committed, a sweep finds it.
                return False
            if membership.session_id == session_id:
                self._requests.adopt_request(work, current)
                self._metrics.adoptions.inc()
                fields = {"request_id": request_id, "previous_owner": previous.record.owner}
                _logger.info("request adopted", extra=fields)
        return True

    async def _read_work(
        self, current: VersionedRecord, byte_count: int
    ) -> tuple[VersionedRecord, Work]:
        """Repeat the read of a running attempt's large prompt, since a failure ends its hold."""
        record, runtime, timeout_at = current.record, self._runtime, math.inf
        while True:
            try:
                async with contextlib.AsyncExitStack() as stack:
                    if byte_count:
                        await stack.enter_async_context(self._running_reads.hold_bytes(byte_count))
                    return await self._journal.read_claimed_work(current, runtime.get_wall_time())
            except StoreUnavailableError:
                timeout_at = min(timeout_at, runtime.get_time() + _READ_RETRY_TIMEOUT_S)
                is_held = record.node_id and record.owner == self._membership.session_id
                if not (is_held and record.large_work_bytes and runtime.get_time() < timeout_at):
                    raise
            await asyncio.sleep(runtime.add_jitter(_RESWEEP_DELAY_S))

    def _get_claiming_session(self, previous: VersionedRecord, is_forced: bool) -> str | None:
        """Return this router's session, or None if it must not claim `previous` now."""
        adopted = self._requests.by_id.get(previous.request_id)
        if previous.request_id in self._adoptions or (
            adopted and adopted.state.revision > previous.revision
        ):
            return None
        if _is_queued_flex(previous.record) and not (is_forced or self._has_flex_memory()):
            return None  # It stays in the journal, until a router has memory for it.
        is_leaving = self._readiness.is_stopping if is_forced else self._readiness.is_withdrawn
        can_claim = self._membership.is_journal_available and not is_leaving
        return self._membership.session_id if can_claim else None
