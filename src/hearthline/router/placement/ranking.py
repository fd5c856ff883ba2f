"""Placement's decisions: which GPUs to ask, what each would cost, and when to look further.

journal/placement.md has the effect of each constant.
"""

import itertools
import math
import random
from collections.abc import Container, Iterator, Mapping
from dataclasses import dataclass

from hearthline.router.fleet.link_health import GRAY_RTT_S
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import Pool, is_trial_due
from hearthline.router.placement.demand import TARGET_FIRST_TOKEN_S, Demand

ROUND_COUNT = 3
"""Each round samples more widely. The last includes GPUs that meet only the deadline."""

_SAMPLE_SIZE = 8
_MIN_RESERVATION_COUNT = 2
_MAX_RESERVATION_COUNT = 6
_SWEEP_RESERVATION_COUNT = 8
_MAX_MISS_CHANCE = 0.1
"""A first round reserves until the chance that no GPU makes a good offer is below this."""
_MIN_BUSY_CHANCE = 0.05
_MAX_BUSY_CHANCE = 0.7
_REPORT_LIFETIME_S = 0.5
"""A GPU's own report fades into the mean of its class with this time constant."""
_SPILL_FULL_SHARE = 0.1
"""Above this share of full GPUs, a first round samples the neighbouring metros too.

So a metro that serves a hot neighbour passes work on to its other one; see journal/fleet.md.
"""
_RANK_NOISE = 0.7
"""Without it, routers with the same stale view all reserve on the same few GPUs."""
_BURST_RANK_FACTOR = 1.25
_SIMILAR_SPEED_SHARE = 0.85

_SLOT_PRICE = 0.3
_SLOT_SPEED_EXPONENT = 0.3
_PREFILL_PRICE = 0.15
_INTERFERENCE_PRICE = 0.3
_SCARCITY_PRICE = 1.5
"""Also applies to an idle GPU, so that a burst leaves some fast ones to its long prompts."""
_FULL_PRICE = 0.6
_NON_INTERACTIVE_URGENCY = 0.1
_TRIAL_COST = 0.0
"""Below every other cost. A slow GPU rarely ranks best, and would stay idle after a healing."""

_SATISFACTORY_WAIT_S = 0.5
_MAX_SATISFACTORY_WAIT_S = 0.75
_OVERHEAD_S = 0.13
"""The part of a satisfactory wait that is not the prompt's own prefill."""
_MIN_GAIN_S = 0.04
_GOAL_WAIT_S = 0.55
"""An offer that is safely on time is put at risk only while this is within reach."""


@dataclass(frozen=True, slots=True)
class Round:
    """One round of a search."""

    number: int
    """At most `ROUND_COUNT`."""
    rtt_s: float
    """The typical round trip, as far as the search knows."""
    is_retry: bool
    """A retry asks few GPUs, or the holds of rival requests would spoil every answer."""
    is_sweep: bool
    """A sweep looks for a burst's last slots: it asks many GPUs, and none known to be full."""


def choose_gpus(
    pool: Pool,
    demand: Demand,
    cached_tokens: Mapping[Gpu, int],
    excluded: Container[Gpu],
    search_round: Round,
    now: float,
    rng: random.Random,
) -> dict[Gpu, float]:
    """Return the GPUs to reserve on, with their estimated costs. Later rounds look wider.

    The GPUs in `cached_tokens` are candidates too, and need not prefill that part of the prompt.
    """
    prompt_tokens = demand.prompt.token_count
    # The estimate may be too high, so the largest context is always worth trying.
    context_tokens = min(max(prompt_tokens, demand.min_context_tokens), pool.max_context_tokens)
    avoids_gray = _avoids_gray(demand, search_round)
    costs: dict[Gpu, float] = {}
    ranks: dict[Gpu, float] = {}
    miss_chances: dict[Gpu, float] = {}
    for gpu in (*cached_tokens, *_sample_gpus(pool, demand, search_round, now, rng)):
        state, health = gpu.state, gpu.node.health
        prefill_s = (prompt_tokens - cached_tokens.get(gpu, 0)) / state.prefill_tokens_per_s
        start_at = now + 2 * health.rtt_s
        if (
            start_at + prefill_s > demand.deadline_at
            or gpu in excluded
            or gpu.node.node_id in demand.excluded_node_ids
            or gpu in costs
            or not state.allowed_slots
            or health.is_unresponsive
            or (health.is_gray and avoids_gray)
            or gpu.info.context_tokens < context_tokens
        ):
            continue
        # A lost segment, a link that is turning gray, or the router's lag delays both round trips.
        start_at += 2 * max(health.get_overdue_s(now), health.response_s - health.rtt_s)
        first_token_at = max(start_at, gpu.state_at + state.backlog_ms / 1000) + prefill_s
        report_weight = math.exp((gpu.state_at - now) / _REPORT_LIFETIME_S)
        used_slots = report_weight * state.used_slots + (1 - report_weight) * gpu.class_used_slots
        is_full = state.used_slots >= state.allowed_slots
        full_chance = report_weight * is_full + (1 - report_weight) * gpu.class_full_share
        costs[gpu] = compute_cost(pool, demand, gpu, first_token_at, used_slots, prefill_s, now)
        noise = costs[gpu] * _RANK_NOISE * rng.random()
        ranks[gpu] = 0 if gpu in cached_tokens else costs[gpu] + noise + _FULL_PRICE * full_chance
        # The longer its own prefill, the less of another's a request can wait for.
        busy_chance = min(_MIN_BUSY_CHANCE + prefill_s, _MAX_BUSY_CHANCE)
        miss_chances[gpu] = 1 - (1 - full_chance) * (1 - busy_chance)
    # Each pull holds a slot and inflates other predictions, so an easy request asks only two GPUs.
    chosen: dict[Gpu, float] = {}
    miss_chance = 1.0
    min_count = _SWEEP_RESERVATION_COUNT if search_round.is_sweep else _MIN_RESERVATION_COUNT
    if _TRIAL_COST in costs.values():
        min_count += 1  # A trial that is declined must not cost the request a round.
    order = (
        _spread_over_speeds(ranks) if demand.is_in_burst else sorted(ranks, key=ranks.__getitem__)
    )
    for gpu in itertools.islice(order, _MAX_RESERVATION_COUNT * search_round.number):
        chosen[gpu] = costs[gpu]
        miss_chance *= miss_chances[gpu]
        is_enough = search_round.is_retry or miss_chance < _MAX_MISS_CHANCE**search_round.number
        if is_enough and len(chosen) >= min_count:
            break
    return chosen


def compute_cost(
    pool: Pool,
    demand: Demand,
    gpu: Gpu,
    first_token_at: float,
    used_slots: float,
    prefill_s: float,
    now: float,
) -> float:
    """Price this request's wait, and what it takes from other requests.

    The wait is cheap until it nears the target. Prefill time costs more as a GPU fills, because it
    pauses the other streams, and most on a fast GPU, because long prompts can go nowhere else.
    """
    penalty_s = gpu.node.reputation.get_penalty_s(now, demand.tenant)
    wait_s = first_token_at - demand.started_at + penalty_s
    if wait_s < _SATISFACTORY_WAIT_S and is_trial_due(gpu, now):
        return _TRIAL_COST
    urgency = 1.0 if demand.is_interactive else _NON_INTERACTIVE_URGENCY
    speed = min(gpu.state.prefill_tokens_per_s, pool.best_prefill_rate) / pool.mean_prefill_rate
    occupancy = (used_slots + 1) / max(gpu.state.allowed_slots, used_slots + 1)
    return (
        urgency * math.pow(wait_s / TARGET_FIRST_TOKEN_S, 3)
        + _SLOT_PRICE * math.pow(speed, _SLOT_SPEED_EXPONENT) * occupancy * occupancy
        + prefill_s * occupancy * (_PREFILL_PRICE * speed * speed + _INTERFERENCE_PRICE)
        + prefill_s * _SCARCITY_PRICE * max(0.0, speed - 1)
    )


def is_worth_another_round(
    pool: Pool, demand: Demand, first_token_at: float, lag_s: float, now: float
) -> bool:
    """Return whether an offer is slow, and an idle fast GPU would beat it even a round later.

    `lag_s` adds to the wait for any GPU. In a burst, a timely offer is always good enough, because
    the holds of another round would spoil other requests' offers.
    """
    prefill_s = demand.prompt.token_count / pool.best_prefill_rate
    fastest_at = now + 2 * pool.typical_response_s + prefill_s
    wait_s = first_token_at - demand.started_at
    may_reach_goal = (
        not demand.is_in_burst
        and wait_s > _get_satisfactory_wait_s(pool)
        and fastest_at + lag_s < demand.started_at + _GOAL_WAIT_S
    )
    return (
        demand.is_interactive
        and first_token_at > fastest_at + _MIN_GAIN_S
        and (may_reach_goal or wait_s + lag_s > _MAX_SATISFACTORY_WAIT_S)
    )


def _spread_over_speeds(ranks: Mapping[Gpu, float]) -> Iterator[Gpu]:
    """Yield the GPUs by rank. Each one worsens the rank of all others that are not slower.

    A burst's requests otherwise all ask one class, and then take the fast GPUs from long prompts.
    """
    remaining = dict(ranks)
    while remaining:
        best = min(remaining, key=remaining.__getitem__)
        yield best
        del remaining[best]
        min_rate = _SIMILAR_SPEED_SHARE * best.state.prefill_tokens_per_s
        for gpu in remaining:
            if gpu.state.prefill_tokens_per_s > min_rate:
                remaining[gpu] *= _BURST_RANK_FACTOR


def _get_satisfactory_wait_s(pool: Pool) -> float:
    """On a full fleet, a search for the fastest GPU costs more throughput than it saves time."""
    return min(_SATISFACTORY_WAIT_S + pool.full_share, _MAX_SATISFACTORY_WAIT_S)


def _avoids_gray(demand: Demand, search_round: Round) -> bool:
    return demand.is_interactive and search_round.rtt_s <= GRAY_RTT_S


def _sample_gpus(
    pool: Pool, demand: Demand, search_round: Round, now: float, rng: random.Random
) -> list[Gpu]:
    count, prompt_tokens = _SAMPLE_SIZE * search_round.number, demand.prompt.token_count
    start_at = now + 2 * search_round.rtt_s
    min_rate = prompt_tokens / max(demand.deadline_at - start_at, 0.001)
    if _avoids_gray(demand, search_round):
        target_s = max(demand.started_at + TARGET_FIRST_TOKEN_S - start_at, 0.001)
        target_rate = prompt_tokens / target_s if search_round.number < ROUND_COUNT else 0.0
        fast_rate = prompt_tokens / (_get_satisfactory_wait_s(pool) - _OVERHEAD_S)
        sample = [
            *pool.primary.sample_gpus(count, max(min_rate, target_rate), rng),
            *pool.primary.sample_gpus(count, max(min_rate, fast_rate), rng),
        ]
    else:
        sample = [
            *pool.primary.sample_gpus(count, min_rate, rng),
            *pool.gray.sample_gpus(count, min_rate, rng),
        ]
    if search_round.number == 1:
        sample += pool.healed.sample_gpus(1, min_rate, rng)
    if search_round.number > 1 or pool.full_share > _SPILL_FULL_SHARE or not pool.primary.gpus:
        sample += pool.neighbours.sample_gpus(count, min_rate, rng)
    return [gpu for gpu in sample if not gpu.is_full] if search_round.is_sweep else sample
