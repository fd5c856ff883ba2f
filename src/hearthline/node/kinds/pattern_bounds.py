"""What the syntax of a `pattern` implies for every match, which takes linear time to compare."""

import bisect
import math
import re
from typing import NamedTuple

_LITERAL_PREFIX = re.compile(r"\^([A-Za-z0-9_-]{1,64})(?![*?{])")


class PatternBounds(NamedTuple):
    prefix: str
    min_length: int
    max_length: float
    ranges: list[tuple[int, int]]
    """The code points that a match can have, sorted and disjoint."""
    required_characters: frozenset[str]

    def allows_text(self, text: str) -> bool:
        """False proves that `text` is no match, and True proves nothing."""
        characters = set(text)
        return (
            self.min_length <= len(text) <= self.max_length
            and text.startswith(self.prefix)
            and characters >= self.required_characters
            and all(map(self._has_character, characters))
        )

    def _has_character(self, character: str) -> bool:
        index = bisect.bisect(self.ranges, (ord(character), math.inf))
        return index > 0 and ord(character) <= self.ranges[index - 1][1]


def get_literal_prefix(pattern: str) -> str:
    """`pattern` has no alternatives at its top level."""
    match = _LITERAL_PREFIX.match(pattern)
    return match[1] if match else ""
