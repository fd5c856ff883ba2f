"""What the requests of each tenant hold at this router."""

from collections.abc import Callable, Mapping

from hearthline.budget import SharedBudget
from hearthline.protocol import parameters
from hearthline.protocol.capabilities import Capability, PromptFeatures
from hearthline.protocol.engine_request import estimate_logprob_token_bytes
from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.messages import Priority
from hearthline.router.admission.flex import CommitTurns, FlexBacklog
from hearthline.router.admission.refusals import RefusalHistory, SearchThrottle
from hearthline.router.fleet.node_link import NodeLink
from hearthline.router.fleet.pools import Pool
from hearthline.router.memory_budget import MemoryBudget
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.flex import estimate_gpu_s
from hearthline.router.placement.reservations import Reservation
from hearthline.router.placement.shares import SlotShares, compute_slot_limit

# One tenant can take half of each limit.
MAX_MEMORY_BYTES = 1000 << 20
"""The limit on the prompts of interactive requests. Flex requests have the same again."""
MIN_REQUEST_MEMORY_BYTES = 50 << 10
"""A smaller request counts as this, which limits a router to 20,480 of each kind."""
_REQUEST_BYTES = 16 << 10
"""The memory of a request without its prompt and its output."""
_MEMORY_PER_PROMPT_BYTE = 1.4
_MEMORY_PER_OUTPUT_BYTE = 2
_OUTPUT_STEP_BYTES = 8 << 10
"""Output is charged ahead in such steps."""
_MAX_PROTECTED_OUTPUT_BYTES = 128 << 10
"""An answer up to this size never fails for lack of memory."""
_MAX_RESERVED_LOGPROB_TOKENS = 1024
_MAX_QUEUED_PROMPT_BYTES = 32 << 20
"""Beyond this, a tenant's waiting flex requests keep their prompts only in the journal."""
_HANDOVER_S = 0.2
"""The grant, the outcome's commit and the next pull, during which a flex reservation is unused."""
_OUTPUT_BYTES_PER_TOKEN = 16
"""Four times the size of plain text, which is also compressed in the journal."""


def compute_work(byte_count: int) -> int:
    """Return the work that a request causes the router and the journal, in small requests."""
    return 1 + byte_count // parameters.BYTES_PER_WORK_UNIT


def estimate_memory_bytes(byte_count: int, output_bytes: int = 0) -> int:
    prompt_bytes = round(_MEMORY_PER_PROMPT_BYTE * byte_count)
    return _REQUEST_BYTES + prompt_bytes + _MEMORY_PER_OUTPUT_BYTE * output_bytes


def _indicates_full_metro(demand: Demand, now: float) -> bool:
    """Return whether a failed search had all of its rounds, and ended well before its timeout."""
    return (
        not (demand.is_tenant_overloaded or demand.is_above_share)
        and demand.deadline_at >= demand.started_at + parameters.TARGET_FIRST_TOKEN_S
        and now - demand.started_at + demand.backlog_wait_s
        < parameters.ROUND_COUNT * parameters.TARGET_BUSY_REPLY_S
    )


def _estimate_max_output_bytes(features: PromptFeatures, context_tokens: int) -> int:
    token_bytes = _OUTPUT_BYTES_PER_TOKEN
    if Capability.LOGPROBS in features.capabilities:
        token_bytes = estimate_logprob_token_bytes(features.top_logprobs)
    return min(MAX_OUTPUT_BYTES, token_bytes * features.limit_tokens(context_tokens))


def _estimate_reservation(pool: Pool, demand: Demand) -> tuple[int, float]:
    """Return low estimates of the bytes that a flex request will reserve, and for how long."""
    gpus, prompt_tokens = pool.reference, demand.prompt.token_count
    features = demand.prompt.features
    output_tokens = features.limit_tokens(round(pool.estimate_output_tokens(prompt_tokens)))
    duration_s = prompt_tokens / gpus.mean_prefill_rate + output_tokens / gpus.typical_decode_rate
    return _estimate_max_output_bytes(features, pool.min_context_tokens), duration_s + _HANDOVER_S


class TenantAllocations:
    """The router's memory and work budgets, and how much of each the tenants hold."""

    def __init__(self, get_time: Callable[[], float], memory_budget: MemoryBudget) -> None:
        self.get_time = get_time
        self.resident = memory_budget.create_part()
        """The memory that requests take. `memory` counts their prompts, wherever those are."""
        self.flex_resident = memory_budget.create_part(is_queued=True)
        self.memory = SharedBudget(MAX_MEMORY_BYTES)
        self.flex_memory = SharedBudget(MAX_MEMORY_BYTES)
        self.starting_work = SharedBudget(parameters.MAX_STARTING_WORK)
        self.flex_backlogs: dict[tuple[str, str], FlexBacklog] = {}
        """The flex backlogs, by tenant and model."""
        self.output_bytes: dict[str, int] = {}
        """The journal space that is reserved for the outputs of each tenant's running flex work."""
        self.commit_turns = CommitTurns()
        self.commit_delay_s = 0.0
        """The moving average of the time from a new request's offer to its commit."""
        self.refusals = RefusalHistory()
        self.search_throttle = SearchThrottle()

    def has_memory(self, tenant: str, byte_count: int, *, is_flex: bool) -> bool:
        prompts = self.flex_memory if is_flex else self.memory
        resident = self.flex_resident if is_flex else self.resident
        has_prompt_memory = prompts.has_capacity(tenant, max(byte_count, MIN_REQUEST_MEMORY_BYTES))
        return has_prompt_memory and resident.has_capacity(
            tenant, estimate_memory_bytes(byte_count)
        )


class AdmissionPermit:
    """One admitted request's part of `TenantAllocations` and `SlotShares`, until `release`."""

    __slots__ = (
        "_allocations",
        "_byte_count",
        "_charged_output_bytes",
        "_flex_gpu_s",
        "_flex_reservation",
        "_has_slot",
        "_is_adopted",
        "_is_moving",
        "_is_uncounted",
        "_is_waiting",
        "_node_id",
        "_offered_at",
        "_output_bytes",
        "_pool",
        "_resident_bytes",
        "_shares",
        "_starting_work",
        "_unloaded_bytes",
        "demand",
    )

    def __init__(
        self,
        allocations: TenantAllocations,
        shares: SlotShares,
        pool: Pool,
        demand: Demand,
        byte_count: int,
        *,
        is_adopted: bool = False,
    ) -> None:
        self.demand = demand
        """The demand of the request's first search."""
        self._allocations = allocations
        self._shares = shares
        self._pool = pool
        self._byte_count = byte_count
        self._is_adopted = is_adopted
        self._has_slot = self._is_waiting = True
        self._is_uncounted = self._is_moving = False
        self._starting_work = self._output_bytes = 0
        self._charged_output_bytes = self._resident_bytes = self._unloaded_bytes = 0
        self._flex_gpu_s = 0.0
        self._flex_reservation = 0, 0.0
        self._offered_at: float | None = None
        self._node_id: str | None = None
        """The local home of the latest offer, until the next search."""
        if demand.priority is Priority.NEW:
            self._starting_work = compute_work(byte_count)
            allocations.starting_work.add_amount(demand.tenant, self._starting_work)
        elif demand.priority is Priority.FLEX and pool.reference.slot_count:
            self._flex_gpu_s = estimate_gpu_s(pool, demand.prompt.token_count)
            if not is_adopted:
                self._flex_reservation = _estimate_reservation(pool, demand)
        shares.add_local_slots(demand.tenant, 1)
        self._add_allocations(1)
        self._update_resident_bytes()

    @property
    def should_unload_prompt(self) -> bool:
        tenant_bytes = self._allocations.flex_resident.amounts.get(self.demand.tenant, 0)
        return self._byte_count > _REQUEST_BYTES // 4 and tenant_bytes > _MAX_QUEUED_PROMPT_BYTES

    def record_unloaded_bytes(self, byte_count: int) -> None:
        """Note how much of the request only the journal has."""
        self._unloaded_bytes = byte_count
        self._update_resident_bytes()

    def record_output(self, byte_count: int) -> None:
        """Charge the output so far."""
        if byte_count > self._charged_output_bytes:
            self._charged_output_bytes = byte_count + _OUTPUT_STEP_BYTES
            self._update_resident_bytes()

    def release_excess_output(self, byte_count: int) -> bool:
        """Return whether the request must fail, because answers have exhausted the memory.

        Its output is then no longer charged, so that no more requests fail than necessary.
        """
        if byte_count <= _MAX_PROTECTED_OUTPUT_BYTES:
            return False
        allocations, is_flex = self._allocations, self.demand.priority is Priority.FLEX
        resident = allocations.flex_resident if is_flex else allocations.resident
        if is_exhausted := resident.is_exhausted_by(self.demand.tenant):
            self._charged_output_bytes = 0
            self._update_resident_bytes()
        return is_exhausted

    def wait_for_commit_turn(self, callback: Callable[[], None]) -> None:
        """Call `callback` when a flex request may commit its creation, which may be at once."""
        self._allocations.commit_turns.request_turn(self.demand.tenant, self, callback)

    def record_offer(self, offer: Reservation | None, now: float) -> None:
        """Note the result of a search. A slot in another metro is not part of this one's share."""
        self._allocations.search_throttle.record_search(self.demand, now, is_placed=bool(offer))
        self._shares.record_search(now, is_placed=bool(offer))
        self._offered_at = now if offer else None
        if not offer and _indicates_full_metro(self.demand, now):
            self._shares.record_failed_search(compute_slot_limit(self._pool.local.slot_count), now)
        is_flex, features = self.demand.priority is Priority.FLEX, self.demand.prompt.features
        if offer and Capability.LOGPROBS in features.capabilities:
            # Such output grows by megabytes faster than refusals could make room for it.
            mean_tokens = round(self._pool.estimate_output_tokens(self.demand.prompt.token_count))
            token_count = min(mean_tokens, _MAX_RESERVED_LOGPROB_TOKENS)
            self.record_output(
                features.limit_tokens(token_count)
                * estimate_logprob_token_bytes(features.top_logprobs)
            )
        if offer and is_flex:
            self._reserve_output(
                _estimate_max_output_bytes(features, offer.gpu.info.context_tokens)
            )
        if offer and not is_flex:
            self._is_uncounted = False
            node = offer.gpu.node
            self._node_id = node.node_id if node.is_local else None
            self._set_slot(has_slot=node.is_local)
        elif offer and is_flex and self._is_waiting:
            self._is_waiting = False
            backlog = self._allocations.flex_backlogs[self.demand.tenant, self.demand.model]
            backlog.add_waiting(self.demand.prompt, -1)

    def record_wait(self, pool: Pool, context_tokens: int, now: float) -> None:
        """Count a request that waits to move, unless the only slots left are too small for it."""
        if self._has_slot or self._is_uncounted:
            unusable_count = pool.count_free_slots_below(context_tokens, now)
            left_count = pool.local.slot_count - (self._shares.get_total() - self._has_slot)
            self._is_uncounted = unusable_count > 0 and left_count <= unusable_count
            self._set_slot(has_slot=not self._is_uncounted, is_moving=True)

    def check_home(self, nodes: Mapping[str, NodeLink]) -> None:
        """Count the slot only while its home answers, because only then does the limit count it."""
        if self._node_id:
            node = nodes.get(self._node_id)
            if self._has_slot == (not node or node.health.is_unresponsive):
                self._set_slot(has_slot=not self._has_slot)

    def _set_slot(self, *, has_slot: bool, is_moving: bool = False) -> None:
        self._shares.local_moving_count += (has_slot and is_moving) - self._is_moving
        self._is_moving = has_slot and is_moving
        if has_slot != self._has_slot:
            self._has_slot = has_slot
            self._shares.add_local_slots(self.demand.tenant, 1 if has_slot else -1)

    def record_search_start(self, *, is_commit_first: bool = False) -> None:
        if self._node_id:
            self._node_id = None
            self._set_slot(has_slot=True, is_moving=True)
        if self._output_bytes:  # A request that waits again must not block itself.
            self._reserve_output(0)
        if self._starting_work and is_commit_first:
            self.demand.grant_delay_s = self._allocations.commit_delay_s

    def _reserve_output(self, size_bytes: int) -> None:
        if size_bytes != self._output_bytes:
            amounts, tenant = self._allocations.output_bytes, self.demand.tenant
            if total_bytes := amounts.pop(tenant, 0) + size_bytes - self._output_bytes:
                amounts[tenant] = total_bytes
            self._output_bytes = size_bytes

    def record_commit(self) -> None:
        """Note that the request's creation is committed."""
        if self._starting_work:
            if self._offered_at is not None:
                allocations = self._allocations
                delay_s = min(
                    allocations.get_time() - self._offered_at, parameters.TARGET_COMMIT_LAG_S
                )
                allocations.commit_delay_s += parameters.LEARNING_RATE * (
                    delay_s - allocations.commit_delay_s
                )
            self._allocations.starting_work.add_amount(self.demand.tenant, -self._starting_work)
            self._starting_work = 0
        elif self.demand.priority is Priority.FLEX:
            self._allocations.commit_turns.finish_turn(self.demand.tenant, self)

    def release(self, output_tokens: int = 0) -> None:
        """Call once, when the request is refused, disowned or final."""
        allocations, tenant = self._allocations, self.demand.tenant
        self._set_slot(has_slot=False)
        if output_tokens:
            self._pool.record_output(self.demand.prompt.token_count, output_tokens)
            if self._flex_gpu_s:
                allocations.flex_backlogs[
                    tenant, self.demand.model
                ].finished_gpu_s += self._flex_gpu_s
        self._add_allocations(-1)
        self._update_resident_bytes(is_released=True)
        if self._output_bytes:
            self._reserve_output(0)
        self.record_commit()

    def _update_resident_bytes(self, *, is_released: bool = False) -> None:
        allocations, is_flex = self._allocations, self.demand.priority is Priority.FLEX
        prompt_bytes = self._byte_count - self._unloaded_bytes
        size_bytes = (
            0 if is_released else estimate_memory_bytes(prompt_bytes, self._charged_output_bytes)
        )
        resident = allocations.flex_resident if is_flex else allocations.resident
        resident.add_amount(self.demand.tenant, size_bytes - self._resident_bytes)
        self._resident_bytes = size_bytes

    def _add_allocations(self, sign: int) -> None:
        allocations, demand = self._allocations, self.demand
        is_flex = demand.priority is Priority.FLEX
        memory = allocations.flex_memory if is_flex else allocations.memory
        byte_count = max(self._byte_count, MIN_REQUEST_MEMORY_BYTES)
        memory.add_amount(demand.tenant, sign * byte_count, is_adopted=self._is_adopted)
        if is_flex:
            key = demand.tenant, demand.model
            backlog = allocations.flex_backlogs.pop(key, None) or FlexBacklog(
                allocations.get_time()
            )
            backlog.request_count += sign
            backlog.add_waiting(demand.prompt, sign * self._is_waiting)
            backlog.unfinished_gpu_s += sign * self._flex_gpu_s
            reserved_bytes, duration_s = self._flex_reservation
            backlog.serial_duration_s += sign * duration_s
            backlog.reservation_byte_s += sign * reserved_bytes * duration_s
            if backlog.request_count:
                allocations.flex_backlogs[key] = backlog
