"""The homes that a router can use, and who gets their slots: audits, admission and placement."""

from hearthline.router.admission.control import AdmissionControl
from hearthline.router.admission.counters import MetroCounters
from hearthline.router.admission.permits import TenantAllocations
from hearthline.router.admission.readiness import Readiness
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.audit.auditor import Auditor
from hearthline.router.audit.examiner import Examiner
from hearthline.router.audit.quarantines import Quarantines
from hearthline.router.catalogue import Catalogue
from hearthline.router.config import RouterConfig
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.homes import Homes
from hearthline.router.memory_budget import MemoryBudget
from hearthline.router.notices import share_crash_causes
from hearthline.router.placement.placer import Placer
from hearthline.router.prefix_copies import PrefixCopier
from hearthline.router.registry.changes import ChangedNames
from hearthline.router.registry.home_certificates import record_certificates
from hearthline.router.requests.blame import Blame
from hearthline.router.subsystems import Loop
from hearthline.router.subsystems.storage import Storage


class Capacity:
    def __init__(self, config: RouterConfig, storage: Storage, create_placer: type[Placer]) -> None:
        metro, runtime, membership = storage.metro, storage.runtime, storage.membership
        registry, tenants = storage.registry, storage.tenants
        self._storage = storage
        self.fleet = fleet = Fleet(metro, runtime, prefix_affinity=config.prefix_affinity)
        self.homes = Homes(metro, fleet)
        self.placer = create_placer(fleet, runtime, tenants.get_weight)
        self.placer.saves_energy = config.save_energy
        self.counters = MetroCounters(fleet, self.placer.shares_by_model, storage.journal.space)
        self.commit_lag = CommitLag()
        self.readiness = Readiness(runtime, membership, self.commit_lag, fleet, tenants)
        self.memory = MemoryBudget(config.api_memory_limit_mib << 20)
        self._allocations = TenantAllocations(runtime.get_time, self.memory)
        self.admission = AdmissionControl(
            fleet,
            self.counters,
            self._allocations,
            self.commit_lag,
            tenants.get_weight,
            self._has_fixed_metro,
            runtime,
            sheds_load=self.placer.sheds_load,
        )
        self.blame = Blame(fleet, self.admission)
        share_crash_causes(runtime, fleet, storage.peers, self.blame.crash_causes)
        self.placer.is_tenant_blocked = self._is_tenant_blocked
        self.catalogue = Catalogue(fleet)
        self.catalogue.is_complete = lambda: registry.is_complete
        examiner, quarantines = (
            Examiner(metro, runtime, self.placer),
            Quarantines(metro, fleet, registry),
        )
        self.auditor = Auditor(
            runtime, fleet, membership, self.catalogue, examiner, quarantines, storage.peers
        )
        media_sizes = self.catalogue.media_sizes
        self.blame.observe_overflow = media_sizes.record_overflow
        self.blame.completion_observers.append(
            lambda _, work, result: media_sizes.record_count(work, result.counts.prompt_tokens)
        )
        self.blame.start_control = examiner.start_control
        self.blame.completion_observers.append(self.auditor.sample_completion)
        copier = PrefixCopier(metro, runtime, fleet, self.counters)
        self.blame.completion_observers.append(copier.handle_completion)
        registry.add_listener(self._apply_registry)
        storage.member_listeners.append(self._announce_absent_models)

    def list_loops(self) -> list[Loop]:
        storage = self._storage
        return [
            self.auditor.quarantines.run(),
            self.auditor.run(),
            record_certificates(
                storage.metro,
                storage.runtime,
                self.fleet,
                storage.membership,
                storage.registry,
                storage.jobs,
            ),
            self.fleet.loop_lag.run(storage.runtime),
        ]

    def count_queued_flex(self, tenant: str, model: str) -> int:
        """Return how many of this router's flex requests wait, although any GPU can run them."""
        backlog = self._allocations.flex_backlogs.get((tenant, model))
        pool = self.fleet.get_pool(model)
        return backlog.count_unrestricted(pool) if backlog and pool else 0

    def _apply_registry(self, changes: ChangedNames) -> None:
        registry = self._storage.registry.current
        if "models" in changes:
            self.catalogue.set_entries(registry.models)
        if "models" in changes or "quarantines" in changes:
            self.auditor.apply_changes()
        home_ids = [changes.get(kind, []) for kind in ("homes", "drained_homes", "revoked_homes")]
        changed_ids = [node_id for names in home_ids for node_id in names or ()]
        self.homes.apply_registry(registry, None if None in home_ids else changed_ids)

    def _announce_absent_models(self) -> None:
        if not self.catalogue.has_entries:
            self.counters.announce_absent_models()

    def _has_fixed_metro(self, tenant: str) -> bool:
        routing = self._storage.get_routing()
        return routing is not None and tenant in routing.tenant_metros

    def _is_tenant_blocked(self, tenant: str, now: float) -> bool:
        if self.blame.is_tenant_blocked(tenant, now):
            return True
        output_bytes = self._allocations.output_bytes.get(tenant, 0)
        return not self._storage.journal.space.has_outcome_space(tenant, output_bytes)
