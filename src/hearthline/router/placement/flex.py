"""Flex work of one model, which idle GPUs pull.

While requests wait, the router keeps one reservation queued on each GPU. A node pulls it when the
GPU has no interactive work, and only then is the request chosen. That may be a crash suspect, so
every reservation is marked as one, and a GPU that runs a suspect pulls no further flex work.
"""

import bisect
import functools
import math
from collections.abc import Callable, Hashable

from hearthline.protocol import parameters
from hearthline.protocol.messages import Priority, Pull, Reserve
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import GpuSet, Pool, predict_prefill_s
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.fair_queue import FairQueue, Waiter
from hearthline.router.placement.reservations import HOLD_S, Reservation, ReservationOwner
from hearthline.router.placement.search import Environment, ResultHandler

_QUEUE_MS = 30_000
_RESERVATIONS_PER_REQUEST = 2


class FlexQueue:
    """Gives each GPU that pulls the next suitable flex request, by its tenant's turn."""

    def __init__(
        self,
        environment: Environment,
        get_pool: Callable[[], Pool | None],
        get_weight: Callable[[str], float],
        is_tenant_blocked: Callable[[str, float], bool],
    ) -> None:
        self.waiters = FairQueue(self._compute_service, self._get_group)
        self._context_sizes: list[int] = []
        """The sorted context sizes of the GPUs that have pulled since the queue was last empty."""
        self._environment = environment
        self._get_pool = get_pool
        self._get_weight = get_weight
        self._is_tenant_blocked = is_tenant_blocked
        self._reservations: dict[Gpu, Reservation] = {}

    def add_request(self, demand: Demand, handle_result: ResultHandler) -> Waiter:
        waiter = Waiter(self.waiters, demand, handle_result)
        # A tenant is blocked only after second crashes, so those tries precede its backlog.
        self.waiters.add_waiter(waiter, is_urgent=demand.is_suspect)
        self._add_reservations(_RESERVATIONS_PER_REQUEST)
        return waiter

    def record_output(self, demand: Demand, token_count: int) -> None:
        """Charge the tenant for an attempt's real output, in place of all tenants' mean."""
        if pool := self._get_pool():
            gpu_s = (
                token_count - demand.charged_output_tokens
            ) / pool.reference.typical_output_rate
            self.waiters.correct_service(demand.tenant, gpu_s / self._get_weight(demand.tenant))
            demand.charged_output_tokens = 0.0

    def handle_tick(self) -> None:
        """Spread the reservations while any request waits, and release them when none does."""
        if self.waiters:
            self._add_reservations(parameters.SAMPLE_SIZE)
        else:
            self._context_sizes.clear()
        while self._reservations and not self.waiters:
            self._reservations.popitem()[1].release()

    def handle_pull(self, reservation: Reservation, pull: Pull) -> None:
        gpu, pool, waiter = reservation.gpu, self._get_pool(), None
        del self._reservations[gpu]
        now = self._environment.get_time()
        if pool and accepts_flex(pool.reference, gpu, now):
            waiter = self._take_waiter(pool, gpu, now)
        if not waiter:
            reservation.release()
            return
        reservation.first_token_s += predict_prefill_s(gpu.state, waiter.demand.prompt.token_count)
        waiter.handle_result(reservation)
        if self.waiters and gpu not in self._reservations:
            self._reserve_gpu(gpu)

    def handle_decline(self, reservation: Reservation, *, is_queued: bool) -> None:
        if not is_queued and self._reservations.get(reservation.gpu) is reservation:
            del self._reservations[reservation.gpu]

    def _add_reservations(self, max_count: int) -> None:
        if not (pool := self._get_pool()):
            return
        now, rng = self._environment.get_time(), self._environment.rng
        loads = {
            gpu: (gpu.state.used_slots, gpu.state.flex_slots, rng.random())
            for gpu in pool.reference.sample_gpus(parameters.SAMPLE_SIZE, now, rng)
            if gpu not in self._reservations and accepts_flex(pool.reference, gpu, now)
        }
        for gpu in sorted(loads, key=loads.__getitem__)[:max_count]:
            self._reserve_gpu(gpu)

    def _reserve_gpu(self, gpu: Gpu) -> None:
        now = self._environment.get_time()
        self._reservations[gpu] = reserve_flex_slot(self, gpu, now, _QUEUE_MS)

    def _take_waiter(self, pool: Pool, gpu: Gpu, now: float) -> Waiter | None:
        """End the waits that are past their deadline, which journal time notices a second later."""
        if gpu.info.context_tokens not in self._context_sizes:
            bisect.insort(self._context_sizes, gpu.info.context_tokens)
            self.waiters.regroup_waiters()
        is_suitable = functools.partial(self._is_suitable, pool, gpu, now)
        while (waiter := self.waiters.take_next(is_suitable)) and waiter.demand.deadline_at < now:
            waiter.handle_result(None)
        return waiter

    def _get_group(self, demand: Demand) -> Hashable:
        """Return what `_is_suitable` depends on, apart from the tenant."""
        token_count = max(demand.prompt.token_count, demand.min_context_tokens)
        size_index = bisect.bisect_left(self._context_sizes, token_count)
        required = demand.prompt.features.capabilities
        return size_index, demand.excluded_node_ids, demand.may_spill, required

    def _is_suitable(self, pool: Pool, gpu: Gpu, now: float, demand: Demand) -> bool:
        is_eligible = demand.is_eligible(gpu, pool, demand.get_context_tokens(pool))
        return is_eligible and not self._is_tenant_blocked(demand.tenant, now)

    def _compute_service(self, demand: Demand) -> float:
        if demand.deadline_at < self._environment.get_time():
            return 0.0
        pool = self._get_pool()
        gpu_s = estimate_gpu_s(pool, demand.prompt.token_count) if pool else 1.0
        if pool:
            demand.charged_output_tokens = pool.estimate_output_tokens(demand.prompt.token_count)
        return gpu_s / self._get_weight(demand.tenant)


def reserve_flex_slot(owner: ReservationOwner, gpu: Gpu, now: float, queue_ms: int) -> Reservation:
    """Reserve a flex slot. The node may wait `queue_ms` for `gpu` to have no interactive work."""
    reservation = Reservation(owner, gpu, math.inf, now)
    hold_ms = int(1000 * (HOLD_S + 2 * gpu.node.health.rtt_s))
    gpu.node.link.send(
        Reserve(
            reservation.handle,
            gpu.index,
            0,
            [],
            queue_ms,
            hold_ms,
            queue_ms,
            Priority.FLEX,
            is_suspect=True,
        )
    )
    return reservation


def estimate_gpu_s(pool: Pool, prompt_tokens: int) -> float:
    """Return a request's time on an average GPU whose slots are all in use."""
    gpus = pool.reference
    output_s = pool.estimate_output_tokens(prompt_tokens) / gpus.typical_output_rate
    return prompt_tokens / gpus.mean_prefill_rate + output_s


def accepts_flex(gpus: GpuSet, gpu: Gpu, now: float) -> bool:
    """Return whether `gpu` may pull flex work.

    A home that fails its attempts, or pulls beyond its slots, must not drain the queue.
    """
    node = gpu.node
    return (
        gpu in gpus.slots_by_gpu
        and not node.reputation.has_repeated_faults(now)
        and len(node.receivers) <= sum([each.info.slots + 1 for each in node.gpus])
    )
