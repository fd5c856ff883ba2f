"""The GPUs that serve one model, arranged so that sampling does not grow with the fleet."""

import bisect
import itertools
import math
import random
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence

from hearthline.router.node_link import Gpu

_CLASS_RATIO = 1.3
"""GPUs with equal slots whose prefill rates are within about this ratio form a class."""

_BEST_RATE_QUANTILE = 0.98
"""Rates above this quantile count as that quantile, so a few false reports change nothing."""

_FASTEST_SHARE = 0.08
"""A sample never narrows to less than this share of the GPUs, or routers would herd on them."""


class Stratum:
    """GPUs that are sampled together, in proportion to their slots."""

    def __init__(self, gpus: Iterable[Gpu]) -> None:
        self.gpus = sorted(gpus, key=_get_rate)
        self._rates = list(map(_get_rate, self.gpus))
        weights = (gpu.state.allowed_slots for gpu in self.gpus)
        self._cumulative_weights = [0, *itertools.accumulate(weights)]

    def sample_gpus(self, count: int, min_rate: float, rng: random.Random) -> Sequence[Gpu]:
        """Draw `count` GPUs that prefill at `min_rate` or more, or else from the fastest ones."""
        gpus, weights = self.gpus, self._cumulative_weights
        narrowest_start = len(gpus) - max(count, int(_FASTEST_SHARE * len(gpus)))
        if narrowest_start <= 0:
            return gpus
        low = weights[min(bisect.bisect_left(self._rates, min_rate), narrowest_start)]
        span = weights[-1] - low
        return [
            gpus[bisect.bisect(weights, low + int(span * rng.random())) - 1] for _ in range(count)
        ]


class Pool:
    """A snapshot. A sampled GPU may have become unusable since."""

    def __init__(self, gpus: Sequence[Gpu], metro: str) -> None:
        self.max_context_tokens = max(gpu.info.context_tokens for gpu in gpus)
        usable = [g for g in gpus if g.state.allowed_slots and not g.node.health.is_unresponsive]
        local = [gpu for gpu in usable if gpu.node.link.peer.metro == metro]
        healthy = [gpu for gpu in local if not gpu.node.health.is_gray]
        self.is_mostly_gray = 2 * len(healthy) < len(local)
        self.primary = Stratum(local if self.is_mostly_gray else healthy)
        """Where interactive work goes first."""
        self.neighbours = Stratum(gpu for gpu in usable if gpu.node.link.peer.metro != metro)
        self.gray = Stratum(gpu for gpu in local if gpu.node.health.is_gray)
        reference = self.primary.gpus or usable or gpus
        rates = sorted(map(_get_rate, reference))
        self.best_prefill_rate = rates[int(_BEST_RATE_QUANTILE * len(rates))]
        self.mean_prefill_rate = statistics.fmean(min(r, self.best_prefill_rate) for r in rates)
        self.typical_rtt_s = statistics.median(gpu.node.health.rtt_s for gpu in reference)
        _update_class_load(usable)


def _get_rate(gpu: Gpu) -> int:
    return gpu.state.prefill_tokens_per_s


def _update_class_load(gpus: Sequence[Gpu]) -> None:
    classes: defaultdict[tuple[str, int, int], list[Gpu]] = defaultdict(list)
    for gpu in gpus:
        speed = round(math.log(_get_rate(gpu), _CLASS_RATIO))
        classes[gpu.node.link.peer.metro, gpu.info.slots, speed].append(gpu)
    for members in classes.values():
        states = [gpu.state for gpu in members]
        used_slots = sum(state.used_slots for state in states) / len(states)
        full_share = sum(state.used_slots >= state.allowed_slots for state in states) / len(states)
        for gpu in members:
            gpu.class_used_slots, gpu.class_full_share = used_slots, full_share
