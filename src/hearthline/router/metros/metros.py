"""The routers of the other metros: their addresses, clocks and readiness."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from hearthline.router.metros.calls import (
    FORWARD,
    GetStatus,
    Invocation,
    Operation,
    Response,
    RouterStatus,
    Submit,
)
from hearthline.router.metros.load import RouterLoad
from hearthline.router.metros.table import TableReplica
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

_POLL_INTERVAL_S = 1.0
_IDLE_TIMEOUT_S = 600.0
"""A router with homes stops polling this long after it last forwarded. An entry always polls."""
_DISCOVERY_INTERVAL_S = 60.0
"""Without polls, a router asks each metro for its addresses this often."""
_DISCOVERY_RETRY_S = 5.0
_MAX_CLOCK_DRIFT = 0.001
"""Limit on the relative rate of two monotonic clocks."""
_MAX_REPLY_DELAY_S = 0.3
"""One reply that was lost, or read after a stall, must leave the next requests time to search."""


@dataclass(slots=True, eq=False)
class RemoteRouter:
    metro: str
    address: str
    is_ready: bool = True
    """Assumed until the first poll. A failed call clears it until the next poll."""
    status: RouterStatus | None = None
    clock_id: int | None = None
    clock_offset_s: float = 0.0
    """Its clock when it sends a quick reply, less this router's when that arrives."""
    clock_read_at: float = 0.0
    reply_delay_s: float = 0.0
    """How much longer the latest reply travelled than a quick one."""
    round_trip_s: float = 0.0
    """Of the latest poll."""
    table_digest: bytes = b""
    sent_settled_ids: dict[str, str] | None = None
    is_polled: bool = False
    load: RouterLoad = field(default_factory=RouterLoad)

    def record_clock(self, response: Response, now: float) -> None:
        offset_s = response.sent_at - now
        if response.clock_id == self.clock_id:
            drift_s = _MAX_CLOCK_DRIFT * (now - self.clock_read_at)
            offset_s = max(offset_s, self.clock_offset_s - drift_s)
        self.clock_id, self.clock_offset_s, self.clock_read_at = response.clock_id, offset_s, now
        self.reply_delay_s = min(offset_s - (response.sent_at - now), _MAX_REPLY_DELAY_S)


class RemoteMetros:
    def __init__(self, metro: str, runtime: Runtime, peers: Peers, replica: TableReplica) -> None:
        self._metro = metro
        self._runtime = runtime
        self._peers = peers
        self._replica = replica
        self._configured_addresses: Mapping[str, Sequence[str]] = {}
        self._reported_addresses: dict[str, Sequence[str]] = {}
        self._routers: dict[str, dict[str, RemoteRouter]] = {}
        """By metro and address."""
        self.queried_metros: set[str] = set()
        """The configured metros that a call by ID has named."""
        self.used_at = -math.inf
        """When this router last got a client's request, or queried another metro."""
        self.needs_forwarding: Callable[[], bool] = lambda: False
        """Whether this router's readiness depends on polls, which no request would then start."""

    @property
    def has_ready_router(self) -> bool:
        """Only a metro with a weight or a fixed tenant gets new conversations."""
        if not (routing := self._replica.routing):
            return False
        metros = {metro for metro, weight in routing.weights.items() if weight}
        metros.update(routing.tenant_metros.values())
        routers = (router for each in metros for router in self._routers.get(each, {}).values())
        return any(router.is_ready and router.status for router in routers)

    def set_addresses(self, addresses_by_metro: Mapping[str, Sequence[str]]) -> None:
        self._configured_addresses = addresses_by_metro
        self._routers = {metro: self._routers.get(metro, {}) for metro in addresses_by_metro}
        for metro in addresses_by_metro:
            self._update_routers(metro, self._reported_addresses.get(metro, ()))

    def list_addresses(self, metro: str) -> list[str]:
        """Return the configured addresses, and those that a router of `metro` has reported."""
        return list(self._routers.get(metro, ()))

    def list_ready_joining_metros(self) -> list[str]:
        """An unready one may have no journal yet, so waiting for it could block every key."""
        return [
            metro
            for metro in self._list_joining_metros()
            if any(router.is_ready and router.status for router in self._routers[metro].values())
        ]

    def is_router_ready(self, metro: str, address: str) -> bool:
        router = self._routers.get(metro, {}).get(address)
        return router is not None and router.is_ready

    def list_models(self) -> set[str]:
        """Return the models that the latest polls found in the other metros."""
        routers = (router for each in self._routers.values() for router in each.values())
        return {name for router in routers if router.status for name in router.status.models}

    def lacks_model(self, metro: str, model: str) -> bool:
        """An unused metro is not polled, and one without homes has no ready router."""
        if self._replica.is_unused(metro):
            return True
        routers = self._routers.get(metro, {}).values()
        statuses = [router.status for router in routers if router.status]
        return bool(statuses) and all(model not in status.models for status in statuses)

    def is_configured(self, metro: str) -> bool:
        return metro == self._metro or metro in self._configured_addresses

    def select_router(
        self, metro: str, model: str | None, excluded: Collection[RemoteRouter]
    ) -> RemoteRouter | None:
        """Return a random ready router that has `model`. A slow one is less likely.

        With no `model`, the call has no other metro to go to, so a linked unready router will do.
        """
        is_silent = self._peers.is_silent
        routers = [
            router
            for router in self._routers.get(metro, {}).values()
            if router not in excluded and not is_silent(router.address)
        ]
        candidates = [
            router
            for router in routers
            if router.is_ready
            and not (model and router.status and model not in router.status.models)
        ]
        if not candidates and not model:
            candidates = [router for router in routers if router.status]
        weights = [router.load.weight for router in candidates]
        return self._runtime.rng.choices(candidates, weights)[0] if candidates else None

    def is_busy(self, metro: str, model: str) -> bool:
        return any(model in router.load.busy_models for router in self._routers[metro].values())

    def select_less_busy_router(self, router: RemoteRouter, model: str) -> RemoteRouter | None:
        """If `router` is busy, return one of the same metro that is not."""
        routers = self._routers.get(router.metro, {}).values()
        busy_routers = [each for each in routers if model in each.load.busy_models]
        return (
            self.select_router(router.metro, model, busy_routers)
            if router in busy_routers
            else None
        )

    async def invoke(self, router: RemoteRouter, operation: Operation) -> Response:
        """Call `router`, and merge the two tables. Raises `PeerUnavailableError` on silence."""
        replica = self._replica
        table = None if router.table_digest == replica.digest else replica.table
        invocation = Invocation(operation, replica.digest, table)
        try:
            response = await self._peers.call(router.address, FORWARD, invocation)
        except PeerUnavailableError:
            router.is_ready, router.status, router.load = False, None, RouterLoad()
            raise
        router.record_clock(response, self._runtime.get_time())
        router.table_digest, router.load = response.table_digest, response.load
        replica.merge_table(response.table)
        return response

    async def submit(self, router: RemoteRouter, submission: Submission) -> Response:
        """The deadline counts on the callee's clock, so it includes any delay on the way there."""
        if router.clock_id is None:
            await self._update_status(router)
        received_at = submission.received_at + router.clock_offset_s
        forwarded = replace(
            submission,
            received_at=received_at,
            is_forwarded=True,
            reply_delay_s=router.reply_delay_s,
        )
        return await self.invoke(router, Submit(forwarded, router.clock_id or 0))

    async def run(self) -> None:
        while True:
            for routers in self._routers.values() if self._is_forwarding() else ():
                for router in routers.values():
                    if not router.is_polled and self._should_poll(router):
                        router.is_polled = True
                        self._runtime.spawn_task(self._poll_router(router))
            await asyncio.sleep(_POLL_INTERVAL_S / 4)

    async def discover_routers(self) -> None:
        """Learn the addresses of metros that are not polled, with at most one call at a time."""
        get_time, due_times = self._runtime.get_time, dict[str, float]()
        failure_counts = Counter[str]()
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            metros = filter(self._needs_discovery, self._routers)
            metro = min(metros, key=lambda each: due_times.get(each, 0.0), default=None)
            if not metro or get_time() < due_times.get(metro, 0.0):
                continue
            addresses = self.list_addresses(metro)
            address = addresses[failure_counts[metro] % len(addresses)]
            if await self._fetch_addresses(metro, address):
                due_times[metro] = get_time() + _DISCOVERY_INTERVAL_S
            else:
                failure_counts[metro] += 1
                due_times[metro] = get_time() + _DISCOVERY_RETRY_S

    def _needs_discovery(self, metro: str) -> bool:
        """A drained metro may still store responses. An entry has never had any."""
        if (table := self._replica.table) and self._replica.is_unused(metro):
            has_served = metro in self.queried_metros or bool(self._reported_addresses.get(metro))
            return has_served or any(each.weights.get(metro) for each in table.routings.values())
        return not self._is_forwarding()

    async def _fetch_addresses(self, metro: str, address: str) -> bool:
        """Return whether a ready router answered. Its status is not kept, as it would go stale."""
        invocation = Invocation(GetStatus(), self._replica.digest)
        with contextlib.suppress(PeerUnavailableError):
            response = await self._peers.call(address, FORWARD, invocation)
            if (status := response.status) and status.is_ready:
                self._update_routers(metro, status.link_addresses)
                return True
        return False

    def _is_forwarding(self) -> bool:
        routing = self._replica.routing
        is_used = self._runtime.get_time() - self.used_at < _IDLE_TIMEOUT_S
        return routing is not None and (
            is_used
            or not routing.weights.get(self._metro)
            or self.needs_forwarding()
            or bool(self._list_joining_metros())
        )

    def _list_joining_metros(self) -> list[str]:
        """Return the configured metros outside the table that may hold idempotency keys."""
        if not (table := self._replica.table):
            return []
        settled_ids, metros = (
            self._replica.settled_ids,
            self._routers.keys() - table.current.weights.keys(),
        )
        return sorted(each for each in metros if settled_ids.get(each, "") < min(table.routings))

    def _should_poll(self, router: RemoteRouter) -> bool:
        """A router of an unused metro, such as another entry, is polled only after a failure."""
        if self._replica.is_unused(router.metro) and (router.is_ready or router.status):
            return False
        return self._is_forwarding() and router in self._routers.get(router.metro, {}).values()

    async def _poll_router(self, router: RemoteRouter) -> None:
        while self._should_poll(router):
            with contextlib.suppress(PeerUnavailableError):
                await self._update_status(router)
            await asyncio.sleep(self._runtime.add_jitter(_POLL_INTERVAL_S))
        router.is_polled, router.is_ready, router.status = False, True, None

    async def _update_status(self, router: RemoteRouter) -> None:
        settled_ids, digest = self._replica.settled_ids, self._replica.digest
        is_known = router.status and router.sent_settled_ids is settled_ids
        sent_at = self._runtime.get_time()
        response = await self.invoke(router, GetStatus(None if is_known else settled_ids))
        router.round_trip_s = self._runtime.get_time() - sent_at
        router.sent_settled_ids = settled_ids if response.table_digest == digest else None
        if status := response.status:
            router.status, router.is_ready = status, status.is_ready
            if status.is_ready:
                self._update_routers(router.metro, status.link_addresses)
            # `invoke` has merged every routing that the metro knew when it settled.
            self._replica.record_settlements({router.metro: status.settled_id})

    def _update_routers(self, metro: str, reported_addresses: Sequence[str]) -> None:
        if (known := self._routers.get(metro)) is not None:
            self._reported_addresses[metro] = reported_addresses
            addresses = (*self._configured_addresses[metro], *reported_addresses)
            self._routers[metro] = {a: known.get(a) or RemoteRouter(metro, a) for a in addresses}
