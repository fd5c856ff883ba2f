"""The keywords of a tenant's JSON Schema, and the check of a value against them.

The check runs no tenant's regular expression. It relies on the engine's grammar for a `pattern`,
which holds only in the alternatives of `anyOf` and `oneOf` that the grammar has followed.
"""

import enum
import operator
from collections.abc import Callable, Hashable, Mapping
from fractions import Fraction
from typing import Annotated, Any, Literal, TypeAlias
from urllib.parse import unquote

import msgspec
from msgspec import UNSET, Meta

from hearthline.node.engines.schemas.json_formats import FORMAT_CHECKS, matches_format
from hearthline.node.engines.schemas.pattern_bounds import PatternBounds
from hearthline.node.interfaces import JsonObject

Schema: TypeAlias = JsonObject | bool
TypeName: TypeAlias = Literal["string", "number", "integer", "boolean", "null", "object", "array"]

UNVERIFIABLE = "an unverifiable pattern"
"""The violation of a value that is valid only if a `pattern` holds that nothing has enforced."""

_Count: TypeAlias = Annotated[int, Meta(ge=0)]
_Schemas: TypeAlias = Annotated[list[Schema], Meta(min_length=1)]
_MAX_STEP_COUNT = 100_000
"""Bounds the time for which one answer's check blocks the event loop."""
_TYPE_NAMES: dict[type, tuple[TypeName, ...]] = {
    str: ("string",),
    int: ("integer", "number"),
    float: ("number",),
    bool: ("boolean",),
    type(None): ("null",),
    dict: ("object",),
    list: ("array",),
}


class SchemaError(Exception):
    """The schema is invalid, or cannot be enforced."""


class Keywords(msgspec.Struct, rename="camel", gc=False):
    """The constraints of one schema, without those of its subschemas."""

    ref: str | None = msgspec.field(default=None, name="$ref")
    all_of: _Schemas | None = None
    any_of: _Schemas | None = None
    one_of: _Schemas | None = None
    type: TypeName | Annotated[list[TypeName], Meta(min_length=1, max_length=7)] | None = None
    enum: Annotated[list[Any], Meta(min_length=1)] | None = None
    const: Any = UNSET
    pattern: str | None = None
    format: str | None = None
    min_length: _Count = 0
    max_length: _Count | None = None
    minimum: int | float | None = None
    maximum: int | float | None = None
    exclusive_minimum: int | float | None = None
    exclusive_maximum: int | float | None = None
    multiple_of: Annotated[int, Meta(gt=0)] | Annotated[float, Meta(gt=0)] | None = None
    items: Schema | list[Schema] = True
    prefix_items: list[Schema] = []
    additional_items: Schema = True
    min_items: _Count = 0
    max_items: _Count | None = None
    unique_items: bool = False
    properties: dict[str, Schema] = {}
    additional_properties: Schema = True
    required: list[str] = []
    min_properties: _Count = 0
    max_properties: _Count | None = None

    def list_types(self) -> list[TypeName]:
        return [self.type] if isinstance(self.type, str) else list(dict.fromkeys(self.type or ()))

    def allows_type(self, value: Any) -> bool:
        is_whole = isinstance(value, float) and value.is_integer()
        type_names = _TYPE_NAMES[int if is_whole else type(value)]
        return not self.type or not set(self.list_types()).isdisjoint(type_names)

    def split_items(self) -> tuple[list[Schema], Schema]:
        """Return the schemas of an array's first items, and the schema of the others."""
        if isinstance(self.items, list):
            return self.items, self.additional_items
        return self.prefix_items, self.items


def remove_null_keywords(schema: JsonObject) -> JsonObject:
    """Serializers write null for an absent keyword. Only `const` gives it a meaning."""
    return {key: value for key, value in schema.items() if value is not None or key == "const"}


def parse_keywords(schema: JsonObject) -> Keywords:
    try:
        return msgspec.convert(remove_null_keywords(schema), Keywords)
    except msgspec.ValidationError as error:
        raise SchemaError(str(error)) from error


def is_unsatisfiable(schema: Schema) -> bool:
    return schema is False or (schema is not True and schema.get("not") in ({}, True))


def resolve_reference(root: JsonObject, reference: str) -> Schema:
    target: Any = root
    start, *segments = unquote(reference).split("/")
    try:
        for segment in segments:
            key = segment.replace("~1", "/").replace("~0", "~")
            target = target[int(key) if isinstance(target, list) else key]
    except (LookupError, TypeError, ValueError):
        target = None
    if start not in ("", "#") or not isinstance(target, dict | bool):
        raise SchemaError(f"the `$ref` {reference[:100]!r} is no JSON pointer to a subschema")
    return target


class _Match(enum.IntEnum):
    """How a value matches a schema, best first."""

    CERTAIN = 0
    IF_GENERATED = 1
    """It depends on patterns that hold if the grammar of this schema generated the value."""
    UNKNOWN = 2
    NONE = 3


class SchemaChecker:
    def __init__(
        self,
        root: JsonObject,
        may_generate: Callable[[Schema, Any], bool] = lambda alternative, value: True,
        pattern_bounds: Mapping[str, PatternBounds] | None = None,
        *,
        trusts_patterns: bool = False,
    ) -> None:
        """`may_generate` returns whether the grammar of an alternative may allow a value.

        With `trusts_patterns`, no value is `UNVERIFIABLE`.
        """
        self._root = root
        self._may_generate = may_generate
        self._pattern_bounds = pattern_bounds or {}
        self._trusts_patterns = trusts_patterns
        self._match = _Match.CERTAIN
        """The worst of the parts that the innermost `_rate_match` has checked."""
        self._step_count = 0
        self._keywords: dict[int, Keywords] = {}
        self._enum_keys: dict[int, set[Hashable]] = {}
        """Both are indexed by the `id` of an object that stays alive."""

    def find_violation(self, value: Any, *, has_escaped_key: bool = False) -> str | None:
        """Return the keyword that `value` violates. Raise `SchemaError` or `RecursionError`.

        With an escape in its name, the grammar can take a property for an additional one.
        """
        self._match = _Match.CERTAIN
        violation = self._check_value(self._root, value)
        worst_match = _Match.CERTAIN if has_escaped_key else _Match.IF_GENERATED
        is_verified = self._trusts_patterns or self._match <= worst_match
        return violation or (None if is_verified else UNVERIFIABLE)

    def _parse_keywords(self, schema: JsonObject) -> Keywords:
        return parse_keywords(schema)

    def _count_steps(self, count: int) -> None:
        self._step_count += count
        if self._step_count > _MAX_STEP_COUNT:
            raise SchemaError(f"the check of the answer takes more than {_MAX_STEP_COUNT} steps")

    def _check_value(self, schema: Schema, value: Any) -> str | None:
        self._count_steps(1)
        if isinstance(schema, bool) or is_unsatisfiable(schema):
            return None if schema is True else "false"
        if (keywords := self._keywords.get(id(schema))) is None:
            keywords = self._keywords[id(schema)] = self._parse_keywords(schema)
        if violation := self._check_choices(keywords, value) or self._check_alternatives(
            schema, value
        ):
            return violation
        subchecks = [(member, value) for member in keywords.all_of or ()]
        if keywords.ref is not None:
            self._count_steps(len(keywords.ref) // 64)
            subchecks.append((resolve_reference(self._root, keywords.ref), value))
        if isinstance(value, str):
            if keywords.pattern is not None:
                self._count_steps(len(value) // 64 + min(len(value), 64) // 16)
                bounds = self._pattern_bounds.get(keywords.pattern)
                if bounds and not bounds.allows_text(value):
                    return "pattern"
                self._match = max(self._match, _Match.IF_GENERATED)
            violation = _check_count("Length", len(value), keywords.min_length, keywords.max_length)
            if keywords.format and keywords.format in FORMAT_CHECKS:
                self._count_steps(1 + len(value) // 64)
                has_pattern = keywords.pattern is not None
                if not matches_format(keywords.format, value, has_pattern=has_pattern):
                    violation = "format"
        elif isinstance(value, list):
            violation = _check_count("Items", len(value), keywords.min_items, keywords.max_items)
            if keywords.unique_items and len(set(map(self._build_key, value))) < len(value):
                violation = "uniqueItems"
            first_schemas, other_schema = keywords.split_items()
            subchecks += zip(first_schemas, value, strict=False)
            subchecks += [(other_schema, item) for item in value[len(first_schemas) :]]
        elif isinstance(value, dict):
            limits = keywords.min_properties, keywords.max_properties
            violation = _check_count("Properties", len(value), *limits)
            self._count_steps(len(keywords.required) // 16)
            if not value.keys() >= set(keywords.required):
                violation = "required"
            default = keywords.additional_properties
            subchecks += [(keywords.properties.get(key, default), value[key]) for key in value]
        elif type(value) in (int, float):
            self._count_steps(10 if keywords.multiple_of else 0)
            violation = _check_number(keywords, value)
        self._count_steps(len(subchecks) // 16)
        for subschema, part in subchecks:
            violation = violation or self._check_value(subschema, part)
        return violation

    def _check_choices(self, keywords: Keywords, value: Any) -> str | None:
        if not keywords.allows_type(value):
            return "type"
        if keywords.const is not UNSET and (
            self._build_key(keywords.const) != self._build_key(value)
        ):
            return "const"
        if keywords.enum:
            if id(keywords) not in self._enum_keys:
                self._enum_keys[id(keywords)] = set(map(self._build_key, keywords.enum))
            if self._build_key(value) not in self._enum_keys[id(keywords)]:
                return "enum"
        return None

    def _check_alternatives(self, schema: JsonObject, value: Any) -> str | None:
        """`Keywords` has copies of the alternatives, which `may_generate` would not recognize."""
        for name in ("anyOf", "oneOf"):
            if alternatives := schema.get(name):
                match = self._rate_alternatives(alternatives, value, is_exclusive=name == "oneOf")
                if match is _Match.NONE:
                    return name
                self._match = max(self._match, match)
        return None

    def _rate_alternatives(
        self, alternatives: list[Schema], value: Any, *, is_exclusive: bool
    ) -> _Match:
        matches = []
        for alternative in alternatives:
            matches.append(match := self._rate_match(alternative, value))
            is_sufficient = match is _Match.CERTAIN or (
                self._trusts_patterns and match is not _Match.NONE
            )
            if is_sufficient and not is_exclusive:
                return match
        if matches.count(_Match.CERTAIN) > 1:
            return _Match.NONE
        if is_exclusive and len(matches) - matches.count(_Match.NONE) > 1:
            return _Match.UNKNOWN
        if min(matches) is not _Match.IF_GENERATED or self._trusts_patterns:
            return min(matches)
        may_have_followed_other = any(
            match > _Match.IF_GENERATED
            and not is_unsatisfiable(alternative)
            and self._may_generate(alternative, value)
            for alternative, match in zip(alternatives, matches, strict=True)
        )
        return _Match.UNKNOWN if may_have_followed_other else _Match.IF_GENERATED

    def _rate_match(self, schema: Schema, value: Any) -> _Match:
        outer_match, self._match = self._match, _Match.CERTAIN
        match = _Match.NONE if self._check_value(schema, value) else self._match
        self._match = outer_match
        return match

    def _build_key(self, value: Any) -> Hashable:
        """Return equal keys for values that are equal in JSON, where `true` differs from 1."""
        self._count_steps(1)
        if isinstance(value, dict):
            return frozenset((key, self._build_key(member)) for key, member in value.items())
        if isinstance(value, list):
            return ("array", *map(self._build_key, value))
        return isinstance(value, bool), value


def _check_count(noun: str, count: int, minimum: int, maximum: int | None) -> str | None:
    if count < minimum:
        return f"min{noun}"
    return f"max{noun}" if maximum is not None and count > maximum else None


def _check_number(keywords: Keywords, value: float) -> str | None:
    for name, bound, compare in (
        ("minimum", keywords.minimum, operator.ge),
        ("maximum", keywords.maximum, operator.le),
        ("exclusiveMinimum", keywords.exclusive_minimum, operator.gt),
        ("exclusiveMaximum", keywords.exclusive_maximum, operator.lt),
    ):
        if bound is not None and not compare(value, bound):
            return name
    if keywords.multiple_of and Fraction(repr(value)) % Fraction(repr(keywords.multiple_of)):
        return "multipleOf"
    return None
