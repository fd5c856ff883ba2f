"""What a JSON Schema means: its normal form, its alternatives, and its validator."""

import decimal
import json
import re
from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias
from urllib.parse import unquote

import jsonschema_rs

from hearthline.node.engines.structured.notation import SchemaError
from hearthline.node.engines.structured.patterns import FORMAT_PATTERNS, normalize_pattern

JsonSchema: TypeAlias = dict[str, Any]

TYPE_KEYWORDS = {
    "object": {"properties", "required", "additionalProperties"},
    "array": {"items", "prefixItems", "minItems", "maxItems"},
    "string": {"pattern", "format", "minLength", "maxLength"},
    "number": {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"},
}
ALL_TYPES = ("object", "array", "string", "number", "integer", "boolean", "null")

_SCHEMA_MAPS = ("properties", "patternProperties", "$defs", "definitions", "dependentSchemas")
_SUBSCHEMAS = (
    *("items", "prefixItems", "contains", "unevaluatedItems", "allOf", "anyOf", "oneOf", "not"),
    *("additionalProperties", "propertyNames", "unevaluatedProperties", "if", "then", "else"),
)
_KEYWORD_TYPES: dict[str, type | tuple[type, ...]] = {
    **dict.fromkeys(("enum", "required", "prefixItems", "allOf", "anyOf", "oneOf"), list),
    **dict.fromkeys(("minItems", "maxItems", "minLength", "maxLength"), (int, float)),
    **dict.fromkeys(TYPE_KEYWORDS["number"], (int, float)),
    **dict.fromkeys(("pattern", "$ref"), str),
    "properties": dict,
    "type": (str, list),
}
_DIALECT_KEYWORDS = ("$schema", "$id", "id")
_FORMAT_CHECKS = {
    name: re.compile(pattern, re.ASCII).fullmatch for name, pattern in FORMAT_PATTERNS.items()
}


def normalize_schema(schema: Any) -> Any:
    """Return a copy in the dialect 2020-12, with the meaning that the agent enforces."""
    if isinstance(schema, list):
        return list(map(normalize_schema, schema))
    if not isinstance(schema, dict):
        return schema
    result = {
        keyword: value
        for keyword, value in schema.items()
        if (value is not None or keyword == "const") and keyword not in _DIALECT_KEYWORDS
    }
    if isinstance(result.get("items"), list):
        result["prefixItems"] = result.pop("items")
        if "additionalItems" in result:
            result["items"] = result.pop("additionalItems")
    for exclusive, bound in (("exclusiveMinimum", "minimum"), ("exclusiveMaximum", "maximum")):
        if isinstance(result.get(exclusive), bool) and result.pop(exclusive) and bound in result:
            result[exclusive] = result.pop(bound)
    if isinstance(result.get("pattern"), str):
        result["pattern"] = normalize_pattern(result["pattern"])
    # zod gives a local time a format, and a pattern that makes its offset optional.
    is_local_time = "pattern" in result and result.get("format") in ("time", "date-time")
    if is_local_time or str(result.get("format")) not in FORMAT_PATTERNS:
        result.pop("format", None)
    for keyword, value in result.items():
        if keyword in _SCHEMA_MAPS and isinstance(value, dict):
            result[keyword] = {name: normalize_schema(member) for name, member in value.items()}
        elif keyword in _SUBSCHEMAS:
            result[keyword] = normalize_schema(value)
    return result


def create_validator(schema: JsonSchema) -> jsonschema_rs.Validator:
    """Raise `SchemaError` if the normalized `schema` is malformed. It fetches no document."""
    formats = {
        name: (lambda text, name=name: bool(_FORMAT_CHECKS[name](text))) for name in _FORMAT_CHECKS
    }
    try:
        return jsonschema_rs.validator_for(
            schema, formats=formats, validate_formats=True, offline=True
        )
    except (ValueError, jsonschema_rs.ReferencingError) as error:
        raise SchemaError(str(error).partition("\n")[0][:200]) from error


def find_violation(schema: JsonSchema, text: str) -> str | None:
    """Return what is wrong with `text`, without quoting it."""
    try:
        value = json.loads(text, parse_float=decimal.Decimal, parse_constant=int)
        create_validator(normalize_schema(schema)).validate(value)
    except jsonschema_rs.ValidationError as error:
        return f"violates `{error.schema_path[-1] if error.schema_path else 'false'}`"
    except ValueError:
        return "is not JSON"
    return None


def expand_schemas(schemas: Sequence[Any], root: JsonSchema) -> Iterator[list[JsonSchema]]:
    """Yield the ways to satisfy all `schemas`: each is a list of schemas that all apply.

    The caller ignores their `$ref`, `allOf`, `anyOf` and `oneOf`. Malformed keywords are left out.
    """

    def expand(pending: list[Any], visited: list[JsonSchema]) -> Iterator[list[JsonSchema]]:
        while pending:
            schema = pending.pop()
            if schema is False:
                return
            if isinstance(schema, tuple):
                for alternative in schema:
                    yield from expand([*pending, alternative], list(visited))
                return
            if isinstance(schema, dict) and not any(schema is other for other in visited):
                visited.append(schema)
                schema = _remove_malformed_keywords(schema)
                pending += [tuple(schema[key]) for key in ("anyOf", "oneOf") if schema.get(key)]
                pending += reversed(schema.get("allOf", ()))
                if "$ref" in schema:
                    pending.append(_resolve_reference(schema["$ref"], root))
        yield list(map(_remove_malformed_keywords, visited))

    return expand(list(reversed(schemas)), [])


def list_types(parts: list[JsonSchema]) -> list[str]:
    """Return the types that all `parts` allow. Without `type`, their keywords imply it."""
    types, has_type = set(ALL_TYPES), False
    for part in parts:
        names = [part["type"]] if isinstance(part.get("type"), str) else part.get("type", ())
        if allowed := {name for name in ALL_TYPES if name in names}:
            types &= allowed | ({"integer"} if "number" in allowed else set())
            has_type = True
    keywords = {keyword for part in parts for keyword in part}
    if not has_type and not keywords & {"enum", "const"}:
        types = {name for name, own in TYPE_KEYWORDS.items() if own & keywords} or types
    if "number" in types:
        types.discard("integer")
    return [name for name in ALL_TYPES if name in types]


def list_constants(parts: list[JsonSchema]) -> list[Any] | None:
    """Return the values of `enum` and `const` that have an allowed type, or None without them."""
    choices = [part["enum"] for part in parts if "enum" in part]
    choices += [[part["const"]] for part in parts if "const" in part]
    if not choices or not (types := list_types(parts)):
        return [] if choices else None
    validator = create_validator({"type": types, "allOf": [{"enum": one} for one in choices]})
    return list(filter(validator.is_valid, choices[0]))


def _remove_malformed_keywords(schema: JsonSchema) -> JsonSchema:
    return {
        keyword: value
        for keyword, value in schema.items()
        if isinstance(value, _KEYWORD_TYPES.get(keyword, object))
    }


def _resolve_reference(reference: str, root: JsonSchema) -> Any:
    """Return the target of a JSON pointer into `root`.

    Any other reference is left to the validator.
    """
    target: Any = root
    prefix, *names = unquote(reference).split("/")
    try:
        for name in names:
            key = name.replace("~1", "/").replace("~0", "~")
            target = target[int(key) if isinstance(target, list) else key]
    except (LookupError, TypeError, ValueError):
        prefix = ""
    return target if prefix == "#" else {"$dynamicRef": reference}
