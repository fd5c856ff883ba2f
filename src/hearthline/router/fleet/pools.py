"""The GPUs that serve one model, arranged so that sampling does not grow with the fleet."""

import bisect
import itertools
import math
import operator
import random
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from hearthline.router.fleet.node_link import Gpu

_CLASS_RATIO = 1.3
"""GPUs with equal slots whose prefill rates are within about this ratio form a class."""

_BEST_RATE_QUANTILE = 0.98
"""Rates above this quantile count as that quantile, so a few false reports change nothing."""

_FASTEST_SHARE = 0.08
"""A sample never narrows to less than this share of the GPUs, or routers would herd on them."""

_TRIAL_START_S = 5.0
"""After a healing. By then most homes have had work by their rank, and the link has been stable."""
_TRIAL_END_S = 60.0
"""Bounds the reservations that go to a healed home which makes no timely offer."""

_get_rate: Callable[[Gpu], int] = operator.attrgetter("state.prefill_tokens_per_s")


class Stratum:
    """GPUs that are sampled together, in proportion to their slots."""

    def __init__(self, gpus: Iterable[Gpu]) -> None:
        self.gpus = sorted(gpus, key=_get_rate)
        self._rates = list(map(_get_rate, self.gpus))
        weights = [gpu.state.allowed_slots for gpu in self.gpus]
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
        self.max_context_tokens = max([gpu.info.context_tokens for gpu in gpus])
        healthy: list[Gpu] = []
        gray: list[Gpu] = []
        remote: list[Gpu] = []
        classes: defaultdict[tuple[str, int, int], list[Gpu]] = defaultdict(list)
        for gpu in gpus:
            state, health, gpu_metro = gpu.state, gpu.node.health, gpu.node.link.peer.metro
            if state.allowed_slots and not health.is_unresponsive:
                (remote if gpu_metro != metro else gray if health.is_gray else healthy).append(gpu)
                speed = round(math.log(state.prefill_tokens_per_s, _CLASS_RATIO))
                classes[gpu_metro, gpu.info.slots, speed].append(gpu)
        self.primary = Stratum(healthy + gray if len(healthy) < len(gray) else healthy)
        """Where interactive work goes first."""
        self.neighbours = Stratum(remote)
        self.gray = Stratum(gray)
        self.healed = Stratum(gpu for gpu in healthy if is_trial_due(gpu, gpu.state_at))
        """The GPUs whose trial was due at their last report."""
        reference = self.primary.gpus or remote or gpus
        rates = sorted(map(_get_rate, reference))
        best_index = int(_BEST_RATE_QUANTILE * len(rates))
        self.best_prefill_rate = rates[best_index]
        capped_sum = sum(rates[:best_index]) + rates[best_index] * (len(rates) - best_index)
        self.mean_prefill_rate = capped_sum / len(rates)
        self.typical_rtt_s = statistics.median([gpu.node.health.rtt_s for gpu in reference])
        self.typical_response_s = statistics.median([g.node.health.response_s for g in reference])
        for members in classes.values():
            _update_class_load(members)
        self.full_share = sum([gpu.class_full_share for gpu in reference]) / len(reference)
        """The share of the GPUs that have no free slot."""


def is_trial_due(gpu: Gpu, now: float) -> bool:
    """Return whether `gpu` is idle after its link healed, and should get a suitable request."""
    node = gpu.node
    return (
        node.reputation.needs_trial
        and not (node.health.is_gray or gpu.state.used_slots)
        and _TRIAL_START_S < now - node.health.changed_at < _TRIAL_END_S
    )


def _update_class_load(members: Sequence[Gpu]) -> None:
    states = [gpu.state for gpu in members]
    used_slots = sum([state.used_slots for state in states]) / len(states)
    full_share = sum([state.used_slots >= state.allowed_slots for state in states]) / len(states)
    for gpu in members:
        gpu.earlier_class_used_slots = gpu.class_used_slots
        gpu.class_used_slots, gpu.class_full_share = used_slots, full_share
