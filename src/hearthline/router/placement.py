"""Late binding: reserve on a few sampled GPUs, and pick the cheapest of those that pull."""

import functools
import itertools
import math
from collections.abc import Callable, Iterable, Mapping

from hearthline.protocol.messages import Priority
from hearthline.router.demand import TARGET_FIRST_TOKEN_S, Demand
from hearthline.router.fleet import Fleet
from hearthline.router.node_link import Gpu
from hearthline.router.pools import Pool
from hearthline.router.ranking import ROUND_COUNT, choose_gpus, compute_cost, is_worth_another_round
from hearthline.router.reservations import Reservation, ReservationSet
from hearthline.runtime import Runtime

_MAX_ROUND_COUNT = 6
"""Rounds beyond `ROUND_COUNT` improve an offer, or outlast the holds of a burst."""
_RETRY_RESERVATION_COUNT = 2
"""Late rounds with an offer ask this few, or the holds of rivals would spoil every answer."""
_ROUND_RTT_COUNT = 1.6
_ROUND_SLACK_S = 0.01
_COLLECT_S = 0.03
"""How long after the first pull a cheaper one may arrive."""
_MIN_SAVING = 0.02
"""A reservation is waited for only if its estimated cost is lower than the offer's by this."""
_HOLDER_WAIT_S = 0.45
"""How long a reservation may wait for a slot on the GPU that has its prefix."""
_GRANT_MARGIN_S = 0.05
_BUSY_AFTER_S = 0.13
_ABOVE_SHARE_BUSY_AFTER_S = 0.04
_ACCEPTED_QUEUE_S = 0.5
_FREE_BACKLOG_MS = 300


class Placer:
    """Finds a GPU that holds a slot for a request. No prompt leaves the router here."""

    sheds_load = True
    """Whether admission may refuse requests without asking any node, or despite an offer."""

    def __init__(self, fleet: Fleet, runtime: Runtime) -> None:
        self._fleet = fleet
        self._runtime = runtime

    async def find_offer(self, demand: Demand) -> Reservation | None:
        """Return a pull that meets the deadline. The caller must grant or release it."""
        pool = self._fleet.get_pool(demand.model)
        if not pool:
            return None
        price_pull = functools.partial(self._price_pull, pool, demand)
        cached_tokens = self._fleet.find_prefix_holder(demand.model, demand.prompt.prefixes)
        with ReservationSet(demand, self._runtime, price_pull) as reservations:
            await _Search(pool, demand, cached_tokens, reservations, self._runtime).run()
            return reservations.take_offer()

    def _price_pull(self, pool: Pool, demand: Demand, pull: Reservation) -> float:
        now, state = self._runtime.get_time(), pull.gpu.state
        first_token_at = pull.predict_first_token(now)
        if first_token_at > demand.deadline_at:
            return math.inf
        return compute_cost(
            pool, demand, pull.gpu, first_token_at, state.used_slots, pull.prefill_s, now
        )


class _Search:
    """The rounds of one placement. It ends with the best offer, if any, in `reservations`."""

    def __init__(
        self,
        pool: Pool,
        demand: Demand,
        cached_tokens: Mapping[Gpu, int],
        reservations: ReservationSet,
        runtime: Runtime,
    ) -> None:
        self._pool = pool
        self._demand = demand
        self._cached_tokens = cached_tokens
        self._reservations = reservations
        self._get_time = runtime.get_time
        self._rng = runtime.rng
        self._round_s = _ROUND_RTT_COUNT * pool.typical_rtt_s + _ROUND_SLACK_S
        self._queue_s = _ACCEPTED_QUEUE_S if demand.priority is Priority.ACCEPTED else 0.0
        # Each limit stretches only when the links themselves are slower.
        if demand.is_above_share:
            limit_s = max(_ABOVE_SHARE_BUSY_AFTER_S, 1.25 * pool.typical_rtt_s)
        else:
            limit_s = max(_BUSY_AFTER_S, 2 * self._round_s) + self._queue_s
        self._started_at = self._get_time()
        self._refuse_at = demand.deadline_at
        if demand.priority is not Priority.ACCEPTED:
            # Slow links or GPUs stretch a deadline, but never delay a refusal.
            self._refuse_at = min(self._refuse_at, demand.started_at + TARGET_FIRST_TOKEN_S)
        self._search_timeout_at = min(self._started_at + limit_s, self._refuse_at)

    async def run(self) -> None:
        reservations = self._reservations
        # Gray links leave time for only one round before the refusal, so it has to be wide.
        for round_number in range(2 if self._pool.is_mostly_gray else 1, _MAX_ROUND_COUNT + 1):
            await self._run_round(round_number)
            if self._is_satisfied():
                break
            if reservations.offer:
                continue
            now, is_contended = self._get_time(), self._is_contended()
            if is_contended:
                extended_at = min(now + self._round_s, self._refuse_at)
                self._search_timeout_at = max(self._search_timeout_at, extended_at)
            has_time = now + self._pool.typical_rtt_s < self._search_timeout_at
            if not has_time or (round_number >= ROUND_COUNT and not is_contended):
                break
        await reservations.wait_until(
            lambda: self._is_satisfied() or not (reservations.unanswered or reservations.queued),
            min(self._search_timeout_at, self._get_last_grant_time()),
        )
        if not self._demand.is_above_share:
            # Silence from most of the nodes means slow links or a slow router, not a busy fleet.
            asked_count = len(reservations.by_gpu)
            await reservations.wait_until(
                lambda: reservations.offer or 2 * len(reservations.unanswered) <= asked_count,
                self._refuse_at,
            )
        await self._wait_for_saving(self._list_pending_holders, self._started_at + _HOLDER_WAIT_S)

    def _is_contended(self) -> bool:
        """Return whether the fleet has room, and only other requests' holds are in the way."""
        reservations, demand = self._reservations, self._demand
        if demand.priority is not Priority.NEW or demand.is_above_share:
            return False
        free_count = sum(
            state.used_slots < state.allowed_slots and state.backlog_ms < _FREE_BACKLOG_MS
            for state in (r.gpu.state for r in (*reservations.queued, *reservations.unanswered))
        )
        return demand.expects_room or 2 * free_count > len(reservations.by_gpu)

    def _list_pending_holders(self) -> list[Reservation]:
        pending = (*self._reservations.unanswered, *self._reservations.queued)
        return [reservation for reservation in pending if reservation.gpu in self._cached_tokens]

    async def _run_round(self, round_number: int) -> None:
        reservations, cached_tokens, now = self._reservations, self._cached_tokens, self._get_time()
        sample_round = min(round_number, ROUND_COUNT)
        excluded = reservations.list_excluded_gpus()
        costs = choose_gpus(
            self._pool, self._demand, cached_tokens, excluded, sample_round, now, self._rng
        )
        is_retry = reservations.offer and round_number >= ROUND_COUNT
        for gpu, cost in itertools.islice(
            costs.items(), _RETRY_RESERVATION_COUNT if is_retry else None
        ):
            holder_wait_s = _HOLDER_WAIT_S if gpu in cached_tokens else 0.0
            reservations.reserve(gpu, cost, max(self._queue_s, holder_wait_s))
        timeout_at = self._get_last_grant_time() if reservations.offer else self._search_timeout_at
        await reservations.wait_until(
            lambda: self._is_satisfied() or not reservations.unanswered,
            min(now + self._round_s, timeout_at),
        )
        await self._wait_for_saving(reservations.unanswered.keys, self._get_time() + _COLLECT_S)

    async def _wait_for_saving(
        self, list_candidates: Callable[[], Iterable[Reservation]], timeout_at: float
    ) -> None:
        """With an offer in hand, wait while a pending reservation may still turn out cheaper."""

        def is_done() -> bool:
            offer = self._reservations.offer
            return not offer or all(
                r.cost + (0.0 if r.gpu in self._cached_tokens else _MIN_SAVING) >= offer.cost
                for r in list_candidates()
            )

        await self._reservations.wait_until(is_done, min(timeout_at, self._get_last_grant_time()))

    def _is_satisfied(self) -> bool:
        offer, now = self._reservations.offer, self._get_time()
        return offer is not None and (
            now + self._round_s > self._get_last_grant_time()
            or not is_worth_another_round(
                self._pool, self._demand, offer.predict_first_token(now), now
            )
        )

    def _get_last_grant_time(self) -> float:
        """Return until when the offer can wait without losing the target, or else the deadline."""
        offer, demand = self._reservations.offer, self._demand
        if not offer:
            return math.inf
        now = self._get_time()
        first_token_at = offer.predict_first_token(now)
        target_at = demand.started_at + TARGET_FIRST_TOKEN_S
        limit_at = demand.deadline_at
        if demand.is_interactive and first_token_at < target_at:
            limit_at = min(limit_at, target_at)
        return max(now, offer.needed_at) + limit_at - first_token_at - _GRANT_MARGIN_S
