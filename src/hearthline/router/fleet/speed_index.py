"""GPUs in the order of their prefill speed, from which a search draws those that suit a prompt."""

import bisect
import math
import random
from collections.abc import Iterable, Iterator

from hearthline.protocol.messages import GpuState
from hearthline.router.fleet.node_link import Gpu

_TYPICAL_PREFILL_S = 0.6
"""Speeds are compared at a prefill of this length, at which they decide about the target."""
_GOLDEN_FRACTION = (math.sqrt(5) - 1) / 2


class SpeedIndex:
    """A snapshot of some GPUs. A speed is the tokens per second of a prefill beside streams."""

    __slots__ = ("_gpus", "speeds")

    def __init__(self, gpus: Iterable[Gpu] = (), max_speed: float = math.inf) -> None:
        speeds = {gpu: min(_compute_speed(gpu.state), max_speed) for gpu in gpus}
        self._gpus = sorted(speeds, key=speeds.__getitem__)
        self.speeds = sorted(speeds.values())

    def iterate_gpus(
        self, min_speed: float, max_count: int, exponent: float, rng: random.Random
    ) -> Iterator[tuple[Gpu, float]]:
        """Yield random GPUs of at least `min_speed`, with their speeds.

        The stride spreads every few consecutive GPUs over all speeds. With an `exponent` of 1 they
        are distinct. A lower one favours the faster GPUs, and a higher one the slower.
        """
        gpus, speeds = self._gpus, self.speeds
        start = bisect.bisect_left(speeds, min_speed)
        count = len(gpus) - start
        offset, stride = int(count * rng.random()), int(count * _GOLDEN_FRACTION)
        while math.gcd(stride, count) > 1:
            stride += 1
        for _ in range(min(count, max_count)):
            offset = (offset + stride) % count
            index = start + int(count * ((offset + 0.5) / count) ** exponent)
            yield gpus[index], speeds[index]


def _compute_speed(state: GpuState) -> float:
    rate = state.prefill_tokens_per_s / (1 + state.stream_slowdown)
    return rate / (1 + state.prefill_slowdown * rate * _TYPICAL_PREFILL_S / 1000)
