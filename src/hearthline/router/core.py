"""A router's components, without its sockets. The simulator runs this class."""

import asyncio
import logging
from collections.abc import Coroutine
from typing import Any

from msgspec.structs import replace

from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import SESSION_TIMEOUT_S, Member, Membership
from hearthline.journal.store import Store
from hearthline.protocol.link import Link, LinkHandler, Network, Role
from hearthline.protocol.messages import LINK_TIMEOUT_S, Ping
from hearthline.router.admission.control import AdmissionControl
from hearthline.router.admission.readiness import Readiness
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.admission.tenants import Tenants
from hearthline.router.cluster.journal_maintenance import JournalMaintenance
from hearthline.router.cluster.load_exchange import LoadExchange
from hearthline.router.cluster.peers import Peers
from hearthline.router.cluster.recovery import Recovery
from hearthline.router.cluster.registry_follower import RegistryFollower
from hearthline.router.cluster.resolver import Resolver
from hearthline.router.config import RouterConfig
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.homes import Homes
from hearthline.router.fleet.node_link import TICK_INTERVAL_S
from hearthline.router.metrics import Metrics
from hearthline.router.placement.search import Placer
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.ownership import OwnedRequests
from hearthline.router.requests.submissions import SubmissionHandler
from hearthline.router.service import RouterService
from hearthline.runtime import Runtime

_KEEP_ALIVE_INTERVAL_S = LINK_TIMEOUT_S / 4
"""While every tick is late. Homes close a silent link, and a handshake costs a hundred pings."""

_logger = logging.getLogger(__name__)


class Router:
    def __init__(
        self,
        config: RouterConfig,
        runtime: Runtime,
        store: Store,
        network: Network,
        create_placer: type[Placer] = Placer,
    ) -> None:
        self.config = config
        self.store = store
        self.requests = OwnedRequests(runtime)
        self.tenants = Tenants()
        member = Member(config.router_id, config.advertised_link_address or config.link_address)
        membership = Membership(
            store, runtime, member, self.requests.disown_requests, self._handle_member_change
        )
        fleet = Fleet(config.metro, runtime, prefix_affinity=config.prefix_affinity)
        placer = create_placer(fleet, runtime)
        commit_lag = CommitLag()
        self.runtime, self.membership, self.fleet = runtime, membership, fleet
        self.readiness, self.metrics = Readiness(runtime, membership, commit_lag), Metrics()
        self.context = context = RouterContext(
            config.metro,
            runtime,
            RequestJournal(store),
            membership,
            fleet,
            placer,
            self.readiness,
            self.metrics,
            commit_lag,
        )
        self.homes = Homes(fleet)
        self.registry = RegistryFollower(store, membership, self.tenants, self.homes)
        self._peers = Peers(network, runtime)
        self._recovery = Recovery(context, self.requests)
        self._resolver = Resolver(context, self.requests, self._peers, config.journal.retention_s)
        self._load_exchange = LoadExchange(membership, self._peers, self.tenants)
        admission = AdmissionControl(
            fleet,
            membership,
            self.tenants,
            commit_lag,
            self._load_exchange.overload_by_model,
            sheds_load=placer.sheds_load,
        )
        submissions = SubmissionHandler(context, self.requests, admission)
        self.service = RouterService(context, self.tenants, submissions, self._resolver)
        self._loops: list[asyncio.Task[None]] = []
        self.apply_config(config)

    def apply_config(self, config: RouterConfig) -> None:
        """Take over the keys that can change while the router runs."""
        self.config = replace(
            self.config,
            tenants=config.tenants,
            metros=config.metros,
            admin_token_hashes=config.admin_token_hashes,
        )
        self.registry.add_seeds(config.tenants)
        self._resolver.metro_addresses = {m.name: m.link_addresses for m in config.metros}
        self._publish_directory()

    def start(self, *process_loops: Coroutine[Any, Any, None]) -> None:
        """Start the background loops, among them `process_loops`, which a simulation lacks."""
        context = self.context
        loops = (
            self.registry.run(),
            context.membership.run(),
            self._recovery.run(),
            JournalMaintenance(
                self.config.metro,
                self.runtime,
                self.membership,
                self.readiness,
                self.store,
                self.config.journal.retention_s,
            ).run(),
            self._run_ticks(),
            context.loop_lag.run(context.runtime),
            *process_loops,
        )
        self._loops = [context.runtime.spawn_task(loop) for loop in loops]

    async def wait_for_crash(self) -> None:
        """Return when a background loop has ended, after which the router must not go on."""
        await asyncio.wait(self._loops, return_when=asyncio.FIRST_COMPLETED)

    def accept_link(self, link: Link) -> LinkHandler:
        if link.peer.role is Role.ROUTER:
            return self._peers.accept_link(
                link, self._resolver.answer_peer, self._load_exchange.record_counts
            )
        node = self.context.fleet.accept_link(link)
        if link.peer.role is Role.NODE:
            self.homes.admit_link(link)
            self.context.readiness.record_new_link()
        else:
            link.close(f"a certificate with the role {link.peer.role} cannot open a link")
        return node

    async def drain(self) -> None:
        """Refuse new requests, and wait up to `drain_timeout_s` for those in progress."""
        self.context.readiness.is_draining = True
        get_time = self.context.runtime.get_time
        timeout_at = get_time() + self.config.drain_timeout_s
        while (self.requests or self._resolver.active_count) and get_time() < timeout_at:
            await asyncio.sleep(TICK_INTERVAL_S / 4)

    async def stop(self) -> None:
        """Hand the remaining requests to the other routers, and end their clients' calls."""
        context = self.context
        context.readiness.is_draining = context.readiness.is_stopping = True
        for loop in self._loops:
            loop.cancel()
        self._peers.close_links("the router is stopping")
        await context.membership.resign()
        await context.runtime.cancel_tasks()
        context.fleet.close_links("the router is stopping")

    async def _run_ticks(self) -> None:
        context = self.context
        pinged_at = context.runtime.get_time()
        while True:
            slept_at = context.runtime.get_time()
            await asyncio.sleep(TICK_INTERVAL_S)
            await context.runtime.wait_for_input()
            now = context.runtime.get_time()
            if now - slept_at > SESSION_TIMEOUT_S:
                context.readiness.resumed_at = now
            if now - slept_at > 2 * TICK_INTERVAL_S:
                # The loop was blocked: read what arrived before judging anyone late.
                if now - pinged_at > _KEEP_ALIVE_INTERVAL_S:
                    pinged_at = now
                    for node in context.fleet.nodes.values():
                        node.link.send(Ping(node.allocate_handle()))
                continue
            pinged_at = now
            was_mostly_silent = context.fleet.is_mostly_silent
            context.fleet.handle_tick(now)
            self._load_exchange.send_counts(len(self.requests))
            self._peers.handle_tick()
            self.requests.handle_tick(now)
            has_peers = len(context.membership.members) > 1
            if context.fleet.is_mostly_silent and not was_mostly_silent and has_peers:
                _logger.warning("most homes are silent, so other routers take over the requests")
                context.runtime.spawn_task(context.membership.resign())

    def _handle_member_change(self) -> None:
        self._recovery.request_sweep()
        self._publish_directory()

    def _publish_directory(self) -> None:
        members = self.context.membership.members.values()
        self.context.fleet.publish_directory(
            sorted({member.link_address for member in members}),
            [metro.link_addresses for metro in self.config.metros if metro.is_neighbour],
        )
