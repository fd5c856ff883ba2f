"""Whether this router can take a new request at all, whatever its tenant and model."""

import math
from collections.abc import Callable

from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.admission.saturation import CommitLag
from hearthline.runtime import Runtime
from hearthline.store.commit_queue import TRANSACTION_TIMEOUT_S

_REDIAL_S = 2.0
_REDIAL_GAP_S = 0.3
"""Links that follow each other more closely than this have waited in the listener's backlog."""
_MAX_START_S = 5.0


class Readiness:
    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        commit_lag: CommitLag,
        has_stalled_since: Callable[[float, float], bool],
    ) -> None:
        self.is_withdrawn = False
        """The router reports that it is not ready, so that balancers stop choosing it."""
        self.is_draining = False
        """The router also takes no new work."""
        self.is_stopping = False
        """The router also ends the calls in progress."""
        self.resumed_at = -math.inf
        """When the process last resumed from a pause of more than `SESSION_TIMEOUT_S`."""
        self._get_time = runtime.get_time
        self._membership = membership
        self._commit_lag = commit_lag
        self._has_stalled_since = has_stalled_since
        self._started_at = runtime.get_time()
        self._ready_at = self._started_at + _REDIAL_S

    @property
    def is_starting(self) -> bool:
        """The handshakes of all its homes at once would make a new router's requests late."""
        return self._get_time() < self._ready_at

    @property
    def is_discovery_complete(self) -> bool:
        """False just after a start or a pause, when homes may not have dialled this router yet."""
        # A session outlasts a pause if no other router was running to end it.
        started_at = max(self._membership.session_started_at, self.resumed_at)
        has_redialled = self._get_time() - started_at > _REDIAL_S
        return self._membership.is_session_certain and has_redialled and not self.is_starting

    def record_new_link(self) -> None:
        """Prolong the start for as long as homes keep arriving."""
        if self.is_starting:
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
            has_stalled = math.isfinite(read_at) and self._has_stalled_since(read_at, now)
            return failures.ROUTER_STALLED if has_stalled else failures.JOURNAL_UNAVAILABLE
        return failures.NOT_READY if now < self._ready_at else None

    def classify_refusal(self, failure: Failure) -> Failure:
        """Busy means load. If the cause may be this router, its client should try another."""
        if failure.code not in (failures.FLEET_BUSY.code, "model_not_found"):
            return failure
        if self.is_draining:
            return failures.DRAINING
        return failure if self.is_discovery_complete else failures.NOT_READY
