"""Joint distributions of prompt and output lengths.

The built-in one summarizes the first 9,683 requests of the conversation trace in the Azure LLM
Inference Trace 2023 (CC BY 4.0, github.com/Azure/AzurePublicDataset; Patel et al., "Splitwise",
ISCA 2024). Output length depends strongly on the prompt there, so each band of prompt lengths
has its own output quantiles.
"""

import bisect
import itertools
import random
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeAlias

from hearthline.testbed.workload.trace import (
    MAX_OUTPUT_TOKENS,
    MAX_PROMPT_TOKENS,
    parse_token_count,
    read_table,
)

LengthSampler: TypeAlias = Callable[[random.Random], tuple[int, int]]
"""Returns prompt tokens and output tokens."""


class _Band(NamedTuple):
    share: float
    prompt_quantiles: tuple[int, ...]
    output_quantiles: tuple[int, ...]


_LEVELS = (0, 0.02, 0.1, 0.25, 0.5, 0.75, 0.9, 0.98, 1)
_BANDS = (
    _Band(
        0.1003,
        (2, 10, 40, 125, 180, 205, 210, 240, 245),
        (11, 12, 16, 130, 165, 195, 215, 245, 1000),
    ),
    _Band(
        0.0166,
        (295, 300, 305, 315, 335, 370, 370, 370, 370),
        (18, 18, 18, 18, 18, 68, 83, 110, 435),
    ),
    _Band(
        0.2457,
        (370, 375, 375, 385, 395, 405, 420, 445, 480),
        (7, 48, 63, 78, 92, 105, 125, 155, 740),
    ),
    _Band(
        0.0085,
        (480, 480, 565, 685, 750, 810, 850, 860, 860),
        (10, 10, 40, 50, 84, 105, 135, 450, 650),
    ),
    _Band(
        0.3888,
        (860, 890, 985, 1020, 1065, 1115, 1160, 1205, 1225),
        (27, 58, 375, 395, 405, 425, 485, 620, 1000),
    ),
    _Band(
        0.0480,
        (1230, 1230, 1245, 1290, 1315, 1315, 1320, 1340, 1350),
        (26, 46, 90, 150, 190, 260, 415, 500, 920),
    ),
    _Band(
        0.0797,
        (1350, 1350, 1430, 1675, 2105, 2520, 2770, 3475, 3985),
        (15, 32, 47, 59, 83, 110, 145, 205, 480),
    ),
    _Band(
        0.1097,
        (4030, 4070, 4075, 4080, 4085, 4090, 4110, 4145, 4190),
        (24, 27, 33, 40, 52, 72, 110, 220, 755),
    ),
    _Band(
        0.0027,
        (4225, 4225, 4375, 4720, 5020, 6445, 7650, 8000, 14050),
        (39, 39, 46, 51, 65, 96, 130, 135, 135),
    ),
)
_CUMULATIVE_SHARES = tuple(itertools.accumulate(band.share for band in _BANDS))
_QUESTION_LEVELS = (0, 0.1, 0.5, 0.9, 0.99, 1)
_QUESTION_QUANTILES = (5, 25, 486, 1236, 3066, 4000)
"""The tokens that follow the most frequent prefix in Mooncake's tool and agent trace."""


def sample_assistant_lengths(rng: random.Random) -> tuple[int, int]:
    """Return the tokens of a question after a system prompt, and those of a chat answer."""
    question_tokens = interpolate_quantile(_QUESTION_QUANTILES, rng.random(), _QUESTION_LEVELS)
    return question_tokens, sample_default_lengths(rng)[1]


def sample_default_lengths(rng: random.Random) -> tuple[int, int]:
    (band,) = rng.choices(_BANDS, cum_weights=_CUMULATIVE_SHARES)
    return (
        interpolate_quantile(band.prompt_quantiles, rng.random()),
        interpolate_quantile(band.output_quantiles, rng.random()),
    )


def load_length_sampler(path: Path) -> LengthSampler:
    """Return a sampler of the rows of a CSV with `ContextTokens` and `GeneratedTokens`."""

    def parse_row(cells: Sequence[str]) -> tuple[int, int]:
        return (
            parse_token_count("ContextTokens", cells[0], MAX_PROMPT_TOKENS),
            parse_token_count("GeneratedTokens", cells[1], MAX_OUTPUT_TOKENS),
        )

    lengths = read_table(path, ("ContextTokens", "GeneratedTokens"), parse_row)
    return lambda rng: rng.choice(lengths)


def interpolate_quantile(
    quantiles: Sequence[int], level: float, levels: Sequence[float] = _LEVELS
) -> int:
    """Return the value at `level` of a distribution that has `quantiles` at `levels`."""
    index = bisect.bisect_right(levels, level) - 1
    fraction = (level - levels[index]) / (levels[index + 1] - levels[index])
    if index == len(levels) - 2:
        fraction **= 3  # The maximum is an outlier, which linear interpolation would overweight.
    return round(quantiles[index] + fraction * (quantiles[index + 1] - quantiles[index]))
