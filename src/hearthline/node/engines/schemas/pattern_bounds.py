"""What the syntax of a `pattern` implies for every match, which takes linear time to compare."""

import bisect
import math
from typing import NamedTuple


class PatternBounds(NamedTuple):
    min_length: int
    max_length: float
    ranges: list[tuple[int, int]]
    """The code points that a match can have, sorted and disjoint."""
    required_characters: frozenset[str]
    first_ranges: tuple[list[tuple[int, int]], ...]
    last_ranges: tuple[list[tuple[int, int]], ...]
    """Like `ranges`, for each of a match's first characters, and of its last ones from the end."""

    def allows_text(self, text: str) -> bool:
        """False proves that `text` is no match, and True proves nothing."""
        characters = set(text)
        return (
            self.min_length <= len(text) <= self.max_length
            and characters >= self.required_characters
            and all(_has_character(self.ranges, character) for character in characters)
            and all(map(_has_character, self.first_ranges, text))
            and all(map(_has_character, self.last_ranges, reversed(text)))
        )


def _has_character(ranges: list[tuple[int, int]], character: str) -> bool:
    index = bisect.bisect(ranges, (ord(character), math.inf))
    return index > 0 and ord(character) <= ranges[index - 1][1]
