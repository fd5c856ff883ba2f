r"""Translation of a schema's `pattern` into the dialect that llama.cpp compiles correctly.

llama.cpp needs both anchors, lacks classes such as `\d`, and applies the pattern to a string's JSON
text rather than to its value. The translation only parses a pattern, and never runs it.
"""

import math
import re
from typing import NamedTuple, TypeAlias

from hearthline.node.engines.schemas.json_schema import SchemaError
from hearthline.node.engines.schemas.pattern_bounds import PatternBounds

MAX_REPETITION_COUNT = 1900
"""llama.cpp fails to compile a repetition that needs 2,000 rules."""

_Ranges: TypeAlias = list[tuple[int, int]]
_Affix: TypeAlias = tuple[_Ranges, ...]
"""The code points that a match can have at each index."""

_MAX_PATTERN_LENGTH = 2000
_MAX_GROUP_DEPTH = 32
_MAX_AFFIX_LENGTH = 64
_MAX_AFFIX_RANGE_COUNT = 16
_MAX_CODE_POINT = 0x10FFFF
_CLASSES: dict[str, _Ranges] = {
    "d": [(0x30, 0x39)],
    "w": [(0x30, 0x39), (0x41, 0x5A), (0x5F, 0x5F), (0x61, 0x7A)],
    "s": [
        *((0x09, 0x0D), (0x20, 0x20), (0xA0, 0xA0), (0x1680, 0x1680), (0x2000, 0x200A)),
        *((0x2028, 0x2029), (0x202F, 0x202F), (0x205F, 0x205F), (0x3000, 0x3000)),
    ],
}
_UNICODE_WORD_RANGE = (0xAA, _MAX_CODE_POINT)
"""It covers every word character outside ASCII."""
_LINE_BREAKS: _Ranges = [(0x0A, 0x0A), (0x0D, 0x0D), (0x2028, 0x2029)]
_ESCAPED_RANGES: _Ranges = [(0, 0x1F), (0x22, 0x22), (0x5C, 0x5C), (0xD800, 0xDFFF)]
"""The code points that the JSON text of a string cannot hold literally."""
_CONTROL_ESCAPES = {"t": 0x09, "n": 0x0A, "v": 0x0B, "f": 0x0C, "r": 0x0D, "0": 0}
_JSON_ESCAPES = {0x09: "t", 0x0A: "n", 0x0D: "r", 0x22: '"', 0x5C: "\\"}
_QUANTIFIERS = {"*": (0, None), "+": (1, None), "?": (0, 1)}
_QUANTIFIER = re.compile(r"([*+?])\??|\{([0-9]{1,9})(,([0-9]{0,9}))?\}\??")
_GROUP_START = re.compile(r"\((?:\?:|\?P?<\w+>|(?!\?))")
_HEX_ESCAPE = re.compile(r"x([0-9a-fA-F]{2})|u([0-9a-fA-F]{4})")


class _Term(NamedTuple):
    text: str
    min_length: int
    max_length: float
    required_characters: frozenset[str] = frozenset()
    affixes: tuple[_Affix, ...] = ((), ())
    """The prefix and the reversed suffix. Neither is longer than `min_length`."""

    @property
    def may_be_empty(self) -> bool:
        return not self.min_length


class PatternTranslator:
    def __init__(self, pattern: str, *, has_unicode_words: bool = False) -> None:
        r"""With `has_unicode_words`, it allows the matches of both an ASCII and a Unicode `\w`."""
        self._has_unicode_words = has_unicode_words
        self.repetition_count = 0
        """The number of grammar rules that the repetitions expand to."""
        self.bounds: PatternBounds
        """Set by `translate`."""
        self._pattern = pattern
        self._ranges: _Ranges = []
        self._offset = 0

    def translate(self) -> str:
        """Return the pattern for llama.cpp, or raise `SchemaError`."""
        if len(self._pattern) > _MAX_PATTERN_LENGTH:
            raise self._create_error(f"more than {_MAX_PATTERN_LENGTH} characters")
        term = self._parse_alternatives(0)
        if self._offset < len(self._pattern):
            raise self._create_error("an unbalanced parenthesis")
        ranges = _merge_ranges(self._ranges)
        self.bounds = PatternBounds(
            term.min_length, term.max_length, ranges, term.required_characters, *term.affixes
        )
        return f"^({term.text})$" if "|" in term.text else f"^{term.text}$"

    def _create_error(self, cause: str) -> SchemaError:
        return SchemaError(f"the `pattern` {self._pattern[:100]!r} has {cause}")

    def _peek_character(self) -> str:
        return self._pattern[self._offset : self._offset + 1]

    def _take_text(self, text: str) -> bool:
        is_next = self._pattern.startswith(text, self._offset)
        self._offset += len(text) * is_next
        return is_next

    def _take_match(self, syntax: re.Pattern[str]) -> re.Match[str] | None:
        if match := syntax.match(self._pattern, self._offset):
            self._offset = match.end()
        return match

    def _parse_alternatives(self, depth: int) -> _Term:
        terms = [self._parse_sequence(depth)]
        while self._take_text("|"):
            terms.append(self._parse_sequence(depth))
        texts = dict.fromkeys(term.text for term in terms)
        min_length = min(term.min_length for term in terms)
        required = frozenset.intersection(*(term.required_characters for term in terms))
        max_length = max(term.max_length for term in terms)
        affixes = tuple(_merge_affixes([term.affixes[side] for term in terms]) for side in (0, 1))
        return _Term("|".join(texts), min_length, max_length, required, affixes)

    def _parse_sequence(self, depth: int) -> _Term:
        """Without an anchor, the whole pattern matches any text on that side."""
        any_text = _Term(_format_ranges([(0, _MAX_CODE_POINT)]) + "{0,}", 0, math.inf)
        terms = [] if depth or self._take_text("^") else [any_text]
        while self._peek_character() not in ("", "|", ")", "$"):
            terms.append(self._parse_quantifier(self._parse_atom(depth)))
        if not depth and not self._take_text("$"):
            terms.append(any_text)
        if self._peek_character() not in ("", "|", ")"):
            raise self._create_error("an anchor that is not at its start or end")
        if any(term is any_text for term in terms):
            self._ranges.append((0, _MAX_CODE_POINT))
        text = "".join(term.text for term in terms)
        min_length = sum(term.min_length for term in terms)
        required = frozenset[str]().union(*(term.required_characters for term in terms))
        affixes = _join_affixes(terms, 0), _join_affixes(terms[::-1], 1)
        return _Term(text, min_length, sum(term.max_length for term in terms), required, affixes)

    def _parse_quantifier(self, term: _Term) -> _Term:
        """Braces make llama.cpp give `term` a rule of its own, so nested counts do not multiply."""
        if not (match := self._take_match(_QUANTIFIER)):
            return term
        if match[1]:
            minimum, maximum = _QUANTIFIERS[match[1]]
        else:
            minimum = int(match[2])
            maximum = None if match[4] == "" else int(match[4] or minimum)
        count = minimum if maximum is None else maximum
        if not minimum <= count <= MAX_REPETITION_COUNT:
            raise self._create_error(f"a count that is inverted or above {MAX_REPETITION_COUNT}")
        if term.may_be_empty and maximum not in (0, 1):
            raise self._create_error("a repeated group that can match the empty string")
        if maximum == 0:
            return _Term("", 0, 0)
        self.repetition_count += count
        counts = minimum if minimum == maximum else f"{minimum},{maximum or ''}"
        max_length = math.inf if maximum is None else maximum * term.max_length
        required = term.required_characters if minimum else frozenset()
        terms = [term] * min(minimum, _MAX_AFFIX_LENGTH)
        affixes = _join_affixes(terms, 0), _join_affixes(terms, 1)
        min_length = minimum * term.min_length
        return _Term(f"{term.text}{{{counts}}}", min_length, max_length, required, affixes)

    def _parse_atom(self, depth: int) -> _Term:
        if self._take_match(_GROUP_START):
            if depth == _MAX_GROUP_DEPTH:
                raise self._create_error(f"more than {_MAX_GROUP_DEPTH} nested groups")
            term = self._parse_alternatives(depth + 1)
            if not self._take_text(")"):
                raise self._create_error("an unbalanced parenthesis")
            return term._replace(text=f"({term.text})")
        if self._peek_character() in "(^" or _QUANTIFIER.match(self._pattern, self._offset):
            raise self._create_error(f"unsupported syntax at offset {self._offset}")
        if self._take_text("."):
            ranges = _invert_ranges(_LINE_BREAKS)
        elif self._take_text("["):
            ranges = self._parse_class()
        else:
            ranges = self._parse_character()
        if not (text := _format_ranges(ranges)):
            raise self._create_error("a class without a printable character")
        self._ranges += ranges
        required = frozenset(chr(ranges[0][0]) if _is_single(ranges) else "")
        return _Term(text, 1, 1, required, ((_limit_ranges(ranges),),) * 2)

    def _parse_class(self) -> _Ranges:
        is_negated, ranges = self._take_text("^"), []
        while not self._take_text("]"):
            if self._pattern.startswith("[:", self._offset):
                raise self._create_error("a POSIX class")
            first = self._parse_character(is_negated=is_negated)
            is_last = self._pattern.startswith("-]", self._offset)
            if not is_last and _is_single(first) and self._take_text("-"):
                last = self._parse_character()
                if not _is_single(last) or last < first:
                    raise self._create_error("an invalid range")
                first = [(first[0][0], last[0][0])]
            ranges += first
        return _invert_ranges(ranges) if is_negated else ranges

    def _parse_character(self, *, is_negated: bool = False) -> _Ranges:
        is_escaped = self._take_text("\\")
        if is_escaped and (match := self._take_match(_HEX_ESCAPE)):
            code_point = int(match[1] or match[2], 16)
            return [(code_point, code_point)]
        if not (character := self._peek_character()):
            raise self._create_error("an unexpected end")
        self._offset += 1
        code_point = ord(character)
        if is_escaped and character.isascii() and character.isalnum():
            if ranges := _CLASSES.get(character.lower()):
                if self._has_unicode_words and character == ("W" if is_negated else "w"):
                    ranges = [*ranges, _UNICODE_WORD_RANGE]
                return ranges if character.islower() else _invert_ranges(ranges)
            if character not in _CONTROL_ESCAPES:
                raise self._create_error(f"the unsupported escape \\{character}")
            code_point = _CONTROL_ESCAPES[character]
        return [(code_point, code_point)]


def _join_affixes(terms: list[_Term], side: int) -> _Affix:
    """Indexes are known up to the first of `terms` whose length varies."""
    affix: _Affix = ()
    for term in terms:
        affix += term.affixes[side]
        if len(term.affixes[side]) < term.max_length or len(affix) >= _MAX_AFFIX_LENGTH:
            break
    return affix[:_MAX_AFFIX_LENGTH]


def _merge_affixes(affixes: list[_Affix]) -> _Affix:
    if len(affixes) == 1:
        return affixes[0]
    columns = zip(*affixes, strict=False)
    return tuple(_limit_ranges([one for ranges in column for one in ranges]) for column in columns)


def _limit_ranges(ranges: _Ranges) -> _Ranges:
    """Return at most `_MAX_AFFIX_RANGE_COUNT` sorted ranges that cover `ranges`."""
    ranges = _merge_ranges(ranges)
    return ranges if len(ranges) <= _MAX_AFFIX_RANGE_COUNT else [(ranges[0][0], ranges[-1][1])]


def _merge_ranges(ranges: _Ranges) -> _Ranges:
    return _invert_ranges(_invert_ranges(ranges))


def _is_single(ranges: _Ranges) -> bool:
    return len(ranges) == 1 and ranges[0][0] == ranges[0][1]


def _invert_ranges(ranges: _Ranges) -> _Ranges:
    inverted, start = [], 0
    for first, last in [*sorted(ranges), (_MAX_CODE_POINT + 1, _MAX_CODE_POINT + 1)]:
        if start < first:
            inverted.append((start, first - 1))
        start = max(start, last + 1)
    return inverted


def _format_ranges(ranges: _Ranges) -> str:
    """Return an atom for the JSON text of one of `ranges`, or "" if there is none."""
    literal_ranges = _invert_ranges(_invert_ranges(ranges) + _ESCAPED_RANGES)
    members = "".join(
        _format_character(first) + (f"-{_format_character(last)}" if last > first else "")
        for first, last in literal_ranges
    )
    atom = members if len(members) == 1 and members.isalnum() else members and f"[{members}]"
    escapes = "".join(
        _format_character(ord(letter))
        for code_point, letter in _JSON_ESCAPES.items()
        if any(first <= code_point <= last for first, last in ranges)
    )
    if not escapes:
        return atom
    return rf"({atom}|[\x5C][{escapes}])" if atom else rf"([\x5C][{escapes}])"


def _format_character(code_point: int) -> str:
    if 0x20 <= code_point < 0x7F and chr(code_point) not in '"-[\\]^':
        return chr(code_point)
    if code_point <= 0xFF:
        return f"\\x{code_point:02X}"
    return f"\\u{code_point:04X}" if code_point <= 0xFFFF else f"\\U{code_point:08X}"
