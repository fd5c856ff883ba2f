"""A router's components, without its sockets. The simulator runs this class."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from hearthline.claims.table import ClaimTable
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import SESSION_TIMEOUT_S, Member, Membership
from hearthline.migrations.migration import Migration
from hearthline.migrations.runner import MigratedStore
from hearthline.objects.identity import VerifiedObjectStore
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.link import Link, LinkHandler, Network, Role
from hearthline.protocol.messages import LINK_TIMEOUT_S, Ping
from hearthline.registry.publisher import RouterCredentials
from hearthline.registry.routing import Routing
from hearthline.router.admission.control import AdmissionControl
from hearthline.router.admission.counters import MetroCounters
from hearthline.router.admission.permits import TenantAllocations
from hearthline.router.admission.rate_limits import HedgeBudget, RateLimits
from hearthline.router.admission.readiness import Readiness, RouterPhase
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.admission.tenants import Tenants
from hearthline.router.audit.auditor import Auditor
from hearthline.router.audit.examiner import Examiner
from hearthline.router.audit.quarantines import Quarantines
from hearthline.router.catalogue import Catalogue
from hearthline.router.claims.maintenance import ClaimMaintenance
from hearthline.router.claims.voting import Voting
from hearthline.router.config import RouterConfig
from hearthline.router.failover.recovery import Recovery
from hearthline.router.failover.transfers import Transfers
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.homes import Homes
from hearthline.router.fleet.node_link import TICK_INTERVAL_S
from hearthline.router.fleet.session_reports import SessionReports
from hearthline.router.forwarding.forwarder import Forwarder
from hearthline.router.forwarding.owner import Owner
from hearthline.router.limits import TenantLimits
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.lookup.resolver import Resolver
from hearthline.router.maintenance import JournalMaintenance
from hearthline.router.metrics import Metrics
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.placement.placer import Placer
from hearthline.router.registry.follower import ChangedNames, RegistryFollower
from hearthline.router.registry.home_certificates import record_certificates
from hearthline.router.registry.seeds import build_seeds
from hearthline.router.requests.blame import Blame
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.flush_schedule import FlushSchedule
from hearthline.router.requests.recount import Recounter
from hearthline.router.requests.table import RequestTable
from hearthline.router.rpc.load_exchange import send_counters
from hearthline.router.rpc.peers import Peers
from hearthline.router.rpc.queries import serve_queries
from hearthline.router.service import RouterService
from hearthline.router.submission.local import LocalSubmitter
from hearthline.router.submission.repeats import Repeats
from hearthline.router.submitter import Submitter
from hearthline.runtime import Runtime
from hearthline.store.interface import Store

_KEEP_ALIVE_INTERVAL_S = LINK_TIMEOUT_S / 4
"""While every tick is late. Homes close a silent link, and a handshake costs a hundred pings."""
_RECEIPT_WAIT_S = 1.0
"""How long a stop waits for the receipts of delivered answers, which are otherwise not billed."""
_DRAIN_NOTICE_S = 7.0
"""By default HAProxy needs 6 s to notice. A router without clients or recent requests skips it."""


class Router:
    def __init__(
        self,
        config: RouterConfig,
        runtime: Runtime,
        store: Store,
        objects: ObjectStore,
        network: Network,
        credentials: RouterCredentials,
        create_placer: type[Placer] = Placer,
    ) -> None:
        self.config = config
        self.runtime = runtime
        self.objects = VerifiedObjectStore(objects, store, runtime)
        self.store = store = MigratedStore(
            Migration(
                store,
                self.objects,
                runtime,
                config.metro,
                config.journal.retention_s,
                config.router_id,
                config.journal.state_directory or config.credentials_directory,
                credentials,
            )
        )
        self.metrics = Metrics()
        member = Member(config.router_id, config.advertised_link_address or config.link_address)
        self.membership = membership = Membership(
            store,
            runtime,
            member,
            self._handle_session_end,
            self._handle_member_change,
            config.metro,
        )
        membership.journal_state.metro = config.metro
        membership.journal_state.router_id = config.router_id
        self.fleet = fleet = Fleet(config.metro, runtime, prefix_affinity=config.prefix_affinity)
        self.homes = Homes(config.metro, fleet)
        self.peers = Peers(network, runtime)
        self.registry = RegistryFollower(
            CheckedStore(store, membership.journal_state),
            self.objects,
            credentials,
            membership,
            self.peers,
            runtime,
        )
        self.registry.add_listener(self._apply_registry)
        self.tenants = Tenants(self.registry, lambda: membership.is_journal_available)
        self.journal = RequestJournal(
            store,
            self.objects,
            membership.journal_state,
            config.journal.retention,
            runtime.get_wall_time,
        )
        self.journal.get_tenant_retention_s = self._get_tenant_retention_s
        self.placer = create_placer(fleet, runtime, self.tenants.get_weight)
        rate_limits = RateLimits(self.tenants.get_rate_limit)
        self._counters = MetroCounters(
            fleet, self.placer.shares_by_model, rate_limits, self.journal.space
        )
        commit_lag = CommitLag()
        self.readiness = Readiness(runtime, membership, commit_lag, fleet, self.tenants)
        allocations = TenantAllocations(runtime.get_time)
        admission = AdmissionControl(
            fleet,
            self._counters,
            allocations,
            commit_lag,
            self.tenants.get_weight,
            self._has_fixed_metro,
            runtime.rng,
            sheds_load=self.placer.sheds_load,
        )
        self.catalogue = Catalogue(fleet)
        self.catalogue.is_complete = lambda: self.registry.is_complete
        examiner = Examiner(config.metro, runtime, self.placer)
        self.auditor = Auditor(
            runtime,
            fleet,
            membership,
            self.catalogue,
            examiner,
            Quarantines(config.metro, fleet, self.registry),
        )
        dependencies = Dependencies(
            runtime,
            self.journal,
            membership,
            fleet,
            self.placer,
            self.readiness,
            admission,
            commit_lag,
            HedgeBudget(),
            Blame(fleet, admission),
            FlushSchedule(runtime.get_cpu_time),
            self.metrics,
            Recounter(self.catalogue, examiner.token_counter),
            lambda request_id, revision: self._transfers.transfer_request(request_id, revision),
        )
        self.placer.is_tenant_blocked = lambda tenant, now: (
            dependencies.blame.is_tenant_blocked(tenant, now)
            or not self.journal.space.has_outcome_space(
                tenant, allocations.output_bytes.get(tenant, 0)
            )
        )
        dependencies.blame.completion_observers.append(self.auditor.sample_completion)
        self.requests = requests = RequestTable(config.metro, dependencies)
        self._recovery = recovery = Recovery(config.metro, dependencies, requests)
        self._transfers: Transfers = Transfers(dependencies, requests, self.peers, recovery)
        fleet.unclaimed_listeners.append(recovery.handle_unclaimed)
        self._metros = RemoteMetros(config.metro, runtime, self.peers, self.get_routing)
        self.catalogue.list_remote_models = self._metros.list_models
        self._resolver: Resolver = Resolver(
            config.metro, dependencies, requests, self.peers, self._metros, recovery
        )
        limits = TenantLimits(
            member.link_address, membership, self.peers, rate_limits, self.tenants, runtime
        )
        reader = RequestReader(config.metro, dependencies, self.tenants, self._resolver)
        self.claims = ClaimTable(store, self.objects)
        self._voting = Voting(config.metro, dependencies, self.claims, self.peers, self._metros)
        self._claim_maintenance = ClaimMaintenance(
            config.metro,
            runtime,
            membership,
            store,
            self.objects,
            self.claims,
            self.get_routing,
            lambda: [each.name for each in self.config.metros],
        )
        repeats = Repeats(dependencies, reader, self.claims, self._voting, self.get_routing)
        self.local_submitter = local = LocalSubmitter(
            dependencies, requests, reader, self.catalogue, repeats
        )
        owner = Owner(dependencies, self.tenants, self.peers, local, reader)
        forwarder = Forwarder(
            config.metro, dependencies, self.get_routing, self._metros, reader, repeats, owner
        )
        submitter = Submitter(dependencies, limits, forwarder, local)
        self.service = RouterService(
            dependencies, self.tenants, limits, submitter, forwarder, reader, repeats
        )
        self._metros.needs_forwarding = self.readiness.needs_forwarding
        serve_queries(self.peers, reader.answer_peer)
        self._loops: list[asyncio.Task[None]] = []
        self.apply_config(config)

    def apply_config(self, config: RouterConfig) -> None:
        """Take over the keys that can change while the router runs."""
        self.config = replace(
            self.config,
            metros=config.metros,
            admin_tokens=config.admin_tokens,
            admin_token_hashes=config.admin_token_hashes,
        )
        self.registry.seeds = build_seeds(config)
        self._metros.set_addresses({each.name: each.link_addresses for each in config.metros})
        self._publish_directory()

    def get_routing(self) -> Routing | None:
        """Return the forwarding table, if the fleet has one."""
        return self.registry.current.routing

    def start(self, *process_loops: Coroutine[Any, Any, None]) -> None:
        """Start the background loops, among them `process_loops`, which a simulation lacks."""
        loops = (
            self.store.run(),
            self.registry.run(),
            self.auditor.quarantines.run(),
            self.membership.run(),
            self._recovery.run(),
            self._transfers.run(),
            self.auditor.run(),
            JournalMaintenance(
                self.runtime,
                self.membership,
                self.journal,
                self.store,
                self.objects,
            ).run(),
            record_certificates(
                self.config.metro,
                self.runtime,
                self.fleet,
                self.membership,
                self.registry,
            ),
            self._claim_maintenance.follow_homes(),
            self._claim_maintenance.sweep_claims(),
            self._voting.keep_links_open(),
            self._metros.run(),
            self._metros.discover_routers(),
            self._run_ticks(),
            self.fleet.loop_lag.run(self.runtime),
            *process_loops,
        )
        self._loops = [self.runtime.spawn_task(loop) for loop in loops]

    async def wait_for_crash(self) -> None:
        """Return or raise when a background loop does, after which the router must not go on."""
        ended, _ = await asyncio.wait(self._loops, return_when=asyncio.FIRST_COMPLETED)
        ended.pop().result()

    def accept_link(self, link: Link) -> LinkHandler:
        if link.peer.role is Role.ROUTER:
            return self.peers.accept_link(link, self._counters.record_remote_counters)
        node = self.fleet.accept_link(link)
        if link.peer.role is Role.NODE:
            self.homes.admit_link(link)
            self.readiness.record_new_link()
        else:
            link.close(f"a certificate with the role {link.peer.role} cannot open a link")
        return node

    async def drain(self, close_idle_connections: Callable[[], bool] = bool) -> None:
        """Turn unready, refuse new requests once balancers have noticed, and finish the calls.

        Requests without a connected client are left for other routers to adopt.
        `close_idle_connections` returns whether the API still has a call in progress.
        """
        get_time, timeout_s = self.runtime.get_time, self.config.drain_timeout_s
        timeout_at = get_time() + timeout_s
        refuse_at = get_time() + min(_DRAIN_NOTICE_S, timeout_s / 2)
        self.readiness.enter_phase(RouterPhase.WITHDRAWN)
        while get_time() < refuse_at and (
            self._has_clients() or get_time() < self.readiness.submitted_at + _DRAIN_NOTICE_S
        ):
            await asyncio.sleep(TICK_INTERVAL_S / 4)
        self.readiness.enter_phase(RouterPhase.DRAINING)
        while (
            close_idle_connections()
            or self._has_clients()
            or self._resolver.receipts.has_pending_receipts
        ) and get_time() < timeout_at:
            await asyncio.sleep(TICK_INTERVAL_S / 4)

    def _has_clients(self) -> bool:
        call_count = self._resolver.active_count + self._metros.submission_count
        return bool(call_count) or self.requests.has_clients()

    async def stop(self) -> None:
        """Hand the remaining requests to the other routers, and end their clients' calls."""
        self.readiness.enter_phase(RouterPhase.WITHDRAWN)
        await self._resolver.receipts.wait_for_receipts(_RECEIPT_WAIT_S)
        self.readiness.enter_phase(RouterPhase.STOPPING)
        for loop in self._loops:
            loop.cancel()
        self.peers.close_links("the router is stopping")
        await self.membership.resign()
        await self.runtime.cancel_tasks()
        self.fleet.close_links("the router is stopping")

    async def _run_ticks(self) -> None:
        pinged_at, session_reports = self.runtime.get_time(), SessionReports(self.membership)
        while True:
            slept_at = self.runtime.get_time()
            await asyncio.sleep(TICK_INTERVAL_S)
            now = self.runtime.get_time()
            if now - slept_at > SESSION_TIMEOUT_S:
                self.readiness.resumed_at = now
            if now - slept_at > 2 * TICK_INTERVAL_S:
                # The loop was blocked: read what arrived before judging anyone late.
                if now - pinged_at > _KEEP_ALIVE_INTERVAL_S:
                    pinged_at = now
                    for node in self.fleet.nodes.values():
                        node.link.send(Ping(node.allocate_handle()))
                continue
            pinged_at = now
            self.fleet.handle_tick(now)
            session_reports.publish_state(self.fleet.nodes.values(), now)
            self.placer.handle_tick()
            send_counters(self._counters, self.membership, self.peers, now)
            self.peers.handle_tick()
            self.requests.handle_tick(now)
            self._transfers.handle_tick(now)

    def _apply_registry(self, changes: ChangedNames) -> None:
        registry = self.registry.current
        if "models" in changes:
            self.catalogue.set_entries(registry.models)
        if "models" in changes or "quarantines" in changes:
            self.auditor.apply_changes()
        home_ids = [changes.get(kind, []) for kind in ("homes", "drained_homes", "revoked_homes")]
        changed_ids = [node_id for names in home_ids for node_id in names or ()]
        self.homes.apply_registry(registry, None if None in home_ids else changed_ids)

    def _has_fixed_metro(self, tenant: str) -> bool:
        routing = self.get_routing()
        return routing is not None and tenant in routing.tenant_metros

    def _get_tenant_retention_s(self, name: str) -> float | None:
        tenant = self.registry.current.tenants.get(name)
        return tenant.retention_s if tenant and tenant.retention_s else None

    def _handle_session_end(self) -> None:
        self.requests.disown_requests()

    def _handle_member_change(self) -> None:
        self._recovery.request_sweep()
        if not self.catalogue.has_entries:
            self._counters.announce_absent_models()
        self._publish_directory()

    def _publish_directory(self) -> None:
        members = self.membership.members.values()
        self.fleet.publish_directory(
            sorted({member.link_address for member in members}),
            {each.name: each.link_addresses for each in self.config.metros if each.is_neighbour},
        )
