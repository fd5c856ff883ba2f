"""Admission of new requests. A refusal asks no node and reads no journal."""

import contextlib
import functools
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from hearthline.journal.records import Prompt
from hearthline.protocol.capabilities import PromptFeatures
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import Priority
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.admission.counters import MetroCounters
from hearthline.router.admission.load import LoadControl
from hearthline.router.admission.permits import (
    MIN_REQUEST_MEMORY_BYTES,
    AdmissionPermit,
    TenantAllocations,
    compute_work,
    estimate_memory_bytes,
)
from hearthline.router.admission.refusals import (
    MAX_RETRY_AFTER_S,
)
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.demand import Demand, compute_deadline_s
from hearthline.router.placement.token_bounds import count_min_tokens
from hearthline.router.policy import RequestPolicy
from hearthline.runtime import Runtime

_SUSPECTED_OVERFLOW_RATIO = 2
"""The estimated size, in contexts, above which a prompt is decoded again for its lower bound."""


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
    """Decides whether the router and the fleet can take a tenant's new request."""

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
        self._has_fixed_metro = has_fixed_metro
        self._add_jitter = runtime.add_jitter
        self._load = LoadControl(
            fleet,
            counters,
            allocations,
            commit_lag,
            get_weight,
            has_fixed_metro,
            runtime,
            sheds_load=sheds_load,
        )
        self.check_headers = self._load.check_headers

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
        may_spill = not self._has_fixed_metro(tenant)
        now, is_flex = self._allocations.get_time(), policy.is_flex
        self._load.record_body(tenant, model, now, is_flex=is_flex)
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
            self._load.record_stalled_body(stall_s, now)
            return failures.ROUTER_STALLED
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
                return replace(
                    failure, retry_after_ms=round(1000 * self._add_jitter(MAX_RETRY_AFTER_S))
                )
        elif failure := self._load.check_request(pool, demand, byte_count, now, is_retry=is_retry):
            return failure
        shares = self._counters.get_shares(model, is_flex)
        return AdmissionPermit(self._allocations, shares, pool, demand, byte_count)

    @contextlib.contextmanager
    def hold_forwarded(self, tenant: str, byte_count: int, policy: RequestPolicy) -> Iterator[None]:
        """Admit a request while it waits for another metro's answer, or raise `RequestError`."""
        allocations, is_flex = self._allocations, policy.is_flex
        work = 0 if is_flex else compute_work(byte_count)
        now, memory = (
            allocations.get_time(),
            allocations.flex_memory if is_flex else allocations.memory,
        )
        if not allocations.has_memory(tenant, byte_count, is_flex=is_flex):
            raise RequestError(self._load.refuse_request(failures.ROUTER_BUSY, tenant, now))
        resident = allocations.flex_resident if is_flex else allocations.resident
        resident.add_amount(tenant, resident_bytes := estimate_memory_bytes(byte_count))
        memory.add_amount(tenant, byte_count := max(byte_count, MIN_REQUEST_MEMORY_BYTES))
        self._load.start_forwarding(tenant, work, now)
        try:
            yield
        finally:
            resident.add_amount(tenant, -resident_bytes)
            memory.add_amount(tenant, -byte_count)
            self._load.finish_forwarding(tenant, work)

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

    def _check_flex_load(
        self, pool: Pool, demand: Demand, byte_count: int, now: float
    ) -> Failure | None:
        allocations, deadline_s = self._allocations, demand.deadline_at - demand.started_at
        if not allocations.has_memory(demand.tenant, byte_count, is_flex=True):
            return failures.FLEX_QUEUE_FULL
        if not (backlog := allocations.flex_backlogs.get((demand.tenant, demand.model))):
            return None
        metro_count = self._counters.flex_shares_by_model[demand.model].get_count(demand.tenant)
        wait_s = 0.0
        if not backlog.leaves_gpus_for(demand.prompt, pool):
            wait_s = backlog.estimate_wait_s(pool, metro_count, deadline_s, now)
        reservable_bytes = self._counters.compute_reservable_bytes(demand.tenant)
        wait_s = max(wait_s, backlog.estimate_space_wait_s(reservable_bytes))
        return failures.describe_flex_wait(wait_s, deadline_s) if wait_s > deadline_s else None
