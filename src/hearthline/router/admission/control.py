"""Admission of new requests, by tenant and model."""

import math
from collections.abc import Mapping

from hearthline.journal.records import Mode, Prompt
from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import Failure
from hearthline.protocol.messages import Priority
from hearthline.router import failures
from hearthline.router.admission.overload import Admission, Load, OverloadControl, measure_occupancy
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.admission.tenants import Tenants
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.link_health import GRAY_RTT_S
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.demand import TARGET_FIRST_TOKEN_S, Demand, compute_deadline_s

MAX_REQUEST_COUNT = 20_000
"""Limit on the requests that one router owns or is placing."""

_CERTAIN_OVERFLOW_RATIO = 2
"""A prompt estimated at this many contexts is refused at once. Below it, an engine decides."""
_BURST_SEARCH_SHARE = 0.25
"""Searches for each running request above which a burst is arriving. A steady load has 0.02."""
_MAX_LOAD_REFUSAL_S = 0.5
"""A search that fails later than this has waited for slow links, which shedding cannot help."""
_CRASH_HALF_LIFE_S = 300.0


class Ticket:
    """One request's part of its tenant's share, from its admission until `release`."""

    def __init__(self, control: "AdmissionControl", demand: Demand) -> None:
        self.demand = demand
        """For the request's first search."""
        self._control = control
        control.request_count += 1

    def record_commit(self) -> None:
        """Note that the request's creation is committed."""

    def release(self, output_tokens: int = 0, stored_bytes: int = 0) -> None:
        """Call once, when the request is refused, disowned or final."""
        self._control.request_count -= 1


class AdmissionControl:
    def __init__(
        self,
        fleet: Fleet,
        membership: Membership,
        tenants: Tenants,
        commit_lag: CommitLag,
        overload_by_model: Mapping[str, OverloadControl],
        *,
        sheds_load: bool,
    ) -> None:
        self._fleet = fleet
        self._membership = membership
        self._tenants = tenants
        self._commit_lag = commit_lag
        self._overload_by_model = overload_by_model
        self._sheds_load = sheds_load
        self._placing_count = self.request_count = 0
        self._crash_counts: dict[str, tuple[float, float]] = {}

    def admit_request(
        self,
        tenant: str,
        model: str,
        prompt: Prompt,
        mode: Mode,
        received_at: float,
        *,
        byte_count: int,
        deadline_ms: int | None,
        waited_s: float,
        is_flex: bool,
    ) -> Ticket | Failure:
        """Each `Ticket` that this returns gets exactly one `record_placement`."""
        pool, loop_lag = self._find_pool(model, prompt.token_count), self._fleet.loop_lag
        if isinstance(pool, Failure):
            return pool
        deadline_s = (
            deadline_ms / 1000
            if deadline_ms
            else compute_deadline_s(pool, prompt.token_count, mode)
        )
        # A pipelined request also waits in its socket, for the previous response.
        backlog_wait_s = min(waited_s, loop_lag.get_backlog_age_s(received_at))
        # Its TLS handshake may have waited for all of a stall, unseen by `waited_s`.
        stall_s = loop_lag.get_stall_s(received_at)
        if max(backlog_wait_s, stall_s) > max(deadline_s, TARGET_FIRST_TOKEN_S):
            return failures.ROUTER_STALLED
        if not self._tenants.take_rate_token(tenant, len(self._membership.members), received_at):
            return failures.RATE_LIMITED
        admission = self._check_load(tenant, model, pool, received_at)
        if admission is Admission.REFUSED:
            return failures.FLEET_BUSY
        # On gray links, searches overlap without any burst.
        has_many_searches = self._placing_count > _BURST_SEARCH_SHARE * (
            self.request_count - self._placing_count
        )
        self._placing_count += 1
        demand = Demand(
            tenant,
            model,
            prompt,
            received_at,
            received_at + deadline_s,
            Priority.NEW,
            is_interactive=mode is Mode.STREAMING,
            is_above_share=admission is Admission.SHORT_SEARCH,
            expects_room=admission is Admission.LONG_SEARCH,
            is_deadline_default=not deadline_ms,
            waited_s=waited_s,
            backlog_wait_s=backlog_wait_s,
            is_in_burst=has_many_searches and pool.typical_rtt_s <= GRAY_RTT_S,
        )
        return Ticket(self, demand)

    def record_placement(self, demand: Demand, now: float, *, is_placed: bool | None) -> None:
        """`is_placed` is None if the search says nothing about load, as when it was cancelled."""
        self._placing_count -= 1
        # Tight deadlines and slow links are not the fleet's load.
        is_load = now - demand.started_at < _MAX_LOAD_REFUSAL_S and (
            demand.is_deadline_default
            or demand.deadline_at - demand.started_at
            >= compute_deadline_s(None, demand.prompt.token_count, Mode.STREAMING)
        )
        if is_placed or (is_placed is False and is_load):
            overload = self._overload_by_model[demand.model]
            overload.record_placement(demand.tenant, is_placed=is_placed)

    def adopt_request(
        self,
        tenant: str,
        model: str,
        prompt: Prompt,
        mode: Mode,
        now: float,
        *,
        byte_count: int,
        is_flex: bool,
    ) -> Ticket:
        demand = Demand(
            tenant, model, prompt, now, math.inf, Priority.ACCEPTED, mode is Mode.STREAMING
        )
        return Ticket(self, demand)

    def record_crash(self, tenant: str, now: float) -> None:
        self._crash_counts[tenant] = self.get_crash_count(tenant, now) + 1, now

    def get_crash_count(self, tenant: str, now: float) -> float:
        """Return how many of the tenant's recent requests have crashed engines."""
        count, counted_at = self._crash_counts.get(tenant, (0.0, now))
        return count * math.exp2((counted_at - now) / _CRASH_HALF_LIFE_S)

    def _find_pool(self, model: str, token_count: int) -> Pool | Failure:
        if not (pool := self._fleet.get_pool(model)):
            models = self._fleet.list_models()
            if models and model not in models:
                return failures.describe_unknown_model(model, models)
            return failures.FLEET_BUSY
        if token_count > _CERTAIN_OVERFLOW_RATIO * pool.max_context_tokens:
            return failures.describe_context_overflow(
                f"The prompt has about {token_count} tokens, and the largest context is "
                f"{pool.max_context_tokens}."
            )
        return pool

    def _check_load(self, tenant: str, model: str, pool: Pool, now: float) -> Admission:
        request_count = self.request_count
        if request_count >= MAX_REQUEST_COUNT:
            return Admission.REFUSED
        if not self._sheds_load:
            return Admission.FULL_SEARCH
        overload = self._overload_by_model[model]
        if now >= overload.update_at:
            overload.update_load(self._measure_load(pool, request_count, now), now)
        return overload.admit_request(tenant, self._tenants.get_weight(tenant), request_count, now)

    def _measure_load(self, pool: Pool, request_count: int, now: float) -> Load:
        loop_lag = self._fleet.loop_lag
        shed_share = max(
            loop_lag.compute_shed_share(request_count), self._commit_lag.update_shed_share(now)
        )
        return Load(
            *measure_occupancy(pool),
            request_count,
            shed_share,
            loop_lag.mean_lag_s,
            len(pool.neighbours.gpus) / max(1, len(pool.primary.gpus)),
            pool.typical_rtt_s,
        )
