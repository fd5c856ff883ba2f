"""How far a router is from its homes, and how much less traffic a distant one gets."""

import math
import statistics
from collections.abc import Iterable, Sequence

from hearthline.router.fleet.node_link import NodeLink

_MEASUREMENT_INTERVAL_S = 5.0
_IGNORED_DELAY_S = 0.02
"""Routers of one site differ by less, and must share their load evenly."""
_HALVING_DELAY_S = 0.05
"""A stronger preference makes the near site's loss cost more. See journal/sites.md."""
_SHORT_PROMPT_TOKENS = 2500
_TOKENS_PER_EXPONENT = 500
_MAX_EXPONENT = 4.0


class HomeDistance:
    def __init__(self, metro: str) -> None:
        self._metro = metro
        self._rtt_s, self._measured_at = 0.0, -math.inf

    def measure_rtt_s(self, nodes: Iterable[NodeLink], now: float) -> float:
        """Return the recent median over the homes of the router's own metro."""
        if now >= self._measured_at + _MEASUREMENT_INTERVAL_S:
            local_nodes = (node for node in nodes if node.link.peer.metro == self._metro)
            if rtts_s := [node.health.rtt_s for node in local_nodes if node.health.rtt_s]:
                self._rtt_s, self._measured_at = statistics.median(rtts_s), now
        return self._rtt_s


def compute_preference_exponent(prompt_tokens: int) -> float:
    """Return the power to which a router's factors are raised for one prompt.

    A long prefill leaves no time for a distant or slow router. Short prompts can even the load.
    """
    excess_tokens = max(0, prompt_tokens - _SHORT_PROMPT_TOKENS)
    return min(_MAX_EXPONENT, 1 + excess_tokens / _TOKENS_PER_EXPONENT)


def weigh_path_delays(delays_s: Sequence[float | None]) -> list[float]:
    """Return a factor of at most 1 for each router's share. An unknown delay is not penalized."""
    least_s = min((each for each in delays_s if each is not None), default=0.0)
    excesses_s = (max(0.0, (each or 0.0) - least_s - _IGNORED_DELAY_S) for each in delays_s)
    return [1 / (1 + excess_s / _HALVING_DELAY_S) for excess_s in excesses_s]
