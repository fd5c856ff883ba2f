"""Prediction of a GPU's time to first token, from its prefill backlog and its learned rates.

The engine is modelled as running prefills one at a time, in order of arrival. Rates are in the
router's estimated tokens, so they also absorb the error of that estimate.
"""

import math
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
        self._added_tokens = 0
        # The tokens that each prefix adds to its predecessor, and `_added_tokens` at its last use.
        self._entries: OrderedDict[int, tuple[int, int]] = OrderedDict()

    def find_match(self, prefixes: Sequence[Prefix]) -> tuple[int, int]:
        """Return the longest known prefix's tokens, and its age: the tokens added since its use."""
        for prefix in reversed(prefixes):
            if entry := self._entries.get(prefix.fingerprint):
                return prefix.token_count, self._added_tokens - entry[1]
        return 0, 0

    def add_prefixes(self, prefixes: Sequence[Prefix]) -> None:
        # Longest first, so that a prompt's tail is evicted before its head.
        for index in reversed(range(len(prefixes))):
            prefix = prefixes[index]
            own_tokens = prefix.token_count - (prefixes[index - 1].token_count if index else 0)
            cost_tokens = max(own_tokens, _MIN_PREFIX_COST_TOKENS)
            new_tokens = cost_tokens - self._entries.pop(prefix.fingerprint, (0, 0))[0]
            self._free_tokens -= new_tokens
            self._added_tokens += max(0, new_tokens)
            self._entries[prefix.fingerprint] = cost_tokens, self._added_tokens
        while self._free_tokens < 0:
            self._free_tokens += self._entries.popitem(last=False)[1][0]


@dataclass(slots=True, eq=False)
class Prefill:
    """The work of one prompt on one GPU."""

    prompt_tokens: int
    prefixes: Sequence[Prefix]
    matched_tokens: int
    """The longest prefix that this GPU has served."""
    age_tokens: int
    """How many other tokens the GPU has prefilled since."""
    cached_tokens: int
    """`matched_tokens` if the engine is expected to still hold them, or else 0."""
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
        self._eviction_age_tokens = math.inf
        """The age at which the engine's cache loses a prefix, learned from hits and misses."""

    def estimate_prefill(self, prompt_tokens: int, prefixes: Sequence[Prefix]) -> Prefill:
        matched_tokens, age_tokens = self._prefixes.find_match(prefixes)
        matched_tokens = max(0, min(matched_tokens, prompt_tokens))
        cached_tokens = matched_tokens if age_tokens < self._eviction_age_tokens else 0
        predicted_s = (prompt_tokens - cached_tokens) * self.prefill_rate.token_s
        return Prefill(
            prompt_tokens, prefixes, matched_tokens, age_tokens, cached_tokens, predicted_s
        )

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
                if 2 * cached_tokens < prefill.matched_tokens:
                    self._eviction_age_tokens = min(self._eviction_age_tokens, prefill.age_tokens)
                elif prefill.age_tokens >= self._eviction_age_tokens:
                    self._eviction_age_tokens = prefill.age_tokens + 1
        computed_tokens = prefill.prompt_tokens - cached_tokens
        if prefill.measured_s and computed_tokens >= _MIN_PREFILL_SAMPLE_TOKENS:
            duration_s = prefill.measured_s - self.decode_rate.token_s
            self.prefill_rate.add_sample(computed_tokens, duration_s)
