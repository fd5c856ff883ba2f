"""Placement's decisions: a request's deadline, which GPUs to ask, and what a pull costs."""

import heapq
import math
import random
from collections.abc import Container
from dataclasses import dataclass

from hearthline.journal.records import Mode, Prompt
from hearthline.protocol.messages import Priority
from hearthline.router.node_link import Gpu
from hearthline.router.pools import Pool

TARGET_FIRST_TOKEN_S = 0.8
DEADLINE_MARGIN_S = 0.03

_DEADLINE_OVERHEAD_S = 0.2
_DEADLINE_TOKENS_PER_S = 3500
_BACKGROUND_DEADLINE_S = 10.0
_PREFILL_SLACK = 1.25
_HEALTHY_RTT_S = 0.06

_SAMPLE_SIZE = 16
_RESERVATION_COUNT = 4
_REPORT_TRUST = 0.3
"""Weight of a GPU's own stale report against the mean of its class. Full trust causes herding."""
_SLOT_PRICE = 0.25
_INTERFERENCE_PRICE = 0.1
_LOOKS_FULL_PRICE = 0.05
_NON_INTERACTIVE_URGENCY = 0.1


@dataclass(frozen=True, slots=True)
class Demand:
    """One search for a GPU. Its times are monotonic."""

    model: str
    prompt: Prompt
    started_at: float
    deadline_at: float
    priority: Priority
    is_interactive: bool
    min_context_tokens: int = 0
    """The least context that is worth trying, if an engine has already found its own too small."""


def compute_deadline_s(pool: Pool | None, prompt_tokens: int, mode: Mode) -> float:
    """Return the default first-token deadline. It follows hardware and links, never load."""
    floor_s = _BACKGROUND_DEADLINE_S if mode is Mode.BACKGROUND else TARGET_FIRST_TOKEN_S
    rate: float = _DEADLINE_TOKENS_PER_S
    link_delay_s = 0.0
    if pool:
        rate = min(rate, pool.best_prefill_rate / _PREFILL_SLACK)
        link_delay_s = 3 * max(0.0, pool.typical_rtt_s - _HEALTHY_RTT_S)
    return max(floor_s, _DEADLINE_OVERHEAD_S + prompt_tokens / rate) + link_delay_s


def choose_gpus(
    pool: Pool,
    demand: Demand,
    round_number: int,
    asked: Container[Gpu],
    now: float,
    rng: random.Random,
) -> list[Gpu]:
    """Sample the pool and return the GPUs to reserve on. Later rounds look wider."""
    sample_size = _SAMPLE_SIZE * round_number
    sample = list(pool.primary.sample_gpus(sample_size, rng))
    if round_number > 1:
        sample += pool.neighbours.sample_gpus(sample_size, rng)
    if not demand.is_interactive:
        sample += pool.gray.sample_gpus(_RESERVATION_COUNT, rng)
    prompt_tokens = demand.prompt.token_count
    # The estimate may be too high, so the largest context is always worth trying.
    context_tokens = min(max(prompt_tokens, demand.min_context_tokens), pool.max_context_tokens)
    costs: dict[Gpu, float] = {}
    for gpu in sample:
        state, health = gpu.state, gpu.node.health
        if gpu in asked or health.is_unresponsive or not state.allowed_slots:
            continue
        first_token_at = now + 2 * health.rtt_s + prompt_tokens / state.prefill_tokens_per_s
        if first_token_at > demand.deadline_at or gpu.info.context_tokens < context_tokens:
            continue
        first_token_at += max(0.0, gpu.state_at + state.backlog_ms / 1000 - now - 2 * health.rtt_s)
        used_slots = _REPORT_TRUST * state.used_slots + (1 - _REPORT_TRUST) * gpu.class_used_slots
        cost = compute_cost(pool, demand, gpu, first_token_at, used_slots, prompt_tokens, now)
        costs[gpu] = cost + _LOOKS_FULL_PRICE * (state.used_slots >= state.allowed_slots)
    return heapq.nsmallest(_RESERVATION_COUNT * round_number, costs, key=costs.__getitem__)


def compute_cost(
    pool: Pool,
    demand: Demand,
    gpu: Gpu,
    first_token_at: float,
    used_slots: float,
    prefill_tokens: int,
    now: float,
) -> float:
    """Price this request's wait, the slot that it takes, and the decoding that it pauses."""
    rate = gpu.state.prefill_tokens_per_s
    wait_s = first_token_at - demand.started_at + gpu.node.reputation.get_penalty_s(now)
    urgency = 1.0 if demand.is_interactive else _NON_INTERACTIVE_URGENCY
    occupancy = (used_slots + 1) / max(gpu.state.allowed_slots, 1)
    return (
        urgency * math.pow(wait_s / TARGET_FIRST_TOKEN_S, 2)
        + _SLOT_PRICE * rate / pool.mean_prefill_rate * occupancy * occupancy
        + _INTERFERENCE_PRICE * used_slots * prefill_tokens / rate
    )
