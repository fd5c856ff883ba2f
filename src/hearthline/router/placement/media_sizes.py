"""The tokens of a tenant's images and clips, which only an engine can count."""

import math

from hearthline.journal.records import Prompt, Work
from hearthline.router.placement.prompts import MEDIA_TOKENS

_MIN_ESTIMATE_RATIO = 0.7
"""The lowest estimate over the true count, for most text. See journal/prompt-estimates.md."""
MAX_ESTIMATE_RATIO = 3.0
"""The highest one."""

_DEFAULT_TOKENS = MEDIA_TOKENS / _MIN_ESTIMATE_RATIO
_MAX_TOKENS = 16_384
_SAFETY_FACTOR = 1.1
_OVERFLOW_FACTOR = 1.5
_DECAY_FACTOR = 0.9
_MAX_ENTRY_COUNT = 10_000


class MediaSizes:
    """The sizes that this router's requests have shown, by tenant and model."""

    def __init__(self) -> None:
        self._token_counts: dict[tuple[str, str], float] = {}

    def estimate_max_tokens(self, tenant: str, model: str, prompt: Prompt) -> int:
        """Return the most tokens that `prompt` is likely to have, without its template's."""
        media_tokens = self._token_counts.get((tenant, model), _DEFAULT_TOKENS)
        return math.ceil(
            count_text_tokens(prompt) / _MIN_ESTIMATE_RATIO
            + media_tokens * prompt.features.media_count
        )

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
        min_count, max_count = (
            factor * (prompt_tokens - count_text_tokens(work.prompt) / ratio) / media_count
            for ratio in (_MIN_ESTIMATE_RATIO, MAX_ESTIMATE_RATIO)
        )
        # The text's count is uncertain, so the size changes only as far as the sample proves.
        earlier = counts.pop(key, 0.0)
        floor = max(1.0, min(max_count, earlier or _DEFAULT_TOKENS, _DEFAULT_TOKENS))
        token_count = min(max(min_count, floor, _DECAY_FACTOR * earlier), _MAX_TOKENS)
        if token_count != _DEFAULT_TOKENS:
            counts[key] = token_count
            if len(counts) > _MAX_ENTRY_COUNT:
                del counts[next(iter(counts))]


def count_text_tokens(prompt: Prompt) -> int:
    """Return the part of the prompt's estimate that is not for its media."""
    return prompt.token_count - MEDIA_TOKENS * prompt.features.media_count
