"""A live owner hands a request to a router that has a link which the owner lacks."""

import asyncio
import contextlib
import logging
import math

from msgspec.structs import replace

from hearthline.protocol.messages import LINK_TIMEOUT_S, UNCLAIMED_TIMEOUT_S, Fields
from hearthline.router.failover.recovery import Recovery
from hearthline.router.fleet.node_link import GpuKind
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.state import Phase
from hearthline.router.requests.table import RequestTable
from hearthline.router.rpc.methods import Method, PeerUnavailableError, Request, Response
from hearthline.router.rpc.peers import Peers
from hearthline.store.interface import StoreUnavailableError

_TRANSFER_PEER_COUNT = 4
_OFFER_RETRY_DELAY_S = 0.3
_REDIAL_TIMEOUT_S = UNCLAIMED_TIMEOUT_S - LINK_TIMEOUT_S - 1.0
"""The time from a link's timeout until a second before its home stops the attempts."""
_REDIAL_POLL_INTERVAL_S = 0.1
_ISOLATION_TIMEOUT_S = 2.0
_WAIT_CHECK_INTERVAL_S = 2.0
"""A request is offered once two consecutive checks have found it waiting."""
_MAX_LISTED_GPU_COUNT = 4096
_MAX_WAITING_OFFER_COUNT = 64
"""The limit on the waiting requests that one check offers."""

_logger = logging.getLogger(__name__)


class _FreeGpu(Fields, frozen=True):
    node_id: str
    kind: GpuKind
    free_slots: int
    is_idle: bool
    """Whether it would pull flex work."""


class _Offer(Fields, frozen=True):
    request_id: str
    revision: int
    is_waiting: bool = False
    """The request has no home, and its owner has stopped the previous attempt."""


_HAS_HOMES = Method[None, bool]("has_homes", None, bool)
_PROBE_HOME = Method[str, bool]("probe_home", str, bool)
"""Returns whether the callee reaches the home with this ID."""
_LIST_FREE_GPUS = Method[None, list[_FreeGpu]]("list_free_gpus", None, list[_FreeGpu])
_OFFER_REQUEST = Method[_Offer, bool]("offer_request", _Offer, bool)
"""Returns whether the callee has taken the request. It must reach the record's home, if any."""


class Transfers:
    """Offers requests to other routers of the metro, and answers their offers."""

    def __init__(
        self, dependencies: Dependencies, requests: RequestTable, peers: Peers, recovery: Recovery
    ) -> None:
        self._runtime = dependencies.runtime
        self._journal = dependencies.journal
        self._membership = dependencies.membership
        self._readiness = dependencies.readiness
        self._fleet = dependencies.fleet
        self._requests = requests
        self._peers = peers
        self._recovery = recovery
        self._isolation_check_at = math.inf
        peers.register_handler(_HAS_HOMES, self._report_homes)
        peers.register_handler(_PROBE_HOME, self._probe_home)
        peers.register_handler(_LIST_FREE_GPUS, self._list_free_gpus)
        peers.register_handler(_OFFER_REQUEST, self._take_request)

    def handle_tick(self, now: float) -> None:
        is_due = now >= self._isolation_check_at
        if self._fleet.nodes or not self._requests.by_id or is_due:
            self._isolation_check_at = now + _ISOLATION_TIMEOUT_S
        if is_due and not self._fleet.nodes:
            self._runtime.spawn_task(self._check_isolation())

    async def run(self) -> None:
        previous: dict[str, int] = {}
        while True:
            await asyncio.sleep(_WAIT_CHECK_INTERVAL_S)
            current = {
                request_id: request.state.revision
                for request_id, request in self._requests.by_id.items()
                if request.state.phase is Phase.WAITING
            }
            unchanged = {name: each for name, each in current.items() if previous.get(name) == each}
            previous = current
            if unchanged and (addresses := self._sample_addresses()):
                await self._offer_waiting_requests(addresses[0], unchanged)

    async def transfer_request(self, request_id: str, revision: int, may_redial: bool) -> bool:
        """Return whether a router that reaches its home took the request.

        With `may_redial`, that may be this router, after the same agent has redialled.
        """
        get_time = self._runtime.get_time
        timeout_at = get_time() + _REDIAL_TIMEOUT_S
        if await self._offer_request(request_id, revision):
            return True
        while may_redial and get_time() < timeout_at:
            await asyncio.sleep(_REDIAL_POLL_INTERVAL_S)
            if not (request := self._get_request(request_id, revision, Phase.TRANSFERRING)):
                break
            node = self._fleet.nodes.get(request.state.record.node_id or "")
            if node and request.has_agent_restarted(node):
                break  # An adoption would only lose what this owner knows about the relayed text.
            if node and not node.health.is_unresponsive:
                is_taken = await self._take_request(_Offer(request_id, revision))
                return is_taken or await self._offer_request(request_id, revision)
        return False

    async def _offer_request(self, request_id: str, revision: int) -> bool:
        """Return whether another router took the request.

        A router that reaches the home may have declined for want of the journal, so the offer is
        repeated for as long as the node keeps the attempt.
        """
        timeout_at = self._runtime.get_time() + UNCLAIMED_TIMEOUT_S
        while request := self._get_request(request_id, revision, Phase.TRANSFERRING):
            addresses, record = self._sample_addresses(), request.state.record
            node_id = record.node_id or record.previous_node_id or ""
            offers, probes = await asyncio.gather(
                self._ask_peers(addresses, _OFFER_REQUEST, _Offer(request_id, revision)),
                self._ask_peers(addresses, _PROBE_HOME, node_id),
            )
            if any(offers) or not any(probes) or self._runtime.get_time() > timeout_at:
                return any(offers)
            with contextlib.suppress(StoreUnavailableError):
                found = await self._journal.read_record(request_id)
                if not found or found.revision != revision:
                    break
            await asyncio.sleep(self._runtime.add_jitter(_OFFER_RETRY_DELAY_S))
        return False

    @property
    def _can_take_requests(self) -> bool:
        return bool(self._fleet.nodes) and not self._readiness.is_withdrawn

    async def _report_homes(self, _: None) -> bool:
        """If every home has gone, this router's idle links can outlast all of the caller's."""
        nodes = self._fleet.nodes.values()
        return self._can_take_requests and not all(node.health.is_unresponsive for node in nodes)

    async def _probe_home(self, node_id: str) -> bool:
        return self._can_take_requests and await self._recovery.probe_node(node_id)

    async def _take_request(self, offer: _Offer) -> bool:
        if not self._can_take_requests:
            return False
        try:
            found = await self._journal.read_record(offer.request_id)
        except StoreUnavailableError:
            return False
        if not found or found.revision != offer.revision:
            return False
        if offer.is_waiting:
            found = replace(found, record=replace(found.record, previous_node_id=None))
        return await self._recovery.take_over_request(found, needs_node=True)

    async def _list_free_gpus(self, _: None) -> list[_FreeGpu]:
        if not self._can_take_requests:
            return []
        return [
            _FreeGpu(
                node.node_id,
                gpu.kind,
                gpu.state.allowed_slots - gpu.state.used_slots,
                is_idle=not gpu.state.used_slots + gpu.state.flex_slots,
            )
            for node in self._fleet.nodes.values()
            for gpu in node.gpus
            if gpu.state.allowed_slots > gpu.state.used_slots
            and (pool := self._fleet.get_pool(gpu.info.model))
            and pool.is_usable(gpu)
        ][:_MAX_LISTED_GPU_COUNT]

    async def _offer_waiting_requests(self, address: str, revisions: dict[str, int]) -> None:
        """Offer one request for each free slot that only the router at `address` reaches."""
        gpus = await self._ask_peer(address, _LIST_FREE_GPUS, None) or []
        slot_counts = {
            index: gpu.free_slots
            for index, gpu in enumerate(gpus)
            if gpu.node_id not in self._fleet.nodes
        }
        waiting = [self._get_request(*each, Phase.WAITING) for each in revisions.items()]
        offered: list[OwnedRequest] = []
        for request in sorted(filter(None, waiting), key=_rank_request):
            index = next((each for each in slot_counts if _is_suitable(gpus[each], request)), None)
            if index is not None and len(offered) < _MAX_WAITING_OFFER_COUNT:
                offered.append(request)
                slot_counts[index] -= 1
                if not slot_counts[index]:
                    del slot_counts[index]
        await asyncio.gather(*(self._offer_waiting_request(address, each) for each in offered))

    async def _offer_waiting_request(self, address: str, request: OwnedRequest) -> None:
        offer = _Offer(request.info.request_id, request.state.revision, is_waiting=True)
        if await self._ask_peer(address, _OFFER_REQUEST, offer):
            request.handle_event(events.OwnershipLost())

    async def _check_isolation(self) -> None:
        """End the session of a router that alone has no home.

        Without homes, keep the requests only if another router answers and has none either.
        """
        answers = await self._ask_peers(self._sample_addresses(), _HAS_HOMES, None)
        is_unanswered = answers and answers.count(None) == len(answers)
        if (any(answers) or is_unanswered) and not self._fleet.nodes:
            _logger.warning("no home is linked, so other routers take over the requests")
            await self._membership.end_session()

    def _get_request(self, request_id: str, revision: int, phase: Phase) -> OwnedRequest | None:
        request = self._requests.by_id.get(request_id)
        if request and request.state.revision == revision and request.state.phase is phase:
            return request
        return None

    def _sample_addresses(self) -> list[str]:
        members = self._membership.members
        own = members.get(self._membership.session_id or "")
        addresses = [
            member.link_address
            for member in members.values()
            if own and member.link_address != own.link_address
        ]
        return self._runtime.rng.sample(addresses, min(_TRANSFER_PEER_COUNT, len(addresses)))

    async def _ask_peers(
        self, addresses: list[str], method: Method[Request, Response], request: Request
    ) -> list[Response | None]:
        return await asyncio.gather(*(self._ask_peer(each, method, request) for each in addresses))

    async def _ask_peer(
        self, address: str, method: Method[Request, Response], request: Request
    ) -> Response | None:
        """Return None if the peer did not answer."""
        try:
            return await self._peers.call(address, method, request)
        except PeerUnavailableError:
            return None


def _rank_request(request: OwnedRequest) -> tuple[bool, float]:
    return request.info.is_flex, request.info.created_at


def _is_suitable(gpu: _FreeGpu, request: OwnedRequest) -> bool:
    demand = request.build_demand()
    return (
        gpu.kind.model == demand.model
        and gpu.kind.can_serve(demand.prompt.features.capabilities)
        and gpu.kind.context_tokens >= max(demand.prompt.token_count, demand.min_context_tokens)
        and demand.allows_node(gpu.node_id, gpu.kind.is_local)
        and (gpu.is_idle or not request.info.is_flex)
    )
