"""The tokens of a tenant's images and clips, which only an engine can count."""

import math

from hearthline.journal.records import Prompt, Work
from hearthline.router.placement.prompts import MEDIA_TOKENS

_MIN_ESTIMATE_RATIO = 0.7
"""The lowest estimate over the true count, for most text. See journal/prompt-estimates.md."""

_DEFAULT_TOKENS = MEDIA_TOKENS / _MIN_ESTIMATE_RATIO
_MAX_TOKENS = 16_384
_SAFETY_FACTOR = 1.1
_OVERFLOW_FACTOR = 1.5
_DECAY_FACTOR = 0.9
_MAX_ENTRY_COUNT = 10_000


class MediaSizes:
    """The sizes above the default that this router's requests have shown, by tenant and model."""

    def __init__(self) -> None:
        self._token_counts: dict[tuple[str, str], float] = {}

    def estimate_max_tokens(self, tenant: str, model: str, prompt: Prompt) -> int:
        """Return the most tokens that `prompt` is likely to have, without its template's."""
        media_tokens = self._token_counts.get((tenant, model), _DEFAULT_TOKENS)
        return math.ceil(_estimate_text_tokens(prompt) + media_tokens * prompt.features.media_count)

    def record_count(self, work: Work, prompt_tokens: int) -> None:
        self._record_sample(work, prompt_tokens, _SAFETY_FACTOR)

    def record_overflow(self, work: Work, context_tokens: int) -> None:
        """Raise the size if the estimate had fitted the context that an engine found too small."""
        info = work.info
        if self.estimate_max_tokens(info.tenant, info.model, work.prompt) <= context_tokens:
            self._record_sample(work, context_tokens, _OVERFLOW_FACTOR)

    def _record_sample(self, work: Work, prompt_tokens: int, factor: float) -> None:
        if not (media_count := work.prompt.features.media_count):
            return
        key, counts = (work.info.tenant, work.info.model), self._token_counts
        sample = factor * (prompt_tokens - _estimate_text_tokens(work.prompt)) / media_count
        token_count = min(max(sample, _DECAY_FACTOR * counts.pop(key, 0.0)), _MAX_TOKENS)
        if token_count > _DEFAULT_TOKENS:
            counts[key] = token_count
            if len(counts) > _MAX_ENTRY_COUNT:
                del counts[next(iter(counts))]


def _estimate_text_tokens(prompt: Prompt) -> float:
    text_tokens = prompt.token_count - MEDIA_TOKENS * prompt.features.media_count
    return text_tokens / _MIN_ESTIMATE_RATIO
