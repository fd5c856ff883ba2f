"""Late binding: reserve on a few sampled GPUs, and pick the cheapest of those that pull."""

import asyncio
import dataclasses
import math
from collections.abc import Callable, Iterable
from typing import Protocol

from hearthline.journal.records import Mode
from hearthline.protocol.messages import Priority
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.link_health import GRAY_RTT_S
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.demand import (
    TARGET_FIRST_TOKEN_S,
    Demand,
    compute_deadline_s,
    compute_link_delay_s,
)
from hearthline.router.placement.ranking import (
    ROUND_COUNT,
    Round,
    choose_gpus,
    compute_cost,
    is_worth_another_round,
)
from hearthline.router.placement.reservations import Reservation, ReservationSet
from hearthline.runtime import Runtime

_MAX_ROUND_COUNT = 6
"""Rounds beyond `ROUND_COUNT` improve an offer, outlast holds, or make up for unanswered ones."""
_LONG_SEARCH_ROUND_COUNT = 10
"""For a search that has no offer, although shedding keeps slots free."""
_ROUND_RTT_COUNT = 1.6
_ROUND_SLACK_S = 0.01
_MIN_ROUND_RTT_COUNT = 1.25
"""The shortest round that most nodes can answer."""
_COLLECT_S = 0.03
"""How long after the first pull a cheaper one may arrive."""
_MIN_SAVING = 0.02
"""A reservation is waited for only if its estimated cost is lower than the offer's by this."""
_HOLDER_WAIT_S = 0.45
"""How long a reservation may wait for a slot on the GPU that has its prefix."""
_GRANT_MARGIN_S = 0.05
_BURST_GRANT_MARGIN_S = 0.09
_BURST_TARGET_MARGIN_S = 0.02
"""Both allow for a burst's delays in the client and the engine, which no reply shows."""
_BUSY_AFTER_S = 0.13
_ABOVE_SHARE_BUSY_AFTER_S = 0.04
_ACCEPTED_QUEUE_S = 0.5
_FREE_BACKLOG_MS = 300
_PRE_BURST_OCCUPANCY = 0.25
"""Only a burst fills a class of GPUs from this within a second or two. An overload is slower."""


class Search(Protocol):
    def cancel(self) -> object:
        """Release every reservation. The search's callback is not called afterwards."""


class Placer:
    """Finds a GPU that holds a slot for a request. No prompt leaves the router here."""

    sheds_load = True
    """Whether admission may refuse requests without asking any node, or despite an offer."""

    def __init__(self, fleet: Fleet, runtime: Runtime) -> None:
        self._fleet = fleet
        self._runtime = runtime
        self._non_burst_demands: dict[int, Demand] = {}
        """Of the searches in progress, by `id`."""

    def start_search(
        self, demand: Demand, handle_result: Callable[[Reservation | None], None]
    ) -> Search:
        """Call `handle_result` once, with an offer that it must grant or release, or with None.

        With an infinite `demand.deadline_at`, the search ends only with an offer.
        """
        return self._runtime.spawn_task(self._run_search(demand, handle_result))

    async def _run_search(
        self, demand: Demand, handle_result: Callable[[Reservation | None], None]
    ) -> None:
        is_accepted = demand.deadline_at == math.inf
        handle_result(await (self._wait_for_offer if is_accepted else self.find_offer)(demand))

    async def _wait_for_offer(self, demand: Demand) -> Reservation:
        """Accepted work prefers a late start to none, so each round accepts slower GPUs."""
        deadline_factor = 1
        while True:
            now, pool = self._runtime.get_time(), self._fleet.get_pool(demand.model)
            deadline_s = compute_deadline_s(pool, demand.prompt.token_count, Mode.STREAMING)
            round_demand = dataclasses.replace(
                demand,
                started_at=now,
                deadline_at=now + deadline_factor * deadline_s,
                priority=Priority.ACCEPTED,
                is_interactive=demand.is_interactive and deadline_factor < 4,
            )
            if offer := await self.find_offer(round_demand):
                return offer
            deadline_factor = min(2 * deadline_factor, 16)
            await asyncio.sleep(self._runtime.add_jitter(0.1))

    async def find_offer(self, demand: Demand) -> Reservation | None:
        """Return a pull that meets the deadline. The caller must grant or release it.

        Links that turn gray during the search may move a default `demand.deadline_at` later.
        `demand.is_in_burst` spreads to the searches in progress, which were the burst's first.
        """
        if not (pool := self._fleet.get_pool(demand.model)):
            return None
        self._non_burst_demands[id(demand)] = demand
        while demand.is_in_burst and self._non_burst_demands:
            self._non_burst_demands.popitem()[1].is_in_burst = True
        try:
            return await _Search(self._fleet, pool, demand, self._runtime).run()
        finally:
            self._non_burst_demands.pop(id(demand), None)


class _Search:
    """The rounds of one placement."""

    def __init__(self, fleet: Fleet, pool: Pool, demand: Demand, runtime: Runtime) -> None:
        self._fleet = fleet
        self._pool = pool
        self._demand = demand
        self._cached_tokens = fleet.find_prefix_holder(demand.model, demand.prompt.prefixes)
        self._reservations = ReservationSet(demand, runtime, self._price_pull)
        self._get_time = runtime.get_time
        self._rng = runtime.rng
        self._link_delay_s = compute_link_delay_s(pool.typical_rtt_s)
        self._queue_s = _ACCEPTED_QUEUE_S if demand.priority is Priority.ACCEPTED else 0.0
        self._started_at = self._get_time()
        self._refuse_at = demand.deadline_at
        if demand.priority is not Priority.ACCEPTED:
            # Slow links or GPUs stretch a deadline, but never delay a refusal.
            self._refuse_at = min(self._refuse_at, demand.started_at + TARGET_FIRST_TOKEN_S)
        self._rtt_s = self._round_s = self._input_wait_s = 0.0
        self._search_timeout_at = -math.inf
        self._is_burst = False
        self._is_round_strict = False
        """The last round asked for less than the deadline, so it cannot justify a refusal."""
        self._update_timeouts()

    async def run(self) -> Reservation | None:
        with self._reservations as reservations:
            await self._run_rounds()
            await self._wait_for_replies()
            return reservations.take_offer()

    async def _run_rounds(self) -> None:
        for round_number in range(1, _LONG_SEARCH_ROUND_COUNT + 1):
            is_long = self._demand.expects_room and not self._reservations.offer
            if round_number > _MAX_ROUND_COUNT and not is_long:
                break
            await self._run_round(round_number)
            self._update_timeouts()
            self._stretch_deadline()
            if self._is_satisfied():
                break
            if self._reservations.offer:
                continue
            self._is_burst = self._is_burst or self._detect_burst()
            now, is_contended = self._get_time(), self._is_burst or self._is_contended()
            if is_contended:
                self._extend_search(now + self._round_s)
            has_time = now + self._rtt_s < self._search_timeout_at
            may_repeat = is_contended or self._rtt_s > GRAY_RTT_S
            if not has_time or (round_number >= ROUND_COUNT and not may_repeat):
                break

    async def _wait_for_replies(self) -> None:
        reservations = self._reservations
        await reservations.wait_until(
            lambda: self._is_satisfied() or not (reservations.unanswered or reservations.queued),
            min(self._search_timeout_at, self._get_last_grant_time()),
        )
        if not self._demand.is_above_share:
            await reservations.wait_until(
                lambda: reservations.offer or not self._is_undecided(), self._refuse_at
            )
        await self._wait_for_saving(self._list_pending_holders, self._started_at + _HOLDER_WAIT_S)

    def _update_timeouts(self) -> None:
        """Fit the rounds and the search to the links' round-trip time.

        The pool's median follows a change within about a second. Until then, a search sees the
        change as its wait for the first reply.
        """
        self._pool = self._fleet.get_pool(self._demand.model) or self._pool
        typical_rtt_s = self._pool.typical_response_s
        observed_rtt_s = max(typical_rtt_s, self._reservations.get_first_reply_s())
        # Rounds that nobody answers back off, since each may hold slots and is only a guess.
        self._round_s = _compute_round_s(observed_rtt_s)
        # A shorter delay is usually the lag of a loaded router, and must not delay its refusals.
        self._rtt_s = observed_rtt_s if observed_rtt_s > GRAY_RTT_S else typical_rtt_s
        if self._demand.is_above_share:
            limit_s = max(_ABOVE_SHARE_BUSY_AFTER_S, _MIN_ROUND_RTT_COUNT * self._rtt_s)
        else:
            limit_s = max(_BUSY_AFTER_S, 2 * _compute_round_s(self._rtt_s)) + self._queue_s
        self._extend_search(self._started_at + limit_s)

    def _extend_search(self, timeout_at: float) -> None:
        self._search_timeout_at = min(max(self._search_timeout_at, timeout_at), self._refuse_at)

    def _price_pull(self, pull: Reservation) -> float:
        now, demand, gpu = self._get_time(), self._demand, pull.gpu
        first_token_at = pull.predict_first_token(now)
        if first_token_at > demand.deadline_at:
            self._stretch_deadline()
        if first_token_at > demand.deadline_at:
            return math.inf
        return compute_cost(
            self._pool, demand, gpu, first_token_at, gpu.state.used_slots, pull.prefill_s, now
        )

    def _stretch_deadline(self) -> None:
        """Allow for links that turned gray too recently for the deadline to include them.

        A stall of this router or a lost segment delays the first reply too. So the stall is
        subtracted, and a link must have confirmed the delay.
        """
        input_wait_s = self._fleet.loop_lag.get_input_wait_s(self._get_time())
        self._input_wait_s = max(self._input_wait_s, input_wait_s)
        first_reply_s = self._reservations.get_first_reply_s() - self._input_wait_s
        if first_reply_s <= GRAY_RTT_S or not self._demand.is_deadline_default:
            return
        rtts_s = [gpu.node.health.rtt_s for gpu in self._reservations.by_gpu]
        rtt_s = min(first_reply_s, max([self._pool.typical_rtt_s, *rtts_s]))
        added_delay_s = compute_link_delay_s(rtt_s) - self._link_delay_s
        if rtt_s > GRAY_RTT_S and added_delay_s > 0:
            self._demand.deadline_at += added_delay_s
            self._link_delay_s += added_delay_s

    def _detect_burst(self) -> bool:
        """Return whether the asked GPUs have only just filled, so that others may be free still."""
        reservations, demand = self._reservations, self._demand
        if demand.priority is not Priority.NEW or demand.is_above_share:
            return False
        pending_count = len(reservations.unanswered) + len(reservations.queued)
        filled_count = sum(map(_has_just_filled, reservations.by_gpu))
        return 2 * filled_count > len(reservations.by_gpu) - pending_count

    def _is_contended(self) -> bool:
        """Return whether the fleet has room, and only other requests' holds are in the way."""
        reservations, demand = self._reservations, self._demand
        if demand.priority is not Priority.NEW or demand.is_above_share:
            return False
        free_count = _count_free_gpus((*reservations.queued, *reservations.unanswered))
        is_mostly_free = 2 * free_count > len(reservations.by_gpu)
        return demand.expects_room or self._is_round_strict or is_mostly_free

    def _is_undecided(self) -> bool:
        """Return whether a refusal would be due to slow links or to holds, and not to load."""
        reservations = self._reservations
        if self._is_burst:
            return not reservations.is_settled()
        asked_count = len(reservations.by_gpu)
        is_new = self._demand.priority is Priority.NEW
        return 2 * len(reservations.unanswered) > asked_count or (
            is_new and 2 * _count_free_gpus(reservations.queued) >= asked_count > 0
        )

    def _list_pending_holders(self) -> list[Reservation]:
        pending = (*self._reservations.unanswered, *self._reservations.queued)
        return [reservation for reservation in pending if reservation.gpu in self._cached_tokens]

    async def _run_round(self, round_number: int) -> None:
        reservations, now = self._reservations, self._get_time()
        # The last round that fits before the refusal is always the widest.
        min_round_s = _MIN_ROUND_RTT_COUNT * self._rtt_s + _ROUND_SLACK_S
        later_round_count = int((self._refuse_at - now) / min_round_s) - 1
        self._reserve_gpus(max(round_number, ROUND_COUNT - later_round_count), now)
        timeout_at = self._get_last_grant_time() if reservations.offer else self._search_timeout_at
        if later_round_count > 0:
            timeout_at = min(timeout_at, self._refuse_at - min_round_s)
        await reservations.wait_until(
            lambda: self._is_satisfied() or not reservations.unanswered,
            min(now + self._round_s, timeout_at),
        )
        await self._wait_for_saving(reservations.unanswered.keys, self._get_time() + _COLLECT_S)

    def _reserve_gpus(self, round_number: int, now: float) -> None:
        reservations, cached_tokens = self._reservations, self._cached_tokens
        is_silent = len(reservations.unanswered) == len(reservations.by_gpu) > 0
        is_retry = is_silent or (reservations.offer is not None and round_number >= ROUND_COUNT)
        is_sweep = self._is_burst and not reservations.offer and round_number >= ROUND_COUNT
        search_round = Round(min(round_number, ROUND_COUNT), self._rtt_s, is_retry, is_sweep)
        excluded = reservations.list_excluded_gpus()
        costs = choose_gpus(
            self._pool, self._demand, cached_tokens, excluded, search_round, now, self._rng
        )
        self._is_round_strict = False
        for gpu, cost in costs.items():
            holder_wait_s = _HOLDER_WAIT_S if gpu in cached_tokens else 0.0
            due_at = self._get_due_time(gpu, round_number, now)
            self._is_round_strict |= due_at < self._demand.deadline_at
            reservations.reserve(gpu, cost, max(self._queue_s, holder_wait_s), due_at)

    def _get_due_time(self, gpu: Gpu, round_number: int, now: float) -> float:
        """Return by when a pull must promise the first token.

        Other grants may overtake a hold until it would miss this time. So in a burst, the rounds
        before the widest ask for the target and not for the deadline.
        """
        demand = self._demand
        if not demand.is_in_burst or not demand.is_interactive or demand.is_above_share:
            return demand.deadline_at
        target_at = (
            demand.started_at - demand.waited_s + TARGET_FIRST_TOKEN_S - _BURST_TARGET_MARGIN_S
        )
        prefill_s = demand.prompt.token_count / gpu.state.prefill_tokens_per_s
        is_feasible = now + 2 * gpu.node.health.rtt_s + prefill_s + _GRANT_MARGIN_S < target_at
        is_strict = is_feasible and round_number < ROUND_COUNT and self._rtt_s <= GRAY_RTT_S
        return min(target_at, demand.deadline_at) if is_strict else demand.deadline_at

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
                self._pool, self._demand, offer.predict_first_token(now), self._get_lag_s(), now
            )
        )

    def _get_lag_s(self) -> float:
        """Return by how much the client's wait will exceed a prediction.

        Whatever delayed the first reply probably delays the grant and the first token too.
        """
        reply_lag_s = self._reservations.get_first_reply_s() - self._pool.typical_rtt_s
        return self._demand.waited_s + max(0.0, reply_lag_s)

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
        margin_s = _BURST_GRANT_MARGIN_S if demand.is_in_burst else _GRANT_MARGIN_S
        margin_s += self._get_lag_s()
        grant_at = max(now, offer.needed_at) + limit_at - first_token_at - margin_s
        # If the offer's link closes during the wait, the refusal must still be on time.
        return min(grant_at, self._refuse_at)


def _compute_round_s(rtt_s: float) -> float:
    return _ROUND_RTT_COUNT * rtt_s + _ROUND_SLACK_S


def _has_just_filled(gpu: Gpu) -> bool:
    # The latest pool may have been built during the burst.
    used_slots = min(gpu.class_used_slots, gpu.earlier_class_used_slots)
    return not _is_free(gpu) and used_slots < _PRE_BURST_OCCUPANCY * gpu.state.allowed_slots


def _is_free(gpu: Gpu) -> bool:
    return not gpu.is_full and gpu.state.backlog_ms < _FREE_BACKLOG_MS


def _count_free_gpus(reservations: Iterable[Reservation]) -> int:
    return sum(_is_free(reservation.gpu) for reservation in reservations)
