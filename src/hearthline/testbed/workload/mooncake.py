"""Conversations with the lengths, turn counts and think times of a public chat trace.

The quantiles summarize the 4,257 requests of at most 16,000 prompt tokens in the first 30 minutes
of Mooncake's conversation trace (Apache 2.0, github.com/kvcache-ai/Mooncake; Qin et al.,
"Mooncake: Trading More Storage for Less Computation", FAST 2025). Its conversations were inferred
from shared block hashes. Longer conversations add fewer tokens a turn, so each range of turn
counts has its own quantiles.
"""

import random
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from hearthline.testbed.workload.lengths import interpolate_quantile


class Turn(NamedTuple):
    offset_s: float
    prompt_tokens: int
    output_tokens: int


class _Group(NamedTuple):
    min_turn_count: int
    first_prompt_tokens: Sequence[int]
    output_tokens: Sequence[int]
    added_tokens: Sequence[int] = ()
    """The tokens by which a prompt exceeds the previous one."""
    interval_s: Sequence[int] = ()
    """The times between the arrivals of two turns."""


_LEVELS = (0, 0.02, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.98, 1)
_GROUPS = (
    _Group(
        min_turn_count=1,
        first_prompt_tokens=(
            891,
            894,
            899,
            925,
            1180,
            2250,
            4420,
            5860,
            7960,
            10200,
            12800,
            15500,
            16000,
        ),
        output_tokens=(1, 3, 20, 77, 191, 277, 341, 387, 432, 488, 574, 817, 2000),
    ),
    _Group(
        min_turn_count=2,
        first_prompt_tokens=(
            1020,
            1060,
            1230,
            1550,
            2610,
            3940,
            4980,
            5690,
            6740,
            8390,
            9750,
            13500,
            15400,
        ),
        output_tokens=(1, 3, 27, 137, 242, 312, 363, 403, 453, 510, 615, 850, 2000),
        added_tokens=(4, 37, 170, 316, 390, 473, 548, 723, 2460, 3950, 5210, 8660, 11800),
        interval_s=(5, 19, 45, 61, 79, 99, 128, 180, 253, 358, 485, 1020, 1530),
    ),
    _Group(
        min_turn_count=3,
        first_prompt_tokens=(
            1040,
            1120,
            1300,
            1550,
            2010,
            3180,
            4280,
            5690,
            6900,
            9210,
            11700,
            14400,
            14900,
        ),
        output_tokens=(1, 6, 42, 122, 231, 313, 370, 423, 474, 526, 649, 934, 2000),
        added_tokens=(12, 28, 98, 178, 304, 382, 437, 496, 587, 730, 1340, 5890, 8870),
        interval_s=(6, 17, 42, 58, 71, 84, 108, 144, 194, 275, 415, 623, 779),
    ),
    _Group(
        min_turn_count=5,
        first_prompt_tokens=(
            1040,
            1070,
            1180,
            1370,
            2140,
            2980,
            4340,
            6180,
            7670,
            8780,
            11000,
            13700,
            13700,
        ),
        output_tokens=(1, 8, 26, 66, 140, 230, 324, 396, 483, 562, 664, 1160, 1920),
        added_tokens=(12, 16, 45, 112, 212, 303, 401, 492, 588, 728, 1020, 2620, 4590),
        interval_s=(7, 13, 30, 43, 62, 85, 107, 128, 152, 212, 336, 552, 733),
    ),
)
_TURN_COUNTS = (1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 21)
_CONVERSATION_COUNTS = (2391, 474, 120, 58, 21, 15, 6, 3, 1, 1, 2, 1)
_MAX_PROMPT_TOKENS = 16_000
_MAX_DRAW_COUNT = 20

MEAN_TURN_COUNT = statistics.fmean(_TURN_COUNTS, _CONVERSATION_COUNTS)
LEAD_IN_S = 1800.0
"""Nearly every conversation ends within this time."""


def sample_conversation(rng: random.Random) -> list[Turn]:
    def draw_value(quantiles: Sequence[int]) -> int:
        return interpolate_quantile(quantiles, rng.random(), _LEVELS)

    (turn_count,) = rng.choices(_TURN_COUNTS, _CONVERSATION_COUNTS)
    group = next(group for group in reversed(_GROUPS) if group.min_turn_count <= turn_count)
    turns = [Turn(0, draw_value(group.first_prompt_tokens), draw_value(group.output_tokens))]
    for _ in range(_MAX_DRAW_COUNT):
        if len(turns) == turn_count:
            break
        prompt_tokens = turns[-1].prompt_tokens + draw_value(group.added_tokens)
        if prompt_tokens <= _MAX_PROMPT_TOKENS:
            offset_s = turns[-1].offset_s + draw_value(group.interval_s)
            turns.append(Turn(offset_s, prompt_tokens, draw_value(group.output_tokens)))
    return turns
