"""The path of a client's call: limits, idempotency keys, forwarding, and reads by ID."""

from collections.abc import Callable

from hearthline.claims.table import ClaimTable
from hearthline.router.billing.metering import Metering
from hearthline.router.billing.removed_metros import RemovedMetros
from hearthline.router.claims.adoptions import AdoptionElections
from hearthline.router.claims.arrivals import KeyArrivals
from hearthline.router.claims.checks import KeyChecks
from hearthline.router.claims.copies import ClaimCopies
from hearthline.router.claims.maintenance import ClaimMaintenance
from hearthline.router.claims.voting import Voting
from hearthline.router.forwarding.forwarder import Forwarder
from hearthline.router.forwarding.owner import Owner
from hearthline.router.limits.coordinator import Coordinator
from hearthline.router.limits.holder import LeaseHolder
from hearthline.router.limits.quotas import Quotas
from hearthline.router.limits.running_costs import RunningCosts
from hearthline.router.limits.spend_coordinator import SpendCoordinator
from hearthline.router.limits.stored_windows import StoredWindows
from hearthline.router.limits.tenant_limits import TenantLimits
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.lookup.resolver import Resolver
from hearthline.router.metros.first_routers import FirstRouters
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.metros.renamed_metros import RenamedMetros
from hearthline.router.registry.account_writer import AccountWriter
from hearthline.router.rpc.queries import serve_queries
from hearthline.router.service import RouterService
from hearthline.router.submission.local import LocalSubmitter
from hearthline.router.submission.repeats import Repeats
from hearthline.router.submitter import Submitter
from hearthline.router.subsystems import Loop
from hearthline.router.subsystems.capacity import Capacity
from hearthline.router.subsystems.execution import Execution
from hearthline.router.subsystems.storage import Storage


class Ingress:
    def __init__(
        self,
        storage: Storage,
        capacity: Capacity,
        execution: Execution,
        list_metro_names: Callable[[], list[str]],
    ) -> None:
        metro, runtime, peers, tenants = (
            storage.metro,
            storage.runtime,
            storage.peers,
            storage.tenants,
        )
        dependencies, requests, get_routing = (
            execution.dependencies,
            execution.requests,
            storage.get_routing,
        )
        self.metros = metros = RemoteMetros(metro, runtime, storage.membership, peers, get_routing)
        metros.needs_forwarding = capacity.readiness.needs_forwarding
        storage.objects.fetch_other_identities = metros.fetch_store_identities
        capacity.catalogue.list_remote_models = metros.list_models
        first_routers = FirstRouters(
            metro, storage.membership, peers, metros, list_metro_names, get_routing
        )
        self.resolver = Resolver(
            metro,
            dependencies,
            requests,
            peers,
            metros,
            execution.recovery,
            storage.conversation_objects,
            get_routing,
            storage.metro_names,
            RenamedMetros(storage.metro_names, first_routers, runtime),
        )
        self.account_writer = AccountWriter(storage.registry, first_routers, runtime)
        self.removed_metros = RemovedMetros(
            runtime, storage.store, storage.objects, first_routers, get_routing
        )
        self.metering = Metering(
            runtime,
            storage.membership,
            storage.store,
            storage.objects,
            storage.journal,
            tenants,
            first_routers,
            self.removed_metros,
        )
        reader = RequestReader(metro, dependencies, tenants, self.resolver)
        serve_queries(peers, reader.answer_peer)
        membership = storage.membership
        self.claims = ClaimTable(
            storage.store,
            storage.objects,
            lambda: membership.journal_state if membership.is_session_certain else None,
        )
        self._voting = Voting(metro, dependencies, self.claims, peers, metros)
        elections = AdoptionElections(runtime, self.claims, self._voting)
        requests.repeat_election = elections.start_election
        self._claim_copies = ClaimCopies(
            metro, runtime, membership, storage.store, storage.objects, self.claims, peers, metros
        )
        self._claim_maintenance = ClaimMaintenance(
            metro,
            runtime,
            storage.membership,
            dependencies.journal,
            storage.store,
            storage.objects,
            self.claims,
            storage.registry.log,
            storage.registry.credentials,
            get_routing,
            list_metro_names,
        )
        checks = KeyChecks(runtime, self.claims, KeyArrivals(runtime, membership, peers))
        repeats = Repeats(dependencies, reader, self.claims, self._voting, checks)
        self.local_submitter = local = LocalSubmitter(
            dependencies, requests, reader, capacity.catalogue, repeats
        )
        owner = Owner(
            metro,
            dependencies,
            tenants,
            peers,
            local,
            reader,
            lambda: storage.objects.found_identity,
        )
        forwarder = Forwarder(metro, dependencies, get_routing, metros, reader, owner)
        quotas = Quotas(tenants, storage.registry)
        spend = SpendCoordinator(
            runtime,
            membership,
            storage.store,
            storage.registry,
            quotas,
            first_routers,
            self.metering,
        )
        coordinator = Coordinator(
            runtime, quotas, first_routers, spend, StoredWindows(runtime, storage.store)
        )
        holder = LeaseHolder(storage.link_address, runtime, quotas, first_routers, coordinator)
        limits = TenantLimits(storage.link_address, dependencies, peers, quotas, holder, repeats)
        self._jobs = storage.jobs
        self.holder = holder
        self._running_costs = RunningCosts(dependencies, requests, holder)
        submitter = Submitter(dependencies, limits, forwarder, local)
        self.service = RouterService(
            dependencies, tenants, limits, submitter, forwarder, reader, repeats
        )

    def list_loops(self) -> list[Loop]:
        return [
            self._claim_maintenance.follow_homes(self._jobs),
            self._claim_maintenance.sweep_claims(self._jobs),
            self._claim_copies.run(self._jobs),
            self._voting.keep_links_open(),
            self._running_costs.repeat_reservations(),
            self.metros.run(),
            self.metros.discover_routers(),
        ]
