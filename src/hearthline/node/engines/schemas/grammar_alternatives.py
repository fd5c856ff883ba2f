"""Which alternatives of `anyOf` and `oneOf` the engine's grammar may have followed."""

import functools
from collections import defaultdict
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from hearthline.node.engines.schemas.grammar_patterns import PatternTranslator
from hearthline.node.engines.schemas.json_formats import GRAMMAR_PATTERNS, INEXACT_FORMATS
from hearthline.node.engines.schemas.json_schema import Keywords, Schema, SchemaChecker
from hearthline.node.engines.schemas.pattern_bounds import PatternBounds
from hearthline.node.interfaces import JsonObject


class GrammarAlternatives:
    """The rewritten forms of one schema's alternatives."""

    def __init__(self) -> None:
        self.root: JsonObject = {}
        """The rewritten schema, to which the forms' references point."""
        self._forms: defaultdict[int, list[JsonObject]] = defaultdict(list)
        """Indexed by the `id` of an alternative of the original schema, which stays alive."""
        self._original_bounds: dict[str, PatternBounds] = {}
        self._translated_bounds: dict[str, PatternBounds] = {}

    def add_pattern(self, pattern: str, translation: str, bounds: PatternBounds) -> None:
        self._original_bounds[pattern] = self._translated_bounds[translation] = bounds

    def create_checker(self, schema: JsonObject, *, trusts_patterns: bool) -> SchemaChecker:
        """`schema` is the original one."""
        return SchemaChecker(
            schema, self._may_generate, self._original_bounds, trusts_patterns=trusts_patterns
        )

    def add_form(self, alternative: Schema, rewritten: JsonObject) -> None:
        self._forms[id(alternative)].append(rewritten)

    def _may_generate(self, alternative: Schema, value: Any) -> bool:
        forms = self._forms.get(id(alternative))
        return not forms or any(self._checker.allows_value(form, value) for form in forms)

    @functools.cached_property
    def _checker(self) -> "_GrammarChecker":
        return _GrammarChecker(
            self.root, pattern_bounds=self._translated_bounds, trusts_patterns=True
        )


class _GrammarChecker(SchemaChecker):
    """Applies only those keywords of a rewritten schema that its grammar certainly enforces."""

    def allows_value(self, schema: JsonObject, value: Any) -> bool:
        return not self._check_value(schema, value)

    def _parse_keywords(self, schema: JsonObject) -> Keywords:
        keywords = super()._parse_keywords(schema)
        if keywords.const is not UNSET:
            return Keywords(const=keywords.const)
        if keywords.enum:
            return Keywords(enum=keywords.enum)
        if keywords.pattern is not None or keywords.format:
            keywords = replace(keywords, min_length=0, max_length=None)
        if (keywords.format, keywords.pattern) not in _list_exact_formats():
            keywords = replace(keywords, format=None)
        if "number" in keywords.list_types():
            keywords = replace(
                keywords, minimum=None, maximum=None, exclusive_minimum=None, exclusive_maximum=None
            )
        return replace(
            keywords, multiple_of=None, unique_items=False, min_properties=0, max_properties=None
        )


@functools.cache
def _list_exact_formats() -> list[tuple[str, str | None]]:
    """Return each `format` that a grammar enforces exactly, with the `pattern` that it needs."""
    return [("time", None), ("uuid", None)] + [
        (name, PatternTranslator(pattern).translate())
        for name, pattern in GRAMMAR_PATTERNS.items()
        if name not in INEXACT_FORMATS
    ]
