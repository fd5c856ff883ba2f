"""The components that carry out a request's effects. Each owns its state."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from hearthline.billing.usage import OutcomeSummary
from hearthline.journal.records import Record, Work
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import Failure
from hearthline.router.admission.control import AdmissionControl
from hearthline.router.admission.rate_limits import HedgeBudget
from hearthline.router.admission.readiness import Readiness
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.admission.tenants import Tenants
from hearthline.router.catalogue import Catalogue
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.metrics import Metrics
from hearthline.router.placement.placer import Placer
from hearthline.router.requests.blame import Blame
from hearthline.router.requests.flush_schedule import FlushSchedule
from hearthline.router.requests.recount import Recounter
from hearthline.runtime import Runtime


@dataclass(frozen=True, slots=True)
class Dependencies:
    runtime: Runtime
    journal: RequestJournal
    membership: Membership
    fleet: Fleet
    placer: Placer
    readiness: Readiness
    admission: AdmissionControl
    commit_lag: CommitLag
    hedge_budget: HedgeBudget
    blame: Blame
    flush_schedule: FlushSchedule
    metrics: Metrics
    recounter: Recounter
    catalogue: Catalogue
    tenants: Tenants
    transfer_request: Callable[[str, int, bool], Awaitable[bool]]
    """`Transfers.transfer_request`."""
    usage_listeners: list[Callable[[Work, Record, OutcomeSummary], None]] = field(
        default_factory=list
    )
    """Called after the outcome's commit of an accepted request that a limit counts."""
    outcome_checks: list[Callable[[OutcomeSummary], asyncio.Task[Failure | None] | None]] = field(
        default_factory=list
    )
    """Called before a commit that bills output under a spend limit. A failure replaces it."""
    stream_checks: list[Callable[[str], Awaitable[bool]]] = field(default_factory=list)
    """Called with the ID of such a request. With False, a new stream gets only the outcome."""
    late_count_listeners: list[Callable[[asyncio.Task[OutcomeSummary]], None]] = field(
        default_factory=list
    )
    """Called with the finished count of a bill that was committed with a `claimed_cost`."""
