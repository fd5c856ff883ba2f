"""Rewrites a JSON Schema into the subset that llama.cpp compiles into a correct grammar.

With a grammar that does not compile, llama-server generates freely and Ollama's runner crashes.
The result enforces every `pattern`, and the structure except for the order in an open tuple.
A `SchemaChecker` must check the rest, such as a `number`'s bounds, on the answer.
"""

import contextlib
import math
import re
from collections.abc import Iterator
from typing import Any

import msgspec

from hearthline.node.engines.schemas.grammar_alternatives import GrammarAlternatives
from hearthline.node.engines.schemas.grammar_patterns import MAX_REPETITION_COUNT, PatternTranslator
from hearthline.node.engines.schemas.json_formats import (
    FORMAT_CHECKS,
    GRAMMAR_PATTERNS,
    INEXACT_FORMATS,
)
from hearthline.node.engines.schemas.json_schema import (
    Keywords,
    Schema,
    SchemaError,
    is_unsatisfiable,
    parse_keywords,
    remove_null_keywords,
    resolve_reference,
)
from hearthline.node.engines.schemas.long_integers import MAX_LONG_INTEGER, MAX_SHORT_INTEGER
from hearthline.node.interfaces import JsonObject

_MAX_DEPTH = 48
_MAX_DEFINITION_COUNT = 500
_MAX_ALTERNATIVE_COUNT = 2000
_MAX_RULE_NAME_BYTES = 1000
_MAX_PATTERN_CHARACTERS = 10_000
"""Of a request's distinct patterns, whose translation blocks the event loop."""
_MAX_LONG_INTEGER_COUNT = 64
"""Of a request's subschemas that get the large grammar for 64 bits."""
_ANY_REFERENCE = "Any"
"""Stands for the schema of any value. No tenant's `$ref` can have this form."""
_RULE_BYTES = 100
_PROPERTY_NAME_USE_COUNT = 12
"""How often the grammar repeats the name of a property's rule, at most."""

_CONSTRAINTS = frozenset(Keywords.__struct_encode_fields__)
_ANNOTATIONS = ("title", "description", "default", "examples")
_UNSUPPORTED_KEYWORDS = (
    *("not", "if", "contains", "patternProperties", "propertyNames", "dependencies"),
    *("dependentRequired", "dependentSchemas", "unevaluatedItems", "unevaluatedProperties"),
    *("$dynamicRef", "$recursiveRef"),
)
_UNMERGEABLE_KEYWORDS = ("pattern", "anyOf", "oneOf", "prefixItems", "additionalItems")
_RELATED_KEYWORDS = {
    "properties": "additionalProperties",
    "additionalProperties": "properties",
    "prefixItems": "items",
    "items": "prefixItems",
}
"""Each changes the meaning of the other when they are in one schema."""
_BOUND_KEYWORDS = ("minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum")
_TYPE_KEYWORDS = {
    "object": {"properties", "additionalProperties", "required"},
    "array": {"items", "prefixItems", "minItems", "maxItems"},
    "string": {"pattern", "format", "minLength", "maxLength"},
    "number": {*_BOUND_KEYWORDS, "multipleOf"},
}
_ALL_TYPES = ["object", "array", "string", "number", "boolean", "null"]
_PLAIN_NAME = re.compile(r"[A-Za-z0-9_ .@$#:/-]{1,64}")
_TIME_FORMATS = ("time", "date-time")
"""The engine's own rules for them allow a fraction only of exactly 3 digits."""


class SchemaTooLargeError(SchemaError):
    """Unlike other errors, it also ends a rewrite that is not enforced."""


class SchemaRewriter:
    """Rewrites the schemas of one request, whose definitions share a namespace in the engine."""

    def __init__(
        self,
        max_grammar_bytes: int,
        *,
        is_compiled: bool = True,
        is_for_prompt: bool = False,
        has_separate_prompt: bool = False,
        has_long_integers: bool = False,
        has_raw_arguments: bool = False,
    ) -> None:
        """Unless `is_compiled`, the engine never gets the rewritten schemas.

        With `is_for_prompt`, only the model reads them, so patterns and bounds keep their form.
        With `has_separate_prompt`, the model does not read them.
        """
        self.grammar_bytes = 0
        """An upper estimate of the grammars' size, which also bounds the work of the rewrite."""
        self.has_pattern = False
        """Whether the last schema has a `pattern`."""
        self.has_long_bound = False
        """Whether any schema has its own bound of 16 or more digits, as zod's integers do."""
        self.is_exact = True
        """Whether the last schema's grammar certainly allows no value that the schema forbids."""
        self.alternatives = GrammarAlternatives()
        """Of the last schema."""
        self._max_grammar_bytes = max_grammar_bytes
        self._is_compiled = is_compiled
        self._is_for_prompt = is_for_prompt
        self._is_for_grammar = is_compiled and not is_for_prompt
        self._has_format_patterns = has_separate_prompt and not has_raw_arguments
        self._has_raw_arguments = has_raw_arguments
        self._has_built_in_value = False
        self._remaining_long_integers = _MAX_LONG_INTEGER_COUNT if has_long_integers else 0
        self._name_count = self._pattern_characters = 0
        self._translations: dict[tuple[str, bool], tuple[str, PatternTranslator]] = {}
        self._root: JsonObject = {}
        self._is_enforced = self._is_tool = False
        self._names: dict[str, str] = {}
        self._pending_references: list[str] = []

    def rewrite_schema(self, root: JsonObject, *, is_enforced: bool, is_tool: bool) -> JsonObject:
        """Raise `SchemaError`. Unless `is_enforced`, unsupported parts become descriptions."""
        self._root, self._is_enforced, self._is_tool = root, is_enforced, is_tool
        self._names, self._pending_references, self.has_pattern = {}, [], False
        self.is_exact, self.alternatives = True, GrammarAlternatives()
        rewritten: JsonObject
        if is_tool:  # Templates read the `properties` at the top level.
            rewritten = {"type": "object"}
            rewritten |= self._rewrite_node(rewritten | root, 0, 0, is_inlined=True)
        else:  # The indirection keeps names of properties apart from those of built-in rules.
            rewritten = {"anyOf": [self._rewrite_reference("#")]}
        definitions = {}
        for reference in self._pending_references:
            is_any = reference == _ANY_REFERENCE
            target = {"type": _ALL_TYPES} if is_any else resolve_reference(root, reference)
            definitions[self._names[reference]] = self._rewrite_node(target, 50, 0)
        counts: dict[str, float] = {}
        for name in definitions:
            _count_alternatives({"$ref": name}, definitions, counts)
        self.alternatives.root = rewritten | {"$defs": definitions} if definitions else rewritten
        return self.alternatives.root

    def get_integer_limits(self) -> set[int]:
        """Return the largest integers that the parts of the grammars allow."""
        if self._remaining_long_integers and not self._has_built_in_value:
            return {MAX_LONG_INTEGER}
        return {MAX_SHORT_INTEGER, MAX_LONG_INTEGER}

    def _add_size(self, byte_count: int) -> None:
        self.grammar_bytes += byte_count
        if self.grammar_bytes > self._max_grammar_bytes:
            raise SchemaTooLargeError(f"its grammar may exceed {self._max_grammar_bytes} bytes")

    @contextlib.contextmanager
    def _skip_on_error(self, skipped_keywords: JsonObject, hints: JsonObject) -> Iterator[None]:
        """In a schema that is not enforced, an error only adds `skipped_keywords` to `hints`."""
        try:
            yield
        except SchemaError as error:
            if self._is_enforced or isinstance(error, SchemaTooLargeError):
                raise
            hints |= skipped_keywords

    def _rewrite_node(
        self, schema: Schema, name_bytes: int, depth: int, *, is_inlined: bool = False
    ) -> JsonObject:
        """`name_bytes` is the length of the name of the schema's rule, which holds its path."""
        self._add_size(_RULE_BYTES + 4 * name_bytes)
        fields = schema if isinstance(schema, dict) else {}
        rewritten = {key: fields[key] for key in _ANNOTATIONS if self._is_tool and key in fields}
        self._add_size(len(msgspec.json.encode(rewritten)))
        rewritten = {key: value for key, value in rewritten.items() if not _has_ref_key(value)}
        hints: JsonObject = {}
        try:
            if depth > _MAX_DEPTH or name_bytes > _MAX_RULE_NAME_BYTES:
                raise SchemaError("it is nested too deeply, or its property names are too long")
            constraints = self._get_constraints(schema, hints)
            reference = None if is_inlined else self._find_plain_reference(constraints)
            if reference is not None:
                rewritten |= self._rewrite_reference(reference)
            else:
                constraints = self._flatten_constraints(constraints, hints, depth)
                if is_inlined and "properties" in constraints:
                    self._remove_alternatives(constraints, hints)
                elif constraints.get("properties") == {}:  # A tool without parameters stays closed.
                    constraints.setdefault("additionalProperties", True)
                rewritten |= self._rewrite_constraints(constraints, hints, name_bytes, depth + 1)
        except SchemaError as error:
            if self._is_enforced or isinstance(error, SchemaTooLargeError):
                raise
            hints = {key: value for key, value in fields.items() if key not in _ANNOTATIONS}
            if fields.get("type") in (*_ALL_TYPES, "integer"):
                rewritten["type"] = hints.pop("type")
            else:
                rewritten |= self._build_any_schema()
        self.is_exact &= not hints
        if hints and self._is_tool:
            hint_text = msgspec.json.encode(hints).decode()
            self._add_size(len(hint_text))
            rewritten["description"] = f"{fields.get('description', '')} {hint_text}".strip()
        return rewritten if rewritten else {"description": "Any JSON value"}

    def _remove_alternatives(self, constraints: JsonObject, hints: JsonObject) -> None:
        """Leave `anyOf` and `oneOf` to the check of the answer, unless they need the grammar."""
        for key in ("anyOf", "oneOf"):
            text = msgspec.json.encode(constraints.get(key)).decode()
            keys = ("pattern", "$ref", *_UNSUPPORTED_KEYWORDS) if self._is_enforced else ()
            if key in constraints and not any(f'"{name}":' in text for name in keys):
                hints[key] = constraints.pop(key)

    def _build_any_schema(self) -> JsonObject:
        """`{}` gives only objects. The type `string` makes any raw argument a string."""
        if self._remaining_long_integers and not self._has_raw_arguments:
            return self._rewrite_reference(_ANY_REFERENCE)
        self._has_built_in_value = True
        return {} if self._is_tool else {"type": _ALL_TYPES}

    def _get_constraints(self, schema: Schema, hints: JsonObject) -> JsonObject:
        self._add_size(2 * _RULE_BYTES)
        if is_unsatisfiable(schema):
            raise SchemaError("a subschema allows no value")
        if isinstance(schema, bool):
            return {}
        for key in _UNSUPPORTED_KEYWORDS:
            if key in schema and (key, schema[key]) != ("propertyNames", {"type": "string"}):
                if self._is_enforced:
                    raise SchemaError(f"the keyword `{key}` is not supported")
                hints[key] = schema[key]
        constraints = {key: schema[key] for key in _CONSTRAINTS if key in schema}
        # A subschema may be inlined many times, and each time it is copied and compared.
        self._add_size(len(msgspec.json.encode(constraints)) // 4)
        try:
            parse_keywords(constraints)
        except SchemaError:
            if self._is_enforced:
                raise
            constraints = self._select_valid_constraints(constraints, hints)
        return remove_null_keywords(constraints)

    def _select_valid_constraints(self, constraints: JsonObject, hints: JsonObject) -> JsonObject:
        self._add_size(_RULE_BYTES * len(constraints))
        valid_constraints = {}
        for key, value in constraints.items():
            if key == "properties" and isinstance(value, dict):
                value = {name: _coerce_schema(member) for name, member in value.items()}
            with self._skip_on_error({key: value}, hints):
                parse_keywords({key: value})
                valid_constraints[key] = value
        return valid_constraints

    def _find_plain_reference(self, constraints: JsonObject) -> str | None:
        """Return the `$ref` to which the other `constraints` add nothing."""
        others = dict(constraints)
        match constraints:
            case {"$ref": str(reference)}:
                del others["$ref"]
            case {"allOf": [{"$ref": str(reference)} as member]} if len(member) == 1:
                del others["allOf"]
            case _:
                return None
        try:
            target = resolve_reference(self._root, reference)
        except SchemaError:
            return None  # `_flatten_constraints` handles the error.
        is_implied = isinstance(target, dict) and others.items() <= target.items()
        return reference if is_implied else None

    def _rewrite_reference(self, reference: str) -> JsonObject:
        if reference not in self._names:
            if len(self._names) == _MAX_DEFINITION_COUNT:
                raise SchemaTooLargeError(f"it has more than {_MAX_DEFINITION_COUNT} definitions")
            self._name_count += 1
            label = re.sub("[^A-Za-z0-9]", "", reference.rpartition("/")[2][:30])
            self._names[reference] = f"{label or 'Root'}_{self._name_count}"
            self._pending_references.append(reference)
        return {"$ref": f"#/$defs/{self._names[reference]}"}

    def _flatten_constraints(
        self, constraints: JsonObject, hints: JsonObject, depth: int
    ) -> JsonObject:
        """Merge `$ref` and `allOf` into their siblings, which the engine would ignore."""
        if depth > _MAX_DEPTH:
            raise SchemaError("its `$ref` and `allOf` are circular or nested too deeply")
        members = list(constraints.pop("allOf", ()))
        if "$ref" in constraints:
            reference = constraints.pop("$ref")
            with self._skip_on_error({"$ref": reference}, hints):
                members.append(resolve_reference(self._root, reference))
        for member in members:
            self.is_exact &= constraints.keys() <= {"type"}  # Any other merge may drop a bound.
            other = self._flatten_constraints(
                self._get_constraints(member, hints), hints, depth + 1
            )
            own_members = self._constrain_members(constraints, other)
            other |= self._constrain_members(other, constraints)
            constraints |= own_members
            for key, value in other.items():
                own_value = constraints.setdefault(key, value)
                if own_value is not value:
                    with self._skip_on_error({key: value}, hints):
                        constraints[key] = _merge_values(key, own_value, value)
                    self._add_size(len(own_value) if isinstance(own_value, list | dict) else 0)
        return constraints

    def _constrain_members(self, constraints: JsonObject, other: JsonObject) -> JsonObject:
        """Return the members of `constraints`, with the schema that `other` has for unnamed ones.

        After a merge, `additionalProperties` and `items` would no longer apply to them.
        """
        members: JsonObject = {}
        if isinstance(additional := other.get("additionalProperties"), dict) and additional:
            names = other.get("properties", ())
            members["properties"] = {
                name: schema if name in names else {"allOf": [schema, additional]}
                for name, schema in constraints.get("properties", {}).items()
            }
        if isinstance(items := other.get("items"), dict) and items and not other.get("prefixItems"):
            schemas = constraints.get("prefixItems", ())
            members["prefixItems"] = [{"allOf": [schema, items]} for schema in schemas]
        self._add_size(_RULE_BYTES * sum(map(len, members.values())))
        return {key: value for key, value in members.items() if value}

    def _rewrite_constraints(
        self, constraints: JsonObject, hints: JsonObject, name_bytes: int, depth: int
    ) -> JsonObject:
        self.is_exact &= "oneOf" not in constraints  # A value may match two alternatives.
        if alternatives := constraints.pop("oneOf", None) or constraints.pop("anyOf", None):
            self.is_exact &= constraints.keys() <= {"type"}
            alternatives = [one for one in alternatives if not is_unsatisfiable(one)] or [False]
            schemas = (_combine_schemas(constraints, one) for one in alternatives)
            forms = [self._rewrite_node(one, name_bytes + 6, depth) for one in schemas]
            for alternative, form in zip(alternatives, forms, strict=True):
                self.alternatives.add_form(alternative, form)
            return {"anyOf": forms}
        keywords = parse_keywords(constraints)
        if choices := {key: constraints[key] for key in ("const", "enum") if key in constraints}:
            if keywords.pattern is not None:
                with self._skip_on_error({"pattern": keywords.pattern}, hints):
                    raise SchemaError("`pattern` cannot be combined with `enum` or `const`")
            if self._is_enforced and _may_constrain_choices(keywords):
                raise SchemaError(
                    "an object or array in `enum` or `const` cannot be combined with a `pattern` "
                    "or `$ref` for its members"
                )
            self._add_size(4 * len(msgspec.json.encode(choices)))
            if self._is_compiled and _has_ref_key(choices):
                raise SchemaError("a value of `enum` or `const` cannot have the key `$ref`")
            self.is_exact &= len(constraints.keys() - {"type"}) == 1 and all(
                map(keywords.allows_type, keywords.enum or [keywords.const])
            )
            return ({"type": keywords.type} if keywords.type else {}) | choices
        types: list[Any] = keywords.list_types() or [
            name for name, keys in _TYPE_KEYWORDS.items() if not keys.isdisjoint(constraints)
        ]
        checked_keys = ("multipleOf", "uniqueItems", "minProperties", "maxProperties")
        bound_keys = _BOUND_KEYWORDS if "number" in types else ()
        self.is_exact &= not _select_keys(constraints, *checked_keys, *bound_keys)
        if not types:
            self._add_size(12 * name_bytes)
            return self._build_any_schema()
        if self._remaining_long_integers and bound_keys and _spans_short_limit(keywords):
            types = list(dict.fromkeys([*types, "integer"]))  # No bounds lengthen a `number`.
        rewritten: JsonObject = {"type": types if len(types) > 1 else types[0]}
        if "object" in types:
            rewritten |= self._rewrite_object(constraints, keywords, hints, name_bytes + 2, depth)
        if "array" in types:
            rewritten |= self._rewrite_array(constraints, keywords, hints, name_bytes + 2, depth)
        if "string" in types:
            rewritten |= self._rewrite_string(keywords, hints, name_bytes + 2)
        if "integer" in types and not self._is_for_prompt:
            with self._skip_on_error(_select_keys(constraints, *_BOUND_KEYWORDS), hints):
                rewritten |= self._rewrite_integer(keywords)
        elif "number" in types or "integer" in types:
            rewritten |= _select_keys(constraints, *sorted(_TYPE_KEYWORDS["number"]))
        return rewritten | _select_keys(constraints, *checked_keys)

    def _rewrite_object(
        self,
        constraints: JsonObject,
        keywords: Keywords,
        hints: JsonObject,
        name_bytes: int,
        depth: int,
    ) -> JsonObject:
        additional, required = keywords.additional_properties, set(keywords.required)
        schemas = {
            name: schema
            for name, schema in keywords.properties.items()
            if not is_unsatisfiable(schema) or name in required
        }
        schemas |= {name: additional for name in keywords.required if name not in schemas}
        # The engine's work grows with the square of the number of optional properties.
        self._add_size(8 * (len(schemas) - len(required)) ** 2)
        properties = {}
        for name, schema in schemas.items():
            byte_count = name_bytes + len(msgspec.json.encode(name))
            if byte_count > _MAX_RULE_NAME_BYTES:
                with self._skip_on_error({name: schema}, hints):
                    raise SchemaError("its property names are too long")
                continue
            if self._is_compiled and name == "$ref":
                with self._skip_on_error({name: schema}, hints):
                    raise SchemaError("a property cannot have the name `$ref`")
                continue
            self._add_size(_RULE_BYTES + _PROPERTY_NAME_USE_COUNT * byte_count)
            properties[name] = self._rewrite_node(schema, byte_count, depth)
        rewritten = _select_keys(constraints, "required")
        if properties or "properties" in constraints:
            rewritten = {"properties": properties} | rewritten
        if "additionalProperties" in constraints or (required and "properties" not in constraints):
            # The engine spells out the names that other keys must differ from, without escapes.
            has_plain_names = all(map(_PLAIN_NAME.fullmatch, properties))
            if is_unsatisfiable(additional) or (self._is_for_grammar and not has_plain_names):
                return rewritten | {"additionalProperties": False}
            # With an escape, another key can repeat a name.
            self.is_exact &= not keywords.properties
            self._add_size(_PROPERTY_NAME_USE_COUNT * name_bytes + 30 * len("".join(properties)))
            rewritten["additionalProperties"] = additional is True or self._rewrite_node(
                additional, name_bytes + 20, depth
            )
        allows_any = rewritten.get("additionalProperties", "properties" not in rewritten) is True
        if allows_any and "$ref" in (any_schema := self._build_any_schema()):
            rewritten["additionalProperties"] = any_schema
        return rewritten

    def _rewrite_array(
        self,
        constraints: JsonObject,
        keywords: Keywords,
        hints: JsonObject,
        name_bytes: int,
        depth: int,
    ) -> JsonObject:
        first_schemas, other_schema = keywords.split_items()
        counts = self._rewrite_counts("Items", keywords.min_items, keywords.max_items, hints)
        if first_schemas or is_unsatisfiable(other_schema):
            missing_count = counts.get("minItems", 0) - len(first_schemas)
            schemas = first_schemas + [other_schema] * missing_count
            other_key = "additionalItems" if isinstance(keywords.items, list) else "items"
            is_full = keywords.max_items is not None and keywords.max_items <= len(schemas)
            if other_key in constraints and not (is_full or is_unsatisfiable(other_schema)):
                return self._rewrite_open_tuple(keywords, hints, name_bytes, depth) | counts
            items = [
                self._rewrite_node(schema, name_bytes + 12, depth)
                for schema in schemas[: keywords.max_items]
            ]
            return {"prefixItems": items}
        return {"items": self._rewrite_node(other_schema, name_bytes + 5, depth)} | counts

    def _rewrite_open_tuple(
        self, keywords: Keywords, hints: JsonObject, name_bytes: int, depth: int
    ) -> JsonObject:
        """The engine's tuples have a fixed length, so every index allows each item's schema."""
        first_schemas, other_schema = keywords.split_items()
        schemas = (*first_schemas, other_schema)
        forms = [self._rewrite_node(schema, name_bytes + 12, depth) for schema in schemas]
        if not self._is_for_grammar:
            return {"prefixItems": forms[:-1], "items": forms[-1]}
        if len(set(map(msgspec.json.encode, schemas))) == 1:  # Zod's non-empty array.
            return {"items": forms[-1]}
        if self._is_enforced and _may_have_pattern(schemas):
            raise SchemaError("a tuple with further items cannot have a `pattern` or `$ref`")
        hints |= {"prefixItems": first_schemas, "items": other_schema}
        return {"items": {"anyOf": forms}}

    def _rewrite_string(self, keywords: Keywords, hints: JsonObject, name_bytes: int) -> JsonObject:
        rewritten = self._rewrite_counts("Length", keywords.min_length, keywords.max_length, hints)
        pattern = keywords.pattern
        self.has_pattern |= pattern is not None
        self.is_exact &= not (rewritten and (pattern is not None or keywords.format))
        if keywords.format:
            rewritten["format"] = keywords.format[:100]
            is_overridden = pattern is not None and keywords.format in FORMAT_CHECKS
            self.is_exact &= not is_overridden and keywords.format not in INEXACT_FORMATS
            if self._is_tool and not self._has_format_patterns:  # They would lengthen the prompt.
                self.is_exact &= keywords.format not in GRAMMAR_PATTERNS
            elif pattern is None and self._needs_format_pattern(keywords.format):
                pattern = GRAMMAR_PATTERNS.get(keywords.format)
        if pattern is not None:
            with self._skip_on_error({"pattern": pattern}, hints):
                text, repetition_count = self._translate_pattern(pattern)
                rule_bytes = 2 * (name_bytes + 10) * text.count("{")
                self._add_size(3 * len(text) + rule_bytes + repetition_count)
                rewritten["pattern"] = pattern if self._is_for_prompt else text
        return rewritten

    def _needs_format_pattern(self, name: str) -> bool:
        """Schemas that are not enforced spend at most a quarter of the size limit on them."""
        is_small = self.grammar_bytes < self._max_grammar_bytes // 4
        return self._is_enforced or (name in _TIME_FORMATS and is_small)

    def _translate_pattern(self, pattern: str) -> tuple[str, int]:
        has_unicode_words = not self._is_enforced and r"\w" in pattern.lower()
        if (key := (pattern, has_unicode_words)) not in self._translations:
            self._pattern_characters += len(pattern)
            if self._pattern_characters > _MAX_PATTERN_CHARACTERS:
                raise SchemaError(f"the patterns exceed {_MAX_PATTERN_CHARACTERS} characters")
            translator = PatternTranslator(pattern, has_unicode_words=has_unicode_words)
            self._translations[key] = translator.translate(), translator
        text, translator = self._translations[key]
        self.alternatives.add_pattern(pattern, text, translator.bounds)
        return text, translator.repetition_count

    def _rewrite_counts(
        self, noun: str, minimum: int, maximum: int | None, hints: JsonObject
    ) -> JsonObject:
        if minimum > min(MAX_REPETITION_COUNT, minimum if maximum is None else maximum):
            with self._skip_on_error({f"min{noun}": minimum}, hints):
                raise SchemaError(f"`min{noun}` is above `max{noun}` or {MAX_REPETITION_COUNT}")
            minimum = 0
        counts = {f"min{noun}": minimum} if minimum else {}
        if maximum is not None:
            (counts if maximum <= MAX_REPETITION_COUNT else hints)[f"max{noun}"] = maximum
        self._add_size(sum(counts.values()))
        return counts

    def _rewrite_integer(self, keywords: Keywords) -> JsonObject:
        limit = MAX_LONG_INTEGER if self._remaining_long_integers else MAX_SHORT_INTEGER
        minimum, maximum = -limit, limit
        if keywords.minimum is not None:
            minimum = max(minimum, math.ceil(keywords.minimum))
        if keywords.exclusive_minimum is not None:
            minimum = max(minimum, math.floor(keywords.exclusive_minimum) + 1)
        if keywords.maximum is not None:
            maximum = min(maximum, math.floor(keywords.maximum))
        if keywords.exclusive_maximum is not None:
            maximum = min(maximum, math.ceil(keywords.exclusive_maximum) - 1)
        if minimum > maximum:
            raise SchemaError(f"no integer from {-limit} to {limit} is within its bounds")
        if maximum == MAX_SHORT_INTEGER and minimum in (-MAX_SHORT_INTEGER, 0, 1):
            return {} if minimum < 0 else {"minimum": minimum}
        self._remaining_long_integers -= max(-minimum, maximum) > MAX_SHORT_INTEGER
        for bound in (minimum, maximum):
            length = len(str(bound))
            # For each length up to the bound's, the grammar has about 24 bytes for each digit.
            self._add_size(length * max(150, 12 * (length + 2)))
            self.has_long_bound |= MAX_SHORT_INTEGER // 10 < abs(bound) < limit
        # With any other single bound, the engine's grammar is inexact.
        return {"minimum": minimum, "maximum": maximum}


def _spans_short_limit(keywords: Keywords) -> bool:
    """Return whether the bounds allow both an integer of 16 digits and a longer one."""
    minimums = [one for one in (keywords.minimum, keywords.exclusive_minimum) if one is not None]
    maximums = [one for one in (keywords.maximum, keywords.exclusive_maximum) if one is not None]
    minimum, maximum = max(minimums, default=-math.inf), min(maximums, default=math.inf)
    return any(minimum < limit < maximum for limit in (-MAX_SHORT_INTEGER, MAX_SHORT_INTEGER))


def _coerce_schema(value: Any) -> Schema:
    """A `value` that is no schema constrains nothing."""
    return value if isinstance(value, dict | bool) else True


def _has_ref_key(value: Any) -> bool:
    """The engine takes every key `$ref` for a reference, even in a value."""
    encoded = msgspec.json.encode(value)
    return b'{"$ref":' in encoded or b',"$ref":' in encoded


def _may_constrain_choices(keywords: Keywords) -> bool:
    """Return whether a `pattern` may apply within a value of `enum` or `const`."""
    values = [keywords.const, *(keywords.enum or ())]
    if not any(isinstance(value, dict | list) for value in values):
        return False
    members = keywords.properties, keywords.additional_properties, keywords.split_items()
    return _may_have_pattern(members)


def _may_have_pattern(schemas: object) -> bool:
    return b'"pattern":' in msgspec.json.encode(schemas) or _has_ref_key(schemas)


def _select_keys(fields: JsonObject, *keys: str) -> JsonObject:
    return {key: fields[key] for key in keys if key in fields}


def _combine_schemas(constraints: JsonObject, schema: Schema) -> Schema:
    related_keys = (_RELATED_KEYWORDS.get(key, key) for key in constraints)
    if isinstance(schema, dict) and not any(key in schema for key in (*constraints, *related_keys)):
        return constraints | schema
    return constraints | {"allOf": [schema]}


def _merge_values(key: str, first: Any, second: Any) -> Any:
    """Return one value of `key` for both. The check of the answer covers a dropped bound."""
    if key == "properties":
        shared_names = [name for name in second if name in first]
        return (
            first | second | {name: {"allOf": [first[name], second[name]]} for name in shared_names}
        )
    if first == second:
        return first
    if key == "required":
        return list(dict.fromkeys(first + second))
    if key == "type":
        first, second = (Keywords(type=value).list_types() for value in (first, second))
        types = [name for name in first if name in second]
        if {"integer", "number"} <= {*first, *second} - {*types}:
            types.append("integer")
        if types:
            return types
    elif key in ("items", "additionalProperties"):
        if first is False or second is False:
            return False
        if not isinstance(first, list) and not isinstance(second, list):
            return {"allOf": [first, second]}
    elif key not in _UNMERGEABLE_KEYWORDS:
        return first
    raise SchemaError(f"it combines different values of `{key}`")


def _count_alternatives(
    schema: JsonObject, definitions: JsonObject, counts: dict[str, float]
) -> float:
    """Return how many alternatives the engine tries at once. Left recursion makes that infinite."""
    if "$ref" not in schema:
        return (
            sum(_count_alternatives(one, definitions, counts) for one in schema.get("anyOf", ()))
            or 1
        )
    name = schema["$ref"].rpartition("/")[2]
    if name not in counts:
        counts[name] = math.inf
        counts[name] = _count_alternatives(definitions[name], definitions, counts)
    if counts[name] > _MAX_ALTERNATIVE_COUNT:
        raise SchemaError(
            f"a `$ref` is left-recursive, or has more than {_MAX_ALTERNATIVE_COUNT} alternatives"
        )
    return counts[name]
