"""The tokens of a tenant's images and clips, which only an engine can count."""

import math
from typing import NamedTuple, TypeVar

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


_Size = TypeVar("_Size")


class _SmallSize(NamedTuple):
    """No image of up to `pixel_count` pixels has more than `token_count` tokens."""

    pixel_count: int
    token_count: float


class MediaSizes:
    """The sizes that this router's requests have shown, by tenant and model."""

    def __init__(self) -> None:
        self._token_counts: dict[tuple[str, str], float] = {}
        """The sizes above the default."""
        self._small_sizes: dict[tuple[str, str], _SmallSize] = {}

    def estimate_max_tokens(
        self, tenant: str, model: str, prompt: Prompt, max_pixel_count: float = math.inf
    ) -> int:
        """Return the most tokens that `prompt` is likely to have, without its template's."""
        media_tokens = self._token_counts.get((tenant, model), _DEFAULT_TOKENS)
        small = self._small_sizes.get((tenant, model))
        if small and max_pixel_count <= small.pixel_count:
            media_tokens = small.token_count
        text_tokens = count_text_tokens(prompt) / _MIN_ESTIMATE_RATIO
        return math.ceil(text_tokens + media_tokens * prompt.features.media_count)

    def record_small_images(self, work: Work, prompt_tokens: int, min_pixel_count: int) -> None:
        """Learn from a prompt whose media are images of at least `min_pixel_count` pixels."""
        key, prompt = (work.info.tenant, work.info.model), work.prompt
        media_tokens = prompt_tokens - count_text_tokens(prompt) / MAX_ESTIMATE_RATIO
        size = _SmallSize(
            min_pixel_count, _SAFETY_FACTOR * media_tokens / prompt.features.media_count
        )
        if 0 < size.token_count < _DEFAULT_TOKENS:
            sizes = size, self._small_sizes.pop(key, size)
            best = max(sizes, key=lambda each: (each.pixel_count, -each.token_count))
            _add_entry(self._small_sizes, key, best)

    def record_count(self, work: Work, prompt_tokens: int) -> None:
        self._record_sample(work, prompt_tokens, _SAFETY_FACTOR)

    def record_overflow(self, work: Work, context_tokens: int) -> None:
        """Raise the size if the estimate had fitted the context that an engine found too small."""
        info = work.info
        self._small_sizes.pop((info.tenant, info.model), None)
        if self.estimate_max_tokens(info.tenant, info.model, work.prompt) <= context_tokens:
            self._record_sample(work, context_tokens, _OVERFLOW_FACTOR)

    def _record_sample(self, work: Work, prompt_tokens: int, factor: float) -> None:
        if not (media_count := work.prompt.features.media_count):
            return
        key, counts = (work.info.tenant, work.info.model), self._token_counts
        text_tokens = count_text_tokens(work.prompt) / _MIN_ESTIMATE_RATIO
        sample = factor * (prompt_tokens - text_tokens) / media_count
        token_count = min(max(sample, _DECAY_FACTOR * counts.pop(key, 0.0)), _MAX_TOKENS)
        if token_count > _DEFAULT_TOKENS:
            _add_entry(counts, key, token_count)


def _add_entry(sizes: dict[tuple[str, str], _Size], key: tuple[str, str], size: _Size) -> None:
    sizes[key] = size
    if len(sizes) > _MAX_ENTRY_COUNT:
        del sizes[next(iter(sizes))]


def count_text_tokens(prompt: Prompt) -> int:
    """Return the part of the prompt's estimate that is not for its media."""
    return prompt.token_count - MEDIA_TOKENS * prompt.features.media_count
