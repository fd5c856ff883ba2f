"""The grammar of a JSON Schema's values.

It ignores each keyword that it cannot express, and so blocks no valid value. `JsonSchema` in
docs/openapi/public.yaml lists the exceptions, such as properties that a schema does not declare.
"""

import itertools
import json
import math
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from hearthline.node.engines.structured.notation import (
    MAX_REPEAT_COUNT,
    Grammar,
    join_alternatives,
    quote_text,
)
from hearthline.node.engines.structured.patterns import (
    FORMAT_PATTERNS,
    PatternCompiler,
    UnsupportedPatternError,
    build_integer_pattern,
)
from hearthline.node.engines.structured.schemas import (
    TYPE_KEYWORDS,
    JsonSchema,
    expand_schemas,
    list_constants,
    list_types,
)
from hearthline.node.engines.structured.syntaxes import Literals

ANY_OBJECT: JsonSchema = {"type": "object"}
PYTHON_CONSTANTS = {"boolean": ("True", "False"), "null": ("None",)}
_NAME_DELIMITERS = " \t\r\n,{}[]()<'\""
_KEY_DELIMITERS = "\r\n,:{}[]<"
_UNQUOTED_KEY = re.compile(r"[^][{},:\s]([^][{},:]*[^][{},:\s])?")
_OPENING_KEYWORDS = frozenset(
    {
        *("additionalProperties", "patternProperties", "propertyNames", "minProperties", "if"),
        *("dependencies", "dependentRequired", "dependentSchemas"),
    }
)
"""Each may allow or require a property that `properties` does not declare."""
_MAX_UNORDERED_COUNT = 4
"""Up to this many optional properties may come in any order. Each doubles an object's rules."""
_MAX_BOUND = 10**40
_IGNORED_KEYWORDS = frozenset(
    {
        *("oneOf", "not", "if", "multipleOf"),
        *("uniqueItems", "contains", "unevaluatedItems"),
        *("patternProperties", "propertyNames", "unevaluatedProperties"),
        *("minProperties", "maxProperties", "dependencies", "dependentRequired"),
        "dependentSchemas",
    }
)
_NUMBER_PATTERN = r"^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$"
_QUOTE = quote_text('"')


class ValueCompiler:
    """Adds the rules of normalized schemas to a grammar. None is the rule that matches nothing."""

    _sorts_names = False

    def __init__(self, grammar: Grammar) -> None:
        self.is_exact = True
        """Whether the rules since the last `set_root` match only valid values."""
        self._grammar = grammar
        self._patterns = PatternCompiler(grammar)
        self._root: JsonSchema = {}
        self._rules: dict[tuple[int, ...], str | None] = {}
        indentation = grammar.format_class([(9, 9), (32, 32)])
        line_breaks = f"({quote_text(chr(13))}? {quote_text(chr(10))}){{1,2}}"
        self.space = grammar.add_lexeme(f'" " | {line_breaks} {indentation}{{0,32}}') + "?"
        self._any_string = self._add_string(f"{self._patterns.any_character}*")
        self.compile_value([])
        self.compile_value([ANY_OBJECT])
        self._shared_rules = dict(self._rules)

    def set_root(self, root: JsonSchema) -> None:
        self._root, self._rules = root, dict(self._shared_rules)
        self.is_exact = self._patterns.is_exact = True

    def list_alternatives(self, schemas: Sequence[Any]) -> list[list[JsonSchema]]:
        alternatives = list(expand_schemas(schemas, self._root))
        for parts in alternatives:
            self.is_exact &= all(
                part.get(keyword, False) is False and part.get("not") is None
                for part in parts
                for keyword in _IGNORED_KEYWORDS
            )
        return alternatives

    def compile_value(self, schemas: Sequence[Any]) -> str | None:
        """Return the rule for the values that satisfy all `schemas`."""
        key = tuple(id(schema) for schema in schemas if schema not in (True, {}))
        if key not in self._rules:
            name = self._rules[key] = self._grammar.reserve_rule()
            expressions = [
                expression
                for parts in self.list_alternatives(schemas)
                for expression in self.compile_alternative(parts)
            ]
            if expressions:
                self._grammar.define_rule(name, join_alternatives(expressions))
            else:
                self._rules[key] = None
                self.is_exact = self.is_exact and False in schemas  # A recursion may use `name`.
        return self._rules[key]

    def compile_alternative(self, parts: list[JsonSchema]) -> list[str]:
        if (constants := list_constants(parts)) is not None:
            self.is_exact &= not any(
                part.keys() & set().union(*TYPE_KEYWORDS.values()) for part in parts
            )
            return [self._add_constants(constants)] if constants else []
        expressions = (self.compile_type(name, parts) for name in list_types(parts))
        return list(filter(None, expressions))

    def compile_type(self, name: str, parts: list[JsonSchema]) -> str | None:
        match name:
            case "object":
                return self._compile_object(parts)
            case "array":
                return self._compile_array(parts)
            case "string":
                return self._compile_string(parts)
            case "integer":
                return self._compile_integer(parts)
            case "number":
                # No regular expression bounds a number that may have an exponent.
                self.is_exact &= not any(part.keys() & TYPE_KEYWORDS[name] for part in parts)
                return self._grammar.add_lexeme(self._patterns.compile_pattern(_NUMBER_PATTERN))
        return '"true" | "false"' if name == "boolean" else '"null"'

    def join_members(
        self,
        members: dict[str, str | None],
        required: set[str],
        other: str | None,
        separator: str,
        last_members: Mapping[str, str] | None = None,
    ) -> str | None:
        """Return the expression for an object's `members`, followed by any number of `other`.

        `last_members` has each member's form at the end of the object, if that differs.
        """
        if any(members[name] is None for name in required):
            return None
        names = tuple(name for name, member in members.items() if member)
        is_unordered = len(names) - len(required) <= _MAX_UNORDERED_COUNT
        rules: dict[tuple[str, ...], str] = {}

        def build_rest(remaining: tuple[str, ...], prefix: str) -> str:
            if not (remaining or other):
                return ""
            if remaining not in rules:
                rules[remaining] = self._grammar.reserve_rule()
                self._grammar.define_rule(rules[remaining], " | ".join(list_choices(remaining)))
            return f"({prefix} {rules[remaining]}){'?' * required.isdisjoint(remaining)}"

        def join_rest(member: str, remaining: tuple[str, ...]) -> str:
            rest = build_rest(remaining, separator)
            if last_members is None:
                return f"{member} {rest}"
            choices = [f"{member} {rest.removesuffix('?')}"] if rest else []
            return " | ".join(choices + [last_members[member]] * required.isdisjoint(remaining))

        def list_choices(remaining: tuple[str, ...]) -> list[str]:
            choices, has_required = [], False
            for index, name in enumerate(remaining):
                if not has_required or (is_unordered and name not in required):
                    rest = (remaining[:index] if is_unordered else ()) + remaining[index + 1 :]
                    choices.append(join_rest(members[name] or "", rest))
                has_required |= name in required
            if other and not has_required:
                choices.append(join_rest(other, ()))
            return choices

        return build_rest(names, "")

    def _add_constants(self, values: list[Any]) -> str:
        texts = [json.dumps(one, ensure_ascii=flag) for one in values for flag in (False, True)]
        return self._grammar.add_lexeme(join_alternatives(map(quote_text, texts)))

    def _add_string(self, content: str) -> str:
        return self._grammar.add_lexeme(f"{_QUOTE} {content} {_QUOTE}")

    def _format_key(self, name: str | None) -> str:
        """Return the expression for a name and its colon. None stands for any name."""
        return f'{self._any_string if name is None else self._add_constants([name])} ":"'

    def _compile_object(self, parts: list[JsonSchema]) -> str | None:
        return self._compile_members(parts, self._format_key, "{}")

    def _compile_members(
        self, parts: list[JsonSchema], format_key: Callable[[str | None], str], brackets: str
    ) -> str | None:
        properties, required, other_schemas = list_properties(parts)
        names = sorted(properties, key=str.lower) if self._sorts_names else properties

        def compile_member(key: str, schemas: list[Any]) -> str | None:
            value = self.compile_value(schemas)
            return value and self._grammar.add_rule(f"{key} {self.space} {value}")

        members = {name: compile_member(format_key(name), properties[name]) for name in names}
        other = compile_member(format_key(None), other_schemas)
        self.is_exact &= not (other and members)  # It may repeat a declared name.
        separator = f'"," {self.space}'
        content = self.join_members(members, required, other, separator)
        if self._sorts_names and other and content:  # An undeclared name may come anywhere.
            member = join_alternatives([*filter(None, members.values()), other])
            content = f"({member} ({separator} {member})*)?"
        return None if content is None else self._enclose_content(brackets, content)

    def _enclose_content(self, brackets: str, content: str) -> str:
        """Return the expression of `content` between `brackets`.

        Two adjacent spaces would make the grammar ambiguous.
        """
        body = f"({content.removesuffix('?')} {self.space}){'?' * content.endswith('?')}"
        opener, closer = map(quote_text, (brackets[:-1], brackets[-1]))
        return f"{opener} {self.space} {body if content else ''} {closer}"

    def _compile_array(self, parts: list[JsonSchema]) -> str | None:
        min_count, max_count = self._get_counts(parts, "minItems", "maxItems")
        prefix_count = max((len(part.get("prefixItems", ())) for part in parts), default=0)
        if prefix_count and not any("items" in part for part in parts):
            item_count = max(prefix_count, min_count)
            max_count = item_count if max_count is None else min(item_count, max_count)
            min_count = max(min_count, max_count)
        items: list[str] = []
        for index in range(prefix_count + 1):
            schemas = [
                [*part.get("prefixItems", ())[index:], part.get("items", True)][0] for part in parts
            ]
            if index == max_count or not (item := self.compile_value(schemas)):
                max_count = index
                break
            items.append(item)
        if max_count is not None and min_count > max_count:
            return None
        content, separator = "", f'"," {self.space}'
        if len(items) > prefix_count:
            content = self._grammar.format_repetition(
                self._grammar.add_rule(f"{separator} {items[-1]}"),
                max(0, min_count - len(items)),
                max_count and max_count - len(items),
            )
        for index, item in reversed(list(enumerate(items))):
            rule = self._grammar.add_rule(f"{separator if index else ''} {item} {content}")
            content = rule + "?" * (index >= min_count)
        return self._enclose_content("[]", content)

    def _get_counts(
        self, parts: list[JsonSchema], min_keyword: str, max_keyword: str
    ) -> tuple[int, int | None]:
        """Return the tightest bounds that a grammar can count. None is no upper bound."""
        min_count = int(max([0, *_list_values(parts, min_keyword)]))
        max_counts = [max(0, int(count)) for count in _list_values(parts, max_keyword)]
        max_count = min(max_counts, default=None)
        if max(min_count, max_count or 0) > MAX_REPEAT_COUNT:
            self.is_exact = False
            return min(min_count, MAX_REPEAT_COUNT), None
        return min_count, max_count

    def _compile_string(self, parts: list[JsonSchema]) -> str | None:
        min_count, max_count = self._get_counts(parts, "minLength", "maxLength")
        if max_count is not None and min_count > max_count:
            return None
        patterns = _list_values(parts, "pattern")
        patterns += [f"^({FORMAT_PATTERNS[name]})$" for name in _list_values(parts, "format")]
        self.is_exact &= len(set(patterns)) + bool(min_count or max_count is not None) <= 1
        self.is_exact &= "hostname" not in _list_values(parts, "format")  # For its total length.
        for pattern in patterns:
            try:
                content = self._patterns.compile_pattern(pattern)
            except UnsupportedPatternError:
                self.is_exact = False
            else:
                self.is_exact &= self._patterns.is_exact
                return self._add_string(content)
        character = self._patterns.any_character
        return self._add_string(self._grammar.format_repetition(character, min_count, max_count))

    def _compile_integer(self, parts: list[JsonSchema]) -> str | None:
        minimums = [math.ceil(bound) for bound in _list_values(parts, "minimum")]
        minimums += [math.floor(bound) + 1 for bound in _list_values(parts, "exclusiveMinimum")]
        maximums = [math.floor(bound) for bound in _list_values(parts, "maximum")]
        maximums += [math.ceil(bound) - 1 for bound in _list_values(parts, "exclusiveMaximum")]
        self.is_exact &= all(abs(bound) < _MAX_BOUND for bound in minimums + maximums)
        minimum = max((bound for bound in minimums if abs(bound) < _MAX_BOUND), default=None)
        maximum = min((bound for bound in maximums if abs(bound) < _MAX_BOUND), default=None)
        if minimum is not None and maximum is not None and minimum > maximum:
            return None
        pattern = build_integer_pattern(minimum, maximum)
        return self._grammar.add_lexeme(self._patterns.compile_pattern(pattern))


class LiteralCompiler(ValueCompiler):
    """Writes values in the notation `literals`. Only the validator restricts their strings."""

    def __init__(self, grammar: Grammar, literals: Literals) -> None:
        self._literals, self._sorts_names = literals, not literals.is_python
        if literals.is_python:
            self._string = grammar.add_lexeme(
                join_alternatives(_compile_python_string(grammar, one) for one in literals.quotes)
            )
        else:
            content = grammar.add_free_text({literals.quotes[0]: '""'}, may_end=False)
            self._string = grammar.add_rule(
                f"{grammar.format_markup(literals.quotes[0])} {content}"
            )
        self._any_name = _compile_any_name(grammar, literals)
        super().__init__(grammar)

    def compile_arguments(self, schemas: list[Any]) -> str | None:
        """Return the expression of a call's arguments, which starts after the opening bracket."""
        alternatives = self.list_alternatives(schemas)
        self.is_exact &= not any(map(list_constants, alternatives))
        closer = self._literals.brackets[1]
        objects = [self._compile_members(one, self._format_name, closer) for one in alternatives]
        return join_alternatives(filter(None, objects)) if any(objects) else None

    def compile_type(self, name: str, parts: list[JsonSchema]) -> str | None:
        if name == "string":
            self.is_exact &= not any(part.keys() & TYPE_KEYWORDS[name] for part in parts)
            return self._string
        constants = map(quote_text, PYTHON_CONSTANTS.get(name, ()))
        expression = super().compile_type(name, parts)
        return expression and " | ".join([expression, *constants])

    def _format_name(self, name: str | None) -> str:
        key = self._any_name if name is None else quote_text(name)
        self.is_exact &= name is None or not set(name) & {*_NAME_DELIMITERS, *":="}
        return f"{key} {quote_text(self._literals.assignment)}"

    def _format_key(self, name: str | None) -> str:
        if not self._literals.is_python:
            quoted_key = f'{self._string if name is None else self._add_constants([name])} ":"'
            if name is not None and not _UNQUOTED_KEY.fullmatch(name):
                return quoted_key
            return join_alternatives([self._format_name(name), quoted_key])
        return f'{self._string if name is None else self._add_constants([name])} ":"'

    def _add_constants(self, values: list[Any]) -> str:
        if any(isinstance(one, dict | list) for one in values):
            self.is_exact = False
            return self.compile_value([]) or ""
        if self._literals.is_python:
            reprs = map(quote_text, map(repr, values))
            return join_alternatives([super()._add_constants(values), *reprs])
        quote = self._literals.quotes[0]
        texts = (f"{quote}{v}{quote}" if isinstance(v, str) else json.dumps(v) for v in values)
        return join_alternatives(map(self._grammar.format_markup, texts))


def _format_other_class(grammar: Grammar, characters: str) -> str:
    """Return the class of all characters but `characters`."""
    bounds = [0, *sorted(set(map(ord, characters))), 0xD800]
    ranges = [(low + 1, high - 1) for low, high in itertools.pairwise(bounds) if high - low > 1]
    return grammar.format_class([*ranges, (0xE000, 0x10FFFF)])


def _compile_any_name(grammar: Grammar, literals: Literals) -> str:
    """Return the lexeme of an unquoted name. Except in Python, it may be the key of a map."""
    if literals.is_python:
        character = _format_other_class(grammar, _NAME_DELIMITERS + literals.assignment)
        return grammar.add_lexeme(f"{character}+")
    first, other, after_bracket = (
        _format_other_class(grammar, _KEY_DELIMITERS + extra)
        for extra in (" \t", "", literals.quotes[0][1])
    )
    bracket = f'"<" {after_bracket}'  # It does not start a quote.
    return grammar.add_lexeme(f"({first} | {bracket}) ({other} | {bracket})*")


def _compile_python_string(grammar: Grammar, quote: str) -> str:
    escape = f"{quote_text(chr(92))} {_format_other_class(grammar, '')}"
    character = f"({_format_other_class(grammar, quote + chr(92))} | {escape})"
    inner_quotes = f"{quote_text(quote[0])}{{0,{len(quote) - 1}}}" if quote[1:] else ""
    return f"{quote_text(quote)} ({inner_quotes} {character})* {quote_text(quote)}"


def list_properties(parts: list[JsonSchema]) -> tuple[dict[str, list[Any]], set[str], list[Any]]:
    """Return the schemas of each named property, the required names, and the schemas of others.

    An object that declares properties gets no others unless it says so.
    """
    required = [name for names in _list_values(parts, "required") for name in names]
    required = [name for name in required if isinstance(name, str)]
    declared = [name for names in _list_values(parts, "properties") for name in names]
    other_schemas = [
        True if "patternProperties" in part else part.get("additionalProperties", True)
        for part in parts
    ]
    properties = {
        name: [
            part.get("properties", {}).get(name, other)
            for part, other in zip(parts, other_schemas, strict=True)
        ]
        for name in declared + required
    }
    is_open = any(
        part.keys() & _OPENING_KEYWORDS or part.get("unevaluatedProperties", False) is not False
        for part in parts
    )
    return properties, set(required), other_schemas if is_open or not declared else [False]


def _list_values(parts: list[JsonSchema], keyword: str) -> list[Any]:
    return [part[keyword] for part in parts if keyword in part]
