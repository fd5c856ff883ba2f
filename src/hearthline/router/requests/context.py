"""The parts of a router that its requests share."""

from dataclasses import dataclass, field

from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.router.admission.rate_limits import HedgeBudget
from hearthline.router.admission.readiness import Readiness
from hearthline.router.admission.saturation import CommitLag, LoopLag
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.metrics import Metrics
from hearthline.router.placement.search import Placer
from hearthline.runtime import Runtime


@dataclass(slots=True)
class RouterContext:
    metro: str
    runtime: Runtime
    journal: RequestJournal
    membership: Membership
    fleet: Fleet
    placer: Placer
    readiness: Readiness
    metrics: Metrics = field(default_factory=Metrics)
    commit_lag: CommitLag = field(default_factory=CommitLag)
    hedge_budget: HedgeBudget = field(default_factory=HedgeBudget)

    @property
    def loop_lag(self) -> LoopLag:
        return self.fleet.loop_lag
