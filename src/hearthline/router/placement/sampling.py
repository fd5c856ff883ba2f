"""The GPUs that each round of a search ranks."""

import itertools
import random
from collections.abc import Sequence

from hearthline.protocol import parameters
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import GpuSet, Pool, predict_prefill_s
from hearthline.router.fleet.prefixes import PrefixMatch
from hearthline.router.placement.demand import Demand

_SAMPLED_HOLDER_COUNT = 16
_MIN_FAST_FRACTION = 0.3
"""However long its prompt, a request may choose among this part of the GPUs."""
_MIN_CANDIDATE_COUNT = 4
_SCANS_PER_CANDIDATE = 4
_SHORT_PROMPT_SKEW = -0.45
"""In an idle metro, a short prompt draws GPUs about in proportion to their speeds."""
_LONG_PROMPT_SKEW = 0.4
"""The long prompts of a burst would all ask only the fastest GPUs, if each drew enough of them."""
_EVEN_OCCUPANCY = 0.7
"""From this occupancy on, every GPU that is fast enough is equally likely to be drawn."""
_FULL_REPORT_LIFETIME_S = 0.7


class GpuSampler:
    """Draws eligible GPUs for one request, and the holders of its prefixes."""

    __slots__ = (
        "_demand",
        "_extra_difficulty",
        "_match",
        "_pool",
        "_reserve_fraction",
        "_slot_reserve_fraction",
        "cached_tokens",
        "rare_holders",
        "short_tokens",
    )

    def __init__(
        self,
        pool: Pool,
        demand: Demand,
        match: PrefixMatch,
        extra_difficulty: float,
        reserve_fraction: float,
        slot_reserve_fraction: float,
    ) -> None:
        """`extra_difficulty` enlarges the first sample, to its limit with a value of 1."""
        self.cached_tokens: dict[Gpu, int] = {}
        """The cached tokens of each sampled GPU that holds a prefix."""
        self.rare_holders: Sequence[Gpu] = ()
        """The one or two GPUs that hold the request's conversation."""
        self.short_tokens = TARGET_FIRST_TOKEN_S * pool.reference.mean_prefill_rate
        """The longest prompt that a mean GPU computes within the target."""
        self._pool = pool
        self._demand = demand
        self._match = match
        self._extra_difficulty = extra_difficulty
        self._reserve_fraction = reserve_fraction
        self._slot_reserve_fraction = slot_reserve_fraction

    def sample_gpus(
        self, round_number: int, due_at: float, now: float, rng: random.Random
    ) -> list[Gpu]:
        """`due_at` is the time by which the first token should reach the router."""
        demand, pool, is_first_round = self._demand, self._pool, round_number == 1
        if gpu := demand.required_gpu:
            return [gpu] if gpu.node.is_open else []
        gpu_sets = [] if demand.is_above_share or not pool.local.slot_count else [pool.local]
        if pool.neighbours.slot_count and demand.may_spill and not (is_first_round and gpu_sets):
            gpu_sets.append(pool.neighbours)
        context_tokens, match = demand.get_context_tokens(pool), self._match
        holders: list[Gpu] = []
        new_tokens, is_holder_needed = demand.prompt.token_count, False
        if match.max_tokens:
            longest, shorter = match.sample_holders(_SAMPLED_HOLDER_COUNT, rng)
            if match.rare_tokens:
                self.rare_holders = tuple(longest)
                # Any other GPU would hold a long prefill, which spoils its offers to others.
                is_holder_needed = is_first_round and match.rare_tokens > self.short_tokens
                is_holder_needed &= not demand.is_tenant_overloaded
            elif len(longest) == _SAMPLED_HOLDER_COUNT:
                new_tokens -= match.max_tokens
            holders = longest if is_holder_needed else longest + shorter
        sample: dict[Gpu, None] = {}
        for gpus in gpu_sets:
            # A tenant's first long prompt has no reserve yet, and must not block a small fleet's.
            min_rank = _compute_prompt_reserve(gpus, demand)
            fills_reserve = min_rank == parameters.MAX_RESERVE_FRACTION
            if not (is_first_round or (fills_reserve and round_number < parameters.ROUND_COUNT)):
                min_rank = 0.0
            drawn: Sequence[Gpu] = ()
            if not is_holder_needed:
                drawn = self._draw_gpus(gpus, round_number, new_tokens, due_at, now, rng)
            for gpu in (*holders, *drawn):
                if holders and (cached_tokens := match.get_cached_tokens(gpu)):
                    self.cached_tokens[gpu] = cached_tokens
                if (
                    gpu in gpus.slots_by_gpu
                    and demand.is_eligible(gpu, pool, context_tokens)
                    and not (gpu.reserve_rank < min_rank and self._is_long(gpu))
                ):
                    sample[gpu] = None
        return list(sample)

    def _draw_gpus(
        self,
        gpus: GpuSet,
        round_number: int,
        new_tokens: int,
        due_at: float,
        now: float,
        rng: random.Random,
    ) -> Sequence[Gpu]:
        """Draw GPUs that appear able to meet `due_at`. The last round draws from all GPUs."""
        if now >= gpus.refresh_at:
            gpus.refresh_statistics(now)
        speeds, time_left_s = gpus.speed_index.speeds, due_at - now - 2 * gpus.typical_rtt_s
        # Ranking is a search's main CPU cost, and most free GPUs suit a short prompt.
        difficulty = (new_tokens / self.short_tokens) ** 2 + self._extra_difficulty
        difficulty += round_number - 1 + (gpus.occupancy**2 + gpus.has_flex_work) / 3
        count = int(min(_MIN_CANDIDATE_COUNT * (1 + 3 * difficulty), parameters.SAMPLE_SIZE / 2))
        demand = self._demand
        if (
            round_number < parameters.ROUND_COUNT
            and count < len(speeds)
            and new_tokens < time_left_s * speeds[-1]
        ):
            drawn = self._scan_gpus(gpus, count, round_number, new_tokens, time_left_s, now, rng)
            if 2 * len(drawn) > count:
                return drawn
        if required := demand.prompt.features.capabilities:
            kinds = self._pool.select_capable_kinds(required)
            return gpus.sample_kinds(kinds, parameters.SAMPLE_SIZE, now, rng)
        return gpus.sample_gpus(parameters.SAMPLE_SIZE, now, rng)

    def _scan_gpus(
        self,
        gpus: GpuSet,
        count: int,
        round_number: int,
        new_tokens: int,
        time_left_s: float,
        now: float,
        rng: random.Random,
    ) -> list[Gpu]:
        """Return up to `count` eligible GPUs that are fast enough, and if possible appear free.

        Most of a first round's are from the router's partition.
        """
        demand, pool, speeds = self._demand, self._pool, gpus.speed_index.speeds
        context_tokens = demand.get_context_tokens(pool)
        fast_speed = speeds[-max(count, int(_MIN_FAST_FRACTION * len(speeds)))]
        min_speed = min(new_tokens / time_left_s, fast_speed)
        partition_count = 3 * count // 4 if round_number == 1 else count // 4
        is_long = min_speed > gpus.mean_prefill_rate
        idle_skew = _LONG_PROMPT_SKEW if is_long else _SHORT_PROMPT_SKEW
        exponent = 1 + idle_skew * max(0.0, 1 - (gpus.occupancy / _EVEN_OCCUPANCY) ** 2)
        free: dict[Gpu, None] = {}
        busy: dict[Gpu, None] = {}
        for index, limit in (gpus.partition_index, partition_count), (gpus.speed_index, count):
            scan_count = _SCANS_PER_CANDIDATE * limit
            for gpu, speed in index.iterate_gpus(min_speed, scan_count, exponent, rng):
                if self._appears_busy(gpu, new_tokens / speed, time_left_s, now):
                    busy[gpu] = None
                elif demand.is_eligible(gpu, pool, context_tokens):
                    free[gpu] = None
                    if len(free) == limit:
                        break
        # The reports on other routers' GPUs are the likeliest to be outdated.
        others = (gpu for gpu in reversed(busy) if demand.is_eligible(gpu, pool, context_tokens))
        return [*free, *itertools.islice(others, count - len(free))]

    def _appears_busy(self, gpu: Gpu, prefill_s: float, time_left_s: float, now: float) -> bool:
        """Return whether `gpu` would probably decline, or be late, without computing a cost."""
        state, age_s, rank = gpu.state, now - gpu.state_at, gpu.reserve_rank
        spare_slots = state.allowed_slots - state.used_slots - 1
        is_full = (
            spare_slots < 0
            or spare_slots < self._slot_reserve_fraction * state.allowed_slots - rank
        )
        return (
            (is_full and age_s < _FULL_REPORT_LIFETIME_S)
            or now < gpu.reserved_until
            or state.backlog_ms / 1000 - age_s > max(0.0, time_left_s - prefill_s)
            or (rank < self._reserve_fraction and prefill_s > parameters.RESERVED_BACKLOG_S)
        )

    def _is_long(self, gpu: Gpu) -> bool:
        """Return whether the prefill on `gpu` takes longer than `TARGET_FIRST_TOKEN_S`."""
        state, prompt_tokens = self._demand.get_gpu_state(gpu), self._demand.prompt.token_count
        cached_tokens = self.cached_tokens.get(gpu, 0)
        return predict_prefill_s(state, prompt_tokens, cached_tokens) > TARGET_FIRST_TOKEN_S


def _compute_prompt_reserve(gpus: GpuSet, demand: Demand) -> float:
    """Return the reserve fraction that this prompt alone would give its tenant, if uncached."""
    prefill_rate = gpus.mean_prefill_rate * len(gpus.slots_by_gpu)
    return min(parameters.MAX_RESERVE_FRACTION, demand.prompt.token_count / prefill_rate)
