"""Whether this router can take a new request at all, whatever its tenant and model."""

import enum
import math

from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.admission.tenants import Tenants
from hearthline.router.fleet.fleet import Fleet
from hearthline.runtime import Runtime
from hearthline.store.commit_queue import TRANSACTION_TIMEOUT_S

_REDIAL_S = 2.0
_REDIAL_GAP_S = 0.3
"""Links that follow each other more closely than this have waited in the listener's backlog."""
_MAX_START_S = 30.0
"""Enough for about 6,000 links."""


class RouterPhase(enum.IntEnum):
    """The life of a router process. It passes through the phases in order, and may skip some."""

    STARTING = enum.auto()
    """Homes are still linking, so the router takes no request, and a rolling restart waits."""
    SERVING = enum.auto()
    WITHDRAWN = enum.auto()
    """The router reports that it is not ready, so that balancers stop choosing it."""
    DRAINING = enum.auto()
    """The router also takes no new work."""
    STOPPING = enum.auto()
    """The router also ends the calls in progress."""


class Readiness:
    """The router's phase, and whether its journal, registry and homes let it take a request."""

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        commit_lag: CommitLag,
        fleet: Fleet,
        tenants: Tenants,
    ) -> None:
        self.submitted_at = -math.inf
        """When the latest request arrived."""
        self.resumed_at = -math.inf
        """When the process last resumed from a pause of more than `SESSION_TIMEOUT_S`."""
        self._get_time = runtime.get_time
        self._membership = membership
        self._commit_lag = commit_lag
        self._fleet = fleet
        self._tenants = tenants
        self._phase = RouterPhase.STARTING
        self._started_at = runtime.get_time()
        self._ready_at = self._started_at + _REDIAL_S
        self._early_node_ids: set[str] = set()

    @property
    def phase(self) -> RouterPhase:
        if self._phase is RouterPhase.STARTING and self._get_time() >= self._ready_at:
            self._phase = RouterPhase.SERVING
        return self._phase

    @property
    def is_starting(self) -> bool:
        return self.phase is RouterPhase.STARTING

    @property
    def is_withdrawn(self) -> bool:
        return self._phase >= RouterPhase.WITHDRAWN

    @property
    def is_draining(self) -> bool:
        return self._phase >= RouterPhase.DRAINING

    @property
    def is_stopping(self) -> bool:
        return self._phase is RouterPhase.STOPPING

    @property
    def is_ready(self) -> bool:
        """Whether the router can run a new request in its own metro."""
        return (
            self.phase is RouterPhase.SERVING
            and self._membership.is_registry_current
            and self._tenants.is_verified()
            and self.is_discovery_complete
            and self._membership.is_journal_available
            and any(not node.health.is_unresponsive for node in self._fleet.nodes.values())
        )

    def needs_forwarding(self) -> bool:
        """Return whether the router may accept requests, but only for other metros."""
        is_serving = self.phase is RouterPhase.SERVING
        return is_serving and not self.is_ready and self._tenants.is_verified()

    def enter_phase(self, phase: RouterPhase) -> None:
        """Advance to `phase`, unless the router is already beyond it."""
        self._phase = max(self._phase, phase)

    @property
    def is_discovery_complete(self) -> bool:
        """False just after a start or a pause, when homes may not have dialled this router yet."""
        # A session outlasts a pause if no other router was running to end it.
        started_at = max(self._membership.session_started_at, self.resumed_at)
        now = self._get_time()
        has_redialled = now - started_at > _REDIAL_S
        return self._membership.is_session_certain and has_redialled and now >= self._ready_at

    def record_new_link(self, node_id: str) -> None:
        """Prolong the start for as long as further homes arrive. A home's redial does not count."""
        if self.is_starting and node_id not in self._early_node_ids:
            self._early_node_ids.add(node_id)
            ready_at = max(self._ready_at, self._get_time() + _REDIAL_GAP_S)
            self._ready_at = min(ready_at, self._started_at + _MAX_START_S)

    def find_refusal(self, now: float) -> Failure | None:
        """Return why no new request can be committed. With None, the router has a session."""
        membership = self._membership
        if self.is_stopping:
            return failures.DRAINING
        if not membership.session_id or not membership.is_journal_available:
            return failures.JOURNAL_UNAVAILABLE
        if self._commit_lag.is_stalled(TRANSACTION_TIMEOUT_S, now):
            return failures.JOURNAL_UNAVAILABLE
        if not membership.is_registry_current:
            read_at = membership.journal_state.registry_read_at
            has_stalled = math.isfinite(read_at) and self._fleet.loop_lag.has_stalled_since(
                read_at, now
            )
            return failures.ROUTER_STALLED if has_stalled else failures.JOURNAL_UNAVAILABLE
        return failures.NOT_READY if now < self._ready_at else None

    def classify_refusal(self, failure: Failure) -> Failure:
        """Return the refusal that the client gets for `failure`.

        Busy means load. If the cause may be this router, its client should try another.
        """
        if failure.code not in (
            failures.FLEET_BUSY.code,
            "model_not_found",
            "context_length_exceeded",
            failures.UNSUPPORTED_CODE,
        ):
            return failure
        if self.is_draining:
            return failures.DRAINING
        return failure if self.is_discovery_complete else failures.NOT_READY
