"""The parts of a router that its requests share."""

import math
from dataclasses import dataclass, field

from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.router.admission.rate_limits import HedgeBudget
from hearthline.router.admission.saturation import CommitLag, LoopLag
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.metrics import Metrics
from hearthline.router.placement.search import Placer
from hearthline.runtime import Runtime

_REDIAL_S = 2.0
_REDIAL_GAP_S = 0.3
"""Links that follow each other more closely than this have waited in the listener's backlog."""
_MAX_START_S = 5.0


@dataclass(slots=True)
class RouterContext:
    metro: str
    runtime: Runtime
    journal: RequestJournal
    membership: Membership
    fleet: Fleet
    placer: Placer
    metrics: Metrics = field(default_factory=Metrics)
    commit_lag: CommitLag = field(default_factory=CommitLag)
    hedge_budget: HedgeBudget = field(default_factory=HedgeBudget)
    has_journal_space: bool = True
    is_draining: bool = False
    """The router takes no new work."""
    is_stopping: bool = False
    """The router also ends the calls in progress."""
    resumed_at: float = -math.inf
    """When the process last resumed from a pause of more than `SESSION_TIMEOUT_S`."""
    _started_at: float = field(init=False)
    _ready_at: float = field(init=False)

    def __post_init__(self) -> None:
        self._started_at = self.runtime.get_time()
        self._ready_at = self._started_at + _REDIAL_S

    def record_new_link(self) -> None:
        """Prolong the start for as long as homes keep arriving."""
        if self.is_starting:
            ready_at = max(self._ready_at, self.runtime.get_time() + _REDIAL_GAP_S)
            self._ready_at = min(ready_at, self._started_at + _MAX_START_S)

    @property
    def loop_lag(self) -> LoopLag:
        return self.fleet.loop_lag

    @property
    def is_starting(self) -> bool:
        """The handshakes of all its homes at once would make a new router's requests late."""
        return self.runtime.get_time() < self._ready_at

    @property
    def knows_fleet(self) -> bool:
        """False just after a start or a pause, when homes may not have dialled this router yet."""
        # A session outlasts a pause if no other router was running to end it.
        started_at = max(self.membership.session_started_at, self.resumed_at)
        has_redialled = self.runtime.get_time() - started_at > _REDIAL_S
        return self.membership.is_session_certain and has_redialled and not self.is_starting
