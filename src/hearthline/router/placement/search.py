"""Late binding: reserve on a few sampled GPUs, and keep the cheapest of those that pull.

Invariants:
- The result is delivered at most once, and never after `cancel`.
- Only the cheapest pull is kept. The others are released at once, because each holds a slot.
- When the search has ended, only the delivered offer is still reserved.
"""

import math
import random
from collections.abc import Callable
from typing import Protocol, TypeAlias

from msgspec.structs import replace

from hearthline.protocol import parameters
from hearthline.protocol.messages import MAX_COUNT, Pull, Reserve
from hearthline.protocol.parameters import TARGET_BUSY_REPLY_S
from hearthline.router.fleet.link_health import GRAY_RTT_S
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.placement.cost import CostModel
from hearthline.router.placement.demand import MAX_SEARCH_S, compute_tenant_key
from hearthline.router.placement.reservations import HOLD_S, Reservation

_SCHEDULING_DELAY_S = 0.01
"""A few time slices of the operating system, for which any reply may wait."""
_GRAY_JITTER_S = 0.04
_WINDOW_PER_GPU = 0.18
_MIN_WINDOW = 12
_MIN_WINDOW_OCCUPANCY = 0.1
"""The window grows as the metro empties, because slow replies then show gray links, not load."""
_LATE_OFFER_COST = 0.5
"""An offer that exceeds the lowest estimate by this much will probably miss the target."""
_MIN_ROUND_SIZE = 2
"""Beyond this, a round sends only what fits the router's window of unanswered reservations.

Late replies make offers less likely, so slow agents would otherwise get ever more reservations.
"""

ResultHandler: TypeAlias = Callable[[Reservation | None], None]
"""Gets an offer that it must grant or release, or None if no GPU meets the deadline."""


class Cancellable(Protocol):
    def cancel(self) -> object: ...


class Environment(Protocol):
    """The clock, timers and randomness of a search."""

    get_time: Callable[[], float]
    rng: random.Random
    unanswered_count: int
    """The reservations of all running searches that no node has answered yet."""

    def call_soon(self, callback: Callable[[], None]) -> None: ...

    def start_timer(self, delay_s: float, callback: Callable[[], None]) -> Cancellable:
        """Start a timer. `callback` may still run after `cancel`, if it had already expired."""


class Search:
    """Runs the rounds of reservations for one request, and delivers the cheapest offer."""

    def __init__(
        self,
        environment: Environment,
        costs: CostModel,
        handle_result: ResultHandler,
        queue_s: float = 0.0,
    ) -> None:
        """`queue_s` is the wait for a slot."""
        self._environment = environment
        self._costs = costs
        self._demand = costs.demand
        self._handle_result: ResultHandler | None = handle_result
        self._queue_s = queue_s
        self._started_at = environment.get_time()
        self._rtt_s = costs.pool.reference.typical_rtt_s
        self._round_s = _compute_round_s(self._rtt_s + costs.lag_s)
        self._busy_at = self._demand.started_at + TARGET_BUSY_REPLY_S - _SCHEDULING_DELAY_S
        """When a refusal is due if an overload is already known."""
        self._refuse_at = self._compute_refusal_time() + queue_s
        self._round_count = self._round_size = self._reservation_count = 0
        self._is_advance_scheduled = self._has_waited_for_queued = self._is_round_extended = False
        self._has_reply = self._has_asked_fast_link = False
        self._lowest_cost = math.inf
        self._contention = 0
        """The round's declines that holds or brief isolation cause, minus those due to load."""
        self._pending: dict[Gpu, Reservation] = {}
        """Reservations that are unanswered, or queued at their node."""
        self._offer: Reservation | None = None
        self._timer: Cancellable | None = None
        self._timeout_at = -math.inf

    def advance(self) -> None:
        """Wait for replies, start a round, or deliver the result.

        The first call starts the search.
        """
        if not (handle_result := self._handle_result):
            return
        self._is_advance_scheduled = False
        now, offer = self._environment.get_time(), self._offer
        if offer:
            should_wait = self._wait_for_cheaper_offer(offer, now)
        else:
            should_wait = bool(self._timer and self._pending) or self._wait_for_any_offer(now)
        if should_wait:
            return
        self._offer = None
        self.cancel()
        if offer:
            # The next request must not take the GPU to be as idle as its pull reported.
            gpu, state = offer.gpu, offer.gpu.state
            backlog_ms = max(state.backlog_ms, int(1000 * (offer.predict_first_token(now) - now)))
            gpu.state = replace(state, used_slots=state.used_slots + 1, backlog_ms=backlog_ms)
        handle_result(offer)

    def cancel(self) -> None:
        for reservation in self._pending.values():
            reservation.release()
            self._environment.unanswered_count -= not reservation.is_answered
        if self._offer:
            self._offer.release()
        if self._timer:
            self._timer.cancel()
        self._pending, self._offer, self._timer, self._handle_result = {}, None, None, None

    def select_turn_gpu(self, *, is_change_due: bool) -> Gpu | None:
        """Return `Demand.turn_gpu` for the next search. Other moves tend to select the same one."""
        current, pool = self._demand.turn_gpu, self._costs.pool
        if current and pool.is_usable(current) and not is_change_due:
            return current
        previous_hash = current.id_hash if current else -1
        return min(
            (each for each in self._costs.asked_gpus if pool.is_usable(each)),
            key=lambda each: (not each.node.is_local, each.id_hash <= previous_hash, each.id_hash),
            default=None,
        )

    def handle_pull(self, reservation: Reservation, pull: Pull) -> None:
        if not self._record_answer(reservation, is_pending=False):
            return
        now, offer = self._environment.get_time(), self._offer
        reservation.cost = self._price_offer(reservation, now)
        loser: Reservation | None = reservation
        if reservation.cost < (self._price_offer(offer, now) if offer else math.inf):
            loser, self._offer = offer, reservation
        if loser:
            loser.release()

    def handle_decline(self, reservation: Reservation, *, is_queued: bool) -> None:
        if self._record_answer(reservation, is_pending=is_queued):
            if reservation is self._offer and not is_queued:
                self._offer = None
            now = self._environment.get_time()
            self._contention += self._costs.rate_decline(reservation.gpu, now)

    def _compute_refusal_time(self) -> float:
        """Return when the search gives up.

        Slow links or GPUs stretch a deadline, but not this time.
        """
        demand, costs, round_s = self._demand, self._costs, self._round_s
        # The router's stall before the search and its lag after it count, but leave one round.
        limit_s = MAX_SEARCH_S - demand.reply_delay_s
        search_s = max(limit_s - demand.backlog_wait_s - 2 * costs.lag_s, round_s)
        refuse_at = min(demand.deadline_at, demand.started_at + min(limit_s, search_s))
        if not demand.is_above_share:
            return refuse_at
        response_s = costs.pool.neighbours.typical_rtt_s + costs.lag_s + _SCHEDULING_DELAY_S
        return min(refuse_at, max(self._busy_at, self._started_at + response_s))

    def _record_answer(self, reservation: Reservation, *, is_pending: bool) -> bool:
        """Record a node's answer, and schedule `advance`.

        Return whether the search is still running.
        """
        if not reservation.is_answered:
            self._environment.unanswered_count -= 1
            reservation.is_answered, reservation.answered_at = True, self._environment.get_time()
        if not self._has_reply and reservation.gpu.node.is_open:
            self._has_reply = True
            self._follow_slow_links(reservation)
        if not is_pending:
            self._pending.pop(reservation.gpu, None)
        if not self._is_advance_scheduled:
            # One decision follows all the replies that this iteration of the event loop reads.
            self._is_advance_scheduled = True
            self._environment.call_soon(self.advance)
        return self._handle_result is not None

    def _follow_slow_links(self, first: Reservation) -> None:
        """Lengthen the rounds if even the first reply is slow.

        The links have then turned gray before their median shows it.

        A search of links that were all known to be gray shows only that the others are busy.
        """
        costs, waited_s = self._costs, self._environment.get_time() - first.sent_at
        rtt_s = min(first.gpu.node.health.last_sample_s, waited_s)
        if not self._has_asked_fast_link:
            rtt_s = min(rtt_s, costs.pool.reference.typical_rtt_s)
        if self._rtt_s <= GRAY_RTT_S < rtt_s:
            self._rtt_s, self._round_s = rtt_s, _compute_round_s(rtt_s + costs.lag_s)
            self._demand.extend_deadline(rtt_s)
            self._round_count = min(self._round_count, parameters.ROUND_COUNT - 1)
            costs.target_at += 2 * (rtt_s - GRAY_RTT_S)

    def _wait_for_cheaper_offer(self, offer: Reservation, now: float) -> bool:
        """Return whether a reply that can still arrive is worth delaying the grant of `offer`."""
        if self._timer and self._pending:
            delay_cost = self._price_offer(offer, self._timeout_at) - offer.cost
            for reservation in self._pending.values():
                if reservation.cost + delay_cost < offer.cost:
                    return True
        # Another sample is unlikely to halve the lowest estimate, or to beat that of a safe offer.
        rtt_s, max_cost = offer.gpu.node.health.rtt_s, offer.cost - parameters.MIN_ROUND_SAVING
        miss_probability = self._costs.compute_miss_probability(rtt_s, now, offer.first_token_s)
        is_safe = miss_probability < parameters.MIN_ROUND_SAVING
        if max_cost < self._lowest_cost / (1 if is_safe else 2):
            return False
        delay_cost = self._price_offer(offer, now + self._round_s) - offer.cost
        max_cost -= delay_cost
        if offer.pull and offer.pull.preempts_flex:
            max_cost -= self._costs.preemption_weight  # Flex work must not delay interactive work.
        return self._start_round(max_cost, now) or self._wait_for_queued(max_cost, now)

    def _wait_for_queued(self, max_cost: float, now: float) -> bool:
        """Wait once for queued reservations below `max_cost`, whose GPUs no round can ask again."""
        if self._has_waited_for_queued or now + self._round_s > self._refuse_at:
            return False
        if not any(each.is_answered and each.cost < max_cost for each in self._pending.values()):
            return False
        self._has_waited_for_queued = True
        self._start_timer(now + self._round_s, now)
        return True

    def _wait_for_any_offer(self, now: float) -> bool:
        """Start another round, or wait for pending replies. Return False to refuse the request."""
        has_time = max(now, self._timeout_at) < self._refuse_at
        unanswered_count = 0
        for reservation in self._pending.values():
            unanswered_count += not reservation.is_answered
        is_unanswered = 2 * unanswered_count > self._round_size
        if is_unanswered and not self._is_round_extended:
            # Several late replies have a common cause, so another round now would only add holds.
            self._is_round_extended = True
            timeout_at = now + parameters.ROUND_RTT_COUNT * (now - self._started_at)
            if timeout_at + self._round_s < self._refuse_at:
                self._start_timer(timeout_at, now)
                return True
        contention = self._contention
        may_repeat = contention > 0 or self._reservation_count < parameters.PROBE_COUNT // 2
        may_repeat &= now + self._round_s < self._busy_at
        is_final = self._round_size and self._demand.is_tenant_overloaded and not may_repeat
        if self._round_count > 1 and not (is_final or self._queue_s):
            is_final = self._costs.is_every_gpu_full(self._started_at)
        if not is_final and self._start_round(math.inf, now):
            return True
        # Busy means load, so a refusal needs the answers of most nodes, and the end of their holds.
        may_be_held = contention > 0 or self._rtt_s > GRAY_RTT_S
        is_undecided = self._queue_s or is_unanswered or (may_be_held and not is_final)
        if not (is_undecided and self._pending and has_time):
            return self._wait_for_slower_links(self._busy_at if is_final else math.inf, now)
        self._contention = contention
        self._start_timer(min(now + self._round_s + self._queue_s, self._refuse_at), now)
        return True

    def _wait_for_slower_links(self, limit_at: float, now: float) -> bool:
        """Wait for healthy links that reply by `limit_at`. A round suits only the median link."""
        limit_at, timeout_at = min(limit_at, self._refuse_at), now
        for reservation in self._pending.values():
            health = reservation.gpu.node.health
            if reservation.is_answered or health.is_gray:
                continue
            response_s = health.rtt_s + self._costs.lag_s
            if reservation.sent_at + response_s < limit_at:
                overdue_at = reservation.sent_at + _compute_round_s(response_s)
                timeout_at = max(timeout_at, min(overdue_at, limit_at))
        # A timer may expire slightly before its time, and must not be started again.
        if timeout_at <= now or (timeout_at == self._timeout_at and not self._timer):
            return False
        self._start_timer(timeout_at, now)
        return True

    def _start_round(self, max_cost: float, now: float) -> bool:
        """Reserve on GPUs that may cost less than `max_cost`, and return whether there are any."""
        has_time = now + self._rtt_s < self._refuse_at
        has_round = self._round_count < parameters.ROUND_COUNT or self._contention > 0
        if not has_round or max_cost <= 0 or not has_time:
            return False
        excluded = {*self._pending, self._offer.gpu} if self._offer else self._pending
        pending_count, rng = len(self._pending), self._environment.rng
        if self._round_count == parameters.ROUND_COUNT and not (self._offer or self._queue_s):
            self._costs.waive_slot_reserve()
        self._round_count = min(self._round_count + 1, parameters.ROUND_COUNT)
        self._contention = 0
        costs = self._costs.choose_gpus(excluded, self._round_count, now, rng)
        if (turn_gpu := self._demand.turn_gpu) and not self._reservation_count:
            costs = {turn_gpu: max(costs.values(), default=0.0), **costs}
        gpus = self._costs.pool.local
        window = max(_MIN_WINDOW, _WINDOW_PER_GPU * len(gpus.partition_index.speeds))
        window /= max(gpus.occupancy, _MIN_WINDOW_OCCUPANCY) ** 2
        max_size = max(_MIN_ROUND_SIZE, window - self._environment.unanswered_count)
        for gpu, cost in costs.items():
            if cost < max_cost and len(self._pending) - pending_count < max_size:
                self._reserve_gpu(gpu, cost, now)
        if len(self._pending) == pending_count:
            # The few GPUs that could replace a late offer may be missing from one sample.
            is_worth_a_sample = max_cost > self._lowest_cost + _LATE_OFFER_COST
            return (not self._offer or is_worth_a_sample) and self._start_round(max_cost, now)
        self._round_size, self._is_round_extended = len(self._pending) - pending_count, False
        timeout_at = min(now + self._round_s, self._refuse_at)
        # On gray links, a round of the usual length would leave no time for a second one.
        last_round_at = self._refuse_at - self._rtt_s - _GRAY_JITTER_S
        if self._rtt_s > GRAY_RTT_S and last_round_at > now + self._rtt_s:
            timeout_at = min(timeout_at, last_round_at)
        self._start_timer(timeout_at, now)
        return True

    def _reserve_gpu(self, gpu: Gpu, cost: float, now: float) -> None:
        """Send `Reserve` to `gpu`, whose estimated cost is `cost`."""
        demand, costs = self._demand, self._costs
        reservation = self._pending[gpu] = Reservation(self, gpu, demand.deadline_at, now)
        reservation.cost, self._lowest_cost = cost, min(cost, self._lowest_cost)
        self._has_asked_fast_link |= not gpu.node.health.is_gray
        self._reservation_count, gpu.reserved_until = (
            self._reservation_count + 1,
            now + self._round_s,
        )
        self._environment.unanswered_count += 1
        link_delay_s = 2 * gpu.node.health.rtt_s
        time_left_s = demand.deadline_at - now - link_delay_s - parameters.DELIVERY_MARGIN_S
        # After a failed round, or for a cached prefix, the end of a stream is worth a wait.
        should_queue = self._round_count > 1 or gpu in costs.cached_tokens
        # A node waits for other holds to end if it then meets the target. On gray links they last
        # longer than this search.
        is_gray = self._rtt_s > GRAY_RTT_S
        target_s = time_left_s if is_gray else costs.target_at - now - link_delay_s
        kept_slots, is_reserved = costs.compute_reserve(gpu)
        gpu.node.link.send(
            Reserve(
                reservation.handle,
                gpu.index,
                demand.prompt.token_count,
                demand.prompt.prefixes,
                min(int(1000 * time_left_s), MAX_COUNT),
                int(1000 * (HOLD_S + link_delay_s)),
                int(1000 * (self._queue_s + should_queue * self._round_s)),
                demand.priority,
                demand.is_suspect,
                min(int(1000 * target_s), MAX_COUNT),
                kept_slots,
                int(1000 * parameters.RESERVED_BACKLOG_S) if is_reserved else None,
                demand.crashes,
                compute_tenant_key(demand.tenant),
                gpu is demand.turn_gpu,
            )
        )

    def _price_offer(self, offer: Reservation, granted_at: float) -> float:
        """Return the cost of a grant of `offer` at `granted_at`, or infinity if it is late."""
        gpu, pull, demand = offer.gpu, offer.pull, self._demand
        if not pull or offer.predict_first_token(granted_at) > demand.deadline_at:
            return math.inf
        state = pull.states[gpu.index]
        new_tokens = max(0, demand.prompt.token_count - pull.cached_tokens)
        return pull.preempts_flex * self._costs.preemption_weight + self._costs.compute_cost(
            gpu, granted_at, offer.first_token_s, new_tokens, state.used_slots
        )

    def _start_timer(self, timeout_at: float, now: float) -> None:
        def handle_timeout() -> None:
            if self._timer and self._timeout_at == timeout_at:
                self._timer = None
                self.advance()

        if self._timer:
            self._timer.cancel()
        self._timeout_at = timeout_at
        self._timer = self._environment.start_timer(timeout_at - now, handle_timeout)


def _compute_round_s(response_s: float) -> float:
    return parameters.ROUND_RTT_COUNT * response_s + _SCHEDULING_DELAY_S
