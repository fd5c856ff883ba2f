"""Admission of new requests. A refusal asks no node and reads no journal."""

import contextlib
import functools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from hearthline.journal.records import Prompt
from hearthline.protocol import parameters
from hearthline.protocol.capabilities import PromptFeatures
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import Priority
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.admission.counters import MetroCounters
from hearthline.router.admission.permits import (
    MIN_REQUEST_MEMORY_BYTES,
    AdmissionPermit,
    TenantAllocations,
    compute_work,
    estimate_memory_bytes,
)
from hearthline.router.admission.rate_limits import TokenBucket
from hearthline.router.admission.refusals import (
    MAX_FAILURE_COUNT,
    MAX_RETRY_AFTER_S,
    Shedding,
    compute_retry_after_s,
)
from hearthline.router.admission.saturation import CommitLag, WorkLimiter
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.cost import SPILL_RESERVE_FACTOR
from hearthline.router.placement.demand import Demand, compute_deadline_s
from hearthline.router.placement.token_bounds import count_min_tokens
from hearthline.router.policy import RequestPolicy
from hearthline.runtime import Runtime

_SUSPECTED_OVERFLOW_RATIO = 2
"""The estimated size, in contexts, above which a prompt is decoded again for its lower bound."""
_DOUBTFUL_WORK_PER_S = 20
_DOUBTFUL_WORK_BURST = 200
"""The budget for parsing bodies whose headers predict a refusal, in small requests.

A body can still show a long deadline, another model or an error, so a few are decided exactly.
"""
_OTHER_MODEL_MEMORY_S = 60.0


def check_context(prompt: Prompt, context_tokens: int) -> Failure | None:
    """Refuse a prompt that certainly cannot fit. For any other, an engine decides."""
    if prompt.token_count <= _SUSPECTED_OVERFLOW_RATIO * context_tokens:
        return None
    if (count := count_min_tokens(prompt.body)) <= context_tokens:
        return None
    return failures.describe_context_overflow(
        f"The prompt has at least {count} tokens, and the largest context is {context_tokens}."
    )


class AdmissionControl:
    """Decides whether the load of the router and of the fleet allows a tenant's new request."""

    def __init__(
        self,
        fleet: Fleet,
        counters: MetroCounters,
        allocations: TenantAllocations,
        commit_lag: CommitLag,
        get_weight: Callable[[str], float],
        has_fixed_metro: Callable[[str], bool],
        runtime: Runtime,
        *,
        sheds_load: bool,
    ) -> None:
        self.record_crash = counters.record_crash
        self.get_crash_count = counters.get_crash_count
        self._fleet = fleet
        self._counters = counters
        self._allocations = allocations
        self._commit_lag = commit_lag
        self._get_weight = get_weight
        self._has_fixed_metro = has_fixed_metro
        self._rng = runtime.rng
        self._sheds_load = sheds_load
        self._limiter = WorkLimiter(self._get_lag_ratios, runtime.get_cpu_time)
        """Limits the work that this router commits."""
        self._entry_limiter = WorkLimiter(
            lambda now: (self._get_lag_ratios(now)[0], 0.0), runtime.get_cpu_time
        )
        """Limits all work of a router that forwards. A slow journal is no reason to refuse that."""
        self._forwarded_work = 0
        self._paused_until: dict[str, float] = {}
        self._full_models: dict[str, str] = {}
        """The model for which each tenant was last above its share. Headers do not name one."""
        self._other_work_times: dict[str, float] = {}
        """When each of those tenants last sent flex work, or named another model."""
        self._doubtful_budget = TokenBucket()
        self._slot_sheddings = defaultdict[str, Shedding](Shedding)
        """By model."""

    def check_headers(
        self,
        tenant: str,
        byte_count: int,
        now: float,
        *,
        is_retry: bool,
        may_forward: bool,
        outage: Failure | None,
    ) -> Failure | None:
        """Return a refusal that needs no body. `outage` is `Readiness.find_refusal`."""
        allocations, work = self._allocations, compute_work(byte_count)
        limiter = self._entry_limiter if may_forward else self._limiter
        if outage and not may_forward and not self._take_doubtful_budget(work, now):
            return self._refuse_for_outage(limiter, outage, now)
        if tenant in allocations.flex_memory.amounts and not (
            limiter.is_lagging and allocations.refusals.is_overloaded(tenant, now)
        ):
            return None  # Only the body shows whether this is more flex work, which waits instead.
        has_stalled = self._fleet.loop_lag.get_stall_s(now) > TARGET_FIRST_TOKEN_S
        if has_stalled and not self._take_doubtful_budget(work, now):
            return self._refuse_for_outage(limiter, failures.ROUTER_STALLED, now)
        model = "" if may_forward else self._full_models.get(tenant, "")
        if is_retry and (failure := self._check_retry(limiter, tenant, model, now)):
            return failure
        # A lagging router does not parse what it would probably refuse as it did a moment ago.
        if limiter.is_lagging and now < self._paused_until.get(tenant, 0.0):
            return self._refuse_request(failures.ROUTER_BUSY, tenant, now)
        is_above_share = model and self._predict_share(tenant, model, now)
        if is_above_share and not self._take_doubtful_budget(work, now):
            self._counters.shares_by_model[model].record_refusal(tenant, now)
            return self._refuse_for_share(tenant, model, now, is_retry=is_retry)
        if failure := self._check_work(limiter, tenant, work, now, is_retry=is_retry):
            return failure
        limiter.unparsed_work += work
        return None

    def admit_request(
        self,
        tenant: str,
        model: str,
        prompt: Prompt,
        policy: RequestPolicy,
        received_at: float,
        *,
        byte_count: int,
        deadline_ms: int | None,
        waited_s: float,
        is_retry: bool = False,
    ) -> AdmissionPermit | Failure:
        """Return what the request holds until its end, or its refusal."""
        # The bodies whose headers one iteration of the event loop has read are parsed together.
        self._limiter.unparsed_work = self._entry_limiter.unparsed_work = 0
        may_spill, work = not self._has_fixed_metro(tenant), compute_work(byte_count)
        now, is_flex = self._allocations.get_time(), policy.is_flex
        if is_flex and (own_pool := self._fleet.get_pool(model)):
            # Neighbours' homes pull flex work only while the metro has none of its own.
            get_tokens = functools.partial(
                own_pool.get_max_context_tokens, prompt.features.capabilities
            )
            may_spill &= not own_pool.local.slot_count or get_tokens(False) == get_tokens(True)
        pool, loop_lag = self._find_pool(model, prompt, may_spill), self._fleet.loop_lag
        if isinstance(pool, Failure):
            return pool
        deadline_s = (deadline_ms or 0) / 1000 or compute_deadline_s(
            pool, prompt.token_count, policy
        )
        # A pipelined request also waits in its socket, for the previous response.
        backlog_wait_s = min(waited_s, loop_lag.get_backlog_age_s(received_at))
        # Its TLS handshake may have waited for all of a stall, unseen by `waited_s`.
        stall_s = loop_lag.get_stall_s(received_at)
        if max(backlog_wait_s, stall_s) > max(deadline_s, TARGET_FIRST_TOKEN_S):
            self._record_refused_work(work, now)
            return failures.ROUTER_STALLED
        if is_flex or self._full_models.get(tenant, model) != model:
            self._other_work_times[tenant] = now
        demand = Demand(
            tenant,
            model,
            prompt,
            received_at,
            received_at + deadline_s,
            policy.priority,
            is_interactive=policy.has_first_token_target,
            is_tenant_overloaded=self._allocations.refusals.is_overloaded(tenant, now),
            waited_s=waited_s,
            backlog_wait_s=backlog_wait_s,
            may_spill=may_spill,
        )
        if is_flex:
            if failure := self._check_flex_load(pool, demand, byte_count, now):
                return replace(failure, retry_after_ms=self._draw_delay_ms(MAX_RETRY_AFTER_S))
        elif is_retry and (failure := self._check_retry(self._limiter, tenant, model, now)):
            # A forwarded or a keyed retry has not been refused from its headers.
            self._record_refused_work(work, now)
            self._full_models[tenant] = model
            return failure
        elif failure := self._check_interactive_load(pool, demand, byte_count, now, is_retry):
            self._record_refused_work(work, now)
            self._paused_until[tenant] = now + parameters.TARGET_LOOP_LAG_S
            return failure
        else:
            weight = self._get_weight(tenant)
            self._limiter.record_work(tenant, work, weight, now)
            self._entry_limiter.record_work(tenant, work, weight, now)
        shares = self._counters.get_shares(model, is_flex)
        return AdmissionPermit(self._allocations, shares, pool, demand, byte_count)

    @contextlib.contextmanager
    def hold_forwarded(self, tenant: str, byte_count: int, policy: RequestPolicy) -> Iterator[None]:
        """Admit a request while it waits for another metro's answer, or raise `RequestError`."""
        allocations, is_flex = self._allocations, policy.is_flex
        self._entry_limiter.unparsed_work = 0
        work = 0 if is_flex else compute_work(byte_count)
        now, memory = (
            allocations.get_time(),
            allocations.flex_memory if is_flex else allocations.memory,
        )
        if not allocations.has_memory(tenant, byte_count, is_flex=is_flex):
            raise RequestError(self._refuse_request(failures.ROUTER_BUSY, tenant, now))
        if work:
            self._entry_limiter.record_work(tenant, work, self._get_weight(tenant), now)
        resident = allocations.flex_resident if is_flex else allocations.resident
        resident.add_amount(tenant, resident_bytes := estimate_memory_bytes(byte_count))
        memory.add_amount(tenant, byte_count := max(byte_count, MIN_REQUEST_MEMORY_BYTES))
        allocations.starting_work.add_amount(tenant, work)
        self._forwarded_work += work
        try:
            yield
        finally:
            self._forwarded_work -= work
            resident.add_amount(tenant, -resident_bytes)
            memory.add_amount(tenant, -byte_count)
            allocations.starting_work.add_amount(tenant, -work)

    @contextlib.contextmanager
    def hold_election(self, tenant: str, policy: RequestPolicy) -> Iterator[None]:
        """Count a committed request as starting work while other metros vote on its key."""
        work = 0 if policy.is_flex else 1
        self._allocations.starting_work.add_amount(tenant, work)
        try:
            yield
        finally:
            self._allocations.starting_work.add_amount(tenant, -work)

    def adopt_request(
        self,
        tenant: str,
        model: str,
        prompt: Prompt,
        policy: RequestPolicy,
        started_at: float,
        *,
        deadline_at: float,
        byte_count: int,
    ) -> AdmissionPermit:
        """Return what an adopted request holds. No limit refuses accepted work."""
        priority = Priority.FLEX if policy.is_flex else Priority.ACCEPTED
        demand = Demand(
            tenant, model, prompt, started_at, deadline_at, priority, policy.has_first_token_target
        )
        demand.may_spill = not self._has_fixed_metro(tenant)
        pool, shares = (
            self._fleet.get_pool(model) or Pool(),
            self._counters.get_shares(model, policy.is_flex),
        )
        return AdmissionPermit(self._allocations, shares, pool, demand, byte_count, is_adopted=True)

    def can_adopt_flex(self) -> bool:
        """Return whether the memory for flex prompts allows adopting queued ones."""
        allocations = self._allocations
        return (
            allocations.flex_memory.adoptable_amount > 0
            and allocations.flex_resident.has_free_bytes
        )

    def _find_pool(self, model: str, prompt: Prompt, may_spill: bool) -> Pool | Failure:
        if not (pool := self._fleet.get_pool(model)):
            models = self._fleet.list_models()
            if models and model not in models:
                return failures.describe_unknown_model(model, models)
            return failures.FLEET_BUSY
        required = prompt.features.capabilities
        if not (context_tokens := pool.get_max_context_tokens(required, may_spill)):
            return self._explain_missing_capabilities(model, prompt.features, may_spill)
        if not (failure := check_context(prompt, context_tokens)):
            return pool
        # The refusal is final only if no home that is absent or starting may have the context.
        kinds = [k for k in self._fleet.list_known_kinds(model) if may_spill or k.is_local]
        sizes = (kind.context_tokens for kind in kinds if kind.may_serve(required))
        known_tokens = max(sizes, default=0)
        is_possible = known_tokens > context_tokens and not check_context(prompt, known_tokens)
        return failures.FLEET_BUSY if is_possible or self._fleet.has_unknown_node() else failure

    def _explain_missing_capabilities(
        self, model: str, features: PromptFeatures, may_spill: bool
    ) -> Failure:
        """Return a final refusal only if no home that is absent or starting may be capable."""
        required = features.capabilities
        kinds = [k for k in self._fleet.list_known_kinds(model) if may_spill or k.is_local]
        is_possible = not kinds or any(kind.may_serve(required) for kind in kinds)
        if is_possible or self._fleet.has_unknown_node():
            return failures.FLEET_BUSY
        unserved = [each for each in required if not any(k.can_serve((each,)) for k in kinds)]
        missing = unserved[:1] or list(required)
        return failures.describe_missing_capabilities(
            model, missing, features.get_field(missing[0])
        )

    def _take_doubtful_budget(self, work: int, now: float) -> bool:
        budget = self._doubtful_budget
        return budget.take_token(_DOUBTFUL_WORK_PER_S, _DOUBTFUL_WORK_BURST, now, work)

    def _record_refused_work(self, work: int, now: float) -> None:
        self._limiter.record_refused_work(work, now)
        self._entry_limiter.record_refused_work(work, now)

    def _check_work(
        self, limiter: WorkLimiter, tenant: str, work: int, now: float, *, is_retry: bool
    ) -> Failure | None:
        budget, weight = self._allocations.starting_work, self._get_weight(tenant)
        total_work = parameters.MAX_STARTING_WORK - budget.free_amount
        if limiter is self._limiter:
            total_work -= self._forwarded_work
        if limiter.is_limited(tenant, weight, total_work, now):
            if not is_retry:
                limiter.shedding.record_refusal(limiter.get_level(tenant, weight, now), now)
            overload_s = limiter.shedding.get_duration_s(now)
            return self._refuse_request(failures.ROUTER_BUSY, tenant, now, overload_s)
        if not budget.has_capacity(tenant, work):
            return self._refuse_request(failures.ROUTER_BUSY, tenant, now)
        return None

    def _check_interactive_load(
        self, pool: Pool, demand: Demand, byte_count: int, now: float, is_retry: bool
    ) -> Failure | None:
        tenant, allocations = demand.tenant, self._allocations
        if not allocations.has_memory(tenant, byte_count, is_flex=False):
            return self._refuse_request(failures.ROUTER_BUSY, tenant, now)
        if not self._sheds_load:
            return None
        work = compute_work(byte_count)
        if failure := self._check_work(self._limiter, tenant, work, now, is_retry=is_retry):
            return failure
        failure_count = allocations.search_throttle.count_failures(demand, now)
        if failure_count > MAX_FAILURE_COUNT:
            return self._refuse_request(failures.FLEET_BUSY, tenant, now)
        shares = self._counters.shares_by_model[demand.model]
        demand.is_tenant_overloaded |= failure_count > MAX_FAILURE_COUNT / 2
        demand.is_tenant_overloaded |= allocations.search_throttle.is_congested(demand.model, now)
        demand.is_tenant_overloaded |= shares.is_saturating(tenant, pool.local.slot_count, now)
        demand.is_above_share = self._is_above_share(tenant, demand.model, pool, 1.0, now)
        if demand.is_above_share:
            shares.record_refusal(tenant, now)
        if demand.is_above_share and not (demand.may_spill and _can_spill(pool, now)):
            self._full_models[tenant] = demand.model
            return self._refuse_for_share(tenant, demand.model, now, is_retry=is_retry)
        return None

    def _predict_share(self, tenant: str, model: str, now: float) -> bool:
        """Return whether the tenant's request is probably for `model`, and above its share."""
        if now < self._other_work_times.get(tenant, -math.inf) + _OTHER_MODEL_MEMORY_S:
            return False
        return self._lacks_slots(tenant, model, 1.0, now)

    def _lacks_slots(self, tenant: str, model: str, factor: float, now: float) -> bool:
        pool = self._fleet.get_pool(model)
        if not pool or (_can_spill(pool, now) and not self._has_fixed_metro(tenant)):
            return False
        return self._is_above_share(tenant, model, pool, factor, now)

    def _get_slot_level(self, tenant: str, model: str) -> float:
        slot_count = self._counters.shares_by_model[model].get_count(tenant)
        return (slot_count + 1) / self._get_weight(tenant)

    def _is_above_share(
        self, tenant: str, model: str, pool: Pool, factor: float, now: float
    ) -> bool:
        shares = self._counters.shares_by_model[model]
        return shares.is_above_share(tenant, pool.local.slot_count, self._get_weight, now, factor)

    def _check_retry(
        self, limiter: WorkLimiter, tenant: str, model: str, now: float
    ) -> Failure | None:
        """Refuse a retry unless the router and the fleet have capacity to spare.

        A retry has missed the target, and must not take the place of a request that has not.
        """
        work_level = limiter.get_level(tenant, self._get_weight(tenant), now)
        slots, factor = self._slot_sheddings.get(model), 1 - parameters.MAX_RESERVE_FRACTION
        if slots and slots.is_retry_displacing(self._get_slot_level(tenant, model), now):
            overload_s = slots.get_duration_s(now)
        elif limiter.shedding.is_retry_displacing(work_level, now):
            overload_s = limiter.shedding.get_duration_s(now)
        elif self._allocations.refusals.is_overloaded(tenant, now) or (
            self._full_models.get(tenant) == model and self._lacks_slots(tenant, model, factor, now)
        ):
            overload_s = 0.0
        else:
            return None
        return self._add_retry_delay(failures.RETRY_REFUSED, tenant, now, overload_s)

    def _check_flex_load(
        self, pool: Pool, demand: Demand, byte_count: int, now: float
    ) -> Failure | None:
        allocations, deadline_s = self._allocations, demand.deadline_at - demand.started_at
        if not allocations.has_memory(demand.tenant, byte_count, is_flex=True):
            return failures.FLEX_QUEUE_FULL
        if not (backlog := allocations.flex_backlogs.get((demand.tenant, demand.model))):
            return None
        metro_count = self._counters.flex_shares_by_model[demand.model].get_count(demand.tenant)
        wait_s = backlog.estimate_wait_s(pool, metro_count, deadline_s, now)
        reservable_bytes = self._counters.compute_reservable_bytes(demand.tenant)
        wait_s = max(wait_s, backlog.estimate_space_wait_s(reservable_bytes))
        return failures.describe_flex_wait(wait_s, deadline_s) if wait_s > deadline_s else None

    def _get_lag_ratios(self, now: float) -> tuple[float, float]:
        if not self._sheds_load:
            return 0.0, 0.0
        return (
            self._fleet.loop_lag.standing_lag_s / parameters.TARGET_LOOP_LAG_S,
            self._commit_lag.get_lag_s(now) / parameters.TARGET_COMMIT_LAG_S,
        )

    def _refuse_for_outage(self, limiter: WorkLimiter, failure: Failure, now: float) -> Failure:
        limiter.shedding.record_outage(now - self._fleet.loop_lag.get_stall_s(now), now)
        delay_s = compute_retry_after_s(limiter.shedding.get_duration_s(now))
        return replace(failure, retry_after_ms=self._draw_delay_ms(delay_s))

    def _refuse_for_share(self, tenant: str, model: str, now: float, *, is_retry: bool) -> Failure:
        shedding = self._slot_sheddings[model]
        if not is_retry:
            shedding.record_refusal(self._get_slot_level(tenant, model), now)
        return self._refuse_request(failures.FLEET_BUSY, tenant, now, shedding.get_duration_s(now))

    def _refuse_request(
        self, failure: Failure, tenant: str, now: float, overload_s: float = 0.0
    ) -> Failure:
        self._allocations.refusals.record_refusal(tenant, now)
        return self._add_retry_delay(failure, tenant, now, overload_s)

    def _add_retry_delay(
        self, failure: Failure, tenant: str, now: float, overload_s: float
    ) -> Failure:
        """`overload_s` is the duration of the `Shedding` that causes the refusal, if any does."""
        delay_s = self._allocations.refusals.get_retry_after_s(tenant, now)
        delay_s = max(delay_s, compute_retry_after_s(overload_s))
        return replace(failure, retry_after_ms=self._draw_delay_ms(delay_s))

    def _draw_delay_ms(self, mean_s: float) -> int:
        """Return a random retry delay. SDKs obey it exactly, so it must carry the jitter."""
        return round(1000 * mean_s * (0.5 + self._rng.random()))


def _can_spill(pool: Pool, now: float) -> bool:
    """Return whether the neighbouring metros have free slots.

    The limit is below the nodes' slot reserve, near which most searches would fail.
    """
    reserve_fraction = SPILL_RESERVE_FACTOR * parameters.MAX_RESERVE_FRACTION
    return pool.neighbours.get_occupancy(now) < 1 - reserve_fraction
