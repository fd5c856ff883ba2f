"""The rules of a grammar, in llguidance's Lark for vLLM or in GBNF for llama-server.

Both write literals, `|`, `( )`, `?`, `*` and `{m,n}` alike, so an expression is a string.
"""

import os
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import TypeAlias

MAX_GRAMMAR_BYTES = 4 << 20
MAX_REPEAT_COUNT = 1900
"""llama-server refuses a higher count."""

Ranges: TypeAlias = list[tuple[int, int]]
"""Ranges of code points, with both ends included."""

_REPEAT_BYTES = 32
"""llama-server adds a rule for each repetition, which counts as this many bytes."""
_ESCAPED_CHARACTER = re.compile(r'["\\\x00-\x1f]')


class SchemaError(Exception):
    """A schema is malformed, unsatisfiable or too large."""


def quote_text(text: str) -> str:
    return '"' + _ESCAPED_CHARACTER.sub(lambda match: f"\\u{ord(match[0]):04x}", text) + '"'


def join_alternatives(expressions: Iterable[str]) -> str:
    return f"({' | '.join(dict.fromkeys(expressions))})"


class Grammar:
    def __init__(self) -> None:
        self._expressions: dict[str, str] = {}
        self._names: dict[tuple[str, str], str] = {}
        self._size_bytes = 0

    def reserve_rule(self, prefix: str = "r") -> str:
        """Return the name of a rule that may be used before `define_rule`."""
        name = f"{prefix}{len(self._expressions)}"
        self._expressions[name] = '""'
        return name

    def define_rule(self, name: str, expression: str) -> str:
        self._expressions[name] = expression
        self._add_size(len(expression) + len(name))
        return name

    def add_rule(self, expression: str, prefix: str = "r") -> str:
        if (prefix, expression) not in self._names:
            self._names[prefix, expression] = self.define_rule(
                self.reserve_rule(prefix), expression
            )
        return self._names[prefix, expression]

    def add_lexeme(self, expression: str) -> str:
        """Add a lexeme for `expression`, which has only text and other lexemes.

        Lark matches as much of it as it can.
        """
        return self.add_rule(expression, "T")

    def format_repetition(self, name: str, min_count: int, max_count: int | None) -> str:
        self._add_size(_REPEAT_BYTES * (max_count or min_count))
        if max_count == 0:
            return '""'
        return f"{name}{{{min_count},{'' if max_count is None else max_count}}}"

    def format_class(self, ranges: Ranges) -> str:
        raise NotImplementedError

    def format_markup(self, text: str) -> str:
        """Return the expression for a `text` that may have special tokens."""
        return quote_text(text)

    def add_free_text(self, continuations: Mapping[str, str | None], *, may_end: bool) -> str:
        """Return a rule for any text up to its first key of `continuations`, and then that value.

        With `may_end`, the rule also matches any text that has no key. A key whose value is None
        cannot occur.
        """
        raise NotImplementedError

    def encode_rules(self, start: str) -> str:
        raise NotImplementedError

    def _add_size(self, size_bytes: int) -> None:
        self._size_bytes += size_bytes
        if self._size_bytes > MAX_GRAMMAR_BYTES:
            raise SchemaError(f"the grammar exceeds {MAX_GRAMMAR_BYTES} bytes")


class GbnfGrammar(Grammar):
    """A grammar in GBNF. llama-server matches a special token by its text."""

    def format_class(self, ranges: Ranges) -> str:
        return "[" + "".join(f"\\U{low:08x}-\\U{high:08x}" for low, high in ranges) + "]"

    def add_free_text(self, continuations: Mapping[str, str | None], *, may_end: bool) -> str:
        """Add the rules for any text up to a key of `continuations`.

        Each rule is a state of an Aho-Corasick automaton: the longest prefix of a key so far.
        """
        next_characters: defaultdict[str, dict[str, None]] = defaultdict(dict)
        for key in continuations:
            for length, character in enumerate(key):
                next_characters[key[:length]][character] = None
        names = {prefix: self.reserve_rule() for prefix in next_characters}
        for prefix, name in names.items():
            targets = {
                character: prefix[offset:] + character
                for offset in range(len(prefix), -1, -1)
                for character in next_characters.get(prefix[offset:], ())
            }
            excluded = "".join(f"\\U{ord(character):08x}" for character in targets)
            alternatives = [f"[^{excluded}] {names['']}"]
            for character, target in targets.items():
                following = continuations[target] if target in continuations else names[target]
                if following is not None:
                    alternatives.append(f"{quote_text(character)} {following}")
            # An optional group would add a rule.
            self.define_rule(name, " | ".join(alternatives + ['""'] * may_end))
        return names[""]

    def encode_rules(self, start: str) -> str:
        rules = {"root": start} | self._expressions
        return "".join(f"{name} ::= {expression}\n" for name, expression in rules.items())


class LarkGrammar(Grammar):
    """A grammar in Lark. llguidance matches a special token only by its ID."""

    def __init__(self, marker_ids: Mapping[str, int]) -> None:
        super().__init__()
        self._tokens = {marker: f"<[{token_id}]>" for marker, token_id in marker_ids.items()}
        self._marker_pattern = re.compile(f"({'|'.join(map(re.escape, marker_ids)) or '(?!)'})")
        self._any_text = self.add_lexeme("/(?s:.*)/")

    def format_class(self, ranges: Ranges) -> str:
        return "/[" + "".join(f"\\x{{{low:x}}}-\\x{{{high:x}}}" for low, high in ranges) + "]/"

    def format_markup(self, text: str) -> str:
        parts = filter(None, self._marker_pattern.split(text))
        return " ".join(self._tokens.get(part) or quote_text(part) for part in parts) or '""'

    def add_free_text(self, continuations: Mapping[str, str | None], *, may_end: bool) -> str:
        """Add the rules for any text up to a key of `continuations`.

        The keys share their first special token, or else a prefix. That is their stem.
        """
        text, keys = self._any_text, list(continuations)
        markers = self._marker_pattern.findall(keys[0])[:1]
        marker = next((one for one in markers if all(one in key for key in keys)), "")
        stem = marker or os.path.commonprefix(keys)  # noqa: RUF071
        rests = {key.partition(stem)[2]: following for key, following in continuations.items()}
        # With the tokens of the rests, a text could pass a key unnoticed.
        key_markers = {marker, *self._marker_pattern.findall(" ".join(rests))}
        tokens = [token for name, token in self._tokens.items() if name not in key_markers]

        def build_lead(before: str) -> str:
            """Return the expression for the text `before`, up to the first stem."""
            spelled = self.add_rule(f"({text} {quote_text(stem)}) & {before}", "lazy")
            return f"({spelled} | {before} {self._tokens[marker]})" if marker else spelled

        # A stem is part of the text unless the rest of a key follows it.
        texts, start = [text], build_lead(text)
        if "" not in rests:
            rest = join_alternatives(map(quote_text, rests))
            other_text = self.add_lexeme(f"{text} & ~({rest} {text})")
            start = self.add_rule(f"{start} {build_lead(other_text)}*")
            texts.append(f"{start} {other_text}")
        choices = (f"{self.format_markup(rest)} {after}" for rest, after in rests.items() if after)
        endings = [f"{start} {join_alternatives(choices)}", *texts * may_end]
        loop = f"({join_alternatives(texts)} {join_alternatives(tokens)})* " if tokens else ""
        return self.add_rule(loop + join_alternatives(endings))

    def encode_rules(self, start: str) -> str:
        # Only llguidance reads the first line, so vLLM never chooses another backend.
        lines = ["%llguidance {}", f"start: {start}"] + [
            f"{name}{'[lazy]' * name.startswith('lazy')}: {expression}"
            for name, expression in self._expressions.items()
        ]
        return "\n".join(lines)
