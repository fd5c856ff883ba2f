"""Prediction of a GPU's time to first token, from its prefill backlog and its learned rates.

The engine is modelled as running prefills one at a time, in order of arrival. Rates are in the
router's estimated tokens, so they also absorb the error of that estimate.
"""

from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass

from hearthline.node.config import EngineConfig
from hearthline.protocol.messages import Prefix

_MIN_REMAINING_SHARE = 0.1
"""A prefill that has overrun its prediction still counts with this share of it."""
_MIN_PREFILL_SAMPLE_TOKENS = 128
"""Below this, a sample measures the engine's fixed overhead and not its rate."""
_PREFILL_MEMORY_TOKENS = 8000
_DECODE_MEMORY_TOKENS = 400
_MAX_SAMPLE_RATIO = 3.0
"""Limits what one sample, taken across a pause for example, can do to a rate."""
_CACHE_HIT_GAIN = 0.2
_MIN_PREFIX_COST_TOKENS = 64


class LearnedRate:
    """A moving average of the time per token, over about the last `memory_tokens` tokens."""

    def __init__(self, tokens_per_s: float, memory_tokens: int) -> None:
        self.token_s = 1 / tokens_per_s
        self._memory_tokens = memory_tokens
        # The configured rate is a guess, so the first samples outweigh it.
        self._weight_tokens = memory_tokens / 8

    def add_sample(self, token_count: float, duration_s: float) -> None:
        sample_s = duration_s / token_count
        sample_s = min(sample_s, self.token_s * _MAX_SAMPLE_RATIO)
        sample_s = max(sample_s, self.token_s / _MAX_SAMPLE_RATIO)
        self.token_s += (
            (sample_s - self.token_s) * token_count / (token_count + self._weight_tokens)
        )
        self._weight_tokens = min(self._weight_tokens + token_count, self._memory_tokens)

    def get_tokens_per_s(self) -> int:
        """Return the rate within the range that `GpuState` allows."""
        return max(1, round(1 / max(self.token_s, 1e-6)))


class PrefixTable:
    """The most recently used prefixes, covering at most `capacity_tokens` distinct tokens."""

    def __init__(self, capacity_tokens: int) -> None:
        self._free_tokens = capacity_tokens
        self._cost_tokens: OrderedDict[int, int] = OrderedDict()

    def count_matched_tokens(self, prefixes: Sequence[Prefix]) -> int:
        for prefix in reversed(prefixes):
            if prefix.fingerprint in self._cost_tokens:
                return prefix.token_count
        return 0

    def add_prefixes(self, prefixes: Sequence[Prefix]) -> None:
        # Longest first, so that a prompt's tail is evicted before its head.
        for index in reversed(range(len(prefixes))):
            prefix = prefixes[index]
            added_tokens = prefix.token_count - (prefixes[index - 1].token_count if index else 0)
            cost_tokens = max(added_tokens, _MIN_PREFIX_COST_TOKENS)
            self._free_tokens += self._cost_tokens.pop(prefix.fingerprint, 0) - cost_tokens
            self._cost_tokens[prefix.fingerprint] = cost_tokens
        while self._free_tokens < 0:
            self._free_tokens += self._cost_tokens.popitem(last=False)[1]


@dataclass(slots=True, eq=False)
class Prefill:
    """The work of one prompt on one GPU."""

    prompt_tokens: int
    prefixes: Sequence[Prefix]
    matched_tokens: int
    """The longest prefix that this GPU has served."""
    cached_tokens: int
    """The part of `matched_tokens` that the engine is expected to still hold."""
    predicted_s: float
    measured_s: float = 0.0


class Predictor:
    def __init__(self, config: EngineConfig) -> None:
        self.prefill_rate = LearnedRate(config.prefill_tokens_per_s, _PREFILL_MEMORY_TOKENS)
        self.decode_rate = LearnedRate(config.decode_tokens_per_s, _DECODE_MEMORY_TOKENS)
        self.prefill_total_s = 0.0
        """The duration of all prefills that have ended."""
        self._prefill_started_at = 0.0
        self._backlog: list[Prefill] = []
        self._prefixes = PrefixTable(config.slots * config.context_tokens)
        self._cache_hit_share = 1.0

    def estimate_prefill(self, prompt_tokens: int, prefixes: Sequence[Prefix]) -> Prefill:
        matched_tokens = max(0, min(self._prefixes.count_matched_tokens(prefixes), prompt_tokens))
        cached_tokens = int(matched_tokens * self._cache_hit_share)
        predicted_s = (prompt_tokens - cached_tokens) * self.prefill_rate.token_s
        return Prefill(prompt_tokens, prefixes, matched_tokens, cached_tokens, predicted_s)

    def predict_backlog_s(self, now: float) -> float:
        """Return the time until the engine has finished the prefills that it was given."""
        if not self._backlog:
            return 0.0
        done_s = min(
            now - self._prefill_started_at,
            self._backlog[0].predicted_s * (1 - _MIN_REMAINING_SHARE),
        )
        return sum(prefill.predicted_s for prefill in self._backlog) - done_s

    def predict_first_token_s(self, prefill: Prefill, held_s: float, now: float) -> float:
        """Predict for a grant at `now`. `held_s` is the prefill time of the GPU's other holds.

        Most holds are released, but counting them in full is what makes a pull a promise.
        """
        wait_s = self.predict_backlog_s(now) + held_s
        return wait_s + prefill.predicted_s + self.decode_rate.token_s

    def predict_uncached_prefill_s(self) -> float:
        """Return the duration of the running prefill if it misses the cache, or 0."""
        return self._backlog[0].prompt_tokens * self.prefill_rate.token_s if self._backlog else 0.0

    def count_prefills(self) -> int:
        return len(self._backlog)

    def start_prefill(self, prefill: Prefill, now: float) -> None:
        if not self._backlog:
            self._prefill_started_at = now
        self._backlog.append(prefill)

    def finish_prefill(self, prefill: Prefill, now: float) -> None:
        """Record the first token. An engine that reorders prefills gives no measurement."""
        if self._backlog[0] is prefill:
            prefill.measured_s = now - self._prefill_started_at
        self._prefixes.add_prefixes(prefill.prefixes)
        self.remove_prefill(prefill, now)

    def remove_prefill(self, prefill: Prefill, now: float) -> None:
        if prefill in self._backlog:
            if self._backlog[0] is prefill:
                self.prefill_total_s += now - self._prefill_started_at
                self._prefill_started_at = now
            self._backlog.remove(prefill)

    def learn_prefill(self, prefill: Prefill, cached_share: float | None) -> None:
        """Learn from a finished attempt. `cached_share` is the engine's report, if it gave one."""
        cached_tokens: float = prefill.matched_tokens
        if cached_share is not None:
            cached_tokens = cached_share * prefill.prompt_tokens
            if prefill.matched_tokens >= _MIN_PREFILL_SAMPLE_TOKENS:
                hit_share = min(1.0, cached_tokens / prefill.matched_tokens)
                self._cache_hit_share += _CACHE_HIT_GAIN * (hit_share - self._cache_hit_share)
        computed_tokens = prefill.prompt_tokens - cached_tokens
        if prefill.measured_s and computed_tokens >= _MIN_PREFILL_SAMPLE_TOKENS:
            duration_s = prefill.measured_s - self.decode_rate.token_s
            self.prefill_rate.add_sample(computed_tokens, duration_s)
