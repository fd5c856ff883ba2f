"""The routers of the other metros: their addresses, clocks and readiness."""

import asyncio
import contextlib
import math
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from hearthline.journal.records import Outcome, RequestInfo
from hearthline.journal.sessions import Membership
from hearthline.registry.routing import Route, Routing
from hearthline.router import failures
from hearthline.router.metros.calls import (
    GET_STATUS,
    SUBMIT,
    SUBMIT_OVER_LONG_LINK,
    ForwardedSubmission,
    GpuLimits,
    RouterReport,
    RouterStatus,
    SubmissionAnswer,
    SubmissionEnd,
    SubmissionItem,
)
from hearthline.router.metros.load import RouterLoad, weigh_loop_lags
from hearthline.router.metros.proximity import compute_preference_exponent, weigh_path_delays
from hearthline.router.metros.subsets import count_used_routers, rank_routers
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.router.rpc.queries import is_same_request
from hearthline.runtime import Runtime

_POLL_INTERVAL_S = 1.0
_MAX_FIRST_POLL_COUNT = 64
"""Limit on the concurrent polls of routers without a status, each of which may need a dial."""
_MAX_NEW_POLL_COUNT = 12
"""Limit on the polls that start in a quarter of `_POLL_INTERVAL_S`. A dial takes 2 to 5 ms."""
_IDENTITY_SAMPLE_COUNT = 3
"""How many metros a new journal asks for their store. Each dial leaves a link to keep alive."""
_IDLE_TIMEOUT_S = 600.0
"""A router with homes stops polling this long after it last forwarded. An entry always polls."""
_DISCOVERY_INTERVAL_S = 60.0
"""How often a router that does not poll asks each metro for its addresses."""
_DISCOVERY_RETRY_S = 5.0
_MAX_CLOCK_DRIFT = 0.001
"""Limit on the relative rate of two monotonic clocks."""
_MAX_QUIET_S = 0.1
"""A router that is quiet for longer after a call gets no new work while another is answering."""
_LONG_RTT_S = 0.45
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
    """The remote clock when it sends a quick reply, less this router's when that arrives."""
    clock_read_at: float = 0.0
    reply_delay_s: float = 0.0
    """How much longer the latest reply travelled than a quick one."""
    round_trip_s: float = 0.0
    """The round-trip time of the latest poll."""
    is_polled: bool = False
    is_spare: bool = False
    """Whether it is outside this router's subset: not polled, and called only if the others fail.
    """
    load: RouterLoad = field(default_factory=RouterLoad)

    @property
    def path_delay_s(self) -> float | None:
        """The network's part of a first token's time: the hop, a reservation and a grant."""
        return self.round_trip_s + 2 * self.status.home_rtt_s if self.status else None

    def record_failure(self) -> None:
        self.is_ready, self.status, self.load = False, None, RouterLoad()

    def record_report(self, report: RouterReport, called_at: float, now: float) -> None:
        """Update the clock's offset from `report`, which was sent between `called_at` and `now`."""
        offset_s = report.sent_at - now
        earlier_offset_s = self.clock_offset_s - _MAX_CLOCK_DRIFT * (now - self.clock_read_at)
        # A larger offset is impossible, unless a suspension has stopped the remote clock since.
        if report.clock_id == self.clock_id and earlier_offset_s <= report.sent_at - called_at:
            offset_s = max(offset_s, earlier_offset_s)
        self.clock_id, self.clock_offset_s, self.clock_read_at = report.clock_id, offset_s, now
        self.reply_delay_s = min(offset_s - (report.sent_at - now), _MAX_REPLY_DELAY_S)
        self.load = report.load


class RemoteMetros:
    """Polls and calls the routers of other metros, and selects one for each submission."""

    def __init__(
        self,
        metro: str,
        runtime: Runtime,
        membership: Membership,
        peers: Peers,
        get_routing: Callable[[], Routing | None],
    ) -> None:
        self._membership = membership
        self._first_polls = asyncio.Semaphore(_MAX_FIRST_POLL_COUNT)
        self._metro = metro
        self._runtime = runtime
        self._peers = peers
        self._get_routing = get_routing
        self._configured_addresses: Mapping[str, Sequence[str]] = {}
        self._reported_addresses: dict[str, Sequence[str]] = {}
        self._reported_models: dict[str, Collection[str]] = {}
        """The models in each metro's latest status from a ready router."""
        self._routers: dict[str, dict[str, RemoteRouter]] = {}
        """The routers by metro and address."""
        self.store_identities: dict[str, bytes] = {}
        """The identity of the object store in each metro's latest status."""
        self.submission_count = 0
        """The `SUBMIT` calls in progress."""
        self.used_at = -math.inf
        """When this router last got a client's submission.

        Nothing else starts the polls, whose dials would stall every owner after a fault (K1082).
        """
        self.needs_forwarding: Callable[[], bool] = lambda: False
        """Whether this router's readiness depends on polls, which no request would then start."""

    @property
    def has_ready_router(self) -> bool:
        """Whether a metro that takes new conversations has a ready router.

        Only a metro with a weight or a fixed tenant gets new conversations.
        """
        if not (routing := self._get_routing()):
            return False
        metros = routing.list_serving_metros()
        routers = (router for each in metros for router in self._routers.get(each, {}).values())
        return any(router.is_ready and router.status for router in routers)

    def is_lost(self, metro: str | None) -> bool:
        routing = self._get_routing()
        return bool(routing and metro in routing.lost_metros)

    def set_addresses(self, addresses_by_metro: Mapping[str, Sequence[str]]) -> None:
        self._configured_addresses = addresses_by_metro
        self._routers = {metro: self._routers.get(metro, {}) for metro in addresses_by_metro}
        self.store_identities = {
            m: i for m, i in self.store_identities.items() if m in self._routers
        }
        for metro in addresses_by_metro:
            self._update_routers(metro, self._reported_addresses.get(metro, ()))

    def list_addresses(self, metro: str) -> list[str]:
        """Return the configured addresses, and those that a router of `metro` has reported.

        Those that have moved to another metro are omitted, unless all have.
        """
        addresses = list(self._routers.get(metro, ()))
        return [a for a in addresses if not self._peers.is_other_metro(a, metro)] or addresses

    def is_router_ready(self, metro: str, address: str) -> bool:
        router = self._routers.get(metro, {}).get(address)
        return router is not None and router.is_ready

    def list_models(self) -> set[str]:
        """Return the models that the latest polls found in the other metros."""
        routers = (router for each in self._routers.values() for router in each.values())
        return {name for router in routers if router.status for name in router.status.models}

    def count_slots(self, metro: str, model: str) -> int:
        """Return the most that any router of `metro` reported in its latest poll."""
        statuses = [each.status for each in self._routers.get(metro, {}).values() if each.status]
        return max((each.slot_counts.get(model, 0) for each in statuses), default=0)

    def is_unused(self, metro: str) -> bool:
        """Return whether the forwarding table gives `metro` no weight and no fixed tenant."""
        routing = self._get_routing()
        return routing is not None and not routing.is_serving(metro)

    def lacks_model(self, metro: str, model: str) -> bool:
        """Return whether `metro` reports no GPU of `model`.

        A metro without homes has no ready router, but reports its models.
        """
        routers = self._routers.get(metro, {}).values()
        statuses = [router.status for router in routers if router.status and not router.is_spare]
        return bool(statuses) and all(model not in status.models for status in statuses)

    def list_gpu_limits(self, metro: str, model: str) -> list[GpuLimits]:
        routers = self._routers.get(metro, {}).values()
        statuses = [router.status for router in routers if router.status and not router.is_spare]
        return [each for status in statuses for each in status.gpu_limits.get(model, ())]

    def _may_serve(self, router: RemoteRouter, model: str) -> bool:
        """Return whether `router` may have `model`. An unpolled one has the models of its metro."""
        if router.status and not router.is_spare:
            return model in router.status.models
        return model in self._reported_models.get(router.metro, (model,))

    def select_router(
        self,
        metro: str,
        model: str | None,
        excluded: Collection[RemoteRouter | None],
        prompt_tokens: int = 0,
    ) -> RemoteRouter | None:
        """Return a random ready router that has `model`. A slow or distant one is less likely.

        With no `model`, the call has no other metro to go to, so a linked unready router will do.
        """
        is_silent = self._peers.is_silent
        routers = [
            router
            for router in self._routers.get(metro, {}).values()
            if router not in excluded and not is_silent(router.address)
        ]
        candidates = [r for r in routers if r.is_ready and (not model or self._may_serve(r, model))]
        if not candidates and not model:
            candidates = [router for router in routers if router.status]
        candidates = list(filter(self._is_answering, candidates)) or candidates
        candidates = [router for router in candidates if not router.is_spare] or candidates
        path_factors = weigh_path_delays([router.path_delay_s for router in candidates])
        lag_factors = weigh_loop_lags([router.load.loop_lag_s for router in candidates])
        exponent = compute_preference_exponent(prompt_tokens)
        weights = [
            router.load.weight * (path * lag) ** exponent
            for router, path, lag in zip(candidates, path_factors, lag_factors, strict=True)
        ]
        return self._runtime.rng.choices(candidates, weights)[0] if candidates else None

    def _is_answering(self, router: RemoteRouter) -> bool:
        return self._peers.measure_quiet_s(router.address) <= router.round_trip_s + _MAX_QUIET_S

    def has_capacity(self, metro: str, model: str) -> bool:
        """Return whether a ready router of `metro` has `model`, and none is refusing it."""
        routers = self._routers.get(metro, {}).values()
        is_served = any(each.is_ready and self._may_serve(each, model) for each in routers)
        return is_served and not self.is_busy(metro, model)

    def is_busy(self, metro: str, model: str) -> bool:
        routers = self._routers[metro].values()
        return any(model in router.load.busy_models and not router.is_spare for router in routers)

    def select_less_busy_router(self, router: RemoteRouter, model: str) -> RemoteRouter | None:
        """Return a router of the same metro that is not busy, if `router` is."""
        routers = self._routers.get(router.metro, {}).values()
        busy_routers = [each for each in routers if model in each.load.busy_models]
        return (
            self.select_router(router.metro, model, busy_routers)
            if router in busy_routers
            else None
        )

    async def submit(
        self,
        router: RemoteRouter,
        submission: Submission,
        handle_item: Callable[[SubmissionItem], None],
        has_alternative: bool,
    ) -> Outcome | None:
        """Run the `SUBMIT` call. Its `SubmissionAnswer` always goes to `handle_item`.

        The deadline counts on the callee's clock, so it includes any delay on the way there.
        """
        has_answer, called_at = False, self._runtime.get_time()
        info: RequestInfo | None = None

        def receive_item(item: SubmissionItem) -> None:
            nonlocal has_answer, info
            if isinstance(item, SubmissionAnswer):
                if item.info and item.info.tenant != submission.tenant:
                    # This router would otherwise read that tenant's request for its client.
                    failure = failures.describe_unavailable_metro(router.metro)
                    item = SubmissionAnswer(item.report, failure)
                info = info or item.info
                has_answer = True
                router.record_report(item.report, called_at, self._runtime.get_time())
            handle_item(item)

        self.submission_count += 1
        try:
            if router.clock_id is None:
                await self._update_status(router)
            received_at = submission.received_at + router.clock_offset_s
            submission = replace(
                submission,
                received_at=received_at,
                reply_delay_s=router.reply_delay_s,
                route=Route(submission.route.digest, submission.route.metro),
            )
            forwarded = ForwardedSubmission(submission, router.clock_id or 0, has_alternative)
            method = SUBMIT_OVER_LONG_LINK if router.round_trip_s > _LONG_RTT_S else SUBMIT
            response = await self._peers.call_stream(
                router.address, method, forwarded, receive_item, metro=router.metro
            )
        except PeerUnavailableError:
            if not has_answer:
                router.record_failure()
            raise
        finally:
            self.submission_count -= 1
        if isinstance(response, SubmissionEnd):
            outcome = response.outcome
            return outcome if outcome and info and is_same_request(outcome.info, info) else None
        receive_item(response)
        return None

    async def run(self) -> None:
        while True:
            if self._is_forwarding():
                self._select_subsets()
                for router in self._list_unpolled_routers()[:_MAX_NEW_POLL_COUNT]:
                    router.is_polled = True
                    self._runtime.spawn_task(self._poll_router(router))
            await asyncio.sleep(_POLL_INTERVAL_S / 4)

    def _list_unpolled_routers(self) -> list[RemoteRouter]:
        """Return the routers whose polls must start, with the least polled metros' first."""
        ranks: dict[RemoteRouter, int] = {}
        for routers in self._routers.values():
            unpolled = [r for r in routers.values() if not r.is_polled and self._should_poll(r)]
            if unpolled:
                polled_count = sum(router.is_polled for router in routers.values())
                ranks.update((r, rank) for rank, r in enumerate(unpolled, polled_count))
        return sorted(ranks, key=ranks.__getitem__)

    def _select_subsets(self) -> None:
        """Select the routers of each metro that this router polls.

        An unready router stays in its subset, beside a substitute, so it is still polled.
        """
        members = self._membership.members
        if not (own := members.get(self._membership.session_id or "")):
            return
        index = sum(each.link_address < own.link_address for each in members.values())
        for metro, routers in self._routers.items():
            missing_count = count_used_routers(len(routers), len(members))
            addresses = sorted(routers)
            if missing_count < len(routers):
                offset = zlib.crc32(f"{self._metro} {metro}".encode())
                addresses = rank_routers(addresses, index + offset)
            for router in map(routers.__getitem__, addresses):
                router.is_spare = missing_count <= 0
                missing_count -= router.is_ready and not self._peers.is_silent(router.address)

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
            had_link = self._peers.has_link(address)
            if await self._fetch_addresses(metro, address):
                due_times[metro] = get_time() + _DISCOVERY_INTERVAL_S
            else:
                failure_counts[metro] += 1
                due_times[metro] = get_time() + _DISCOVERY_RETRY_S
            if not had_link:
                self._peers.release_link(address)

    async def fetch_store_identities(self) -> dict[str, bytes]:
        """Ask one router of each of a few metros, and return the identities that are then known."""
        rng = self._runtime.rng
        metros = rng.sample([*self._routers], min(len(self._routers), _IDENTITY_SAMPLE_COUNT))
        calls = (self._fetch_addresses(m, rng.choice(self.list_addresses(m))) for m in metros)
        self.store_identities = {}
        await asyncio.gather(*calls)
        return self.store_identities

    def _needs_discovery(self, metro: str) -> bool:
        """Return whether `metro` must be asked for its addresses.

        A metro that is not polled may still store responses, or vote on idempotency keys.
        """
        return self.is_unused(metro) or not self._is_forwarding()

    async def _fetch_addresses(self, metro: str, address: str) -> bool:
        """Return whether a router answered. Its load is not kept, as it would go stale."""
        with contextlib.suppress(PeerUnavailableError):
            status = await self._peers.call(address, GET_STATUS, None, metro=metro)
            self._record_metro_status(metro, status)
            return status.is_ready or self.is_unused(metro)
        return False

    def _is_forwarding(self) -> bool:
        routing = self._get_routing()
        is_used = self._runtime.get_time() - self.used_at < _IDLE_TIMEOUT_S
        return routing is not None and (
            is_used or not routing.weights.get(self._metro) or self.needs_forwarding()
        )

    def _should_poll(self, router: RemoteRouter) -> bool:
        """Return whether to poll `router`.

        A spare, or a router of an unused metro, is polled only after a failure.
        """
        is_unneeded = router.is_spare or self.is_unused(router.metro)
        if is_unneeded and (router.is_ready or router.status):
            return False
        return self._is_forwarding() and router in self._routers.get(router.metro, {}).values()

    async def _poll_router(self, router: RemoteRouter) -> None:
        while self._should_poll(router):
            with contextlib.suppress(PeerUnavailableError):
                async with contextlib.nullcontext() if router.status else self._first_polls:
                    await self._update_status(router)
            await asyncio.sleep(self._runtime.add_jitter(_POLL_INTERVAL_S))
        router.is_polled, router.is_ready, router.status = False, True, None
        router.clock_id = None  # The next submission first fetches a status, with the models.

    async def _update_status(self, router: RemoteRouter) -> None:
        sent_at = self._runtime.get_time()
        try:
            status = await self._peers.call(router.address, GET_STATUS, None, metro=router.metro)
        except PeerUnavailableError:
            router.record_failure()
            raise
        router.record_report(status.report, sent_at, self._runtime.get_time())
        router.round_trip_s = self._runtime.get_time() - sent_at
        router.status, router.is_ready = status, status.is_ready
        self._record_metro_status(router.metro, status)

    def _record_metro_status(self, metro: str, status: RouterStatus) -> None:
        if status.store_identity:
            self.store_identities[metro] = status.store_identity
        if status.is_ready:
            self._reported_models[metro] = status.models
        if status.is_ready or status.has_session:
            self._update_routers(metro, status.link_addresses)

    def _update_routers(self, metro: str, reported_addresses: Sequence[str]) -> None:
        if (known := self._routers.get(metro)) is not None:
            self._reported_addresses[metro] = reported_addresses
            addresses = (*self._configured_addresses[metro], *reported_addresses)
            self._routers[metro] = {a: known.get(a) or RemoteRouter(metro, a) for a in addresses}
