"""Starts the searches of new work, and holds the queues of moved and flex work."""

import asyncio
import dataclasses
import functools
from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.protocol import parameters
from hearthline.protocol.messages import Priority
from hearthline.router.decay import DecayingSum, DecayingSums
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import Pool
from hearthline.router.fleet.prefixes import PrefixMatch
from hearthline.router.placement.cost import CostModel
from hearthline.router.placement.demand import Demand, compute_deadline_s
from hearthline.router.placement.external_costs import compute_energy_weight
from hearthline.router.placement.fair_queue import FairQueue, Waiter
from hearthline.router.placement.flex import FlexQueue
from hearthline.router.placement.reservations import Reservation
from hearthline.router.placement.search import Cancellable, ResultHandler, Search
from hearthline.router.placement.shares import SlotShares, compute_headroom_scale
from hearthline.router.policy import STREAMING
from hearthline.runtime import Runtime

MAX_REPEATED_SEARCH_COUNT = 32
"""Limit on the moved requests that search at once, after their first search has failed."""

_MOVE_QUEUE_S = 0.5
"""How long a moved request's reservation waits at a node for a slot."""
_MAX_MOVE_DEADLINE_FACTOR = 16
_FIRST_TURN_SEARCH_COUNT = 16
"""The searches, of about 0.6 s, after which a move's turn for KV cache passes to the next GPU.

One long answer may exclude it from the first. Each later turn is as long as all before it, so that
a GPU with streams of any length drains at last.
"""
_MOVE_TIME_CONSTANT_S = 3.0
_MOVE_RESERVE_FACTOR = 3
"""Recent moves leave this multiple of their own slots free, since more of them will follow."""


class Placer:
    """Finds a GPU that holds a slot for a request. No prompt leaves the router here."""

    sheds_load = True
    """Whether admission may refuse requests without asking any node, or despite an offer."""

    def __init__(self, fleet: Fleet, runtime: Runtime, get_weight: Callable[[str], float]) -> None:
        self.shares_by_model = defaultdict[str, SlotShares](SlotShares)
        self.get_time = runtime.get_time
        self.rng = runtime.rng
        self._batcher = runtime.batcher
        self.unanswered_count = 0
        self.is_tenant_blocked: Callable[[str, float], bool] = lambda tenant, now: False
        """Whether the tenant's queued flex work must wait, for crashes or journal space."""
        self.saves_energy = False
        """See `RouterConfig.save_energy`."""
        self._fleet = fleet
        self._get_weight = get_weight
        self._moves = FairQueue(lambda demand: 1 / get_weight(demand.tenant))
        self._token_rates = DecayingSums(1.0)
        """Uncached prompt tokens per second of each tenant's searches."""
        self._recent_moves = DecayingSum(_MOVE_TIME_CONSTANT_S)
        self._repeating_moves: list[Waiter] = []
        self._flex_queues: dict[str, FlexQueue] = {}

    def start_search(self, demand: Demand, handle_result: ResultHandler) -> Cancellable:
        """Call `handle_result` once, possibly before returning, unless the search is cancelled.

        Moved work waits for an offer without a time limit, and flex work until its deadline.
        """
        if demand.priority is Priority.ACCEPTED:
            self._recent_moves.add_amount(1, self.get_time())
            self._search_for_move(waiter := Waiter(self._moves, demand, handle_result))
            return waiter
        if demand.priority is Priority.FLEX:
            if demand.model not in self._flex_queues:
                get_pool = functools.partial(self._fleet.get_pool, demand.model)
                self._flex_queues[demand.model] = FlexQueue(
                    self, get_pool, self._get_weight, self.is_tenant_blocked
                )
            return self._flex_queues[demand.model].add_request(demand, handle_result)
        search = self._create_search(demand, handle_result, 0.0)
        self._batcher.run_step(Search.advance, search)
        return search

    def record_flex_output(self, demand: Demand, token_count: int) -> None:
        if queue := self._flex_queues.get(demand.model):
            queue.record_output(demand, token_count)

    def record_free_slot(self, gpu: Gpu) -> None:
        """Note the completion of interactive work, which the node reports only when asked."""
        if used_slots := gpu.state.used_slots:
            gpu.state = replace(gpu.state, used_slots=used_slots - 1)

    def call_soon(self, callback: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_soon(callback)

    def start_timer(self, delay_s: float, callback: Callable[[], None]) -> Cancellable:
        return asyncio.get_running_loop().call_later(delay_s, callback)

    def handle_tick(self) -> None:
        self._repeating_moves = [waiter for waiter in self._repeating_moves if waiter.search]
        free_count = MAX_REPEATED_SEARCH_COUNT - len(self._repeating_moves)
        waiters = [self._moves.take_next() for _ in range(min(free_count, len(self._moves)))]
        for waiter in filter(None, waiters):
            self._repeating_moves.append(waiter)
            self._search_for_move(waiter)
        for queue in self._flex_queues.values():
            queue.handle_tick()

    def _create_search(
        self, demand: Demand, handle_result: ResultHandler, queue_s: float
    ) -> Search:
        fleet, shares = self._fleet, self.shares_by_model[demand.model]
        pool, now = fleet.get_pool(demand.model) or Pool(), self.get_time()
        slot_count = max(1, pool.local.slot_count)
        free_fraction = max(0.0, 1 - shares.get_total() / slot_count)
        held_fraction = max(0.0, shares.get_count(demand.tenant) - 1) / slot_count
        match = PrefixMatch(fleet.prefixes, demand.prompt.prefixes)
        # A few long prompts can occupy every GPU of a small fleet, while they hold few slots.
        prefill_rate = pool.local.mean_prefill_rate * max(1, len(pool.local.slots_by_gpu))
        new_tokens = demand.prompt.token_count - match.max_tokens
        token_rate = self._token_rates.add_amount(demand.tenant, new_tokens, now) - new_tokens
        used_fraction = max(held_fraction, 0.0 if queue_s else token_rate / prefill_rate)
        relative_size = shares.compare_with_largest(demand.tenant, self._get_weight, now)
        reserve_fraction = min(parameters.MAX_RESERVE_FRACTION * relative_size, used_fraction)
        max_slot_fraction = parameters.MAX_SLOT_RESERVE_FRACTION
        slot_fraction = min(
            reserve_fraction, compute_headroom_scale(slot_count) * max_slot_fraction
        )
        reserve_scale = 1 - shares.measure_slack(slot_count, now)
        reserve_fraction, slot_fraction = (
            reserve_scale * reserve_fraction,
            reserve_scale * slot_fraction,
        )
        if queue_s and not demand.is_starved:
            # The moves after an outage would take every slot that becomes free, ahead of new work.
            moved_fraction = (self._recent_moves.get_value(now) - 1) / max(1, shares.local_total)
            moved_fraction *= _MOVE_RESERVE_FACTOR * (1 - free_fraction)
            slot_fraction = max(slot_fraction, min(max_slot_fraction, moved_fraction))
            reserve_fraction = max(reserve_fraction, slot_fraction)
        # Crowding streams on the fastest decoders costs capacity, which a full fleet needs.
        cut_count = round(fleet.recent_cuts.get_value(now), 1)
        energy_weight = 0.0
        if self.saves_energy:
            energy_weight = compute_energy_weight(
                demand.prompt.token_count, free_fraction, cut_count / max(1, len(fleet.nodes))
            )
        costs = CostModel(
            pool,
            demand,
            match,
            reserve_fraction=reserve_fraction,
            slot_reserve_fraction=slot_fraction,
            tenant_fraction=used_fraction,
            occupancy=1 - free_fraction,
            energy_weight=energy_weight,
            metro_risk=min(1.0, cut_count) * free_fraction**2,
            are_links_steady=fleet.recent_link_changes.get_value(now) < 1 + 0.01 * len(fleet.nodes),
            lag_s=fleet.loop_lag.standing_lag_s,
        )
        return Search(self, costs, handle_result, queue_s)

    def _search_for_move(self, waiter: Waiter) -> None:
        """Start a search for a moved request.

        Accepted work prefers a late start to none, so each search accepts slower GPUs.
        """
        demand, now = waiter.demand, self.get_time()
        pool = self._fleet.get_pool(demand.model)
        waiter.search_count += 1
        factor = min(waiter.search_count**2, _MAX_MOVE_DEADLINE_FACTOR)
        deadline_s = factor * compute_deadline_s(pool, demand.prompt.token_count, STREAMING)
        demand = dataclasses.replace(
            demand,
            started_at=now,
            deadline_at=now + deadline_s + _MOVE_QUEUE_S,
            is_above_share=False,
            is_tenant_overloaded=False,
            is_starved=waiter.search_count**2 > _MAX_MOVE_DEADLINE_FACTOR,
            waited_s=0.0,
            reply_delay_s=0.0,
        )
        handle_result = functools.partial(self._handle_move_result, waiter)
        waiter.search = search = self._create_search(demand, handle_result, _MOVE_QUEUE_S)
        search.advance()

    def _handle_move_result(self, waiter: Waiter, offer: Reservation | None) -> None:
        search, waiter.search = waiter.search, None
        if offer:
            waiter.handle_result(offer)
        else:
            if isinstance(search, Search):
                count = waiter.search_count
                is_change_due = count >= _FIRST_TURN_SEARCH_COUNT and count.bit_count() == 1
                waiter.demand.turn_gpu = search.select_turn_gpu(is_change_due=is_change_due)
            # By age, requests that no GPU takes would keep the later ones from searching.
            self._moves.add_waiter(waiter, queued_at=self.get_time())
