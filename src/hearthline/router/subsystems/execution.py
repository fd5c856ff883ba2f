"""The requests that a router owns: their adoption, their handover and their archiving."""

from hearthline.router.admission.rate_limits import HedgeBudget
from hearthline.router.config import RouterConfig
from hearthline.router.failover.recovery import Recovery
from hearthline.router.failover.transfers import Transfers
from hearthline.router.maintenance import JournalMaintenance
from hearthline.router.metrics import Metrics
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.flush_schedule import FlushSchedule
from hearthline.router.requests.recount import Recounter
from hearthline.router.requests.table import RequestTable
from hearthline.router.subsystems import Loop
from hearthline.router.subsystems.capacity import Capacity
from hearthline.router.subsystems.storage import Storage


class Execution:
    def __init__(
        self, config: RouterConfig, storage: Storage, capacity: Capacity, metrics: Metrics
    ) -> None:
        self.dependencies = dependencies = Dependencies(
            storage.runtime,
            storage.journal,
            storage.membership,
            capacity.fleet,
            capacity.placer,
            capacity.readiness,
            capacity.admission,
            capacity.commit_lag,
            HedgeBudget(),
            capacity.blame,
            FlushSchedule(storage.runtime.get_cpu_time, config.chunk_interval_ms),
            metrics,
            Recounter(capacity.catalogue, capacity.auditor.examiner.token_counter, storage.runtime),
            capacity.catalogue,
            storage.tenants,
            lambda *arguments: self.transfers.transfer_request(*arguments),
        )
        self._jobs = storage.jobs
        self.requests = RequestTable(storage.metro, dependencies)
        self.recovery = Recovery(storage.metro, dependencies, self.requests)
        self.transfers: Transfers = Transfers(
            dependencies, self.requests, storage.peers, self.recovery
        )
        self.maintenance = JournalMaintenance(
            storage.runtime,
            storage.membership,
            storage.journal,
            storage.store,
            storage.objects,
            storage.metro_names,
        )
        capacity.fleet.unclaimed_listeners.append(self.recovery.handle_unclaimed)
        storage.session_end_listeners.append(self.requests.release_all_requests)
        storage.member_listeners.append(self.recovery.request_sweep)

    def list_loops(self) -> list[Loop]:
        return [self.recovery.run(), self.transfers.run(), self.maintenance.run(self._jobs)]
