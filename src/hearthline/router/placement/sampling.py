"""The GPUs that each round of a search ranks."""

import random
from collections.abc import Sequence

from hearthline.protocol import parameters
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import GpuSet, Pool, predict_prefill_s
from hearthline.router.fleet.prefixes import PrefixMatch
from hearthline.router.placement.demand import Demand

_SAMPLED_HOLDER_COUNT = 16


class GpuSampler:
    """Draws eligible GPUs for one request, and the holders of its prefixes."""

    __slots__ = (
        "_demand",
        "_extra_difficulty",
        "_match",
        "_pool",
        "cached_tokens",
        "rare_holders",
        "short_tokens",
    )

    def __init__(
        self, pool: Pool, demand: Demand, match: PrefixMatch, extra_difficulty: float
    ) -> None:
        """`extra_difficulty` enlarges the first sample by that fraction of `SAMPLE_SIZE`."""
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

    def sample_gpus(self, round_number: int, now: float, rng: random.Random) -> list[Gpu]:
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
            size = parameters.SAMPLE_SIZE
            if is_first_round:
                # Ranking is a search's main CPU cost, and most idle GPUs suit a short prompt.
                difficulty = gpus.occupancy**2 + (new_tokens / self.short_tokens) ** 2
                difficulty += self._extra_difficulty
                size = max(parameters.PROBE_COUNT, int(size * min(1.0, difficulty)))
            drawn = () if is_holder_needed else self._draw_gpus(gpus, size, now, rng)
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

    def _draw_gpus(self, gpus: GpuSet, count: int, now: float, rng: random.Random) -> Sequence[Gpu]:
        if required := self._demand.prompt.features.capabilities:
            return gpus.sample_kinds(self._pool.select_capable_kinds(required), count, now, rng)
        return gpus.sample_gpus(count, now, rng)

    def _is_long(self, gpu: Gpu) -> bool:
        """Return whether the prefill on `gpu` takes longer than `TARGET_FIRST_TOKEN_S`."""
        state, prompt_tokens = self._demand.get_gpu_state(gpu), self._demand.prompt.token_count
        cached_tokens = self.cached_tokens.get(gpu, 0)
        return predict_prefill_s(state, prompt_tokens, cached_tokens) > TARGET_FIRST_TOKEN_S


def _compute_prompt_reserve(gpus: GpuSet, demand: Demand) -> float:
    """Return the reserve fraction that this prompt alone would give its tenant, if uncached."""
    prefill_rate = gpus.mean_prefill_rate * len(gpus.slots_by_gpu)
    return min(parameters.MAX_RESERVE_FRACTION, demand.prompt.token_count / prefill_rate)
