"""Placeholder values for the requests whose answer must follow a JSON Schema."""

import contextlib
import itertools
import math
from collections.abc import Iterator
from typing import Any

import msgspec

from hearthline.node.engines.structured.notation import SchemaError
from hearthline.node.engines.structured.patterns import (
    UnsupportedPatternError,
    build_shortest_match,
)
from hearthline.node.engines.structured.schemas import (
    JsonSchema,
    create_validator,
    expand_schemas,
    list_constants,
    list_types,
    normalize_schema,
    remove_invalid_keywords,
)
from hearthline.node.engines.structured.values import list_properties

_FORMAT_EXAMPLES = {
    "date": "2026-01-02",
    "time": "03:04:05Z",
    "date-time": "2026-01-02T03:04:05Z",
    "duration": "PT1H",
    "uuid": "123e4567-e89b-42d3-a456-426614174000",
    "email": "user@example.com",
    "hostname": "example.com",
    "ipv4": "192.0.2.1",
    "ipv6": "2001:db8::1",
}
_BOUND_KEYWORDS = ("minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum")
_SCALAR_KEYWORDS = ("pattern", "format", "minLength", "maxLength", "multipleOf", *_BOUND_KEYWORDS)
_MAX_DEPTH = 16
_MAX_LENGTH = 1000
_MAX_STEP_COUNT = 5000
"""Bounds the search, whose alternatives multiply."""


def encode_example(schema: object) -> str:
    """Return JSON that satisfies `schema`. Raise `ValueError` if the search finds none."""
    root = normalize_schema(schema if isinstance(schema, dict) and schema else {"type": "object"})
    with contextlib.suppress(SchemaError, RecursionError, OverflowError):
        for value in _Search(remove_invalid_keywords(root)).iterate_examples():
            return msgspec.json.encode(value).decode()
    raise ValueError("the fake engine finds no placeholder value that satisfies the schema")


class _Search:
    def __init__(self, root: JsonSchema) -> None:
        self._root = root
        self._step_count = 0

    def iterate_examples(self) -> Iterator[Any]:
        return filter(create_validator(self._root).is_valid, self._iterate_values([self._root], ()))

    def _iterate_values(self, schemas: list[Any], ancestor_ids: tuple[int, ...]) -> Iterator[Any]:
        """Yield values of each alternative of `schemas`, unless it repeats an ancestor."""
        for parts in expand_schemas(schemas, self._root):
            self._step_count += 1
            if self._step_count > _MAX_STEP_COUNT or len(ancestor_ids) > _MAX_DEPTH:
                return
            if (constants := list_constants(parts)) is not None:
                yield from constants
            elif not parts or id(parts[-1]) not in ancestor_ids:
                path = (*ancestor_ids, id(parts[-1]) if parts else 0)
                for name in list_types(parts):
                    yield from self._iterate_typed_values(name, parts, path)

    def _iterate_typed_values(
        self, name: str, parts: list[JsonSchema], path: tuple[int, ...]
    ) -> Iterator[Any]:
        keywords = {keyword: value for part in parts for keyword, value in part.items()}
        if name == "object":
            properties, required, _ = list_properties(parts)
            members = {
                key: value
                for key, schemas in properties.items()
                for value in itertools.islice(self._iterate_values(schemas, path), 1)
            }
            yield from [members] * (required <= members.keys())
        elif name == "array":
            yield from self._iterate_arrays(keywords, path)
        else:
            scalar_keywords = {key: keywords[key] for key in keywords.keys() & _SCALAR_KEYWORDS}
            is_valid = create_validator(scalar_keywords).is_valid
            yield from filter(is_valid, _list_scalars(name, keywords))

    def _iterate_arrays(self, keywords: JsonSchema, path: tuple[int, ...]) -> Iterator[list[Any]]:
        schemas = list(keywords.get("prefixItems", ()))
        count = max(len(schemas), min(int(keywords.get("minItems", 0)), _MAX_LENGTH))
        schemas += [keywords.get("items", True)] * (count - len(schemas))
        items: list[Any] = []
        for schema in schemas:
            values = self._iterate_values([schema], path)
            is_unique = keywords.get("uniqueItems")
            items += itertools.islice((v for v in values if not (is_unique and v in items)), 1)
        yield from [items] * (len(items) == count)


def _list_scalars(type_name: str, keywords: JsonSchema) -> list[Any]:
    """Return candidates, of which some may violate `keywords`."""
    if type_name == "string":
        texts = [_FORMAT_EXAMPLES.get(keywords.get("format", ""), "example"), "https://example.com"]
        with contextlib.suppress(UnsupportedPatternError):
            texts.append(build_shortest_match(keywords.get("pattern", "x"), _MAX_LENGTH))
        min_length = min(int(keywords.get("minLength", 0)), _MAX_LENGTH)
        max_length = int(keywords.get("maxLength", _MAX_LENGTH))
        return [text.ljust(min_length, text[-1:] or "x")[:max_length] for text in texts]
    if type_name in ("integer", "number"):
        step = keywords.get("multipleOf", 1)
        bounds = [keywords[key] for key in _BOUND_KEYWORDS if key in keywords]
        numbers = [
            (math.floor(one / step) + k) * step for one in (1, *bounds) for k in (0, 1, -1, 2)
        ]
        numbers += [sum(bounds) / len(bounds)] if bounds else []
        return [one for one in numbers if type_name == "number" or one == int(one)]
    return [True, False] if type_name == "boolean" else [None]
