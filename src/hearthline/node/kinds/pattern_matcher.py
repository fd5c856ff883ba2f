"""Matches a text against a parsed `pattern`, without backtracking and in counted steps."""

import functools
from collections.abc import Callable
from typing import NamedTuple, TypeAlias

PatternNode: TypeAlias = "CharacterClass | Concatenation | Alternation | Repetition"


class CharacterClass(NamedTuple):
    ranges: tuple[tuple[int, int], ...]


class Concatenation(NamedTuple):
    nodes: tuple[PatternNode, ...]


class Alternation(NamedTuple):
    nodes: tuple[PatternNode, ...]


class Repetition(NamedTuple):
    node: PatternNode
    """It cannot match the empty string if `maximum` is None."""
    minimum: int
    maximum: int | None


class PatternMatcher:
    """Follows all paths at once. Bit `i` of `offsets` is set if a path has consumed `text[:i]`."""

    def __init__(self, text: str, count_steps: Callable[[int], None]) -> None:
        """`count_steps` is called before each operation, and raises an error to end the match."""
        self._text = text
        self._count_steps = count_steps
        self._masks: dict[CharacterClass, int] = {}

    def matches_pattern(self, root: PatternNode) -> bool:
        return bool(self._advance_offsets(1, root) >> len(self._text))

    def _advance_offsets(self, offsets: int, node: PatternNode) -> int:
        self._count_steps(1 + len(self._text) // 2048)
        if not offsets:
            return 0
        match node:
            case CharacterClass():
                return (offsets & self._compute_mask(node)) << 1
            case Concatenation(nodes):
                return functools.reduce(self._advance_offsets, nodes, offsets)
            case Alternation(nodes):
                ends = (self._advance_offsets(offsets, alternative) for alternative in nodes)
                return functools.reduce(int.__or__, ends)
            case Repetition():
                return self._repeat_node(offsets, node)

    def _repeat_node(self, offsets: int, repetition: Repetition) -> int:
        node, minimum, maximum = repetition
        for _ in range(minimum):
            offsets = self._advance_offsets(offsets, node)
        count, new_offsets = minimum, offsets
        while new_offsets and count != maximum:
            new_offsets = self._advance_offsets(new_offsets, node) & ~offsets
            offsets |= new_offsets
            count += 1
        return offsets

    def _compute_mask(self, node: CharacterClass) -> int:
        """Return the offsets of the characters that are in `node`."""
        self._count_steps(len(node.ranges) // 32)
        if (mask := self._masks.get(node)) is None:
            self._count_steps(len(self._text) // 8)
            code_points = set(map(ord, self._text))
            self._count_steps(len(code_points) * (1 + len(node.ranges) // 16))
            digits = {
                code_point: "01"[any(first <= code_point <= last for first, last in node.ranges)]
                for code_point in code_points
            }
            mask = self._masks[node] = int("0" + self._text.translate(digits)[::-1], 2)
        return mask
