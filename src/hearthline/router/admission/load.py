"""Refusals for the load of the router and of the fleet, as early in a call as they are known."""

import math
from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.protocol import parameters
from hearthline.protocol.errors import Failure
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.admission.counters import MetroCounters
from hearthline.router.admission.permits import (
    TenantAllocations,
    compute_work,
)
from hearthline.router.admission.rate_limits import TokenBucket
from hearthline.router.admission.refusals import (
    MAX_FAILURE_COUNT,
    Shedding,
    compute_retry_after_s,
)
from hearthline.router.admission.saturation import CommitLag, WorkLimiter
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.cost import SPILL_RESERVE_FACTOR
from hearthline.router.placement.demand import Demand
from hearthline.runtime import Runtime

_DOUBTFUL_WORK_PER_S = 20
_DOUBTFUL_WORK_BURST = 200
"""The budget for parsing bodies whose headers predict a refusal, in small requests.

A body can still show a long deadline, another model or an error, so a few are decided exactly.
"""
_OTHER_MODEL_MEMORY_S = 60.0


class LoadControl:
    """Sheds interactive work beyond a tenant's share, and tells its client when to retry."""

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
        self._fleet = fleet
        self._counters = counters
        self._allocations = allocations
        self._commit_lag = commit_lag
        self._get_weight = get_weight
        self._has_fixed_metro = has_fixed_metro
        self._add_jitter = runtime.add_jitter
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
        # A body may have a long deadline, so a stall alone refuses none from its headers.
        stall_s = self._fleet.loop_lag.get_stall_s(now)
        has_stalled = stall_s > TARGET_FIRST_TOKEN_S and limiter.shedding.has_run_since(
            now - stall_s
        )
        if has_stalled and not self._take_doubtful_budget(work, now):
            return self._refuse_for_outage(limiter, failures.ROUTER_STALLED, now)
        model = "" if may_forward else self._predict_model(tenant, now)
        if is_retry and (failure := self._check_retry(limiter, tenant, model, now)):
            return failure
        # A lagging router does not parse what it would probably refuse as it did a moment ago.
        if limiter.is_lagging and now < self._paused_until.get(tenant, 0.0):
            return self.refuse_request(failures.ROUTER_BUSY, tenant, now)
        is_above_share = limiter.is_lagging and model and self._predict_share(tenant, model, now)
        if is_above_share and not self._take_doubtful_budget(work, now):
            self._counters.shares_by_model[model].record_refusal(tenant, now)
            return self._refuse_for_share(tenant, model, now, is_retry=is_retry)
        if failure := self._check_work(limiter, tenant, work, now, is_retry=is_retry):
            return failure
        limiter.record_headers(tenant, work, self._get_weight(tenant))
        return None

    def record_body(self, tenant: str, model: str, now: float, *, is_flex: bool) -> None:
        self._limiter.record_body(tenant)
        self._entry_limiter.record_body(tenant)
        if is_flex or self._full_models.get(tenant, model) != model:
            self._other_work_times[tenant] = now

    def record_stalled_body(self, stall_s: float, now: float) -> None:
        """Note that a stall has made a parsed request late, as it probably has the next ones."""
        for limiter in (self._limiter, self._entry_limiter):
            limiter.shedding.record_outage(now - stall_s, now)

    def check_request(
        self, pool: Pool, demand: Demand, byte_count: int, now: float, *, is_retry: bool
    ) -> Failure | None:
        """Return the refusal of a parsed request, or count its work and complete `demand`."""
        tenant, model = demand.tenant, demand.model
        # A forwarded or a keyed retry has not been refused from its headers.
        if is_retry and (failure := self._check_retry(self._limiter, tenant, model, now)):
            self._full_models[tenant] = model
        elif failure := self._check_interactive_load(pool, demand, byte_count, now, is_retry):
            self._paused_until[tenant] = now + parameters.TARGET_LOOP_LAG_S
        else:
            work, weight = compute_work(byte_count), self._get_weight(tenant)
            self._limiter.record_work(tenant, work, weight, now)
            self._entry_limiter.record_work(tenant, work, weight, now)
        return failure

    def start_forwarding(self, tenant: str, work: int, now: float) -> None:
        self._entry_limiter.record_body(tenant)
        if work:
            self._entry_limiter.record_work(tenant, work, self._get_weight(tenant), now)
        self._allocations.starting_work.add_amount(tenant, work)
        self._forwarded_work += work

    def finish_forwarding(self, tenant: str, work: int) -> None:
        self._allocations.starting_work.add_amount(tenant, -work)
        self._forwarded_work -= work

    def refuse_request(
        self, failure: Failure, tenant: str, now: float, overload_s: float = 0.0
    ) -> Failure:
        self._allocations.refusals.record_refusal(tenant, now)
        return self._add_retry_delay(failure, tenant, now, overload_s)

    def _take_doubtful_budget(self, work: int, now: float) -> bool:
        budget = self._doubtful_budget
        # A large body takes its excess as debt, or a flood of small ones would always exclude it.
        if budget.add_debt(0, _DOUBTFUL_WORK_PER_S, math.inf, now) > _DOUBTFUL_WORK_BURST:
            return False
        budget.add_debt(work, _DOUBTFUL_WORK_PER_S, math.inf, now)
        return True

    def _check_work(
        self, limiter: WorkLimiter, tenant: str, work: int, now: float, *, is_retry: bool
    ) -> Failure | None:
        budget, weight = self._allocations.starting_work, self._get_weight(tenant)
        total_work = parameters.MAX_STARTING_WORK - budget.free_amount
        if limiter is self._limiter:
            total_work -= self._forwarded_work
        if limiter.is_limited(tenant, weight, total_work, now):
            if not is_retry:
                limiter.shedding.record_refusal(tenant, limiter.get_level(tenant, weight, now), now)
            overload_s = limiter.shedding.get_duration_s(now)
            return self.refuse_request(failures.ROUTER_BUSY, tenant, now, overload_s)
        if not budget.has_capacity(tenant, work):
            return self.refuse_request(failures.ROUTER_BUSY, tenant, now)
        return None

    def _check_interactive_load(
        self, pool: Pool, demand: Demand, byte_count: int, now: float, is_retry: bool
    ) -> Failure | None:
        tenant, allocations = demand.tenant, self._allocations
        if not allocations.has_memory(tenant, byte_count, is_flex=False):
            return self.refuse_request(failures.ROUTER_BUSY, tenant, now)
        if not self._sheds_load:
            return None
        work = compute_work(byte_count)
        if failure := self._check_work(self._limiter, tenant, work, now, is_retry=is_retry):
            return failure
        failure_count = allocations.search_throttle.count_failures(demand, now)
        if failure_count > MAX_FAILURE_COUNT:
            return self.refuse_request(failures.FLEET_BUSY, tenant, now)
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

    def _predict_model(self, tenant: str, now: float) -> str:
        """Return the full model that the tenant's call probably names, or an empty string."""
        model = self._full_models.get(tenant, "")
        if model and not self._allocations.refusals.is_overloaded(tenant, now):
            return model if len(self._fleet.list_models()) == 1 else ""
        return model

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
            shedding.record_refusal(tenant, self._get_slot_level(tenant, model), now)
        return self.refuse_request(failures.FLEET_BUSY, tenant, now, shedding.get_duration_s(now))

    def _add_retry_delay(
        self, failure: Failure, tenant: str, now: float, overload_s: float
    ) -> Failure:
        """`overload_s` is the duration of the `Shedding` that causes the refusal, if any does."""
        delay_s = self._allocations.refusals.get_retry_after_s(tenant, now)
        delay_s = max(delay_s, compute_retry_after_s(overload_s))
        return replace(failure, retry_after_ms=self._draw_delay_ms(delay_s))

    def _draw_delay_ms(self, mean_s: float) -> int:
        """Return a random retry delay. SDKs obey it exactly, so it must carry the jitter."""
        return round(1000 * self._add_jitter(mean_s))


def _can_spill(pool: Pool, now: float) -> bool:
    """Return whether the neighbouring metros have free slots.

    The limit is below the nodes' slot reserve, near which most searches would fail.
    """
    reserve_fraction = SPILL_RESERVE_FACTOR * parameters.MAX_RESERVE_FRACTION
    return pool.neighbours.get_occupancy(now) < 1 - reserve_fraction
