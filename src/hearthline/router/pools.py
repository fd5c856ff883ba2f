"""The GPUs that serve one model, arranged so that sampling does not grow with the fleet."""

import itertools
import math
import random
import statistics
from collections import defaultdict
from collections.abc import Sequence

from hearthline.router.node_link import Gpu

_CLASS_RATIO = 1.3
"""GPUs with equal slots whose prefill rates are within about this ratio form a class."""

_BEST_RATE_QUANTILE = 0.98
"""Rates above this quantile count as that quantile, so a few false reports change nothing."""


class Stratum:
    """GPUs that are sampled together, in proportion to their prefill rate."""

    def __init__(self, gpus: Sequence[Gpu], max_rate: float) -> None:
        self.gpus = gpus
        weights = (min(gpu.state.prefill_tokens_per_s, max_rate) for gpu in gpus)
        self._cumulative_weights = list(itertools.accumulate(weights))

    def sample_gpus(self, count: int, rng: random.Random) -> Sequence[Gpu]:
        """Return up to `count` GPUs, possibly with repeats."""
        if len(self.gpus) <= count:
            return self.gpus
        return rng.choices(self.gpus, cum_weights=self._cumulative_weights, k=count)


class Pool:
    """A snapshot. A sampled GPU may have become unusable since."""

    def __init__(self, gpus: Sequence[Gpu], metro: str) -> None:
        self.max_context_tokens = max(gpu.info.context_tokens for gpu in gpus)
        usable = [g for g in gpus if g.state.allowed_slots and not g.node.health.is_unresponsive]
        local = [gpu for gpu in usable if gpu.node.link.peer.metro == metro]
        healthy = [gpu for gpu in local if not gpu.node.health.is_gray]
        self.is_mostly_gray = 2 * len(healthy) < len(local)
        primary = local if self.is_mostly_gray else healthy
        reference = primary or usable or gpus
        rates = sorted(gpu.state.prefill_tokens_per_s for gpu in reference)
        self.best_prefill_rate = rates[int(_BEST_RATE_QUANTILE * len(rates))]
        self.mean_prefill_rate = statistics.fmean(min(r, self.best_prefill_rate) for r in rates)
        self.typical_rtt_s = statistics.median(gpu.node.health.rtt_s for gpu in reference)
        self.usable_count = len(usable)
        self.primary = Stratum(primary, self.best_prefill_rate)
        """Where interactive work goes first."""
        neighbours = [gpu for gpu in usable if gpu.node.link.peer.metro != metro]
        self.neighbours = Stratum(neighbours, self.best_prefill_rate)
        self.gray = Stratum([g for g in local if g.node.health.is_gray], self.best_prefill_rate)
        _update_class_means(usable)


def _update_class_means(gpus: Sequence[Gpu]) -> None:
    classes: defaultdict[tuple[str, int, int], list[Gpu]] = defaultdict(list)
    for gpu in gpus:
        speed = round(math.log(gpu.state.prefill_tokens_per_s, _CLASS_RATIO))
        classes[gpu.node.link.peer.metro, gpu.info.slots, speed].append(gpu)
    for members in classes.values():
        mean = sum(gpu.state.used_slots for gpu in members) / len(members)
        for gpu in members:
            gpu.class_used_slots = mean
