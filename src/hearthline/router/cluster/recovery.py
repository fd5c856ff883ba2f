"""Changes of ownership: every unfinished request gets a live owner that can reach its home.

A claim is a compare-and-swap on the record, and a node obeys only the highest revision. So taking a
request from a live owner is as safe as taking it from a dead one, and loses no GPU work.
"""

import asyncio
import contextlib
import logging
import math
import zlib

import msgspec

from hearthline.journal.requests import OwnershipLostError, VersionedRecord
from hearthline.journal.sessions import Membership
from hearthline.journal.store import StoreUnavailableError
from hearthline.protocol.peer_messages import Method
from hearthline.router.cluster.peers import Peers, PeerUnavailableError, PeerVersionError
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.state import Phase
from hearthline.router.requests.table import RequestTable
from hearthline.runtime import Runtime

_SWEEP_INTERVAL_S_PER_ROUTER = 5.0
_RESWEEP_DELAY_S = 0.5
_NO_FLEET_PASS_COUNT = 12
"""Passes that a router without homes leaves to others before it claims orphans itself."""
_CLAIM_CONCURRENCY = 64
_TRANSFER_PEER_COUNT = 4
_PROBE_TIMEOUT_S = 0.5
"""Beyond two round trips."""
_PROBE_POLL_INTERVAL_S = 0.05
_ISOLATION_TIMEOUT_S = 2.0

_logger = logging.getLogger(__name__)


async def transfer_request(
    runtime: Runtime, membership: Membership, peers: Peers, request_id: str, revision: int
) -> bool | None:
    """Return whether a router that reaches its home took the request, or None if none answered."""
    own = membership.members.get(membership.session_id or "")
    addresses = [
        member.link_address
        for member in membership.members.values()
        if own and member.link_address != own.link_address
    ]
    sample = runtime.rng.sample(addresses, min(_TRANSFER_PEER_COUNT, len(addresses)))
    payload = msgspec.msgpack.encode((request_id, revision))
    answers = await asyncio.gather(*(_offer_transfer(peers, each, payload) for each in sample))
    return any(answers) if answers.count(None) < len(answers) or not answers else None


async def _offer_transfer(peers: Peers, address: str, payload: bytes) -> bool | None:
    try:
        answer = await peers.invoke(address, Method.TRANSFER, payload)
    except PeerVersionError:
        return False
    except PeerUnavailableError:
        return None
    return msgspec.msgpack.decode(answer, type=bool)


class Recovery:
    def __init__(self, metro: str, dependencies: Dependencies, requests: RequestTable) -> None:
        self._metro = metro
        self._runtime = dependencies.runtime
        self._journal = dependencies.journal
        self._membership = dependencies.membership
        self._readiness = dependencies.readiness
        self._fleet = dependencies.fleet
        self._metrics = dependencies.metrics
        self._transfer_request = dependencies.transfer_request
        self._requests = requests
        self._is_due = asyncio.Event()
        self._claim_slots = asyncio.Semaphore(_CLAIM_CONCURRENCY)
        self._isolation_check_at = math.inf

    def request_sweep(self) -> None:
        if self._membership.session_id in self._membership.list_watchers():
            self._is_due.set()

    def handle_tick(self, now: float) -> None:
        is_due = now >= self._isolation_check_at
        if self._fleet.nodes or not self._requests.by_id or is_due:
            self._isolation_check_at = now + _ISOLATION_TIMEOUT_S
        if is_due and not self._fleet.nodes:
            self._runtime.spawn_task(self._check_isolation())

    async def run(self) -> None:
        pass_index = 0
        while True:
            interval_s = _SWEEP_INTERVAL_S_PER_ROUTER * max(1, len(self._membership.members))
            with contextlib.suppress(TimeoutError):
                delay_s = self._runtime.add_jitter(_RESWEEP_DELAY_S if pass_index else interval_s)
                await asyncio.wait_for(self._is_due.wait(), delay_s)
            self._is_due.clear()
            try:
                has_orphans = await self._sweep_records(pass_index)
            except StoreUnavailableError:
                has_orphans = True
            pass_index = pass_index + 1 if has_orphans else 0

    async def answer_transfer(self, payload: bytes) -> bytes:
        request_id, revision = msgspec.msgpack.decode(payload, type=tuple[str, int])
        # A committed claim must be adopted even if the caller's link closes.
        task = self._runtime.spawn_task(self._accept_transfer(request_id, revision))
        return msgspec.msgpack.encode(await asyncio.shield(task))

    async def _accept_transfer(self, request_id: str, revision: int) -> bool:
        """With an empty `request_id`, return whether any home is linked."""
        if not self._fleet.nodes or self._readiness.is_withdrawn:
            return False
        if not request_id:
            return True
        try:
            found = await self._journal.read_record(request_id)
        except StoreUnavailableError:
            return False
        if not found or found.revision != revision:
            return False
        return await self.take_over_request(found, needs_node=True)

    async def take_over_request(self, current: VersionedRecord, *, needs_node: bool) -> bool:
        """Claim a request although its owner may be alive, and return whether that succeeded.

        With `needs_node`, do so only if this router can continue it without a restart.
        """
        node_id = current.record.node_id or current.record.previous_node_id
        if needs_node and not (await self._probe_node(node_id) if node_id else self._fleet.nodes):
            return False
        return await self._adopt_request(current, is_forced=True)

    async def _probe_node(self, node_id: str) -> bool:
        """The link to a dead home may not have timed out yet."""
        if not (node := self._fleet.nodes.get(node_id)):
            return False
        sent_at = self._runtime.get_time()
        timeout_at = sent_at + _PROBE_TIMEOUT_S + 2 * node.health.rtt_s
        node.send_ping(sent_at)
        while node.is_open and self._runtime.get_time() < timeout_at:
            await asyncio.sleep(_PROBE_POLL_INTERVAL_S)
            if node.gpus[0].state_at > sent_at:
                return node.is_open
        return False

    async def _check_isolation(self) -> None:
        """Without homes, keep the requests only if another router answers and has none either."""
        if await self._transfer_request("", 0) is not False and not self._fleet.nodes:
            _logger.warning("no home is linked, so other routers take over the requests")
            await self._membership.resign()

    async def _sweep_records(self, pass_index: int) -> bool:
        """Claim this router's part of the orphans, and return whether there were any."""
        unseen = {name: each for name, each in self._requests.by_id.items() if each.state.revision}
        has_orphans = False
        claims: list[asyncio.Task[bool]] = []
        try:
            async for page in self._journal.scan_records(
                self._metro, self._runtime.get_wall_time()
            ):
                for current in page:
                    if current.record.owner == self._membership.session_id:
                        unseen.pop(current.request_id, None)
                    if self._is_orphan(current):
                        has_orphans = True
                        if self._should_claim(current, pass_index):
                            claims.append(self._runtime.spawn_task(self._adopt_request(current)))
                if self._is_due.is_set() and not (has_orphans or pass_index):
                    return False  # A session has ended. Most of its records are in the first pages.
        finally:
            await asyncio.gather(*claims)
        # A request that waits for a node makes no write, which would show that it was taken over.
        for request in unseen.values():
            if request.state.phase is Phase.WAITING:
                request.handle_event(events.OwnershipLost())
        return has_orphans

    def _is_orphan(self, current: VersionedRecord) -> bool:
        """This is a guess from stale knowledge. The claim's conditions make it safe."""
        owner = current.record.owner
        if owner == self._membership.session_id:
            return current.request_id not in self._requests.by_id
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
        membership = self._membership
        async with self._claim_slots:
            session_id = membership.session_id
            is_leaving = self._readiness.is_stopping if is_forced else self._readiness.is_withdrawn
            if not session_id or is_leaving or not membership.is_journal_available:
                return False
            try:
                current, work = await self._journal.claim_request(
                    previous, session_id, self._runtime.get_wall_time(), is_forced=is_forced
                )
            except OwnershipLostError:
                return False
            except StoreUnavailableError:
                if is_forced:
                    self._is_due.set()  # If the claim committed after all, a sweep finds it.
                return False
        if membership.session_id == session_id:
            self._requests.adopt_request(work, current)
            self._metrics.adoptions.inc()
            fields = {"request_id": previous.request_id, "previous_owner": previous.record.owner}
            _logger.info("request adopted", extra=fields)
        return True
