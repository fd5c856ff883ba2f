"""The cost of running a request on a GPU, and the choice of the GPUs to ask.

The unit is one first token that misses the target. journal/one-cost.md has each term's effect.
"""

import math
import operator
import random
from collections.abc import Container

from hearthline.protocol import parameters
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router.fleet.link_health import GRAY_RTT_S
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import Pool, predict_prefill_s
from hearthline.router.fleet.prefixes import PrefixMatch
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.external_costs import estimate_kilojoules, price_blocked_turns
from hearthline.router.placement.sampling import GpuSampler

SPILL_RESERVE_FACTOR = 2
"""Work leaves this multiple of the largest reserves in another metro, whose tenants come first."""

_MAX_EXEMPT_TENANT_FRACTION = 0.25
_MAX_EXEMPT_OCCUPANCY = 0.6
_SINGLE_PROBE_FAILURE_PROBABILITY = 0.15
"""A first round asks only one GPU that is this safe. A request that it suits has time for more."""
_ENERGY_DIFFICULTY = 0.5
"""The busy and efficient GPUs are a minority, which a larger sample must find."""
_OTHER_PARTITION_COST = 0.1
"""The rank that a GPU of another router's partition loses in a full metro."""
_PARTITION_REPORT_FACTOR = 3.5
"""In the router's own partition, reports fade and reservations fail this many times less."""
_FAILURE_COST = 0.1
_SPEED_PRICE_EXPONENT = 0.6
"""In a full metro, a slot's price grows with this power of its GPU's prefill rate."""
_FULL_OCCUPANCY = 0.8
_MAX_EXPONENT = 50.0
_get_rank = operator.itemgetter(0)


class CostModel:
    """Computes one request's cost on each GPU, and chooses the GPUs that a round asks."""

    __slots__ = (
        "_duration_weight",
        "_energy_weight",
        "_flex_weight",
        "_follow_up_rates",
        "_inflow_weight",
        "_may_ask_one",
        "_may_use_holders_reserve",
        "_metro_risk",
        "_occupancy",
        "_output_tokens",
        "_reserve_fraction",
        "_sampler",
        "_short_tokens",
        "_slot_reserve_fraction",
        "asked_gpus",
        "cached_tokens",
        "demand",
        "lag_s",
        "pool",
        "preemption_weight",
        "target_at",
    )

    def __init__(
        self,
        pool: Pool,
        demand: Demand,
        match: PrefixMatch,
        *,
        reserve_fraction: float,
        slot_reserve_fraction: float,
        tenant_fraction: float,
        occupancy: float,
        energy_weight: float,
        metro_risk: float,
        are_links_steady: bool,
        lag_s: float,
    ) -> None:
        """`occupancy` is the fraction of the metro's slots that all tenants hold, and
        `tenant_fraction` that of its slots or prefill time that this tenant uses.

        `metro_risk` is the risk of a cut that all local homes share, from 0 to 1.
        """
        self.lag_s = lag_s
        """The router's own delay of a node's reply."""
        self.pool = pool
        self.demand = demand
        extra_difficulty = metro_risk + _ENERGY_DIFFICULTY * (energy_weight > 0)
        self._sampler = GpuSampler(
            pool, demand, match, extra_difficulty, reserve_fraction, slot_reserve_fraction
        )
        self.cached_tokens = self._sampler.cached_tokens
        self._follow_up_rates = match.follow_up_rates
        # A turn that is kept from its cache costs other tenants more than the reserve saves.
        self._may_use_holders_reserve = (
            2 * match.max_tokens > demand.prompt.token_count
            and tenant_fraction < _MAX_EXEMPT_TENANT_FRACTION
            and occupancy < _MAX_EXEMPT_OCCUPANCY
        )
        arrived_at = demand.started_at - demand.waited_s
        margin_s = parameters.DELIVERY_MARGIN_S + lag_s + demand.grant_delay_s
        self.target_at = arrived_at + TARGET_FIRST_TOKEN_S - margin_s
        """When the first token should reach the router, if nothing delayed the grant."""
        # If every link is slow, all requests would otherwise compete for the few fastest GPUs.
        self.target_at += 2 * max(0.0, pool.reference.typical_rtt_s - GRAY_RTT_S)
        self._reserve_fraction = reserve_fraction
        self._slot_reserve_fraction = slot_reserve_fraction
        self._may_ask_one = are_links_steady and not energy_weight
        self._occupancy = occupancy
        self._metro_risk = metro_risk
        self._flex_weight = 0.0
        self.asked_gpus: set[Gpu] = set()
        self._inflow_weight = parameters.INFLOW_WEIGHT / pool.reference.mean_prefill_rate**2
        self._short_tokens = self._sampler.short_tokens
        prefill_share = min(1.0, demand.prompt.token_count / self._short_tokens)
        self.preemption_weight = parameters.PREEMPTION_WEIGHT * (1 - prefill_share**2)
        """A long prompt needs one of the few fastest GPUs, whether or not that has flex work."""
        output_tokens = pool.estimate_output_tokens(demand.prompt.token_count)
        self._output_tokens, self._energy_weight = output_tokens, energy_weight
        self._duration_weight = parameters.DURATION_WEIGHT * output_tokens

    def compute_cost(
        self, gpu: Gpu, granted_at: float, engine_s: float, new_tokens: int, used_slots: float
    ) -> float:
        """Return the cost of a grant.

        `engine_s` is the time from its arrival to the first token.
        """
        state, node = gpu.state, gpu.node
        rtt_s, reputation = node.health.rtt_s, node.reputation
        slack_s = self.target_at - granted_at - rtt_s - engine_s
        occupancy = (used_slots + 1) / max(state.allowed_slots, used_slots + 1)
        inflow = state.inflow_tokens_per_s
        # A full metro should have its free slots on the fast GPUs, which suit every prompt.
        relative_rate = state.prefill_tokens_per_s / self.pool.reference.mean_prefill_rate
        slot_price: float = relative_rate ** (_SPEED_PRICE_EXPONENT * self._occupancy)
        cost = (
            self._inflow_weight * new_tokens * inflow
            + parameters.OCCUPANCY_WEIGHT * slot_price * occupancy * occupancy
            + parameters.LATENCY_WEIGHT * (TARGET_FIRST_TOKEN_S - slack_s)
        )
        # The floor keeps a fast GPU for long prompts before any load has given it a price.
        min_inflow = parameters.MIN_INFLOW_FRACTION * state.prefill_tokens_per_s
        if inflow < min_inflow:
            cost += (
                self._inflow_weight * min(new_tokens, self._short_tokens) * (min_inflow - inflow)
            )
        if rate := self._follow_up_rates.get(gpu):
            prefill_s = new_tokens / state.prefill_tokens_per_s
            cost += price_blocked_turns(rate.get_value(granted_at), prefill_s, occupancy)
        if self._energy_weight:
            cost += self._energy_weight * estimate_kilojoules(
                gpu, new_tokens, self._output_tokens, used_slots, occupancy
            )
        if self._flex_weight:
            # Flex work gets a GPU only when its last interactive request has ended.
            cost += self._flex_weight / (1 + used_slots) ** 2
        risk = self._metro_risk if node.is_local else 0.0
        if granted_at < reputation.expires_at:
            cost += reputation.get_penalty_s(granted_at)
            risk += reputation.recent_cuts.get_value(granted_at)
        if risk:
            step_s = (1 + state.decode_slowdown * used_slots) / state.decode_tokens_per_s
            cost -= math.expm1(-risk * self._duration_weight * step_s)
        if self.demand.is_interactive:
            cost += self.compute_miss_probability(rtt_s, granted_at, engine_s)
        return cost

    def compute_miss_probability(self, rtt_s: float, granted_at: float, engine_s: float) -> float:
        slack_s = self.target_at - granted_at - rtt_s - engine_s
        # The round trips are those of the reservation, the upload and the first token.
        error_s = parameters.PREDICTION_ERROR * (engine_s + 3 * rtt_s)
        return 1 / (1 + math.exp(min(slack_s / (error_s + 1e-6), _MAX_EXPONENT)))

    def compute_reserve(self, gpu: Gpu) -> tuple[int, bool]:
        """Return the slots to leave free on `gpu`, and whether its prefill time is reserved."""
        if (
            self._may_use_holders_reserve
            and gpu in self._sampler.rare_holders
            and gpu.node.is_local
        ):
            return 0, False
        gpu_fraction = self._reserve_fraction
        slot_fraction = self._slot_reserve_fraction
        if not gpu.node.is_local:
            gpu_fraction = SPILL_RESERVE_FACTOR * parameters.MAX_RESERVE_FRACTION
            slot_fraction = SPILL_RESERVE_FACTOR * parameters.MAX_SLOT_RESERVE_FRACTION
        kept_slots = math.ceil(slot_fraction * gpu.state.allowed_slots - gpu.reserve_rank)
        if self.demand.is_starved and gpu.node.is_local and self._is_underused(gpu):
            # It may be the only GPU that fits, so one of its slots must be usable.
            kept_slots, gpu_fraction = min(kept_slots, gpu.state.allowed_slots - 1), 0.0
        return max(0, kept_slots), gpu.reserve_rank < gpu_fraction

    def waive_slot_reserve(self) -> None:
        """Allow the local reserved slots, if the metro's occupancy is low.

        The regular rounds have then failed on brief isolation or holds, which end with free slots.
        """
        if self._occupancy < _MAX_EXEMPT_OCCUPANCY:
            self._slot_reserve_fraction = 0.0

    def _is_underused(self, gpu: Gpu) -> bool:
        state = gpu.state
        is_half_free = (
            2 * state.used_slots < state.allowed_slots and self.pool.local.occupancy < 0.5
        )
        return not state.used_slots or (is_half_free and not state.backlog_ms)

    def is_every_gpu_full(self, since: float) -> bool:
        """Return whether each GPU has reported since then that its granted work leaves no slot."""
        return not self.pool.neighbours.slot_count and all(
            gpu.state_at >= since
            and gpu.state.used_slots + self.compute_reserve(gpu)[0] >= gpu.state.allowed_slots
            for gpu in self.pool.local.slots_by_gpu
        )

    def rate_decline(self, gpu: Gpu, now: float) -> int:
        """Return 1 if the granted work of `gpu` cannot explain a decline, and -1 if it shows load.

        A full GPU of a metro with many free slots shows neither, and gives 0.
        """
        state, (kept_slots, is_reserved) = self.demand.get_gpu_state(gpu), self.compute_reserve(gpu)
        engine_s = state.backlog_ms / 1000 + predict_prefill_s(
            state, self.demand.prompt.token_count
        )
        limit_s = parameters.RESERVED_BACKLOG_S if is_reserved else self.target_at - now
        if state.used_slots + kept_slots >= state.allowed_slots:
            return -1 if self._occupancy > _FULL_OCCUPANCY else 0
        is_idle = not (state.used_slots or state.backlog_ms)
        return 1 if (1 if is_idle else 2) * engine_s < limit_s else -1

    def choose_gpus(
        self, excluded: Container[Gpu], round_number: int, now: float, rng: random.Random
    ) -> dict[Gpu, float]:
        """Return the GPUs to ask, with their estimated costs.

        Each pull holds a slot and delays other offers, so a round asks only as many as make a
        good offer likely. Each round demands more certainty.
        """
        # A failed round suggests that the cheapest GPUs are contended, so the noise grows.
        candidates, noise = [], round_number * parameters.RANK_NOISE
        due_at = self.target_at if self.demand.is_interactive else self.demand.deadline_at
        sample = self._sampler.sample_gpus(round_number, due_at, now, rng)
        rare_holders = self._sampler.rare_holders
        if round_number == 1 and (flex_gpus := [gpu for gpu in sample if gpu.state.flex_slots]):
            self._flex_weight = 2 * self.preemption_weight * len(flex_gpus) / len(sample)
        for gpu in sample:
            if gpu not in excluded and (estimate := self._estimate_offer(gpu, now)):
                cost, full_probability, failure_probability = estimate
                rank = cost * (1 + noise * rng.random()) + full_probability
                rank += _FAILURE_COST * failure_probability
                if gpu.is_in_partition:
                    failure_probability /= _PARTITION_REPORT_FACTOR
                else:
                    rank += _OTHER_PARTITION_COST * self._occupancy
                if gpu in rare_holders:
                    rank = 0.0
                elif gpu in self.asked_gpus:
                    # Reports omit the holds that spoiled its answer, and half of those are granted.
                    rank, failure_probability = rank + 0.5, max(failure_probability, 0.5)
                candidates.append((rank, gpu, cost, failure_probability))
        candidates.sort(key=_get_rank)
        costs: dict[Gpu, float] = {}
        probability, max_probability = 1.0, parameters.ROUND_FAILURE_PROBABILITY**round_number
        hold_budget_s = round_number**2 * parameters.PROBE_COUNT * parameters.HEALTHY_RTT_S
        may_ask_one = round_number == 1 and self._may_ask_one and not self._flex_weight
        for _, gpu, cost, failure_probability in candidates[: parameters.PROBE_COUNT]:
            costs[gpu] = cost
            probability *= failure_probability
            hold_budget_s -= gpu.node.health.rtt_s  # A losing pull holds for a round trip.
            if len(costs) > 1:
                if probability < max_probability or hold_budget_s < 0:
                    break
            elif probability < _SINGLE_PROBE_FAILURE_PROBABILITY and may_ask_one:
                break
        self.asked_gpus.update(costs)
        return costs

    def _estimate_offer(self, gpu: Gpu, now: float) -> tuple[float, float, float] | None:
        """Return the cost, and the probabilities of no free slot and of no offer at that cost.

        Returns None if even an idle `gpu` would decline.
        """
        state, health, demand = self.demand.get_gpu_state(gpu), gpu.node.health, self.demand
        prompt_tokens, cached_tokens = demand.prompt.token_count, self.cached_tokens.get(gpu, 0)
        prefill_s = predict_prefill_s(state, prompt_tokens, cached_tokens)
        # A slow or unanswered probe shows a lost segment or a slowing link before the mean does.
        rtt_s = max(health.last_sample_s, now - health.probe_sent_at)
        granted_at = now + 2 * rtt_s - health.rtt_s
        kept_slots, is_reserved = self.compute_reserve(gpu)
        open_slots = state.allowed_slots - kept_slots
        if (
            open_slots < 1
            or now + 2 * health.rtt_s + parameters.SAFETY_FACTOR * prefill_s > demand.deadline_at
            or (is_reserved and prefill_s > parameters.RESERVED_BACKLOG_S)
        ):
            return None
        # Routers that trusted an old report would all ask the same GPUs, so it fades to the mean.
        age_s = (now - gpu.state_at) / (_PARTITION_REPORT_FACTOR if gpu.is_in_partition else 1)
        weight, gpus = math.exp(-age_s / parameters.REPORT_TIME_CONSTANT_S), self.pool.reference
        used_slots: float = state.used_slots
        preempts_flex = state.flex_slots and not 0 < used_slots < open_slots - state.flex_slots
        full_probability = 0.0
        if used_slots >= open_slots:
            # In a busy metro, a slot that has become free is soon taken again.
            full_probability = max(weight, gpus.occupancy**2)
        mean_slots = state.mean_used_slots + gpus.occupancy_rise * state.allowed_slots
        used_slots = weight * used_slots + (1 - weight) * min(mean_slots, state.allowed_slots)
        engine_s = prefill_s * (1 + min(1.0, used_slots) * state.stream_slowdown)
        engine_s += max(0.0, gpu.state_at + state.backlog_ms / 1000 - granted_at)
        new_tokens = prompt_tokens - cached_tokens
        cost = self.compute_cost(gpu, granted_at, engine_s, new_tokens, used_slots)
        if preempts_flex:
            cost += self.preemption_weight
        # The longer its own prefill, the less of another's a request can wait for.
        utilization = state.inflow_tokens_per_s / state.prefill_tokens_per_s
        busy_probability = min(1.0, 2 * (utilization + parameters.MIN_INFLOW_FRACTION))
        time_left_s = self.target_at - granted_at - health.rtt_s
        late_probability = 1.0
        if engine_s < time_left_s:
            late_probability = (1 - weight / 2) * busy_probability * (engine_s / time_left_s) ** 2
        slot_probability = min(1.0, used_slots / open_slots) ** max(2, open_slots)
        return cost, full_probability, max(slot_probability, full_probability, late_probability)
