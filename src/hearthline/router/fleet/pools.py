"""The GPUs that serve one model, arranged so that a search's work does not grow with the fleet."""

import collections
import itertools
import math
import operator
import random
import statistics
from array import array
from collections.abc import Iterator, Sequence

from hearthline.protocol.capabilities import Capability
from hearthline.protocol.messages import GpuState
from hearthline.router.fleet.node_link import Gpu, GpuKind
from hearthline.router.fleet.speed_index import SpeedIndex

_REFRESH_INTERVAL_S = 1.0
_REFRESH_CHANGE_FRACTION = 0.1
_FREE_SLOTS_LIFETIME_S = 0.2
_BEST_RATE_QUANTILE = 0.98
"""Rates above this quantile count as that quantile, so a few false reports change nothing."""
_FAST_RATE_RATIO = 1.25
"""The multiple of the mean prefill rate above which a GPU is fast.

It is beyond the variation among GPUs of one model.
"""
_OUTPUT_SAMPLE_COUNT = 100
_INEXACT_WHEN_ASSUMED = frozenset({Capability.TOOLS, Capability.STRUCTURED_OUTPUT})
"""An agent of release 0.8.0 can change such an answer without an error."""
_MAX_CACHED_SELECTIONS = 256


class GpuSet:
    """Usable GPUs. Each change takes constant time, and the statistics follow within a second."""

    def __init__(self) -> None:
        self.slots_by_gpu: dict[Gpu, int] = {}
        self.slot_count = 0
        self.occupancy = 0.0
        self.occupancy_rise = 0.0
        """By how much `occupancy` exceeds that of the GPUs' moving averages, or 0."""
        self.has_flex_work = False
        self.mean_prefill_rate = 1.0
        self.typical_output_rate = 1.0
        """Output tokens per second of a GPU whose slots are all in use."""
        self.typical_decode_rate = 1.0
        """The same for a GPU with one request."""
        self.fastest_state: GpuState | None = None
        self.typical_rtt_s = 0.0
        self.speed_index = self.partition_index = SpeedIndex()
        """All GPUs, and those with `Gpu.is_in_partition`. Some may have become unusable."""
        self.refresh_at = -math.inf
        self._change_count = 0
        self._sampled_gpus: list[Gpu] = []
        self._cumulative_weights: Sequence[float] = ()
        self._gpus_by_kinds: dict[frozenset[GpuKind], list[Gpu]] = {}

    def set_slots(self, gpu: Gpu, slot_count: int) -> None:
        """Add or update `gpu`, or remove it if `slot_count` is 0."""
        previous_count = self.slots_by_gpu.pop(gpu, 0)
        self.slot_count += slot_count - previous_count
        if slot_count:
            self.slots_by_gpu[gpu] = slot_count
        self._change_count += 1
        if self._change_count > _REFRESH_CHANGE_FRACTION * len(self._sampled_gpus):
            self.refresh_at = -math.inf

    def refresh_statistics(self, now: float) -> None:
        self.refresh_at, self._change_count = now + _REFRESH_INTERVAL_S, 0
        self._sampled_gpus = gpus = sorted(self.slots_by_gpu, key=operator.attrgetter("id_hash"))
        self._gpus_by_kinds = {}
        if not gpus:
            return
        states = sorted(
            [gpu.state for gpu in gpus], key=operator.attrgetter("prefill_tokens_per_s")
        )
        self.fastest_state = states[int(_BEST_RATE_QUANTILE * len(states))]
        best_rate = self.fastest_state.prefill_tokens_per_s
        rates = [min(gpu.state.prefill_tokens_per_s, best_rate) for gpu in gpus]
        self._cumulative_weights = array("d", itertools.accumulate(rates))
        self.mean_prefill_rate = self._cumulative_weights[-1] / len(gpus)
        _assign_reserve_ranks(gpus, self.mean_prefill_rate)
        self.typical_output_rate = statistics.median(map(_compute_output_rate, states))
        self.typical_decode_rate = statistics.median([each.decode_tokens_per_s for each in states])
        self.typical_rtt_s = statistics.median([gpu.node.health.rtt_s for gpu in gpus])
        self.occupancy = sum([state.used_slots for state in states]) / self.slot_count
        mean_occupancy = sum([state.mean_used_slots for state in states]) / self.slot_count
        self.occupancy_rise = max(0.0, self.occupancy - mean_occupancy)
        self.has_flex_work = any(state.flex_slots for state in states)
        self.speed_index = SpeedIndex(gpus, best_rate)
        self.partition_index = SpeedIndex([gpu for gpu in gpus if gpu.is_in_partition], best_rate)

    def sample_gpus(self, count: int, now: float, rng: random.Random) -> Sequence[Gpu]:
        """Draw GPUs in proportion to their prefill rates. Some may have become unusable."""
        if now >= self.refresh_at:
            self.refresh_statistics(now)
        if len(self._sampled_gpus) <= count:
            return self._sampled_gpus
        return rng.choices(self._sampled_gpus, cum_weights=self._cumulative_weights, k=count)

    def clear_kind_samples(self) -> None:
        """Call this when a GPU's kind has changed."""
        self._gpus_by_kinds = {}

    def sample_kinds(
        self, kinds: frozenset[GpuKind], count: int, now: float, rng: random.Random
    ) -> Sequence[Gpu]:
        """Draw only GPUs of `kinds`, which may be too rare for `sample_gpus` to find."""
        if now >= self.refresh_at:
            self.refresh_statistics(now)
        if (gpus := self._gpus_by_kinds.get(kinds)) is None:
            gpus = self._gpus_by_kinds[kinds] = [g for g in self.slots_by_gpu if g.kind in kinds]
        if 2 * len(gpus) > (total_count := len(self.slots_by_gpu)):
            return self.sample_gpus(count * total_count // len(gpus), now, rng)
        return rng.sample(gpus, min(count, len(gpus)))

    def get_occupancy(self, now: float) -> float:
        """Return the fraction of the slots that the last reports show in use, or 1 without any."""
        if now >= self.refresh_at:
            self.refresh_statistics(now)
        return self.occupancy if self.slot_count else 1.0


class Pool:
    """The linked GPUs of one model that are not withheld, whether or not they are usable now."""

    def __init__(self) -> None:
        self.local = GpuSet()
        self.neighbours = GpuSet()
        self.reference = self.local
        """The set whose speeds set deadlines and prices: `local`, unless that is empty."""
        self.min_context_tokens = self.max_context_tokens = 0
        self._gpus_by_context: dict[int, dict[Gpu, None]] = {}
        self._kinds: dict[Gpu, GpuKind] = {}
        self._kind_counts = collections.Counter[GpuKind]()
        self._capable_kinds: dict[tuple[Capability, ...], frozenset[GpuKind]] = {}
        self._outputs_by_size: dict[int, tuple[float, int]] = {}
        """Mean output tokens and sample count, by the bit length of the prompt's token count."""
        self._free_slots_by_context: dict[int, int] = {}
        self._free_slots_at = -math.inf

    @property
    def is_empty(self) -> bool:
        return not self._gpus_by_context

    def iterate_gpus(self) -> Iterator[Gpu]:
        return itertools.chain.from_iterable(self._gpus_by_context.values())

    def list_kinds(self) -> list[GpuKind]:
        return list(self._kind_counts)

    def is_usable(self, gpu: Gpu) -> bool:
        return gpu in (self.local if gpu.node.is_local else self.neighbours).slots_by_gpu

    def select_capable_kinds(self, required: tuple[Capability, ...]) -> frozenset[GpuKind]:
        """Return the kinds of GPU that may be given a request that needs `required`.

        Agents of release 0.8.0 get tools and schemas only while they outnumber those that have
        reported the capability, among the local GPUs or among the neighbours'.
        """
        if (selection := self._capable_kinds.get(required)) is None:
            kinds = [kind for kind in self._kind_counts if kind.can_serve(required)]
            if not _INEXACT_WHEN_ASSUMED.isdisjoint(required):
                margins = {True: 0, False: 0}
                for kind in kinds:
                    margins[kind.is_local] += self._kind_counts[kind] * (
                        1 if kind.is_assumed else -1
                    )
                kinds = [
                    kind for kind in kinds if not kind.is_assumed or margins[kind.is_local] > 0
                ]
            if len(self._capable_kinds) >= _MAX_CACHED_SELECTIONS:
                self._capable_kinds.clear()
            selection = self._capable_kinds[required] = frozenset(kinds)
        return selection

    def get_max_context_tokens(self, required: tuple[Capability, ...], may_spill: bool) -> int:
        """Return the largest context of a GPU that has `required`, or 0 if there is none."""
        if not required and may_spill:
            return self.max_context_tokens
        kinds = self.select_capable_kinds(required)
        return max((k.context_tokens for k in kinds if may_spill or k.is_local), default=0)

    def count_free_slots_below(self, context_tokens: int, now: float) -> int:
        """Return the free slots of the local GPUs whose context is under `context_tokens`."""
        if context_tokens <= self.min_context_tokens:
            return 0
        if now >= self._free_slots_at + _FREE_SLOTS_LIFETIME_S:
            slots, self._free_slots_at = self.local.slots_by_gpu, now
            self._free_slots_by_context = {
                size: sum(max(0, slots.get(gpu, 0) - gpu.state.used_slots) for gpu in gpus)
                for size, gpus in self._gpus_by_context.items()
            }
        return sum(n for size, n in self._free_slots_by_context.items() if size < context_tokens)

    def update_gpu(self, gpu: Gpu, *, is_member: bool) -> None:
        node, context_tokens = gpu.node, gpu.info.context_tokens
        members = self._gpus_by_context.setdefault(context_tokens, {})
        members[gpu] = None
        if not is_member:
            del members[gpu]
        if not members:
            del self._gpus_by_context[context_tokens]
        self.min_context_tokens = min(self._gpus_by_context, default=0)
        self.max_context_tokens = max(self._gpus_by_context, default=0)
        is_usable = is_member and not node.health.is_unresponsive
        gpus = self.local if node.is_local else self.neighbours
        if self._set_kind(gpu, gpu.kind if is_member else None):
            gpus.clear_kind_samples()
        gpus.set_slots(gpu, min(gpu.state.allowed_slots, gpu.info.slots) if is_usable else 0)
        is_remote = self.neighbours.slot_count and not self.local.slot_count
        self.reference = self.neighbours if is_remote else self.local

    def _set_kind(self, gpu: Gpu, kind: GpuKind | None) -> bool:
        """Return whether the kind under which `gpu` is counted has changed."""
        if kind == self._kinds.get(gpu):
            return False
        if previous := self._kinds.pop(gpu, None):
            self._kind_counts[previous] -= 1
            if not self._kind_counts[previous]:
                del self._kind_counts[previous]
        if kind:
            self._kinds[gpu] = kind
            self._kind_counts[kind] += 1
        self._capable_kinds.clear()
        return True

    def record_output(self, prompt_tokens: int, output_tokens: int) -> None:
        mean, count = self._outputs_by_size.get(size := prompt_tokens.bit_length(), (0.0, 0))
        count = min(count + 1, _OUTPUT_SAMPLE_COUNT)
        self._outputs_by_size[size] = mean + (output_tokens - mean) / count, count

    def estimate_output_tokens(self, prompt_tokens: int) -> float:
        """Return the mean length of recent answers to prompts of about this size, or 0."""
        return self._outputs_by_size.get(prompt_tokens.bit_length(), (0.0, 0))[0]


def predict_prefill_s(state: GpuState, prompt_tokens: int, cached_tokens: int = 0) -> float:
    slowdown = 1 + state.prefill_slowdown * (prompt_tokens + cached_tokens) / 1000
    return (prompt_tokens - cached_tokens) * slowdown / state.prefill_tokens_per_s


def _assign_reserve_ranks(gpus: Sequence[Gpu], mean_rate: float) -> None:
    """Space the ranks evenly, so that a small fleet too has a reserve, and a fast GPU in it."""
    fast: list[Gpu] = []
    others: list[Gpu] = []
    for gpu in gpus:
        is_fast = gpu.state.prefill_tokens_per_s > _FAST_RATE_RATIO * mean_rate
        (fast if is_fast else others).append(gpu)
    for index, gpu in enumerate(fast):
        gpu.reserve_rank = (index + 0.5) / len(fast)
    for index, gpu in enumerate(others):
        gpu.reserve_rank = (index + 1) / (len(others) + 1)


def _compute_output_rate(state: GpuState) -> float:
    slots = max(1, state.allowed_slots)
    return slots * state.decode_tokens_per_s / (1 + state.decode_slowdown * (slots - 1))
