"""Regular expressions: their translation into a grammar, and those of formats and bounds."""

import functools
import itertools
import json
import re
import unicodedata
import warnings
from collections import defaultdict
from collections.abc import Iterable
from re import _parser as regex_parser  # type: ignore[attr-defined]
from typing import Any

from hearthline.node.engines.structured.notation import (
    MAX_REPEAT_COUNT,
    Grammar,
    Ranges,
    join_alternatives,
    quote_text,
)

_MAX_CODE_POINT = 0x10FFFF
_LAST_ASSIGNED_CODE_POINT = 0x323AF
_SURROGATES = (0xD800, 0xDFFF)
_ESCAPE_START = quote_text("\\u")
_JSON_ESCAPED: Ranges = [(0, 0x1F), (0x22, 0x22), (0x5C, 0x5C)]
_CLASS_ESCAPES = {
    "d": "0-9",
    "s": r"\t-\r \u00a0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff",
}
_PATTERN_TOKEN = re.compile(r"\\[pP]\{[\w=]+\}|\\u\{\w+\}|\{\d+(?:,\d*)?\}|\\.|.", re.DOTALL)
_CLASS_TOKEN = re.compile(r"\\[dDsSwW]|\\[pP]\{.*")
_EMPTY_CLASSES = {"[]": r"[^\s\S]", "[^]": r"[\s\S]"}
_GROUP_NAME = re.compile(r"(?<!\\)\(\?<\w+>")

_LABEL = "[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?"
_DOMAIN = rf"{_LABEL}(\.{_LABEL})*"
_ATOM = r"[A-Za-z0-9_!#$%&'*+/=?^`{|}~-]+"
_OCTET = r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_YEAR = r"([1-9]\d\d\d|0[1-9]\d\d|00[1-9]\d|000[1-9])"
_MULTIPLE_OF_FOUR = "(0[48]|[2468][048]|[13579][26])"
_MONTH_AND_DAY = (
    r"((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)"
)
_DATE = rf"({_YEAR}-{_MONTH_AND_DAY}|(\d\d{_MULTIPLE_OF_FOUR}|{_MULTIPLE_OF_FOUR}00)-02-29)"
_HOUR_AND_MINUTE = r"([01]\d|2[0-3]):[0-5]\d"
# A model that would omit the offset repeats zeros up to the fraction's limit.
_FRACTION = r"(\.\d{1,24})?"
_LEAP_SECOND = "|".join(  # 23:59:60 UTC, in each offset of whole hours.
    [rf"{hour:02}:59:60{_FRACTION}(\+{hour + 1:02}|-{23 - hour:02}):00" for hour in range(23)]
    + [f"23:59:60{_FRACTION}([Zz]|[+-]00:00)"]
)
_TIME = rf"({_HOUR_AND_MINUTE}:[0-5]\d{_FRACTION}([Zz]|[+-]{_HOUR_AND_MINUTE})|{_LEAP_SECOND})"
_IPV4 = rf"({_OCTET}\.){{3}}{_OCTET}"
_IPV6 = (  # From RFC 3986.
    "(((G:){6}|::(G:){5}|(G)?::(G:){4}|(G(:G)?)?::(G:){3}|(G(:G){0,2})?::(G:){2}"
    "|(G(:G){0,3})?::G:|(G(:G){0,4})?::)(G:G|" + _IPV4 + ")|(G(:G){0,5})?::G|(G(:G){0,6})?::)"
).replace("G", "[0-9A-Fa-f]{1,4}")
_CLOCK_DURATION = "T(NH(NM)?(NS)?|NM(NS)?|NS)"

FORMAT_PATTERNS = {
    "date": _DATE,
    "time": _TIME,
    "date-time": f"{_DATE}[Tt]{_TIME}",
    # ISO 8601's, which Pydantic writes. RFC 3339's has no sign and no fraction.
    "duration": f"-?P((NY(NM)?(NW)?(ND)?|NM(NW)?(ND)?|NW(ND)?|ND)({_CLOCK_DURATION})?"
    f"|{_CLOCK_DURATION})".replace("N", r"\d+(\.\d+)?"),
    "uuid": "H{8}-H{4}-H{4}-H{4}-H{12}".replace("H", "[0-9A-Fa-f]"),
    "email": rf'({_ATOM}(\.{_ATOM})*|"([ !#-\[\]-~]|\\[ -~])*")'
    rf"@({_DOMAIN}|\[({_IPV4}|IPv6:{_IPV6})\])",
    "hostname": _DOMAIN,
    "ipv4": _IPV4,
    "ipv6": _IPV6,
}
"""The formats that a schema enforces. Any other is an annotation."""


class UnsupportedPatternError(Exception):
    """The grammar cannot express the pattern, so only the validator can apply it."""


def normalize_pattern(pattern: str) -> str:
    r"""Spell out `\w` and `\p`, so that the grammar and the validator agree on their members.

    `\w` has the letters of every script, as in Python and Pydantic. Characters that are literal in
    ECMAScript, but not in Python or Rust, are escaped.
    """
    tokens, result, class_start = _PATTERN_TOKEN.findall(pattern), list[str](), None
    for index, token in enumerate(tokens):
        is_in_class, neighbours = class_start is not None, tokens[max(0, index - 1) : index + 2]
        if token == "[" and not is_in_class:
            class_start = len(result)
        elif token == "]" and is_in_class:
            if empty_class := _EMPTY_CLASSES.get("".join(result[class_start:]) + token):
                result[class_start:], token = [], empty_class
            class_start = None
        elif token in ("[", "]", "{", "}") or (is_in_class and token in ("&", "~")):
            token = "\\" + token
        elif token == "-" and is_in_class and any(map(_CLASS_TOKEN.fullmatch, neighbours)):
            token = r"\-"
        elif token in (r"\<", r"\>", r"\'", r"\`", r"\_"):
            token = token[1]
        elif token[1:2] in ("w", "W") or token[1:3] in ("p{", "P{"):
            members = _encode_category(token[3:-1], token[1].isupper())
            token = (members if is_in_class else f"[{members}]") if members else token
        result.append(token)
    return "".join(result)


def _parse_pattern(pattern: str) -> Any:
    """Return the syntax tree of Python's `re` for a normalized ECMAScript `pattern`."""
    try:
        with warnings.catch_warnings(action="ignore"):
            tree = regex_parser.parse(_GROUP_NAME.sub("(", pattern))
    except (re.error, OverflowError) as error:
        raise UnsupportedPatternError from error
    if tree.state.flags != re.UNICODE:
        raise UnsupportedPatternError
    return tree


@functools.lru_cache(maxsize=64)
def _encode_category(category: str, is_negated: bool) -> str:
    r"""Return the members of a class, or "" for an unknown category. No category is `\w`."""
    code_points = range(_LAST_ASSIGNED_CODE_POINT + 1)
    names = map(unicodedata.category, map(chr, code_points))
    prefixes = category or ("L", "M", "N", "Pc")
    matches = itertools.compress(code_points, (name.startswith(prefixes) for name in names))
    if ranges := merge_ranges((code_point, code_point) for code_point in matches):
        ranges = _invert_ranges(ranges if is_negated else _invert_ranges(ranges))
    return "".join(
        "-".join(chr(end) if end > 0xFFFF else f"\\u{end:04x}" for end in ends) for ends in ranges
    )


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> Ranges:
    merged: Ranges = []
    for low, high in sorted(ranges):
        if merged and low <= merged[-1][1] + 1:
            merged[-1] = merged[-1][0], max(high, merged[-1][1])
        else:
            merged.append((low, high))
    return merged


def _invert_ranges(ranges: Ranges) -> Ranges:
    """Return the other characters, of which no surrogate is one."""
    bounds = [(-1, -1), *merge_ranges([*ranges, _SURROGATES]), (_MAX_CODE_POINT + 1, 0)]
    gaps = ((left[1] + 1, right[0] - 1) for left, right in itertools.pairwise(bounds))
    return [(low, high) for low, high in gaps if low <= high]


def _parse_class(members: str) -> Ranges:
    return _list_class_ranges(*_parse_pattern(f"[{members}]")[0])


def _list_class_ranges(operator: Any, argument: Any) -> Ranges:
    match operator.name:
        case "LITERAL":
            return [(argument, argument)]
        case "RANGE":
            return [argument]
        case "NOT_LITERAL":
            return _invert_ranges([(argument, argument)])
        case "ANY":
            return _invert_ranges(_parse_class(r"\n\r\u2028\u2029"))
        case "CATEGORY" if "WORD" not in argument.name:
            ranges = _parse_class(_CLASS_ESCAPES["d" if "DIGIT" in argument.name else "s"])
            return _invert_ranges(ranges) if "NOT" in argument.name else ranges
        case "IN":
            is_negated = argument[0][0].name == "NEGATE"
            ranges = [one for item in argument[is_negated:] for one in _list_class_ranges(*item)]
            return _invert_ranges(ranges) if is_negated else ranges
    raise UnsupportedPatternError


def build_shortest_match(pattern: str, max_count: int) -> str:
    """Return a match of `pattern`, unless that has assertions or is longer than `max_count`."""

    def build_text(tree: Any) -> str:
        return "".join(build_part(operator, argument) for operator, argument in tree)[:max_count]

    def build_part(operator: Any, argument: Any) -> str:
        match operator.name:
            case "SUBPATTERN":
                return build_text(argument[-1])
            case "BRANCH":
                return build_text(argument[1][0])
            case "MAX_REPEAT" | "MIN_REPEAT":
                return build_text(argument[2]) * min(int(argument[0]), max_count)
            case "AT" | "ASSERT" | "ASSERT_NOT":
                return ""
        ranges = _list_class_ranges(operator, argument)
        letters = (c for c in "a1A" if any(low <= ord(c) <= high for low, high in ranges))
        return next(letters, chr(ranges[0][0]) if ranges else "")

    return build_text(_parse_pattern(pattern))


class PatternCompiler:
    """Translates a pattern into an expression for the content of a JSON string."""

    def __init__(self, grammar: Grammar) -> None:
        self.is_exact = True
        """False once an expression matches more than its pattern."""
        self._grammar = grammar
        self._classes: dict[tuple[tuple[int, int], ...], str] = {}
        self.any_character = self._add_class(_invert_ranges([]))

    def compile_pattern(self, pattern: str) -> str:
        """Return the expression of `pattern`, or raise `UnsupportedPatternError`."""
        return self._compile_sequence(_parse_pattern(pattern), True, True, 1)

    def _compile_sequence(self, tree: Any, is_first: bool, is_last: bool, count: int) -> str:
        """Return the expression of a parsed sequence.

        Any text may precede a sequence that `is_first` and has no anchor, or follow the last.
        `count` is the product of the enclosing repetitions.
        """
        items, parts, ending = list(tree), [], ""
        groups, any_text = ("SUBPATTERN", "BRANCH"), f"{self.any_character}*"
        if is_first and items and str(items[0][1]).startswith("AT_BEGINNING"):
            items, is_first = items[1:], False
        if is_last and items and str(items[-1][1]).startswith("AT_END"):
            items, is_last = items[:-1], False
        if is_first and not (items and items[0][0].name in groups):
            parts.append(any_text)
        if is_last and not (items and items[-1][0].name in groups):
            ending = any_text
        for index, (operator, argument) in enumerate(items):
            edges = is_first and not index, is_last and index == len(items) - 1, count
            match operator.name, argument:
                case "SUBPATTERN", (_, 0, 0, group):
                    parts.append(self._compile_sequence(group, *edges))
                case "BRANCH", (_, branches):
                    parts.append(
                        join_alternatives(self._compile_sequence(one, *edges) for one in branches)
                    )
                case "MAX_REPEAT" | "MIN_REPEAT", (min_count, max_count, item):
                    parts.append(self._compile_repetition(min_count, max_count, item, count))
                case "ASSERT" | "ASSERT_NOT", _:
                    self.is_exact = False
                case "AT", _ if "BOUNDARY" in argument.name:
                    self.is_exact = False
                case _:
                    parts.append(self._add_class(_list_class_ranges(operator, argument)))
        return " ".join([*parts, ending]).strip() or '""'

    def _compile_repetition(self, min_count: int, max_count: int, tree: Any, count: int) -> str:
        if max_count > 1 and not tree.getwidth()[0]:
            raise UnsupportedPatternError  # llama-server takes it for left recursion.
        is_unbounded = max_count == regex_parser.MAXREPEAT
        factor = max(1, min_count if is_unbounded else max_count)
        if count * factor > MAX_REPEAT_COUNT:
            self.is_exact, is_unbounded, min_count, factor = False, True, min(min_count, 1), 1
        item = self._grammar.add_lexeme(self._compile_sequence(tree, False, False, count * factor))
        return self._grammar.format_repetition(item, min_count, None if is_unbounded else max_count)

    def _add_class(self, ranges: Ranges) -> str:
        if (key := tuple(ranges)) not in self._classes:
            self._classes[key] = self._grammar.add_lexeme(self._compile_class(ranges))
        return self._classes[key]

    def _compile_class(self, ranges: Ranges) -> str:
        excluded = _invert_ranges(ranges)
        unescaped = _invert_ranges(excluded + _JSON_ESCAPED)
        alternatives = [self._grammar.format_class(unescaped)] if unescaped else []
        for character in '"\\/\b\f\n\r\t':
            if any(low <= ord(character) <= high for low, high in ranges):
                escape = r"\/" if character == "/" else json.dumps(character)[1:-1]
                alternatives.append(quote_text(escape))
        if escapes := self._compile_escapes(_invert_ranges(excluded)):
            alternatives.append(escapes)
        if not alternatives:
            raise UnsupportedPatternError
        return " | ".join(alternatives)

    def _compile_escapes(self, ranges: Ranges) -> str:
        r"""Return the expression for escapes such as `\u00e9`. Printable ASCII alone has none."""
        if all(0x20 <= low <= high < 0x7F for low, high in ranges):
            return ""
        digits = self._compile_hex_digits([one for one in ranges if one[0] <= 0xFFFF], 0, 4)
        alternatives = [digits] if digits else []
        low_surrogates: defaultdict[int, Ranges] = defaultdict(list)
        for low, high in ranges:
            for start in range(max(low, 0x10000) & ~0x3FF, high + 1, 0x400):
                ends = 0xDC00 + max(low - start, 0), 0xDC00 + min(high - start, 0x3FF)
                low_surrogates[0xD7C0 + (start >> 10)].append(ends)
        high_surrogates: defaultdict[tuple[tuple[int, int], ...], Ranges] = defaultdict(list)
        for surrogate, lows in low_surrogates.items():
            high_surrogates[tuple(lows)].append((surrogate, surrogate))
        for key, highs in high_surrogates.items():
            halves = (self._compile_hex_digits(one, 0, 4) for one in (merge_ranges(highs), [*key]))
            alternatives.append(f" {_ESCAPE_START} ".join(halves))
        return f"{_ESCAPE_START} {join_alternatives(alternatives)}"

    def _compile_hex_digits(self, ranges: Ranges, start: int, digit_count: int) -> str:
        """Return the expression for the last digits of the numbers in `ranges`, from `start` on."""
        digits_by_rest: dict[str, str] = {}
        step = 16 ** (digit_count - 1)
        for digit in range(16):
            low, high = start + digit * step, start + (digit + 1) * step - 1
            overlaps = [one for one in ranges if one[0] <= high and one[1] >= low]
            if not overlaps:
                continue
            if overlaps[0][0] <= low and high <= overlaps[0][1]:
                hex_digit = self._grammar.format_class([(48, 57), (65, 70), (97, 102)])
                rest = " ".join([self._grammar.add_lexeme(hex_digit)] * (digit_count - 1))
            else:
                rest = self._compile_hex_digits(overlaps, low, digit_count - 1)
            digits_by_rest[rest] = digits_by_rest.get(rest, "") + f"{digit:x}{digit:X}"
        alternatives = [
            f"{self._grammar.format_class(merge_ranges((ord(d), ord(d)) for d in digits))} {rest}"
            for rest, digits in digits_by_rest.items()
        ]
        return self._grammar.add_lexeme(" | ".join(alternatives)) if alternatives else ""


def build_integer_pattern(minimum: int | None, maximum: int | None) -> str:
    """Return the pattern of the integers in a range that is not empty. None is no bound."""
    patterns = []
    if minimum is None or minimum < 0:
        smallest = 1 if maximum is None else max(1, -maximum)
        patterns.append(f"-({_build_natural_pattern(smallest, minimum and -minimum)})")
    if maximum is None or maximum >= 0:
        patterns.append(_build_natural_pattern(max(minimum or 0, 0), maximum))
    return f"^({'|'.join(patterns)})$"


def _build_natural_pattern(low: int, high: int | None) -> str:
    """Split the range into blocks that each have a fixed prefix, a digit's range and any digits."""
    patterns = []
    if high is None:
        high = 10 ** len(str(low)) - 1
        patterns.append(f"[1-9][0-9]{{{len(str(low))},}}")
    while low <= high:
        step = 1
        while low and low % (10 * step) == 0 and low + 10 * step - 1 <= high:
            step *= 10
        prefix, digit = divmod(low // step, 10)
        last_digit = min(9, digit + (high + 1 - low) // step - 1)
        patterns.append(f"{prefix or ''}[{digit}-{last_digit}]" + "[0-9]" * (len(str(step)) - 1))
        low += (last_digit - digit + 1) * step
    return "|".join(patterns)
